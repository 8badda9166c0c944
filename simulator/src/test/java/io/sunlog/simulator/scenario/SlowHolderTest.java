package io.sunlog.simulator.scenario;

import static io.sunlog.api.v1.SeatState.SEAT_STATE_SOLD;
import static io.sunlog.core.state.context.ProtocolEvent.DISK_FLAGGED;
import static io.sunlog.core.state.context.ProtocolEvent.ELECTION_WON;
import static io.sunlog.simulator.scenario.Messages.carriesEntry;
import static io.sunlog.simulator.scenario.Messages.hasType;
import static io.sunlog.simulator.scenario.Messages.isFrom;
import static io.sunlog.simulator.scenario.Messages.isTo;
import static io.sunlog.simulator.scenario.Messages.requestsLogTail;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.sunlog.core.model.message.Message;
import io.sunlog.simulator.cluster.Call;
import io.sunlog.simulator.cluster.Envelope;
import io.sunlog.simulator.cluster.SimulatedNetwork.Rule;
import io.sunlog.simulator.cluster.SimulatedReplica;
import io.sunlog.simulator.disk.MemoryFileSystem;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A replica restarts, and the only longer log has 4 MB behind an uplink of 2 Mbit/s. */
class SlowHolderTest extends CrashedHoldersScenario {
  private static final long UPLINK_BYTES_PER_SECOND = 250_000;
  private static final Duration TAIL_TRANSFER_TIME = ofSeconds(16);

  @Test
  void restartedVoterDoesNotWaitForEntriesThatTheirWriterHasNotCommitted() {
    startCluster();
    applyToReplicas(SimulatedReplica::killProcess, VIRGINIA_2, SEOUL);
    network.limitUplink(TOKYO_1, UPLINK_BYTES_PER_SECOND);
    appendLongTail();

    getReplica(SEOUL).startProcess();

    assertWritesResume(getReplicasExcept(TOKYO_1, VIRGINIA_2));
  }

  @Test
  void restartedVoterAsksTheNextHolderOnceItHasTheWholeLogOfTheNearest() {
    startCluster();
    network.dropMessages(
        hasType(Message.VoteRequest.class).or(hasType(Message.AppendAccepted.class)));
    network.dropMessages(carriesEntry(_ -> true).and(isTo(TOKYO_2, LONDON_1).negate()));
    submitOrder(TOKYO_1, SEAT);
    cluster.runFor(ofMillis(20));
    network.dropMessages(carriesEntry(_ -> true).and(isTo(TOKYO_2)));
    submitOrder(TOKYO_1, SEAT + 1);
    cluster.runFor(ofMillis(200));
    getReplica(TOKYO_1).killProcess();
    List<Envelope> requests =
        recordMessages(isFrom(SEOUL).and(hasType(Message.LogTailRequest.class)));

    getReplica(SEOUL).restartProcess();
    pollUntil("the first request", () -> !requests.isEmpty());
    cluster.runFor(ofMillis(300));

    assertThat(requests).extracting(Envelope::recipient).containsExactly(TOKYO_2, LONDON_1);
    healAndCheckHistory();
  }

  @ParameterizedTest(name = "the holder reports the commit: {0}")
  @ValueSource(booleans = {false, true})
  void saleSurvivesAlthoughTheFetchDelaysTheHoldersReplies(boolean reportsCommit) {
    rollBackSeoulAndCapHolder(reportsCommit);
    getReplica(TOKYO_2).hangDisk();

    applyToReplicas(SimulatedReplica::startProcess, TOKYO_2, SEOUL);
    cluster.runFor(ofSeconds(40));

    assertSaleSurvives();
  }

