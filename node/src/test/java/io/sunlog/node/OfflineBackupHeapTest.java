package io.sunlog.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.model.log.AppliedEntry;
import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.model.support.Limits;
import io.sunlog.node.storage.DirectoryInspector;
import io.sunlog.statemachine.Snapshot;
import io.sunlog.statemachine.StateMachine;
import io.sunlog.statemachine.StateMachineFactory;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs an offline backup in a process whose heap is smaller than the results of the log. */
@Timeout(240)
final class OfflineBackupHeapTest {
  private static final int COMMAND_COUNT = 500;
  private static final int RESULT_BYTES = 200_000;

  @Test
  void resultsAfterTheSnapshotNeedNotFitIntoTheHeap(@TempDir Path directory) throws Exception {
    Path data;
    try (InProcessCluster cluster = new InProcessCluster(directory, 1, Limits.DEFAULT)) {
      cluster.startAllNodes();
      NodeSession session = new NodeSession(cluster.getNode(0), Duration.ofSeconds(60));
      for (int count = 0; count < COMMAND_COUNT; count++) {
        session.executeCommand(CounterMachine.encodeValue(1));
      }
      data = cluster.createConfiguration("test", 0).dataDirectory();
    }
    Path file = directory.resolve("backup");

    Process backup =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx64m",
                "-cp",
                System.getProperty("java.class.path"),
                BackupProgram.class.getName(),
                data.toString(),
                file.toString())
            .redirectErrorStream(true)
            .start();

    String output = new String(backup.getInputStream().readAllBytes(), UTF_8);
    assertThat(backup.waitFor()).as(output).isZero();
    List<Integer> resultSizes = new ArrayList<>();
    BackupFile.verifyFile(file)
        .readFeed(
            1,
            record ->
                record.disposition() != AppliedEntry.Disposition.EXECUTED
                    || resultSizes.add(record.result().length));
    assertThat(resultSizes).hasSize(COMMAND_COUNT).containsOnly(RESULT_BYTES);
  }

  /** Its arguments are the data directory and the backup file. */
  static final class BackupProgram {
    private BackupProgram() {}

    public static void main(String[] arguments) throws IOException {
      Membership membership = new Membership(List.of(new Membership.Member("a-1", "a")));
      try (DirectoryInspector inspector = DirectoryInspector.open(Path.of(arguments[0]));
          OutputStream output = Files.newOutputStream(Path.of(arguments[1]))) {
        OfflineBackup.replayDirectory(
                inspector, membership, new LargeResultMachine(), Limits.DEFAULT)
            .writeFile("test", membership, 0, output);
      }
    }
  }

  private static final class LargeResultMachine implements StateMachine, StateMachineFactory {
    /** Only a named state machine may take over the directory of another class. */
    @Override
    public String getStateMachineName() {
      return "large-results";
    }

    @Override
    public StateMachine createEmpty() {
      return this;
    }

    @Override
    public StateMachine restoreSnapshot(DataInputStream input) {
      return this;
    }

    @Override
    public byte[] apply(long index, long logTimeMillis, byte[] command) {
      return new byte[RESULT_BYTES];
    }

    @Override
    public byte[] executeQuery(byte[] query) {
      return new byte[0];
    }

    @Override
    public Snapshot captureSnapshot() {
      return _ -> {};
    }
  }
}
