package io.sunlog.inventory;

import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.inventory.Query.GetEvent;
import io.sunlog.statemachine.Pager;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** HANG-706: eviction avoids the events of the entries that are about to be applied. */
class UpcomingScopesTest {
  private static final int FIRST_NUMBER = 10_000;
  private static final int LATER_INDEX_COUNT = 10_000;

  private final InventoryDriver driver = new InventoryDriver().enableVersion(4);
  private final Pager pager = driver.machine.getPager().orElseThrow();
  private long eventBytes;

  @Test
  void eventsOfUpcomingEntriesStayWhileOthersAreLoaded() throws IOException {
    storeEvents(400, 100);
    loadEvents(0, 20);
    recordUpcomingEvents(0, 20, driver.index + LATER_INDEX_COUNT);

    loadEvents(20, 400);

    // An eviction that finds every event in use takes the first, once in each of the four rounds.
    assertThat(IntStream.range(0, 20).filter(this::isResident)).hasSizeGreaterThanOrEqualTo(16);
  }

  @Test
  void eventThatHasServedOneRequestStaysForAnUpcomingEntry() throws IOException {
    storeEvents(400, 100);
    sellSeat(0);
    sellSeat(1);
    recordUpcomingEvents(0, 1, driver.index + LATER_INDEX_COUNT);

    for (int number = 2; number < 50; number++) {
      sellSeat(number);
    }

    assertThat(isResident(0)).isTrue();
    assertThat(isResident(1)).isFalse();
  }

  @Test
  void hintEndsAtItsIndex() throws IOException {
    storeEvents(400, 100);
    loadEvents(0, 20);
    recordUpcomingEvents(0, 20, driver.index + 1);
    sellSeat(20);

    loadEvents(21, 400);

    assertThat(IntStream.range(0, 20)).noneMatch(this::isResident);
  }

  @Test
  void limitHoldsIfAllEventsAreUpcoming() throws IOException {
    storeEvents(400, 100);
    recordUpcomingEvents(0, 400, driver.index + LATER_INDEX_COUNT);

    loadEvents(0, 400);

    assertThat(pager.getResidentBytes()).isBetween(99 * eventBytes, 100 * eventBytes);
  }

  @Test
  void oneEvictionSkipsABoundedNumberOfUpcomingEvents() throws IOException {
    int skippedCount = EventStore.MAX_SKIPPED_UPCOMING_COUNT;
    int eventCount = 2 * skippedCount;
    storeEvents(eventCount, 2 * eventCount);
    loadEvents(0, eventCount);
    // The first eviction clears the marks of the loads.
    evictOneEvent();
    recordUpcomingEvents(0, skippedCount + 100, driver.index + LATER_INDEX_COUNT);

    evictOneEvent();

    assertThat(IntStream.range(0, eventCount).filter(number -> !isResident(number)))
        .containsExactly(0, skippedCount + 1);
  }

  private void evictOneEvent() {
    pager.setResidentLimit(pager.getResidentBytes() - 1);
    pager.evictUnits();
  }

  /** Afterwards no event is resident, and the limit has room for {@code residentCount}. */
  private void storeEvents(int eventCount, int residentCount) {
    pager.setResidentLimit(0);
    for (int number = 0; number < eventCount; number++) {
      driver.applyCommand(
          new Command.CreateEvent(formatId(number), List.of(new Section("a", 30_000, 0)), 0, true));
    }
    var _ = StoredArray.saveSnapshot(driver.machine);
    eventBytes = driver.machine.getModelledBytes() / eventCount;
    pager.setResidentLimit(eventBytes * residentCount);
  }

  private void loadEvents(int fromNumber, int toNumber) throws IOException {
    for (int number = fromNumber; number < toNumber; number++) {
      pager.loadUnit(formatId(number));
      pager.evictUnits();
    }
  }

  private void recordUpcomingEvents(int fromNumber, int toNumber, long index) {
    for (int number = fromNumber; number < toNumber; number++) {
      byte[] command = CommandCodec.encodeCommand(createOrder(number));
      pager.recordUpcomingScope(driver.machine.getCommandScope(command), index);
    }
  }

  private void sellSeat(int number) throws IOException {
    pager.loadUnit(formatId(number));
    assertThat(driver.applyCommand(createOrder(number))).isInstanceOf(Result.Sold.class);
  }

  private static Command createOrder(int number) {
    var selection = new SeatSelection.BestAvailable(1, "", true);
    return new Command.CreateOrder(formatId(number), "ana", selection, "");
  }

  private boolean isResident(int number) {
    return pager.findQueryLoads(QueryCodec.encodeQuery(new GetEvent(formatId(number)))).isEmpty();
  }

  private static String formatId(int number) {
    return "e" + (FIRST_NUMBER + number);
  }
}
