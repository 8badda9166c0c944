package io.sunlog.inventory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sunlog.inventory.Command.AppendToStream;
import io.sunlog.inventory.Result.Appended;
import io.sunlog.inventory.Result.IndexMismatch;
import io.sunlog.inventory.Result.Rejected;
import io.sunlog.statemachine.Snapshot;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class StreamTableTest {
  private final InventoryDriver driver = new InventoryDriver().enableVersion(3);

  @Test
  void appendsOnlyAtTheExpectedIndex() {
    assertThat(driver.applyCommand(createAppend("a", 7L))).isEqualTo(new IndexMismatch(0));
    assertThat(driver.applyCommand(createAppend("a", 0L))).isEqualTo(new Appended(2));
    assertThat(driver.applyCommand(createAppend("a", 0L))).isEqualTo(new IndexMismatch(2));
    assertThat(driver.applyCommand(createAppend("b", 0L))).isEqualTo(new Appended(4));
    assertThat(driver.applyCommand(createAppend("a", null))).isEqualTo(new Appended(5));
    assertThat(driver.applyCommand(createDeletion("a", 2L))).isEqualTo(new IndexMismatch(5));
    assertThat(driver.applyCommand(createDeletion("a", 5L))).isEqualTo(new Appended(0));
    assertThat(driver.applyCommand(createAppend("a", 5L))).isEqualTo(new IndexMismatch(0));
  }

  @Test
  void theBudgetRefusesOnlyNewStreamsAndADeletionMakesRoom() {
    driver.setMemoryBudget(201);
    driver.applyCommand(createAppend("a", null));

    assertThat(driver.applyCommand(createAppend("b", null)))
        .isEqualTo(new Rejected(Rejection.MEMORY_BUDGET_EXCEEDED));
    assertThat(driver.applyCommand(createAppend("a", 1L))).isEqualTo(new Appended(3));
    driver.applyCommand(createDeletion("a", null));
    assertThat(driver.applyCommand(createAppend("b", null))).isEqualTo(new Appended(5));
  }

  @Test
  void streamsCountInTheWorkingSet() {
    driver.setMemoryBudget(201);
    driver.machine.setDiskBudget(1 << 30);
    driver.applyCommand(createAppend("a", null));

    assertThat(driver.applyCommand(createAppend("b", null)))
        .isEqualTo(new Rejected(Rejection.MEMORY_BUDGET_EXCEEDED));
  }

  @Test
  void refusesAStreamBeyondTheLimit() {
    for (int number = 0; number < Limits.MAX_STREAMS; number++) {
      driver.applyCommand(createAppend("s" + number, 0L));
    }
    InventoryDriver restored = driver.copyThroughSnapshot();

    assertThat(restored.applyCommand(createAppend("last", 0L)))
        .isEqualTo(new Rejected(Rejection.CAPACITY_EXCEEDED));
    assertThat(restored.applyCommand(createDeletion("s41", 42L))).isEqualTo(new Appended(0));
    assertThat(restored.applyCommand(createAppend("last", 0L))).isInstanceOf(Appended.class);
  }

  @Test
  void theSurvivorsOfManyDeletionsShareFewPages() {
    StreamTable table = new StreamTable();
    for (boolean deletes : new boolean[] {false, true}) {
      for (int number = 100_000; number < 200_000; number++) {
        if (!deletes || number % 200 != 0) {
          table.appendRecord(
              number, new AppendToStream("s" + number, null, deletes, new byte[0]), true);
        }
      }
    }

    assertThat(table.captureStreams().pages()).hasSizeLessThan(10);
    assertThat(table.getModelledBytes()).isEqualTo(500 * 207);
    for (int number = 100_000; number < 200_000; number += 200) {
      assertThat(
              table.appendRecord(1, new AppendToStream("s" + number, 0L, false, new byte[0]), true))
          .isEqualTo(new IndexMismatch(number));
    }
  }

  @Test
  void aCaptureIgnoresLaterAppends() {
    driver.applyCommand(createAppend("a", null));
    Snapshot capture = driver.machine.captureSnapshot();
    driver.applyCommand(createAppend("a", null));
    driver.machine = InventoryDriver.restoreSnapshot(InventoryDriver.writeSnapshot(capture));

    assertThat(driver.applyCommand(createAppend("a", 2L))).isEqualTo(new IndexMismatch(1));
  }

  @Test
  void refusesASnapshotWhoseStreamsAreNotAscending() {
    driver.applyCommand(createAppend("stream-a", null));
    driver.applyCommand(createAppend("stream-b", null));
    byte[] damaged =
        new String(
                InventoryDriver.writeSnapshot(driver.machine.captureSnapshot()),
                StandardCharsets.ISO_8859_1)
            .replace("stream-b", "stream-a")
            .getBytes(StandardCharsets.ISO_8859_1);

    assertThatThrownBy(() -> InventoryDriver.restoreSnapshot(damaged))
        .hasMessageContaining("stream stream-a follows stream-a");
  }

  private static Command createAppend(String stream, @Nullable Long expectedIndex) {
    return new AppendToStream(stream, expectedIndex, false, new byte[0]);
  }

  private static Command createDeletion(String stream, @Nullable Long expectedIndex) {
    return new AppendToStream(stream, expectedIndex, true, new byte[0]);
  }
}
