package io.sunlog.cli.deployment;

import static io.sunlog.cli.Execution.executeCommand;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.cli.Execution;
import io.sunlog.client.Transport;
import io.sunlog.core.model.log.IndexSet;
import io.sunlog.core.model.log.LogEntry;
import io.sunlog.node.Backup;
import io.sunlog.node.BackupFile;
import io.sunlog.node.storage.DirectoryInspector;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class BackupAfterRecoveryTest {
  private static final long LOST_INDEX = 1000;

  @TempDir Path directory;

  @Test
  void archiveContinuesOnlyFromTheEntriesThatTheRecoveryKept() throws Exception {
    try (TestDeployment deployment = new TestDeployment(directory, 1)) {
      deployment.writeFiles("");
      Path data = deployment.startServer(0).node().dataDirectory();
      assertThat(executeAsAdmin(deployment, "event", "create", "gala", "--section=floor:5").error())
          .isEmpty();
      deployment.stopServer(0);
      Files.delete(data.resolve("identity"));
      deployment.startServer(0);
      assertThat(executeAsAdmin(deployment, "recover", "--confirm").error()).isEmpty();

      Execution afterLostEntry = executeBackup(deployment, LOST_INDEX + 1);

      List<LogEntry> entries = new ArrayList<>();
      BackupFile.verifyFile(getFile(LOST_INDEX + 1))
          .readFeed(1, record -> entries.add(record.entry()));
      LogEntry recovery = entries.getFirst();
      assertThat(afterLostEntry.exitCode()).isOne();
      assertThat(afterLostEntry.error())
          .contains("lost the entries after index " + recovery.getPreviousIndex());
      assertThat(executeBackup(deployment, recovery.getPreviousIndex() + 1).exitCode()).isZero();
      assertThat(executeBackup(deployment, recovery.getIndex()).exitCode()).isZero();

      deployment.stopServer(0);
      executeCommand("backup", getFile(0).toString(), "--data-directory=" + data);
      for (Path file : List.of(getFile(0), getFile(recovery.getIndex()))) {
        assertThat(Backup.readFile(file).image().lostIndexes())
            .isEqualTo(IndexSet.ofRange(recovery.getPreviousIndex() + 1, recovery.getIndex() - 1));
      }
    }
  }

  @Test
  void archiveDoesNotContinueBeyondTheLog() throws Exception {
    Path data = Fixture.getDataDirectory(Fixture.extractArchive("format-1.zip", directory), 0);

    Execution backup =
        executeCommand(
            "backup",
            getFile(0).toString(),
            "--data-directory=" + data,
            "--feed-from=1000000",
            "--json");

    assertThat(backup.exitCode()).isOne();
    assertThat(backup.error()).contains("--feed-from is 1000000, but the log ends at index");
    try (DirectoryInspector inspector = DirectoryInspector.open(data)) {
      assertThat(backup.output())
          .contains("\"index\":" + inspector.getReport().commitIndex() + ",");
    }
  }

  private Path getFile(long feedFrom) {
    return directory.resolve(feedFrom + ".backup");
  }

  private Execution executeBackup(TestDeployment deployment, long feedFrom) {
    return executeAsAdmin(
        deployment, "backup", getFile(feedFrom).toString(), "--feed-from=" + feedFrom);
  }

  private static Execution executeAsAdmin(TestDeployment deployment, String... command) {
    List<String> arguments = new ArrayList<>(List.of(command));
    arguments.add("--endpoints=" + deployment.getAddress(0, Transport.STREAM));
    arguments.add("--ca-file=" + deployment.getCaFile());
    arguments.add("--token-file=" + deployment.getTokenFile("admin"));
    arguments.add("--timeout=30");
    return executeCommand(arguments.toArray(String[]::new));
  }
}
