package io.sunlog.inventory;

import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.inventory.Query.GetEvent;
import io.sunlog.statemachine.Pager;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Events that are used once leave memory soon, unless the whole state fits. */
class ProbationTest {
  private static final int EVENT_COUNT = 400;
  private static final int RESIDENT_COUNT = 100;

  private final InventoryDriver driver = new InventoryDriver().enableVersion(4);
  private final Pager pager = driver.machine.getPager().orElseThrow();
  private long limitBytes;

  @BeforeEach
  void storeEvents() {
    pager.setResidentLimit(0);
    for (int number = 0; number < EVENT_COUNT; number++) {
      driver.applyCommand(
          new Command.CreateEvent("e" + number, List.of(new Section("a", 90_000, 0)), 0, true));
    }
    var _ = StoredArray.saveSnapshot(driver.machine);
    limitBytes = driver.machine.getModelledBytes() / EVENT_COUNT * RESIDENT_COUNT;
    pager.setResidentLimit(limitBytes);
  }

  @Test
  void singleWritesToManyEventsDisplaceNoEventInUse() throws IOException {
    for (int request = 0; request < 3; request++) {
      sellSeat(0);
    }

    for (int number = 1; number < EVENT_COUNT; number++) {
      sellSeat(number);
    }

    assertThat(isResident(0)).isTrue();
    assertThat(pager.getResidentBytes()).isLessThan(limitBytes / 8);
  }

  @Test
  void eventsThatAreUsedInTurnStayFromTheirSecondLoad() throws IOException {
    for (int request = 0; request < RESIDENT_COUNT; request++) {
      sellSeat(request % (RESIDENT_COUNT / 2));
    }

    assertThat(IntStream.range(0, RESIDENT_COUNT / 2)).allMatch(this::isResident);
  }

  @Test
  void prefetchedEventsStayUntilTheirUse() throws IOException {
    for (int number = 0; number < RESIDENT_COUNT / 2; number++) {
      pager.prefetchUnit("e" + number, () -> {});
      pager.evictUnits();
    }

    assertThat(IntStream.range(0, RESIDENT_COUNT / 2)).allMatch(this::isResident);
  }

  @Test
  void nothingIsEvictedWhileAllEventsFit() throws IOException {
    pager.setResidentLimit(2 * driver.machine.getModelledBytes());

    for (int number = 0; number < EVENT_COUNT; number++) {
      sellSeat(number);
    }

    assertThat(pager.isFullyResident()).isTrue();
  }

  private void sellSeat(int number) throws IOException {
    pager.loadUnit("e" + number);
    var selection = new SeatSelection.BestAvailable(1, "", true);
    assertThat(driver.applyCommand(new Command.CreateOrder("e" + number, "ana", selection, "")))
        .isInstanceOf(Result.Sold.class);
  }

  private boolean isResident(int number) {
    return pager.findQueryLoads(QueryCodec.encodeQuery(new GetEvent("e" + number))).isEmpty();
  }
}
