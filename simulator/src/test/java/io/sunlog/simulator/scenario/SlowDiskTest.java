package io.sunlog.simulator.scenario;

import static io.sunlog.core.state.context.ProtocolEvent.ELECTION_STARTED;
import static io.sunlog.core.state.context.ProtocolEvent.ELECTION_WON;
import static io.sunlog.core.state.context.ProtocolEvent.HANDOFF_COMPLETED;
import static io.sunlog.core.state.context.ProtocolEvent.REJOINED;
import static io.sunlog.simulator.scenario.Messages.hasType;
import static io.sunlog.simulator.scenario.Messages.isFrom;
import static io.sunlog.simulator.scenario.Messages.isTo;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.function.Predicate.not;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.model.disk.DiskRequest;
import io.sunlog.core.model.message.Message.Append;
import io.sunlog.core.model.message.Message.HeartbeatReply;
import io.sunlog.core.model.message.Message.LogChunk;
import io.sunlog.core.model.message.VoterState;
import io.sunlog.core.model.support.Limits;
import io.sunlog.core.state.context.ProtocolEvent;
import io.sunlog.simulator.cluster.SimulatedNetwork.Rule;
import io.sunlog.simulator.cluster.SimulatedReplica;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SlowDiskTest extends Scenario {
  @Test
  void leaderWithHungFeedQueueHandsOff() {
    builder.setLimits(SmallLimits.LIMITS);
    startCluster();
    startRecordLoad(SEOUL, ofMillis(25), 2000);

    getReplica(TOKYO_1).hangDiskQueue(DiskRequest.Queue.FEED);
    cluster.runFor(ofSeconds(8));

    assertThat(getReporters(HANDOFF_COMPLETED)).containsExactly(TOKYO_2);
    assertThat(getEvents(ELECTION_STARTED)).isEmpty();
    assertLoadSucceeded(ofMillis(500));
    assertWritesResume(getAllReplicas());
    healAndCheckHistory();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void electionCompletesWhenEveryFsyncIsSlow(int deadCount) {
    assertElectionOnSlowDisks(Arrays.copyOf(new int[] {TOKYO_1, TOKYO_2}, deadCount));
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void otherCandidatesWaitForCandidateWhoseFsyncIsSlow(long seed) {
    builder.setSeed(seed);
    useShortLinks();

    assertElectionOnSlowDisks(TOKYO_1);

    assertThat(getEvents(ELECTION_STARTED)).hasSizeLessThan(REPLICA_COUNT);
  }

  @ParameterizedTest
  @CsvSource({
    "2, false, HANDOFF_STARTED",
    "2, true, LEADER_STEPPED_DOWN",
    "3, true, LEADER_STEPPED_DOWN"
  })
  void leaderThatHearsOnlyLaggingFollowersStepsDown(
      int followerCount, boolean dropsChunks, ProtocolEvent expectedEvent) {
    builder.setLimits(
        new Limits.Builder()
            .setSessionWindow(256)
            .setMaxSessionCount(4)
            .setMaxSessionBytes(1 << 20)
            .setMaxPendingRequests(64)
            .setMaxBatchBytes(1)
            .setMaxBacklogBytes(128 << 10)
            .setLogCacheBytes(8 << 10)
            .setSnapshotIntervalBytes(1L << 30)
            .setSnapshotChunkBytes(128)
            .build());
    startCluster();
    int[] followers = Arrays.copyOf(new int[] {FRANKFURT_1, FRANKFURT_2, LONDON_1}, followerCount);
    Rule appends = network.dropMessages(isTo(followers).and(hasType(Append.class)));
    startRecordLoad(TOKYO_1, ofMillis(10), 2000);
    cluster.runFor(ofSeconds(15));
    stopLoad();

    // One read of the log takes 300 ms and yields 32 of the 1,500 entries.
    getReplica(TOKYO_1).slowDisk(ofMillis(300));
    network.dropMessages(isTo(TOKYO_1).and(not(isFrom(followers))));
    if (dropsChunks) {
      network.dropMessages(hasType(LogChunk.class));
    }
    appends.releaseMessages();

    long startNanos = cluster.getNowNanos();

    // The followers may catch up from their peers, and so allow a handoff, before the leader's
    // timeout.
    cluster.awaitEvent(expectedEvent);
    assertWritesResume(getReplicasExcept(TOKYO_1));
    assertThat(cluster.getNowNanos() - startNanos).isLessThan(ofSeconds(10).toNanos());
    assertThat(getReporters(expectedEvent)).containsExactly(TOKYO_1);
    healAndCheckHistory();
  }

  @Test
  void slowDiskWithOnlyReachableCopyFeedsFollowersInLargeReads() {
    builder.setLimits(SmallLimits.LIMITS);
    startCluster();
    int[] lagging = getReplicasExcept(TOKYO_1, TOKYO_2, SEOUL);
    Rule appends = network.dropMessages(isTo(lagging).and(hasType(Append.class)));
    startRecordLoad(TOKYO_1, ofMillis(5), 1);
    cluster.runFor(ofMillis(1800));
    stopLoad();

    getReplica(TOKYO_1).slowDisk(ofMillis(300));
    applyToReplicas(SimulatedReplica::killProcess, TOKYO_2, SEOUL);
    appends.releaseMessages();

    assertWritesResume(getReplicasExcept(TOKYO_2, SEOUL));
    healAndCheckHistory();
  }

  @Test
  void learnerWithSlowDiskRejoinsUnderLoad() {
    startCluster();
    startLoad(getReplicasExcept(LONDON_1));
    getReplica(LONDON_1).wipeDisk();
    slowEveryFsync(getReplica(LONDON_1));

    // The leader comes into contact with the learner only once its fsyncs are behind.
    Rule lostReplies = network.dropMessages(isFrom(LONDON_1).and(hasType(HeartbeatReply.class)));
    getReplica(LONDON_1).startProcess();
    cluster.runFor(ofSeconds(3));
    assertThat(cluster.getStatus(LONDON_1).lastIndex()).isPositive();
    assertThat(getEvents(REJOINED)).isEmpty();
    lostReplies.releaseMessages();
    cluster.runFor(ofSeconds(10));

    assertThat(getReporters(REJOINED)).containsExactly(LONDON_1);
    assertThat(cluster.getStatus(LONDON_1).voterState()).isEqualTo(VoterState.VOTER);
    assertLoadSucceeded(ofMillis(500));
    healAndCheckHistory();
  }

  private void assertElectionOnSlowDisks(int... deadReplicas) {
    startCluster();
    applyToReplicas(SlowDiskTest::slowEveryFsync, getAllReplicas());
    // Under load, the fsync of a new term waits for the fsync of the last entries.
    startLoad(SEOUL, FRANKFURT_1, LONDON_1, VIRGINIA_1);
    cluster.runFor(ofSeconds(2));

    applyToReplicas(SimulatedReplica::killProcess, deadReplicas);
    cluster.runFor(ofSeconds(10));

    assertThat(getEvents(ELECTION_WON)).hasSize(1);
    assertWritesResume(getReplicasExcept(deadReplicas));
    healAndCheckHistory();
  }

  private static void slowEveryFsync(SimulatedReplica replica) {
    replica.slowDisk(ofMillis(600), ofMillis(900));
  }
}
