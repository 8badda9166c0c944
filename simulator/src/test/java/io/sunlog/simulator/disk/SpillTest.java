package io.sunlog.simulator.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sunlog.core.model.support.Digests;
import io.sunlog.inventory.Command;
import io.sunlog.inventory.SeatSelection;
import io.sunlog.inventory.SeatSet;
import io.sunlog.inventory.Section;
import io.sunlog.statemachine.PagedSnapshot;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The changed parts of evicted events move to a file once they exceed their share of the heap. */
class SpillTest {
  private static final long LIMIT_BYTES = 400_000;
  private static final long DISK_BUDGET_BYTES = 9 << 20;
  private static final int EVENT_COUNT = 60;
  private static final String SPILL_FILE = "snapshot-spill-1.tmp";

  private PagedExecution execution;
  private PagedExecution reference;

  @BeforeEach
  void createEvents() throws IOException {
    execution = new PagedExecution(LIMIT_BYTES);
    reference = new PagedExecution(Long.MAX_VALUE);
    List<Section> sections = List.of(new Section("a", 100_000, 0));
    applyCommands(
        listEventIds().stream().map(id -> new Command.CreateEvent(id, sections, 0, true)).toList());
    execution.saveSnapshot();
  }

  /** The entry's parts have 4.5 MB on the heap, and an eighth of that when encoded. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oneEntryChangesMoreThanFitsInMemory(boolean defersLoads) throws IOException {
    execution.defersLoads = defersLoads;
    execution.readListener =
        () -> assertThat(execution.pager.getUnsavedBytes()).isLessThan(LIMIT_BYTES);

    moveSeat(1);

    assertThat(execution.pager.getUnsavedBytes()).isLessThan(LIMIT_BYTES);
    assertThat(execution.pager.needsSnapshot()).isTrue();
    execution.readListener = () -> {};
    assertSameState();
    execution.saveSnapshot();
    assertThat(execution.pager.getUnsavedBytes()).isZero();
    assertThat(execution.disk.listFiles()).doesNotContain(SPILL_FILE);
    assertSameState();
  }

  @Test
  void repeatedChangesReuseTheFile() throws IOException {
    moveSeat(1);
    int sizeBytes = execution.disk.getFileSize(SPILL_FILE);
    for (int seat = 2; seat < 6; seat++) {
      moveSeat(seat);
    }

    assertThat(execution.disk.getFileSize(SPILL_FILE)).isLessThan(sizeBytes * 5 / 4);
    assertThat(execution.pager.getSpilledBytes()).isBetween((long) sizeBytes, sizeBytes * 5L / 4);
    assertSameState();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void retainedCaptureOutlastsLaterChanges(boolean replacesState) throws IOException {
    moveSeat(1);
    byte[] expected = Digests.computeDigest(reference.captureSnapshot());
    PagedSnapshot capture = execution.captureSnapshot();
    Runnable release = capture.retainParts();
    moveSeat(2);
    if (replacesState) {
      execution.pager.discardState();
    } else {
      execution.saveSnapshotAndKeepFiles();
      moveSeat(3);
      execution.saveSnapshotAndKeepFiles();
    }

    assertThat(Digests.computeDigest(capture)).isEqualTo(expected);
    release.run();
    assertThat(execution.disk.listFiles()).doesNotContain(SPILL_FILE);
  }

  /** CRASH-480: entries kept spilling during a snapshot, until the volume was full. */
  @Test
  void entriesWaitForASnapshotWhileTheSpillExceedsItsShareOfTheVolume() throws IOException {
    execution.setDiskBudget(DISK_BUDGET_BYTES);
    reference.setDiskBudget(DISK_BUDGET_BYTES);
    moveSeat(1);
    assertThat(execution.pager.isSnapshotOverdue()).isFalse();

    applyCommands(createBlocks());

    assertThat(execution.pager.isSnapshotOverdue()).isTrue();
    assertThat(execution.pager.needsSnapshot()).isTrue();
    execution.saveSnapshot();
    assertThat(execution.pager.isSnapshotOverdue()).isFalse();
    assertSameState();
  }

  /**
   * CRASH-480: no snapshot can be captured within an entry, so it can spill the whole state. The
   * first three rounds leave the data files as large as they get. With {@code hasTransfers}, a peer
   * is fetching the predecessor of each snapshot.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void entryThatChangesEveryOrderFitsTheVolumeOfTheBudget(boolean hasTransfers) throws IOException {
    List<Command.CheckIn> checkIns = new ArrayList<>();
    String text = "x".repeat(256);
    for (String eventId : listEventIds()) {
      for (int seat = 0; seat < 160; seat++) {
        int[] seats = {seat};
        var order = new Command.CreateOrder(eventId, text, new SeatSelection.Named(seats), text);
        long orderId = execution.applyCommands(List.of(order)).getFirst().entry().getIndex();
        checkIns.add(new Command.CheckIn(eventId, orderId, seats, ""));
      }
    }
    execution.saveSnapshot();
    long volumeBytes = 4 * execution.disk.getUsedBytes();
    execution.setVolumeSize(volumeBytes);
    // The feed's minimum, the reserve, and what a file system withholds.
    execution.disk.setCapacity(volumeBytes * 85 / 100);

    // A page has 16 orders, and an event 10 pages.
    int[] changedPageCounts = {4, 2, 1, 10, 10};
    for (int round = 0; round < changedPageCounts.length; round++) {
      List<Command> commands = new ArrayList<>();
      for (int page = 0; page < checkIns.size() / 16; page++) {
        if (page % 10 < changedPageCounts[round]) {
          commands.add(checkIns.get(16 * page + round));
        }
      }
      execution.applyCommands(commands);
      assertThat(execution.pager.getSpilledBytes())
          .isGreaterThan(volumeBytes / 4 * changedPageCounts[round] / 15);
      execution.saveSnapshot(hasTransfers);
    }
  }

  @Test
  void corruptSpillIsNeitherLoadedNorSaved() throws IOException {
    moveSeat(1);
    execution.disk.flipBit(SPILL_FILE, 100, 0);

    assertThatThrownBy(() -> moveSeat(2))
        .isInstanceOf(UncheckedIOException.class)
        .hasMessageContaining(SPILL_FILE + " is corrupt");
    assertThatThrownBy(execution::saveSnapshot).hasMessageContaining(SPILL_FILE + " is corrupt");
  }

  private void moveSeat(int seat) throws IOException {
    applyCommands(createMoves(seat));
  }

  private static List<Command.SetChannel> createMoves(int seat) {
    SeatSet seats = new SeatSet.Interval(seat, 1);
    return listEventIds().stream()
        .map(id -> new Command.SetChannel(id, "presale", seats, "", null, null))
        .toList();
  }

  private static List<Command.SetBlocked> createBlocks() {
    SeatSet seats = new SeatSet.Interval(0, 100_000);
    return listEventIds().stream().map(id -> new Command.SetBlocked(id, true, seats, "")).toList();
  }

  private void applyCommands(List<? extends Command> commands) throws IOException {
    execution.applyCommands(commands);
    reference.applyCommands(commands);
  }

  private void assertSameState() throws IOException {
    assertThat(Digests.computeDigest(execution.captureSnapshot()))
        .isEqualTo(Digests.computeDigest(reference.captureSnapshot()));
  }

  private static List<String> listEventIds() {
    return IntStream.range(0, EVENT_COUNT).mapToObj(number -> "e" + number).toList();
  }
}
