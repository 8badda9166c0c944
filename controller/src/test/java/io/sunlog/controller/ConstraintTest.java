package io.sunlog.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.controller.Simulation.Result;
import io.sunlog.core.model.support.ReplicaSets;
import io.sunlog.core.tuning.ReadStrategy;
import io.sunlog.core.tuning.TuningPolicy;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Failures, pins and manual moves. All durations are simulated. */
final class ConstraintTest {
  private static final Phase TOKYO_SALE = Phase.loadWorkload("follow-the-sun").get(1);
  private static final Phase BROWSE = Phase.loadWorkload("browse-then-buy").getFirst();

  private final Simulation simulation = new Simulation(Network.loadTopology("paired"), 0, 1);

  @Test
  void returnsToTheDemandAfterFailoverButNotToTheFailedReplica() {
    runSale(5);
    simulation.setRunning("tokyo-1", false);
    simulation.setRunning("tokyo-1", true);
    simulation.electLeader("london-1");
    assertThat(runSale(10).getSettleSeconds()).isLessThan(2);
    assertThat(simulation.getLeaderId()).isEqualTo("tokyo-2");
    assertThat(simulation.explainPlan().avoidedReplicas()).containsExactly("tokyo-1");
    assertThat(runSale(200).changes()).isEmpty();
  }

  @Test
  void replacesElectionWinnerAtOnceAlthoughTheBestLeaderFailedEarlier() {
    runSale(5);
    simulation.setRunning("tokyo-2", true);
    runSale(2);
    simulation.setRunning("tokyo-1", false);
    simulation.electLeader("seoul-1");

    assertThat(runSale(4).getSettleSeconds()).isLessThan(0.6);
    assertThat(simulation.getLeaderId()).isEqualTo("tokyo-2");
  }

  @Test
  void ignoresBriefDemandElsewhereAfterElection() {
    runSale(5);
    simulation.setRunning("tokyo-1", false);
    simulation.electLeader("seoul-1");

    assertThat(simulation.runPhase(Phase.createSteady(0.8, 40000, Map.of("london", 1.0))).changes())
        .isEmpty();
  }

  @Test
  void raisesQuorumOnlyOnceFailedReplicaHasHadTimeToRestart() {
    runSale(5);
    simulation.setRunning("london-2", false);

    simulation.runPhase(BROWSE.withDuration(19));
    assertThat(simulation.getReplicationQuorum()).isEqualTo(3);
    simulation.runPhase(BROWSE.withDuration(70));
    assertThat(simulation.getReplicationQuorum()).isGreaterThan(3);
  }

  @Test
  void returnsSoonAfterFirstFailureOfRegionAndLateAfterSecond() {
    runSale(5);
    restartTokyo();
    runSale(3);
    assertThat(simulation.getLeaderRegion()).isNotEqualTo("tokyo");
    runSale(2);
    assertThat(simulation.getLeaderRegion()).isEqualTo("tokyo");

    restartTokyo();
    runSale(38);
    assertThat(simulation.getLeaderRegion()).isNotEqualTo("tokyo");
    runSale(12);
    assertThat(simulation.getLeaderRegion()).isEqualTo("tokyo");
  }

  @Test
  void avoidsRegionThatKeepsFailingUntilItHasRunForFortySeconds() {
    runSale(5);
    restartTokyo();
    runSale(5);
    for (int round = 0; round < 4; round++) {
      restartTokyo();
      runSale(30);
      assertThat(simulation.getLeaderRegion()).isNotEqualTo("tokyo");
    }

    runSale(20);

    assertThat(simulation.getLeaderRegion()).isEqualTo("tokyo");
  }

  @Test
  void returnsSoonToRegionWhoseReplicasHadOnlyFailedSeparately() {
    for (String replica : List.of("tokyo-2", "tokyo-1", "tokyo-2")) {
      runSale(10);
      simulation.setRunning(replica, true);
    }
    runSale(10);
    restartTokyo();
    runSale(5);
    assertThat(simulation.getLeaderRegion()).isEqualTo("tokyo");
  }

  @Test
  void doesNotReturnAtOnceToPinnedLeaderThatLostAnElection() {
    simulation.policy = new TuningPolicy(true, findReplicas("tokyo-1"), 0, null, true, true);
    runSale(5);
    simulation.electLeader("tokyo-2");
    assertThat(runSale(4).changes()).isEmpty();
    runSale(2);
    assertThat(simulation.getLeaderId()).isEqualTo("tokyo-1");
  }

  @Test
  void doesNotAvoidReplicasThatStartLate() {
    setTokyoRunning(false);
    simulation.electLeader("london-1");
    runSale(3);
    setTokyoRunning(true);
    runSale(3);
    assertThat(simulation.getLeaderRegion()).isEqualTo("tokyo");
  }

