package io.sunlog.inventory;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.sunlog.inventory.Command.CreateEvent;
import io.sunlog.inventory.Command.CreateOrder;
import io.sunlog.inventory.Command.EventCommand;
import io.sunlog.inventory.Command.RefundOrder;
import io.sunlog.inventory.Command.Transaction;
import io.sunlog.inventory.Query.GetEvent;
import io.sunlog.inventory.Query.GetSeat;
import io.sunlog.inventory.SeatSelection.BestAvailable;
import io.sunlog.inventory.SeatSelection.Named;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A restored event derives its seats' owners and its buyer indexes only when they are needed. */
class DeferredIndexTest {
  private InventoryDriver original = new InventoryDriver().enableVersion(4);
  private InventoryDriver restored = new InventoryDriver().enableVersion(4);

  @Property(tries = 60, seed = "1")
  void commandsBeforeTheDerivationChangeNoAnswer(@ForAll long seed) {
    Random random = new Random(seed);
    int sectionSeats = 2 + random.nextInt(random.nextBoolean() ? 6 : 100);
    RandomOperations operations = new RandomOperations(random, sectionSeats, 80, 300);
    original = new InventoryDriver().enableVersion(4);
    for (int round = 0; round < 40; round++) {
      restored = original.copyThroughSnapshot();
      for (int step = random.nextInt(40); step > 0; step--) {
        applyCommand(
            random.nextBoolean()
                ? operations.generateCommand(original.index)
                : generateTransaction(operations, 1 + random.nextInt(4)));
      }
      assertThat(restored.machine.getModelledBytes())
          .isEqualTo(original.machine.getModelledBytes());
      for (int step = 0; step < 60; step++) {
        assertSameAnswer(operations.generateQuery(original.index));
      }
      IntStream.range(0, 3 * sectionSeats).forEach(seat -> assertSameAnswer(getSeat(seat)));
    }
  }

  @Test
  void undoRestoresTheOwnersOfABlockThatItsTransactionEmptied() {
    createEvent(10);
    sellSeats(3, 4);
    restored = original.copyThroughSnapshot();

    applyCommand(
        new Transaction(
            List.of(
                new RefundOrder("main", "ana", 2),
                new CreateOrder("main", "ben", new Named(new int[] {4, 5}), ""),
                new RefundOrder("main", "ana", 2))));

    assertThat(((Result.Seat) restored.executeQuery(getSeat(4))).orderId()).isEqualTo(2);
    IntStream.range(0, 10).forEach(seat -> assertSameAnswer(getSeat(seat)));
  }

  /** Each {@code boundary} ends a word, or the seats whose number has one encoded length. */
  @ParameterizedTest
  @ValueSource(ints = {64, 1 << 7, 1 << 14, 1 << 21})
  void runsOfEachLengthAreRestoredAcrossABoundary(int boundary) {
    createEvent(boundary + 10);
    for (int length = 1; length <= 10; length++) {
      for (int first = boundary - length; first <= boundary; first += length > 3 ? length / 2 : 1) {
        sellSeats(IntStream.range(first, first + length).toArray());
        restored = original.copyThroughSnapshot();
        assertSameAnswer(new GetEvent("main"));
        assertSameAnswer(new Query.GetSeatRange("main", boundary - 20, 40));
        assertSameAnswer(getSeat(first));
        applyCommand(new RefundOrder("main", "ana", original.index));
      }
    }
  }

  @Test
  void restoreAndSaleAllocateLittleBeyondThePages() {
    original = new InventoryDriver();
    original.applyCommand(new CreateEvent("main", List.of(new Section("a", 60_000, 0)), 9, true));
    for (int order = 0; order < 19_000; order++) {
      original.applyCommand(
          new CreateOrder(
              "main", "buyer-" + order, new BestAvailable(3, "", true), "p".repeat(20)));
    }
    byte[] snapshot = InventoryDriver.writeSnapshot(original.machine.captureSnapshot());
    byte[] emptySnapshot = InventoryDriver.writeSnapshot(restored.machine.captureSnapshot());
    // The first call loads classes.
    var _ = measureRestoreAndSale(snapshot);

    assertThat(measureRestoreAndSale(snapshot) - measureRestoreAndSale(emptySnapshot))
        .isBetween((long) snapshot.length, snapshot.length * 8L / 5);
  }

  /** Returns the allocated bytes. */
  private long measureRestoreAndSale(byte[] snapshot) {
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long startBytes = threads.getCurrentThreadAllocatedBytes();
    restored.machine = InventoryDriver.restoreSnapshot(snapshot);
    restored.index = original.index;
    restored.applyCommand(new CreateOrder("main", "ana", new Named(new int[] {59_999}), ""));
    return threads.getCurrentThreadAllocatedBytes() - startBytes;
  }

  private Command generateTransaction(RandomOperations operations, int writeCount) {
    List<EventCommand> writes = new ArrayList<>();
    while (writes.size() < writeCount) {
      Command command = operations.generateCommand(original.index);
      if (command instanceof Command.SeatRequest
          || command instanceof RefundOrder
          || command instanceof Command.PurchaseHold
          || command instanceof Command.ReleaseHold) {
        writes.add((EventCommand) command);
      }
    }
    return new Transaction(writes);
  }

  private void createEvent(int seatCount) {
    List<Section> sections = new ArrayList<>();
    for (int first = 0; first < seatCount; first += 100_000) {
      sections.add(new Section("s" + first, Math.min(100_000, seatCount - first), 0));
    }
    applyCommand(new CreateEvent("main", sections, 0, true));
  }

  private void sellSeats(int... seats) {
    assertThat(original.applyCommand(new CreateOrder("main", "ana", new Named(seats), "paid")))
        .isInstanceOf(Result.Sold.class);
  }

  private static Query getSeat(int seat) {
    return new GetSeat("main", seat);
  }

  private void applyCommand(Command command) {
    assertThat(ResultCodec.encodeResult(restored.applyCommand(command)))
        .isEqualTo(ResultCodec.encodeResult(original.applyCommand(command)));
  }

  private void assertSameAnswer(Query query) {
    byte[] encoded = QueryCodec.encodeQuery(query);
    assertThat(restored.machine.executeQuery(encoded))
        .as("%s", query)
        .isEqualTo(original.machine.executeQuery(encoded));
  }
}
