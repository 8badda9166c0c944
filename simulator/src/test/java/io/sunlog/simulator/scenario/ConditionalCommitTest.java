package io.sunlog.simulator.scenario;

import static io.sunlog.api.v1.SeatState.SEAT_STATE_FREE;
import static io.sunlog.api.v1.SeatState.SEAT_STATE_SOLD;
import static io.sunlog.core.state.context.ProtocolEvent.ELECTION_WON;
import static io.sunlog.simulator.scenario.Messages.carriesEntry;
import static io.sunlog.simulator.scenario.Messages.hasType;
import static io.sunlog.simulator.scenario.Messages.isFrom;
import static io.sunlog.simulator.scenario.Messages.isTo;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.model.message.CommitOffer;
import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.message.Message.Append;
import io.sunlog.core.model.message.Message.AppendAccepted;
import io.sunlog.core.model.message.Message.Heartbeat;
import io.sunlog.core.model.message.Message.HeartbeatReply;
import io.sunlog.core.model.support.ReplicaSets;
import io.sunlog.core.tuning.ReadStrategy;
import io.sunlog.core.tuning.TuningPolicy;
import io.sunlog.simulator.cluster.Call;
import io.sunlog.simulator.cluster.Envelope;
import io.sunlog.simulator.cluster.SimulatedNetwork.Rule;
import io.sunlog.simulator.cluster.SimulatedReplica;
import io.sunlog.simulator.disk.MemoryFileSystem;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** tokyo-1 leads, tokyo-2 has the second copy, and a distant gateway's fsync is the third. */
class ConditionalCommitTest extends RollbackScenario {
  private static final int GATEWAY = VIRGINIA_1;
  private static final int[] NON_HOLDERS = getReplicasExcept(TOKYO_1, TOKYO_2, GATEWAY);

  @BeforeEach
  void useDefaultPolicy() {
    builder.setPolicy(TuningPolicy.AUTOMATIC);
  }

  @ParameterizedTest
  @CsvSource({"2,32", "3,225", "5,210", "7,148"})
  void distantWriteTakesOneRoundTripToTheLeader(int gateway, int roundTripMillis) {
    startCluster();

    assertThat(sellSeat(gateway, SEAT).getLatency()).isLessThan(ofMillis(roundTripMillis + 8));
    healAndCheckHistory();
  }

  @Test
  void leaderMakesNoOfferForItsOwnRegionsWrites() {
    startCluster();
    List<Envelope> offers = recordOffers();

    sellSeat(TOKYO_1, SEAT);
    sellSeat(TOKYO_2, SEAT + 1);

    assertThat(offers).isEmpty();
  }

  @ParameterizedTest(name = "leases instead of w=4: {0}")
  @ValueSource(booleans = {false, true})
  void leaderMakesNoOfferWithALargerQuorumOrLeases(boolean leases) {
    builder.setPolicy(leases ? TuningPolicy.AUTOMATIC_WITH_LEASES : TuningPolicy.AUTOMATIC);
    startCluster();
    changeReplicationQuorum(leases ? 3 : 4);
    List<Envelope> offers = recordOffers();

    sellSeat(GATEWAY, SEAT);

    assertThat(offers).isEmpty();
  }

  @Test
  void gatewayWithAHungDiskWaitsForTheLeadersCommit() {
    startCluster();
    getReplica(GATEWAY).hangDisk();

    assertThat(sellSeat(GATEWAY, SEAT).getLatency()).isBetween(ofMillis(180), ofMillis(195));
    healAndCheckHistory();
  }

  @Test
  void slowDiskOfTheDecidingFollowerDelaysNoRead() {
    startCluster();
    getReplica(SEOUL).slowDisk(ofMillis(100));
    startRecordLoad(GATEWAY, ofMillis(10), 100);
    cluster.runFor(ofSeconds(1));

    List<Call> reads = pollSeat(TOKYO_1);
    cluster.runFor(ofMillis(300));
    stopLoad();

    assertThat(reads).allMatch(read -> awaitOk(read).getLatency().toMillis() < 40);
  }

