package io.sunlog.simulator.scenario;

import static io.sunlog.api.v1.SeatState.SEAT_STATE_FREE;
import static io.sunlog.core.state.context.ProtocolEvent.ELECTION_WON;
import static io.sunlog.core.state.context.ProtocolEvent.LOG_TRUNCATED;
import static io.sunlog.simulator.scenario.Messages.hasType;
import static io.sunlog.simulator.scenario.Messages.isFrom;
import static io.sunlog.simulator.scenario.Messages.isTo;
import static java.time.Duration.ofMillis;
import static java.util.function.Predicate.not;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.api.v1.Request;
import io.sunlog.core.model.message.Message.Append;
import io.sunlog.core.model.request.Outcome;
import io.sunlog.simulator.cluster.Call;
import io.sunlog.simulator.cluster.InventoryRequests;
import io.sunlog.simulator.cluster.SimulatedReplica;
import org.junit.jupiter.api.Test;

class RetryTest extends Scenario {
  @Test
  void retryAfterSnapshotElectionAndRestartGetsTheFirstResult() {
    builder.setLimits(SmallLimits.LIMITS);
    startCluster();
    Request order = createOrder(SEAT);
    Call sale = awaitOk(cluster.submitRequest(SEOUL, order));
    awaitOk(submitRefund(SEOUL, order, sale));
    startRecordLoad(SEOUL, ofMillis(50), 2000);
    awaitStatus("snapshots", status -> status.snapshotIndex() > sale.getResponse().getIndex());
    stopLoad();
    applyToReplicas(SimulatedReplica::restartProcess, getAllReplicas());
    awaitElection();

    Call retry = awaitOk(cluster.submitRequest(LONDON_1, order));

    assertThat(retry.getResponse()).isEqualTo(sale.getResponse());
    assertThat(readSeat(LONDON_1, SEAT)).isEqualTo(SEAT_STATE_FREE);
    healAndCheckHistory();
  }

  @Test
  void retryOfEvictedClientIsNotExecutedAgain() {
    builder.setLimits(SmallLimits.LIMITS);
    startCluster();
    Request order = createOrder(SEAT);
    awaitOk(submitRefund(SEOUL, order, awaitOk(cluster.submitRequest(SEOUL, order))));
    for (int client = 0; client < SmallLimits.SESSION_COUNT; client++) {
      session = cluster.awaitSession(TOKYO_1);
      awaitOk(submitWrite(TOKYO_1, InventoryRequests.appendRecord(1)));
    }

    Call retry = cluster.submitRequest(LONDON_1, order);

    assertThat(awaitOutcome(retry)).isEqualTo(new Outcome.SessionExpired());
    assertThat(readSeat(LONDON_1, SEAT)).isEqualTo(SEAT_STATE_FREE);
    healAndCheckHistory();
  }

  @Test
  void saleTruncatedAtItsGatewayButCommittedElsewhereIsNeverReportedFailed() {
    startCluster();
    long saleIndex = cluster.getStatus(TOKYO_1).lastIndex() + 1;
    network.isolateReplicas(TOKYO_1, TOKYO_2);
    Request order = createOrder(SEAT);
    Call firstAttempt = cluster.submitRequest(TOKYO_1, order);
    int secondLeader = awaitElection();
    network.dropMessages(isFrom(secondLeader).and(not(isTo(TOKYO_1))).and(hasType(Append.class)));
    network.healLink(secondLeader, TOKYO_1);
    assertThat(cluster.awaitEvent(LOG_TRUNCATED).replica()).isEqualTo(TOKYO_1);

    getReplica(secondLeader).killProcess();
    network.healAllLinks();
    network.isolateReplicas(TOKYO_1);

    assertThat(awaitElection()).isEqualTo(TOKYO_2);
    assertThat(awaitOutcome(firstAttempt)).isInstanceOf(Outcome.Unknown.class);
    Call retry = awaitOk(cluster.submitRequest(LONDON_1, order));
    assertThat(retry.getResponse().getIndex()).isEqualTo(saleIndex);
    healAndCheckHistory();
  }

  @Test
  void saleForwardedToFailingLeaderIsResentToItsSuccessor() {
    startCluster();
    Call order = submitOrder(LONDON_1, SEAT);
    cluster.runFor(ofMillis(50));

    getReplica(TOKYO_1).killProcess();

    assertThat(awaitOk(order).getResponse().getOrderResult().getSeatsList()).containsExactly(SEAT);
    assertThat(getEvents(ELECTION_WON)).hasSize(1);
    healAndCheckHistory();
  }
}
