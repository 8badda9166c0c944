package io.sunlog.simulator.scenario;

import static io.sunlog.core.state.context.ProtocolEvent.ELECTION_WON;
import static io.sunlog.core.state.context.ProtocolEvent.HANDOFF_COMPLETED;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.api.v1.Request;
import io.sunlog.simulator.cluster.Call;
import io.sunlog.simulator.cluster.ClientSession;
import io.sunlog.simulator.cluster.InventoryRequests;
import io.sunlog.simulator.cluster.SimulatedReplica;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Writes to events that do not fit in memory together delay a sale by less than 2 s. */
class ColdWritesTest extends Scenario {
  /** Each event has 3.3 MB, and a replica keeps 6 MiB. */
  private static final int SEAT_COUNT = 10_000_000;

  private static final int WRITE_COUNT = 60;

  ColdWritesTest() {
    builder.setHeapSizes(_ -> 32 << 20).setVolumeSizes(_ -> 1L << 40);
  }

  @Test
  void writesToManyEventsOnDiskAreRefusedUntilEarlierOnesAreLoaded() {
    startWithLargeEvents(WRITE_COUNT);
    List<Request> orders = createOrders(number -> number);

    List<Call> calls = submitAheadOfASale(orders);

    assertThat(calls)
        .extracting(call -> cluster.awaitCall(call).getResponse().getReason())
        .containsOnly("", "overloaded");
    getReplica(TOKYO_1).repairDiskSpeed();
    orders.forEach(order -> awaitOk(cluster.submitRequest(TOKYO_1, order)));
  }

  @Test
  void writesThatAlternateBetweenTwoEventsDoNotDelayASale() {
    startWithLargeEvents(2);

    submitAheadOfASale(createOrders(number -> number % 2));
  }

  /** Each gateway admits its two events, and each write is a batch of its own. */
  @Test
  void writesThroughAllReplicasDelayNeitherASaleNorTheLeader() {
    startWithLargeEvents(2 * getAllReplicas().length);
    startLoad(TOKYO_1);
    List<Call> calls = new ArrayList<>();
    for (int number = 0; number < 10; number++) {
      for (int gateway : getAllReplicas()) {
        String eventId = "e" + (2 * gateway + number % 2);
        calls.add(submitWrite(gateway, InventoryRequests.createOrder(eventId, "ann", number)));
      }
      cluster.runFor(ofMillis(5));
    }
    cluster.runFor(ofSeconds(5));

    assertLoadSucceeded(ofSeconds(2));
    calls.forEach(this::awaitOk);
    assertThat(getEvents(ELECTION_WON)).isEmpty();
    assertThat(getEvents(HANDOFF_COMPLETED)).isEmpty();
  }

  /** The job's writes wait behind those of three other gateways, until they time out. */
  @Test
  void writesThatWaitForLoadsMakeTheirGatewayRefuseNoOthers() {
    startWithLargeEvents(WRITE_COUNT);
    ClientSession job = cluster.awaitSession(TOKYO_2);
    getReplica(TOKYO_1).slowDisk(ofMillis(150), ofMillis(150));
    for (int number = 0; number < 45; number++) {
      submitWrite(SEOUL + number % 3, InventoryRequests.createOrder("e" + number, "ann", 0));
    }
    cluster.runFor(ofMillis(200));
    startLoad(TOKYO_2);

    List<Call> calls = new ArrayList<>();
    for (int step = 0; step < 3; step++) {
      for (int seat = 0; seat < 300; seat++) {
        Request order = InventoryRequests.createOrder("e" + (45 + step), "ann", seat);
        calls.add(cluster.submitRequest(TOKYO_2, job.assignSequence(order)));
      }
      cluster.runFor(ofMillis(300));
    }
    cluster.runFor(ofSeconds(6));

    assertLoadSucceeded(ofSeconds(5));
    assertThat(calls.getFirst().getResponse().getReason()).isEqualTo("timeout");
  }

  /** Once their event is loaded, the writes fill the leader's window for several commits. */
  @Test
  void saleTakesTurnsWithWritesThatHaveWaitedForALoad() {
    builder.setSegmentBytes(1 << 20).setHeapSizes(_ -> 64 << 20);
    startWithLargeEvents(1);
    getReplica(TOKYO_1).repairDiskSpeed();
    List<ClientSession> jobs =
        Stream.generate(() -> cluster.awaitSession(TOKYO_1)).limit(4).toList();
    applyToReplicas(SimulatedReplica::evictState, getAllReplicas());
    Request.Builder order = InventoryRequests.createOrder("e0", "b".repeat(256), 0).toBuilder();
    order.getCreateOrderBuilder().setPaymentReference("p".repeat(256));
    List<Call> calls = new ArrayList<>();
    for (int number = 0; number < 4000; number++) {
      calls.add(cluster.submitRequest(TOKYO_1, jobs.get(number % 4).assignSequence(order.build())));
    }
    awaitOk(calls.getFirst());

    long saleIndex = sellSeat(TOKYO_1, SEAT).getResponse().getIndex();

    assertThat(cluster.awaitCall(calls.getLast()).getResponse().getIndex())
        .isGreaterThan(saleIndex);
  }

  @Test
  void salePassesTheWritesOfItsOwnBatch() {
    startWithLargeEvents(2);
    createOrders(number -> number % 2).forEach(order -> cluster.submitRequest(TOKYO_1, order));

    Call sale = submitWrite(TOKYO_1, InventoryRequests.createOrder(EVENT_ID, "bob", SEAT));

    assertThat(awaitOk(sale).getLatency()).isLessThan(ofSeconds(2));
  }

  /** The followers load faster, so they have applied the whole log while the leader has a queue. */
  @Test
  void writesThatWaitForTheLeadersLoadsDoNotCountAsLostOnTheLink() {
    startWithLargeEvents(2);
    getReplica(TOKYO_1).slowDisk(ofMillis(200), ofMillis(200));
    repeatAction(ofMillis(700), () -> submitOrder(TOKYO_2, SEAT));

    for (Request order : createOrders(number -> number % 2)) {
      cluster.submitRequest(TOKYO_2, order);
      cluster.runFor(ofMillis(5));
    }
    cluster.runFor(ofSeconds(5));

    assertThat(cluster.findLeader()).isEqualTo(TOKYO_1);
    assertThat(cluster.getStatus(TOKYO_2).leaderLinkLossy()).isFalse();
  }

  private void startWithLargeEvents(int eventCount) {
    startCluster();
    for (int number = 0; number < eventCount; number++) {
      awaitOk(submitWrite(TOKYO_1, InventoryRequests.createEvent("e" + number, SEAT_COUNT)));
    }
    // Each load then takes that long.
    getReplica(TOKYO_1).slowDisk(ofMillis(45), ofMillis(45));
  }

  private List<Request> createOrders(IntUnaryOperator eventOfWrite) {
    return IntStream.range(0, WRITE_COUNT)
        .mapToObj(
            number ->
                session.assignSequence(
                    InventoryRequests.createOrder(
                        "e" + eventOfWrite.applyAsInt(number), "ann", number)))
        .toList();
  }

  private List<Call> submitAheadOfASale(List<Request> orders) {
    List<Call> calls = orders.stream().map(order -> cluster.submitRequest(TOKYO_1, order)).toList();
    cluster.runFor(ofMillis(10));
    Call sale = submitWrite(TOKYO_1, InventoryRequests.createOrder(EVENT_ID, "bob", SEAT));

    assertThat(cluster.awaitCall(sale).getLatency()).isLessThan(ofSeconds(2));
    assertThat(sale.isOk()).isTrue();
    return calls;
  }
}
