package io.sunlog.simulator.scenario;

import static io.sunlog.api.v1.SeatState.SEAT_STATE_FREE;
import static io.sunlog.api.v1.SeatState.SEAT_STATE_SOLD;
import static io.sunlog.core.state.context.ProtocolEvent.DISK_VOUCHED_FOR;
import static io.sunlog.core.state.context.ProtocolEvent.ELECTION_STARTED;
import static io.sunlog.core.state.context.ProtocolEvent.ELECTION_WON;
import static io.sunlog.simulator.scenario.Messages.carriesEntry;
import static io.sunlog.simulator.scenario.Messages.hasType;
import static io.sunlog.simulator.scenario.Messages.isFrom;
import static io.sunlog.simulator.scenario.Messages.isTo;
import static io.sunlog.simulator.scenario.Suspicions.hideSuspicions;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofNanos;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.model.message.Message.Append;
import io.sunlog.core.model.message.Message.VoteReply;
import io.sunlog.core.model.message.Message.VoteRequest;
import io.sunlog.core.model.request.Outcome;
import io.sunlog.simulator.cluster.Call;
import io.sunlog.simulator.cluster.Envelope;
import io.sunlog.simulator.cluster.SimulatedNetwork.Rule;
import io.sunlog.simulator.cluster.SimulatedReplica;
import java.util.List;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ElectionTest extends Scenario {
  @Test
  void replicasThatMissedSaleElectNoLeaderUntilOneOfItsHoldersReturns() {
    startCluster();
    network.isolateReplicas(TOKYO_1, TOKYO_2, SEOUL);
    sellSeat(TOKYO_1, SEAT);
    applyToReplicas(SimulatedReplica::losePower, TOKYO_1, TOKYO_2, SEOUL);
    network.healAllLinks();

    assertThat(awaitOutcome(submitOrder(VIRGINIA_1, SEAT + 1)))
        .isEqualTo(new Outcome.Unknown(Outcome.Reason.NO_LEADER));
    getReplica(SEOUL).startProcess();

    assertWritesResume(getReplicasExcept(TOKYO_1, TOKYO_2));
    assertThat(getReporters(ELECTION_WON)).containsExactly(SEOUL);
    assertThat(readSeat(VIRGINIA_1, SEAT)).isEqualTo(SEAT_STATE_SOLD);
    healAndCheckHistory();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void candidateWithoutSaleGetsNoVoteFromItsHolder(boolean hidesSuspicions) {
    startCluster();
    if (hidesSuspicions) {
      hideSuspicions(network);
    }
    network.isolateReplicas(TOKYO_1, TOKYO_2, SEOUL);
    // A voter that has learned of the commit would refuse the shorter log for that reason too.
    Rule commitReports =
        network.dropMessages(
            isFrom(TOKYO_1, TOKYO_2).and(isTo(SEOUL)).and(carriesEntry(_ -> true).negate()));
    sellSeat(TOKYO_1, SEAT);
    applyToReplicas(SimulatedReplica::losePower, TOKYO_1, TOKYO_2);
    network.healAllLinks();

    Rule seoulCampaign = network.dropMessages(isFrom(SEOUL).and(hasType(VoteRequest.class)));
    List<Envelope> competingRequests = recordMessages(isTo(SEOUL).and(hasType(VoteRequest.class)));
    cluster.runFor(ofSeconds(6));

    assertThat(competingRequests).isNotEmpty();
    // Suspicions replace the pre-vote, so the holder then starts an election.
    assertThat(getEvents(hidesSuspicions ? ELECTION_STARTED : ELECTION_WON)).isEmpty();
    commitReports.releaseMessages();
    seoulCampaign.releaseMessages();
    assertThat(awaitElection()).isEqualTo(SEOUL);
    healAndCheckHistory();
  }

  @Test
  void entryOfEarlierTermIsNotCommittedByCountingItsCopies() {
    builder.setLimits(SmallLimits.LIMITS);
    useShortLinks();
    startCluster();
    hideSuspicions(network);
    long saleIndex = cluster.getStatus(TOKYO_1).lastIndex() + 1;
    long saleTerm = cluster.getStatus(TOKYO_1).term();
    network.dropMessages(carriesEntry(entry -> entry.getTerm() > saleTerm));
    network.isolateReplicas(TOKYO_1, TOKYO_2);
    Call order = submitOrder(TOKYO_1, SEAT);
    // The second leader alone holds another entry at the sale's index, with a later term.
    int secondLeader = awaitElection();
    cluster.runFor(ofMillis(50));
    getReplica(secondLeader).killProcess();

    network.healAllLinks();
    int leader = awaitElection();
    cluster.runFor(ofMillis(500));

    assertThat(cluster.getStatus(VIRGINIA_2).lastIndex()).isGreaterThanOrEqualTo(saleIndex);
    assertThat(cluster.getStatus(leader).commitIndex()).isLessThan(saleIndex);
    applyToReplicas(SimulatedReplica::killProcess, TOKYO_1, TOKYO_2);
    getReplica(secondLeader).startProcess();
    assertThat(awaitElection()).isEqualTo(secondLeader);
    network.releaseAllRules();
    assertThat(readSeat(VIRGINIA_2, SEAT)).isEqualTo(SEAT_STATE_FREE);
    assertThat(order.isOk()).isFalse();
    healAndCheckHistory();
  }

  @Test
  void preVoteOverlapsTheLeaseAndVoteFollowsItsExpiry() {
    startCluster();
    hideSuspicions(network);
    // A distant peer that depends on the promises of tokyo-2 gives it the longest lease.
    for (int replica : getReplicasExcept(FRANKFURT_2)) {
      network.delayOneWay(FRANKFURT_2, replica, ofMillis(replica == TOKYO_2 ? 380 : 600));
    }
    cluster.runFor(ofSeconds(3));
    sellSeat(TOKYO_2, SEAT);
    getReplica(TOKYO_1).killProcess();
    long killNanos = cluster.getNowNanos();

    long voteNanos = cluster.awaitEvent(ELECTION_STARTED).timeNanos();

    assertThat(ofNanos(voteNanos - killNanos)).isBetween(ofMillis(1000), ofMillis(1100));
    healAndCheckHistory();
  }

  @Test
  void nearestOfEqualLogsSucceedsKilledLeader() {
    startCluster();
    hideSuspicions(network);
    moveLeader(VIRGINIA_1);
    cluster.runFor(ofSeconds(1));

    getReplica(VIRGINIA_1).killProcess();

    assertThat(awaitElection()).isEqualTo(VIRGINIA_2);
    assertThat(getReporters(ELECTION_STARTED)).containsExactly(VIRGINIA_2);
    healAndCheckHistory();
  }

  /** The kills cover one interval between the batches of a distant follower. */
  @RepeatedTest(16)
  void nearFollowerSucceedsLeaderThatIsKilledUnderLoad(RepetitionInfo repetition) {
    startCluster();
    startRecordLoad(TOKYO_1, ofNanos(100_000), 1);
    cluster.runFor(ofMillis(50).plusNanos(500_000L * repetition.getCurrentRepetition()));

    stopLoad();
    getReplica(TOKYO_1).killProcess();

    assertThat(awaitElection()).isIn(TOKYO_2, SEOUL);
    healAndCheckHistory();
  }

  @Test
  void restartedReplicaWithholdsItsVoteForOneSecond() {
    useShortLinks();
    startCluster();
    hideSuspicions(network);
    network.dropMessages(hasType(Append.class));
    Rule grants = network.holdMessages(isFrom(LONDON_1).and(hasType(VoteReply.class)));
    network.dropMessages(hasType(VoteReply.class));
    pollUntil("a first grant", () -> grants.getMatchCount() > 0);

    getReplica(LONDON_1).restartProcess();
    cluster.awaitEvent(DISK_VOUCHED_FOR);
    int earlierGrantCount = grants.getMatchCount();
    List<Envelope> requests = recordMessages(isTo(LONDON_1).and(hasType(VoteRequest.class)));
    cluster.runFor(ofMillis(900));

    assertThat(requests).isNotEmpty();
    assertThat(grants.getMatchCount()).isEqualTo(earlierGrantCount);
    cluster.runFor(ofMillis(300));
    assertThat(grants.getMatchCount()).isGreaterThan(earlierGrantCount);
    healAndCheckHistory();
  }

  @Test
  void simultaneousPreVotesDoNotSplitTheVote() {
    useShortLinks();
    startCluster();
    hideSuspicions(network);
    Rule preVotes = network.holdMessages(hasType(VoteRequest.class));
    applyToReplicas(SimulatedReplica::killProcess, TOKYO_1, LONDON_1);
    pollUntil("two candidates", () -> preVotes.getHeldMessages().stream().anyMatch(isFrom(SEOUL)));

    preVotes.releaseMessages();

    assertThat(awaitElection()).isEqualTo(TOKYO_2);
    assertThat(getReporters(ELECTION_STARTED)).containsExactly(TOKYO_2);
    healAndCheckHistory();
  }

  @Test
  void betterCandidateThatReceivesNoGrantsDoesNotBlockTheElection() {
    startCluster();
    hideSuspicions(network);
    network.dropMessages(isTo(TOKYO_2).and(hasType(VoteReply.class)));

    getReplica(TOKYO_1).killProcess();

    assertWritesResume(SEOUL);
    healAndCheckHistory();
  }

  @Test
  void replicaThatRestartsBetweenTwoCandidatesVotesOnceInTheTerm() {
    useShortLinks();
    startCluster();
    hideSuspicions(network);
    Rule preVotes = network.holdMessages(hasType(VoteReply.class, VoteReply::preVote));
    getReplica(TOKYO_1).killProcess();
    pollUntil("two candidates", () -> preVotes.getHeldMessages().stream().anyMatch(isTo(SEOUL)));
    cluster.runFor(ofMillis(20));
    network.dropMessages(hasType(VoteRequest.class, VoteRequest::preVote));
    Rule seoulRequests = network.holdMessages(isFrom(SEOUL).and(hasType(VoteRequest.class)));
    Rule londonVotes =
        network.holdMessages(
            isFrom(LONDON_1).and(hasType(VoteReply.class, vote -> !vote.preVote())));
    network.dropMessages(hasType(VoteReply.class, vote -> !vote.preVote()));
    preVotes.releaseMessages();
    cluster.runFor(ofMillis(100));

    network.dropMessages(isFrom(TOKYO_2).and(hasType(VoteRequest.class)));
    getReplica(LONDON_1).restartProcess();
    cluster.awaitEvent(DISK_VOUCHED_FOR);
    seoulRequests.releaseMessages();
    cluster.runFor(ofMillis(500));

    assertThat(getReporters(ELECTION_STARTED)).containsExactlyInAnyOrder(TOKYO_2, SEOUL);
    assertThat(cluster.getStatus(SEOUL).term()).isEqualTo(cluster.getStatus(TOKYO_2).term());
    assertThat(londonVotes.getHeldMessages()).map(Envelope::recipient).containsOnly(TOKYO_2);
    healAndCheckHistory();
  }
}
