package io.sunlog.simulator.scenario;

import static io.sunlog.api.v1.SeatState.SEAT_STATE_FREE;
import static io.sunlog.api.v1.SeatState.SEAT_STATE_HELD;
import static io.sunlog.api.v1.SeatState.SEAT_STATE_SOLD;
import static io.sunlog.core.state.context.ProtocolEvent.ELECTION_STARTED;
import static io.sunlog.core.state.context.ProtocolEvent.GRANT_EXPIRED;
import static io.sunlog.simulator.scenario.Messages.hasType;
import static io.sunlog.simulator.scenario.Messages.isTo;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.model.message.Message.ReleaseRequest;
import io.sunlog.core.tuning.ReadStrategy;
import io.sunlog.simulator.cluster.Call;
import io.sunlog.simulator.cluster.InventoryRequests;
import io.sunlog.simulator.cluster.SimulatedReplica;
import io.sunlog.simulator.invariant.MachineClock;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Clock faults under the default policy: no read strategy is pinned. */
class ClockFaultTest extends GrantScenario {
  /** The token of the read after a suspension. */
  enum Token {
    NONE,
    /** Issued just before the suspension, and so after the lease's promises. */
    RECENT,
    /** Issued before those promises, so only the caller's elapsed time reveals the suspension. */
    OLD
  }

  /** A suspended virtual machine receives no packets. The network is intact at its resumption. */
  @ParameterizedTest
  @CsvSource({"NONE, 0", "NONE, 5", "RECENT, 0", "RECENT, 5", "OLD, 0", "OLD, 5"})
  void suspendedRegionAnswersNoStaleReadAfterItResumes(Token token, int readDelayMillis) {
    startCluster();
    assertThat(findReadStrategy(TOKYO_1)).isEqualTo(ReadStrategy.LEASE);
    selectToken(token);
    applyToReplicas(SimulatedReplica::freezeMachine, TOKYO_1, TOKYO_2);
    network.isolateReplicas(TOKYO_1, TOKYO_2);
    sellSeat(VIRGINIA_1, SEAT);

    network.healAllLinks();
    applyToReplicas(SimulatedReplica::resumeProcess, TOKYO_1, TOKYO_2);
    cluster.runFor(ofMillis(readDelayMillis));

    assertThat(readSeat(TOKYO_1, SEAT)).isEqualTo(SEAT_STATE_SOLD);
    healAndCheckHistory();
  }

  @ParameterizedTest
  @CsvSource({"NONE, 3", "NONE, 4", "RECENT, 3", "RECENT, 4", "OLD, 3", "OLD, 4"})
  void suspendedRegionAnswersNoStaleReadUnderRevokedGrant(Token token, int gateway) {
    startClusterWithGrant();
    assertThat(findReadStrategy(gateway)).isEqualTo(ReadStrategy.REGIONAL);
    selectToken(token);
    applyToReplicas(SimulatedReplica::freezeMachine, HOLDER, NEIGHBOR);
    network.isolateReplicas(HOLDER, NEIGHBOR);
    sellSeat(TOKYO_1, SEAT);

    network.healAllLinks();
    applyToReplicas(SimulatedReplica::resumeProcess, HOLDER, NEIGHBOR);
    cluster.runFor(ofMillis(100));

    assertThat(readSeat(gateway, SEAT)).isEqualTo(SEAT_STATE_SOLD);
    healAndCheckHistory();
  }

  @Test
  void fastClocksOfLeaderAndThreePeersDoNotShortenHold() {
    startCluster();
    awaitOk(submitWrite(TOKYO_1, InventoryRequests.createHold(EVENT_ID, "ann", SEAT, 30)));
    Duration step = ofMillis(10);
    repeatAction(
        ofMillis(200),
        () ->
            applyToReplicas(
                replica -> replica.stepClocks(step, step), TOKYO_1, TOKYO_2, SEOUL, LONDON_1));

    cluster.runFor(ofMillis(29_900));
    assertThat(readSeat(TOKYO_1, SEAT)).isEqualTo(SEAT_STATE_HELD);
    cluster.runFor(ofSeconds(1));
    assertThat(readSeat(TOKYO_1, SEAT)).isEqualTo(SEAT_STATE_FREE);
  }

  @Test
  void fastClocksOfAllButOneReplicaDoNotShortenHold() {
    startCluster();
    awaitOk(submitWrite(TOKYO_1, InventoryRequests.createHold(EVENT_ID, "ann", SEAT, 30)));
    Duration step = ofMillis(1);
    repeatAction(
        ofMillis(20),
        () -> applyToReplicas(replica -> replica.stepClocks(step, step), getReplicasExcept(SEOUL)));

    cluster.runFor(ofMillis(29_900));

    assertThat(readSeat(TOKYO_1, SEAT)).isEqualTo(SEAT_STATE_HELD);
  }

