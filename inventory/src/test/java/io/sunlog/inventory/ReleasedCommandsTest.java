package io.sunlog.inventory;

import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.inventory.Command.CreateEvent;
import io.sunlog.inventory.Command.CreateOrder;
import io.sunlog.inventory.SeatSelection.BestAvailable;
import io.sunlog.statemachine.StateMachine;
import java.io.DataInputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.zip.GZIPInputStream;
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

  /** cffc894 wrote the fixture: 2,000 random commands with their results, and 4 snapshots. */
  @Test
  void commandsResultsAndSnapshotsKeepTheirBytesUnderVersion1() throws IOException {
    StateMachine machine = new Inventory();
    try (DataInputStream input =
        new DataInputStream(
            new GZIPInputStream(
                ReleasedCommandsTest.class.getResourceAsStream("/released-cffc894-commands.gz")))) {
      for (int index = 1; index <= 2000; index++) {
        byte[] command = input.readNBytes(input.readInt());
        assertThat(CommandCodec.encodeCommand(CommandCodec.decodeCommand(command)))
            .isEqualTo(command);
        assertThat(machine.getCommandVersion(command)).isEqualTo(1);
        assertThat(machine.apply(index, 400L * index, command))
            .isEqualTo(input.readNBytes(input.readInt()));
        if (index % 500 == 0) {
          byte[] snapshot = input.readNBytes(input.readInt());
          // The present format has another version number, and appends the catalog.
          byte[] written = InventoryDriver.writeSnapshot(machine.captureSnapshot());
          assertThat(Arrays.copyOfRange(written, Integer.BYTES, snapshot.length))
              .isEqualTo(Arrays.copyOfRange(snapshot, Integer.BYTES, snapshot.length));
          machine = InventoryDriver.restoreSnapshot(snapshot);
        }
      }
    }
  }
}
