package io.sunlog.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sunlog.core.model.support.Limits;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** All replicas start on empty directories, and bootstrap a second epoch under the same log id. */
final class SecondBootstrapTest {
  private static final int REPLICA_COUNT = 3;

  @TempDir private Path directory;

  @Test
  void directoryOfTheFirstEpochStopsAndKeepsItsData() throws IOException {
    try (InProcessCluster cluster =
        new InProcessCluster(directory, REPLICA_COUNT, Limits.DEFAULT)) {
      cluster.startAllNodes();
      cluster.addToCounter(0, 7);
    }
    renameDirectories("replica-", "first-");

    try (InProcessCluster cluster =
        new InProcessCluster(directory, REPLICA_COUNT, Limits.DEFAULT)) {
      cluster.startAllNodes();
      int leader = cluster.waitForLeader();
      int follower = (leader + 1) % REPLICA_COUNT;
      cluster.addToCounter(leader, 100);
      cluster.stopNode(follower);
      swapDirectories(follower);

      assertNodeStops(cluster, follower);

      assertThat(cluster.addToCounter(leader, 1)).isEqualTo(101);
      cluster.stopNode(follower);
      swapDirectories(follower);
    }

    renameDirectories("replica-", "second-");
    renameDirectories("first-", "replica-");
    try (InProcessCluster cluster =
        new InProcessCluster(directory, REPLICA_COUNT, Limits.DEFAULT)) {
      cluster.startAllNodes();
      for (int replica = 0; replica < REPLICA_COUNT; replica++) {
        assertThat(cluster.readCounter(replica)).isEqualTo(7);
      }
    }
  }

  @Test
  void directoryOfTheFirstEpochStopsAlthoughItsLogIsLost() throws IOException {
    assertDamagedDirectoryStops("log-*");
  }

  @Test
  void directoryStopsAlthoughBothCopiesOfItsEpochAreLost() throws IOException {
    assertDamagedDirectoryStops("{log-*,epoch}");
  }

  private void assertDamagedDirectoryStops(String lostFilesGlob) throws IOException {
    try (InProcessCluster cluster =
        new InProcessCluster(directory, REPLICA_COUNT, InProcessCluster.BACKGROUND_LIMITS)) {
      cluster.startAllNodes();
      for (int replica = 0; replica < REPLICA_COUNT; replica++) {
        while (cluster.getNode(replica).getStatus().snapshotIndex() == 0) {
          cluster.addToCounter(0, 7);
        }
      }
    }
    renameDirectories("replica-", "first-");

    try (InProcessCluster cluster =
        new InProcessCluster(directory, REPLICA_COUNT, Limits.DEFAULT)) {
      cluster.startAllNodes();
      int follower = (cluster.waitForLeader() + 1) % REPLICA_COUNT;
      cluster.stopNode(follower);
      swapDirectories(follower);
      try (var lostFiles =
          Files.newDirectoryStream(directory.resolve("replica-" + follower), lostFilesGlob)) {
        for (Path lostFile : lostFiles) {
          Files.delete(lostFile);
        }
      }

      assertNodeStops(cluster, follower);
    }
  }

  private static void assertNodeStops(InProcessCluster cluster, int replica) throws IOException {
    SunlogNode node = cluster.startNode(replica);
    cluster.waitUntil(() -> node.getTerminationFuture().isDone() || node.getStatus().ready());
    assertThat(node.getTerminationFuture()).isDone();
    assertThatThrownBy(node.getTerminationFuture()::join)
        .hasMessageContaining("is unrelated to epoch");
  }

  private void swapDirectories(int replica) throws IOException {
    renameDirectory("replica-" + replica, "temporary");
    renameDirectory("first-" + replica, "replica-" + replica);
    renameDirectory("temporary", "first-" + replica);
  }

  private void renameDirectories(String sourcePrefix, String targetPrefix) throws IOException {
    for (int replica = 0; replica < REPLICA_COUNT; replica++) {
      renameDirectory(sourcePrefix + replica, targetPrefix + replica);
    }
  }

  private void renameDirectory(String source, String target) throws IOException {
    Files.move(directory.resolve(source), directory.resolve(target));
  }
}