  @ParameterizedTest(name = "stalls of {0} ms")
  @ValueSource(ints = {0, 700, 1500})
  void oneDistantCorrectClockKeepsHoldDespiteStallsOfItsLink(int stallMillis) {
    startCluster();
    long endNanos = cluster.getNowNanos() + ofSeconds(30).toNanos();
    awaitOk(submitWrite(TOKYO_1, InventoryRequests.createHold(EVENT_ID, "ann", SEAT, 30)));
    Duration step = ofMillis(10);
    repeatAction(
        ofMillis(100),
        () ->
            applyToReplicas(
                replica -> replica.stepClocks(step, step), getReplicasExcept(LONDON_1)));
    for (int second = 0; second < 29; second++) {
      network.delayOneWay(LONDON_1, TOKYO_1, ofMillis(second % 2 == 0 ? 0 : stallMillis));
      cluster.runFor(ofSeconds(1));
    }

    cluster.runFor(Duration.ofNanos(endNanos - cluster.getNowNanos()).minusMillis(5));
    assertThat(readSeat(TOKYO_1, SEAT)).isEqualTo(SEAT_STATE_HELD);
    cluster.runFor(ofSeconds(1));
    assertThat(readSeat(TOKYO_1, SEAT)).isEqualTo(SEAT_STATE_FREE);
  }

  /** The clocks' relative rates are those of the test above, so the hold must last 31.5 s. */
  @Test
  void slowClocksOfOneReplicaLengthenHoldOnlyByTheirRate() {
    startCluster();
    awaitOk(submitWrite(TOKYO_1, InventoryRequests.createHold(EVENT_ID, "ann", SEAT, 30)));
    Duration step = ofMillis(-1);
    repeatAction(ofMillis(21), () -> getReplica(SEOUL).stepClocks(step, step));

    cluster.runFor(ofMillis(31_400));
    assertThat(readSeat(TOKYO_1, SEAT)).isEqualTo(SEAT_STATE_HELD);
    cluster.runFor(ofMillis(600));
    assertThat(readSeat(TOKYO_1, SEAT)).isEqualTo(SEAT_STATE_FREE);
  }

  @ParameterizedTest
  @ValueSource(ints = {50, 85})
  void jumpsOfLeaderAndThreePeersBeforeTheDeadlineDoNotShortenHold(int stepMillis) {
    startCluster();
    awaitOk(submitWrite(TOKYO_1, InventoryRequests.createHold(EVENT_ID, "ann", SEAT, 30)));
    cluster.runFor(ofSeconds(29));
    Duration step = ofMillis(stepMillis);
    for (int count = 0; count < 34; count++) {
      applyToReplicas(replica -> replica.stepClocks(step, step), TOKYO_1, TOKYO_2, SEOUL, LONDON_1);
      cluster.runFor(ofMillis(25));
    }

    assertThat(readSeat(TOKYO_1, SEAT)).isEqualTo(SEAT_STATE_HELD);
  }

  @Test
  void leaseEndsWhenOnlyTheBootClockCountsSuspension() {
    startCluster();
    assertThat(cluster.getStatus(LONDON_1).termLease()).isTrue();
    getReplica(LONDON_1).suspendMachine();
    network.isolateReplicas(LONDON_1);
    cluster.runFor(ofSeconds(1));

    getReplica(LONDON_1).resumeProcess();
    cluster.runFor(ofMillis(1));

    assertThat(cluster.getStatus(LONDON_1).termLease()).isFalse();
  }

  @Test
  void leaseEndsWhileTheBootClockIsSlewedBack() {
    startCluster();
    assertThat(cluster.getStatus(LONDON_1).termLease()).isTrue();
    getReplica(LONDON_1).slewBootClock(0.5);
    network.isolateReplicas(LONDON_1);

    cluster.runFor(ofMillis(460));

    assertThat(cluster.getStatus(LONDON_1).termLease()).isFalse();
  }