  @Test
  void leaderWithAHungDiskMakesNoOffer() {
    startCluster();
    List<Envelope> offers = recordOffers();
    getReplica(TOKYO_1).hangDisk();

    sellSeat(SEOUL, SEAT);

    assertThat(offers).isEmpty();
    healAndCheckHistory();
  }

  @Test
  void gatewayInALaterTermIgnoresTheOffer() {
    startCluster();
    long laterTerm = cluster.getStatus(GATEWAY).term() + 1;
    getReplica(GATEWAY).slowDisk(ofMillis(300));
    withholdEntriesFromNonHolders();
    List<Envelope> offers = recordOffers();
    Call order = submitOrder(GATEWAY, SEAT);
    cluster.awaitCondition("an offer", () -> !offers.isEmpty());
    cluster.runFor(ofMillis(80));

    network.dropMessages(isFrom(GATEWAY));
    network.dropMessages(isTo(GATEWAY).negate().and(isFrom(VIRGINIA_2)));
    network.rewriteMessagesFrom(
        ReplicaSets.of(VIRGINIA_2), _ -> new Message.CatchUpReply(laterTerm, 0));
    cluster.runFor(ofMillis(600));

    assertThat(cluster.getStatus(GATEWAY).term()).isEqualTo(laterTerm);
    assertThat(order.isDone()).isFalse();
  }

  @ParameterizedTest
  @EnumSource(names = {"LEADER", "QUORUM"})
  void readsSeeASaleThatTheLeaderHasNotCommitted(ReadStrategy strategy) {
    builder.setPolicy(
        new TuningPolicy(
            true, TuningPolicy.UNPINNED, TuningPolicy.UNPINNED, strategy, false, true));
    startCluster();
    Rule acknowledgements = sellSeatAheadOfTheLeader();

    List<Call> reads =
        List.of(submitRead(TOKYO_1, SEAT), submitRead(TOKYO_2, SEAT), submitRead(LONDON_1, SEAT));
    cluster.runFor(ofMillis(300));
    acknowledgements.releaseMessages();

    assertThat(reads).allMatch(read -> awaitSeatState(read) == SEAT_STATE_SOLD);
    healAndCheckHistory();
  }

  @Test
  void readOutlastsAnOfferThatALaterTermReplaces() {
    startCluster();
    network.dropMessages(
        isFrom(TOKYO_1, TOKYO_2)
            .and(isTo(getReplicasExcept(TOKYO_1, TOKYO_2)))
            .and(carriesEntry(_ -> true)));
    List<Envelope> offers = recordOffers();
    submitOrder(GATEWAY, SEAT + 1);
    cluster.awaitCondition("an offer", () -> !offers.isEmpty());
    Call read = submitRead(SEOUL, SEAT);
    cluster.runFor(ofMillis(100));
    assertThat(read.isDone()).isFalse();

    applyToReplicas(SimulatedReplica::killProcess, TOKYO_1, TOKYO_2);

    assertThat(awaitSeatState(read)).isEqualTo(SEAT_STATE_FREE);
    healAndCheckHistory();
  }

