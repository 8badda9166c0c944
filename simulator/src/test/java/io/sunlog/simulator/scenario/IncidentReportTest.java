package io.sunlog.simulator.scenario;

import static io.sunlog.core.state.context.ProtocolEvent.HANDOFF_STARTED;
import static io.sunlog.simulator.scenario.Messages.isFrom;
import static io.sunlog.simulator.scenario.Messages.isTo;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.sunlog.core.model.message.Election;
import io.sunlog.core.model.message.LeaderLoss.Cause;
import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.message.Telemetry;
import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.model.request.Request;
import io.sunlog.core.state.ReplicaStatus;
import io.sunlog.server.dashboard.ReplicaView;
import io.sunlog.server.monitoring.Diagnosis;
import io.sunlog.server.monitoring.Diagnosis.State;
import io.sunlog.server.monitoring.ReplicaState;
import io.sunlog.simulator.cluster.SimulatedReplica;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** What the replicas report to an operator during each kind of incident. */
class IncidentReportTest extends Scenario {
  private static final int[] ASIA = {TOKYO_1, TOKYO_2, SEOUL};

  @Test
  void plannedMoveIsHealthyThroughoutAndIsNoElection() {
    startCluster();
    startLoad(getAllReplicas());

    cluster.submitRequest(LONDON_1, new Request.MoveLeader(FRANKFURT_1));

    for (int step = 0; step < 300; step++) {
      cluster.runFor(ofMillis(10));
      assertThat(getStates(getAllReplicas())).containsOnly(State.HEALTHY);
    }
    assertThat(cluster.findLeader()).isEqualTo(FRANKFURT_1);
    assertLatestElection(Membership.NO_REPLICA, Cause.STARTUP, getAllReplicas());
    assertThat(getHeartbeat(LONDON_1, TOKYO_1).telemetry().elections()).isEmpty();
  }

  @Test
  void newClusterNamesTheReplicaThatItWaitsFor() {
    startProcesses();
    getReplica(SEOUL).killProcess();
    cluster.runFor(ofSeconds(3));

    assertThat(getStates(getReplicasExcept(SEOUL))).containsOnly(State.STARTING);
    assertThat(getDiagnosis(LONDON_1).advice()).isEqualTo("Start or reconnect seoul-1.");
  }

  @Test
  void isolatedRegionIsCutOffAndTheOthersAreDegraded() {
    startCluster();

    network.isolateReplicas(LONDON_1, LONDON_2);
    cluster.runFor(ofSeconds(2));

    assertThat(getStates(LONDON_1, LONDON_2)).containsOnly(State.CUT_OFF);
    assertThat(getDiagnosis(LONDON_1).replicas()).hasSize(7).doesNotContain(LONDON_1, LONDON_2);
    assertThat(getStates(getReplicasExcept(LONDON_1, LONDON_2))).containsOnly(State.DEGRADED);
    assertThat(getDiagnosis(SEOUL).summary()).endsWith("no election is possible.");
    assertThat(getDiagnosis(SEOUL).advice()).isEqualTo("Bring back london-1 and london-2.");
  }

  @Test
  void replicaCutFromTheLeaderReportsTheLagThatItsPeersSee() {
    startCluster();
    startLoad(getAllReplicas());

    network.dropMessages(Messages.hasType(Message.LogChunk.class));
    network.cutLink(TOKYO_1, LONDON_1);
    cluster.runFor(ofSeconds(5));

    assertThat(cluster.getStatus(LONDON_1).peers().get(LONDON_1).lagEntries())
        .isGreaterThan(50)
        .isCloseTo(
            cluster.getStatus(LONDON_2).peers().get(LONDON_1).lagEntries(), withinPercentage(5));
    assertThat(getStates(LONDON_1)).containsOnly(State.NO_LEADER_LINK);
    assertThat(getDiagnosis(LONDON_1).leader()).isEqualTo(TOKYO_1);
    assertThat(ReplicaState.classifyReplica(cluster.getStatus(LONDON_1), TOKYO_1))
        .isEqualTo(ReplicaState.NO_LINK);
    for (int replica : getReplicasExcept(LONDON_1)) {
      assertThat(getDiagnosis(replica).advice()).isEqualTo("Check the network links of london-1.");
    }
  }

  @Test
  void killedReplicaIsNeverReportedAsALinkFailure() {
    startCluster();

    getReplica(SEOUL).killProcess();

    for (int step = 0; step < 200; step++) {
      cluster.runFor(ofMillis(10));
      assertThat(getDiagnosis(TOKYO_1).advice()).doesNotContain("network links");
    }
  }

