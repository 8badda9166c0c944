package io.sunlog.simulator.scenario;

import static io.sunlog.core.state.context.ProtocolEvent.ELECTION_STARTED;
import static io.sunlog.core.state.context.ProtocolEvent.ELECTION_WON;
import static io.sunlog.core.state.context.ProtocolEvent.HANDOFF_STARTED;
import static io.sunlog.simulator.scenario.Messages.hasType;
import static io.sunlog.simulator.scenario.Messages.isFrom;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofNanos;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.message.Message.AppendRejected;
import io.sunlog.core.model.message.Message.VoteRequest;
import io.sunlog.core.model.request.Request.MoveLeader;
import io.sunlog.core.tuning.TuningPolicy;
import io.sunlog.simulator.cluster.Call;
import io.sunlog.simulator.cluster.Envelope;
import io.sunlog.simulator.cluster.SimulatedNetwork.Rule;
import io.sunlog.simulator.cluster.SimulatedReplica;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The duration of a failover in simulated time, which is close to the network's bound. */
class FailoverTest extends Scenario {
  @ParameterizedTest
  @CsvSource({"0, 430", "3, 300", "7, 360"})
  void writesResumeAfterLeaderIsKilled(int leader, int maxMillis) {
    startLoadedCluster(leader);
    getReplica(leader).killProcess();
    assertFirstCommitWithin(ofMillis(maxMillis));
  }

  @ParameterizedTest
  @CsvSource({"0, 680", "3, 560", "7, 620"})
  void writesResumeAfterLeaderStopsSilently(int leader, int maxMillis) {
    startLoadedCluster(leader);
    getReplica(leader).pauseProcess();
    assertFirstCommitWithin(ofMillis(maxMillis));
  }

  @ParameterizedTest
  @CsvSource({"0, 970", "3, 860", "7, 830"})
  void writesResumeAfterLeadersRegionIsKilled(int leader, int maxMillis) {
    startLoadedCluster(leader);
    applyToReplicas(SimulatedReplica::killProcess, leader, leader + 1);
    assertFirstCommitWithin(ofMillis(maxMillis));
  }

  /** A power loss closes no stream, so the silence timeout adds 250 ms. */
  @ParameterizedTest
  @CsvSource({
    "0, false, 470",
    "3, false, 360",
    "7, false, 330",
    "0, true, 720",
    "3, true, 610",
    "7, true, 590"
  })
  void writesResumeSoonerAfterTheRegionFailsWithoutLeases(
      int leader, boolean losesPower, int maxMillis) {
    builder.setPolicy(TuningPolicy.AUTOMATIC);
    startLoadedCluster(leader);
    applyToReplicas(
        losesPower ? SimulatedReplica::losePower : SimulatedReplica::killProcess,
        leader,
        leader + 1);
    assertFirstCommitWithin(ofMillis(maxMillis));
  }

  @Test
  void neighborThatIsKilledJustBeforeTheLeaderDelaysNoElection() {
    builder.setPolicy(TuningPolicy.AUTOMATIC);
    startLoadedCluster(FRANKFURT_1);
    getReplica(FRANKFURT_2).killProcess();
    cluster.runFor(ofMillis(30));
    getReplica(FRANKFURT_1).killProcess();
    assertFirstCommitWithin(ofMillis(360));
  }

  @ParameterizedTest
  @CsvSource({"0, 7, 430", "3, 0, 400", "7, 3, 330"})
  void writesResumeAfterTheRegionOfAHandoffsTargetIsKilled(int target, int leader, int maxMillis) {
    builder.setPolicy(TuningPolicy.AUTOMATIC);
    startLoadedCluster(leader);
    controller.setLeader(target);
    cluster.awaitEvent(HANDOFF_STARTED);
    applyToReplicas(SimulatedReplica::killProcess, target, target + 1);
    assertFirstCommitWithin(ofMillis(maxMillis));
  }

  /** The target's neighbor gets its entries through the target, and so misses the handoff. */
  @ParameterizedTest
  @CsvSource({"0, 7, 430", "3, 0, 400", "7, 3, 330"})
  void writesResumeAfterAHandoffsTargetIsKilled(int target, int leader, int maxMillis) {
    builder.setPolicy(TuningPolicy.AUTOMATIC);
    startLoadedCluster(leader);
    controller.setLeader(target);
    cluster.awaitEvent(HANDOFF_STARTED);
    getReplica(target).killProcess();
    assertFirstCommitWithin(ofMillis(maxMillis));
  }

  /** The nearest follower is in Virginia, from where the 9 MB would take over 5 s. */
  @Test
  void restartedRegionCatchesUpFromTheNearbyLeader() {
    builder.setSegmentBytes(1 << 20).setPolicy(TuningPolicy.AUTOMATIC);
    startCluster();
    startRecordLoad(SEOUL, ofMillis(2), 5000);
    applyToReplicas(SimulatedReplica::killProcess, TOKYO_1, TOKYO_2);
    cluster.runFor(ofMillis(3500));

    applyToReplicas(SimulatedReplica::startProcess, TOKYO_1, TOKYO_2);
    cluster.runFor(ofMillis(4250));

    assertThat(sellSeat(SEOUL, SEAT).getLatency()).isLessThan(ofMillis(40));
  }

  @Test
  void stallOfOneFollowerDelaysNoElection() {
    startLoadedCluster(TOKYO_1);
    getReplica(TOKYO_2).pauseProcess();
    cluster.runFor(ofMillis(400));
    getReplica(TOKYO_2).resumeProcess();
    cluster.runFor(ofSeconds(1));

    getReplica(TOKYO_1).pauseProcess();

    assertFirstCommitWithin(ofMillis(680));
  }

