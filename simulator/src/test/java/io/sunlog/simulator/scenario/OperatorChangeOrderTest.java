package io.sunlog.simulator.scenario;

import static java.time.Duration.ofHours;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.model.request.Outcome;
import io.sunlog.core.model.request.Request;
import io.sunlog.core.state.ReplicaStatus;
import io.sunlog.core.tuning.TuningPolicy.Setting;
import io.sunlog.simulator.cluster.Call;
import io.sunlog.simulator.cluster.SimulatedReplica;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Pauses, clocks and elections do not decide which of two conflicting changes stays in force. */
class OperatorChangeOrderTest extends Scenario {
  private static final int LATER_QUORUM = 5;
  private static final Request.Change EARLIER =
      new Request.ChangePolicy(Setting.PINNED_REPLICATION_QUORUM, 4);
  private static final Request.Change LATER =
      new Request.ChangePolicy(Setting.PINNED_REPLICATION_QUORUM, LATER_QUORUM);

  @ParameterizedTest(name = "clocks stop: {0}")
  @ValueSource(booleans = {false, true})
  void changeDuringLeadersPauseIsLaterThanThoseBefore(boolean stopsClocks) {
    startCluster();
    cluster.runFor(ofSeconds(2));
    applyToReplicas(SimulatedReplica::killProcess, LONDON_1, LONDON_2);
    Request earlier = prepareChange(FRANKFURT_1, EARLIER);
    applyToReplicas(
        stopsClocks ? SimulatedReplica::freezeMachine : SimulatedReplica::pauseProcess, TOKYO_1);
    cluster.scheduleAction(ofMillis(1700), getReplica(TOKYO_1)::resumeProcess);
    awaitOk(cluster.submitRequest(FRANKFURT_1, LATER));

    assertChangeIsOutdated(earlier);
  }

  @Test
  void changeIsOutdatedAlthoughAllClocksWereSetBack() {
    builder.synchronizeWallClocks();
    startCluster();
    cluster.runFor(ofSeconds(30));
    Request earlier = prepareChange(SEOUL, EARLIER);
    applyToReplicas(SimulatedReplica::killProcess, getAllReplicas());
    applyToReplicas(replica -> replica.stepClocks(ofHours(-1), Duration.ZERO), getAllReplicas());
    healCluster();
    awaitOk(cluster.submitRequest(SEOUL, LATER));

    assertChangeIsOutdated(earlier);
  }

  @Test
  void resendOfAnOutdatedChangeStaysOutdatedAfterAnElection() {
    startCluster();
    Request earlier = prepareChange(SEOUL, EARLIER);
    awaitOk(cluster.submitRequest(TOKYO_1, LATER));
    assertChangeIsOutdated(earlier);
    getReplica(TOKYO_1).killProcess();
    awaitElection();

    assertChangeIsOutdated(earlier);
  }

  @Test
  void changeIsOutdatedAfterManyOtherChangesAndAnElection() {
    startCluster();
    Request earlier = prepareChange(SEOUL, EARLIER);
    awaitOk(cluster.submitRequest(TOKYO_1, LATER));
    for (int count = 0; count < 256; count++) {
      awaitOk(cluster.submitRequest(TOKYO_1, new Request.CancelAnnouncements(SEOUL)));
    }
    getReplica(TOKYO_1).killProcess();
    awaitElection();

    assertChangeIsOutdated(earlier);
  }

  @Test
  void changeAtDeposedLeaderFollowsTheAcknowledgedOne() {
    useShortLinks();
    startCluster();
    network.isolateReplicas(TOKYO_1);
    awaitOk(cluster.submitRequest(awaitElection(), EARLIER));
    assertThat(cluster.getStatus(TOKYO_1).role()).isEqualTo(ReplicaStatus.Role.LEADER);
    Call later = cluster.submitRequest(TOKYO_1, LATER);
    cluster.runFor(ofMillis(100));
    network.healAllLinks();

    awaitOk(later);
    assertLaterChangeIsInForce();
  }

  private void assertChangeIsOutdated(Request change) {
    assertThat(awaitOutcome(cluster.submitRequest(SEOUL, change)))
        .isInstanceOf(Outcome.RevisionMismatch.class);
    assertLaterChangeIsInForce();
  }

  private void assertLaterChangeIsInForce() {
    cluster.runFor(ofSeconds(1));
    assertThat(cluster.getStatus(SEOUL).policy().pinnedReplicationQuorum()).isEqualTo(LATER_QUORUM);
  }
}
