package io.sunlog.simulator.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.request.Request;
import io.sunlog.core.model.support.Limits;
import io.sunlog.core.model.support.Timeouts;
import io.sunlog.core.state.context.ProtocolEvent;
import io.sunlog.core.tuning.TuningPolicy;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class CatchUpTest {
  @Test
  void leaderStaysWhileRequiredFollowerCatchesUp() {
    Limits smallWindow =
        new Limits.Builder()
            .setSessionWindow(16)
            .setMaxSessionCount(64)
            .setMaxSessionBytes(1 << 20)
            .setMaxPendingRequests(256)
            .setMaxBatchBytes(1024)
            .setMaxBacklogBytes(4096)
            .setLogCacheBytes(1 << 20)
            .setSnapshotIntervalBytes(1 << 20)
            .setSnapshotChunkBytes(1024)
            .build();
    SimulatedCluster cluster =
        new ClusterBuilder()
            .setTopology(SimulatedTopology.createUniform(3, 200))
            .setLimits(smallWindow)
            .startCluster();
    int leader = cluster.awaitReady();
    ClientSession session = cluster.awaitSession(leader);
    cluster.getReplica((leader + 1) % 3).pauseProcess();
    cluster.getNetwork().isolateReplicas((leader + 1) % 3);
    for (int count = 0; count < 100; count++) {
      cluster.awaitCall(
          cluster.submitRequest(
              leader, session.assignSequence(InventoryRequests.appendRecord(1000))));
    }

    // The follower must catch up through the small window of appends.
    cluster.getNetwork().dropMessages(envelope -> envelope.message() instanceof Message.LogChunk);
    cluster.getReplica((leader + 2) % 3).killProcess();
    cluster.getReplica((leader + 1) % 3).resumeProcess();
    cluster.getNetwork().healAllLinks();
    long commitIndex = cluster.getStatus(leader).commitIndex();
    cluster.submitRequest(leader, session.assignSequence(InventoryRequests.appendRecord(1)));
    long startNanos = cluster.getNowNanos();
    cluster.awaitCondition("a commit", () -> cluster.getStatus(leader).commitIndex() > commitIndex);

    assertThat(cluster.getNowNanos() - startNanos)
        .isGreaterThan(Timeouts.COMMIT_STALL_TIMEOUT_NANOS);
    assertThat(cluster.getEvents(ProtocolEvent.LEADER_STEPPED_DOWN)).isEmpty();
    cluster.checkHistory();
  }

  @Test
  void raisesQuorumOnlyOnceEnoughFollowersHaveCaughtUp() {
    SimulatedCluster cluster =
        new ClusterBuilder()
            .setTopology(SimulatedTopology.createUniform(7, 20))
            .setPolicy(new TuningPolicy(false, 0, 3, null, true, true))
            .startCluster();
    int leader = cluster.awaitReady();
    SimulatedNetwork.Rule rule =
        cluster
            .getNetwork()
            .dropMessages(
                envelope ->
                    envelope.message() instanceof Message.Append
                        && (envelope.recipient() - leader + 7) % 7 > 3);
    cluster.runFor(Duration.ofSeconds(1));
    cluster.awaitCall(
        cluster.submitRequest(
            leader, new Request.ChangePolicy(TuningPolicy.Setting.PINNED_REPLICATION_QUORUM, 5)));
    cluster.runFor(Duration.ofSeconds(1));
    assertThat(cluster.getStatus(leader).quorums().replicationQuorum()).isEqualTo(3);

    rule.releaseMessages();
    cluster.runFor(Duration.ofSeconds(2));
    assertThat(cluster.getStatus(leader).quorums().replicationQuorum()).isEqualTo(5);
  }
}
