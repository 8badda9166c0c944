package io.sunlog.simulator.scenario;

import static io.sunlog.api.v1.SeatState.SEAT_STATE_FREE;
import static io.sunlog.api.v1.SeatState.SEAT_STATE_HELD;
import static io.sunlog.api.v1.SeatState.SEAT_STATE_SOLD;
import static io.sunlog.simulator.scenario.Messages.hasType;
import static io.sunlog.simulator.scenario.Messages.isFrom;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofNanos;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.api.v1.Request;
import io.sunlog.core.model.log.AppliedEntry;
import io.sunlog.core.model.log.Payload;
import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.request.Request.Recover;
import io.sunlog.simulator.cluster.Call;
import io.sunlog.simulator.cluster.InventoryRequests;
import io.sunlog.simulator.cluster.SimulatedNetwork.Rule;
import io.sunlog.simulator.cluster.SimulatedReplica;
import io.sunlog.simulator.cluster.SimulatedTopology;
import java.time.Duration;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The duration of a hold on three replicas, through failovers and with wrong clocks. */
class LogTimeTest extends Scenario {
  private static final int LEADER = 0;
  private static final int SUCCESSOR = 1;
  private static final int GATEWAY = 2;
  private static final int TTL_SECONDS = 30;

  private long holdNanos;
  private String holdId;

  @BeforeEach
  void createHold() {
    SimulatedTopology topology = SimulatedTopology.createUniform(3, 30);
    topology.roundTripMicros()[LEADER][SUCCESSOR] = 4000;
    topology.roundTripMicros()[SUCCESSOR][LEADER] = 4000;
    builder.setTopology(topology);
    controller.setReplicationQuorum(2);
    startCluster();
    holdNanos = cluster.getNowNanos();
    holdId =
        awaitOk(
                submitWrite(
                    LEADER, InventoryRequests.createHold(EVENT_ID, "ann", SEAT, TTL_SECONDS)))
            .getResponse()
            .getHoldResult()
            .getHoldId();
  }

  @Test
  void restartedSuccessorContinuesTheLeadersLogTime() {
    cluster.runFor(ofSeconds(15));
    getReplica(SUCCESSOR).restartProcess();
    cluster.runFor(ofSeconds(3));
    failOverToSuccessor();
    assertHoldEndsOnTime();
  }

  @Test
  void successorThatReceivedTheLastEntryLateContinuesTheLeadersLogTime() {
    isolateReplica(SUCCESSOR);
    sellSeat(LEADER, SEAT + 1);
    cluster.runFor(ofSeconds(15));
    network.releaseAllRules();
    cluster.runFor(ofSeconds(5));
    failOverToSuccessor();
    assertHoldEndsOnTime();
  }

  @Test
  void logTimeSurvivesOnOneFollower() {
    cluster.runFor(ofSeconds(15));
    network.dropMessages(
        envelope ->
            envelope.sender() == GATEWAY && envelope.message() instanceof Message.VoteRequest);
    applyToReplicas(SimulatedReplica::restartProcess, LEADER, SUCCESSOR);
    assertThat(awaitElection()).isNotEqualTo(GATEWAY);
    assertHoldEndsOnTime();
  }

  /** WRONG-400. */
  @Test
  void fastFollowerThatOutlastsAnOutageAloneShortensNoHold() {
    cluster.runFor(ofSeconds(1));
    network.dropMessages(
        envelope ->
            envelope.sender() == GATEWAY && envelope.message() instanceof Message.VoteRequest);
    applyToReplicas(SimulatedReplica::killProcess, LEADER, SUCCESSOR);
    accelerateClocks(10, GATEWAY);
    cluster.runFor(ofSeconds(20));

    applyToReplicas(SimulatedReplica::startProcess, LEADER, SUCCESSOR);
    cluster.runFor(ofSeconds(1));
    getReplica(GATEWAY).killProcess();

    assertHeldUntil(holdNanos + ofSeconds(TTL_SECONDS).toNanos());
  }

  /** WRONG-491. */
  @Test
  void fastFollowerThatReturnsFromAPartitionShortensNoHold() {
    restartSuccessorAfterGatewayPartition(10);

    assertHeldUntil(holdNanos + ofSeconds(TTL_SECONDS).toNanos());
  }

