package io.sunlog.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Optional;
import java.util.stream.Stream;

/** Finds the programs that some tests need. */
final class ExternalPrograms {
  private ExternalPrograms() {}

  /**
   * Returns the first of {@code names} on the PATH. Without one, the test is skipped, or fails if
   * SUNLOG_REQUIRE_PROGRAMS is set.
   */
  static Path findProgram(String... names) {
    Optional<Path> program =
        Stream.of(names)
            .flatMap(
                name ->
                    Arrays.stream(System.getenv("PATH").split(File.pathSeparator, -1))
                        .map(directory -> Path.of(directory, name)))
            .filter(Files::isExecutable)
            .findFirst();
    String problem = names[0] + " is not on the PATH";
    assumeTrue(program.isPresent() || System.getenv("SUNLOG_REQUIRE_PROGRAMS") != null, problem);
    assertThat(program).as(problem).isPresent();
    return program.orElseThrow();
  }
}