  /** Each voter lacks a reported commit. One copy of the tail takes 16 s, and seven take 112 s. */
  @Test
  void witnessesDoNotEachFetchTheTailFromItsHolder() {
    rollBackSeoulAndCapHolder(true);
    network.removeCap(TOKYO_2);
    network.limitUplink(TOKYO_2, UPLINK_BYTES_PER_SECOND);
    getReplica(TOKYO_2).hangDisk();
    List<Envelope> requests =
        recordMessages(isTo(TOKYO_2).and(hasType(Message.LogTailRequest.class)));

    applyToReplicas(SimulatedReplica::startProcess, TOKYO_2, SEOUL);
    cluster.runFor(ofSeconds(30));

    assertThat(requests).extracting(Envelope::sender).containsOnly(SEOUL);
    assertThat(getReplica(LONDON_1).getStatus().appliedIndex()).isGreaterThan(saleIndex);
    assertSaleSurvives();
  }

  /** Its appends to other followers fill the one queue, so seoul-1 receives nothing for seconds. */
  @ParameterizedTest(name = "the holder reports the commit: {0}")
  @ValueSource(booleans = {false, true})
  void saleSurvivesIfTheElectedHolderFillsItsLinkQueue(boolean reportsCommit) {
    rollBackSeoulAndCapHolder(reportsCommit);

    applyToReplicas(SimulatedReplica::startProcess, TOKYO_2, SEOUL);

    assertThatCode(() -> cluster.runFor(ofSeconds(200))).doesNotThrowAnyException();
    assertSaleSurvives();
  }

  @ParameterizedTest(name = "the holder reports the commit: {0}")
  @ValueSource(booleans = {false, true})
  void saleSurvivesIfTheHoldersQueueIsFullBeforeItsFirstReply(boolean reportsCommit) {
    rollBackSeoulAndCapHolder(reportsCommit);
    getReplica(TOKYO_2).startProcess();
    pollUntil("the holder's election", () -> getReporters(ELECTION_WON).contains(TOKYO_2));

    getReplica(SEOUL).startProcess();

    assertThatCode(() -> cluster.runFor(ofSeconds(200))).doesNotThrowAnyException();
    assertSaleSurvives();
  }

  /** One copy of the tail takes 16 s, and one for each follower takes 112 s. */
  @ParameterizedTest(name = "the holder reports the commit: {0}")
  @ValueSource(booleans = {false, true})
  void electedHolderDoesNotQueueItsTailForEachFollower(boolean reportsCommit) {
    rollBackSeoulAndCapHolder(reportsCommit);

    applyToReplicas(SimulatedReplica::startProcess, TOKYO_2, SEOUL);
    cluster.runFor(ofSeconds(60));

    assertThat(getReplica(LONDON_1).getStatus().appliedIndex()).isGreaterThan(saleIndex);
    assertSaleSurvives();
  }

  /** One copy of the tail takes 25 s, and the holder steps down soon after each election. */
  @ParameterizedTest(name = "the holder reports the commit: {0}")
  @ValueSource(booleans = {false, true})
  void failedLeaderDoesNotInterruptTheFetchOfItsTail(boolean reportsCommit) {
    rollBackSeoulAndCapHolder(reportsCommit);
    network.capBandwidth(TOKYO_2, 160_000, ofMinutes(5));

    applyToReplicas(SimulatedReplica::startProcess, TOKYO_2, SEOUL);
    cluster.runFor(ofSeconds(60));

    assertThat(getReporters(ELECTION_WON)).containsExactly(TOKYO_2, SEOUL);
    assertSaleSurvives();
  }

  /** With fair queueing its heartbeats pass the queue, so it would be elected again and again. */
  @Test
  void failedLeaderWithPromptHeartbeatsDoesNotCampaignDuringTheFetchOfItsTail() {
    rollBackSeoulAndCapHolder(false);
    network.removeCap(TOKYO_2);
    network.limitUplink(TOKYO_2, UPLINK_BYTES_PER_SECOND);

    applyToReplicas(SimulatedReplica::startProcess, TOKYO_2, SEOUL);
    cluster.runFor(ofSeconds(60));

    assertThat(getReplica(LONDON_1).getStatus().appliedIndex()).isGreaterThan(saleIndex);
    assertSaleSurvives();
  }