  @Test
  void correctFollowerThatReturnsFromAPartitionShortensNoHold() {
    restartSuccessorAfterGatewayPartition(0);

    assertHeldUntil(holdNanos + ofSeconds(TTL_SECONDS).toNanos());
  }

  @Test
  void leadersLogTimeSurvivesALongOutageOnOneFollower() {
    cluster.runFor(ofSeconds(15));
    network.dropMessages(isFrom(GATEWAY).and(hasType(Message.VoteRequest.class)));
    applyToReplicas(SimulatedReplica::killProcess, LEADER, SUCCESSOR);
    cluster.runFor(ofSeconds(5));

    applyToReplicas(SimulatedReplica::startProcess, LEADER, SUCCESSOR);
    cluster.runFor(ofSeconds(16));

    assertThat(readSeat(GATEWAY, SEAT)).isEqualTo(SEAT_STATE_FREE);
  }

  @Test
  void backupOfAFastFollowerOmitsItsGainInAPartition() {
    cluster.runFor(ofSeconds(1));
    isolateReplica(GATEWAY);
    accelerateClocks(10, GATEWAY);
    cluster.runFor(ofSeconds(20));
    network.releaseAllRules();
    cluster.runFor(ofMillis(300));

    assertThat(getReplica(GATEWAY).captureLogTimeMillis())
        .isLessThan(getReplica(LEADER).captureLogTimeMillis() + 500);
  }

  @Test
  void recoveryFromAFastFollowerOmitsItsGainInAPartition() {
    cluster.runFor(ofSeconds(1));
    isolateReplica(GATEWAY);
    accelerateClocks(10, GATEWAY);
    cluster.runFor(ofSeconds(20));
    stopLoad();
    network.releaseAllRules();
    cluster.runFor(ofMillis(300));
    long offsetMillis = getReplica(LEADER).captureLogTimeMillis() - getNowMillis();
    applyToReplicas(SimulatedReplica::wipeDisk, LEADER, SUCCESSOR);
    applyToReplicas(SimulatedReplica::startProcess, LEADER, SUCCESSOR);
    cluster.runFor(ofSeconds(1));
    long recoveryMillis = getNowMillis() + offsetMillis;

    awaitOk(cluster.submitRequest(GATEWAY, prepareRecovery(GATEWAY, new Recover(true))));

    assertThat(cluster.getAppliedEntries())
        .map(AppliedEntry::entry)
        .filteredOn(entry -> entry.decodePayload() instanceof Payload.Recovery)
        .singleElement()
        .matches(entry -> entry.getLogTimeMillis() < recoveryMillis + 400, "has no gain");
  }

  @Test
  void outageThatTwoReplicasOutlastUsesUpAHoldsTime() {
    cluster.runFor(ofSeconds(1));
    Rule votes = network.dropMessages(hasType(Message.VoteRequest.class));
    getReplica(LEADER).killProcess();
    cluster.runFor(ofSeconds(15));
    getReplica(LEADER).startProcess();
    cluster.runFor(ofSeconds(1));

    network.dropMessages(isFrom(SUCCESSOR, GATEWAY).and(hasType(Message.VoteRequest.class)));
    getReplica(SUCCESSOR).restartProcess();
    getReplica(GATEWAY).killProcess();
    votes.releaseMessages();

    assertThat(awaitElection()).isEqualTo(LEADER);
    getReplica(GATEWAY).startProcess();
    assertHoldEndsOnTime();
  }

  @Test
  void remainingTimeCoversAConnectedSuccessorsLaterLogTime() {
    pauseLeaderAndGateway();
    assertRemainingTimeOutlastsFailover();
  }

  @Test
  void remainingTimeCoversAnIsolatedSuccessorsLaterLogTime() {
    isolateReplica(SUCCESSOR);
    pauseLeaderAndGateway();
    assertRemainingTimeOutlastsFailover();
  }

