import com.google.googlejavaformat.java.Main;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Runs google-java-format over the repository. The one argument is "check" or "apply". */
final class Format {
  public static void main(String[] arguments) throws IOException {
    List<String> options =
        new ArrayList<>(
            arguments[0].equals("apply")
                ? List.of("--replace")
                : List.of("--dry-run", "--set-exit-if-changed"));
    try (Stream<Path> paths = Files.walk(Path.of("."))) {
      paths
          .map(Path::toString)
          .filter(path -> path.endsWith(".java") && !path.contains("/target/"))
          .forEach(options::add);
    }
    Main.main(options.toArray(String[]::new));
  }
}
