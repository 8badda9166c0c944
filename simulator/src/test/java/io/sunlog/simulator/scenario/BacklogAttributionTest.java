package io.sunlog.simulator.scenario;

import static io.sunlog.core.state.context.ProtocolEvent.ELECTION_WON;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.api.v1.Request;
import io.sunlog.core.model.support.ReplicaSets;
import io.sunlog.core.tuning.TuningPolicy;
import io.sunlog.simulator.cluster.Call;
import io.sunlog.simulator.cluster.InventoryRequests;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A link has a backlog whose cause is a follower or the load, and not the leader. */
class BacklogAttributionTest extends LivenessScenario {
  private static final int BURST_RECORD_COUNT = 200;

  @Test
  void successorWithSlowUplinkIsReplacedAfterHandoffsForAFollowersBacklog() {
    startCluster();
    startRecordLoad(TOKYO_1, ofMillis(20), 10_000);
    startRecordLoad(VIRGINIA_1, ofMillis(20), 10_000);

    for (int period = 0; period < 2; period++) {
      network.limitUplink(VIRGINIA_1, 2 * MEGABIT);
      for (int step = 0; step < 150 && countLeaderChanges() <= period; step++) {
        cluster.runFor(ofMillis(100));
      }
      network.removeCap(VIRGINIA_1);
      cluster.runFor(ofSeconds(4));
    }
    changePolicy(TuningPolicy.Setting.PINNED_LEADERS, ReplicaSets.of(SEOUL));
    network.limitUplink(SEOUL, 8 * MEGABIT);

    assertThat(measureLongestWriteGap(ofSeconds(20), getReplicasExcept(SEOUL, VIRGINIA_1)))
        .isLessThan(MAX_WRITE_GAP);
  }

  @Test
  void followerWithIntermittentSlowUplinkDoesNotRotateLeaders() {
    startCluster();
    changePolicy(TuningPolicy.Setting.PINNED_LEADERS, ReplicaSets.of(TOKYO_1));
    startRecordLoad(VIRGINIA_1, ofMillis(20), 10_000);

    for (int period = 0; period < 3; period++) {
      network.limitUplink(VIRGINIA_1, 2 * MEGABIT);
      cluster.runFor(ofSeconds(12));
      network.removeCap(VIRGINIA_1);
      cluster.runFor(ofSeconds(8));
    }

    assertThat(countLeaderChanges()).isLessThanOrEqualTo(2);
  }

  @Test
  void loadAboveEveryUplinkCausesNoElection() {
    startCluster();
    Arrays.stream(getAllReplicas()).forEach(replica -> network.limitUplink(replica, 10 * MEGABIT));

    for (int gateway : new int[] {TOKYO_1, TOKYO_2, SEOUL}) {
      startRecordLoad(gateway, ofMillis(60), 10_000);
    }
    cluster.runFor(ofSeconds(25));

    assertThat(getEvents(ELECTION_WON)).isEmpty();
  }

  @Test
  void burstAboveEveryUplinkCausesNoElection() {
    startRetriedBurst();

    cluster.runFor(ofSeconds(20));

    assertThat(countLeaderChanges()).isZero();
  }

  @Test
  void retriesDoNotSustainTheBacklogOfABurst() {
    startRetriedBurst();

    cluster.runFor(ofSeconds(16));

    assertThat(measureLongestWriteGap(ofSeconds(24), TOKYO_1, SEOUL)).isLessThan(ofSeconds(5));
    assertThat(loadCalls).filteredOn(Call::isOk).hasSize(BURST_RECORD_COUNT);
  }

  @Test
  void otherWritesDoNotWaitTenSecondsForTheBytesOfABurst() {
    startRetriedBurst();

    assertWritesResume(SEOUL);
  }

  /** The 4 MB need 13 s to reach 8 followers. */
  @ParameterizedTest
  @ValueSource(ints = {20, 10})
  void retriesAtAllGatewaysDoNotSustainTheBacklogOfSmallWrites(int megabits) {
    assertWritesResumeDuringRetries(megabits);
  }

