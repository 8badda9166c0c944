package io.sunlog.simulator.scenario;

import static io.sunlog.api.v1.SeatState.SEAT_STATE_SOLD;
import static io.sunlog.core.state.context.ProtocolEvent.ELECTION_STARTED;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.api.v1.Request;
import io.sunlog.core.model.disk.DiskRequest;
import io.sunlog.core.model.log.LogEntry;
import io.sunlog.core.model.log.Payload;
import io.sunlog.core.model.request.Outcome;
import io.sunlog.core.model.request.Request.Recover;
import io.sunlog.core.model.request.Request.Write;
import io.sunlog.inventory.InventoryFactory;
import io.sunlog.node.storage.Storage;
import io.sunlog.server.translation.RequestTranslator;
import io.sunlog.simulator.cluster.Call;
import io.sunlog.simulator.cluster.InventoryRequests;
import io.sunlog.simulator.cluster.SimulatedReplica;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The one survivor's log ends in an uncertain hold and its purchase, both of protocol 3. */
class RenumberedTailTest extends Scenario {
  private static final int SURVIVOR = VIRGINIA_2;
  private static final String BUYER = "ada";

  private boolean overridesMoveCommand = true;
  private String formerOrderId;

  @Test
  void saleGetsANewIdAndItsFormerIdNamesNothing() throws IOException {
    loseAllDisksButOne();
    var report = (Outcome.Completed) awaitOutcome(submitRecover(false));
    assertThat(new String(report.detail(), UTF_8)).contains("get new ids");

    awaitOk(submitRecover(true));

    assertThat(readSeat(LONDON_1, SEAT)).isEqualTo(SEAT_STATE_SOLD);
    long purchaseIndex =
        cluster.getAppliedEntries().stream()
            .filter(record -> record.entry().isClientCommand())
            .toList()
            .getLast()
            .entry()
            .getIndex();
    assertThat(awaitOk(submitRead(LONDON_1, SEAT)).getResponse().getSeat().getOrderId())
        .isEqualTo("o" + purchaseIndex)
        .isNotEqualTo(formerOrderId);
    Request.Builder refund = Request.newBuilder();
    refund.getRefundOrderBuilder().setEventId(EVENT_ID).setBuyer(BUYER).setOrderId(formerOrderId);
    assertThat(cluster.awaitCall(submitWrite(LONDON_1, refund.build())).getResponse().toString())
        .containsIgnoringCase("order_not_found");
  }

  /** With its former id, the purchase would find no hold. */
  @Test
  void recoveryIsRefusedUntilTheStateMachineOverridesMoveCommand() throws IOException {
    overridesMoveCommand = false;
    loseAllDisksButOne();

    int electionCount = getEvents(ELECTION_STARTED).size();
    Call request = submitRecover(true);
    cluster.awaitCondition(
        "an answer or an election",
        () -> request.isDone() || getEvents(ELECTION_STARTED).size() > electionCount);
    assertThat(getEvents(ELECTION_STARTED)).hasSize(electionCount);
    assertRefused(request, "must override moveCommand");

    overridesMoveCommand = true;
    getReplica(SURVIVOR).restartProcess();
    cluster.runFor(ofSeconds(5));
    awaitOk(submitRecover(true));
    assertThat(readSeat(LONDON_1, SEAT)).isEqualTo(SEAT_STATE_SOLD);
  }

  private Call submitRecover(boolean confirmed) {
    return cluster.submitRequest(LONDON_1, new Recover(confirmed));
  }

  private void loseAllDisksButOne() throws IOException {
    builder.setStateMachines(
        _ -> overridesMoveCommand ? new InventoryFactory() : UnmovableInventory.createFactory());
    startProcesses();
    network.rewriteMessages(Messages.truncateAppendsAt(Payload.ClusterVersion.class));
    int leader = awaitElection();
    assertThat(leader).isNotEqualTo(SURVIVOR);
    session = cluster.awaitSession(leader);
    cluster.runFor(ofSeconds(1));
    applyToReplicas(SimulatedReplica::killProcess, getAllReplicas());
    cluster.runFor(ofSeconds(1));
    network.releaseAllRules();
    appendEarlierReleasesTail();
    applyToReplicas(SimulatedReplica::wipeDisk, getReplicasExcept(SURVIVOR));
    applyToReplicas(SimulatedReplica::startProcess, getAllReplicas());
    cluster.runFor(ofSeconds(5));
  }

  /** No simulated leader writes protocol 3, so the entries go directly to the survivor's disk. */
  private void appendEarlierReleasesTail() throws IOException {
    LogEntry last = cluster.getAppliedEntries().getLast().entry();
    long term = last.getTerm() + 1;
    LegacyEpochs.editMetadata(cluster, SURVIVOR, metadata -> metadata.raiseTerm(term));
    Request.Builder purchase = Request.newBuilder();
    purchase
        .getPurchaseHoldBuilder()
        .setEventId(EVENT_ID)
        .setBuyer(BUYER)
        .setHoldId("h" + (last.getIndex() + 3));
    formerOrderId = "o" + (last.getIndex() + 4);
    List<LogEntry> tail = new ArrayList<>();
    for (Payload payload :
        List.of(
            new Payload.ClusterVersion(3, 1),
            createCommand(InventoryRequests.createEvent(EVENT_ID, 10)),
            createCommand(InventoryRequests.createHold(EVENT_ID, BUYER, SEAT, 600)),
            createCommand(purchase.build()))) {
      long index = last.getIndex() + 1 + tail.size();
      tail.add(LogEntry.create(index, term, last.getLogTimeMillis(), payload));
    }
    try (Storage storage = LegacyEpochs.openStorage(cluster, SURVIVOR)) {
      storage.execute(
          DiskRequest.Queue.LOG,
          List.of(new DiskRequest.Write(1, null, null, DiskRequest.Write.NO_TRUNCATION, tail)),
          _ -> {});
    }
  }

  private Payload createCommand(Request write) {
    RequestTranslator translator = new RequestTranslator("simulation");
    return ((Write) translator.translateRequest(session.assignSequence(write))).command();
  }
}
