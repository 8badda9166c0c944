package io.sunlog.simulator.scenario;

import static io.sunlog.core.state.context.ProtocolEvent.ELECTION_STARTED;
import static io.sunlog.core.state.context.ProtocolEvent.SNAPSHOT_INSTALLED;
import static io.sunlog.simulator.scenario.Messages.carriesEntry;
import static io.sunlog.simulator.scenario.Messages.hasType;
import static io.sunlog.simulator.scenario.Messages.isTo;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.api.v1.Request;
import io.sunlog.core.model.message.Message.AppendAccepted;
import io.sunlog.core.model.request.Outcome;
import io.sunlog.core.state.ReplicaStatus;
import io.sunlog.simulator.cluster.Call;
import io.sunlog.simulator.cluster.InventoryRequests;
import io.sunlog.simulator.cluster.SimulatedReplica;
import io.sunlog.simulator.invariant.RareState;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ResourceBoundTest extends Scenario {
  private static final Outcome OVERLOADED = new Outcome.Unknown(Outcome.Reason.OVERLOADED);
  private static final int RECORD_BYTES = 2000;

  @BeforeEach
  void startClusterWithSmallLimits() {
    builder.setLimits(SmallLimits.LIMITS).setFeedRetentionBytes(32 << 10);
    startCluster();
  }

  @Test
  void excessWritesAreAnsweredAtOnceAndNeverEnterTheLog() {
    long lastIndex = cluster.getStatus(TOKYO_1).lastIndex();

    List<Call> burst =
        Stream.generate(() -> submitWrite(LONDON_1, InventoryRequests.appendRecord(1)))
            .limit(3 * SmallLimits.PENDING_REQUESTS)
            .toList();
    cluster.runFor(ofSeconds(3));

    assertThat(burst.subList(0, SmallLimits.PENDING_REQUESTS)).allMatch(Call::isOk);
    assertThat(burst.subList(SmallLimits.PENDING_REQUESTS, burst.size()))
        .allMatch(call -> call.getOutcome().equals(OVERLOADED) && call.getLatency().isZero());
    assertThat(cluster.getStatus(TOKYO_1).lastIndex())
        .isEqualTo(lastIndex + SmallLimits.PENDING_REQUESTS);
    healAndCheckHistory();
  }

  @Test
  void retryStormCausesNoElectionAndEndsWithTheExcessLoad() {
    // London's gateway completes about 260 writes a second.
    repeatAction(Duration.ofNanos(1_300_000), this::submitRetriedWrite);
    cluster.runFor(ofSeconds(2));
    assertThat(getEvents(ELECTION_STARTED)).isEmpty();
    getReplica(TOKYO_1).pauseProcess();
    cluster.runFor(ofSeconds(3));
    getReplica(TOKYO_1).resumeProcess();
    cluster.runFor(ofSeconds(2));
    assertThat(getCount(RareState.REQUEST_OVERLOADED)).isGreaterThan(loadCalls.size() / 2);

    stopLoad();
    repeatAction(ofMillis(10), this::submitRetriedWrite);
    cluster.runFor(ofSeconds(2));
    loadCalls.clear();
    cluster.runFor(ofSeconds(2));

    assertLoadSucceeded(ofMillis(400));
    healAndCheckHistory();
  }

  @Test
  void leaderThatCannotCommitStopsAppending() {
    long lastIndex = cluster.getStatus(TOKYO_1).lastIndex();
    network.holdMessages(hasType(AppendAccepted.class));

    // Three gateways together admit three times what the leader may hold uncommitted.
    for (int gateway : new int[] {TOKYO_2, SEOUL, VIRGINIA_1}) {
      startRecordLoad(gateway, ofMillis(15), RECORD_BYTES);
    }
    cluster.runFor(ofMillis(1500));

    assertThat((cluster.getStatus(TOKYO_1).lastIndex() - lastIndex) * RECORD_BYTES)
        .isBetween(SmallLimits.BACKLOG_BYTES / 2L, (long) SmallLimits.BACKLOG_BYTES + RECORD_BYTES);
    stopLoad();
    network.releaseAllRules();
    loadCalls.forEach(cluster::awaitCall);
    healAndCheckHistory();
  }

  @Test
  void logLengthAndDiskUseLevelOffWhileTwoFollowersArePaused() {
    applyToReplicas(SimulatedReplica::pauseProcess, FRANKFURT_1, LONDON_1);

    assertResourcesLevelOff(getReplicasExcept(FRANKFURT_1, LONDON_1));

    healAndCheckHistory();
    assertThat(getReporters(SNAPSHOT_INSTALLED)).contains(FRANKFURT_1, LONDON_1);
  }

  @Test
  void logLengthAndDiskUseLevelOffWhileFollowerAcknowledgesSlowly() {
    getReplica(FRANKFURT_1).slowDisk(ofSeconds(30), ofSeconds(31));

    assertResourcesLevelOff(TOKYO_1);

    assertThat(cluster.getStatus(FRANKFURT_1).lastIndex())
        .isLessThan(cluster.getStatus(TOKYO_1).lastIndex() / 2);
    getReplica(FRANKFURT_1).killProcess();
    healAndCheckHistory();
  }

  @Test
  void logLengthAndDiskUseLevelOffWhileTwoFollowersGetOneEntryInTen() {
    SplittableRandom random = new SplittableRandom(1);
    network.dropMessages(
        isTo(FRANKFURT_1, LONDON_1).and(carriesEntry(_ -> random.nextInt(10) > 0)));

    assertResourcesLevelOff(getAllReplicas());

    // The fault has kept both followers behind by more than a snapshot interval.
    for (int follower : new int[] {FRANKFURT_1, LONDON_1}) {
      long lagEntries =
          cluster.getStatus(TOKYO_1).lastIndex() - cluster.getStatus(follower).lastIndex();
      assertThat(lagEntries * RECORD_BYTES).isGreaterThan(SmallLimits.SNAPSHOT_INTERVAL_BYTES);
    }
    // The leader has not kept the followers' entries in memory.
    assertThat(getCount(RareState.ENTRIES_READ_FROM_DISK)).isPositive();
    assertThat(getReporters(SNAPSHOT_INSTALLED)).contains(FRANKFURT_1, LONDON_1);
    healAndCheckHistory();
  }

  /**
   * Writes about 50 snapshot intervals, and checks the bounds after each second. A slow follower
   * can keep five snapshots and the log of their intervals, each up to 1.5 times the nominal size.
   * Records of this size fill only half of a simulated segment.
   */
  private void assertResourcesLevelOff(int... replicas) {
    startRecordLoad(TOKYO_1, ofMillis(25), RECORD_BYTES);
    for (int second = 0; second < 20; second++) {
      cluster.runFor(ofSeconds(1));
      for (int replica : replicas) {
        ReplicaStatus status = cluster.getStatus(replica);
        assertThat((status.lastIndex() - status.snapshotIndex()) * RECORD_BYTES)
            .as("bytes of replica %d's log after its snapshot", replica)
            .isLessThan(SmallLimits.BACKLOG_BYTES);
        assertThat(getReplica(replica).getFileSystem().getUsedBytes())
            .as("disk bytes of replica %d", replica)
            .isLessThan(20L * SmallLimits.SNAPSHOT_INTERVAL_BYTES);
      }
    }
    assertLoadSucceeded(ofMillis(50));
  }

  private void submitRetriedWrite() {
    submitAttempt(session.assignSequence(InventoryRequests.appendRecord(1)), 3);
  }

  private void submitAttempt(Request write, int retryCount) {
    Call call = cluster.submitRequest(LONDON_1, write);
    loadCalls.add(call);
    call.setCallback(
        () -> {
          if (call.getOutcome() instanceof Outcome.Unknown && retryCount > 0) {
            cluster.scheduleAction(ofMillis(1), () -> submitAttempt(write, retryCount - 1));
          }
        });
  }
}