  @Test
  void restartedReplicaIsNeverReportedAsALinkFailure() {
    startCluster();
    getReplica(LONDON_1).killProcess();
    cluster.runFor(ofSeconds(2));

    getReplica(LONDON_1).startProcess();

    for (int step = 0; step < 200; step++) {
      cluster.runFor(ofMillis(10));
      for (int viewer : getReplicasExcept(LONDON_1)) {
        assertThat(getDiagnosis(viewer).advice()).doesNotContain("network links");
      }
    }
  }

  @Test
  void shownQuorumDoesNotAlternateBetweenEquallyNearFollowers() {
    startCluster();
    moveLeader(FRANKFURT_1);
    startLoad(FRANKFURT_1);
    cluster.runFor(ofSeconds(2));
    List<String> first = listShownQuorum(FRANKFURT_1);

    for (int step = 0; step < 20; step++) {
      cluster.runFor(ofMillis(500));
      assertThat(listShownQuorum(FRANKFURT_1)).isEqualTo(first);
    }
  }

  @Test
  void lostQuorumNamesTheReplicasToBringBackAndCountsRequestsAsFailed() {
    startCluster();
    startLoad(LONDON_1);
    cluster.runFor(ofSeconds(1));
    // An entry that only the leader has makes it win after its restart.
    network.dropMessages(isFrom(TOKYO_1));
    cluster.runFor(ofMillis(150));
    applyToReplicas(SimulatedReplica::killProcess, ASIA);
    network.releaseAllRules();
    cluster.runFor(ofSeconds(1));
    Message.Heartbeat before = getHeartbeat(VIRGINIA_1, LONDON_1);

    stopLoad();
    cluster.runFor(ofSeconds(6));

    Message.Heartbeat after = getHeartbeat(VIRGINIA_1, LONDON_1);
    assertThat(after.telemetry().load().answeredWriteCount())
        .isEqualTo(before.telemetry().load().answeredWriteCount());
    assertThat(after.telemetry().failedRequestCount())
        .isPositive()
        .isEqualTo(
            after.telemetry().load().readCount()
                + after.telemetry().load().writeCount()
                - after.telemetry().load().answeredReadCount()
                - after.telemetry().load().answeredWriteCount());
    assertThat(getStates(getReplicasExcept(ASIA))).containsOnly(State.NO_QUORUM);
    assertThat(getDiagnosis(LONDON_1).advice())
        .startsWith("Bring back at least 1 of tokyo-1, tokyo-2 and seoul-1,");

    getReplica(TOKYO_1).startProcess();
    assertThat(awaitElection()).as("a winner that did not observe the loss").isEqualTo(TOKYO_1);
    assertLatestElection(TOKYO_1, Cause.LEADER_STOPPED, getReplicasExcept(TOKYO_2, SEOUL));
    assertThat(getLatestElection(LONDON_1).loss().silenceMillis()).isGreaterThan(7000);
  }

  @Test
  void onlyMoreLostDisksThanToleratedNeedARecovery() {
    startCluster();
    applyToReplicas(SimulatedReplica::wipeDisk, ASIA);
    applyToReplicas(SimulatedReplica::startProcess, TOKYO_1, TOKYO_2);
    cluster.runFor(ofSeconds(3));
    assertThat(getStates(getReplicasExcept(SEOUL))).containsOnly(State.NO_QUORUM);
    assertThat(getDiagnosis(LONDON_1).advice()).startsWith("Bring back seoul-1,");

    getReplica(SEOUL).startProcess();
    cluster.runFor(ofSeconds(3));

    assertThat(getStates(getAllReplicas())).containsOnly(State.NEEDS_RECOVERY);
    assertThat(getDiagnosis(LONDON_1).summary()).contains("tokyo-1, tokyo-2 and seoul-1");
    awaitOk(cluster.submitRequest(LONDON_1, new Request.Recover(true)));
    assertWritesResume(getAllReplicas());
    assertLatestElection(TOKYO_1, Cause.RECOVERY, getAllReplicas());
  }