  @ParameterizedTest(name = "the holder reports the commit: {0}")
  @ValueSource(booleans = {false, true})
  void pausedVoterContinuesItsTailFetch(boolean reportsCommit) {
    startSlowTailFetch(reportsCommit);
    List<Envelope> requests = recordTailRequests();

    for (int pauseCount = 0; pauseCount < 3; pauseCount++) {
      getReplica(SEOUL).pauseProcess();
      cluster.runFor(ofMillis(1200));
      // The transport can deliver the buffered chunks before the buffered replies.
      Rule replies = network.holdMessages(isTo(SEOUL).and(hasType(Message.HeartbeatReply.class)));
      getReplica(SEOUL).resumeProcess();
      cluster.runFor(ofMillis(50));
      replies.releaseMessages();
      cluster.runFor(ofMillis(2750));
    }

    assertTailFetchCompletes(requests);
  }

  @ParameterizedTest(name = "the holder reports the commit: {0}")
  @ValueSource(booleans = {false, true})
  void tailFetchContinuesWhileTheHolderLeads(boolean reportsCommit) {
    startSlowTailFetch(reportsCommit);

    network.releaseAllRules();
    List<Envelope> requests = recordTailRequests();
    Rule acknowledgements =
        network.dropMessages(isTo(TOKYO_2).and(hasType(Message.AppendAccepted.class)));
    pollUntil("the holder's election", () -> getReporters(ELECTION_WON).contains(TOKYO_2));
    network.dropMessages(isFrom(TOKYO_2).and(hasType(Message.VoteRequest.class)));
    cluster.runFor(ofSeconds(2));
    network.isolateReplicas(TOKYO_2, SEOUL);
    cluster.runFor(ofSeconds(4));
    for (int peer : getReplicasExcept(SEOUL)) {
      network.healLink(SEOUL, peer);
    }
    acknowledgements.releaseMessages();
    cluster.runFor(ofSeconds(10));

    assertTailFetchCompletes(requests);
  }

  /** Returns once the first chunk has reached seoul-1. A rule keeps tokyo-2 from being elected. */
  private void startSlowTailFetch(boolean reportsCommit) {
    rollBackSeoulAndCapHolder(reportsCommit);
    network.removeCap(TOKYO_2);
    network.limitUplink(TOKYO_2, UPLINK_BYTES_PER_SECOND);
    network.dropMessages(isFrom(TOKYO_2).and(hasType(Message.VoteRequest.class)));
    List<Envelope> chunks =
        recordMessages(isTo(SEOUL).and(hasType(Message.LogTailChunk.class)).and(isFrom(TOKYO_2)));
    applyToReplicas(SimulatedReplica::startProcess, TOKYO_2, SEOUL);
    pollUntil("the first chunk", () -> !chunks.isEmpty());
  }

  private List<Envelope> recordTailRequests() {
    return recordMessages(isFrom(SEOUL).and(hasType(Message.LogTailRequest.class)));
  }

