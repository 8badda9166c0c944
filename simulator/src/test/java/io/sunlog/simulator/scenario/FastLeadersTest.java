package io.sunlog.simulator.scenario;

import static io.sunlog.api.v1.SeatState.SEAT_STATE_FREE;
import static io.sunlog.api.v1.SeatState.SEAT_STATE_HELD;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.model.request.Request.ExecuteChange;
import io.sunlog.core.model.request.Request.MoveLeader;
import io.sunlog.simulator.cluster.InventoryRequests;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Only the present leader's clocks are fast, so eight replicas' clocks are always correct. */
class FastLeadersTest extends Scenario {
  private static final int TTL_SECONDS = 60;
  private static final int HANDOFF_COUNT = 40;

  /**
   * The leadership alternates between tokyo-1 and a neighbour, or a distant replica. The leader's
   * clocks gain {@code stepMillis} in every 50 ms.
   */
  @ParameterizedTest
  @CsvSource({
    "false, 150",
    "true, 150",
    "false, 50",
    "true, 50",
    "false, 20",
    "true, 20",
    "false, 12",
    "true, 12",
    "false, 4",
    "true, 4",
    "false, 0",
    "true, 0"
  })
  void gainsOfSuccessiveLeadersDoNotShortenHold(boolean distant, int stepMillis) {
    int partner = distant ? LONDON_1 : TOKYO_2;
    startCluster();
    long endNanos = cluster.getNowNanos() + ofSeconds(TTL_SECONDS).toNanos();
    awaitOk(submitWrite(TOKYO_1, InventoryRequests.createHold(EVENT_ID, "ann", SEAT, TTL_SECONDS)));
    AtomicInteger leader = new AtomicInteger(TOKYO_1);
    Duration step = ofMillis(stepMillis);
    repeatAction(ofMillis(50), () -> getReplica(leader.get()).stepClocks(step, step));

    for (int handoff = 0; handoff < HANDOFF_COUNT; handoff++) {
      int target = leader.get() == TOKYO_1 ? partner : TOKYO_1;
      moveLeader(target);
      leader.set(target);
    }
    cluster.runFor(Duration.ofNanos(endNanos - cluster.getNowNanos()).minusMillis(100));

    assertThat(readSeat(TOKYO_1, SEAT)).isEqualTo(SEAT_STATE_HELD);
    // Each takeover omits the handoff entry's transit time. Above 100%, it also discards a
    // part of its predecessor's gain twice.
    int excessMillis = stepMillis > 50 ? 2 * stepMillis : 0;
    cluster.runFor(ofMillis(600 + HANDOFF_COUNT * ((distant ? 125 : 5) + excessMillis)));
    assertThat(readSeat(TOKYO_1, SEAT)).isEqualTo(SEAT_STATE_FREE);
  }

  /**
   * A queue toward the leader drains just before each handoff. A successor that added half of its
   * measured round trip would gain up to 100 ms each time.
   */
  @Test
  void handoffsAfterQueuesOnTheWayBackDoNotShortenHold() {
    startCluster();
    long endNanos = cluster.getNowNanos() + ofSeconds(TTL_SECONDS).toNanos();
    awaitOk(submitWrite(TOKYO_1, InventoryRequests.createHold(EVENT_ID, "ann", SEAT, TTL_SECONDS)));

    for (int handoff = 0; handoff < 16; handoff++) {
      int leader = handoff % 2 == 0 ? TOKYO_1 : TOKYO_2;
      int target = handoff % 2 == 0 ? TOKYO_2 : TOKYO_1;
      ExecuteChange move = prepareChange(leader, new MoveLeader(target));
      network.delayOneWay(target, leader, ofMillis(200));
      cluster.runFor(ofMillis(2500));
      network.delayOneWay(target, leader, Duration.ZERO);
      cluster.runFor(ofMillis(150));
      awaitOk(cluster.submitRequest(leader, move));
    }
    cluster.runFor(Duration.ofNanos(endNanos - cluster.getNowNanos()).minusMillis(100));

    assertThat(readSeat(TOKYO_1, SEAT)).isEqualTo(SEAT_STATE_HELD);
  }

  /**
   * A leader that regained the log time lost since its last leadership would end this hold early.
   */
  @Test
  void returningLeaderDoesNotShortenHoldThatBeganInItsAbsence() {
    startCluster();
    for (int target : new int[] {LONDON_1, TOKYO_2, FRANKFURT_1, SEOUL, LONDON_2, VIRGINIA_1}) {
      moveLeader(target);
    }
    long endNanos = cluster.getNowNanos() + ofSeconds(TTL_SECONDS).toNanos();
    awaitOk(
        submitWrite(VIRGINIA_1, InventoryRequests.createHold(EVENT_ID, "ann", SEAT, TTL_SECONDS)));

    moveLeader(TOKYO_1);
    cluster.runFor(Duration.ofNanos(endNanos - cluster.getNowNanos()).minusMillis(100));

    assertThat(readSeat(TOKYO_1, SEAT)).isEqualTo(SEAT_STATE_HELD);
  }

  @Test
  @ExpectedToFail(value = "OTHER-392", withExceptions = AssertionError.class)
  void distantHandoffsDoNotDelayAnExpiry() {
    startCluster();
    long endNanos = cluster.getNowNanos() + ofSeconds(TTL_SECONDS).toNanos();
    awaitOk(submitWrite(TOKYO_1, InventoryRequests.createHold(EVENT_ID, "ann", SEAT, TTL_SECONDS)));

    for (int handoff = 0; handoff < HANDOFF_COUNT; handoff++) {
      moveLeader(handoff % 2 == 0 ? LONDON_1 : TOKYO_1);
    }
    cluster.runFor(Duration.ofNanos(endNanos - cluster.getNowNanos()).plusSeconds(1));

    assertThat(readSeat(TOKYO_1, SEAT)).isEqualTo(SEAT_STATE_FREE);
  }
}
