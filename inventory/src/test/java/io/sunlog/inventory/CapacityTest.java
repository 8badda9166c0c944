package io.sunlog.inventory;

import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.inventory.Command.CreateEvent;
import io.sunlog.inventory.Command.CreateHold;
import io.sunlog.inventory.Command.CreateOrder;
import io.sunlog.inventory.Result.Rejected;
import io.sunlog.inventory.SeatSelection.BestAvailable;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The limits on all events together. Evicted events let them fit in a small heap. */
class CapacityTest {
  private static final Result CAPACITY_EXCEEDED = new Rejected(Rejection.CAPACITY_EXCEEDED);
  private static final Result BUDGET_EXCEEDED = new Rejected(Rejection.MEMORY_BUDGET_EXCEEDED);

  private final InventoryDriver driver = new InventoryDriver().enableVersion(2);
  private int eventCount;

  CapacityTest() {
    driver.machine.getPager().orElseThrow().setResidentLimit(0);
  }

  @Test
  void seatLimitRisesWithVersion3() {
    assertThat(createEventsUntilRejection(Limits.MAX_EVENT_SEATS)).isEqualTo(CAPACITY_EXCEEDED);
    assertThat(eventCount).isEqualTo(50);

    driver.enableVersion(3);

    assertThat(createEventsUntilRejection(Limits.MAX_EVENT_SEATS)).isEqualTo(CAPACITY_EXCEEDED);
    assertThat(eventCount).isEqualTo(1000);
  }

  @Test
  void catalogCountsTowardTheWorkingSet() {
    driver.setMemoryBudget(100L * (MemoryModel.CATALOG_BYTES + "e1000".length()));
    driver.machine.setDiskBudget(Long.MAX_VALUE);

    assertThat(createEventsUntilRejection(1)).isEqualTo(BUDGET_EXCEEDED);
    assertThat(eventCount).isEqualTo(100);
  }

  @Test
  void holdsOfEvictedEventsCountTowardTheWorkingSet() {
    var oneSeat = new BestAvailable(1, "", true);
    driver.applyCommand(new CreateEvent("a", List.of(new Section("s", 100, 0)), 0, true));
    long emptyEventBytes = driver.machine.getModelledBytes();
    driver.applyCommand(new CreateEvent("b", List.of(new Section("s", 100, 0)), 0, true));
    driver.applyCommand(new CreateHold("a", "ann", oneSeat, 1));
    driver.setMemoryBudget(
        emptyEventBytes + 2 * (MemoryModel.CATALOG_BYTES + 1) + MemoryModel.SCHEDULED_HOLD_BYTES);
    driver.machine.setDiskBudget(Long.MAX_VALUE);

    assertThat(driver.applyCommand(new CreateOrder("b", "bob", oneSeat, "")))
        .isEqualTo(BUDGET_EXCEEDED);
    driver.timeMillis += 1000;
    driver.applyDueCommands();
    assertThat(driver.applyCommand(new CreateOrder("b", "bob", oneSeat, "")))
        .isInstanceOf(Result.Sold.class);
  }

  private Result createEventsUntilRejection(int seatCount) {
    while (true) {
      Result result =
          driver.applyCommand(
              new CreateEvent(
                  "e" + (1000 + eventCount), List.of(new Section("s", seatCount, 0)), 0, true));
      if (result instanceof Rejected) {
        return result;
      }
      eventCount++;
    }
  }
}
