package io.sunlog.simulator.scenario;

import static io.sunlog.core.state.context.ProtocolEvent.ELECTION_WON;
import static io.sunlog.core.state.context.ProtocolEvent.HANDOFF_STARTED;
import static io.sunlog.core.state.context.ProtocolEvent.ROUTE_CHANGED;
import static io.sunlog.simulator.scenario.Messages.hasType;
import static io.sunlog.simulator.scenario.Messages.isFrom;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofNanos;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.model.disk.DiskRequest;
import io.sunlog.core.model.message.Message.VoteRequest;
import io.sunlog.core.model.support.Limits;
import io.sunlog.core.state.ReplicaStatus;
import io.sunlog.simulator.cluster.SimulatedNetwork.Rule;
import io.sunlog.simulator.cluster.SimulatedReplica;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The replay of a long log after a restart. */
class ReplayTest extends Scenario {
  /** A small backlog, and no snapshot. */
  private static final Limits LIMITS =
      new Limits.Builder()
          .setMaxSessionCount(64)
          .setMaxSessionBytes(1 << 20)
          .setMaxPendingRequests(4096)
          .setMaxBatchBytes(64 << 10)
          .setMaxBacklogBytes(256 << 10)
          .setLogCacheBytes(1 << 20)
          .setSnapshotIntervalBytes(1L << 30)
          .setSnapshotChunkBytes(64 << 10)
          .build();

  /**
   * A candidate with a slow disk yields for 3 s to its peers, whose campaigns are dropped here, and
   * replays most of the shorter log meanwhile. A replay that stops at the election keeps its
   * backlog.
   */
  @ParameterizedTest(name = "{0} s of load, replay stops: {2}")
  @CsvSource({"5, 0, false", "5, 4096, true", "7, 4096, false"})
  void leaderThatStillReplaysHandsOffToPeerThatHasFinished(
      int loadSeconds, int minBacklogCount, boolean stopsReplay) {
    builder.setLimits(LIMITS);
    startCluster();
    startRecordLoad(TOKYO_1, ofNanos(100_000), 16);
    cluster.runFor(ofSeconds(loadSeconds));
    assertLoadSucceeded(ofSeconds(1));
    cluster.runFor(ofSeconds(2));
    applyToReplicas(SimulatedReplica::losePower, getAllReplicas());
    applyToReplicas(SimulatedReplica::startProcess, getAllReplicas());
    getReplica(TOKYO_1).slowDisk(ofMillis(500));
    // A peer would win if the slow disk delayed tokyo-1's promotion to voter by more than 1 s.
    Rule otherCampaigns =
        network.dropMessages(hasType(VoteRequest.class).and(isFrom(getReplicasExcept(TOKYO_1))));
    cluster.runOnNextEvent(ELECTION_WON, _ -> otherCampaigns.releaseMessages());
    if (stopsReplay) {
      cluster.runOnNextEvent(
          ELECTION_WON, _ -> getReplica(TOKYO_1).hangDiskQueue(DiskRequest.Queue.FEED));
    }

    assertWritesResume(getAllReplicas());

    ReplicaStatus status = cluster.getStatus(TOKYO_1);
    assertThat(getReporters(ELECTION_WON)).containsExactly(TOKYO_1);
    assertThat(getEvents(HANDOFF_STARTED))
        .singleElement()
        .matches(event -> event.detail().endsWith("the leader is still replaying its log"));
    assertThat(cluster.findLeader()).isNotEqualTo(TOKYO_1);
    assertThat(status.appliedIndex()).isLessThan(status.commitIndex() - minBacklogCount);
    if (minBacklogCount > 0) {
      // The full backlog keeps the handoff entry at the end of tokyo-1's log.
      long handoffNanos = getEvents(HANDOFF_STARTED).getFirst().timeNanos();
      assertThat(getEvents(ROUTE_CHANGED))
          .filteredOn(event -> event.replica() == TOKYO_1 && event.timeNanos() >= handoffNanos)
          .first()
          .matches(event -> event.timeNanos() - handoffNanos < ofMillis(500).toNanos());
    }
    if (!stopsReplay) {
      assertThat(ofNanos(cluster.getNowNanos() - getEvents(ELECTION_WON).getFirst().timeNanos()))
          .isLessThan(ofMillis(2500));
    }
    healAndCheckHistory();
  }
}
