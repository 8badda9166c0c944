package io.sunlog.simulator.scenario;

import static io.sunlog.api.v1.SeatState.SEAT_STATE_FREE;
import static io.sunlog.api.v1.SeatState.SEAT_STATE_SOLD;
import static io.sunlog.simulator.scenario.Messages.revealsCommitOf;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.api.v1.Request;
import io.sunlog.core.model.log.AppliedEntry;
import io.sunlog.core.model.log.LogEntry;
import io.sunlog.core.model.log.Payload;
import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.model.request.Outcome;
import io.sunlog.core.model.request.Request.Recover;
import io.sunlog.simulator.cluster.Call;
import io.sunlog.simulator.cluster.InventoryRequests;
import io.sunlog.simulator.cluster.SimulatedReplica;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Acknowledged writes that depend on each other, and whose commit the one survivor never learned.
 */
class MovedTailTest extends Scenario {
  private static final String BUYER = "ada";
  private static final int REFUNDED_SEAT = SEAT + 1;

  private long certainIndex;
  private Request purchase;
  private Call sale;
  private List<AppliedEntry> originalTail;

  @BeforeEach
  void loseAllDisksButOne() {
    builder.setStateMachines(_ -> UnmovableInventory.createFactory());
    startCluster();
    certainIndex = cluster.getStatus(TOKYO_1).lastIndex();
    network.dropMessages(revealsCommitOf(certainIndex + 1));
    // One flush sends all writes, because each later message would announce a commit.
    submitWrite(TOKYO_1, InventoryRequests.createHold(EVENT_ID, BUYER, SEAT, 600));
    Request.Builder request = Request.newBuilder();
    request
        .getPurchaseHoldBuilder()
        .setEventId(EVENT_ID)
        .setBuyer(BUYER)
        .setHoldId("h" + (certainIndex + 1));
    purchase = session.assignSequence(request.build());
    sale = cluster.submitRequest(TOKYO_1, purchase);
    Request order =
        session.assignSequence(InventoryRequests.createOrder(EVENT_ID, BUYER, REFUNDED_SEAT));
    cluster.submitRequest(TOKYO_1, order);
    request
        .getRefundOrderBuilder()
        .setEventId(EVENT_ID)
        .setBuyer(BUYER)
        .setOrderId("o" + (certainIndex + 3));
    Call refund = submitWrite(TOKYO_1, request.build());
    // A second execution would sell the refunded seat again.
    Call resend = cluster.submitRequest(TOKYO_1, order);
    List.of(sale, refund, resend).forEach(this::awaitOk);
    cluster.runFor(ofMillis(10));
    originalTail = listEntriesAfter(certainIndex);
    assertThat(originalTail.getLast().disposition()).isEqualTo(AppliedEntry.Disposition.DUPLICATE);

    cluster.acceptRecoveryLoss();
    applyToReplicas(SimulatedReplica::wipeDisk, getReplicasExcept(TOKYO_2));
    cluster.runFor(ofSeconds(1));
    network.releaseAllRules();
    applyToReplicas(SimulatedReplica::startProcess, getReplicasExcept(TOKYO_2));
    cluster.runFor(ofSeconds(5));
  }

  @Test
  void writesKeepTheirEffectsOrderAndTimes() {
    awaitOk(cluster.submitRequest(LONDON_1, new Recover(true)));

    List<AppliedEntry> entries = listEntriesAfter(certainIndex);
    LogEntry recovery = entries.getFirst().entry();
    assertThat(recovery.decodePayload())
        .isEqualTo(new Payload.Recovery(certainIndex, originalTail.size()));
    assertThat(entries.subList(1, 1 + originalTail.size()))
        .map(MovedTailTest::describeExecution)
        .isEqualTo(originalTail.stream().map(MovedTailTest::describeExecution).toList());
    assertThat(awaitOk(submitRead(LONDON_1, SEAT)).getResponse().getSeat().getOrderId())
        .isEqualTo("o" + sale.getResponse().getIndex());
    assertThat(readSeat(LONDON_1, REFUNDED_SEAT)).isEqualTo(SEAT_STATE_FREE);
    healAndCheckHistory();
  }

  @Test
  void clientIdOfAMovedWriteIsExpired() {
    awaitOk(cluster.submitRequest(LONDON_1, new Recover(true)));

    assertThat(awaitOutcome(cluster.submitRequest(LONDON_1, purchase)))
        .isInstanceOf(Outcome.SessionExpired.class);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 18, 20, 24, 28})
  void saleSurvivesAPowerLossOfTheWinnerAtDiskOperation(int operationCount) {
    cluster.submitRequest(LONDON_1, new Recover(true));
    SimulatedReplica winner = getReplica(awaitElection());

    winner.crashDuringDiskOperation(operationCount, true);
    cluster.awaitCondition("the crash", () -> !winner.isRunning());
    winner.startProcess();
    cluster.runFor(ofSeconds(8));
    if (cluster.findLeader() == Membership.NO_REPLICA) {
      awaitOk(cluster.submitRequest(LONDON_1, new Recover(true)));
    }

    assertThat(readSeat(LONDON_1, SEAT)).isEqualTo(SEAT_STATE_SOLD);
    assertThat(readSeat(LONDON_1, REFUNDED_SEAT)).isEqualTo(SEAT_STATE_FREE);
    healAndCheckHistory();
  }

  @ParameterizedTest
  @MethodSource("io.sunlog.simulator.scenario.Interruptions#listSeeds")
  void saleSurvivesAnInterruptedRecovery(int seed) {
    cluster.submitRequest(LONDON_1, new Recover(true));

    Interruptions.interruptElections(cluster, seed);

    cluster.runFor(ofSeconds(10));
    if (cluster.findLeader() == Membership.NO_REPLICA) {
      awaitOk(cluster.submitRequest(LONDON_1, new Recover(true)));
    }
    assertThat(readSeat(LONDON_1, SEAT)).isEqualTo(SEAT_STATE_SOLD);
    assertThat(readSeat(LONDON_1, REFUNDED_SEAT)).isEqualTo(SEAT_STATE_FREE);
    healAndCheckHistory();
  }

  private List<AppliedEntry> listEntriesAfter(long index) {
    return cluster.getAppliedEntries().stream()
        .filter(record -> record.entry().getIndex() > index)
        .toList();
  }

  private static List<Object> describeExecution(AppliedEntry record) {
    LogEntry entry = record.entry();
    return List.of(record.disposition(), entry.getLogTimeMillis(), entry.getWallTimeMillis());
  }
}
