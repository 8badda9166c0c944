package io.sunlog.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.inventory.Command;
import io.sunlog.inventory.CommandCodec;
import io.sunlog.inventory.InventoryFactory;
import io.sunlog.inventory.Result;
import io.sunlog.inventory.ResultCodec;
import io.sunlog.inventory.SeatSelection;
import io.sunlog.inventory.Section;
import io.sunlog.statemachine.Pager;
import io.sunlog.statemachine.StateMachine;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** HANG-706: the heap account covers the real heap of holds, and is not far above it. */
class HoldHeapTest {
  private static final int HOLD_COUNT = 60_000;

  private record Hold(String eventId, String buyer, long holdId) {}

  private final StateMachine machine = new InventoryFactory().createEmpty();
  private final Pager pager = machine.getPager().orElseThrow();
  private final RetainedHeap heap = new RetainedHeap(_ -> false);
  private long index;
  private long initialHeapBytes;

  @BeforeEach
  void measureEmptyState() {
    machine.enableVersion(4);
    pager.setResidentLimit(1L << 30);
    initialHeapBytes = heap.measureBytes(machine);
  }

  @ParameterizedTest
  @CsvSource({"1, 0", "1, 8", "2000, 8"})
  void holdsCountForLessThanTwiceTheirHeap(int eventCount, int maxSeatsPerBuyer) {
    createHolds(eventCount, maxSeatsPerBuyer);

    long heapBytes = measureAddedHeap();
    assertThat(pager.getResidentBytes()).isBetween(heapBytes, 2 * heapBytes);
  }

  @ParameterizedTest
  @CsvSource({"1, 2", "1, 16", "1, 500", "2000, 16"})
  void accountCoversTheHoldsThatRemainAfterReleases(int eventCount, int keptInterval) {
    List<Hold> holds = createHolds(eventCount, 8);

    for (int number = 0; number < HOLD_COUNT; number++) {
      Hold hold = holds.get(number);
      if (number / eventCount % keptInterval != 0) {
        applyCommand(new Command.ReleaseHold(hold.eventId(), hold.buyer(), hold.holdId()));
      }
    }

    assertAccountCoversHeap();
  }

  @Test
  void purchaseAddsItsPaymentReferenceToTheAccount() {
    for (Hold hold : createHolds(1, 8)) {
      applyCommand(
          new Command.PurchaseHold(hold.eventId(), hold.buyer(), hold.holdId(), "p".repeat(256)));
    }

    assertAccountCoversHeap();
  }

  private List<Hold> createHolds(int eventCount, int maxSeatsPerBuyer) {
    List<Section> sections = List.of(new Section("a", HOLD_COUNT / eventCount, 0));
    for (int number = 0; number < eventCount; number++) {
      applyCommand(new Command.CreateEvent("e" + number, sections, maxSeatsPerBuyer, true));
    }
    var selection = new SeatSelection.BestAvailable(1, "", true);
    List<Hold> holds = new ArrayList<>();
    for (int number = 0; number < HOLD_COUNT; number++) {
      String eventId = "e" + number % eventCount;
      String buyer = "buyer-" + number;
      var held = (Result.Held) applyCommand(new Command.CreateHold(eventId, buyer, selection, 300));
      holds.add(new Hold(eventId, buyer, held.holdId()));
    }
    return holds;
  }

  /** Each command has its own millisecond, so that no two holds share a deadline. */
  private Result applyCommand(Command command) {
    index++;
    Result result =
        ResultCodec.decodeResult(machine.apply(index, index, CommandCodec.encodeCommand(command)));
    assertThat(result).isNotInstanceOf(Result.Rejected.class);
    return result;
  }

  /** The modelled sizes omit up to 2%, for spare capacity and for the pages of long orders. */
  private void assertAccountCoversHeap() {
    assertThat(pager.getResidentBytes()).isGreaterThan(measureAddedHeap() * 98 / 100);
  }

  private long measureAddedHeap() {
    return heap.measureBytes(machine) - initialHeapBytes;
  }
}
