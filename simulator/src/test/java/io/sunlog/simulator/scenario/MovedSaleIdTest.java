package io.sunlog.simulator.scenario;

import static io.sunlog.api.v1.SeatState.SEAT_STATE_SOLD;
import static io.sunlog.simulator.scenario.Messages.hasType;
import static io.sunlog.simulator.scenario.Messages.isTo;
import static io.sunlog.simulator.scenario.Messages.revealsCommitOf;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.api.v1.Request;
import io.sunlog.api.v1.Response;
import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.request.Request.Recover;
import io.sunlog.simulator.cluster.Call;
import io.sunlog.simulator.cluster.SimulatedReplica;
import org.junit.jupiter.api.Test;

/** The id of an acknowledged sale that a recovery keeps in its uncertain tail. */
class MovedSaleIdTest extends Scenario {
  @Test
  void acknowledgedIdStillNamesTheSale() {
    startCluster();
    network.dropMessages(
        isTo(TOKYO_2).and(revealsCommitOf(cluster.getStatus(TOKYO_1).lastIndex() + 1)));
    Request order = createOrder(SEAT);
    Call sale = awaitOk(cluster.submitRequest(TOKYO_1, order));
    cluster.runFor(ofMillis(240));
    applyToReplicas(SimulatedReplica::killProcess, getAllReplicas());
    recoverFromTokyo2();

    Response refund = cluster.awaitCall(submitRefund(TOKYO_1, order, sale)).getResponse();

    assertThat(refund.getReason()).isEmpty();
  }

  /** One buyer makes both orders, as a box office does. */
  @Test
  void idOfALostLeadersSaleNamesNoOrderOfTheTail() {
    startCluster();
    network.dropMessages(hasType(Message.Append.class).and(isTo(getReplicasExcept(TOKYO_2))));
    network.dropMessages(hasType(Message.RelayedAppend.class).or(hasType(Message.LogChunk.class)));
    for (int seat = SEAT + 1; seat <= SEAT + 5; seat++) {
      cluster.submitRequest(TOKYO_1, createOrder(seat));
    }
    cluster.runFor(ofMillis(50));
    applyToReplicas(SimulatedReplica::killProcess, TOKYO_1, TOKYO_2);
    cluster.runFor(ofMillis(500));
    network.releaseAllRules();
    cluster.runFor(ofSeconds(6));
    Request order = createOrder(SEAT);
    Call lostSale = awaitOk(cluster.submitRequest(LONDON_1, order));
    recoverFromTokyo2();

    Response refund = cluster.awaitCall(submitRefund(TOKYO_1, order, lostSale)).getResponse();

    assertThat(refund.getReason()).isEqualTo("order_not_found");
    assertThat(readSeat(TOKYO_1, SEAT + 5)).isEqualTo(SEAT_STATE_SOLD);
  }

  private void recoverFromTokyo2() {
    cluster.acceptRecoveryLoss();
    applyToReplicas(SimulatedReplica::wipeDisk, getReplicasExcept(TOKYO_2));
    cluster.runFor(ofSeconds(1));
    network.releaseAllRules();
    applyToReplicas(SimulatedReplica::startProcess, getAllReplicas());
    cluster.runFor(ofSeconds(5));
    awaitOk(cluster.submitRequest(LONDON_1, new Recover(true)));
    cluster.awaitReady();
  }
}
