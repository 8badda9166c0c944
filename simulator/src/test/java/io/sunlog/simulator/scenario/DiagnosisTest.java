package io.sunlog.simulator.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.sunlog.controller.AdaptiveController;
import io.sunlog.controller.Explanation;
import io.sunlog.core.model.message.Election;
import io.sunlog.core.model.message.LeaderLoss;
import io.sunlog.core.model.request.Outcome;
import io.sunlog.core.model.request.Request;
import io.sunlog.core.state.ReplicaStatus;
import io.sunlog.server.monitoring.Diagnosis;
import io.sunlog.server.monitoring.Diagnosis.State;
import io.sunlog.simulator.cluster.SimulatedReplica;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A replica reports nothing false if it is itself faulty, or sees only a part of the cluster. */
class DiagnosisTest extends Scenario {
  @Test
  void replicaWithStalledDiskDoesNotCountItselfAsAVoter() {
    startCluster();
    startLoad(LONDON_1);
    getReplica(VIRGINIA_1).hangDisk();
    cluster.runFor(ofSeconds(3));
    assertThat(cluster.getStatus(VIRGINIA_1).toleratedFailures()).isEqualTo(1);
    applyToReplicas(SimulatedReplica::killProcess, TOKYO_1, SEOUL);
    cluster.runFor(ofSeconds(3));
    assertThat(getDiagnosis(VIRGINIA_1).state()).isEqualTo(State.NO_QUORUM);
    assertThat(getDiagnosis(VIRGINIA_1).advice())
        .contains("Check the disk of virginia-1.")
        .doesNotContain("Bring back");
  }

  @Test
  void slowDiskThatDelaysCommitsIsNamedUntilItRecovers() {
    startCluster();
    startLoad(TOKYO_1);
    getReplica(SEOUL).slowDisk(ofMillis(150), ofMillis(151));
    getReplica(LONDON_1).slowDisk(ofMillis(150), ofMillis(151));
    cluster.runFor(ofSeconds(5));

    for (int viewer : getAllReplicas()) {
      Diagnosis diagnosis = getDiagnosis(viewer);
      assertThat(diagnosis.state()).isEqualTo(State.DEGRADED);
      assertThat(diagnosis.replicas()).containsExactly(SEOUL);
      assertThat(diagnosis.summary())
          .containsPattern(
              "Slow disk: seoul-1 takes 15\\d ms .* a commit takes 1[45]\\d ms instead of 3\\d");
      assertThat(diagnosis.advice()).isEqualTo("Check the disk of seoul-1.");
    }
    getReplica(SEOUL).repairDiskSpeed();
    cluster.runFor(ofSeconds(1));
    assertThat(getDiagnosis(TOKYO_1).state()).isEqualTo(State.HEALTHY);
  }

  @Test
  void latencySpikeOfADiskIsNoFault() {
    startCluster();
    startLoad(TOKYO_1);
    getReplica(SEOUL).slowDisk(ofMillis(400), ofMillis(401));
    cluster.runFor(ofSeconds(1));

    assertThat(getDiagnosis(TOKYO_1).state()).isEqualTo(State.HEALTHY);
  }

  @Test
  void largerSideOfAPartitionDoesNotClaimThatWritesHaveStopped() {
    startCluster();
    moveLeader(VIRGINIA_2);
    network.isolateReplicas(LONDON_1, LONDON_2, VIRGINIA_1, VIRGINIA_2);
    cluster.runFor(ofSeconds(5));
    sellSeat(VIRGINIA_1, SEAT);
    assertThat(getDiagnosis(FRANKFURT_1).state()).isEqualTo(State.CUT_OFF);
    assertThat(getDiagnosis(FRANKFURT_1).advice()).doesNotContain("recover");
  }

  @Test
  void failedLinksOfOneReplicaDoNotExceedTheToleratedFailures() {
    startCluster();
    List.of(LONDON_1, VIRGINIA_1, VIRGINIA_2).forEach(peer -> network.cutLink(FRANKFURT_1, peer));
    cluster.runFor(ofSeconds(2));
    assertThat(cluster.getStatus(FRANKFURT_1).toleratedFailures()).isNotNegative();
  }

  @Test
  void pausedLeaderDatesTheElectionAsItsPeersDo() {
    startCluster();
    getReplica(TOKYO_1).pauseProcess();
    cluster.runFor(ofSeconds(10));
    getReplica(TOKYO_1).resumeProcess();
    cluster.runFor(ofSeconds(2));
    assertThat(getLatestElection(TOKYO_1).ageMillis())
        .isCloseTo(getLatestElection(SEOUL).ageMillis(), within(500L));
  }

  @Test
  void electionAfterAPartitionNamesAnUnreachableLeader() {
    startCluster();
    startLoad(TOKYO_1);
    network.isolateReplicas(TOKYO_1, TOKYO_2, SEOUL);
    cluster.runFor(ofSeconds(8));
    network.healAllLinks();
    assertThat(getLatestElection(awaitElection()).loss().cause())
        .isEqualTo(LeaderLoss.Cause.LEADER_UNREACHABLE);
  }

  @Test
  void ageOfADecisionIncludesTheTimeWithoutALeader() {
    builder.setControllerFactory(AdaptiveController::new);
    startCluster();
    moveLeader(LONDON_1);
    cluster.runFor(ofSeconds(2));
    double ageSeconds = readLatestDecision().ageSeconds();
    long startNanos = cluster.getNowNanos();
    applyToReplicas(SimulatedReplica::killProcess, LONDON_1, SEOUL, VIRGINIA_1);
    cluster.runFor(ofSeconds(15));
    applyToReplicas(SimulatedReplica::startProcess, LONDON_1, SEOUL, VIRGINIA_1);
    cluster.awaitReady();
    assertThat(readLatestDecision().ageSeconds())
        .isCloseTo(ageSeconds + (cluster.getNowNanos() - startNanos) / 1e9, within(1.0));
  }

  @Test
  void handoffsForADrainAndADiskAreListedWithTheirReasons() {
    builder.setControllerFactory(AdaptiveController::new);
    startCluster();
    getReplica(TOKYO_1).startDrain();
    cluster.runFor(ofSeconds(2));
    assertThat(readLatestDecision().reason()).isEqualTo("draining leader");
    getReplica(cluster.findLeader()).hangDisk();
    sellSeat(SEOUL, SEAT);
    cluster.runFor(ofSeconds(3));
    assertThat(readLatestDecision().reason()).isEqualTo("slow disk");
  }

  private Explanation.Decision readLatestDecision() {
    Outcome outcome =
        awaitOutcome(cluster.submitRequest(cluster.findLeader(), new Request.ExplainPlan()));
    var decisions = Explanation.decode(((Outcome.Completed) outcome).detail()).decisions();
    assertThat(decisions).isNotEmpty();
    return decisions.getLast();
  }

  private Election getLatestElection(int viewer) {
    return cluster.getStatus(viewer).elections().getFirst();
  }

  private Diagnosis getDiagnosis(int viewer) {
    ReplicaStatus status = cluster.getStatus(viewer);
    return Diagnosis.diagnoseCluster(cluster.getMembership(), status, status.createdNanos());
  }
}
