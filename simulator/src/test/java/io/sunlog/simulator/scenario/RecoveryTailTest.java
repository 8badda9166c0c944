package io.sunlog.simulator.scenario;

import static io.sunlog.api.v1.SeatState.SEAT_STATE_SOLD;
import static io.sunlog.simulator.scenario.Messages.isTo;
import static io.sunlog.simulator.scenario.Messages.revealsCommitOf;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.api.v1.Request;
import io.sunlog.core.model.log.IndexRanges;
import io.sunlog.core.model.log.Payload;
import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.request.Outcome;
import io.sunlog.core.model.request.Request.Recover;
import io.sunlog.simulator.cluster.Call;
import io.sunlog.simulator.cluster.InventoryRequests;
import io.sunlog.simulator.cluster.SimulatedReplica;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a recovery does with the entries after the survivors' commit index. */
class RecoveryTailTest extends Scenario {
  private static final int FIRST_TAIL_SEAT = 500;

  private Call sale;

  @Test
  void deposedLeadersTailDoesNotTakeTheIndexesOfLostSales() {
    startCluster();
    long commitIndex = cluster.getStatus(TOKYO_1).commitIndex();
    network.isolateReplicas(TOKYO_1, TOKYO_2);
    for (int offset = 0; offset < 20; offset++) {
      submitOrder(TOKYO_1, FIRST_TAIL_SEAT + offset);
    }
    cluster.runFor(ofSeconds(6));
    Request lostOrder = createOrder(SEAT);
    Call lostSale = awaitOk(cluster.submitRequest(LONDON_1, lostOrder));
    assertThat(lostSale.getResponse().getIndex())
        .isGreaterThan(cluster.getStatus(TOKYO_1).lastIndex());
    cluster.acceptRecoveryLoss();
    replaceDisks(getReplicasExcept(TOKYO_1, TOKYO_2));

    Outcome report = awaitOutcome(cluster.submitRequest(LONDON_1, new Recover(false)));

    assertThat(new String(((Outcome.Completed) report).detail(), StandardCharsets.UTF_8))
        .contains("entries %d to %d are uncertain".formatted(commitIndex + 1, commitIndex + 20));
    awaitOk(cluster.submitRequest(LONDON_1, new Recover(true)));
    assertThat(findRecovery()).isEqualTo(new Payload.Recovery(commitIndex, 20));
    assertThat(
            cluster
                .awaitCall(submitRefund(LONDON_1, lostOrder, lostSale))
                .getResponse()
                .getReason())
        .isEqualTo("order_not_found");
    for (int offset = 0; offset < 20; offset++) {
      assertThat(readSeat(TOKYO_1, FIRST_TAIL_SEAT + offset)).isEqualTo(SEAT_STATE_SOLD);
    }
    healAndCheckHistory();
  }

  @Test
  void dryRunDoesNotDescribeAnEmptyDiskIfItsGatewayMissesTheSurvivor() {
    startCluster();
    sale = sellSeat(TOKYO_1, SEAT);
    cluster.runFor(ofSeconds(2));
    replaceDisks(getReplicasExcept(SEOUL));
    network.cutLink(VIRGINIA_2, SEOUL);
    cluster.runFor(ofSeconds(4));

    Outcome report = awaitOutcome(cluster.submitRequest(VIRGINIA_2, new Recover(false)));

    assertThat(report).isInstanceOf(Outcome.Refused.class).asString().contains("seoul-1");
    network.healAllLinks();
    cluster.runFor(ofSeconds(2));
    awaitOk(cluster.submitRequest(VIRGINIA_2, new Recover(true)));
    assertSaleKeepsItsId();
  }

  @Test
  void tailThatThreeSurvivorsHoldIsKeptAfterFailedElection() {
    sellSeatWithoutAnnouncingTheCommitTo(getAllReplicas());
    replaceDisks(TOKYO_1, TOKYO_2, SEOUL);
    assertThat(cluster.getStatus(LONDON_1).term()).isEqualTo(2);

    awaitOk(cluster.submitRequest(LONDON_1, new Recover(true)));

    assertSaleKeepsItsId();
  }

  @Test
  void sixSurvivorsWithoutWatermarksKeepTheSaleThatOneHolds() {
    startCluster();
    cluster.runFor(ofSeconds(2));
    network.isolateReplicas(TOKYO_1, TOKYO_2, SEOUL);
    sale = sellSeat(TOKYO_1, SEAT);
    applyToReplicas(SimulatedReplica::losePower, getAllReplicas());
    replaceDisks(TOKYO_1, TOKYO_2, VIRGINIA_2);
    applyToReplicas(
        SimulatedReplica::startProcess, getReplicasExcept(TOKYO_1, TOKYO_2, VIRGINIA_2));
    cluster.runFor(ofSeconds(10));

    awaitOk(cluster.submitRequest(SEOUL, new Recover(true)));

    assertSaleKeepsItsId();
  }