  private void assertTailFetchCompletes(List<Envelope> repeatedRequests) {
    cluster.runFor(ofSeconds(10));
    assertThat(repeatedRequests).isEmpty();
    assertThat(getReplica(LONDON_1).getStatus().appliedIndex()).isGreaterThan(saleIndex);
    network.releaseAllRules();
    assertSaleSurvives();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restartedVotersDoNotWaitForTheUploadsOfASlowGateway(boolean afterFailedBallot) {
    startCluster();
    if (!afterFailedBallot) {
      getReplica(VIRGINIA_2).killProcess();
    }
    network.cutLink(VIRGINIA_1, VIRGINIA_2);
    network.cutLink(VIRGINIA_1, TOKYO_1);
    network.cutLink(VIRGINIA_1, TOKYO_2);
    for (int peer : getReplicasExcept(VIRGINIA_1)) {
      network.delayOneWay(VIRGINIA_1, peer, ofMillis(500));
    }
    cluster.runFor(ofSeconds(3));
    startRecordLoad(VIRGINIA_1, ofMillis(10), 60_000);
    network.limitUplink(VIRGINIA_1, 125_000);
    cluster.runFor(ofSeconds(3));
    stopLoad();
    if (afterFailedBallot) {
      network.dropMessages(
          envelope -> envelope.message() instanceof Message.VoteReply reply && !reply.preVote());
      getReplica(TOKYO_1).pauseProcess();
      pollUntil("a ballot", () -> cluster.getStatus(VIRGINIA_1).term() > 1);
      getReplica(VIRGINIA_2).killProcess();
      cluster.runFor(ofSeconds(1));
      network.releaseAllRules();
    }

    applyToReplicas(SimulatedReplica::restartProcess, TOKYO_1, TOKYO_2);

    assertWritesResume(getReplicasExcept(VIRGINIA_1, VIRGINIA_2));
  }

  /** Its clients' writes fill the holder's queue before a heartbeat has reported the sale. */
  @Test
  void saleSurvivesIfTheHoldersHeartbeatsAreQueuedBehindItsUploads() {
    startCluster();
    MemoryFileSystem earlierDisk = getReplica(SEOUL).copyDisk();
    network.isolateReplicas(TOKYO_1, TOKYO_2, SEOUL);
    network.cutLink(TOKYO_2, SEOUL);
    sellSeat(TOKYO_1, SEAT);
    applyToReplicas(SimulatedReplica::killProcess, TOKYO_1, SEOUL);
    getReplica(SEOUL).rollBackDisk(earlierDisk);

    assertThatCode(this::restartSeoulDuringUpload).doesNotThrowAnyException();

    network.releaseAllRules();
    assertSaleSurvives();
  }

  /** To the seven connected replicas, this equals the previous test. */
  @Test
  void restartedVoterWaitsForAGatewayOnlyWhileItsUploadArrives() {
    startCluster();
    applyToReplicas(SimulatedReplica::losePower, TOKYO_1, SEOUL);

    restartSeoulDuringUpload();

    assertThat(getEvents(ELECTION_WON)).isEmpty();
    assertWritesResume(getReplicasExcept(TOKYO_1, TOKYO_2));
  }

  @Test
  @ExpectedToFail(value = "HANG-376", withExceptions = AssertionError.class)
  void restartedVoterDoesNotWaitForTheUploadOfAGatewayWithoutHeartbeats() {
    startCluster();
    applyToReplicas(SimulatedReplica::losePower, TOKYO_1, SEOUL);
    network.holdMessages(isFrom(TOKYO_2));
    cluster.runFor(ofMillis(500));
    repeatAction(ofMillis(50), () -> network.reportPartialDataMessage(TOKYO_2, LONDON_1));

    getReplica(SEOUL).startProcess();

    assertWritesResume(getReplicasExcept(TOKYO_1, TOKYO_2));
  }

  /** For 10 s, only parts of one message from tokyo-2 arrive, at london-1. */
  private void restartSeoulDuringUpload() {
    network.holdMessages(isFrom(TOKYO_2));
    cluster.runFor(ofMillis(500));
    network.healAllLinks();
    getReplica(SEOUL).startProcess();
    for (int partCount = 0; partCount < 200; partCount++) {
      network.reportPartialDataMessage(TOKYO_2, LONDON_1);
      cluster.runFor(ofMillis(50));
    }
  }

  /** At 1 Mbit/s one batch takes 2.4 s, so only partial messages show that the holder runs. */
  @ParameterizedTest(name = "the holder reports the commit: {0}")
  @ValueSource(booleans = {false, true})
  void saleSurvivesIfTheHoldersSharedQueueIsVerySlow(boolean reportsCommit) {
    rollBackSeoulAndCapHolder(reportsCommit);
    network.reportPartialMessagesOfCaps();
    network.capBandwidth(TOKYO_2, 125_000, ofMinutes(5));

    applyToReplicas(SimulatedReplica::startProcess, TOKYO_2, SEOUL);

    assertThatCode(() -> cluster.runFor(ofSeconds(200))).doesNotThrowAnyException();
    assertSaleSurvives();
  }

  /**
   * Only appends report the commit index, because no later heartbeat of a holder arrives. The next
   * leader's padding passes a few lost indexes, but not 2,000.
   */
  @ParameterizedTest
  @ValueSource(ints = {0, 2000})
  void replicasDoNotWaitForACommitIndexThatWasLost(int furtherWriteCount) {
    startCluster();
    MemoryFileSystem earlierDisk = getReplica(SEOUL).copyDisk();
    long earlierIndex = getReplica(SEOUL).getStatus().appliedIndex();
    network.dropMessages(
        isTo(getReplicasExcept(TOKYO_1, TOKYO_2, SEOUL))
            .and(carriesEntry(_ -> true).or(hasType(Message.Heartbeat.class))));
    for (int seat = 0; seat < 5; seat++) {
      sellSeat(TOKYO_1, seat);
    }
    List<Call> orders =
        IntStream.range(0, furtherWriteCount).mapToObj(_ -> submitOrder(TOKYO_1, 0)).toList();
    cluster.awaitCondition("the answers", () -> orders.stream().allMatch(Call::isDone));
    cluster.runFor(ofMillis(300));
    applyToReplicas(SimulatedReplica::killProcess, TOKYO_1, TOKYO_2);
    getReplica(SEOUL).rollBackDisk(earlierDisk);
    cluster.runFor(ofMillis(500));
    network.releaseAllRules();

    getReplica(SEOUL).startProcess();
    cluster.acceptLossAfter(earlierIndex);
    cluster.runFor(ofSeconds(10));

    assertThat(getReplica(LONDON_1).getStatus().ready()).isTrue();
  }

  @Test
  void restartedVoterFetchesTheLogOfAnUnelectableFollower() {
    connectHolderOnlyToSeoul();

    getReplica(SEOUL).startProcess();

    assertWritesResume(getReplicasExcept(TOKYO_1, TOKYO_2));
  }

  @Test
  void restartedVoterDoesNotWaitForAHolderThatCannotSendItsLog() {
    connectHolderOnlyToSeoul();
    network.dropMessages(hasType(Message.LogTailRequest.class));

    getReplica(SEOUL).startProcess();

    assertWritesResume(getReplicasExcept(TOKYO_1, TOKYO_2));
  }

  private void connectHolderOnlyToSeoul() {
    startCluster();
    network.isolateReplicas(TOKYO_1, TOKYO_2);
    submitOrder(TOKYO_1, SEAT);
    cluster.runFor(ofMillis(50));
    applyToReplicas(SimulatedReplica::killProcess, TOKYO_1, SEOUL);
    network.healLink(TOKYO_2, SEOUL);
  }

  /** To the running replicas, this equals a rollback of seoul-1 after a commit of the tail. */
  @Test
  void writesResumeOnceTheTailHasLeftTheSlowFollowerOfADeadLeader() {
    restartSeoulBesideSlowFollower();
    cluster.runFor(TAIL_TRANSFER_TIME);

    assertWritesResume(getReplicasExcept(TOKYO_1, TOKYO_2));
  }

  @Test
  @ExpectedToFail(value = "HANG-376", withExceptions = AssertionError.class)
  void restartedVoterDoesNotWaitForTheTailOfASlowFollower() {
    restartSeoulBesideSlowFollower();

    assertWritesResume(getReplicasExcept(TOKYO_1, TOKYO_2));
  }

  private void restartSeoulBesideSlowFollower() {
    startCluster();
    network.isolateReplicas(TOKYO_1, TOKYO_2);
    appendLongTail();
    applyToReplicas(SimulatedReplica::losePower, TOKYO_1, SEOUL);
    network.healAllLinks();
    network.limitUplink(TOKYO_2, UPLINK_BYTES_PER_SECOND);
    getReplica(SEOUL).startProcess();
  }

  @Test
  @ExpectedToFail(value = "HANG-376", withExceptions = AssertionError.class)
  void restartedVoterDoesNotWaitForAVeryDistantFollower() {
    killLeaderAfterAppendToOneFollower();
    getReplica(SEOUL).losePower();
    getReplica(SEOUL).startProcess();

    assertWritesResumeAfterHolderDelayGrows(TOKYO_1);
  }

  /** The holder has a short tail and a round trip that grows to 12 s. */
  @Test
  void writesResumeAfterOneRoundTripToAVeryDistantFollower() {
    killLeaderAfterAppendToOneFollower();
    getReplica(SEOUL).losePower();
    getReplica(SEOUL).startProcess();

    increaseHolderDelay();
    cluster.runFor(ofSeconds(12));

    assertWritesResume(getReplicasExcept(TOKYO_1, TOKYO_2));
  }

  /** To the eight running replicas, this equals the previous test. */
  @Test
  void saleSurvivesIfItsOnlyLiveHolderHasALongRoundTrip() {
    startCluster();
    MemoryFileSystem earlierDisk = getReplica(SEOUL).copyDisk();
    network.isolateReplicas(TOKYO_1, TOKYO_2, SEOUL);
    network.cutLink(TOKYO_2, SEOUL);
    sellSeatWithoutAnnouncingItsCommit();
    applyToReplicas(SimulatedReplica::losePower, TOKYO_1, SEOUL);
    cluster.runFor(ofSeconds(3));
    network.releaseAllRules();
    network.healAllLinks();
    getReplica(SEOUL).rollBackDisk(earlierDisk);
    getReplica(SEOUL).startProcess();

    increaseHolderDelay();
    cluster.runFor(ofSeconds(30));

    assertThat(readSeat(LONDON_1, SEAT)).isEqualTo(SEAT_STATE_SOLD);
  }

  @Test
  void runningVotersDoNotWaitForAFollowerWithALongRoundTrip() {
    killLeaderAfterAppendToOneFollower();
    getReplica(SEOUL).resumeProcess();

    assertWritesResumeAfterHolderDelayGrows(TOKYO_1);
  }

  @Test
  @ExpectedToFail(value = "HANG-90", withExceptions = AssertionError.class)
  void restartedLeaderDoesNotWaitForItsUnsyncedEntryAtADelayedFollower() {
    startCluster();
    getReplica(VIRGINIA_2).killProcess();
    network.isolateReplicas(TOKYO_1, TOKYO_2);
    getReplica(TOKYO_1).hangDisk();
    submitOrder(TOKYO_1, SEAT);
    cluster.runFor(ofMillis(50));
    getReplica(TOKYO_1).losePower();
    getReplica(TOKYO_1).cancelDiskFaults();
    getReplica(TOKYO_1).repairDiskSpeed();
    network.healAllLinks();

    getReplica(TOKYO_1).startProcess();

    assertWritesResumeAfterHolderDelayGrows(VIRGINIA_2);
  }

  /** To the eight running replicas, this equals the previous test. */
  @Test
  void saleSurvivesIfItsRolledBackLeaderNeedsADelayedFollower() {
    startCluster();
    MemoryFileSystem earlierDisk = getReplica(TOKYO_1).copyDisk();
    network.isolateReplicas(TOKYO_1, TOKYO_2, VIRGINIA_2);
    network.dropMessages(isFrom(TOKYO_1).and(hasType(Message.Heartbeat.class)));
    sellSeatWithoutAnnouncingItsCommit();
    getReplica(VIRGINIA_2).losePower();
    getReplica(TOKYO_1).losePower();
    getReplica(TOKYO_1).rollBackDisk(earlierDisk);
    cluster.runFor(ofMillis(100));
    network.releaseAllRules();
    network.healAllLinks();
    getReplica(TOKYO_1).startProcess();

    increaseHolderDelay();
    cluster.runFor(ofSeconds(30));

    assertThat(getReporters(DISK_FLAGGED)).isEmpty();
    assertThat(readSeat(LONDON_1, SEAT)).isEqualTo(SEAT_STATE_SOLD);
  }

  /** Leaves seoul-1 paused, so that the other six replicas have elected no leader. */
  private void killLeaderAfterAppendToOneFollower() {
    startCluster();
    network.isolateReplicas(TOKYO_1, TOKYO_2);
    submitOrder(TOKYO_1, SEAT);
    cluster.runFor(ofMillis(50));
    getReplica(TOKYO_1).losePower();
    getReplica(SEOUL).pauseProcess();
    cluster.runFor(ofSeconds(3));
    network.healAllLinks();
  }

  private void assertWritesResumeAfterHolderDelayGrows(int deadReplica) {
    increaseHolderDelay();
    assertWritesResume(getReplicasExcept(deadReplica, TOKYO_2));
  }

  /** The holder's tail cannot be replicated until the delay has reached its final value. */
  private void increaseHolderDelay() {
    Rule tailRequests = network.dropMessages(requestsLogTail());
    Rule voteRequests =
        network.dropMessages(isFrom(TOKYO_2).and(hasType(Message.VoteRequest.class)));
    for (int delayMillis = 100; delayMillis <= 12_000; delayMillis += 100) {
      for (int peer : getReplicasExcept(TOKYO_2)) {
        network.delayOneWay(TOKYO_2, peer, ofMillis(delayMillis));
      }
      cluster.runFor(ofMillis(100));
    }
    tailRequests.releaseMessages();
    voteRequests.releaseMessages();
  }

  @ParameterizedTest(name = "it arrives after the new start's heartbeat: {0}")
  @ValueSource(booleans = {false, true})
  void leaderCountsNoAcknowledgementOfAnEarlierStart(boolean arrivesLate) {
    startCluster();
    network.isolateReplicas(TOKYO_1, TOKYO_2, SEOUL);
    Rule secondAcknowledgement =
        network.holdMessages(isFrom(TOKYO_2).and(hasType(Message.AppendAccepted.class)));
    boolean[] isDelaying = {arrivesLate};
    Rule earlierStart =
        network.holdMessages(isFrom(SEOUL).and(isTo(TOKYO_1)).and(_ -> isDelaying[0]));
    cluster.runFor(ofMillis(150));
    Call order = submitOrder(TOKYO_1, SEAT);
    cluster.runFor(ofMillis(150));
    isDelaying[0] = false;
    network.cutLink(TOKYO_2, SEOUL);
    network.dropMessages(isTo(SEOUL).and(carriesEntry(_ -> true)));
    getReplica(SEOUL).restartProcess();
    cluster.runFor(ofMillis(60));
    getReplica(SEOUL).killProcess();
    cluster.runFor(ofMillis(60));

    earlierStart.releaseMessages();
    secondAcknowledgement.releaseMessages();
    cluster.runFor(ofMillis(200));

    assertThat(order.isOk()).isFalse();
    healAndCheckHistory();
  }

  private void rollBackSeoulAndCapHolder(boolean reportsCommit) {
    startCluster();
    if (!reportsCommit) {
      // A leader keeps only as many bytes uncommitted as it has recently committed in a second.
      appendLongTail();
      appendLongTail();
      cluster.runFor(ofSeconds(1));
    }
    MemoryFileSystem earlierDisk = getReplica(SEOUL).copyDisk();
    network.isolateReplicas(TOKYO_1, TOKYO_2, SEOUL);
    network.cutLink(TOKYO_2, SEOUL);
    if (reportsCommit) {
      appendLongTail();
      saleIndex = sellSeat(TOKYO_1, SEAT).getResponse().getIndex();
      // tokyo-2 saves its commit index.
      cluster.runFor(ofMillis(1200));
    } else {
      // One commit covers the tail and the sale, and tokyo-2 does not learn of it.
      Rule acknowledgements =
          network.holdMessages(isFrom(SEOUL).and(hasType(Message.AppendAccepted.class)));
      appendLongTail();
      Call sale = submitOrder(TOKYO_1, SEAT);
      cluster.runFor(ofMillis(50));
      network.cutLink(TOKYO_1, TOKYO_2);
      acknowledgements.releaseMessages();
      saleIndex = awaitOk(sale).getResponse().getIndex();
    }
    applyToReplicas(SimulatedReplica::killProcess, TOKYO_1, TOKYO_2, SEOUL);
    cluster.runFor(ofMillis(500));
    network.healAllLinks();
    network.capBandwidth(TOKYO_2, UPLINK_BYTES_PER_SECOND, ofMinutes(5));
    getReplica(SEOUL).rollBackDisk(earlierDisk);
  }

  private void appendLongTail() {
    startRecordLoad(TOKYO_1, ofMillis(5), 50_000);
    cluster.runFor(ofMillis(400));
    stopLoad();
  }
}
