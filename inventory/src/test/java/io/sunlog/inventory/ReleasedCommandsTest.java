package io.sunlog.inventory;

import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.inventory.Command.CreateEvent;
import io.sunlog.inventory.Command.CreateOrder;
import io.sunlog.inventory.SeatSelection.BestAvailable;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReleasedCommandsTest {
  @Test
  void deleteWithoutAForceFieldStillRemovesAnEventWithOrders() {
    InventoryDriver driver = new InventoryDriver();
    driver.applyCommand(new CreateEvent("e", List.of(new Section("floor", 2, 0)), 0, true));
    driver.applyCommand(new CreateOrder("e", "ana", new BestAvailable(2, "", true), ""));
    byte[] releasedDelete = {1, 3, 1, 'e'};

    assertThat(ResultCodec.decodeResult(driver.machine.apply(3, 0, releasedDelete)))
        .isEqualTo(new Result.Done());
    assertThat(driver.executeQuery(new Query.GetEvent("e")))
        .isEqualTo(new Result.Rejected(Rejection.EVENT_NOT_FOUND));
  }
}