  @Test
  void tailIsKeptAfterTheWinnersOwnFailedElection() {
    sellSeatWithoutAnnouncingTheCommitTo(getAllReplicas());
    replaceDisks(TOKYO_1, TOKYO_2, SEOUL);
    network.dropMessages(
        envelope -> envelope.message() instanceof Message.VoteReply reply && !reply.preVote());
    awaitOutcome(cluster.submitRequest(LONDON_1, new Recover(true)));
    cluster.runFor(ofSeconds(5));

    network.releaseAllRules();

    cluster.awaitReady();
    assertSaleKeepsItsId();
  }

  @Test
  void entryThatOnlyAnotherSurvivorKnowsAsCommittedIsKept() {
    sellSeatWithoutAnnouncingTheCommitTo(TOKYO_2);
    replaceDisks(getReplicasExcept(TOKYO_2, LONDON_1));

    awaitOk(cluster.submitRequest(LONDON_1, new Recover(true)));

    assertThat(cluster.findLeader()).isEqualTo(TOKYO_2);
    assertSaleKeepsItsId();
  }

  /** The metadata is saved once a second, so it lacks the last sale for one of the sale counts. */
  @ParameterizedTest
  @CsvSource({"true, 10", "true, 14", "false, 10", "false, 14"})
  void onlySurvivorKeepsTheSalesFromJustBeforeItsKill(boolean isLeader, int saleCount) {
    int survivor = isLeader ? TOKYO_1 : TOKYO_2;
    long lastIndex = sellSeats(saleCount);
    cluster.runFor(ofMillis(50));
    assertThat(cluster.getStatus(survivor).commitIndex()).isEqualTo(lastIndex);
    applyToReplicas(SimulatedReplica::killProcess, getAllReplicas());

    assertRecoveryKeepsIndex(survivor, lastIndex);
  }

  @ParameterizedTest
  @ValueSource(ints = {10, 12, 14, 16})
  void onlySurvivorKeepsTheSalesFromBeforeItsLastMaintenanceAfterPowerLoss(int saleCount) {
    builder.setMaintenanceInterval(ofMillis(100));
    long lastIndex = sellSeats(saleCount);
    cluster.runFor(ofMillis(110));
    applyToReplicas(SimulatedReplica::losePower, getAllReplicas());

    assertRecoveryKeepsIndex(TOKYO_1, lastIndex);
  }

  /** The survivor's disk would be the same if a later leader had replaced the sale. */
  @Test
  void onlySurvivorKeepsTheSaleWhoseCommitItNeverLearned() {
    sellSeatWithoutAnnouncingTheCommitTo(TOKYO_2);
    long saleIndex = cluster.getStatus(TOKYO_1).commitIndex();
    applyToReplicas(SimulatedReplica::killProcess, getAllReplicas());

    recoverFrom(TOKYO_2);

    assertThat(findRecovery()).isEqualTo(new Payload.Recovery(saleIndex - 1, 1));
    assertThat(readSeat(TOKYO_1, SEAT)).isEqualTo(SEAT_STATE_SOLD);
    healAndCheckHistory();
  }

  @Test
  void tailThatExceedsTheLogCacheIsMoved() {
    builder.setLimits(SmallLimits.LIMITS);
    startCluster();
    network.isolateReplicas(TOKYO_1, TOKYO_2);
    for (int count = 0; count < 8; count++) {
      submitWrite(TOKYO_1, InventoryRequests.appendRecord(SmallLimits.LIMITS.logCacheBytes() / 4));
    }
    cluster.runFor(ofSeconds(6));

    recoverFrom(TOKYO_1);

    assertThat(cluster.getAppliedEntries())
        .filteredOn(record -> record.entry().getIndex() > IndexRanges.MIN_START_INDEX)
        .filteredOn(record -> record.entry().isClientCommand())
        .hasSize(8);
    healAndCheckHistory();
  }

  @Test
  void emptyDisksThatDeposedLeaderHasFilledDoNotConfirmItsTail() {
    useShortLinks();
    startCluster();
    long commitIndex = cluster.getStatus(TOKYO_1).commitIndex();
    network.isolateReplicas(TOKYO_1);
    for (int offset = 0; offset < 20; offset++) {
      submitOrder(TOKYO_1, FIRST_TAIL_SEAT + offset);
    }
    sellSeat(awaitElection(), SEAT);
    cluster.acceptRecoveryLoss();
    applyToReplicas(SimulatedReplica::wipeDisk, getReplicasExcept(TOKYO_1));
    cluster.runFor(ofMillis(50));
    network.healAllLinks();
    applyToReplicas(SimulatedReplica::startProcess, getAllReplicas());
    cluster.runFor(ofSeconds(5));
    assertThat(cluster.getStatus(SEOUL).lastIndex())
        .isEqualTo(cluster.getStatus(TOKYO_1).lastIndex());

    awaitOk(cluster.submitRequest(LONDON_1, new Recover(true)));

    assertThat(findRecovery().lastKeptIndex()).isEqualTo(commitIndex);
  }

  @Test
  void tailIsKeptIfTheWinnerCrashesAndTheRecoveryIsRepeated() {
    sellSeatWithoutAnnouncingTheCommitTo(getAllReplicas());
    replaceDisks(TOKYO_1, TOKYO_2, SEOUL);
    cluster.submitRequest(LONDON_1, new Recover(true));
    getReplica(awaitElection()).restartProcess();
    cluster.runFor(ofSeconds(8));

    awaitOk(cluster.submitRequest(LONDON_1, new Recover(true)));

    assertSaleKeepsItsId();
  }

