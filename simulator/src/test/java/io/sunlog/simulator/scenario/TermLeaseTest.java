package io.sunlog.simulator.scenario;

import static io.sunlog.api.v1.SeatState.SEAT_STATE_SOLD;
import static io.sunlog.core.state.context.ProtocolEvent.DISK_VOUCHED_FOR;
import static io.sunlog.core.state.context.ProtocolEvent.ELECTION_STARTED;
import static io.sunlog.core.state.context.ProtocolEvent.ELECTION_WON;
import static io.sunlog.core.state.context.ProtocolEvent.HANDOFF_COMPLETED;
import static io.sunlog.simulator.scenario.Messages.carriesEntry;
import static io.sunlog.simulator.scenario.Messages.crossesBoundaryOf;
import static io.sunlog.simulator.scenario.Messages.hasType;
import static io.sunlog.simulator.scenario.Messages.isFrom;
import static io.sunlog.simulator.scenario.Messages.isTo;
import static io.sunlog.simulator.scenario.Suspicions.hideSuspicions;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.function.Predicate.not;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.model.message.Message.Append;
import io.sunlog.core.model.message.Message.Heartbeat;
import io.sunlog.core.model.message.Message.HeartbeatReply;
import io.sunlog.core.model.message.Message.VoteReply;
import io.sunlog.core.model.message.VoterState;
import io.sunlog.core.model.request.Request.MoveLeader;
import io.sunlog.core.state.ReplicaStatus.Role;
import io.sunlog.core.tuning.ReadStrategy;
import io.sunlog.simulator.cluster.Call;
import io.sunlog.simulator.cluster.Envelope;
import io.sunlog.simulator.cluster.SimulatedNetwork.Rule;
import io.sunlog.simulator.cluster.SimulatedReplica;
import io.sunlog.simulator.invariant.MachineClock;
import io.sunlog.simulator.invariant.RareState;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TermLeaseTest extends Scenario {
  private static final int[] TOKYO = {TOKYO_1, TOKYO_2};

  @BeforeEach
  void pinLeaseReads() {
    pinReadStrategy(ReadStrategy.LEASE);
  }

  @Test
  void leadersRegionReadsInOneLocalRoundTrip() {
    startCluster();
    sellSeat(TOKYO_1, SEAT);

    for (int gateway : TOKYO) {
      Call read = submitRead(gateway, SEAT);
      assertThat(awaitSeatState(read)).isEqualTo(SEAT_STATE_SOLD);
      assertThat(getStrategy(read)).isEqualTo(ReadStrategy.LEASE);
      assertThat(read.getLatency()).isLessThan(ofMillis(5));
    }
    healAndCheckHistory();
  }

  @Test
  void everyReplicaKeepsItsLeaseThroughHandoff() {
    startCluster();
    startLoad(getAllReplicas());
    List<Integer> leaseCounts = new ArrayList<>();
    repeatAction(ofMillis(10), () -> leaseCounts.add(countTermLeases()));

    moveLeader(FRANKFURT_1);
    cluster.runFor(ofSeconds(2));

    assertThat(leaseCounts).containsOnly(REPLICA_COUNT);
    assertLoadSucceeded(ofMillis(500));
    healAndCheckHistory();
  }

  @Test
  void leaseOnSlowestClockEndsBeforePromisesOnFastestClocks() {
    useShortLinks();
    startCluster();
    applyToReplicas(replica -> replica.setClockRate(1), getAllReplicas());
    applyToReplicas(replica -> replica.setClockRate(MachineClock.MIN_RATE), TOKYO);
    cluster.getDefaultCaller().getClock().setRate(MachineClock.MIN_RATE);
    startLoad(TOKYO_1);
    cluster.runFor(ofSeconds(1));
    stopLoad();

    network.isolateReplicas(TOKYO);
    List<Call> reads = pollSeat(TOKYO_1);
    cluster.runFor(SHORTEST_LEASE.dividedBy(2));
    assertThat(reads.subList(0, reads.size() - 1)).allMatch(Call::isOk);
    sellSeat(VIRGINIA_1, SEAT);

    assertNoReadIsAnswered(TOKYO);
    healAndCheckHistory();
  }

  @Test
  void lateHeartbeatRepliesGiveNoLease() {
    useShortLinks();
    startCluster();
    Rule replies =
        network.holdMessages(
            isTo(TOKYO).and(crossesBoundaryOf(TOKYO)).and(hasType(HeartbeatReply.class)));
    cluster.runFor(ofMillis(200));
    network.dropMessages(crossesBoundaryOf(TOKYO).and(not(hasType(HeartbeatReply.class))));
    sellSeat(VIRGINIA_1, SEAT);

    replies.releaseMessages();
    cluster.runFor(ofMillis(1));

    assertThat(replies.getMatchCount()).isGreaterThanOrEqualTo(14);
    assertDeposedLeaderAnswersNoRead();
    healAndCheckHistory();
  }

  @Test
  void promisesForLaterTermGiveNoLease() {
    useShortLinks();
    startCluster();
    Predicate<Envelope> asksOrPromises =
        isFrom(TOKYO).and(hasType(Heartbeat.class)).or(hasType(HeartbeatReply.class));
    network.dropMessages(crossesBoundaryOf(TOKYO).and(not(asksOrPromises)));
    sellSeat(VIRGINIA_1, SEAT);
    List<Envelope> promises =
        recordMessages(
            isFrom(VIRGINIA_1)
                .and(isTo(TOKYO))
                .and(hasType(HeartbeatReply.class, reply -> reply.voteLeaseNanos() > 0)));
    cluster.runFor(ofMillis(150));

    assertThat(promises).isNotEmpty();
    assertDeposedLeaderAnswersNoRead();
    healAndCheckHistory();
  }

  @Test
  void frozenLeaderGetsNoSecondConfirmationOfItsExpiredLease() {
    startCluster();
    // The caller runs on the same machine, so its clock does not reveal the pause.
    cluster.getDefaultCaller().getClock().setState(MachineClock.State.FROZEN);
    getReplica(TOKYO_1).freezeMachine();
    network.isolateReplicas(TOKYO);
    sellSeat(VIRGINIA_1, SEAT);

    cluster.getDefaultCaller().getClock().setState(MachineClock.State.RUNNING);
    getReplica(TOKYO_1).resumeProcess();

    assertThat(cluster.getStatus(TOKYO_1).termLease()).isTrue();
    assertDeposedLeaderAnswersNoRead();
    assertThat(getCount(RareState.EXPIRED_LEASE_CONFIRMED_AFTER_FREEZE)).isPositive();
    healAndCheckHistory();
  }

  @Test
  void pausedRegionFindsItsLeaseExpiredWhenItResumes() {
    startCluster();
    applyToReplicas(SimulatedReplica::pauseProcess, TOKYO);
    cluster.runFor(ofMillis(300));
    network.isolateReplicas(TOKYO);
    sellSeat(VIRGINIA_1, SEAT);
    List<Call> reads = List.of(submitRead(TOKYO_1, SEAT), submitRead(TOKYO_2, SEAT));

    applyToReplicas(SimulatedReplica::resumeProcess, TOKYO);
    cluster.runFor(ofSeconds(1));

    assertThat(reads).noneMatch(Call::isOk);
    healAndCheckHistory();
  }

  @Test
  void fourOfNineHoldNoLeaseAlthoughTheyCommit() {
    startCluster();
    network.isolateReplicas(TOKYO_1, TOKYO_2, SEOUL, VIRGINIA_1);
    cluster.runFor(ofMillis(1200));

    sellSeat(TOKYO_1, SEAT);

    assertThat(countTermLeases()).isZero();
    assertOnlyLeaderRuleAnswers();
    healAndCheckHistory();
  }

  @Test
  void learnerDoesNotCompleteMajority() {
    startCluster();
    network.isolateReplicas(TOKYO_1, TOKYO_2, SEOUL, VIRGINIA_1, VIRGINIA_2);
    cluster.runFor(ofMillis(1200));
    assertThat(countTermLeases()).isEqualTo(5);

    network.dropMessages(isTo(VIRGINIA_2).and(carriesEntry(_ -> true)));
    getReplica(VIRGINIA_2).wipeDisk();
    getReplica(VIRGINIA_2).startProcess();
    cluster.runFor(ofSeconds(2));

    assertThat(cluster.getStatus(VIRGINIA_2).role()).isEqualTo(Role.LEARNER);
    assertThat(cluster.getStatus(VIRGINIA_2).leader()).isEqualTo(TOKYO_1);
    assertThat(countTermLeases()).isZero();
    assertOnlyLeaderRuleAnswers();
    healAndCheckHistory();
  }

  @ParameterizedTest
  @CsvSource({"LEASE, 3", "LEASE, 7", "LEADER, 3", "QUORUM, 7"})
  void restartedFollowersKeepThePromisesOfTheirEarlierStart(
      ReadStrategy strategy, int replicationQuorum) {
    useShortLinks();
    pinReadStrategy(strategy);
    startCluster();
    changeReplicationQuorum(replicationQuorum);
    pollSeat(TOKYO_1);

    // Tokyo still verifies the disks, so only the withholding delays an election.
    Predicate<Envelope> verifiesDisk =
        isTo(TOKYO)
            .and(hasType(Heartbeat.class, heartbeat -> heartbeat.voterState() != VoterState.VOTER))
            .or(isFrom(TOKYO).and(hasType(Heartbeat.class).or(hasType(HeartbeatReply.class))));
    network.dropMessages(crossesBoundaryOf(TOKYO).and(not(verifiesDisk)));
    applyToReplicas(SimulatedReplica::restartProcess, getReplicasExcept(TOKYO));
    cluster.runFor(ofMillis(990));

    assertThat(getEvents(DISK_VOUCHED_FOR)).hasSize(7);
    assertThat(getEvents(ELECTION_STARTED)).isEmpty();
    sellSeat(VIRGINIA_1, SEAT);
    assertNoReadIsAnswered(TOKYO);
    healAndCheckHistory();
  }

  @Test
  void higherTermDoesNotEndWithholding() {
    useShortLinks();
    startCluster();
    hideSuspicions(network);
    network.dropMessages(isFrom(TOKYO_1).and(not(hasType(Append.class))));
    Rule appends = network.dropMessages(hasType(Append.class));
    Rule preVotes = network.holdMessages(hasType(VoteReply.class, VoteReply::preVote));
    pollUntil("a quorum of pre-votes", () -> preVotes.getMatchCount() >= 7);
    int candidate = preVotes.getHeldMessages().getFirst().recipient();
    network.dropMessages(isTo(candidate).and(hasType(Append.class, append -> append.term() == 1)));
    appends.releaseMessages();
    cluster.runFor(ofMillis(250));

    preVotes.releaseMessages();
    cluster.runFor(SHORTEST_LEASE.minusMillis(150));

    assertThat(getReporters(ELECTION_STARTED)).containsExactly(candidate);
    assertThat(getEvents(ELECTION_WON)).isEmpty();
    healAndCheckHistory();
  }

  @Test
  void leaderThatHasHandedOffAnswersNoReadUnderItsLease() {
    useShortLinks();
    startCluster();
    Rule handoff = network.holdMessages(isFrom(TOKYO_1).and(isTo(LONDON_1)));
    cluster.submitRequest(TOKYO_1, new MoveLeader(LONDON_1));
    cluster.runFor(ofMillis(100));

    network.dropMessages(isTo(TOKYO).and(isFrom(LONDON_1)));
    handoff.releaseMessages();
    sellSeat(VIRGINIA_1, SEAT);

    assertThat(getReporters(HANDOFF_COMPLETED)).containsExactly(LONDON_1);
    assertThat(cluster.getStatus(TOKYO_1).termLease()).isTrue();
    assertThat(readSeat(TOKYO_1, SEAT)).isEqualTo(SEAT_STATE_SOLD);
    healAndCheckHistory();
  }

  private int countTermLeases() {
    return (int)
        Arrays.stream(getAllReplicas())
            .filter(replica -> cluster.getStatus(replica).termLease())
            .count();
  }

  private void assertOnlyLeaderRuleAnswers() {
    for (int gateway : TOKYO) {
      assertThat(getStrategy(awaitOk(submitRead(gateway, SEAT)))).isEqualTo(ReadStrategy.LEADER);
    }
  }

  private void assertDeposedLeaderAnswersNoRead() {
    assertThat(getEvents(ELECTION_WON)).isNotEmpty();
    assertThat(cluster.getStatus(TOKYO_1).role()).isEqualTo(Role.LEADER);
    assertNoReadIsAnswered(TOKYO);
  }
}
