package io.sunlog.simulator.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.api.v1.Request;
import io.sunlog.api.v1.SeatState;
import io.sunlog.core.model.log.Payload;
import io.sunlog.core.model.memory.HeapShares;
import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.request.Outcome;
import io.sunlog.core.model.support.Limits;
import io.sunlog.core.state.context.ProtocolEvent;
import io.sunlog.core.tuning.ReadStrategy;
import io.sunlog.simulator.cluster.Call;
import io.sunlog.simulator.cluster.InventoryRequests;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

class MemoryBudgetTest extends Scenario {
  /** Its budget has room for the event, one block of seats and about 20 orders. */
  private static final long SMALL_HEAP_BYTES = 76_000;

  private static final long LARGE_HEAP_BYTES = 1L << 30;
  private static final String REASON = "memory_budget_exceeded";

  private final long[] heapBytes = new long[REPLICA_COUNT];
  private int nextSeat = 500;

  MemoryBudgetTest() {
    Arrays.fill(heapBytes, LARGE_HEAP_BYTES);
    heapBytes[LONDON_2] = SMALL_HEAP_BYTES;
    builder.setHeapSizes(replica -> heapBytes[replica]);
  }

  @Test
  void smallestHeapStopsGrowthButNoOtherOperation() {
    startCluster();
    String purchasedId = holdSeat(1);
    String releasedId = holdSeat(2);
    Request order = createOrder(3);
    Call sale = awaitOk(cluster.submitRequest(TOKYO_1, order));
    fillBudget();

    assertThat(awaitReason(InventoryRequests.createHold(EVENT_ID, "ann", SEAT, 600)))
        .isEqualTo(REASON);
    assertThat(awaitReason(InventoryRequests.createEvent("other", 1))).isEqualTo(REASON);
    assertThat(readSeat(LONDON_2, SEAT)).isEqualTo(SeatState.SEAT_STATE_FREE);
    long fullBytes = getUsedBytes();
    Request.Builder write = Request.newBuilder();
    write.getExtendHoldBuilder().setEventId(EVENT_ID).setBuyer("ann").setHoldId(purchasedId);
    awaitOk(submitWrite(TOKYO_1, write.build()));
    write
        .getPurchaseHoldBuilder()
        .setEventId(EVENT_ID)
        .setBuyer("ann")
        .setHoldId(purchasedId)
        .setPaymentReference("p".repeat(256));
    awaitOk(submitWrite(TOKYO_1, write.build()));
    assertThat(getUsedBytes()).isEqualTo(fullBytes);
    awaitOk(submitRefund(TOKYO_1, order, sale));
    fillBudget();
    write.getReleaseHoldBuilder().setEventId(EVENT_ID).setBuyer("ann").setHoldId(releasedId);
    awaitOk(submitWrite(TOKYO_1, write.build()));
    sellSeat(TOKYO_1, SEAT);
    fillBudget();

    write.getDeleteEventBuilder().setEventId(EVENT_ID);
    assertThat(awaitReason(write.build())).isEqualTo("event_not_empty");
    write.getDeleteEventBuilder().setForce(true);
    awaitOk(submitWrite(TOKYO_1, write.build()));
    assertThat(getUsedBytes()).isZero();
    createEvent();
    healAndCheckHistory();
  }

  @Test
  void budgetSurvivesSnapshotInstallAndRestart() {
    builder.setLimits(SmallLimits.LIMITS);
    startCluster();
    getReplica(SEOUL).killProcess();
    fillBudget();
    startRecordLoad(TOKYO_1, ofMillis(20), 2000);
    cluster.runFor(ofSeconds(10));
    stopLoad();
    getReplica(SEOUL).startProcess();
    assertThat(cluster.awaitEvent(ProtocolEvent.SNAPSHOT_INSTALLED).replica()).isEqualTo(SEOUL);
    getReplica(TOKYO_2).restartProcess();
    cluster.awaitReady();

    for (int gateway : new int[] {SEOUL, TOKYO_2}) {
      assertThat(cluster.awaitCall(submitOrder(gateway, SEAT)).getResponse().getReason())
          .isEqualTo(REASON);
    }
    resizeHeap(LONDON_2, LARGE_HEAP_BYTES, TOKYO_1);
    healAndCheckHistory();
  }