  @Test
  void pauseJustAfterAFastElectionIsDetectedAsSoon() {
    startCluster();
    getReplica(TOKYO_1).killProcess();
    int leader = awaitElection();
    getReplica(TOKYO_1).startProcess();
    cluster.runFor(ofSeconds(2));

    getReplica(leader).pauseProcess();

    assertFirstCommitWithin(ofMillis(720));
  }

  @ParameterizedTest
  @ValueSource(ints = {TOKYO_1, FRANKFURT_1, VIRGINIA_1})
  void neighborOfBusyLeaderWinsTheElection(int leader) {
    startLoadedCluster(leader);
    getReplica(leader).killProcess();
    assertThat(awaitElection()).isEqualTo(leader + 1);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 600})
  void distantWriteCommitsWithFirstEntryOfWinner(int voteDelayMillis) {
    startCluster();
    network.dropMessages(hasType(VoteRequest.class));
    Rule votes = network.holdMessages(hasType(Message.FastVote.class));
    getReplica(TOKYO_1).killProcess();
    Call order = submitOrder(FRANKFURT_1, SEAT);
    cluster.runFor(ofMillis(300 + voteDelayMillis));
    votes.releaseMessages();

    awaitElection();
    // The commit takes 148 ms, and its announcement 113 ms.
    cluster.runFor(ofMillis(290));

    assertThat(order.isOk()).isTrue();
    healAndCheckHistory();
  }

  @Test
  void restartedReplicaDoesNotDelayNextFastElection() {
    startCluster();
    getReplica(TOKYO_1).killProcess();
    int leader = awaitElection();
    cluster.runFor(ofSeconds(9));
    getReplica(TOKYO_1).startProcess();
    cluster.runFor(ofSeconds(3));

    getReplica(leader).pauseProcess();

    assertFirstCommitWithin(ofMillis(720));
  }

  @Test
  void writesResumeAfterHandoffToStoppedTarget() {
    startCluster();
    cluster.submitRequest(TOKYO_1, new MoveLeader(FRANKFURT_1));
    stopHandoffTarget();

    assertFirstCommitWithin(ofMillis(950));
  }

  @Test
  void writesResumeAfterControllersHandoffToStoppedTarget() {
    startCluster();
    controller.setLeader(FRANKFURT_1);
    stopHandoffTarget();

    assertFirstCommitWithin(ofMillis(950));
  }

  /** The limit is that of a loaded cluster, whose appends renew the vote leases as late. */
  @ParameterizedTest(name = "{0} ms into the heartbeat interval")
  @ValueSource(ints = {0, 20, 40, 60, 80})
  void writesResumeAfterMoveToStoppedTargetAtAnyPhase(int phaseMillis) {
    startCluster();
    cluster.runFor(ofMillis(phaseMillis));
    cluster.submitRequest(TOKYO_1, new MoveLeader(FRANKFURT_1));
    stopHandoffTarget();

    assertFirstCommitWithin(ofMillis(970));
  }

  @Test
  void voterAnswersEarlyRequestWhenItsWithholdingEnds() {
    useShortLinks();
    startLoadedCluster(TOKYO_1);
    network.delayOneWay(TOKYO_1, VIRGINIA_2, ofMillis(30));
    cluster.runFor(ofMillis(100));
    applyToReplicas(SimulatedReplica::killProcess, TOKYO_1, TOKYO_2);

    cluster.awaitEvent(ELECTION_STARTED);
    cluster.runFor(ofMillis(20));
    assertThat(getEvents(ELECTION_WON)).isEmpty();
    network.dropMessages(hasType(VoteRequest.class));
    cluster.runFor(ofMillis(40));

    assertThat(getEvents(ELECTION_WON)).hasSize(1);
    healAndCheckHistory();
  }

  @Test
  void replicasThatBecomeElectableTogetherDoNotSplitTheVote() {
    useShortLinks();
    startCluster();
    applyToReplicas(SimulatedReplica::killProcess, TOKYO_1, TOKYO_2, VIRGINIA_2);
    cluster.runFor(ofSeconds(1));
    List<Envelope> requests = recordMessages(hasType(VoteRequest.class));

    getReplica(VIRGINIA_2).startProcess();

    assertThat(awaitElection()).isEqualTo(SEOUL);
    assertThat(requests).allMatch(isFrom(SEOUL));
    healAndCheckHistory();
  }

  @Test
  void followersThatLackCommittedEntriesAcceptFirstAppendOfElectedLeader() {
    startCluster();
    startRecordLoad(TOKYO_2, ofMillis(2), 1);
    cluster.runFor(ofMillis(500));
    network.isolateReplicas(TOKYO_1);
    List<Envelope> rejections = recordMessages(hasType(AppendRejected.class));

    int leader = awaitElection();
    assertThat(cluster.getStatus(VIRGINIA_1).lastIndex())
        .isLessThan(cluster.getStatus(leader).commitIndex());
    sellSeat(leader, SEAT);

    assertThat(rejections).isEmpty();
    healAndCheckHistory();
  }

  private void startLoadedCluster(int leader) {
    startCluster();
    moveLeader(leader);
    cluster.runFor(ofSeconds(1));
    startRecordLoad(leader, ofMillis(1), 1);
    cluster.runFor(ofMillis(300));
  }

  private void stopHandoffTarget() {
    cluster.awaitEvent(HANDOFF_STARTED);
    getReplica(FRANKFURT_1).losePower();
  }

  private void assertFirstCommitWithin(Duration limit) {
    stopLoad();
    long failureNanos = cluster.getNowNanos();
    sellSeat(awaitElection(), SEAT);
    assertThat(ofNanos(cluster.getNowNanos() - failureNanos)).isLessThan(limit);
    healAndCheckHistory();
  }
}
