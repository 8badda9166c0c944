package io.sunlog.simulator.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.api.v1.SeatState;
import io.sunlog.core.model.request.Outcome;
import io.sunlog.core.state.context.ProtocolEvent;
import io.sunlog.core.tuning.TuningPolicy;
import io.sunlog.simulator.cluster.Call;
import io.sunlog.simulator.cluster.ClientSession;
import io.sunlog.simulator.cluster.InventoryRequests;
import io.sunlog.simulator.cluster.SimulatedReplica;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Writes wait for a grant whose three witnesses are down. */
class BlockedGrantTest extends GrantScenario {
  private static final String OTHER_EVENT_ID = "other";

  @Test
  void waitingWritesCauseNoRefusalOfAnotherEventsRequests() {
    builder.setPolicy(TuningPolicy.AUTOMATIC);
    startClusterWithGrant();
    awaitOk(submitWrite(TOKYO_2, InventoryRequests.createEvent(OTHER_EVENT_ID, 2000)));
    ClientSession otherSession = cluster.awaitSession(TOKYO_2);
    applyToReplicas(SimulatedReplica::killProcess, HOLDER, NEIGHBOR, DISTANT_WITNESS);

    List<Call> calls = new ArrayList<>();
    repeatAction(
        ofMillis(10),
        () -> {
          submitOrder(TOKYO_2, SEAT);
          var order = InventoryRequests.createOrder(OTHER_EVENT_ID, "ann", calls.size() / 2);
          calls.add(cluster.submitRequest(TOKYO_2, otherSession.assignSequence(order)));
          calls.add(
              cluster.submitRequest(TOKYO_2, InventoryRequests.getSeat(OTHER_EVENT_ID, SEAT)));
        });
    cluster.runFor(ofSeconds(10));
    stopLoad();
    calls.forEach(cluster::awaitCall);

    assertThat(calls.stream().filter(call -> !call.isOk()).map(Call::getOutcome).distinct())
        .as("failures of the other event's requests")
        .isEmpty();
  }

  @Test
  void excessOfWaitingWritesIsRefusedAtAProxyingGatewayUntilAWitnessReturns() {
    builder.setPolicy(TuningPolicy.AUTOMATIC);
    startClusterWithGrant();
    network.cutLink(VIRGINIA_1, TOKYO_1);
    applyToReplicas(SimulatedReplica::killProcess, HOLDER, NEIGHBOR, DISTANT_WITNESS);
    cluster.runFor(ofSeconds(5));

    List<Call> orders = Stream.generate(() -> submitOrder(VIRGINIA_1, SEAT)).limit(3000).toList();
    cluster.runFor(ofSeconds(1));
    assertThat(orders.stream().filter(order -> !order.isDone()).count()).isBetween(2000L, 2900L);
    assertThat(orders.getLast().getOutcome()).isEqualTo(Outcome.Unknown.LIMITED);
    cluster.runFor(ofSeconds(5));

    assertThat(getReporters(ProtocolEvent.ROUTE_CHANGED)).containsOnlyOnce(VIRGINIA_1);
    assertThat(readSeat(VIRGINIA_1, SEAT)).isEqualTo(SeatState.SEAT_STATE_FREE);
    Call waiting = submitOrder(VIRGINIA_1, SEAT);
    getReplica(HOLDER).startProcess();
    awaitOk(waiting);
  }
}
