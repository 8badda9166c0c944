package io.sunlog.simulator.scenario;

import static io.sunlog.core.state.context.ProtocolEvent.ELECTION_STARTED;
import static io.sunlog.core.state.context.ProtocolEvent.ELECTION_WON;
import static io.sunlog.core.state.context.ProtocolEvent.HANDOFF_COMPLETED;
import static io.sunlog.core.state.context.ProtocolEvent.HANDOFF_STARTED;
import static io.sunlog.simulator.scenario.Messages.isFrom;
import static io.sunlog.simulator.scenario.Messages.isTo;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.model.request.Request;
import io.sunlog.core.model.support.ReplicaSets;
import io.sunlog.core.tuning.TuningPolicy;
import io.sunlog.simulator.cluster.ProcessThrottle;
import io.sunlog.simulator.cluster.SimulatedNetwork.Rule;
import io.sunlog.simulator.cluster.SimulatedReplica;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LeaderReplacementTest extends LivenessScenario {
  @Test
  void slowPinnedLeaderWithExcludedNeighborHandsOff() {
    startCluster();
    changePolicy(TuningPolicy.Setting.PINNED_LEADERS, ReplicaSets.of(TOKYO_1));
    changePolicy(TuningPolicy.Setting.EXCLUDED_LEADERS, ReplicaSets.of(TOKYO_2));

    delayLinks(60, TOKYO_1, getReplicasExcept(TOKYO_1));
    cluster.runFor(ofSeconds(15));

    assertThat(getReporters(HANDOFF_COMPLETED)).containsExactly(SEOUL);
    healAndCheckHistory();
  }

  @Test
  void secondDelayedLeaderFailsNoRequestAtTheOtherGateways() {
    delayTwoSuccessiveLeaders();

    assertThat(cluster.findLeader()).isNotIn(TOKYO_1, TOKYO_2);
    assertLoadSucceeded(ofSeconds(5));
    healAndCheckHistory();
  }

  @Test
  void secondDelayedLeaderIsReplacedWithinTheTimeThatMakesALeaderSlow() {
    delayTwoSuccessiveLeaders();

    assertLoadSucceeded(ofMillis(2500));
  }

  private void delayTwoSuccessiveLeaders() {
    startCluster();
    int[] gateways = getReplicasExcept(TOKYO_1, TOKYO_2);
    startLoad(gateways);
    delayLinks(1000, TOKYO_1, getReplicasExcept(TOKYO_1));
    cluster.runFor(ofSeconds(2));
    assertThat(cluster.findLeader()).isEqualTo(TOKYO_2);

    delayLinks(1000, TOKYO_2, gateways);
    delayLinks(2000, TOKYO_2, TOKYO_1);
    cluster.runFor(ofSeconds(10));
  }

  @ParameterizedTest(name = "for {0} ms")
  @ValueSource(ints = {200, 300, 350, 400, 450, 1000})
  void resetOfTheLinkToTheTargetCostsAHandoffAtMostOneElection(int outageMillis) {
    startCluster();
    startLoad(SEOUL, LONDON_1);
    cluster.submitRequest(TOKYO_1, new Request.MoveLeader(FRANKFURT_1));
    cluster.awaitEvent(HANDOFF_STARTED);

    Rule reset = network.dropMessages(isFrom(TOKYO_1).and(isTo(FRANKFURT_1)));
    cluster.scheduleAction(ofMillis(outageMillis), reset::releaseMessages);

    assertThat(measureLongestWriteGap(ofSeconds(6), getAllReplicas())).isLessThan(ofSeconds(2));
    assertThat(getEvents(ELECTION_STARTED)).hasSizeLessThanOrEqualTo(1);
    healAndCheckHistory();
  }

  @Test
  void sevenReplicasServeTheirLoadWithinTenSecondsOfARestartOfAll() {
    startCluster();
    int[] gateways = getReplicasExcept(TOKYO_1, TOKYO_2);
    startLoad(gateways);
    startRecordLoad(SEOUL, ofMillis(2), 60);
    cluster.runFor(ofSeconds(2));
    applyToReplicas(SimulatedReplica::losePower, getAllReplicas());

    applyToReplicas(SimulatedReplica::startProcess, gateways);

    Duration gap = measureLongestWriteGap(ofSeconds(8), gateways);
    assertThat(gap).isLessThan(ofSeconds(7));
    loadCalls.clear();
    cluster.runFor(ofSeconds(3));
    assertLoadSucceeded(ofSeconds(1));
  }

  /** The holder has written its last entry, and so knows that it was never committed. */
  @Test
  void restartedVoterDoesNotWaitTenSecondsForADistantHolder() {
    startCluster();
    getReplica(TOKYO_2).killProcess();
    network.dropMessages(isFrom(TOKYO_1).and(Messages.carriesEntry(_ -> true)));
    submitOrder(TOKYO_1, SEAT);
    getReplica(SEOUL).restartProcess();
    cluster.runFor(ofMillis(150));

    for (int extraMillis = 400; extraMillis <= 16_000; extraMillis += 400) {
      delayLinks(extraMillis, TOKYO_1, getReplicasExcept(TOKYO_1));
      cluster.runFor(ofMillis(100));
    }

    assertWritesResume(getReplicasExcept(TOKYO_1, TOKYO_2));
  }

  /** The stalls stand for processes that lack CPU time. */
  @Test
  void stallsOfAllReplicasCauseNoElection() {
    startCluster();
    startLoad(getAllReplicas());

    for (int replica : getAllReplicas()) {
      new ProcessThrottle(
              cluster, replica, ofMillis(400 - 30L * replica), ofMillis(20L + replica), () -> true)
          .startStalls();
    }
    cluster.runFor(ofSeconds(20));

    assertThat(getEvents(ELECTION_WON)).isEmpty();
    assertLoadSucceeded(ofSeconds(5));
  }
}
