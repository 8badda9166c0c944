package io.sunlog.simulator.scenario;

import static io.sunlog.core.state.context.ProtocolEvent.ELECTION_STARTED;
import static io.sunlog.core.state.context.ProtocolEvent.ELECTION_WON;
import static io.sunlog.core.state.context.ProtocolEvent.FAST_VOTE_CAST;
import static io.sunlog.core.state.context.ProtocolEvent.HANDOFF_STARTED;
import static io.sunlog.simulator.scenario.Messages.hasType;
import static io.sunlog.simulator.scenario.Messages.isFrom;
import static io.sunlog.simulator.scenario.Messages.isTo;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.model.message.Message.Append;
import io.sunlog.core.model.message.Message.Heartbeat;
import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.model.request.Request.MoveLeader;
import io.sunlog.simulator.cluster.Envelope;
import io.sunlog.simulator.cluster.SimulatedNetwork;
import io.sunlog.simulator.cluster.SimulatedNetwork.Rule;
import io.sunlog.simulator.cluster.SimulatedReplica;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The faults after which no fast ballot may start. */
class SuspicionTest extends Scenario {
  @Test
  void leaderThatStallsFor200MillisecondsKeepsItsTerm() {
    startCluster();
    sellSeat(TOKYO_1, SEAT);

    getReplica(TOKYO_1).pauseProcess();
    List<Envelope> suspicions = recordSuspicions();
    cluster.runFor(ofMillis(200));
    getReplica(TOKYO_1).resumeProcess();

    assertTermContinues();
    assertThat(suspicions).isEmpty();
  }

  @Test
  void statusShowsTheSuspicionWhileTheReplicaIsStillReady() {
    startCluster();
    sellSeat(TOKYO_1, SEAT);

    getReplica(TOKYO_1).pauseProcess();
    cluster.runFor(ofMillis(200));
    assertThat(cluster.getStatus(SEOUL).suspectsLeader()).isFalse();
    cluster.runFor(ofMillis(100));
    assertThat(cluster.getStatus(SEOUL).suspectsLeader()).isTrue();
    assertThat(cluster.getStatus(SEOUL).ready()).isTrue();

    cluster.runFor(ofSeconds(2));
    assertThat(cluster.getStatus(SEOUL).suspectsLeader()).isFalse();
  }

  @Test
  void leaderOnBusyHostKeepsItsTermThroughLongerStalls() {
    startCluster();
    startRecordLoad(TOKYO_1, ofMillis(10), 1);

    for (int stallMillis : new int[] {190, 340, 160, 600}) {
      cluster.runFor(ofSeconds(6));
      getReplica(TOKYO_1).pauseProcess();
      cluster.runFor(ofMillis(stallMillis));
      getReplica(TOKYO_1).resumeProcess();
    }

    assertTermContinues();
  }

  @ParameterizedTest(name = "followers stall for {0} ms, then the leader for {1} ms")
  @CsvSource({"150, 400", "600, 1600"})
  void followersThatHaveStalledTolerateLongerStallOfLeader(int followerMillis, int leaderMillis) {
    startClusterWithStalledFollowers(followerMillis);

    stallReplicas(leaderMillis, TOKYO_1);

    assertTermContinues();
  }

  @Test
  void leadersPauseDuringAWriteIsNoStallOfItsDisk() {
    startClusterWithStalledFollowers(600);
    getReplica(TOKYO_1).slowDisk(ofMillis(20));
    cluster.runFor(ofMillis(100));

    stallReplicas(1600, TOKYO_1);

    getReplica(TOKYO_1).repairDiskSpeed();
    assertTermContinues();
  }

  @Test
  void followersThatHaveStalledReplaceKilledLeaderWithoutDelay() {
    startClusterWithStalledFollowers(600);

    getReplica(TOKYO_1).killProcess();
    cluster.runFor(ofMillis(300));

    assertThat(getEvents(ELECTION_WON)).hasSize(1);
  }

  @ParameterizedTest(name = "a stall of {0} ms, {1} s earlier")
  @CsvSource({"200, 10", "4000, 2"})
  void oldStallOrOutageOfFollowersDelaysNoElection(int followerMillis, int ageSeconds) {
    startClusterWithStalledFollowers(followerMillis);
    cluster.runFor(ofSeconds(ageSeconds));

    stallReplicas(550, TOKYO_1);

    assertThat(getEvents(ELECTION_WON)).hasSize(1);
  }

  @Test
  void heartbeatIntervalIsNotDoubledLikeAStall() {
    useShortLinks();
    startCluster();
    cluster.runFor(ofSeconds(1));
    List<Envelope> appends = recordMessages(hasType(Append.class));
    pollUntil("a heartbeat append", () -> !appends.isEmpty());
    stallReplicas(175, TOKYO_1);
    cluster.runFor(ofSeconds(1));
    sellSeat(TOKYO_1, SEAT);

    stallReplicas(300, TOKYO_1);

    assertThat(getEvents(FAST_VOTE_CAST)).isNotEmpty();
  }

  @Test
  void stallOfSharedHostRaisesNoSuspicion() {
    useShortLinks();
    startCluster();
    applyToReplicas(SimulatedReplica::pauseProcess, getAllReplicas());
    cluster.runFor(ofMillis(400));

    applyToReplicas(SimulatedReplica::resumeProcess, getReplicasExcept(TOKYO_1));
    cluster.runFor(ofMillis(80));
    getReplica(TOKYO_1).resumeProcess();

    assertTermContinues();
  }

  @Test
  void shortStallsOfSharedHostRaiseNoSuspicion() {
    useShortLinks();
    startCluster();
    sellSeat(TOKYO_1, SEAT);
    getReplica(TOKYO_1).pauseProcess();

    for (int round = 0; round < 5; round++) {
      stallReplicas(70, getReplicasExcept(TOKYO_1));
      cluster.runFor(ofMillis(10));
    }
    getReplica(TOKYO_1).resumeProcess();

    assertTermContinues();
  }