  @Test
  void budgetFollowsTheHeapsInBothDirections() {
    startCluster();
    fillBudget();

    resizeHeap(LONDON_2, LARGE_HEAP_BYTES, TOKYO_1);
    sellSeat(TOKYO_1, SEAT);
    resizeHeap(SEOUL, SMALL_HEAP_BYTES, SEOUL);
    assertThat(awaitReason(InventoryRequests.createOrder(EVENT_ID, "ann", 1))).isEqualTo(REASON);
    resizeHeap(SEOUL, LARGE_HEAP_BYTES, TOKYO_1);
    healAndCheckHistory();
  }

  @Test
  void leaderThatNeverHeardTheSmallestReplicaKeepsItsBudgetForFiveMinutes() {
    startCluster();
    fillBudget();
    getReplica(LONDON_2).killProcess();
    applyToReplicas(replica -> replica.restartProcess(), getReplicasExcept(LONDON_2));
    cluster.awaitReady();

    cluster.runFor(ofSeconds(270));
    assertThat(awaitReason(InventoryRequests.createOrder(EVENT_ID, "ann", SEAT))).isEqualTo(REASON);
    cluster.runFor(ofSeconds(31));
    sellSeat(TOKYO_1, SEAT);
    heapBytes[LONDON_2] = LARGE_HEAP_BYTES;
    healAndCheckHistory();
  }

  @Test
  void sessionsStayWithinTheirBudget() {
    startCluster();
    Request order = createOrder(SEAT);
    awaitOk(cluster.submitRequest(TOKYO_1, order));
    long budgetBytes = HeapShares.computeBudget(LONDON_2, SMALL_HEAP_BYTES).sessionBytes();

    for (int write = 0; write < 600; write++) {
      if (write < 150) {
        session = cluster.awaitSession(TOKYO_1);
      }
      awaitOk(submitWrite(TOKYO_1, InventoryRequests.appendRecord(1)));
      assertThat(cluster.getStatus(TOKYO_1).memory().sessionBytes()).isBetween(1L, budgetBytes);
    }

    assertThat(awaitOutcome(cluster.submitRequest(TOKYO_1, order)))
        .isEqualTo(new Outcome.SessionExpired());
    healAndCheckHistory();
  }

  @Test
  void quorumReadAtTheBudgetWaitsForASaleThatAPendingRefundPermits() {
    pinReadStrategy(ReadStrategy.QUORUM);
    startCluster();
    Request order = createOrder(1);
    Call sale = awaitOk(cluster.submitRequest(TOKYO_1, order));
    Request secondOrder = createOrder(2);
    Call secondSale = awaitOk(cluster.submitRequest(TOKYO_1, secondOrder));
    fillBudget();
    cluster.runFor(ofSeconds(1));
    long fullIndex = cluster.getStatus(TOKYO_1).commitIndex();
    network.dropMessages(
        envelope ->
            envelope.recipient() == LONDON_1
                && envelope.message() instanceof Message.Append append
                && append.commitIndex() > fullIndex);

    submitRefund(TOKYO_1, order, sale);
    submitRefund(TOKYO_1, secondOrder, secondSale);
    sellSeat(TOKYO_1, SEAT);
    Call read = submitRead(LONDON_1, SEAT);
    cluster.runFor(ofMillis(400));
    network.releaseAllRules();

    assertThat(awaitSeatState(read)).isEqualTo(SeatState.SEAT_STATE_SOLD);
    resizeHeap(LONDON_2, LARGE_HEAP_BYTES, TOKYO_1);
    healAndCheckHistory();
  }

