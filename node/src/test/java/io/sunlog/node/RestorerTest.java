package io.sunlog.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sunlog.core.execution.machine.StateImage;
import io.sunlog.core.model.log.IndexRanges;
import io.sunlog.core.model.support.Limits;
import io.sunlog.statemachine.Snapshot;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
final class RestorerTest {
  private static final Instant NOW = Instant.parse("2027-01-01T00:00:00Z");
  private static final Backup BACKUP =
      createBackup(output -> output.write(CounterMachine.encodeValue(7)));

  @TempDir Path directory;

  /** An unchecked exception leaves the files as a killed process does. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void interruptedRestorePreventsStartUntilItIsRepeated(boolean killed) throws IOException {
    try (InProcessCluster cluster = new InProcessCluster(directory, 1, Limits.DEFAULT)) {
      NodeConfiguration configuration = cluster.createConfiguration("test", 0);
      Backup failing =
          createBackup(
              _ -> {
                if (killed) {
                  throw new IllegalStateException("injected failure");
                }
                throw new IOException("injected failure");
              });
      assertThatThrownBy(() -> Restorer.restoreBackup(failing, configuration))
          .hasMessageContaining("injected failure");

      assertThatThrownBy(() -> cluster.startNode(0)).hasMessageContaining("interrupted restore");

      Restorer.restoreBackup(BACKUP, configuration);
      assertThatThrownBy(() -> Restorer.restoreBackup(BACKUP, configuration))
          .hasMessageContaining("is not empty");
      cluster.startAllNodes();
      assertThat(cluster.readCounter(0)).isEqualTo(7);
    }
  }

  @Test
  void markerThatThePreviousReleaseIgnoredDeletesNoData() throws IOException {
    try (InProcessCluster cluster = new InProcessCluster(directory, 1, Limits.DEFAULT)) {
      NodeConfiguration configuration = cluster.createConfiguration("test", 0);
      cluster.startAllNodes();
      cluster.addToCounter(0, 3);
      cluster.stopNode(0);
      Files.createFile(configuration.dataDirectory().resolve("restore-incomplete"));

      assertThatThrownBy(() -> Restorer.restoreBackup(BACKUP, configuration))
          .hasMessageContaining("is not empty");
      cluster.startAllNodes();
      assertThat(cluster.readCounter(0)).isEqualTo(3);
    }
  }

  /** The restores have equal inputs, and neither machine knows of the other. */
  @Test
  void restoresOfOneBackupReissueNoId() throws IOException {
    try (InProcessCluster cluster = new InProcessCluster(directory, 2, Limits.DEFAULT)) {
      long firstStart = Restorer.restoreBackup(BACKUP, cluster.createConfiguration("one", 0));
      long secondStart = Restorer.restoreBackup(BACKUP, cluster.createConfiguration("two", 1));

      assertThat(Math.abs(secondStart - firstStart)).isGreaterThan(1_000_000);
      assertThat(List.of(firstStart, secondStart))
          .allMatch(start -> start > IndexRanges.MIN_START_INDEX && start < 1L << 53);
    }
  }

  @Test
  void backupWithoutALaterIndexRangeIsRefused() throws IOException {
    try (InProcessCluster cluster = new InProcessCluster(directory, 1, Limits.DEFAULT)) {
      NodeConfiguration configuration = cluster.createConfiguration("test", 0);
      Backup last =
          new Backup(
              "source", NOW, new StateImage(IndexRanges.MAX_START_INDEX, 0, 1, _ -> {}), null);

      assertThatThrownBy(() -> Restorer.restoreBackup(last, configuration))
          .hasMessageContaining("no new index range");
    }
  }

  private static Backup createBackup(Snapshot state) {
    return new Backup("source", NOW.minusSeconds(60), new StateImage(10, 0, 1, state), null);
  }
}
