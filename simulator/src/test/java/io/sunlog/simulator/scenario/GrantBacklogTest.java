package io.sunlog.simulator.scenario;

import static io.sunlog.api.v1.SeatState.SEAT_STATE_FREE;
import static io.sunlog.core.state.context.ProtocolEvent.GRANT_EXPIRED;
import static io.sunlog.simulator.scenario.Messages.hasType;
import static io.sunlog.simulator.scenario.Messages.isFrom;
import static io.sunlog.simulator.scenario.Messages.isTo;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.model.log.AppliedEntry;
import io.sunlog.core.model.message.Message;
import io.sunlog.simulator.cluster.Call;
import io.sunlog.simulator.cluster.InventoryRequests;
import io.sunlog.simulator.cluster.SimulatedNetwork.Rule;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class GrantBacklogTest extends GrantScenario {
  private static final String OTHER_EVENT_ID = "other";

  @Test
  void leaderDropsResentPartOfSplitBatchThatItHasAppended() {
    startCluster();
    awaitOk(submitWrite(TOKYO_1, InventoryRequests.createEvent(OTHER_EVENT_ID, 10)));
    Rule loss = network.dropMessages(isTo(HOLDER).and(hasType(Message.Propose.class)));
    Rule proposals = network.holdMessages(isFrom(TOKYO_2).and(hasType(Message.Propose.class)));
    submitWrite(TOKYO_2, InventoryRequests.createOrder(OTHER_EVENT_ID, "ann", 0));
    Call grantedOrder = submitOrder(TOKYO_2, SEAT);
    grantEvent(HOLDER);

    proposals.releaseMessages();
    pollUntil("two losses of the granted part", () -> loss.getMatchCount() == 2);
    loss.releaseMessages();
    awaitOk(grantedOrder);

    assertThat(cluster.getAppliedEntries().stream().map(AppliedEntry::disposition).distinct())
        .containsOnly(AppliedEntry.Disposition.PROTOCOL, AppliedEntry.Disposition.EXECUTED);
    healAndCheckHistory();
  }

  @Test
  void dueHoldsOfFailedHolderDelayNoExpiryOfAnotherEvent() {
    builder.setSegmentBytes(1 << 20);
    startCluster();
    var addition = io.sunlog.api.v1.Request.newBuilder();
    addition
        .getAddSectionsBuilder()
        .setEventId(EVENT_ID)
        .addSectionsBuilder()
        .setName("balcony")
        .setSeats(1000);
    awaitOk(submitWrite(TOKYO_1, addition.build()));
    awaitOk(submitWrite(TOKYO_1, InventoryRequests.createEvent(OTHER_EVENT_ID, 10)));
    for (int seat = 0; seat < 4200; seat++) {
      submitWrite(TOKYO_1, InventoryRequests.createHold(EVENT_ID, "buyer-" + seat, seat, 2));
    }
    cluster.runFor(ofMillis(50));
    awaitOk(submitWrite(TOKYO_1, InventoryRequests.createHold(OTHER_EVENT_ID, "ann", 0, 2)));
    long dueNanos = cluster.getNowNanos() + ofSeconds(2).toNanos();
    grantEvent(HOLDER);
    cluster.runFor(Duration.ofNanos(dueNanos - cluster.getNowNanos()).minusMillis(100));

    getReplica(HOLDER).killProcess();
    cluster.runFor(ofMillis(500));

    assertThat(getEvents(GRANT_EXPIRED)).isEmpty();
    assertThat(
            awaitSeatState(
                cluster.submitRequest(TOKYO_1, InventoryRequests.getSeat(OTHER_EVENT_ID, 0))))
        .isEqualTo(SEAT_STATE_FREE);
    healAndCheckHistory();
  }
}
