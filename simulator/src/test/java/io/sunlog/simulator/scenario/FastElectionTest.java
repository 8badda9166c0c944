package io.sunlog.simulator.scenario;

import static io.sunlog.core.state.context.ProtocolEvent.ELECTION_STARTED;
import static io.sunlog.core.state.context.ProtocolEvent.ELECTION_WON;
import static io.sunlog.core.state.context.ProtocolEvent.FAST_VOTE_CAST;
import static io.sunlog.simulator.scenario.Messages.hasType;
import static io.sunlog.simulator.scenario.Messages.isFrom;
import static io.sunlog.simulator.scenario.Messages.isTo;
import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.model.message.FastBallot;
import io.sunlog.core.model.message.Message.Append;
import io.sunlog.core.model.message.Message.FastVote;
import io.sunlog.core.model.message.Message.Heartbeat;
import io.sunlog.core.model.message.Message.HeartbeatReply;
import io.sunlog.core.model.message.Message.VoteReply;
import io.sunlog.core.model.message.Message.VoteRequest;
import io.sunlog.core.state.ReplicaStatus;
import io.sunlog.core.tuning.ReadStrategy;
import io.sunlog.simulator.cluster.Call;
import io.sunlog.simulator.cluster.Envelope;
import io.sunlog.simulator.cluster.SimulatedNetwork.Rule;
import io.sunlog.simulator.disk.MemoryFileSystem;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The rules of a fast ballot. */
class FastElectionTest extends Scenario {
  @Test
  void deposedLeaderAnswersNoReadAlthoughItHoldsItsLease() {
    useShortLinks();
    pinReadStrategy(ReadStrategy.LEASE);
    startCluster();
    network.dropMessages(isFrom(TOKYO_1).and(hasType(Append.class)));
    network.dropMessages(
        isTo(TOKYO_1)
            .and(hasType(Heartbeat.class).or(hasType(FastVote.class)).or(hasType(Append.class))));
    // A reply of the next term would end the lease, whenever a heartbeat happens to be due.
    long term = cluster.getStatus(TOKYO_1).term();
    network.dropMessages(
        isTo(TOKYO_1).and(hasType(HeartbeatReply.class, reply -> reply.term() > term)));
    network.closeStreams(TOKYO_1, true);

    sellSeat(awaitElection(), SEAT);

    assertThat(cluster.getStatus(TOKYO_1).role()).isEqualTo(ReplicaStatus.Role.LEADER);
    assertThat(cluster.getStatus(TOKYO_1).termLease()).isTrue();
    assertNoReadIsAnswered(TOKYO_1);
    healAndCheckHistory();
  }

  @Test
  void sevenFastVotesElectNoLeaderAndAppendNoEntry() {
    startClusterWithShortLinks();
    long lastIndex = cluster.getStatus(TOKYO_2).lastIndex();
    network.dropMessages(isFrom(LONDON_1).and(hasType(FastVote.class)));

    getReplica(TOKYO_1).killProcess();
    cluster.runFor(ofMillis(400));

    assertThat(getEvents(FAST_VOTE_CAST)).hasSize(8);
    assertThat(getEvents(ELECTION_WON)).isEmpty();
    assertThat(cluster.getStatus(TOKYO_2).lastIndex()).isEqualTo(lastIndex);
    healAndCheckHistory();
  }

  @Test
  void voteWaitsForTheFsyncOfItsTerm() {
    startClusterWithShortLinks();
    getReplica(LONDON_1).hangDisk();

    getReplica(TOKYO_1).killProcess();
    cluster.runFor(ofMillis(200));
    assertThat(getEvents(ELECTION_WON)).isEmpty();
    getReplica(LONDON_1).repairDiskSpeed();

    assertFastWinner(TOKYO_2);
  }

  @Test
  void followerWithLaterEntryRefusesBallotAndLiveLeaderWinsTheNext() {
    startClusterWithShortLinks();
    Rule fromLeader = network.holdMessages(isFrom(TOKYO_1));
    Rule ballot = network.holdMessages(isTo(TOKYO_1, SEOUL).and(isFrom(TOKYO_1).negate()));
    Call order = submitOrder(TOKYO_1, SEAT);
    network.closeStreams(TOKYO_1, true);
    cluster.runFor(ofMillis(50));

    fromLeader.releaseMessages();
    cluster.runFor(ofMillis(1));
    ballot.releaseMessages();

    assertFastWinner(TOKYO_1);
    assertThat(getReporters(FAST_VOTE_CAST)).hasSize(16).containsOnlyOnce(TOKYO_1, SEOUL);
    assertThat(awaitOk(order).getLatency()).isLessThan(ofMillis(200));
  }

  @Test
  void replicaThatKnowsOfVotersRestartRefusesBallot() {
    startClusterWithShortLinks();
    Rule fromVoter = network.dropMessages(isFrom(LONDON_1).and(isTo(VIRGINIA_1)));
    Rule ballot = network.holdMessages(isFrom(LONDON_1).negate().and(isTo(VIRGINIA_1)));
    MemoryFileSystem backup = getReplica(LONDON_1).copyDisk();
    getReplica(TOKYO_1).killProcess();
    cluster.runFor(ofMillis(50));

    getReplica(LONDON_1).rollBackDisk(backup);
    cluster.runFor(ofMillis(20));
    fromVoter.releaseMessages();
    getReplica(LONDON_1).startProcess();
    cluster.runFor(ofMillis(50));
    ballot.releaseMessages();
    cluster.runFor(ofMillis(200));

    assertThat(getReporters(FAST_VOTE_CAST)).hasSize(7).doesNotContain(VIRGINIA_1);
    assertThat(getEvents(ELECTION_WON)).isEmpty();
    healAndCheckHistory();
  }

