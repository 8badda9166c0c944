package io.sunlog.inventory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * The writes that add most to the modelled size stay within the figure of
 * docs/reference/inventory.md. Entries from before version 4 keep their results.
 */
final class BudgetOvershootTest {
  private static final long MAX_OVERSHOOT_BYTES = 12 << 20;
  private static final Result BUDGET_EXCEEDED =
      new Result.Rejected(Rejection.MEMORY_BUDGET_EXCEEDED);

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

  @ParameterizedTest
  @ValueSource(ints = {3, 4})
  void sectionsAddedToAnEventWithAllChannels(int version) {
    driver.enableVersion(version);
    createEvent(1);
    for (int number = 0; number < Limits.MAX_CHANNELS; number++) {
      driver.applyCommand(new Command.SetChannel("e", "c" + number, null, "", null, null));
    }
    List<Section> sections =
        IntStream.range(1, Limits.MAX_SECTIONS)
            .mapToObj(number -> new Section("s" + number, 2440, 0))
            .toList();

    long overshootBytes =
        measureOvershoot(new Command.AddSections("e", new SeatPlan(sections, List.of())));

    assertThat(overshootBytes <= MAX_OVERSHOOT_BYTES).isEqualTo(version >= 4);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 4})
  void transactionOfScatteredOrdersInTenEvents(int version) {
    driver.enableVersion(version);
    List<Command.EventCommand> orders = new ArrayList<>();
    var seats = new SeatSelection.Named(IntStream.range(0, 1000).map(n -> n * 1024).toArray());
    for (int number = 0; number < 10; number++) {
      String eventId = "e" + number;
      driver.applyCommand(
          new Command.CreateEvent(eventId, List.of(new Section("a", 1 << 20, 0)), 0, true));
      orders.add(new Command.CreateOrder(eventId, "ada", seats, ""));
    }
    driver.setMemoryBudget(driver.machine.getModelledBytes() + (12 << 20));
    driver.machine.setDiskBudget(Long.MAX_VALUE);

    Result result = driver.applyCommand(new Command.Transaction(orders));

    if (version >= 4) {
      assertThat(result).isEqualTo(new Result.Aborted(2, BUDGET_EXCEEDED));
    } else {
      assertThat(result).isInstanceOf(Result.Committed.class);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 4})
  void updateThatAddsAPendingTimeOrAGroup(int version) {
    driver.enableVersion(version);
    createEvent(1);
    driver.applyCommand(new Command.CreateGroup("tour", 0));
    driver.applyCommand(new Command.CreateGroup("other", 0));
    driver.setMemoryBudget(0);
    Result expected = version >= 4 ? BUDGET_EXCEEDED : new Result.Done();

    assertThat(updateEvent(1000L, null)).isEqualTo(expected);
    assertThat(updateEvent(null, "tour")).isEqualTo(expected);

    driver.setMemoryBudget(Long.MAX_VALUE);
    updateEvent(1000L, "tour");
    driver.setMemoryBudget(0);
    assertThat(updateEvent(2000L, "other")).isEqualTo(new Result.Done());
    assertThat(updateEvent(SaleTimes.NO_TIME, "")).isEqualTo(new Result.Done());
  }

  /** The manual does not list refunds among the operations that the budget rejects. */
  @Test
  void transactionOfRefundsCommitsAtTheBudget() {
    driver.enableVersion(4);
    List<Command.EventCommand> refunds = new ArrayList<>();
    for (String eventId : List.of("e0", "e1")) {
      driver.applyCommand(
          new Command.CreateEvent(eventId, List.of(new Section("a", 1, 0)), 0, true));
      var seats = new SeatSelection.Named(new int[] {0});
      var order =
          (Result.Sold) driver.applyCommand(new Command.CreateOrder(eventId, "ada", seats, ""));
      refunds.add(new Command.RefundOrder(eventId, "ada", order.orderId()));
    }
    driver.setMemoryBudget(driver.machine.getModelledBytes());
    driver.machine.setDiskBudget(Long.MAX_VALUE);

    Result result = driver.applyCommand(new Command.Transaction(refunds));

    assertThat(result).isInstanceOf(Result.Committed.class);
  }

  @Test
  void transactionOfRefundsKeepsItsResultUnderVersion3() {
    assertThat(refundAtTheBudget(3, 1, 2))
        .isEqualTo(new Result.Aborted(1, new Result.Rejected(Rejection.MEMORY_BUDGET_EXCEEDED)));
  }

  /** Each event has 3.3 MB, and all of a transaction's events must be in memory together. */
  @Test
  @ExpectedToFail(value = "OTHER-391", withExceptions = AssertionError.class)
  void transactionOfRefundsCommitsAlthoughItsEventsDoNotFitInMemory() {
    assertThat(refundAtTheBudget(4, Limits.MAX_EVENT_SEATS, 4))
        .isInstanceOf(Result.Committed.class);
  }

  private Result refundAtTheBudget(int version, int seatCount, int eventCount) {
    driver.enableVersion(version);
    List<Command.EventCommand> refunds = new ArrayList<>();
    for (int number = 0; number < eventCount; number++) {
      String eventId = "e" + number;
      driver.applyCommand(
          new Command.CreateEvent(eventId, List.of(new Section("a", seatCount, 0)), 0, true));
      var seats = new SeatSelection.Named(new int[] {0});
      var order =
          (Result.Sold) driver.applyCommand(new Command.CreateOrder(eventId, "ada", seats, ""));
      refunds.add(new Command.RefundOrder(eventId, "ada", order.orderId()));
    }
    driver.setMemoryBudget(1000);
    driver.machine.setDiskBudget(Long.MAX_VALUE);
    return driver.applyCommand(new Command.Transaction(refunds));
  }

  private Result updateEvent(Long closesAtMillis, String group) {
    return driver.applyCommand(new Command.UpdateEvent("e", null, closesAtMillis, null, group));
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
