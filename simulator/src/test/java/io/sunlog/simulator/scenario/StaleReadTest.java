package io.sunlog.simulator.scenario;

import static io.sunlog.api.v1.SeatState.SEAT_STATE_FREE;
import static io.sunlog.api.v1.SeatState.SEAT_STATE_SOLD;
import static io.sunlog.core.state.context.ProtocolEvent.ELECTION_WON;
import static io.sunlog.simulator.scenario.Messages.announcesCommitOf;
import static io.sunlog.simulator.scenario.Messages.carriesEntry;
import static io.sunlog.simulator.scenario.Messages.crossesBoundaryOf;
import static io.sunlog.simulator.scenario.Messages.hasType;
import static io.sunlog.simulator.scenario.Messages.isFrom;
import static io.sunlog.simulator.scenario.Messages.isTo;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.function.Predicate.not;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.api.v1.Request;
import io.sunlog.core.model.log.LogEntry;
import io.sunlog.core.model.message.Message.Append;
import io.sunlog.core.model.message.Message.AppendAccepted;
import io.sunlog.core.model.message.Message.ProbeReply;
import io.sunlog.core.model.message.Message.ReadProbe;
import io.sunlog.core.state.ReplicaStatus.Role;
import io.sunlog.core.tuning.ReadStrategy;
import io.sunlog.simulator.cluster.Call;
import io.sunlog.simulator.cluster.Envelope;
import io.sunlog.simulator.cluster.SimulatedNetwork;
import io.sunlog.simulator.cluster.SimulatedNetwork.Rule;
import io.sunlog.simulator.cluster.SimulatedReplica;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class StaleReadTest extends Scenario {
  @ParameterizedTest
  @EnumSource(names = {"LEADER", "LEASE", "QUORUM"})
  void lateProbeRepliesDoNotConfirmLaterReads(ReadStrategy strategy) {
    pinReadStrategy(strategy);
    startCluster();
    Rule replies = network.holdMessages(hasType(ProbeReply.class));
    submitRead(TOKYO_1, SEAT);
    submitRead(TOKYO_2, SEAT);
    cluster.runFor(ofMillis(500));
    applyToReplicas(SimulatedReplica::pauseProcess, TOKYO_1, TOKYO_2);
    network.dropMessages(isTo(TOKYO_1, TOKYO_2).and(hasType(Append.class)));
    sellSeat(VIRGINIA_1, SEAT);

    List<Call> reads = List.of(submitRead(TOKYO_1, SEAT), submitRead(TOKYO_2, SEAT));
    applyToReplicas(SimulatedReplica::resumeProcess, TOKYO_1, TOKYO_2);
    replies.releaseMessages();

    assertThat(replies.getMatchCount()).isGreaterThan(REPLICA_COUNT);
    assertThat(getEvents(ELECTION_WON)).isNotEmpty();
    assertThat(reads).map(this::awaitSeatState).containsOnly(SEAT_STATE_SOLD);
    healAndCheckHistory();
  }

  @Test
  void leadersReplyToEarlierRoundDoesNotServeLaterRead() {
    pinReadStrategy(ReadStrategy.LEADER);
    startCluster();
    Rule replies = network.holdMessages(isTo(LONDON_1).and(hasType(ProbeReply.class)));
    submitRead(LONDON_1, SEAT);
    cluster.runFor(ofMillis(150));
    sellSeat(TOKYO_1, SEAT);

    // The sale has not yet reached London.
    Call read = submitRead(LONDON_1, SEAT);
    replies.releaseMessages();

    assertThat(replies.getMatchCount()).isPositive();
    assertThat(awaitSeatState(read)).isEqualTo(SEAT_STATE_SOLD);
    healAndCheckHistory();
  }

  @Test
  void deposedLeaderAnswersNoReadOnDuplicateOrLaterTermReplies() {
    useShortLinks();
    pinReadStrategy(ReadStrategy.LEADER);
    startCluster();
    network.setNoise(new SimulatedNetwork.Noise(0, 1, 0, ofMillis(1)));
    Predicate<Envelope> isProbe = hasType(ReadProbe.class).or(hasType(ProbeReply.class));
    Rule partition = network.dropMessages(crossesBoundaryOf(TOKYO_1, TOKYO_2).and(not(isProbe)));
    sellSeat(VIRGINIA_1, SEAT);

    Call read = submitRead(TOKYO_1, SEAT);
    cluster.runFor(ofMillis(200));

    assertThat(cluster.getStatus(TOKYO_1).role()).isEqualTo(Role.LEADER);
    assertThat(read.isDone()).isFalse();
    partition.releaseMessages();
    assertThat(awaitSeatState(read)).isEqualTo(SEAT_STATE_SOLD);
    healAndCheckHistory();
  }

  @ParameterizedTest
  @EnumSource(names = {"LEADER", "LEASE", "QUORUM"})
  void probeRepliesToEarlierStartOfGatewayAreIgnored(ReadStrategy strategy) {
    pinReadStrategy(strategy);
    startCluster();
    Rule oldReplies = network.holdMessages(isTo(LONDON_1).and(hasType(ProbeReply.class)));
    submitRead(LONDON_1, SEAT);
    cluster.runFor(ofMillis(300));
    getReplica(LONDON_1).restartProcess();
    cluster.awaitReady();
    sellSeat(TOKYO_1, SEAT);

    // Both starts number their first round 1, and the sale has not yet reached London.
    Call read = submitRead(LONDON_1, SEAT);
    oldReplies.releaseMessages();

    assertThat(oldReplies.getMatchCount()).isPositive();
    assertThat(awaitSeatState(read)).isEqualTo(SEAT_STATE_SOLD);
    healAndCheckHistory();
  }

  @Test
  void newLeaderAnswersNoReadBeforeItsFirstEntryCommits() {
    pinReadStrategy(ReadStrategy.LEADER);
    startCluster();
    long saleIndex = cluster.getStatus(TOKYO_1).lastIndex() + 1;
    network.dropMessages(isFrom(TOKYO_1).and(announcesCommitOf(saleIndex)));
    sellSeat(TOKYO_1, SEAT);
    getReplica(TOKYO_1).killProcess();
    Rule acknowledgements = network.holdMessages(hasType(AppendAccepted.class));
    int leader = awaitElection();

    Call read = submitRead(leader, SEAT);
    cluster.runFor(ofSeconds(1));

    assertThat(cluster.getStatus(leader).commitIndex()).isLessThan(saleIndex);
    acknowledgements.releaseMessages();
    assertThat(awaitSeatState(read)).isEqualTo(SEAT_STATE_SOLD);
    healAndCheckHistory();
  }

  @Test
  void leaderReadWaitsUntilGatewayHasAppliedTheSale() {
    pinReadStrategy(ReadStrategy.LEADER);
    startCluster();
    Rule sale = network.holdMessages(isTo(LONDON_1).and(carriesEntry(LogEntry::isClientCommand)));
    sellSeat(TOKYO_1, SEAT);

    Call read = submitRead(LONDON_1, SEAT);
    cluster.runFor(ofMillis(300));
    sale.releaseMessages();

    assertThat(awaitSeatState(read)).isEqualTo(SEAT_STATE_SOLD);
    assertThat(read.getLatency()).isGreaterThanOrEqualTo(ofMillis(300));
    healAndCheckHistory();
  }

  @Test
  void quorumReadWaitsOnlyForUnappliedEntryThatConflicts() {
    pinReadStrategy(ReadStrategy.QUORUM);
    startCluster();
    long saleIndex = cluster.getStatus(TOKYO_1).lastIndex() + 1;
    Rule commit = network.holdMessages(isTo(LONDON_1).and(announcesCommitOf(saleIndex)));
    sellSeat(TOKYO_1, SEAT);

    Call soldSeatRead = submitRead(LONDON_1, SEAT);
    assertThat(readSeat(LONDON_1, SEAT + 1)).isEqualTo(SEAT_STATE_FREE);

    assertThat(cluster.getStatus(LONDON_1).appliedIndex()).isLessThan(saleIndex);
    commit.releaseMessages();
    assertThat(awaitSeatState(soldSeatRead)).isEqualTo(SEAT_STATE_SOLD);
    healAndCheckHistory();
  }

  @Test
  void quorumReadThatWaitedForRefundAlsoWaitsForResale() {
    pinReadStrategy(ReadStrategy.QUORUM);
    startCluster();
    Request order = createOrder(SEAT);
    Call sale = awaitOk(cluster.submitRequest(LONDON_1, order));
    long refundIndex = sale.getResponse().getIndex() + 1;
    Rule resale = network.holdMessages(isTo(LONDON_1).and(announcesCommitOf(refundIndex + 1)));
    Rule refund = network.holdMessages(isTo(LONDON_1).and(announcesCommitOf(refundIndex)));
    submitRefund(TOKYO_1, order, sale);
    cluster.runFor(ofMillis(10));
    sellSeat(TOKYO_1, SEAT);

    // While London sees the seat as sold, only the refund conflicts with the read.
    Call read = submitRead(LONDON_1, SEAT);
    cluster.runFor(ofMillis(250));
    refund.releaseMessages();
    cluster.runFor(ofMillis(10));

    assertThat(cluster.getStatus(LONDON_1).appliedIndex()).isEqualTo(refundIndex);
    resale.releaseMessages();
    assertThat(awaitSeatState(read)).isEqualTo(SEAT_STATE_SOLD);
    healAndCheckHistory();
  }

  @ParameterizedTest(name = "{0} reads, w={1}")
  @CsvSource({"LEADER, 3", "LEADER, 7", "QUORUM, 3", "QUORUM, 7"})
  void isolatedLeaderReadsNothingStaleAfterItsNeighborsRestart(
      ReadStrategy strategy, int replicationQuorum) {
    useShortLinks();
    pinReadStrategy(strategy);
    startCluster();
    changeReplicationQuorum(replicationQuorum);
    List<Call> reads = new ArrayList<>();

    network.isolateReplicas(TOKYO_1);
    applyToReplicas(SimulatedReplica::restartProcess, TOKYO_2, SEOUL);
    repeatAction(ofMillis(20), () -> reads.add(submitRead(TOKYO_1, SEAT)));
    sellSeat(VIRGINIA_1, SEAT);
    cluster.runFor(ofSeconds(1));

    assertThat(getEvents(ELECTION_WON)).isNotEmpty();
    assertThat(reads).isNotEmpty().noneMatch(Call::isOk);
    healAndCheckHistory();
  }
}
