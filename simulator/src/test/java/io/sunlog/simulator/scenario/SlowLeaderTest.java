package io.sunlog.simulator.scenario;

import static io.sunlog.core.state.context.ProtocolEvent.ELECTION_WON;
import static io.sunlog.core.state.context.ProtocolEvent.GRANT_APPENDED;
import static io.sunlog.core.state.context.ProtocolEvent.HANDOFF_COMPLETED;
import static io.sunlog.core.state.context.ProtocolEvent.SLOWNESS_DETECTED;
import static io.sunlog.simulator.scenario.Messages.hasType;
import static io.sunlog.simulator.scenario.Messages.isFrom;
import static io.sunlog.simulator.scenario.Messages.isTo;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.controller.AdaptiveController;
import io.sunlog.controller.Explanation;
import io.sunlog.core.model.message.Lane;
import io.sunlog.core.model.message.Message.AppendAccepted;
import io.sunlog.core.model.request.Outcome;
import io.sunlog.core.model.request.Request;
import io.sunlog.core.model.support.ReplicaSets;
import io.sunlog.core.tuning.TuningPolicy;
import io.sunlog.simulator.cluster.Envelope;
import io.sunlog.simulator.cluster.ProcessThrottle;
import io.sunlog.simulator.cluster.SimulatedNetwork.Rule;
import io.sunlog.simulator.cluster.SimulatedTopology;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SlowLeaderTest extends GrantScenario {
  private final List<Rule> retransmissions = new ArrayList<>();
  private boolean throttling = true;

  @ParameterizedTest(name = "controller {0}, pinned {1}")
  @CsvSource({"true, false", "true, true", "false, false"})
  void leaderDelayedInThreeStepsIsReplacedOnce(boolean controllerEnabled, boolean pinned) {
    startAdaptiveCluster(controllerEnabled, pinned ? ReplicaSets.of(TOKYO_1) : ReplicaSets.EMPTY);

    for (int step = 1; step <= 3; step++) {
      delayReplicas(1000 * step, TOKYO_1);
      cluster.runFor(ofSeconds(1));
    }
    cluster.runFor(ofSeconds(4));
    loadCalls.clear();
    cluster.runFor(ofSeconds(20));

    assertThat(listNewLeaders()).isNotEmpty().doesNotContain(TOKYO_1);
    assertThat(getEvents(ELECTION_WON)).hasSizeLessThanOrEqualTo(1);
    assertLoadSucceeded(ofMillis(600));
    healAndCheckHistory();
  }

  /** With more than f delayed replicas, only the pinned one finds that it is slow. */
  @Test
  void pinDoesNotReturnLeadershipToReplicaThatReportsItselfSlow() {
    startAdaptiveCluster(true, ReplicaSets.of(TOKYO_1));
    List<Integer> delayed = List.of(TOKYO_1, TOKYO_2, VIRGINIA_1);

    for (int oneWayMillis = 25; oneWayMillis <= 500; oneWayMillis += 25) {
      for (int replica : delayed) {
        for (int other : getReplicasExcept(replica)) {
          Duration delay = ofMillis(oneWayMillis).multipliedBy(delayed.contains(other) ? 2 : 1);
          network.delayOneWay(replica, other, delay);
          network.delayOneWay(other, replica, delay);
        }
      }
      cluster.runFor(ofMillis(100));
    }
    cluster.runFor(ofSeconds(20));

    assertThat(listNewLeaders()).isNotEmpty().doesNotContain(TOKYO_1);
    network.healAllLinks();
    cluster.runFor(ofSeconds(20));
    assertThat(listNewLeaders()).containsOnlyOnce(TOKYO_1).endsWith(TOKYO_1);
    healAndCheckHistory();
  }

  @Test
  void pinnedLeaderThatSlowsGraduallyHandsOffAndReturnsAfterItsRecovery() {
    startAdaptiveCluster(true, ReplicaSets.of(TOKYO_1));

    for (int delayMillis = 2; delayMillis <= 40; delayMillis += 2) {
      delayReplicas(delayMillis, TOKYO_1);
      cluster.runFor(ofSeconds(1));
    }
    cluster.runFor(ofSeconds(15));

    assertThat(listNewLeaders()).startsWith(TOKYO_2).doesNotContain(TOKYO_1);
    assertThat(explainPlan().avoidedReplicas()).containsExactly("tokyo-1");
    assertThat(explainPlan().decisions()).anyMatch(move -> move.reason().equals("slow leader"));
    assertRefused(cluster.submitRequest(SEOUL, new Request.MoveLeader(TOKYO_1)), "more slowly");
    network.healAllLinks();
    cluster.runFor(ofSeconds(10));
    assertThat(cluster.findLeader()).isEqualTo(TOKYO_1);
    assertLoadSucceeded(ofMillis(600));
    healAndCheckHistory();
  }

  @ParameterizedTest(name = "{0} ms after each {1} ms")
  @CsvSource({"31, 6", "150, 850", "150, 2850"})
  void leaderThatStallsRepeatedlyHandsOffToItsNeighbor(int stallMillis, int runMillis) {
    startCluster();
    startLoad(getAllReplicas());

    throttleReplica(TOKYO_1, stallMillis, runMillis);
    cluster.runFor(ofMillis(4500));
    assertThat(cluster.findLeader()).isEqualTo(TOKYO_2);
    controller.setLeader(TOKYO_1);
    cluster.runFor(ofSeconds(15));

    assertThat(listNewLeaders()).containsExactly(TOKYO_2);
    assertLoadSucceeded(ofMillis(600));
    throttling = false;
    healAndCheckHistory();
  }

  @ParameterizedTest(name = "the neighbor stalls for {0} s")
  @ValueSource(ints = {4, 60})
  void slowLeaderLeavesRegionWhoseOtherReplicaCountsAsSlow(int neighborStallSeconds) {
    startCluster();
    startLoad(getReplicasExcept(TOKYO_1, TOKYO_2));
    throttleReplica(TOKYO_2, 130, 70, ofSeconds(neighborStallSeconds));
    cluster.runFor(ofSeconds(4));
    assertThat(getReporters(SLOWNESS_DETECTED)).containsExactly(TOKYO_2);

    throttleReplica(TOKYO_1, 130, 70);
    cluster.runFor(ofSeconds(4));

    assertThat(listNewLeaders()).containsExactly(SEOUL);
    throttling = false;
    healAndCheckHistory();
  }

  @Test
  void leaderWithSlowNeighborStaysIfItsDelayIsBelowTheRoundTripToTheNextRegion() {
    startCluster();
    throttleReplica(TOKYO_2, 130, 70);
    cluster.runFor(ofSeconds(4));

    throttleReplica(TOKYO_1, 31, 6);
    cluster.runFor(ofSeconds(10));

    assertThat(listNewLeaders()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 15_838, 55_433, 142_542})
  void leaderThatLosesThreePercentOfItsPacketsHandsOff(long lossSeed) {
    startCluster();

    startRetransmissions(0.03, lossSeed, TOKYO_1);
    cluster.runFor(ofSeconds(5));

    assertThat(listNewLeaders()).containsExactly(TOKYO_2);
  }

  @Test
  void rareLossOnAllLinksCausesNoMove() {
    startCluster();

    startRetransmissions(0.001, SEED, getAllReplicas());
    cluster.runFor(Duration.ofMinutes(2));

    assertThat(retransmissions.stream().mapToInt(Rule::getMatchCount).sum()).isGreaterThan(100);
    assertThat(getEvents(SLOWNESS_DETECTED)).isEmpty();
  }

  @Test
  void leaderLeavesRegionWhoseReplicasAreBothUnresponsive() {
    startCluster();
    startLoad(getReplicasExcept(TOKYO_1, TOKYO_2));

    increaseDelay(2000, TOKYO_1, TOKYO_2);
    cluster.runFor(ofSeconds(3));
    loadCalls.clear();
    cluster.runFor(ofSeconds(5));

    assertThat(listNewLeaders()).hasSize(1).doesNotContain(TOKYO_1, TOKYO_2);
    assertLoadSucceeded(ofMillis(600));
    healAndCheckHistory();
  }

  @Test
  void followersReplaceSlowLeaderThatCannotHandOff() {
    startCluster();
    startLoad(getReplicasExcept(TOKYO_1));
    network.dropMessages(isFrom(TOKYO_2).and(isTo(TOKYO_1)).and(hasType(AppendAccepted.class)));

    increaseDelay(400, TOKYO_1);
    cluster.runFor(ofSeconds(7));
    loadCalls.clear();
    cluster.runFor(ofSeconds(10));

    assertThat(listNewLeaders()).hasSize(1).isEqualTo(getReporters(ELECTION_WON));
    assertThat(cluster.findLeader()).isNotEqualTo(TOKYO_1);
    assertLoadSucceeded(ofMillis(600));
    healAndCheckHistory();
  }

  @Test
  void followerSecondsAwayCountsAsDisconnectedUntilItsLinksRecover() {
    startCluster();
    increaseDelay(2400, LONDON_1);
    cluster.runFor(ofSeconds(4));

    assertThat(cluster.getStatus(SEOUL).peers().get(LONDON_1).connected()).isFalse();

    network.healAllLinks();
    cluster.runFor(ofSeconds(3));
    assertThat(cluster.getStatus(SEOUL).peers().get(LONDON_1).connected()).isTrue();
    healAndCheckHistory();
  }

  @ParameterizedTest
  @CsvSource({"1700, false", "3000, false", "1700, true"})
  void distantFollowerWithTheLongestLogDelaysNoElection(int extraMillis, boolean hidesSuspicions) {
    startCluster();
    if (hidesSuspicions) {
      Suspicions.hideSuspicions(network);
    }
    increaseDelay(extraMillis, TOKYO_2);
    network.healLink(TOKYO_1, TOKYO_2);
    cluster.runFor(ofSeconds(4));
    network.dropMessages(isFrom(TOKYO_1).and(isTo(TOKYO_2).negate()));
    submitOrder(TOKYO_1, SEAT);
    cluster.runFor(ofMillis(50));
    assertThat(cluster.getStatus(TOKYO_2).lastIndex())
        .isGreaterThan(cluster.getStatus(SEOUL).lastIndex());

    getReplica(TOKYO_1).losePower();
    cluster.runFor(ofMillis(1500));

    assertThat(getReporters(ELECTION_WON)).hasSize(1).doesNotContain(TOKYO_2);
    healAndCheckHistory();
  }

  @Test
  void slowLeaderIsNotExcludedWithoutAnElectionQuorumOfOthers() {
    startCluster();
    applyToReplicas(replica -> replica.killProcess(), LONDON_1, LONDON_2);
    startLoad(SEOUL, VIRGINIA_1);
    network.dropMessages(isFrom(TOKYO_2).and(hasType(AppendAccepted.class)));

    increaseDelay(200, TOKYO_1);
    cluster.runFor(ofSeconds(12));

    assertThat(listNewLeaders()).isEmpty();
    assertLoadSucceeded(ofSeconds(1));
    healAndCheckHistory();
  }

  /** Below a round trip of 2 s the leader still counts as connected. */
  @ParameterizedTest
  @ValueSource(ints = {1600, 6000})
  void gatewaysWithSlowLinksToTheLeaderUseProxy(int finalMillis) {
    startCluster();
    startLoad(FRANKFURT_1, FRANKFURT_2);

    for (int elapsedMillis = 100; elapsedMillis <= 6000; elapsedMillis += 100) {
      int delayMillis = Math.min(elapsedMillis, finalMillis);
      network.delayOneWay(TOKYO_1, FRANKFURT_1, ofMillis(delayMillis));
      network.delayOneWay(TOKYO_1, FRANKFURT_2, ofMillis(delayMillis));
      cluster.runFor(ofMillis(100));
    }
    loadCalls.clear();
    cluster.runFor(ofSeconds(10));

    assertThat(listNewLeaders()).isEmpty();
    assertLoadSucceeded(ofMillis(400));
    healAndCheckHistory();
  }

  /** The leader's appends arrive in time, so the gateway does not count as lagging. */
  @Test
  void gatewayWhoseProposalsAreDelayedUsesProxy() {
    useShortLinks();
    startCluster();
    network.delayOneWay(FRANKFURT_1, TOKYO_1, ofMillis(700));
    cluster.runFor(ofSeconds(15));

    startLoad(FRANKFURT_1);
    cluster.runFor(ofSeconds(2));

    assertThat(listNewLeaders()).isEmpty();
    assertLoadSucceeded(ofMillis(200));
    healAndCheckHistory();
  }

  @Test
  void leaderIsReplacedIfOneOfItsQuorumIsDistantAndAnotherReplicaIsDown() {
    startCluster();
    changeReplicationQuorum(7);
    getReplica(TOKYO_2).killProcess();
    startLoad(SEOUL);

    for (int delayMillis = 50; delayMillis <= 1800; delayMillis += 50) {
      network.delayOneWay(FRANKFURT_1, TOKYO_1, ofMillis(delayMillis));
      network.delayOneWay(FRANKFURT_2, TOKYO_1, ofMillis(delayMillis));
      cluster.runFor(ofMillis(100));
    }
    cluster.runFor(ofSeconds(5));
    loadCalls.clear();
    cluster.runFor(ofSeconds(3));

    assertThat(listNewLeaders()).hasSize(1).doesNotContain(TOKYO_1);
    assertLoadSucceeded(ofMillis(600));
    healAndCheckHistory();
  }

  @Test
  void slowHolderLosesItsGrantAndGetsNoOther() {
    startClusterWithGrant();

    throttleReplica(HOLDER, 150, 850);
    cluster.runFor(ofSeconds(6));
    controller.requestGrant(HOLDER, SCOPE);
    cluster.runFor(ofMillis(2500));

    assertThat(getEvents(GRANT_APPENDED)).hasSize(1);
    assertNoRegionalRead();
    throttling = false;
    healAndCheckHistory();
  }

  @Test
  void replicaIsNotSlowBecauseOfAnOutage() {
    startCluster();

    getReplica(TOKYO_2).pauseProcess();
    cluster.runFor(ofSeconds(4));
    getReplica(TOKYO_2).resumeProcess();
    cluster.runFor(ofSeconds(1));
    throttleReplica(TOKYO_2, 150, 60_000);
    cluster.runFor(ofSeconds(5));

    assertThat(getEvents(SLOWNESS_DETECTED)).isEmpty();
  }

  @Test
  void slowObserverDoesNotMakePartlyConnectedLeaderSlow() {
    startCluster();

    network.dropMessages(isFrom(TOKYO_1).and(isTo(FRANKFURT_1, FRANKFURT_2)));
    increaseDelay(1000, LONDON_2);
    cluster.runFor(ofSeconds(8));

    assertThat(getReporters(SLOWNESS_DETECTED)).containsExactly(LONDON_2);
    assertThat(listNewLeaders()).isEmpty();
  }

  @Test
  void isolatedStallsCauseNoMove() {
    startCluster();

    throttleReplica(TOKYO_1, 150, 12_000);
    cluster.runFor(ofSeconds(40));

    assertThat(listNewLeaders()).isEmpty();
  }

  @ParameterizedTest(name = "{0} replicas")
  @ValueSource(ints = {2, REPLICA_COUNT})
  void stallsThatTheNeighborSharesCauseNoMove(int replicaCount) {
    startCluster();

    for (int replica = 0; replica < replicaCount; replica++) {
      throttleReplica(replica, replica == TOKYO_1 ? 61 : 37, 10 + replica);
    }
    cluster.runFor(ofSeconds(20));

    assertThat(listNewLeaders()).isEmpty();
  }

  @Test
  void stallsThatReplicasOfOtherRegionsShareCauseNoMove() {
    startCluster();

    throttleReplica(TOKYO_1, 150, 850);
    throttleReplica(FRANKFURT_1, 140, 830);
    throttleReplica(VIRGINIA_1, 140, 810);
    cluster.runFor(ofSeconds(20));

    assertThat(listNewLeaders()).isEmpty();
  }

  @Test
  void longerRoutesToTheLeadersRegionCauseNoMove() {
    startCluster();

    increaseDelay(300, TOKYO_1, TOKYO_2);
    cluster.runFor(ofSeconds(10));

    assertThat(listNewLeaders()).isEmpty();
  }

  private void startAdaptiveCluster(boolean controllerEnabled, int pinnedLeaders) {
    builder
        .setControllerFactory(AdaptiveController::new)
        .setPolicy(
            new TuningPolicy(
                controllerEnabled, pinnedLeaders, TuningPolicy.UNPINNED, null, true, true));
    startCluster();
    startLoad(getReplicasExcept(TOKYO_1));
  }

  /** Sets the extra round trip between {@code replicas} and the others. */
  private void delayReplicas(int extraMillis, int... replicas) {
    for (int replica : replicas) {
      for (int other : getReplicasExcept(replicas)) {
        network.delayOneWay(replica, other, ofMillis(extraMillis).dividedBy(2));
        network.delayOneWay(other, replica, ofMillis(extraMillis).dividedBy(2));
      }
    }
  }

  /** Increases the delay in steps that are too small to start an election. */
  private void increaseDelay(int finalMillis, int... replicas) {
    for (int extraMillis = 50; extraMillis <= finalMillis; extraMillis += 50) {
      delayReplicas(extraMillis, replicas);
      cluster.runFor(ofMillis(100));
    }
  }

  /**
   * Models TCP on the heartbeats' connections: a lost packet blocks its connection until the next
   * packet has exposed the loss, and a further round trip has passed.
   */
  private void startRetransmissions(double lossProbability, long seed, int... senders) {
    SplittableRandom random = new SplittableRandom(seed);
    int[][] roundTripMicros = SimulatedTopology.createPaired().roundTripMicros();
    for (int sender : senders) {
      for (int recipient : getReplicasExcept(sender)) {
        Duration recoveryTime = ofMillis(50 + roundTripMicros[sender][recipient] / 1000);
        holdFromNextLoss(
            envelope ->
                envelope.sender() == sender
                    && envelope.recipient() == recipient
                    && envelope.message().getLane() == Lane.CONTROL,
            () -> random.nextDouble() < lossProbability,
            recoveryTime);
      }
    }
  }

  private void holdFromNextLoss(
      Predicate<Envelope> connection, BooleanSupplier isLost, Duration recoveryTime) {
    int index = retransmissions.size();
    retransmissions.add(
        network.holdMessages(
            connection.and(
                _ -> {
                  Rule rule = retransmissions.get(index);
                  if (rule.getMatchCount() > 0) {
                    return true;
                  }
                  if (!isLost.getAsBoolean()) {
                    return false;
                  }
                  cluster.scheduleAction(
                      recoveryTime,
                      () -> {
                        rule.releaseMessages();
                        cluster.scheduleAction(
                            Duration.ZERO,
                            () -> holdFromNextLoss(connection, isLost, recoveryTime));
                      });
                  return true;
                })));
  }

  private void throttleReplica(int replica, int stallMillis, int runMillis) {
    throttleReplica(replica, stallMillis, runMillis, Duration.ofDays(1));
  }

  private void throttleReplica(int replica, int stallMillis, int runMillis, Duration duration) {
    long endNanos = cluster.getNowNanos() + duration.toNanos();
    new ProcessThrottle(
            cluster,
            replica,
            ofMillis(stallMillis),
            ofMillis(runMillis),
            () -> throttling && cluster.getNowNanos() < endNanos)
        .startStalls();
  }

  private List<Integer> listNewLeaders() {
    return Stream.concat(
            getReporters(ELECTION_WON).stream(), getReporters(HANDOFF_COMPLETED).stream())
        .toList();
  }

  private Explanation explainPlan() {
    Outcome outcome = awaitOutcome(cluster.submitRequest(SEOUL, new Request.ExplainPlan()));
    return Explanation.decode(((Outcome.Completed) outcome).detail());
  }
}
