package io.sunlog.simulator.scenario;

import static io.sunlog.core.state.context.ProtocolEvent.ELECTION_STARTED;
import static io.sunlog.core.state.context.ProtocolEvent.ELECTION_WON;
import static io.sunlog.core.state.context.ProtocolEvent.INDEX_RANGE_STARTED;
import static io.sunlog.simulator.scenario.Messages.carriesEntry;
import static io.sunlog.simulator.scenario.Messages.isTo;
import static io.sunlog.simulator.scenario.Messages.offers;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.model.log.AppliedEntry;
import io.sunlog.core.model.log.Payload;
import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.message.TransferObject.SnapshotFile;
import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.model.request.Outcome;
import io.sunlog.core.model.request.Request;
import io.sunlog.core.model.request.Request.Recover;
import io.sunlog.core.tuning.ReadStrategy;
import io.sunlog.simulator.cluster.Call;
import io.sunlog.simulator.cluster.ClientSession;
import io.sunlog.simulator.cluster.FeedCheck;
import io.sunlog.simulator.cluster.InventoryRequests;
import io.sunlog.simulator.cluster.SimulatedReplica;
import io.sunlog.simulator.disk.MemoryFileSystem;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Recoveries that are interrupted, repeated or delayed. */
class InterruptedRecoveryTest extends Scenario {
  private static final int[] LOST_REPLICAS = {TOKYO_1, TOKYO_2, SEOUL};

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 18, 20, 24, 28})
  void winnerLosesPowerAtDiskOperation(int operationCount) {
    startCluster();
    long lostIndex = loseSale(TOKYO_1, LOST_REPLICAS);
    cluster.submitRequest(LONDON_1, new Recover(true));
    SimulatedReplica winner = getReplica(awaitElection());

    winner.crashDuringDiskOperation(operationCount, true);
    cluster.awaitCondition("the crash", () -> !winner.isRunning());
    winner.startProcess();
    cluster.runFor(ofSeconds(8));
    if (cluster.findLeader() == Membership.NO_REPLICA) {
      awaitOk(cluster.submitRequest(LONDON_1, new Recover(true)));
    }

    long saleIndex = sellSeat(LONDON_1, SEAT).getResponse().getIndex();
    assertThat(saleIndex).isGreaterThan(lostIndex);
    healAndCheckHistory();
    FeedCheck.checkFeeds(cluster, saleIndex);
  }

  @Test
  void secondRecoveryAvoidsTheLostRange() {
    startCluster();
    loseSale(TOKYO_1, LOST_REPLICAS);
    cluster.submitRequest(LONDON_1, new Recover(true));
    int winner = awaitElection();
    int[] holders = {winner, TOKYO_1, TOKYO_2};
    network.dropMessages(isTo(getReplicasExcept(holders)).and(offers(SnapshotFile.class)));
    pollUntil("the winner to be ready", () -> cluster.getStatus(winner).ready());
    long lostIndex = loseSale(winner, holders);

    awaitOk(cluster.submitRequest(LONDON_1, new Recover(true)));

    assertThat(cluster.getAppliedEntries().stream().map(AppliedEntry::entry))
        .filteredOn(entry -> entry.decodePayload() instanceof Payload.Recovery)
        .singleElement()
        .matches(entry -> Math.abs(entry.getIndex() - lostIndex) > 1_000_000);
    healAndCheckHistory();
  }

  @Test
  void directoryWithLaterTermThanTheRecoveryIsFenced() {
    startCluster();
    sellSeat(TOKYO_1, SEAT + 1);
    cluster.runFor(ofMillis(500));
    int[] holders = getReplicasExcept(VIRGINIA_1, VIRGINIA_2);
    network.isolateReplicas(holders);
    // This stands for more elections than the terms that a recovery skips.
    long laterTerm = 1_000_000;
    network.rewriteMessages(
        message ->
            message instanceof Message.AppendAccepted
                ? new Message.CatchUpReply(laterTerm, 0)
                : message);
    pollUntil("a much later term", () -> cluster.getStatus(TOKYO_1).term() > laterTerm + 5);
    MemoryFileSystem oldDirectory = getReplica(TOKYO_1).copyDisk();
    long oldTerm =
        cluster.getStatus(TOKYO_1).peers().get(TOKYO_1).heartbeat().lastPosition().term();
    replaceDisks(holders);

    awaitOk(cluster.submitRequest(LONDON_1, new Recover(true)));
    cluster.awaitReady();
    assertThat(cluster.getStatus(LONDON_1).term()).isLessThanOrEqualTo(oldTerm);

    getReplica(TOKYO_1).rollBackDisk(oldDirectory);
    getReplica(TOKYO_1).expectFailure();
    getReplica(TOKYO_1).startProcess();
    cluster.runFor(ofSeconds(2));

    assertThat(getReplica(TOKYO_1).isRunning()).isFalse();
    assertThat(getReplica(TOKYO_1).getStopReason()).contains("fenced");
    getReplica(TOKYO_1).wipeDisk();
    healAndCheckHistory();
  }

  @Test
  void gatewaysThatAreFullOfWritesAdmitTheRecovery() {
    builder.setLimits(SmallLimits.LIMITS);
    startCluster();
    replaceDisks(LOST_REPLICAS);
    for (int count = 0; count < REPLICA_COUNT * SmallLimits.PENDING_REQUESTS; count++) {
      submitWrite(count % REPLICA_COUNT, InventoryRequests.appendRecord(1));
    }

    awaitOk(cluster.submitRequest(LONDON_1, new Recover(true)));
  }

  @Test
  void lostWriteOfSurvivingSessionDoesNotRunAgain() {
    startCluster();
    io.sunlog.api.v1.Request order = createOrder(SEAT + 1);
    network.isolateReplicas(LOST_REPLICAS);
    awaitOk(cluster.submitRequest(TOKYO_1, order));
    replaceDisks(LOST_REPLICAS);

    awaitOk(cluster.submitRequest(LONDON_1, new Recover(true)));

    assertThat(awaitOutcome(cluster.submitRequest(LONDON_1, order)))
        .isInstanceOf(Outcome.SessionExpired.class);
    healAndCheckHistory();
  }

  @Test
  void resentConfirmationSucceedsAndStartsNoSecondRecovery() {
    startCluster();
    replaceDisks(LOST_REPLICAS);
    Request recovery = prepareRecovery(LONDON_1, new Recover(true));
    awaitOk(cluster.submitRequest(LONDON_1, recovery));
    cluster.runFor(ofSeconds(8));
    awaitOk(cluster.submitRequest(SEOUL, recovery));
    replaceDisks(getReplicasExcept(getReporters(ELECTION_WON).getFirst()));

    assertThat(awaitOutcome(cluster.submitRequest(LONDON_1, recovery)))
        .isInstanceOf(Outcome.Unknown.class);

    assertThat(getEvents(ELECTION_STARTED)).hasSize(1);
  }

  @Test
  void entryThatOnlyTheWinnerHoldsIsNotReadBeforeItIsReplicated() {
    pinReadStrategy(ReadStrategy.QUORUM);
    startCluster();
    changeReplicationQuorum(7);
    network.dropMessages(isTo(getReplicasExcept(LONDON_1)).and(carriesEntry(_ -> true)));
    Call order = submitOrder(LONDON_1, SEAT);
    cluster.runFor(ofMillis(300));
    applyToReplicas(SimulatedReplica::wipeDisk, LOST_REPLICAS);
    applyToReplicas(SimulatedReplica::startProcess, LOST_REPLICAS);
    cluster.runFor(ofMillis(1500));
    network.dropMessages(offers(SnapshotFile.class));
    cluster.submitRequest(LONDON_1, new Recover(true));
    cluster.awaitEvent(INDEX_RANGE_STARTED);

    assertNoReadIsAnswered(LONDON_1);
    assertThat(order.isOk()).isFalse();
    healCluster();
    assertThat(readSeat(VIRGINIA_1, SEAT)).isEqualTo(io.sunlog.api.v1.SeatState.SEAT_STATE_SOLD);
  }

  /** Sells {@link #SEAT} on {@code holders} alone, replaces their disks, and returns its index. */
  private long loseSale(int leader, int... holders) {
    network.isolateReplicas(holders);
    ClientSession buyer = cluster.awaitSession(leader);
    for (int count = 0; count < 5; count++) {
      cluster.submitRequest(leader, buyer.assignSequence(InventoryRequests.appendRecord(1)));
    }
    Call sale =
        awaitOk(
            cluster.submitRequest(
                leader,
                buyer.assignSequence(InventoryRequests.createOrder(EVENT_ID, "ana", SEAT))));
    replaceDisks(holders);
    return sale.getResponse().getIndex();
  }

  private void replaceDisks(int... replicas) {
    cluster.acceptRecoveryLoss();
    applyToReplicas(SimulatedReplica::wipeDisk, replicas);
    cluster.runFor(ofSeconds(1));
    network.healAllLinks();
    network.releaseAllRules();
    applyToReplicas(SimulatedReplica::startProcess, replicas);
    cluster.runFor(ofSeconds(5));
  }
}
