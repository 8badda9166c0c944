package io.sunlog.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.model.log.AppliedEntry;
import io.sunlog.core.model.log.ClientId;
import io.sunlog.core.model.log.Payload;
import io.sunlog.core.model.request.Outcome;
import io.sunlog.core.model.request.Request;
import io.sunlog.core.model.support.Limits;
import io.sunlog.node.storage.DirectoryInspector;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Stops a replica during writes and snapshots, and backs up its directory each time. */
@Timeout(120)
final class OfflineBackupStressTest {
  private static final int ROUND_COUNT = 5;
  private static final int WRITER_COUNT = 16;
  private static final Limits LIMITS = new Limits.Builder().setSnapshotIntervalBytes(4096).build();

  private final AtomicLong acknowledgedTotal = new AtomicLong();

  @Test
  void backupHasEveryAcknowledgedWriteInItsStateAndItsFeed(@TempDir Path directory)
      throws IOException {
    try (InProcessCluster cluster = new InProcessCluster(directory, 1, LIMITS)) {
      for (int round = 0; round < ROUND_COUNT; round++) {
        cluster.startAllNodes();
        for (int writer = 0; writer < WRITER_COUNT; writer++) {
          var issued =
              cluster.executeRequest(0, new Request.IssueClientId(), Outcome.ClientIdIssued.class);
          incrementUntilStop(cluster.getNode(0), issued.clientId(), 1);
        }
        long minTotal = acknowledgedTotal.get() + 500;
        cluster.waitUntil(() -> acknowledgedTotal.get() >= minTotal);
        cluster.stopNode(0);

        Path file = directory.resolve("backup-" + round);
        NodeConfiguration configuration = cluster.createConfiguration("test", 0);
        writeBackup(configuration, configuration.dataDirectory(), file);
        assertComplete(BackupFile.verifyFile(file));
      }
    }
  }

  @Test
  void backupOfIdleLogHasTheLogTimeOfTheStop(@TempDir Path directory) throws IOException {
    assertThat(measureIdleTimeInBackup(directory, /* stopsFirst= */ true)).isGreaterThan(1000);
  }

  /** A copy of a running replica's directory is what a kill leaves. */
  @Test
  void backupOfIdleLogHasTheLogTimeOfAKill(@TempDir Path directory) throws IOException {
    assertThat(measureIdleTimeInBackup(directory, /* stopsFirst= */ false)).isGreaterThan(1000);
  }

  /** Returns how much of 2 idle seconds the backup's log time includes, in milliseconds. */
  private static long measureIdleTimeInBackup(Path directory, boolean stopsFirst)
      throws IOException {
    try (InProcessCluster cluster = new InProcessCluster(directory, 1, LIMITS)) {
      cluster.startAllNodes();
      cluster.executeRequest(0, new Request.IssueClientId(), Outcome.ClientIdIssued.class);
      SunlogNode node = cluster.getNode(0);
      long startMillis = node.captureBackup().join().image().logTimeMillis();
      cluster.waitUntil(
          () -> node.captureBackup().join().image().logTimeMillis() > startMillis + 2000);
      if (stopsFirst) {
        cluster.stopNode(0);
      }
      NodeConfiguration configuration = cluster.createConfiguration("test", 0);
      Path copy = Files.createDirectory(directory.resolve("copy"));
      try (Stream<Path> sources = Files.list(configuration.dataDirectory())) {
        for (Path source : sources.toList()) {
          Files.copy(source, copy.resolve(source.getFileName()));
        }
      }
      Path file = directory.resolve("backup");
      writeBackup(configuration, copy, file);
      return BackupFile.verifyFile(file).getBackup().image().logTimeMillis() - startMillis;
    }
  }

  private void incrementUntilStop(SunlogNode node, ClientId clientId, long sequence) {
    var command =
        new Payload.ClientCommand(clientId, sequence, sequence, CounterMachine.encodeValue(1));
    node.submit(
        new Request.Write(command),
        outcome -> {
          if (outcome instanceof Outcome.Written written) {
            acknowledgedTotal.accumulateAndGet(
                CounterMachine.decodeValue(written.result()), Math::max);
            incrementUntilStop(node, clientId, sequence + 1);
          }
        });
  }

  private static void writeBackup(NodeConfiguration configuration, Path dataDirectory, Path file)
      throws IOException {
    try (DirectoryInspector inspector = DirectoryInspector.open(dataDirectory);
        OutputStream output = Files.newOutputStream(file)) {
      assertThat(inspector.getReport().damage()).isEmpty();
      OfflineBackup.replayDirectory(
              inspector, configuration.membership(), CounterMachine.FACTORY, LIMITS)
          .writeFile(configuration.clusterId(), configuration.membership(), 0, output);
    }
  }

  private void assertComplete(BackupFile backup) throws IOException {
    ByteArrayOutputStream state = new ByteArrayOutputStream();
    backup.getBackup().image().stateMachine().writeTo(new DataOutputStream(state));
    long total = CounterMachine.decodeValue(state.toByteArray());
    List<Long> results = new ArrayList<>();
    backup.readFeed(
        1,
        record -> {
          if (record.disposition() == AppliedEntry.Disposition.EXECUTED) {
            results.add(CounterMachine.decodeValue(record.result()));
          }
          return true;
        });

    assertThat(total).isGreaterThanOrEqualTo(acknowledgedTotal.get());
    assertThat(results).isEqualTo(LongStream.rangeClosed(1, total).boxed().toList());
  }
}
