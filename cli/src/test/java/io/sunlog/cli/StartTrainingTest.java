package io.sunlog.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The launcher runs the training in the background, where a failure would go unnoticed. */
@Timeout(120)
class StartTrainingTest {
  @Test
  void commitsItsWrites(@TempDir Path directory) throws IOException {
    StartTraining.main(new String[] {directory.toString()});

    assertThat(directory.resolve("r0")).isDirectoryContaining("glob:**/feed-*");
  }
}