  /** A copy that lacks a write is flagged by its peers' marks, and a current one is verified. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void copyOfVotersDiskDoesNotExcludeLaterLeader(boolean lacksWrite) {
    startCluster();
    var copy = getReplica(SEOUL).copyDisk();
    if (lacksWrite) {
      sellSeat(TOKYO_1, SEAT + 1);
    }
    network.isolateReplicas(TOKYO_1, TOKYO_2);
    for (int offset = 0; offset < 20; offset++) {
      submitOrder(TOKYO_1, FIRST_TAIL_SEAT + offset);
    }
    cluster.runFor(ofSeconds(6));
    sellSeat(LONDON_1, SEAT);
    cluster.acceptRecoveryLoss();
    getReplica(SEOUL).restoreFiles(copy);
    replaceDisks(getReplicasExcept(TOKYO_1, TOKYO_2, SEOUL));
    getReplica(SEOUL).startProcess();
    cluster.runFor(ofSeconds(5));

    awaitOk(cluster.submitRequest(LONDON_1, new Recover(true)));

    assertThat(findRecovery().movedCount()).isEqualTo(20);
  }

  @Test
  void startWithoutSnapshotDoesNotMakeRecoveryDiscardCommittedSales() throws IOException {
    builder.setLimits(SmallLimits.LIMITS);
    startCluster();
    for (int count = 0; count < 50; count++) {
      awaitOk(submitWrite(TOKYO_1, InventoryRequests.appendRecord(8 << 10)));
    }
    cluster.runFor(ofSeconds(3));
    long saleIndex = sellSeat(TOKYO_1, SEAT).getResponse().getIndex();
    cluster.runFor(ofSeconds(3));
    String manifest = "snapshot-%019d".formatted(cluster.getStatus(LONDON_1).snapshotIndex());
    applyToReplicas(SimulatedReplica::killProcess, getAllReplicas());
    SimulatedReplica survivor = getReplica(LONDON_1);
    // This only tells the monitors that the files change.
    survivor.corruptDisk(_ -> {});
    survivor.getFileSystem().renameFile(manifest, "moved");
    survivor.startProcess();
    cluster.runFor(ofSeconds(2));
    survivor.killProcess();
    survivor.getFileSystem().renameFile("moved", manifest);
    survivor.startProcess();
    replaceDisks(getReplicasExcept(LONDON_1));

    Outcome report = awaitOutcome(cluster.submitRequest(LONDON_1, new Recover(false)));

    assertThat(new String(((Outcome.Completed) report).detail(), StandardCharsets.UTF_8))
        .contains("ends at index " + saleIndex + ".")
        .doesNotContain("uncertain");
  }

  /** Returns the index of the last sale. */
  private long sellSeats(int saleCount) {
    startCluster();
    long lastIndex = 0;
    for (int offset = 0; offset < saleCount; offset++) {
      cluster.runFor(ofMillis(100));
      lastIndex = sellSeat(TOKYO_1, SEAT + offset).getResponse().getIndex();
    }
    return lastIndex;
  }

  private void assertSaleKeepsItsId() {
    assertThat(awaitOk(submitRead(TOKYO_1, SEAT)).getResponse().getSeat().getOrderId())
        .isEqualTo(sale.getResponse().getOrderResult().getOrderId());
  }

  private void assertRecoveryKeepsIndex(int survivor, long index) {
    recoverFrom(survivor);

    assertThat(findRecovery()).isEqualTo(new Payload.Recovery(index, 0));
  }

  private void recoverFrom(int survivor) {
    cluster.acceptRecoveryLoss();
    replaceDisks(getReplicasExcept(survivor));
    getReplica(survivor).startProcess();
    cluster.runFor(ofSeconds(5));
    awaitOk(cluster.submitRequest(LONDON_1, new Recover(true)));
  }

  private Payload.Recovery findRecovery() {
    var recoveries =
        cluster.getAppliedEntries().stream()
            .map(record -> record.entry().decodePayload())
            .filter(Payload.Recovery.class::isInstance)
            .toList();
    assertThat(recoveries).hasSize(1);
    return (Payload.Recovery) recoveries.getFirst();
  }

  private void sellSeatWithoutAnnouncingTheCommitTo(int... replicas) {
    startCluster();
    network.dropMessages(
        isTo(replicas).and(revealsCommitOf(cluster.getStatus(TOKYO_1).lastIndex() + 1)));
    sale = sellSeat(TOKYO_1, SEAT);
    cluster.runFor(ofMillis(240));
  }

  private void replaceDisks(int... replicas) {
    applyToReplicas(SimulatedReplica::wipeDisk, replicas);
    cluster.runFor(ofSeconds(1));
    network.healAllLinks();
    network.releaseAllRules();
    applyToReplicas(SimulatedReplica::startProcess, replicas);
    cluster.runFor(ofSeconds(5));
  }
}
