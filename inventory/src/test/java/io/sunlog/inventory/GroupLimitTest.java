package io.sunlog.inventory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.sunlog.inventory.Command.CreateOrder;
import io.sunlog.inventory.SeatSelection.BestAvailable;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A group's limit bounds the holds and orders that one write reads. */
final class GroupLimitTest {
  private static final int ORDERS_PER_EVENT = 30;
  private static final List<String> EVENT_IDS =
      IntStream.range(0, Limits.MAX_GROUP_EVENTS).mapToObj(number -> "e" + number).toList();

  private final InventoryDriver driver = new InventoryDriver().enableVersion(3);

  @Test
  void writeStopsCountingOnceItsBuyerExceedsTheLimit() {
    driver.applyCommand(new Command.CreateGroup("tour", 1000));
    for (String eventId : EVENT_IDS) {
      driver.applyCommand(
          new Command.CreateEvent(eventId, List.of(new Section("s", 100, 0)), 0, true));
      for (int count = 0; count < ORDERS_PER_EVENT; count++) {
        assertThat(orderSeat(eventId)).isInstanceOf(Result.Sold.class);
      }
      driver.applyCommand(new Command.UpdateEvent(eventId, null, null, null, "tour"));
    }
    long initialReadCount = countOrderReads();

    assertThat(orderSeat("e0")).isEqualTo(new Result.Rejected(Rejection.BUYER_LIMIT));
    assertThat(countOrderReads() - initialReadCount).isBetween(1000L, 1000L + ORDERS_PER_EVENT);
  }

  @Test
  void limitAbove1000IsInvalid() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> new Command.CreateGroup("tour", 1001))
        .withMessageContainingAll("max_seats_per_buyer", "1001");
    assertThatIllegalArgumentException().isThrownBy(() -> new Command.UpdateGroup("tour", 1001));
  }

  private Result orderSeat(String eventId) {
    return driver.applyCommand(new CreateOrder(eventId, "ana", new BestAvailable(1, "", true), ""));
  }

  private long countOrderReads() {
    return EVENT_IDS.stream()
        .map(eventId -> Objects.requireNonNull(((Inventory) driver.machine).findEvent(eventId)))
        .mapToLong(event -> event.getTable(ReservationKind.ORDER).getReadCount())
        .sum();
  }
}
