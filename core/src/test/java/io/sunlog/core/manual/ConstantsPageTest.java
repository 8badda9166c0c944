package io.sunlog.core.manual;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ConstantsPageTest {
  private static final Path PAGE = Path.of("../docs/internals/constants.md");

  @TempDir Path directory;

  @Test
  void pageIsCurrent() throws IOException {
    String expected = ConstantsPage.generatePage(Path.of("src/main/java"));
    if (Boolean.getBoolean("constants.update")) {
      Files.writeString(PAGE, expected);
    }

    List<String> lines = Files.readAllLines(PAGE);
    List<String> expectedLines = expected.lines().toList();

    assertThat(lines)
        .withFailMessage(
            () ->
                "docs/internals/constants.md is outdated: it lacks %s and has %s. Run: %s"
                    .formatted(
                        expectedLines.stream().filter(line -> !lines.contains(line)).toList(),
                        lines.stream().filter(line -> !expectedLines.contains(line)).toList(),
                        ConstantsPage.UPDATE_COMMAND))
        .isEqualTo(expectedLines);
  }

  @Test
  void pageDependsOnValuesButNotOnLayout() throws IOException {
    String page =
        generatePage(
            """
            /** The wait for {@code w} replies. */
            private static final long WAIT_NANOS = 3 * 500_000_000L;
            static final int MAX_BYTES = 2 << 20;
            """);
    String rearrangedPage =
        generatePage(
            """
            static final int MAX_BYTES = 2_097_152;

            void waitForReplies() {}

            /**
             * The wait for {@code
             * w} replies.
             */
            static final long WAIT_NANOS = 1_500_000_000;
            """);

    assertThat(page)
        .endsWith("| `read.Sample` | `MAX_BYTES` 2 MiB; `WAIT_NANOS` 1.5 s |\n")
        .isEqualTo(rearrangedPage);
  }

  private String generatePage(String members) throws IOException {
    Files.writeString(
        directory.resolve("Sample.java"),
        "package io.sunlog.core.read;\nclass Sample {\n" + members + "}\n");
    return ConstantsPage.generatePage(directory);
  }
}
