package io.sunlog.simulator.scenario;

import static io.sunlog.core.state.context.ProtocolEvent.GRANT_APPENDED;
import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.api.v1.Request;
import io.sunlog.simulator.cluster.Call;
import io.sunlog.simulator.cluster.InventoryRequests;
import java.time.Instant;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** WRONG-870. An event has only one scheduled command on its way through its grant's holder. */
class ScheduledClosingTest extends GrantScenario {
  private static final String SALE_ID = "final";
  private static final int ROUND_COUNT = 5;
  private static final int MAX_CLOSING_DELAY_MILLIS = 500;

  private int nextSeat;

  /** The failure depends on the phase of the leader's timers, and on the holder's round trip. */
  @ParameterizedTest
  @ValueSource(ints = {50, 60, 70})
  void continuousExpiriesDoNotPostponeAClosing(int extraDelayMillis) {
    builder.synchronizeWallClocks();
    startCluster();
    moveLeader(FRANKFURT_1);
    awaitOk(submitWrite(FRANKFURT_1, InventoryRequests.createEvent(SALE_ID, 10_000)));
    controller.requestGrant(LONDON_1, computeScope(SALE_ID));
    cluster.awaitEvent(GRANT_APPENDED);
    cluster.runFor(ofMillis(600));
    network.delayOneWay(LONDON_1, FRANKFURT_1, ofMillis(extraDelayMillis));

    for (int round = 0; round < ROUND_COUNT; round++) {
      long closingMillis = cluster.readMedianWallTimeMillis() + 2000 + 10L * round;
      scheduleClosingAndOtherOpening("other-" + round, closingMillis);
      while (cluster.readMedianWallTimeMillis() < closingMillis + MAX_CLOSING_DELAY_MILLIS) {
        submitHold();
        cluster.runFor(ofMillis(20));
      }

      assertThat(cluster.awaitCall(submitHold()).isOk()).as("round %d", round).isFalse();
    }
  }

  private void scheduleClosingAndOtherOpening(String otherEventId, long timeMillis) {
    String time = Instant.ofEpochMilli(timeMillis).toString();
    Request.Builder other = InventoryRequests.createEvent(otherEventId, 10).toBuilder();
    other.getCreateEventBuilder().setOpensAt(time);
    Request.Builder open = Request.newBuilder();
    open.getOpenEventBuilder().setEventId(SALE_ID);
    Request.Builder update = Request.newBuilder();
    update.getUpdateEventBuilder().setEventId(SALE_ID).setClosesAt(time);
    awaitOk(submitWrite(FRANKFURT_1, other.build()));
    awaitOk(submitWrite(FRANKFURT_1, open.build()));
    awaitOk(submitWrite(FRANKFURT_1, update.build()));
  }

  private Call submitHold() {
    return submitWrite(LONDON_1, InventoryRequests.createHold(SALE_ID, "ann", nextSeat++, 1));
  }
}
