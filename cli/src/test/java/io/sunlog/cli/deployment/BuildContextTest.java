package io.sunlog.cli.deployment;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** OTHER-389. Maven skips a resource directory that the image's build context lacks. */
class BuildContextTest {
  @Test
  void hasEveryResourceDirectory() throws IOException {
    List<String> patterns = Files.readAllLines(Path.of("../deploy/docker/Dockerfile.dockerignore"));

    assertThat(
            Pattern.compile("<resource>\\s*<directory>(.*)</directory>")
                .matcher(Files.readString(Path.of("pom.xml")))
                .results()
                .map(match -> Path.of("cli", match.group(1)).normalize()))
        .isNotEmpty()
        .allMatch(directory -> isIncluded(directory, patterns));
  }

  /** The last pattern that matches {@code directory} or one of its parents decides. */
  private static boolean isIncluded(Path directory, List<String> patterns) {
    return patterns.reversed().stream()
        .filter(pattern -> !pattern.startsWith("#"))
        .filter(
            pattern ->
                FileSystems.getDefault()
                    .getPathMatcher("glob:" + pattern.replace("!", "") + "{,/**}")
                    .matches(directory))
        .findFirst()
        .map(pattern -> pattern.startsWith("!"))
        .orElse(true);
  }
}