  @Test
  void leaderThatAcceptsReconnectionKeepsItsTermAfterItsStreamsClose() {
    useShortLinks();
    startCluster();
    Rule reconnection = network.dropMessages(isFrom(TOKYO_1));
    List<Envelope> suspicions = recordSuspicions();

    network.closeStreams(TOKYO_1, false);
    cluster.runFor(ofMillis(40));
    reconnection.releaseMessages();

    assertTermContinues();
    assertThat(suspicions).isNotEmpty().noneMatch(isFrom(TOKYO_2));
  }

  @Test
  void oneFollowerThatHearsTheLeaderPreventsFastBallot() {
    useShortLinks();
    startCluster();
    sellSeat(TOKYO_1, SEAT);
    Rule cut = network.holdMessages(isFrom(TOKYO_1).and(isTo(LONDON_1).negate()));
    List<Envelope> suspicions = recordSuspicions();

    cluster.runFor(ofMillis(400));
    cut.releaseMessages();

    assertTermContinues();
    assertThat(suspicions.stream().map(Envelope::sender).distinct()).hasSize(7);
  }

  @Test
  void oldSuspicionDoesNotCompleteFastBallot() {
    useShortLinks();
    startCluster();
    Rule firstCut = network.dropMessages(isFrom(TOKYO_1).and(isTo(LONDON_1)));
    List<Envelope> suspicions = recordSuspicions();
    pollUntil("a suspicion to reach all peers", () -> suspicions.size() >= 8);
    network.dropMessages(isFrom(LONDON_1).and(hasType(Heartbeat.class)));
    firstCut.releaseMessages();
    sellSeat(TOKYO_1, SEAT);

    Rule secondCut = network.holdMessages(isFrom(TOKYO_1).and(isTo(LONDON_1).negate()));
    cluster.runFor(ofMillis(400));
    secondCut.releaseMessages();

    assertTermContinues();
  }

  @Test
  void targetOfHandoffGetsOneRoundTripMore() {
    startCluster();
    cluster.submitRequest(TOKYO_1, new MoveLeader(FRANKFURT_1));
    cluster.awaitEvent(HANDOFF_STARTED);

    getReplica(FRANKFURT_1).pauseProcess();
    cluster.runFor(ofMillis(500));
    getReplica(FRANKFURT_1).resumeProcess();

    assertTermContinues();
    assertThat(cluster.findLeader()).isEqualTo(FRANKFURT_1);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void secondStallWithinTenSecondsStartsNoFastBallot(int extraPauseSeconds) {
    useShortLinks();
    startCluster();
    getReplica(TOKYO_1).pauseProcess();
    int leader = awaitElection();
    // After the shorter pause, tokyo-1 also tolerates the next stall.
    cluster.runFor(ofSeconds(extraPauseSeconds));
    getReplica(TOKYO_1).resumeProcess();
    cluster.runFor(ofSeconds(2));

    getReplica(leader).pauseProcess();
    cluster.runFor(ofMillis(400));
    getReplica(leader).resumeProcess();
    cluster.runFor(ofSeconds(1));

    assertThat(getReporters(ELECTION_WON)).containsExactly(leader);
    healAndCheckHistory();
  }

  @Test
  void suspicionEndsAfterOneSecondOfSilence() {
    useShortLinks();
    startCluster();
    applyToReplicas(SimulatedReplica::killProcess, TOKYO_1, TOKYO_2, SEOUL);
    List<Envelope> suspicions = recordSuspicions();
    cluster.runFor(ofMillis(1100));
    assertThat(suspicions).isNotEmpty();

    suspicions.clear();
    cluster.runFor(ofMillis(500));

    assertThat(suspicions).isEmpty();
    healAndCheckHistory();
  }

  @Test
  void handoffsUnderMessageLossStartNoElection() {
    startCluster();
    network.setNoise(new SimulatedNetwork.Noise(0.001, 0, 0, Duration.ZERO));
    startRecordLoad(VIRGINIA_1, ofMillis(50), 1);
    int moveCount = Integer.getInteger("scenario.moveCount", 9);

    for (int move = 1; move <= moveCount; move++) {
      int target = 4 * move % REPLICA_COUNT;
      cluster.submitRequest(target, new MoveLeader(target));
      cluster.runFor(ofSeconds(3));
    }

    // A target that has just lost an append is refused.
    assertThat(getEvents(HANDOFF_STARTED)).hasSizeGreaterThan(moveCount * 2 / 3);

    assertTermContinues();
  }

  private List<Envelope> recordSuspicions() {
    return recordMessages(
        hasType(
            Heartbeat.class, heartbeat -> heartbeat.election().suspect() != Membership.NO_REPLICA));
  }

  private void startClusterWithStalledFollowers(int stallMillis) {
    startCluster();
    startRecordLoad(TOKYO_1, ofMillis(10), 1);
    stallReplicas(stallMillis, FRANKFURT_1, LONDON_1);
    cluster.runFor(ofSeconds(1));
  }

  private void stallReplicas(int stallMillis, int... replicas) {
    applyToReplicas(SimulatedReplica::pauseProcess, replicas);
    cluster.runFor(ofMillis(stallMillis));
    applyToReplicas(SimulatedReplica::resumeProcess, replicas);
  }

  private void assertTermContinues() {
    cluster.runFor(ofSeconds(1));
    assertThat(getEvents(FAST_VOTE_CAST)).isEmpty();
    assertThat(getEvents(ELECTION_STARTED)).isEmpty();
    healAndCheckHistory();
  }
}
