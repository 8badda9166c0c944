package io.sunlog.simulator.scenario;

import static io.sunlog.api.v1.SeatState.SEAT_STATE_HELD;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.simulator.cluster.InventoryRequests;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Only the present leader's clocks are 40% fast, so eight replicas' clocks are always correct. */
class VeryFastLeadersTest extends Scenario {
  private static final int TTL_SECONDS = 60;
  private static final int HANDOFF_COUNT = 40;

  @Test
  @ExpectedToFail(value = "WRONG-18", withExceptions = AssertionError.class)
  void gainsOfSuccessiveLeadersDoNotShortenHold() {
    startCluster();
    long endNanos = cluster.getNowNanos() + ofSeconds(TTL_SECONDS).toNanos();
    awaitOk(submitWrite(TOKYO_1, InventoryRequests.createHold(EVENT_ID, "ann", SEAT, TTL_SECONDS)));
    AtomicInteger leader = new AtomicInteger(TOKYO_1);
    Duration step = ofMillis(20);
    repeatAction(ofMillis(50), () -> getReplica(leader.get()).stepClocks(step, step));

    for (int handoff = 0; handoff < HANDOFF_COUNT; handoff++) {
      int target = leader.get() == TOKYO_1 ? TOKYO_2 : TOKYO_1;
      moveLeader(target);
      leader.set(target);
    }
    cluster.runFor(Duration.ofNanos(endNanos - cluster.getNowNanos()).minusMillis(100));

    assertThat(readSeat(TOKYO_1, SEAT)).isEqualTo(SEAT_STATE_HELD);
  }
}