  @Test
  void lowersQuorumAtOnceWhenNoSlackRemains() {
    simulation.runPhase(BROWSE);
    simulation.setRunning("london-2", false);
    simulation.runPhase(BROWSE.withDuration(1));
    assertThat(simulation.getReplicationQuorum()).isEqualTo(7);
    simulation.setRunning("frankfurt-2", false);
    simulation.runPhase(BROWSE.withDuration(0.6));
    assertThat(simulation.getReplicationQuorum()).isLessThan(7);
    assertThat(simulation.explainPlan().decisions().getLast().reason())
        .isEqualTo("too few healthy replicas");
  }

  @Test
  void enforcesPinsAtOnceWhileDisabled() {
    simulation.policy = new TuningPolicy(false, findReplicas("virginia"), 5, null, true, true);
    assertThat(runSale(100).getSettleSeconds()).isLessThan(0.5);
    assertThat(simulation.getLeaderRegion()).isEqualTo("virginia");
    assertThat(simulation.getReplicationQuorum()).isEqualTo(5);
    assertThat(simulation.getQuorumReaders()).isZero();
    simulation.policy = new TuningPolicy(false, 0, 0, ReadStrategy.QUORUM, true, true);
    assertThat(runSale(100).changes()).isEmpty();
    assertThat(simulation.getQuorumReaders()).isEqualTo(ReplicaSets.ofAll(9));
  }

  @Test
  void keepsMinimumQuorumDuringSale() {
    runSale(100);
    assertThat(simulation.getReplicationQuorum()).isEqualTo(3);
    simulation.policy =
        TuningPolicy.AUTOMATIC_WITH_LEASES.withValue(
            TuningPolicy.Setting.MIN_REPLICATION_QUORUM, 4);
    assertThat(runSale(100).getSettleSeconds()).isLessThan(0.5);
    assertThat(simulation.getReplicationQuorum()).isEqualTo(4);
  }

  @Test
  void usesLeaderReadsOnceDisabled() {
    simulation.runPhase(BROWSE);
    assertThat(simulation.getQuorumReaders())
        .isEqualTo(ReplicaSets.ofAll(9) & ~findReplicas("virginia"));
    simulation.policy = new TuningPolicy(false, 0, 0, null, true, true);
    assertThat(simulation.runPhase(BROWSE).changes()).isEmpty();
    assertThat(simulation.getQuorumReaders()).isZero();
  }

  @Test
  void keepsSmallQuorumWhenLeaderReadsArePinned() {
    simulation.policy = new TuningPolicy(true, 0, 0, ReadStrategy.LEADER, true, true);
    simulation.runPhase(BROWSE);
    assertThat(simulation.getReplicationQuorum()).isEqualTo(3);
    assertThat(simulation.getQuorumReaders()).isZero();
  }

  @Test
  void staysOnThePresentReplicaOfPinnedRegion() {
    simulation.electLeader("london-2");
    simulation.policy = new TuningPolicy(true, findReplicas("london"), 0, null, true, true);
    assertThat(runSale(100).changes()).isEmpty();
  }

  @Test
  void doesNotReturnToFlappingPinnedReplica() {
    simulation.policy = new TuningPolicy(false, findReplicas("tokyo-1"), 0, null, true, true);
    runSale(5);
    simulation.electLeader("london-1");
    for (int round = 0; round < 10; round++) {
      simulation.setRunning("tokyo-1", false);
      assertThat(runSale(2).changes()).isEmpty();
      simulation.setRunning("tokyo-1", true);
      assertThat(runSale(4).changes()).isEmpty();
    }
    runSale(40);
    assertThat(simulation.getLeaderId()).isEqualTo("tokyo-1");
  }

  @Test
  void respectsManualMoveForSixtySeconds() {
    runSale(5);
    simulation.moveManually("london-1");
    assertThat(runSale(60).changes()).isEmpty();
    assertThat(simulation.explainPlan().waitingFor()).contains("manual move");
    runSale(3);
    assertThat(simulation.getLeaderRegion()).isEqualTo("tokyo");
  }

  private Result runSale(double seconds) {
    return simulation.runPhase(TOKYO_SALE.withDuration(seconds));
  }

  private int findReplicas(String name) {
    return simulation.membership.findReplicas(name);
  }

  private void restartTokyo() {
    setTokyoRunning(false);
    simulation.electLeader("london-1");
    runSale(5);
    setTokyoRunning(true);
  }

  private void setTokyoRunning(boolean running) {
    simulation.setRunning("tokyo-1", running);
    simulation.setRunning("tokyo-2", running);
  }
}
