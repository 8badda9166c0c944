package io.sunlog.inventory;

import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.inventory.SeatSelection.BestAvailable;
import io.sunlog.inventory.SeatSelection.Named;
import io.sunlog.statemachine.PendingCommands;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The work of one conflict test on a sold-out event, on which 500 holds are pending. */
final class ConflictCostTest {
  private static final String EVENT_ID = "gala";
  private static final int SECTION_COUNT = 4000;

  private final InventoryDriver driver = new InventoryDriver();
  private SeatMap seats;

  @BeforeEach
  void sellAllSeats() {
    var sections =
        IntStream.range(0, SECTION_COUNT).mapToObj(number -> new Section("s" + number, 2, 0));
    driver.applyCommand(new Command.CreateEvent(EVENT_ID, sections.toList(), 0, true));
    for (int count = 0; count < 2 * SECTION_COUNT; count += 1000) {
      driver.applyCommand(
          new Command.CreateOrder(EVENT_ID, "ada", new BestAvailable(1000, "", false), ""));
    }
    seats = ((Inventory) driver.machine).findEvent(EVENT_ID).getSeats();
    assertThat(seats.hasFreeSeat(0, seats.getSeatCount())).isFalse();
  }

  @Test
  void equalSelectionsAreSearchedOnce() {
    long initialCount = seats.getSearchedBlockCount();

    assertThat(hasConflict(_ -> new BestAvailable(2, "", true))).isFalse();

    assertThat(seats.getSearchedBlockCount() - initialCount).isEqualTo(SECTION_COUNT);
  }

  @Test
  void distinctSelectionsEndInAnAssumedConflict() {
    long initialCount = seats.getSearchedBlockCount();

    assertThat(hasConflict(id -> new BestAvailable(id, "", false))).isTrue();

    assertThat(seats.getSearchedBlockCount() - initialCount).isLessThan(4L * SECTION_COUNT);
  }

  @Test
  void longListsOfSeatsEndInAnAssumedConflict() {
    assertThat(hasConflict(_ -> new Named(IntStream.range(0, 8).toArray()))).isFalse();
    assertThat(hasConflict(_ -> new Named(IntStream.range(0, 1000).toArray()))).isTrue();
  }

  private boolean hasConflict(IntFunction<SeatSelection> selections) {
    PendingCommands pending = driver.machine.createPendingCommands();
    for (int id = 1; id <= 500; id++) {
      Command hold = new Command.CreateHold(EVENT_ID, "bob", selections.apply(id), 60);
      pending.addCommand(id, CommandCodec.encodeCommand(hold));
    }
    return pending.canChangeAnswer(QueryCodec.encodeQuery(new Query.GetEvent(EVENT_ID)));
  }
}
