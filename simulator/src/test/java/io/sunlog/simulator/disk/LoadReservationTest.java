package io.sunlog.simulator.disk;

import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.inventory.Command;
import io.sunlog.inventory.Query;
import io.sunlog.inventory.QueryCodec;
import io.sunlog.inventory.SeatSelection;
import io.sunlog.inventory.Section;
import io.sunlog.statemachine.Pager;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each load reserves its event's size before it allocates. */
class LoadReservationTest {
  private static final long LIMIT_BYTES = 1_000_000;

  /** Such an event has 0.9 of the limit. */
  private static final int LARGE_SEAT_COUNT = 2_700_000;

  private PagedExecution execution;
  private Pager pager;

  @BeforeEach
  void createExecution() throws IOException {
    execution = new PagedExecution(LIMIT_BYTES);
    execution.defersLoads = true;
    pager = execution.pager;
  }

  @Test
  void queryOfALargeEventWaitsForTheEarlierOne() throws IOException {
    createColdEvents(2, LARGE_SEAT_COUNT);

    Runnable release = pager.reserveForQuery(List.of("e0")).orElseThrow();
    assertThat(pager.reserveForQuery(List.of("e1"))).isEmpty();
    pager.reserveForQuery(List.of("e0")).orElseThrow().run();
    assertThat(pager.reserveForQuery(List.of("e1"))).isEmpty();
    release.run();

    assertThat(pager.reserveForQuery(List.of("e1"))).isPresent();
  }

  @Test
  void prefetchesCountTheSizeOfTheirEvents() throws IOException {
    createColdEvents(4, LARGE_SEAT_COUNT);

    for (int number = 0; number < 4; number++) {
      pager.prefetchUnit("e" + number, () -> {});
    }

    assertThat(pager.getResidentBytes()).isLessThan(LIMIT_BYTES * 5 / 4);
  }

  @Test
  void loadReportsProgressWithinOneEvent() throws IOException {
    createColdEvents(1, 1000);
    execution.applyCommands(Collections.nCopies(500, createOrder("e0")));
    evictAllEvents();
    AtomicInteger stepCount = new AtomicInteger();

    pager.loadUnit("e0", stepCount::incrementAndGet);

    assertThat(stepCount).hasValueGreaterThan(500);
  }

  @Test
  void entryEvictsBeforeItLoads() throws IOException {
    createColdEvents(2, LARGE_SEAT_COUNT);
    pager.loadUnit("e0");
    execution.readListener =
        () -> assertThat(pager.getResidentBytes()).isLessThan(LIMIT_BYTES / 10);

    execution.applyCommands(List.of(createOrder("e1")));
  }

  @Test
  void pageOfBuyerOrdersOutlastsWritesAtTheBudget() throws IOException {
    createColdEvents(10, 100);
    pager.loadUnit("e0");
    for (int first = 0; first < 5000; first += 1000) {
      execution.applyCommands(
          IntStream.range(first, first + 1000).mapToObj(this::createAppend).toList());
    }
    assertThat(pager.getResidentBytes()).isGreaterThan(LIMIT_BYTES);
    byte[] query = QueryCodec.encodeQuery(new Query.ListBuyerOrders("ada", "", 0, 100));

    List<String> units = pager.findQueryLoads(query);
    Runnable release = pager.reserveForQuery(units).orElseThrow();
    for (String unit : units) {
      pager.loadUnit(unit);
      execution.applyCommands(List.of(createAppend(0)));
    }

    assertThat(pager.findQueryLoads(query)).isEmpty();
    release.run();
    pager.evictUnits();
    assertThat(pager.findQueryLoads(query)).isNotEmpty();
  }

  private void createColdEvents(int eventCount, int seatCount) throws IOException {
    List<Section> sections = List.of(new Section("a", seatCount, 0));
    for (int number = 0; number < eventCount; number++) {
      execution.applyCommands(
          List.of(
              new Command.CreateEvent("e" + number, sections, 0, true), createOrder("e" + number)));
    }
    evictAllEvents();
  }

  private void evictAllEvents() throws IOException {
    execution.saveSnapshot();
    pager.setResidentLimit(0);
    pager.evictUnits();
    pager.setResidentLimit(LIMIT_BYTES);
  }

  private Command createAppend(int number) {
    return new Command.AppendToStream("s" + number, null, false, new byte[0]);
  }

  private static Command createOrder(String eventId) {
    return new Command.CreateOrder(
        eventId, "ada", new SeatSelection.BestAvailable(1, "", true), "");
  }
}