  /** CRASH-641: every snapshot stores the sessions, which only the heap limited. */
  @Test
  void smallestVolumeLimitsTheSessions() {
    Arrays.fill(heapBytes, 5L << 30);
    builder.setVolumeSizes(replica -> replica == SEOUL ? 640 << 20 : 1L << 40);

    startCluster();

    // Two snapshots with 198 MiB of sessions fit, but not with the heap's 293.
    awaitSessionBudget(345);
  }

  @Test
  void volumeWithRoomDoesNotLimitTheSessions() {
    Arrays.fill(heapBytes, 5L << 30);
    builder.setVolumeSizes(_ -> 1L << 30);

    startCluster();

    awaitSessionBudget(512);
  }

  /** Each event has a modelled size of 3.2 MiB, and is stored in a few bytes. */
  @Test
  void sessionsGetTheRoomThatTheStoredInventoryLeaves() {
    Arrays.fill(heapBytes, 5L << 30);
    builder
        .setVolumeSizes(_ -> 256 << 20)
        .setLimits(new Limits.Builder().setSnapshotIntervalBytes(64 << 10).build());
    startCluster();
    awaitSessionBudget(93);

    for (int number = 0; number < 6; number++) {
      awaitOk(submitWrite(TOKYO_1, InventoryRequests.createEvent("e" + number, 10_000_000)));
    }
    cluster.runFor(ofSeconds(1));
    assertThat(getSessionBudgetMebibytes(TOKYO_1)).isBetween(50L, 60L);

    for (int seat = 0; getEvents(ProtocolEvent.SNAPSHOT_SAVED).size() < REPLICA_COUNT; seat++) {
      String buyer = "b".repeat(256);
      awaitOk(submitWrite(TOKYO_1, InventoryRequests.createOrder("e0", buyer, seat)));
    }
    cluster.runFor(ofSeconds(1));
    long restoredMebibytes = getSessionBudgetMebibytes(TOKYO_1);
    assertThat(restoredMebibytes).isBetween(85L, 100L);

    for (int replica = 0; replica < REPLICA_COUNT; replica++) {
      getReplica(replica).restartProcess();
    }
    cluster.runFor(ofSeconds(10));
    sellSeat(TOKYO_1, SEAT);
    assertThat(getSessionBudgetMebibytes(TOKYO_1)).isEqualTo(restoredMebibytes);
  }

  private void awaitSessionBudget(long mebibytes) {
    awaitStatus(
        "a budget of " + mebibytes + " MiB for the sessions",
        status ->
            status.memory().budget() != null
                && status.memory().budget().sessionBytes() >> 20 == mebibytes);
  }

  private long getSessionBudgetMebibytes(int replica) {
    return cluster.getStatus(replica).memory().budget().sessionBytes() >> 20;
  }

  private void resizeHeap(int replica, long newBytes, int limitingReplica) {
    heapBytes[replica] = newBytes;
    getReplica(replica).restartProcess();
    Payload.MemoryBudget expected =
        HeapShares.computeBudget(limitingReplica, heapBytes[limitingReplica]);
    awaitStatus("the budget " + expected, status -> expected.equals(status.memory().budget()));
  }

  private void fillBudget() {
    String reason = "";
    for (int count = 0; count < 50 && reason.isEmpty(); count++) {
      reason = awaitReason(InventoryRequests.createOrder(EVENT_ID, "bob", nextSeat++));
    }
    assertThat(reason).isEqualTo(REASON);
  }

  private String holdSeat(int seat) {
    Call hold = submitWrite(TOKYO_1, InventoryRequests.createHold(EVENT_ID, "ann", seat, 600));
    return awaitOk(hold).getResponse().getHoldResult().getHoldId();
  }

  private String awaitReason(Request write) {
    return cluster.awaitCall(submitWrite(TOKYO_1, write)).getResponse().getReason();
  }

  private long getUsedBytes() {
    return cluster.getStatus(TOKYO_1).memory().stateBytes();
  }
}