  @Test
  void leaderContinuesAfterAHeartbeatWithAHigherCommitIndex() {
    startCluster();
    Rule acknowledgements = sellSeatAheadOfTheLeader();

    cluster.runFor(ofMillis(250));

    assertThat(getReplica(TOKYO_1).getStopReason()).isNull();
    acknowledgements.releaseMessages();
    assertSaleSurvives();
    assertThat(getEvents(ELECTION_WON)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {TOKYO_1, TOKYO_2, GATEWAY})
  void saleSurvivesOnAnyOneOfItsHolders(int survivor) {
    startCluster();
    withholdEntriesFromNonHolders();
    sellSeatAheadOfTheLeader();
    for (int holder : new int[] {TOKYO_1, TOKYO_2, GATEWAY}) {
      if (holder != survivor) {
        getReplica(holder).wipeDisk();
      }
    }
    getReplica(survivor).losePower();
    network.releaseAllRules();
    getReplica(survivor).startProcess();

    assertSaleSurvives();
  }

  @Test
  void saleSurvivesAHandoffBeforeTheLeadersCommit() {
    startCluster();
    Rule acknowledgements = sellSeatAheadOfTheLeader();

    getReplica(TOKYO_1).startDrain();
    cluster.runFor(ofMillis(100));
    Call read = submitRead(TOKYO_2, SEAT);
    cluster.runFor(ofMillis(100));
    acknowledgements.releaseMessages();

    assertThat(awaitSeatState(read)).isEqualTo(SEAT_STATE_SOLD);
    getReplica(TOKYO_1).restartProcess();
    assertSaleSurvives();
  }

  /** The leader's own commit position stays behind, so its witnesses confirm nothing new. */
  @Test
  void gatewaysCommitsEndOneSecondAfterItsLastWitnessedHeartbeat() {
    useShortLinks();
    startCluster();
    withholdEntriesFromNonHolders();
    network.dropMessages(isTo(GATEWAY).and(isFrom(NON_HOLDERS)).and(hasType(HeartbeatReply.class)));
    cluster.runFor(ofMillis(500));
    Rule acknowledgements = sellSeatAheadOfTheLeader();
    acknowledgements.releaseMessages();
    cluster.runFor(ofMillis(550));

    acknowledgements = holdThirdAcknowledgements();
    Call order = submitOrder(GATEWAY, SEAT + 1);
    cluster.runFor(ofMillis(200));

    assertThat(order.isDone()).isFalse();
    acknowledgements.releaseMessages();
    awaitOk(order);
    healAndCheckHistory();
  }

  /** The gateway answers the rolled-back disk of tokyo-2 before it receives the offered entry. */
  @ParameterizedTest(name = "a heartbeat of the earlier start arrives late: {0}")
  @ValueSource(booleans = {false, true})
  void gatewayDoesNotCountTheFsyncOfAFollowersEarlierStart(boolean delaysHeartbeat) {
    useShortLinks();
    startCluster();
    boolean[] restarted = {false};
    Rule earlierHeartbeats =
        network.holdMessages(
            isFrom(TOKYO_2)
                .and(isTo(GATEWAY))
                .and(hasType(Heartbeat.class))
                .and(_ -> !restarted[0]));
    cluster.runFor(ofMillis(110));
    MemoryFileSystem backup = getReplica(TOKYO_2).copyDisk();
    withholdEntriesFromNonHolders();
    holdThirdAcknowledgements();
    List<Envelope> offers = recordOffers();
    Rule appends = network.holdMessages(isTo(GATEWAY).and(hasType(Append.class)));
    Call order = submitOrder(GATEWAY, SEAT);
    cluster.awaitCondition("an offer", () -> !offers.isEmpty());
    network.cutLink(TOKYO_1, TOKYO_2);
    getReplica(TOKYO_2).rollBackDisk(backup);
    restarted[0] = true;
    getReplica(TOKYO_2).startProcess();
    cluster.runFor(ofMillis(150));
    network.cutOneWay(TOKYO_2, GATEWAY);

    if (delaysHeartbeat) {
      network.healLink(TOKYO_2, GATEWAY);
      getReplica(TOKYO_2).pauseProcess();
      earlierHeartbeats.releaseMessages();
      cluster.runFor(ofMillis(20));
    }
    Rule withdrawals = holdAppendsAfterTheOffer();
    appends.releaseMessages();
    cluster.runFor(ofMillis(100));

    assertThat(cluster.getStatus(GATEWAY).lastIndex())
        .isEqualTo(cluster.getStatus(TOKYO_1).lastIndex());
    assertThat(order.isDone()).as("acknowledged with 2 copies").isFalse();
    withdrawals.releaseMessages();
    cluster.runFor(ofMillis(100));
    assertThat(order.isDone()).as("acknowledged with 2 copies after the withdrawal").isFalse();
    healAndCheckHistory();
  }

  @ParameterizedTest
  @ValueSource(ints = {TOKYO_2, GATEWAY})
  void leaderBindsARolledBackHolderToTheOfferedEntries(int holder) {
    useShortLinks();
    startCluster();
    MemoryFileSystem backup = getReplica(holder).copyDisk();
    withholdEntriesFromNonHolders();
    sellSeatAheadOfTheLeader();
    long saleIndex = cluster.getStatus(GATEWAY).commitIndex();
    getReplica(holder == GATEWAY ? TOKYO_2 : GATEWAY).killProcess();
    getReplica(holder).rollBackDisk(backup);
    List<Envelope> replies =
        recordMessages(isFrom(TOKYO_1).and(isTo(holder)).and(hasType(HeartbeatReply.class)));

    getReplica(holder).startProcess();
    cluster.awaitCondition("the leader's report", () -> !replies.isEmpty());

    assertThat(((HeartbeatReply) replies.getFirst().message()).disk().lastPosition().index())
        .isEqualTo(saleIndex);
    assertSaleSurvives();
  }

  @ParameterizedTest(name = "the snapshot has the entry: {0}")
  @ValueSource(booleans = {false, true})
  void revertedLeaderThatHasForgottenItsOfferAnswersNoStaleRead(boolean snapshotHasEntry) {
    // Equal seeds give equal runs, so a first cluster that stops early holds the snapshot.
    startSale(snapshotHasEntry);
    SimulatedReplica snapshot = getReplica(TOKYO_1);
    Call order = startSale(snapshotHasEntry);
    network.releaseAllRules();
    holdThirdAcknowledgements();
    awaitOk(order);
    cluster.awaitCondition("an idle disk", getReplica(TOKYO_1)::isDiskIdle);
    getReplica(TOKYO_1).revertMachine(snapshot, false);
    network.dropMessages(isFrom(GATEWAY));
    network.reopenStreams(TOKYO_1);
    getReplica(TOKYO_1).expectFailure();

    List<Call> reads = pollSeat(TOKYO_1);
    cluster.runFor(ofSeconds(1));
    stopLoad();

    assertThat(reads.stream().filter(Call::isOk))
        .allMatch(read -> read.getResponse().getSeat().getState() == SEAT_STATE_SOLD);
    assertThat(getReplica(TOKYO_1).getStopReason()).contains("reverted with its memory");
    assertSaleSurvives();
  }

  private Call startSale(boolean awaitsEntry) {
    startCluster();
    network.holdMessages(hasType(AppendAccepted.class));
    long lastIndex = cluster.getStatus(TOKYO_1).lastIndex();
    Call order = submitOrder(GATEWAY, SEAT);
    cluster.runFor(ofMillis(awaitsEntry ? 80 : 10));
    cluster.awaitCondition("an idle disk", getReplica(TOKYO_1)::isDiskIdle);
    assertThat(cluster.getStatus(TOKYO_1).lastIndex() > lastIndex).isEqualTo(awaitsEntry);
    return order;
  }

  private List<Envelope> recordOffers() {
    return recordMessages(
        hasType(Append.class, append -> !append.offer().equals(CommitOffer.NONE)));
  }

  /**
   * The leader withdraws an offer whose follower is silent, which would hide the gateway's rule.
   */
  private Rule holdAppendsAfterTheOffer() {
    boolean[] offered = {false};
    return network.holdMessages(
        isTo(GATEWAY)
            .and(
                hasType(
                    Append.class,
                    append -> {
                      boolean hasOffer = !append.offer().equals(CommitOffer.NONE);
                      offered[0] |= hasOffer;
                      return offered[0] && !hasOffer;
                    })));
  }

  private Rule holdThirdAcknowledgements() {
    return network.holdMessages(isFrom(TOKYO_2).negate().and(hasType(AppendAccepted.class)));
  }

  /** Returns the rule that keeps tokyo-1 from committing the sale. */
  private Rule sellSeatAheadOfTheLeader() {
    Rule acknowledgements = holdThirdAcknowledgements();
    Call sale = sellSeat(GATEWAY, SEAT);
    assertThat(cluster.getStatus(TOKYO_1).commitIndex()).isLessThan(sale.getResponse().getIndex());
    return acknowledgements;
  }

  private void withholdEntriesFromNonHolders() {
    network.dropMessages(isTo(NON_HOLDERS).and(carriesEntry(_ -> true)));
  }
}
