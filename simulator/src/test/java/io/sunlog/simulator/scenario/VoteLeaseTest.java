package io.sunlog.simulator.scenario;

import static io.sunlog.core.state.context.ProtocolEvent.ELECTION_STARTED;
import static io.sunlog.core.state.context.ProtocolEvent.ELECTION_WON;
import static io.sunlog.core.state.context.ProtocolEvent.FAST_VOTE_CAST;
import static io.sunlog.simulator.scenario.Messages.hasType;
import static io.sunlog.simulator.scenario.Messages.isFrom;
import static io.sunlog.simulator.scenario.Messages.isTo;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.model.message.Message.Append;
import io.sunlog.core.model.message.Message.FastVote;
import io.sunlog.core.model.message.Message.HeartbeatReply;
import io.sunlog.core.tuning.ReadStrategy;
import io.sunlog.core.tuning.TuningPolicy;
import io.sunlog.simulator.cluster.Envelope;
import io.sunlog.simulator.cluster.SimulatedNetwork.Rule;
import io.sunlog.simulator.cluster.SimulatedReplica;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Elections while leases are off at some or all replicas. */
class VoteLeaseTest extends Scenario {
  @BeforeEach
  void disableLeases() {
    useShortLinks();
    builder.setPolicy(TuningPolicy.AUTOMATIC);
  }

  @Test
  void replicasMakeNoPromise() {
    startCluster();
    List<Envelope> replies = recordMessages(hasType(HeartbeatReply.class));

    cluster.runFor(ofSeconds(1));

    assertThat(replies)
        .isNotEmpty()
        .allMatch(hasType(HeartbeatReply.class, reply -> reply.voteLeaseNanos() == 0));
  }

  @Test
  void sevenFastVotesElectALeaderAndSixDoNot() {
    startCluster();
    Rule lastVote = network.holdMessages(isFrom(LONDON_1).and(hasType(FastVote.class)));

    applyToReplicas(SimulatedReplica::killProcess, TOKYO_1, TOKYO_2);
    cluster.runFor(ofMillis(100));
    assertThat(getEvents(FAST_VOTE_CAST)).hasSize(7);
    assertThat(getEvents(ELECTION_WON)).isEmpty();
    lastVote.releaseMessages();

    assertThat(awaitElection()).isEqualTo(SEOUL);
    assertThat(getEvents(ELECTION_STARTED)).isEmpty();
    healAndCheckHistory();
  }

  @Test
  void followerThatHearsTheLeaderDelaysTheBallotOfTheOtherSeven() {
    startCluster();
    sellSeat(TOKYO_1, SEAT);
    network.dropMessages(isFrom(TOKYO_1).and(isTo(LONDON_1).negate()));

    cluster.runFor(ofMillis(450));
    assertThat(getEvents(FAST_VOTE_CAST)).isEmpty();
    cluster.runFor(ofMillis(100));

    assertThat(getEvents(ELECTION_WON)).hasSize(1);
    healAndCheckHistory();
  }

  @Test
  void voterWithLeasesDelaysAnElectionBySevenUntilItsPromisesEnd() {
    startCluster();
    restartWithPolicy(TuningPolicy.AUTOMATIC_WITH_LEASES, LONDON_1);
    sellSeat(TOKYO_1, SEAT);

    applyToReplicas(SimulatedReplica::killProcess, TOKYO_1, TOKYO_2);
    cluster.runFor(ofMillis(450));
    assertThat(getEvents(ELECTION_WON)).isEmpty();
    cluster.runFor(ofMillis(150));

    assertThat(getEvents(ELECTION_WON)).hasSize(1);
    healAndCheckHistory();
  }

  /** The restarted voter joins a ballot that the seven others have started. */
  @Test
  void fastVoteIsLeasedAfterARestartThatTurnsLeasesOff() {
    startCluster();
    restartWithPolicy(TuningPolicy.AUTOMATIC_WITH_LEASES, LONDON_1);
    getReplica(LONDON_1).setConfiguredPolicy(TuningPolicy.AUTOMATIC);
    getReplica(LONDON_1).restartProcess();
    cluster.runFor(ofMillis(200));
    network.dropMessages(isFrom(VIRGINIA_1).and(hasType(FastVote.class)));

    getReplica(TOKYO_1).killProcess();
    cluster.runFor(ofMillis(200));

    assertThat(getEvents(FAST_VOTE_CAST)).hasSize(8);
    assertThat(getEvents(ELECTION_WON)).isEmpty();
    healAndCheckHistory();
  }

  @Test
  void deposedLeaderDoesNotRetryABallotThatSevenVotesWin() {
    startCluster();
    network.dropMessages(isFrom(TOKYO_2).and(hasType(Append.class)));
    Rule fromLeader = network.holdMessages(isFrom(TOKYO_1));
    Rule ballot = network.holdMessages(isTo(TOKYO_1, SEOUL).and(isFrom(TOKYO_1).negate()));
    submitOrder(TOKYO_1, SEAT);
    network.closeStreams(TOKYO_1, true);
    cluster.runFor(ofMillis(50));

    fromLeader.releaseMessages();
    cluster.runFor(ofMillis(1));
    ballot.releaseMessages();
    cluster.runFor(ofMillis(200));

    assertThat(getReporters(FAST_VOTE_CAST)).hasSize(7);
    assertThat(getReporters(ELECTION_WON)).containsExactly(TOKYO_2);
    healAndCheckHistory();
  }

  @Test
  void leaseReadsNeedLeasesAtAMajority() {
    startCluster();
    restartWithPolicy(
        TuningPolicy.AUTOMATIC_WITH_LEASES, FRANKFURT_1, FRANKFURT_2, LONDON_1, LONDON_2);
    assertThat(cluster.getStatus(LONDON_1).termLease()).isFalse();

    restartWithPolicy(TuningPolicy.AUTOMATIC_WITH_LEASES, SEOUL);

    assertThat(getStrategy(awaitOk(submitRead(LONDON_1, SEAT)))).isEqualTo(ReadStrategy.LEASE);
    healAndCheckHistory();
  }

  private void restartWithPolicy(TuningPolicy policy, int... replicas) {
    for (int replica : replicas) {
      getReplica(replica).setConfiguredPolicy(policy);
      getReplica(replica).restartProcess();
      cluster.runFor(ofSeconds(2));
    }
  }
}