  @Test
  void remainingTimeCoversASuccessorThatTheGatewayHasNeverReached() {
    network.dropMessages(
        envelope -> envelope.sender() == SUCCESSOR && envelope.recipient() == GATEWAY);
    getReplica(GATEWAY).restartProcess();
    cluster.runFor(ofSeconds(6));
    isolateReplica(SUCCESSOR);
    pauseLeaderAndGateway();
    assertRemainingTimeOutlastsFailover();
  }

  @Test
  void remainingTimeIgnoresASilentPeerThatLacksACommittedEntry() {
    isolateReplica(SUCCESSOR);
    pauseLeaderAndGateway();
    long remainingSeconds = readRemainingSeconds();
    sellSeat(LEADER, SEAT + 1);
    cluster.runFor(ofSeconds(1));
    assertThat(readRemainingSeconds()).isGreaterThan(remainingSeconds);
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 40})
  void leadersFastClocksDoNotShortenHold(int gainPercent) {
    accelerateClocks(gainPercent, LEADER);
    startRecordLoad(GATEWAY, ofMillis(50), 8);
    assertHoldEndsOnTime();
  }

  @Test
  void jumpsJustBeforeTheDeadlineDoNotShortenHold() {
    cluster.runFor(ofMillis(29_300));
    for (int count = 0; count < 12; count++) {
      getReplica(LEADER).stepClocks(ofMillis(70), ofMillis(70));
      cluster.runFor(ofMillis(25));
    }
    assertHeldUntil(holdNanos + ofSeconds(TTL_SECONDS).toNanos());
  }

  @ParameterizedTest
  @ValueSource(ints = {10, 40})
  void successorDoesNotInheritTheGainOfFastClocks(int gainPercent) {
    accelerateClocks(gainPercent, LEADER);
    startRecordLoad(GATEWAY, ofMillis(50), 8);
    cluster.runFor(ofSeconds(20));
    failOverToSuccessor();
    assertHoldEndsOnTime();
  }

  @Test
  void gainOfAnIsolatedSuccessorDoesNotShortenHold() {
    cluster.runFor(ofSeconds(1));
    isolateReplica(SUCCESSOR);
    accelerateClocks(10, SUCCESSOR);
    cluster.runFor(ofSeconds(20));
    network.releaseAllRules();
    network.dropMessages(
        envelope ->
            envelope.sender() == GATEWAY && envelope.message() instanceof Message.VoteRequest);
    failOverToSuccessor();
    assertHoldEndsOnTime();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 5, 8})
  void onePeersCorrectClockKeepsHold(int gainPercent) {
    accelerateClocks(gainPercent, LEADER, SUCCESSOR);
    assertHoldEndsOnTime();
  }

  @ParameterizedTest
  @CsvSource({"5, 32", "10, 34", "13, 35", "50, 31", "100, 31"})
  void onePeersSlowClockDelaysExpiryByABoundedTime(int lossPercent, int maxHoldSeconds) {
    Duration step = ofNanos(-100_000L * lossPercent);
    repeatAction(ofMillis(10), () -> getReplica(GATEWAY).stepClocks(step, Duration.ZERO));
    assertHeldUntil(holdNanos + ofSeconds(TTL_SECONDS).toNanos());

    cluster.runFor(ofSeconds(maxHoldSeconds).minusSeconds(TTL_SECONDS));

    assertThat(readSeat(LEADER, SEAT)).isEqualTo(SEAT_STATE_FREE);
  }

  /** No replica can distinguish this run from one with correct clocks and a slower network. */
  @ParameterizedTest
  @ValueSource(ints = {5, 10})
  void equallyFastClocksOnAllReplicasShortenHoldOnlyByTheirRate(int gainPercent) {
    accelerateClocks(gainPercent, LEADER, SUCCESSOR, GATEWAY);
    assertHeldUntil(holdNanos + ofSeconds(TTL_SECONDS).toNanos() * 100 / (100 + gainPercent));
    cluster.runFor(ofSeconds(1));
    sellSeat(GATEWAY, SEAT);

    Request.Builder request = Request.newBuilder();
    request.getPurchaseHoldBuilder().setEventId(EVENT_ID).setHoldId(holdId).setBuyer("ann");
    Call purchase = submitWrite(LEADER, request.build());
    cluster.runFor(ofSeconds(1));

    assertThat(purchase.getResponse().getReason()).isEqualTo("hold_expired");
    assertThat(readSeat(LEADER, SEAT)).isEqualTo(SEAT_STATE_SOLD);
  }

  /** Without jitter, the seat is free about 300 ms after the deadline. */
  @Test
  void jitterOnOneFollowersLinkDoesNotDelayExpiry() {
    for (int second = 0; second < TTL_SECONDS; second++) {
      network.delayOneWay(GATEWAY, LEADER, ofMillis(second % 2 == 0 ? 0 : 65));
      cluster.runFor(ofSeconds(1));
    }
    cluster.runFor(ofMillis(500));

    assertThat(readSeat(LEADER, SEAT)).isEqualTo(SEAT_STATE_FREE);
  }

  /** Without jitter, a read shows the free seat about 700 ms after the deadline. */
  @ParameterizedTest
  @ValueSource(ints = {65, 100, 200})
  void randomJitterDelaysExpiryByABoundedTime(int maxDelayMillis) {
    startJitter(maxDelayMillis);
    awaitOk(submitWrite(LEADER, InventoryRequests.createHold(EVENT_ID, "bob", SEAT + 1, 300)));

    cluster.runFor(ofMillis(299_900));
    assertThat(readSeat(LEADER, SEAT + 1)).isEqualTo(SEAT_STATE_HELD);
    cluster.runFor(ofMillis(900).plusMillis(maxDelayMillis));
    assertThat(readSeat(LEADER, SEAT + 1)).isEqualTo(SEAT_STATE_FREE);
  }

  /** The bound is that of the test above. */
  @Test
  void jitterAfterShortPartitionsDelaysExpiryByABoundedTime() {
    startJitter(200);
    awaitOk(submitWrite(LEADER, InventoryRequests.createHold(EVENT_ID, "bob", SEAT + 1, 300)));

    for (int partition = 0; partition < 12; partition++) {
      network.isolateReplicas(GATEWAY);
      cluster.runFor(ofSeconds(1));
      network.healAllLinks();
      cluster.runFor(ofSeconds(24));
    }
    cluster.runFor(ofSeconds(1));

    assertThat(readSeat(LEADER, SEAT + 1)).isEqualTo(SEAT_STATE_FREE);
  }

  @ParameterizedTest(name = "failover: {0}")
  @ValueSource(booleans = {false, true})
  void onePeersCorrectClockKeepsHoldDespiteJitter(boolean failsOver) {
    startJitter(65);
    cluster.runFor(ofSeconds(5));
    accelerateClocks(8, LEADER, SUCCESSOR);
    startRecordLoad(GATEWAY, ofMillis(50), 8);
    cluster.runFor(ofSeconds(20));
    if (failsOver) {
      getReplica(LEADER).killProcess();
      awaitElection();
    }
    assertHeldUntil(holdNanos + ofSeconds(TTL_SECONDS).toNanos());
  }

  @Test
  void onePeersCorrectClockKeepsHoldDespiteStallsOfItsLink() {
    accelerateClocks(8, LEADER, SUCCESSOR);
    for (int second = 0; second < TTL_SECONDS - 1; second++) {
      network.delayOneWay(GATEWAY, LEADER, ofMillis(second % 2 == 0 ? 0 : 700));
      cluster.runFor(ofSeconds(1));
    }
    assertHeldUntil(holdNanos + ofSeconds(TTL_SECONDS).toNanos());
  }

  /** The inventory ignores an early expiry command, but another state machine need not. */
  @ParameterizedTest
  @ValueSource(ints = {150, 200, 250})
  void electionAfterJitterMakesNoCommandDueEarly(int millisBeforeDeadline) {
    startRecordLoad(GATEWAY, ofMillis(20), 8);
    cluster.runFor(ofSeconds(20));
    network.delayOneWay(GATEWAY, SUCCESSOR, ofMillis(450));
    cluster.runFor(ofSeconds(2));
    network.delayOneWay(GATEWAY, SUCCESSOR, Duration.ZERO);
    long endNanos = holdNanos + ofSeconds(TTL_SECONDS).toNanos();
    cluster.runFor(ofNanos(endNanos - cluster.getNowNanos()).minusMillis(millisBeforeDeadline));

    failOverToSuccessor();

    assertHeldUntil(endNanos);
    assertThat(cluster.getAppliedEntries())
        .map(applied -> applied.entry().decodePayload())
        .filteredOn(Payload.ScheduledCommand.class::isInstance)
        .isEmpty();
  }

  /** Gives each of the gateway's links a new random delay every 300 ms. */
  private void startJitter(int maxDelayMillis) {
    Random random = new Random(1);
    repeatAction(
        ofMillis(300),
        () -> {
          for (int peer : new int[] {LEADER, SUCCESSOR}) {
            network.delayOneWay(GATEWAY, peer, ofMillis(random.nextInt(maxDelayMillis + 1)));
            network.delayOneWay(peer, GATEWAY, ofMillis(random.nextInt(maxDelayMillis + 1)));
          }
        });
  }

  /** The wall clocks gain as much as the monotonic ones. */
  private void accelerateClocks(int gainPercent, int... replicas) {
    Duration step = ofMillis(2L * gainPercent);
    repeatAction(
        ofMillis(200), () -> applyToReplicas(replica -> replica.stepClocks(step, step), replicas));
  }

  /** The successor's new start hears only the gateway, and is then elected. */
  private void restartSuccessorAfterGatewayPartition(int gatewayGainPercent) {
    cluster.runFor(ofSeconds(1));
    isolateReplica(GATEWAY);
    accelerateClocks(gatewayGainPercent, GATEWAY);
    cluster.runFor(ofSeconds(20));
    network.releaseAllRules();
    network.dropMessages(isFrom(GATEWAY).and(hasType(Message.VoteRequest.class)));
    cluster.runFor(ofMillis(300));
    network.cutLink(SUCCESSOR, LEADER);
    network.cutLink(LEADER, SUCCESSOR);
    getReplica(SUCCESSOR).restartProcess();
    cluster.runFor(ofSeconds(1));
    failOverToSuccessor();
  }

  private long getNowMillis() {
    return ofNanos(cluster.getNowNanos()).toMillis();
  }

  private void isolateReplica(int replica) {
    network.dropMessages(
        envelope -> envelope.sender() == replica || envelope.recipient() == replica);
  }

  /** Their log times omit 6 s, in pauses that are too short for an election. */
  private void pauseLeaderAndGateway() {
    for (int count = 0; count < 20; count++) {
      applyToReplicas(SimulatedReplica::pauseProcess, LEADER, GATEWAY);
      cluster.runFor(ofMillis(300));
      applyToReplicas(SimulatedReplica::resumeProcess, LEADER, GATEWAY);
      cluster.runFor(ofMillis(200));
    }
    cluster.runFor(ofSeconds(3));
  }

  private long readRemainingSeconds() {
    Request.Builder request = Request.newBuilder();
    request.getGetHoldBuilder().setEventId(EVENT_ID).setHoldId(holdId);
    return awaitOk(cluster.submitRequest(GATEWAY, request.build()))
        .getResponse()
        .getHold()
        .getExpiresInS();
  }

  private void assertRemainingTimeOutlastsFailover() {
    long readNanos = cluster.getNowNanos();
    long remainingSeconds = readRemainingSeconds();
    network.releaseAllRules();
    cluster.runFor(ofSeconds(2));
    failOverToSuccessor();
    assertHeldUntil(readNanos + ofSeconds(remainingSeconds).toNanos());
  }

  private void failOverToSuccessor() {
    getReplica(LEADER).killProcess();
    assertThat(awaitElection()).isEqualTo(SUCCESSOR);
  }

  private void assertHeldUntil(long endNanos) {
    cluster.runFor(ofNanos(endNanos - cluster.getNowNanos()).minusMillis(5));
    assertThat(readSeat(cluster.findLeader(), SEAT)).isEqualTo(SEAT_STATE_HELD);
  }

  private void assertHoldEndsOnTime() {
    assertHeldUntil(holdNanos + ofSeconds(TTL_SECONDS).toNanos());
    cluster.runFor(ofSeconds(1));
    assertThat(readSeat(GATEWAY, SEAT)).isEqualTo(SEAT_STATE_FREE);
    cluster.checkHistory();
  }
}
