package io.sunlog.simulator.scenario;

import static io.sunlog.core.host.ProtocolEvent.ELECTION_STARTED;
import static io.sunlog.core.host.ProtocolEvent.SNAPSHOT_INSTALLED;
import static io.sunlog.simulator.scenario.Messages.carriesEntry;
import static io.sunlog.simulator.scenario.Messages.isTo;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.host.ReplicaStatus;
import io.sunlog.core.request.Outcome;
import io.sunlog.simulator.cluster.Call;
import io.sunlog.simulator.cluster.InventoryRequests;
import io.sunlog.simulator.cluster.SimulatedNetwork.Rule;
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
    builder.setLimits(SmallLimits.LIMITS);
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
  void overloadCausesNoElectionAndEndsWithTheExcessLoad() {
    // London's gateway completes 64 writes in a round trip of 250 ms, and is offered three times
    // that.
    startRecordLoad(LONDON_1, Duration.ofNanos(1_300_000), 1);
    cluster.runFor(ofSeconds(2));
    assertThat(getEvents(ELECTION_STARTED)).isEmpty();
    getReplica(TOKYO_1).pauseProcess();
    cluster.runFor(ofSeconds(3));
    getReplica(TOKYO_1).resumeProcess();
    cluster.runFor(ofSeconds(2));
    assertThat(cluster.getStatus(LONDON_1).pendingRequestCount())
        .isLessThanOrEqualTo(SmallLimits.PENDING_REQUESTS);
    assertThat(getCount(RareState.REQUEST_OVERLOADED)).isGreaterThan(loadCalls.size() / 2);

    stopLoad();
    cluster.runFor(ofMillis(500));
    loadCalls.clear();
    startRecordLoad(LONDON_1, ofMillis(8), 1);
    cluster.runFor(ofSeconds(2));

    assertLoadSucceeded(ofMillis(400));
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
  void logLengthAndDiskUseLevelOffWhileTwoFollowersGetOneEntryInTen() {
    SplittableRandom random = new SplittableRandom(1);
    Rule throttle =
        network.dropMessages(
            isTo(FRANKFURT_1, LONDON_1).and(carriesEntry(_ -> random.nextInt(10) > 0)));

    assertResourcesLevelOff(getAllReplicas());

    assertThat(throttle.getMatchCount()).isGreaterThan(loadCalls.size());
    assertThat(getReporters(SNAPSHOT_INSTALLED)).contains(FRANKFURT_1, LONDON_1);
    healAndCheckHistory();
  }

  /**
   * Writes about 50 snapshot intervals, and checks the bounds after each second. A slow follower
   * can keep five snapshots and the log of their intervals, each up to 1.5 times the nominal size.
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
            .isLessThan(16L * SmallLimits.SNAPSHOT_INTERVAL_BYTES);
      }
    }
    assertLoadSucceeded(ofMillis(50));
  }
}
