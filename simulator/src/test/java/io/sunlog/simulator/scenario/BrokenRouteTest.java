package io.sunlog.simulator.scenario;

import static io.sunlog.simulator.scenario.Messages.isFrom;
import static io.sunlog.simulator.scenario.Messages.isTo;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.api.v1.Request;
import io.sunlog.api.v1.SeatState;
import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.model.request.Outcome;
import io.sunlog.core.model.request.Request.ReadPolicy;
import io.sunlog.core.state.ReplicaStatus;
import io.sunlog.core.tuning.TuningPolicy;
import io.sunlog.server.monitoring.Diagnosis;
import io.sunlog.simulator.cluster.ClientSession;
import io.sunlog.simulator.cluster.InventoryRequests;
import io.sunlog.simulator.cluster.SimulatedReplica;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A gateway's direct route to the leader fails, and a route through its peers works. */
class BrokenRouteTest extends LivenessScenario {
  @BeforeEach
  void startIdleCluster() {
    builder.setPolicy(TuningPolicy.AUTOMATIC);
    startCluster();
  }

  @Test
  void largeWriteCompletesAlthoughTheLinkToTheLeaderDropsIt() {
    dropProposalsToLeader();

    assertThat(resendLargeWrite()).as("the write succeeded in 3 attempts").isTrue();
  }

  @Test
  void gatewayWhoseWritesTimeOutIsNotDiagnosedAsHealthy() {
    dropProposalsToLeader();

    boolean succeeded = resendLargeWrite();

    ReplicaStatus status = cluster.getStatus(FRANKFURT_1);
    Diagnosis diagnosis =
        Diagnosis.diagnoseCluster(cluster.getMembership(), status, status.createdNanos());
    assertThat(succeeded || diagnosis.state() != Diagnosis.State.HEALTHY)
        .as("the write succeeded, or %s names the fault", diagnosis)
        .isTrue();
  }

  @Test
  void gatewayTwoHopsFromTheLeaderServesWrites() {
    cutLinks(FRANKFURT_1, getReplicasExcept(FRANKFURT_1, FRANKFURT_2));
    cutLinks(FRANKFURT_2, TOKYO_1);
    cluster.runFor(ofSeconds(3));

    assertWritesResume(FRANKFURT_1, FRANKFURT_2);
  }

  @Test
  void gatewayThreeHopsFromTheLeaderServesAllRequestsUntilThereIsNoLeader() {
    cutLinks(FRANKFURT_1, getReplicasExcept(FRANKFURT_1, FRANKFURT_2));
    cutLinks(FRANKFURT_2, getReplicasExcept(FRANKFURT_1, FRANKFURT_2, LONDON_1));
    cutLinks(LONDON_1, TOKYO_1);
    cluster.runFor(ofSeconds(3));

    ClientSession distant = cluster.awaitSession(FRANKFURT_1);
    Request order = distant.assignSequence(InventoryRequests.createOrder(EVENT_ID, "ann", SEAT));
    awaitOk(cluster.submitRequest(FRANKFURT_1, order));
    assertThat(readSeat(FRANKFURT_1, SEAT)).isEqualTo(SeatState.SEAT_STATE_SOLD);
    assertThat(awaitOutcome(cluster.submitRequest(FRANKFURT_1, new ReadPolicy())))
        .isInstanceOf(Outcome.PolicyRead.class);
    assertThat(getDiagnosis(FRANKFURT_1).summary()).endsWith("through frankfurt-2.");

    applyToReplicas(SimulatedReplica::killProcess, TOKYO_1, SEOUL);
    cluster.runFor(ofSeconds(4));

    assertThat(awaitOutcome(submitOrder(FRANKFURT_1, SEAT)))
        .isEqualTo(new Outcome.Unknown(Outcome.Reason.NO_LEADER));
    assertThat(getDiagnosis(FRANKFURT_1).summary()).contains("Writes through it have stopped");
  }

  @Test
  void onlyProxyOfAGatewayPassesWritesOnIfItsLinkDropsThem() {
    cutLinks(FRANKFURT_2, getReplicasExcept(FRANKFURT_1, FRANKFURT_2));
    dropProposalsToLeader();
    cluster.runFor(ofSeconds(1));

    assertWritesResume(FRANKFURT_2);
  }

  @Test
  void regionWithLossyLinksStaysReadyAndReturnsToThemAfterTheirRepair() {
    network.dropMessages(
        isFrom(FRANKFURT_1)
            .or(isFrom(FRANKFURT_2))
            .and(isTo(TOKYO_1))
            .and(Messages.hasType(Message.Propose.class)));

    assertWritesResume(FRANKFURT_1, FRANKFURT_2);

    assertThat(cluster.getStatus(FRANKFURT_1).ready()).isTrue();
    assertThat(getDiagnosis(FRANKFURT_1).state()).isEqualTo(Diagnosis.State.NO_LEADER_LINK);
    assertThat(awaitOk(submitOrder(FRANKFURT_1, SEAT)).getLatency()).isLessThan(ofSeconds(1));
    network.releaseAllRules();
    cluster.runFor(ofSeconds(61));
    assertThat(cluster.getStatus(FRANKFURT_1).proxy()).isEqualTo(Membership.NO_REPLICA);
    assertThat(getDiagnosis(FRANKFURT_1).state()).isEqualTo(Diagnosis.State.HEALTHY);
  }

  @Test
  void gatewayWithoutAWorkingProxyIsNotDiagnosedAsHealthy() {
    network.dropMessages(isTo(TOKYO_1).and(Messages.hasType(Message.Propose.class)));

    assertThat(resendLargeWrite()).isFalse();

    assertThat(cluster.getStatus(FRANKFURT_1).ready()).isTrue();
    assertThat(getDiagnosis(FRANKFURT_1).state()).isEqualTo(Diagnosis.State.NO_LEADER_LINK);
  }

  private Diagnosis getDiagnosis(int viewer) {
    ReplicaStatus status = cluster.getStatus(viewer);
    return Diagnosis.diagnoseCluster(cluster.getMembership(), status, status.createdNanos());
  }

  /** Only the large write is proposed, so this equals a link that drops large packets. */
  private void dropProposalsToLeader() {
    network.dropMessages(
        isFrom(FRANKFURT_1).and(isTo(TOKYO_1)).and(Messages.hasType(Message.Propose.class)));
  }

  /** Returns whether one of 3 attempts succeeded. The third starts after 10 s. */
  private boolean resendLargeWrite() {
    Request write = session.assignSequence(InventoryRequests.appendRecord(4000));
    for (int attempt = 0; attempt < 3; attempt++) {
      if (cluster.awaitCall(cluster.submitRequest(FRANKFURT_1, write)).isOk()) {
        return true;
      }
    }
    return false;
  }
}
