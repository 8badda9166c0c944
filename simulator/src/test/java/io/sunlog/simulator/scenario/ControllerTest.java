package io.sunlog.simulator.scenario;

import static io.sunlog.core.state.context.ProtocolEvent.ELECTION_STARTED;
import static io.sunlog.core.state.context.ProtocolEvent.ELECTION_WON;
import static io.sunlog.core.state.context.ProtocolEvent.HANDOFF_COMPLETED;
import static io.sunlog.core.state.context.ProtocolEvent.QUORUM_CHANGE_APPENDED;
import static io.sunlog.core.state.context.ProtocolEvent.SNAPSHOT_INSTALLED;
import static io.sunlog.core.state.context.ProtocolEvent.SNAPSHOT_SAVED;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofNanos;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.controller.AdaptiveController;
import io.sunlog.controller.Explanation;
import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.model.request.Outcome;
import io.sunlog.core.model.request.Request;
import io.sunlog.core.model.request.Request.ChangePolicy;
import io.sunlog.core.model.support.ReplicaSets;
import io.sunlog.core.tuning.ReadStrategy;
import io.sunlog.core.tuning.TuningPolicy;
import io.sunlog.simulator.cluster.SimulatedReplica;
import io.sunlog.simulator.invariant.RareState;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ControllerTest extends Scenario {
  @ParameterizedTest(name = "sequence of plans {0}")
  @ValueSource(longs = {1, 2, 3})
  void flappingControllerFailsNoRequestAndCausesNoElection(long seed) {
    startCluster();
    startLoad(getAllReplicas());
    repeatAction(ofMillis(50), () -> submitReadWithoutToken(LONDON_1));

    startFlapping(seed);
    cluster.runFor(ofSeconds(20));

    assertLoadSucceeded(ofSeconds(2));
    assertThat(getEvents(HANDOFF_COMPLETED)).hasSizeGreaterThan(15);
    assertThat(getEvents(QUORUM_CHANGE_APPENDED)).hasSizeGreaterThan(15);
    assertThat(getCount(RareState.QUORUM_READ)).isPositive();
    assertThat(getCount(RareState.LEADER_READ)).isPositive();
    assertThat(getCount(RareState.LEASE_READ)).isPositive();
    assertThat(getEvents(ELECTION_STARTED)).isEmpty();
    healAndCheckHistory();
  }

  @Test
  void flappingControllerLosesNothingWhileHandoffTargetsLosePower() {
    startCluster();
    startLoad(getAllReplicas());
    startFlapping(1);

    for (int round = 0; round < 4; round++) {
      int target = cluster.awaitEvent(HANDOFF_COMPLETED).replica();
      getReplica(target).losePower();
      assertWritesResume(getReplicasExcept(target));
      getReplica(target).startProcess();
    }

    assertThat(getEvents(ELECTION_WON)).hasSizeGreaterThanOrEqualTo(4);
    healAndCheckHistory();
  }

  @Test
  void adaptiveControllerIgnoresSwingsAndFollowsLastingShift() {
    builder.setControllerFactory(AdaptiveController::new);
    startCluster();
    startMixedLoad(55, TOKYO_2, FRANKFURT_2);
    // A manual move is respected for 60 s.
    cluster.runFor(ofSeconds(62));
    int earlierMoveCount = getEvents(HANDOFF_COMPLETED).size();

    for (int swing = 0; swing < 4; swing++) {
      startMixedLoad(swing % 2 == 0 ? 45 : 55, TOKYO_2, FRANKFURT_2);
      cluster.runFor(ofSeconds(10));
    }
    assertThat(getEvents(HANDOFF_COMPLETED)).hasSizeLessThanOrEqualTo(earlierMoveCount + 1);
    startMixedLoad(80, VIRGINIA_1, TOKYO_2);
    cluster.runFor(ofSeconds(15));

    assertThat(cluster.findLeader()).isIn(VIRGINIA_1, VIRGINIA_2);
    assertLoadSucceeded(ofSeconds(2));
    assertThat(getEvents(ELECTION_STARTED)).isEmpty();
    healAndCheckHistory();
  }

  @Test
  void announcementSurvivesHandoffAndElectionAndCanBeCancelled() {
    builder.setControllerFactory(AdaptiveController::new).synchronizeWallClocks();
    startCluster();
    long openingNanos = cluster.getNowNanos() + ofSeconds(20).toNanos();
    awaitOk(cluster.submitRequest(SEOUL, new Request.AnnounceSale(VIRGINIA_1, 20_000)));
    awaitOk(cluster.submitRequest(SEOUL, new Request.AnnounceSale(FRANKFURT_2, 12_000)));
    awaitOk(cluster.submitRequest(SEOUL, new Request.CancelAnnouncements(FRANKFURT_2)));
    awaitMove(SEOUL, LONDON_1);
    getReplica(LONDON_1).losePower();
    awaitElection();
    cluster.runFor(ofSeconds(1));
    awaitMove(SEOUL, TOKYO_2);

    cluster.runFor(ofNanos(openingNanos - cluster.getNowNanos()).minusMillis(2200));
    assertThat(cluster.findLeader()).isEqualTo(TOKYO_2);
    cluster.runFor(ofMillis(600));
    assertThat(cluster.findLeader()).isIn(VIRGINIA_1, VIRGINIA_2);
    healAndCheckHistory();
  }

  @Test
  void announcementIsTimedFromItsArrivalAtTheGateway() {
    builder.setControllerFactory(AdaptiveController::new).synchronizeWallClocks();
    startCluster();
    cluster.submitRequest(FRANKFURT_1, new Request.AnnounceSale(VIRGINIA_1, 20_000));
    cluster.runFor(ofSeconds(1));

    var plan =
        (Outcome.Completed) awaitOutcome(cluster.submitRequest(TOKYO_1, new Request.ExplainPlan()));

    assertThat(Explanation.decode(plan.detail()).announcedSales().getFirst().opensInSeconds())
        .isBetween(18.99, 19.01);
  }

  @Test
  void pinsSurviveElectionRestartsAndSnapshotInstall() {
    builder.setControllerFactory(AdaptiveController::new).setLimits(SmallLimits.LIMITS);
    startCluster();
    TuningPolicy pins =
        new TuningPolicy(false, ReplicaSets.of(LONDON_1), 5, ReadStrategy.QUORUM, true, true);
    awaitOk(
        cluster.submitRequest(
            SEOUL,
            new ChangePolicy(
                TuningPolicy.Setting.CLUSTER_WIDE.stream()
                    .collect(Collectors.toMap(setting -> setting, pins::getValue)))));
    pollUntil("the pinned leader", () -> cluster.findLeader() == LONDON_1);

    getReplica(LONDON_1).wipeDisk();
    assertThat(cluster.getStatus(awaitElection()).policy()).isEqualTo(pins);
    startRecordLoad(SEOUL, ofMillis(50), 2000);
    pollUntil("three snapshots each", () -> getEvents(SNAPSHOT_SAVED).size() > 3 * REPLICA_COUNT);
    stopLoad();
    applyToReplicas(SimulatedReplica::restartProcess, getAllReplicas());
    healCluster();

    assertThat(getReporters(SNAPSHOT_INSTALLED)).contains(LONDON_1);
    awaitStatus("all to report the pins", status -> status.policy().equals(pins));
    awaitQuorums(5, 5);
    pollUntil("the pinned leader's return", () -> cluster.findLeader() == LONDON_1);
    healAndCheckHistory();
  }

  /** Proposes a random leader, quorum size and set of quorum readers every 300 ms. */
  private void startFlapping(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    repeatAction(
        ofMillis(300),
        () -> {
          controller.setLeader(
              random.nextBoolean() ? random.nextInt(REPLICA_COUNT) : Membership.NO_REPLICA);
          controller.setReplicationQuorum(random.nextInt(3, 8));
          controller.setQuorumReaders(random.nextInt(1 << REPLICA_COUNT));
        });
  }

  /**
   * Replaces the load with one that sends {@code firstPercent} of its requests to {@code first}.
   */
  private void startMixedLoad(int firstPercent, int first, int second) {
    stopLoad();
    startLoad(IntStream.range(0, 100).map(slot -> slot < firstPercent ? first : second).toArray());
  }
}