  @Test
  void leaseEndsWhenEachClockMissesAnotherPartOfIt() {
    useShortLinks();
    startCluster();
    assertThat(cluster.getStatus(LONDON_1).termLease()).isTrue();
    getReplica(LONDON_1).slewBootClock(0.5);
    getReplica(LONDON_1).suspendMachine();
    network.isolateReplicas(LONDON_1);
    cluster.runFor(ofMillis(175));

    getReplica(LONDON_1).resumeProcess();
    cluster.runFor(ofMillis(300));

    assertThat(cluster.getStatus(LONDON_1).termLease()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void leaderClockStepDoesNotShortenRevocation(int rawStepSeconds) {
    startClusterWithGrant();
    network.isolateReplicas(HOLDER, NEIGHBOR);
    controller.revokeGrants();
    cluster.runFor(ofMillis(250));

    getReplica(TOKYO_1).stepClocks(ofSeconds(1), ofSeconds(rawStepSeconds));
    cluster.runFor(ofMillis(60));
    sellSeat(TOKYO_2, SEAT);

    Call read = submitRead(HOLDER, SEAT);
    cluster.runFor(ofMillis(50));
    assertThat(read.isOk()).isFalse();
    healAndCheckHistory();
  }

  /** The grant monitor compares the revocation with the last renewal, in true time. */
  @ParameterizedTest
  @ValueSource(ints = {0, 40, 80})
  void stepThatTheCappedClockCountsDoesNotShortenRevocation(int delayMillis) {
    startClusterWithGrant();
    network.dropMessages(isTo(HOLDER).and(hasType(ReleaseRequest.class)));
    controller.revokeGrants();
    cluster.runFor(ofMillis(500 + delayMillis));

    getReplica(TOKYO_1).stepClocks(ofMillis(89), ofMillis(89));

    assertThat(cluster.awaitEvent(GRANT_EXPIRED).replica()).isEqualTo(TOKYO_1);
    healAndCheckHistory();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void followerClockStepsDoNotShortenWithholding(int stepSeconds) {
    useShortLinks();
    startCluster();
    network.isolateReplicas(TOKYO_1, TOKYO_2);
    cluster.runFor(ofMillis(20));

    // The shorter step counts as a stall, which also delays the pre-vote.
    applyToReplicas(
        replica -> replica.stepClocks(ofSeconds(stepSeconds), ofSeconds(stepSeconds)),
        getReplicasExcept(TOKYO_1, TOKYO_2));
    cluster.runFor(SHORTEST_LEASE.minusMillis(150));

    assertThat(getEvents(ELECTION_STARTED)).isEmpty();
    sellSeat(VIRGINIA_1, SEAT);
    assertNoReadIsAnswered(TOKYO_1, TOKYO_2);
    healAndCheckHistory();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 600})
  void leaderClockStepDoesNotExpireHold(int rawStepSeconds) {
    startCluster();
    awaitOk(submitHold(600));
    cluster.runFor(ofSeconds(1));

    getReplica(TOKYO_1).stepClocks(ofSeconds(600), ofSeconds(rawStepSeconds));
    // This entry passes the log time on, even if the step makes the leader step down.
    submitOrder(TOKYO_1, OTHER_SEAT);
    cluster.runFor(ofSeconds(10));

    assertThat(readSeat(LONDON_1, SEAT)).isEqualTo(SEAT_STATE_HELD);
  }

  @Test
  void repeatedClockStepsDoNotShortenHold() {
    startCluster();
    submitHold(2);
    repeatAction(ofMillis(500), () -> getReplica(TOKYO_1).stepClocks(Duration.ZERO, ofMillis(150)));

    assertHoldExpiresAfter(ofSeconds(2));
  }

  /** By default, chrony corrects the wall clock at up to 1/12, which also slews CLOCK_BOOTTIME. */
  @Test
  void wallClockCorrectionDoesNotExpireHold() {
    startCluster();
    getReplica(TOKYO_1).setClockRate(1);
    getReplica(TOKYO_1).slewBootClock(13.0 / 12);
    submitHold(60);

    assertHoldExpiresAfter(ofSeconds(60));
  }

  @Test
  void fastOscillatorDoesNotShortenHold() {
    startCluster();
    getReplica(TOKYO_1).setClockRate(MachineClock.MAX_RATE);
    submitHold(150);

    assertHoldExpiresAfter(ofSeconds(150));
  }

  private void selectToken(Token token) {
    cluster.getDefaultCaller().setSendsTokens(token != Token.NONE);
    if (token == Token.OLD) {
      // The caller then keeps the token of its last read, which used a lease.
      cluster.getDefaultCaller().setMinTokenAge(ofSeconds(5));
    }
  }

  private Call submitHold(int ttlSeconds) {
    return submitWrite(TOKYO_1, InventoryRequests.createHold(EVENT_ID, "ana", SEAT, ttlSeconds));
  }

  private void assertHoldExpiresAfter(Duration ttl) {
    cluster.runFor(ttl.minusMillis(5));
    assertThat(readSeat(TOKYO_1, SEAT)).isEqualTo(SEAT_STATE_HELD);
    cluster.runFor(ofMillis(500));
    assertThat(readSeat(TOKYO_1, SEAT)).isEqualTo(SEAT_STATE_FREE);
    healAndCheckHistory();
  }
}
