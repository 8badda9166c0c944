package io.sunlog.simulator.fuzz;

import io.sunlog.archive.ArchiveFuzzTarget;
import io.sunlog.node.storage.CompressedFeedFuzzTarget;
import io.sunlog.node.storage.StorageFuzzTarget;
import io.sunlog.node.storage.TransferFuzzTarget;
import io.sunlog.node.transport.ConnectionFuzzTarget;
import io.sunlog.server.grpc.UnaryFuzzTarget;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * Runs Jazzer on each target in a process of its own. docs/internals/testing.md#fuzzing gives the
 * command.
 */
public final class FuzzRunner {
  static final List<String> TARGET_NAMES =
      List.of(
          "connection",
          "message",
          "transfer",
          "unary",
          "inventory",
          "log",
          "feed",
          "compressed-feed",
          "snapshot",
          "snapshot-data",
          "identity",
          "backup",
          "archive");

  private static FuzzTarget target;

  private FuzzRunner() {}

  /** The arguments are the output directory, the seconds for each target, and the target names. */
  public static void main(String[] arguments) throws IOException, InterruptedException {
    List<String> failedNames = new ArrayList<>();
    for (String name :
        arguments[2].equals("all") ? TARGET_NAMES : List.of(arguments[2].split(",", -1))) {
      if (!runJazzer(name, Path.of(arguments[0], name), Integer.parseInt(arguments[1]))) {
        failedNames.add(name);
      }
    }
    if (!failedNames.isEmpty()) {
      System.err.println("These targets failed: " + failedNames + "; see " + arguments[0]);
      System.exit(1);
    }
  }

  /** Jazzer calls this once, with the target's name. */
  public static void fuzzerInitialize(String[] arguments) throws IOException {
    target = createTarget(arguments[0]);
  }

  /** Jazzer calls this with each input. */
  public static void fuzzerTestOneInput(byte[] input) throws IOException {
    target.testInput(input);
  }

  static FuzzTarget createTarget(String name) throws IOException {
    return switch (name) {
      case "connection" -> new ConnectionFuzzTarget();
      case "archive" -> new ArchiveFuzzTarget();
      case "message" -> new MessageFuzzTarget();
      case "transfer" -> new TransferFuzzTarget();
      case "unary" -> new UnaryFuzzTarget();
      case "inventory" -> new InventoryFuzzTarget();
      case "log", "feed", "snapshot", "snapshot-data", "identity" -> new StorageFuzzTarget(name);
      case "compressed-feed" -> new CompressedFeedFuzzTarget();
      case "backup" -> new BackupFuzzTarget();
      default ->
          throw new IllegalArgumentException(
              "fuzz.targets has \"" + name + "\", expected \"all\" or some of " + TARGET_NAMES);
    };
  }

  private static boolean runJazzer(String name, Path directory, int durationSeconds)
      throws IOException, InterruptedException {
    List<byte[]> seeds = createTarget(name).createSeeds();
    Path corpus = Files.createDirectories(directory.resolve("corpus"));
    for (int i = 0; i < seeds.size(); i++) {
      Files.write(corpus.resolve("seed-" + i), seeds.get(i));
    }
    Path output = directory.resolve("output.txt");
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx512m",
                "-XX:+UseSerialGC",
                "-XX:-OmitStackTraceInFastThrow",
                "-XX:+EnableDynamicAgentLoading",
                "--enable-native-access=ALL-UNNAMED",
                "--sun-misc-unsafe-memory-access=allow",
                "-classpath",
                System.getProperty("java.class.path"),
                "com.code_intelligence.jazzer.Jazzer",
                "--target_class=" + FuzzRunner.class.getName(),
                "--target_args=" + name,
                "--instrumentation_includes=io.sunlog.**",
                // This sanitizer throws NullPointerException in Netty's static initializers.
                "--disabled_hooks=com.code_intelligence.jazzer.sanitizers.UnsafeSanitizer",
                "--keep_going=20",
                "-max_total_time=" + durationSeconds,
                "-max_len=4096",
                "-timeout=10",
                "-print_final_stats=1",
                "corpus")
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(output.toFile())
            .start();
    int exitCode = process.waitFor();
    List<String> lines = Files.readAllLines(output, StandardCharsets.ISO_8859_1);
    // With --keep_going, the exit code does not show every finding.
    long findingCount = lines.stream().filter(line -> line.startsWith("== Java Exception")).count();
    List<String> summary = lines.stream().filter(line -> line.contains("DONE")).toList();
    System.out.printf("%s: exit code %d, %d findings %s%n", name, exitCode, findingCount, summary);
    return exitCode == 0 && findingCount == 0;
  }
}