  @Test
  void restartedReplicaLearnsOfTheElectionThatItsEndCaused() {
    startCluster();

    getReplica(TOKYO_1).killProcess();
    int winner = awaitElection();
    cluster.runFor(ofSeconds(5));
    getReplica(TOKYO_1).startProcess();

    assertLatestElection(TOKYO_1, Cause.LEADER_STOPPED, getAllReplicas());
    assertThat(getLatestElection(TOKYO_1).winner()).isEqualTo(winner);
    assertThat(getLatestElection(TOKYO_1).ageMillis()).isBetween(5700L, 6100L);
    assertThat(cluster.getStatus(TOKYO_1).elections()).hasSize(2);
  }

  @Test
  void isolatedLeaderIsUnreachableAlsoInItsOwnHistory() {
    startCluster();

    network.isolateReplicas(TOKYO_1);
    cluster.runFor(ofSeconds(1));
    assertThat(getStates(TOKYO_1)).containsOnly(State.CUT_OFF);
    cluster.runFor(ofSeconds(4));
    network.healAllLinks();

    assertLatestElection(TOKYO_1, Cause.LEADER_UNREACHABLE, getAllReplicas());
  }

  @Test
  void leaderThatReceivesNothingHasSteppedDown() {
    startCluster();

    network.dropMessages(isTo(TOKYO_1));
    awaitElection();

    assertLatestElection(TOKYO_1, Cause.LEADER_STEPPED_DOWN, getReplicasExcept(TOKYO_1));
  }

  @Test
  void excludedLeaderIsSlow() {
    startCluster();

    for (int replica : getReplicasExcept(TOKYO_1)) {
      network.delayOneWay(replica, TOKYO_1, ofMillis(1200));
    }
    awaitElection();

    assertLatestElection(TOKYO_1, Cause.LEADER_SLOW, getReplicasExcept(TOKYO_1));
  }

  @Test
  void deadTargetIsAFailedHandoff() {
    startCluster();

    cluster.runOnNextEvent(HANDOFF_STARTED, _ -> getReplica(FRANKFURT_1).killProcess());
    cluster.submitRequest(TOKYO_1, new Request.MoveLeader(FRANKFURT_1));
    awaitElection();

    assertLatestElection(TOKYO_1, Cause.HANDOFF_FAILED, getReplicasExcept(FRANKFURT_1));
  }

  @Test
  void historyKeepsOnlyTheLatestElections() {
    startCluster();

    for (int count = 0; count < Telemetry.MAX_ELECTION_COUNT; count++) {
      getReplica(cluster.findLeader()).restartProcess();
      awaitElection();
      cluster.awaitReady();
    }
    cluster.runFor(ofSeconds(3));

    assertThat(cluster.getStatus(LONDON_1).elections())
        .hasSize(Telemetry.MAX_ELECTION_COUNT)
        .allMatch(election -> election.loss().cause() == Cause.LEADER_STOPPED);
    assertThat(getHeartbeat(LONDON_1, SEOUL).telemetry().elections()).isEmpty();
  }

  @Test
  void oldStatusIsStalled() {
    startCluster();
    ReplicaStatus status = cluster.getStatus(TOKYO_1);

    long laterNanos = status.createdNanos() + ofSeconds(3).toNanos();

    assertThat(Diagnosis.diagnoseCluster(cluster.getMembership(), status, laterNanos).state())
        .isEqualTo(State.STALLED);
  }

  private void assertLatestElection(int previousLeader, Cause cause, int... viewers) {
    cluster.runFor(ofSeconds(1));
    for (int viewer : viewers) {
      Election election = getLatestElection(viewer);
      assertThat(election.term()).isEqualTo(cluster.getStatus(viewer).term());
      assertThat(election.loss().leader()).isEqualTo(previousLeader);
      assertThat(election.loss().cause()).isEqualTo(cause);
    }
  }

  private Election getLatestElection(int viewer) {
    return cluster.getStatus(viewer).elections().getFirst();
  }

  private Message.Heartbeat getHeartbeat(int viewer, int sender) {
    return cluster.getStatus(viewer).peers().get(sender).heartbeat();
  }

  private List<String> listShownQuorum(int viewer) {
    return ReplicaView.describeReplicas(
            cluster.getMembership(), cluster.getStatus(viewer), Map.of())
        .stream()
        .filter(ReplicaView::inQuorum)
        .map(ReplicaView::id)
        .toList();
  }

  private Diagnosis getDiagnosis(int viewer) {
    ReplicaStatus status = cluster.getStatus(viewer);
    return Diagnosis.diagnoseCluster(cluster.getMembership(), status, status.createdNanos());
  }

  private List<State> getStates(int... viewers) {
    return Arrays.stream(viewers).mapToObj(viewer -> getDiagnosis(viewer).state()).toList();
  }
}
