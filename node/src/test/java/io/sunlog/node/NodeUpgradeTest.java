package io.sunlog.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sunlog.core.model.support.Limits;
import io.sunlog.statemachine.Snapshot;
import io.sunlog.statemachine.StateMachine;
import io.sunlog.statemachine.StateMachineFactory;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Upgrades three embedded replicas, one at a time. */
@Timeout(120)
class NodeUpgradeTest {
  private static final byte[] OLD_REQUEST = {1};
  private static final byte[] NEW_REQUEST = {2};

  @TempDir Path directory;

  /** A request is the version that it needs, and its result is the enabled version. */
  private static final class VersionEcho implements StateMachine, StateMachineFactory {
    private final int version;
    private int enabledVersion = INITIAL_VERSION;

    VersionEcho(int version) {
      this.version = version;
    }

    @Override
    public StateMachine createEmpty() {
      return new VersionEcho(version);
    }

    @Override
    public StateMachine restoreSnapshot(DataInputStream input) {
      return createEmpty();
    }

    @Override
    public int getVersion() {
      return version;
    }

    @Override
    public int getCommandVersion(byte[] command) {
      return command[0];
    }

    @Override
    public int getQueryVersion(byte[] query) {
      return query[0];
    }

    @Override
    public void enableVersion(int newVersion) {
      enabledVersion = newVersion;
    }

    @Override
    public byte[] apply(long index, long logTimeMillis, byte[] command) {
      return executeQuery(command);
    }

    @Override
    public byte[] executeQuery(byte[] query) {
      return new byte[] {(byte) enabledVersion};
    }

    @Override
    public Snapshot captureSnapshot() {
      return _ -> {};
    }
  }

  @Test
  void lastReplicaEnablesTheVersionAndEndsTheRollbackPeriod() throws Exception {
    try (InProcessCluster cluster = new InProcessCluster(directory, 3, Limits.DEFAULT)) {
      for (int replica = 0; replica < 3; replica++) {
        cluster.startNode(replica, new VersionEcho(1));
      }
      cluster.waitUntilReady();
      restartNode(cluster, 0, 2);
      restartNode(cluster, 1, 2);
      NodeSession session = new NodeSession(cluster.getNode(0), Duration.ofSeconds(30));
      assertThat(session.executeCommand(OLD_REQUEST)).containsExactly(1);
      assertThatThrownBy(() -> session.executeCommand(NEW_REQUEST))
          .hasMessageContainingAll("needs state machine version 2", "replica-2");
      assertThatThrownBy(() -> session.executeQuery(NEW_REQUEST))
          .hasMessageContaining("enabled only 1");

      restartNode(cluster, 1, 1);
      restartNode(cluster, 2, 2);
      assertThat(session.executeCommand(OLD_REQUEST)).containsExactly(1);
      restartNode(cluster, 1, 2);
      cluster.waitUntil(
          () -> cluster.getNode(0).getStatus().versions().getFirst().enabled().stateMachine() == 2);
      assertThat(session.executeCommand(NEW_REQUEST)).containsExactly(2);

      assertOlderReleaseRefusesBackup(cluster.getNode(0));
      assertOlderReleaseStops(cluster, cluster.waitForLeader());
    }
  }

  private void assertOlderReleaseRefusesBackup(SunlogNode node) throws IOException {
    Path file = directory.resolve("backup");
    try (OutputStream output = Files.newOutputStream(file)) {
      BackupWriter.startFile(node.captureBackup().join(), output).finishFile();
    }
    assertThat(Backup.readFile(file, new VersionEcho(2)).image().version()).isEqualTo(2);
    assertThatThrownBy(() -> Backup.readFile(file, new VersionEcho(1)))
        .hasMessageStartingWith("this release is too old");
  }

  private void assertOlderReleaseStops(InProcessCluster cluster, int replica) throws IOException {
    SunlogNode node = cluster.getNode(replica);
    long commitIndex = node.getStatus().commitIndex();
    cluster.waitUntil(
        () -> node.getStatus().peers().get(replica).heartbeat().mark().index() >= commitIndex);
    cluster.stopNode(replica);
    Path dataDirectory = directory.resolve("replica-" + replica);
    Map<String, ByteBuffer> expectedFiles = readFiles(dataDirectory);
    assertThatThrownBy(() -> cluster.startNode(replica, new VersionEcho(1)))
        .isInstanceOf(IOException.class)
        .hasMessageStartingWith("this release is too old: the log has");
    assertThat(readFiles(dataDirectory)).isEqualTo(expectedFiles);

    Files.move(dataDirectory, directory.resolve("moved"));
    assertThatThrownBy(cluster.startNode(replica, new VersionEcho(1)).getTerminationFuture()::join)
        .hasMessageContaining("this release is too old");
  }

  private static void restartNode(InProcessCluster cluster, int replica, int version)
      throws IOException {
    cluster.stopNode(replica);
    cluster.startNode(replica, new VersionEcho(version));
    cluster.waitUntilReady();
  }

  private static Map<String, ByteBuffer> readFiles(Path dataDirectory) throws IOException {
    Map<String, ByteBuffer> files = new TreeMap<>();
    for (String name : dataDirectory.toFile().list()) {
      files.put(name, ByteBuffer.wrap(Files.readAllBytes(dataDirectory.resolve(name))));
    }
    return files;
  }
}