  /** Unlike an empty disk, it has the epoch, and so receives the ballot. */
  @Test
  void unverifiedDiskCastsNoFastVote() {
    startClusterWithShortLinks();
    network.dropMessages(isTo(TOKYO_1).and(hasType(HeartbeatReply.class)));
    getReplica(TOKYO_1).losePower();
    getReplica(TOKYO_1).startProcess();

    assertFastWinner(TOKYO_2);
    assertThat(getReporters(FAST_VOTE_CAST)).doesNotContain(TOKYO_1);
  }

  @Test
  void learnerCastsNoFastVote() {
    startClusterWithShortLinks();
    getReplica(TOKYO_1).losePower();
    getReplica(TOKYO_1).wipeDisk();
    getReplica(TOKYO_1).startProcess();

    assertFastWinner(TOKYO_2);
    assertThat(getReporters(FAST_VOTE_CAST)).doesNotContain(TOKYO_1);
  }

  @Test
  void fastVoteSpendsTheOrdinaryVoteOfItsTerm() {
    startClusterWithShortLinks();
    Rule votes = network.holdMessages(isFrom(SEOUL).and(hasType(FastVote.class)));
    network.dropMessages(isFrom(SEOUL).negate().and(hasType(FastVote.class)));
    List<Envelope> replies = recordMessages(hasType(VoteReply.class));
    getReplica(TOKYO_1).killProcess();
    cluster.runFor(SHORTEST_LEASE.plusMillis(20));

    network.rewriteMessages(
        message ->
            message instanceof FastVote(FastBallot ballot, _, _)
                ? new VoteRequest(ballot.term(), false, ballot.lastPosition(), List.of(), false)
                : message);
    votes.releaseMessages();
    cluster.runFor(ofMillis(30));

    assertThat(votes.getMatchCount()).isEqualTo(8);
    assertThat(replies).isEmpty();
    healAndCheckHistory();
  }

  @Test
  void fastVoteDoesNotEndWithholding() {
    startClusterWithShortLinks();
    network.dropMessages(hasType(FastVote.class));
    getReplica(TOKYO_1).killProcess();
    cluster.runFor(ofMillis(100));

    List<Envelope> replies = recordMessages(hasType(HeartbeatReply.class));
    cluster.runFor(ofMillis(200));

    assertThat(getEvents(FAST_VOTE_CAST)).hasSize(8);
    assertThat(replies)
        .isNotEmpty()
        .allMatch(hasType(HeartbeatReply.class, reply -> reply.voteLeaseNanos() > 0));
    healAndCheckHistory();
  }

  @Test
  void replicaThatMissesOneSuspicionJoinsTheBallot() {
    startClusterWithShortLinks();
    network.dropMessages(isFrom(SEOUL).and(isTo(VIRGINIA_1)));

    getReplica(TOKYO_1).killProcess();

    assertFastWinner(TOKYO_2);
  }

  @Test
  void failedBallotDoesNotDelayOrdinaryElection() {
    startClusterWithShortLinks();
    network.dropMessages(hasType(FastVote.class));

    getReplica(TOKYO_1).losePower();
    cluster.runFor(ofMillis(900));

    assertThat(getEvents(FAST_VOTE_CAST)).isNotEmpty();
    assertThat(getReporters(ELECTION_WON)).containsExactly(TOKYO_2);
    healAndCheckHistory();
  }

  @Test
  void ordinaryVoteWaitsForSuspicionThatArrivesAfterTheLease() {
    startCluster();
    network.delayOneWay(TOKYO_1, FRANKFURT_2, ofMillis(70));
    startRecordLoad(TOKYO_1, ofMillis(1), 1);
    cluster.runFor(ofMillis(300));
    stopLoad();

    getReplica(TOKYO_1).pauseProcess();

    assertThat(awaitElection()).isEqualTo(TOKYO_2);
    assertThat(getEvents(ELECTION_STARTED)).isEmpty();
    healAndCheckHistory();
  }

  @Test
  void lateBallotDoesNotSpendTheVotesOfOrdinaryElection() {
    startClusterWithShortLinks();
    Rule lastSuspicions =
        network.holdMessages(isFrom(LONDON_1, LONDON_2, VIRGINIA_1).and(hasType(Heartbeat.class)));
    getReplica(TOKYO_1).losePower();

    cluster.awaitEvent(ELECTION_STARTED);
    lastSuspicions.releaseMessages();
    cluster.runFor(ofMillis(100));

    assertThat(getEvents(FAST_VOTE_CAST)).hasSizeGreaterThan(2);
    assertThat(getReporters(ELECTION_WON)).containsExactly(TOKYO_2);
    healAndCheckHistory();
  }

  private void startClusterWithShortLinks() {
    useShortLinks();
    startCluster();
  }

  private void assertFastWinner(int expected) {
    assertThat(awaitElection()).isEqualTo(expected);
    assertThat(getEvents(ELECTION_STARTED)).isEmpty();
    healAndCheckHistory();
  }
}
