package io.sunlog.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.model.support.Limits;
import io.sunlog.core.state.ReplicaStatus;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a leader reports once its protocol thread no longer renews the status. */
final class StoppedNodeTest {
  @TempDir private Path directory;

  @Test
  void closedLeaderIsNeitherReadyNorLeader() throws IOException {
    try (InProcessCluster cluster = new InProcessCluster(directory, 3, Limits.DEFAULT)) {
      cluster.startAllNodes();
      SunlogNode node = cluster.getNode(cluster.waitForLeader());
      cluster.waitUntil(() -> node.isReady() && node.isLeader());

      node.close();

      assertStopped(node);
    }
  }

  @Test
  void failedLeaderIsNeitherReadyNorLeader() throws IOException {
    try (InProcessCluster cluster = new InProcessCluster(directory, 1, Limits.DEFAULT)) {
      cluster.startAllNodes();
      SunlogNode node = cluster.getNode(0);

      node.submit(cluster.createWrite(0, new byte[3]), _ -> {});
      cluster.waitUntil(node.getTerminationFuture()::isCompletedExceptionally);

      assertStopped(node);
    }
  }

  @Test
  void leaderWhoseStateMachineHangsIsNeitherReadyNorLeaderUntilItContinues() throws IOException {
    CompletableFuture<Void> endOfHang = new CompletableFuture<>();
    try (InProcessCluster cluster = new InProcessCluster(directory, 1, Limits.DEFAULT)) {
      SunlogNode node = cluster.startNode(0, CounterMachine.createFactory(endOfHang::join));
      cluster.waitUntil(() -> node.isReady() && node.isLeader());

      try {
        node.submit(cluster.createWrite(0, CounterMachine.encodeValue(1)), _ -> {});
        cluster.waitUntil(() -> !node.isReady() && !node.isLeader());
      } finally {
        endOfHang.complete(null);
      }

      cluster.waitUntil(() -> node.isReady() && node.isLeader());
    }
  }

  @Test
  void cancelledTerminationFutureDoesNotMarkTheNodeAsStopped() throws IOException {
    try (InProcessCluster cluster = new InProcessCluster(directory, 1, Limits.DEFAULT)) {
      cluster.startAllNodes();
      SunlogNode node = cluster.getNode(0);

      node.getTerminationFuture().cancel(false);

      CompletableFuture<Void> termination = node.getTerminationFuture();
      assertThat(termination).isNotDone();
      node.close();
      assertThat(termination).isCompleted();
    }
  }

  @Test
  void errorOfAFeedListenerDoesNotStopTheNode() throws IOException {
    try (InProcessCluster cluster = new InProcessCluster(directory, 1, Limits.DEFAULT)) {
      cluster.startAllNodes();
      SunlogNode node = cluster.getNode(0);
      CompletableFuture<Long> notification = new CompletableFuture<>();
      node.addFeedListener(
          _ -> {
            node.addFeedListener(notification::complete);
            throw new NoClassDefFoundError("no exporter");
          });

      while (!notification.isDone() && !node.getTerminationFuture().isDone()) {
        cluster.addToCounter(0, 1);
      }

      assertThat(node.getTerminationFuture()).isNotDone();
    }
  }

  private static void assertStopped(SunlogNode node) {
    assertThat(node.isReady()).isFalse();
    assertThat(node.isLeader()).isFalse();
    ReplicaStatus status = node.getStatus();
    assertThat(status.ready()).isFalse();
    assertThat(status.role()).isEqualTo(ReplicaStatus.Role.FOLLOWER);
    assertThat(status.leader()).isEqualTo(Membership.NO_REPLICA);
    assertThat(status.termLease()).isFalse();
    assertThat(status.peers()).noneMatch(ReplicaStatus.PeerStatus::connected);
  }
}