  @Test
  void retriesOnLinksOfFourMegabitsDoNotSustainElections() {
    assertWritesResumeDuringRetries(4);
  }

  private void assertWritesResumeDuringRetries(int megabits) {
    startCluster();
    List<Request> writes = new ArrayList<>();
    for (int gateway : getAllReplicas()) {
      var client = cluster.awaitSession(gateway);
      for (int count = 0; count < 492; count++) {
        writes.add(client.assignSequence(InventoryRequests.appendRecord(900)));
      }
      network.capBandwidth(gateway, (long) megabits * MEGABIT, ofMinutes(5));
    }
    for (int index = 0; index < writes.size(); index++) {
      submitUntilOk(index / 492, writes.get(index));
    }

    cluster.runFor(ofSeconds(20));

    assertThat(measureLongestWriteGap(ofSeconds(15), getAllReplicas())).isLessThan(MAX_WRITE_GAP);
  }

  /** The 12 MB need 15.4 s to reach 8 followers. */
  private void startRetriedBurst() {
    startCluster();
    Arrays.stream(getAllReplicas()).forEach(replica -> network.limitUplink(replica, 50 * MEGABIT));
    for (int count = 0; count < BURST_RECORD_COUNT; count++) {
      submitUntilOk(TOKYO_1, session.assignSequence(InventoryRequests.appendRecord(60_000)));
    }
  }

  private void submitUntilOk(int gateway, Request write) {
    Call call = cluster.submitRequest(gateway, write);
    loadCalls.add(call);
    call.setCallback(
        () -> {
          if (!call.isOk()) {
            cluster.scheduleAction(ofSeconds(1), () -> submitUntilOk(gateway, write));
          }
        });
  }

  @Test
  void followerWithSlowUplinkCausesNoLeaderChange() {
    startCluster();
    startRecordLoad(VIRGINIA_1, ofMillis(20), 10_000);

    network.limitUplink(VIRGINIA_1, 2 * MEGABIT);
    cluster.runFor(ofSeconds(20));

    assertThat(countLeaderChanges()).isZero();
  }

  @Test
  void loadAboveEveryDownlinkCausesNoLeaderChange() {
    startCluster();
    Arrays.stream(getAllReplicas()).forEach(replica -> network.limitDownlink(replica, 2 * MEGABIT));

    startRecordLoad(SEOUL, ofMillis(20), 10_000);
    cluster.runFor(ofSeconds(20));

    assertThat(countLeaderChanges()).isZero();
  }

  /** It is the only follower that has caught up. */
  @Test
  void neighborBehindTheRegionsSlowUplinkGetsNoHandoff() {
    startCluster();
    startRecordLoad(TOKYO_1, ofMillis(20), 10_000);

    network.exemptLinksFromLimits(ReplicaSets.of(TOKYO_1) | ReplicaSets.of(TOKYO_2));
    network.limitUplink(TOKYO_1, 8 * MEGABIT);
    network.limitUplink(TOKYO_2, 8 * MEGABIT);

    assertThat(measureLongestWriteGap(ofSeconds(20), getReplicasExcept(TOKYO_1, TOKYO_2)))
        .isLessThan(MAX_WRITE_GAP);
    assertThat(countLeaderChanges()).isOne();
  }

  @Test
  void neighborWithEquallySlowUplinkDoesNotSucceedTheLeader() {
    startCluster();
    startRecordLoad(SEOUL, ofMillis(20), 10_000);

    network.limitUplink(TOKYO_1, 10 * MEGABIT);
    network.limitUplink(TOKYO_2, 10 * MEGABIT);

    assertThat(measureLongestWriteGap(ofSeconds(20), getReplicasExcept(TOKYO_1, TOKYO_2)))
        .isLessThan(MAX_WRITE_GAP);
    assertThat(countLeaderChanges()).isOne();
  }
}
