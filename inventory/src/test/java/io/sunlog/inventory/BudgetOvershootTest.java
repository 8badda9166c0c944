package io.sunlog.inventory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * The two writes that add most to the modelled size stay within the figure of
 * docs/reference/inventory.md.
 */
final class BudgetOvershootTest {
  private static final long MAX_OVERSHOOT_BYTES = 12 << 20;
  private final InventoryDriver driver = new InventoryDriver().enableVersion(2);

  @Test
  void largestSeatMapAddedToAnEventWithABlockedSeat() {
    createEvent(1);
    driver.applyCommand(new Command.SetBlocked("e", true, new SeatSet.Interval(0, 1), ""));
    int sectionCount = Limits.MAX_SECTIONS - 1;
    int rowCount = Limits.MAX_REQUEST_MAP_ITEMS / sectionCount;
    int rowSeats = Limits.MAX_EVENT_SEATS / sectionCount / rowCount;
    List<Row> rows =
        IntStream.range(0, rowCount)
            .mapToObj(
                number ->
                    new Row("r" + number, rowSeats, "", List.of(), List.of(), 1, 1, List.of()))
            .toList();
    List<Section> sections =
        IntStream.range(0, sectionCount)
            .mapToObj(number -> Section.createSection("s" + number, 0, 0, "", rows))
            .toList();

    assertThat(measureOvershoot(new Command.AddSections("e", new SeatPlan(sections, List.of()))))
        .isBetween(11L << 20, MAX_OVERSHOOT_BYTES);
  }

  @Test
  void orderWhoseSeatsEachStartABlockOfOwners() {
    createEvent(Limits.MAX_EVENT_SEATS);
    int[] seats =
        IntStream.range(0, Limits.MAX_SEATS_PER_WRITE).map(number -> number * 9000).toArray();

    assertThat(
            measureOvershoot(
                new Command.CreateOrder("e", "ada", new SeatSelection.Named(seats), "")))
        .isBetween(7L << 20, MAX_OVERSHOOT_BYTES);
  }

  private void createEvent(int seatCount) {
    driver.applyCommand(
        new Command.CreateEvent("e", List.of(new Section("first", seatCount, 0)), 0, true));
  }

  private long measureOvershoot(Command command) {
    long budgetBytes = driver.machine.getModelledBytes() + 1;
    driver.setMemoryBudget(budgetBytes);
    driver.applyCommand(command);
    return driver.machine.getModelledBytes() - budgetBytes;
  }
}
