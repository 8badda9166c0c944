package io.sunlog.simulator.disk;

import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.model.disk.DiskEvent;
import io.sunlog.core.model.disk.DiskRequest;
import io.sunlog.core.model.log.AppliedEntry;
import io.sunlog.core.model.log.FeedRecord;
import io.sunlog.core.model.log.IndexSet;
import io.sunlog.core.model.log.LogEntry;
import io.sunlog.core.model.log.LogPosition;
import io.sunlog.core.model.log.Payload;
import io.sunlog.node.storage.DirectoryInspector;
import io.sunlog.node.storage.StorageOptions;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which detached feed records from before a recovery are attached. */
class DetachedRecoveryTest {
  private static final StorageOptions OPTIONS = StorageFixture.createOptions(4096);
  private static final IndexSet DETACHED_INDEXES = IndexSet.ofRange(1, 500);
  private static final long GENERATION = 5000;
  private static final long RANGE_START = 1_000_500;

  private final MemoryFileSystem disk = new MemoryFileSystem(1);
  private StorageFixture fixture;
  private IndexSet lostIndexes = IndexSet.EMPTY;

  @BeforeEach
  void detachFeed() throws IOException {
    fixture = new StorageFixture(disk, OPTIONS);
    fixture.appendFeed(1, 500);
    fixture.saveSnapshot(new LogPosition(1, 500));
    disk.killProcess();
    disk.flipBit("snapshot-0000000000000000500", 9, 0);
    fixture = new StorageFixture(disk, OPTIONS);
    assertThat(fixture.recovered.detachedFeed()).isEqualTo(DETACHED_INDEXES);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 300, 500, 900})
  void recoveryEntryDecidesWhichRecordsAreAttached(int keptIndex) throws IOException {
    appendEntry(fixture, createRecoveryEntry(RANGE_START, keptIndex));

    assertThat(attachSegments()).isEqualTo(IndexSet.EMPTY);
    assertThat(getAttachedIndexes()).isEqualTo(IndexSet.ofRange(1, Math.min(keptIndex, 500)));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 300, 500, 900})
  void stateDecidesIfTheRecoveryEntryHasNoCopy(int keptIndex) throws IOException {
    loseRecoveryEntry();
    lostIndexes = IndexSet.ofRange(keptIndex + 1L, RANGE_START - 1);

    assertThat(attachSegments()).isEqualTo(IndexSet.EMPTY);
    assertThat(getAttachedIndexes()).isEqualTo(IndexSet.ofRange(1, Math.min(keptIndex, 500)));
  }

  /** A recovery of protocol 2 is in no state, and may have kept the records or discarded them. */
  @Test
  void recordsAreNotServedIfNothingShowsWhatTheRecoveryKept() throws IOException {
    loseRecoveryEntry();
    List<String> detachedFiles = listDetachedFiles();

    attachSegments();

    assertThat(getAttachedIndexes()).isEqualTo(IndexSet.EMPTY);
    assertThat(listDetachedFiles()).isNotEmpty().isEqualTo(detachedFiles);
  }

  @Test
  void recordsWaitForTheFetchOfTheRecoveryEntry() throws IOException {
    appendEntry(fixture, StorageFixture.createEntry(GENERATION, RANGE_START + 1));
    assertThat(attachSegments()).isEqualTo(DETACHED_INDEXES);
    assertThat(getAttachedIndexes()).isEqualTo(IndexSet.EMPTY);

    StorageFixture peer = new StorageFixture(new MemoryFileSystem(2), OPTIONS);
    appendEntry(peer, createRecoveryEntry(RANGE_START, 300));
    fixture.fetchExtent(peer);

    assertThat(attachSegments()).isEqualTo(IndexSet.EMPTY);
    assertThat(getAttachedIndexes()).isEqualTo(IndexSet.ofRange(1, 300));
  }

  @Test
  void laterRecoveryDoesNotProveWhatAnEarlierOneKept() throws IOException {
    appendEntry(fixture, createRecoveryEntry(2 * RANGE_START, RANGE_START));
    lostIndexes = IndexSet.ofRange(RANGE_START + 1, 2 * RANGE_START - 1);

    IndexSet remaining = DETACHED_INDEXES;
    while (!remaining.isEmpty()) {
      // As in FeedHistory, an index becomes absent only once storage no longer offers it.
      IndexSet absent = IndexSet.ofRange(1, 2 * RANGE_START - 1).withoutIndexes(remaining);
      fixture.execute(new DiskRequest.SaveAbsentIndexes(absent));
      long previousCount = remaining.countIndexes();
      remaining = attachSegments();
      assertThat(remaining.countIndexes()).isLessThan(previousCount);
    }

    assertThat(getAttachedIndexes()).isEqualTo(IndexSet.EMPTY);
  }

  @Test
  void distantRecordOfTheSameTermProvesThem() throws IOException {
    appendEntry(fixture, StorageFixture.createEntry(1, RANGE_START));

    assertThat(attachSegments()).isEqualTo(IndexSet.EMPTY);
    assertThat(getAttachedIndexes()).isEqualTo(DETACHED_INDEXES);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 300, 500, 900})
  void inspectionReadsTheRecordsThatTheRecoveryEntryKept(int keptIndex) throws IOException {
    appendEntry(fixture, createRecoveryEntry(RANGE_START, keptIndex));

    assertThat(inspectFeed(new LogPosition(GENERATION, RANGE_START)))
        .isEqualTo(IndexSet.ofRange(1, Math.min(keptIndex, 500)));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 300, 500, 900})
  void inspectionUsesTheStateIfTheRecoveryEntryHasNoCopy(int keptIndex) throws IOException {
    loseRecoveryEntry();
    lostIndexes = IndexSet.ofRange(keptIndex + 1L, RANGE_START - 1);

    assertThat(inspectFeed(new LogPosition(GENERATION, RANGE_START + 1)))
        .isEqualTo(IndexSet.ofRange(1, Math.min(keptIndex, 500)));
  }

  @Test
  void inspectionReadsTheRecordsOfASnapshotFromBeforeTheRecovery() throws IOException {
    assertThat(inspectFeed(new LogPosition(1, 300))).isEqualTo(IndexSet.ofRange(1, 300));
  }

  @Test
  void inspectionOmitsRecordsThatARecoveryMayHaveDiscarded() throws IOException {
    assertThat(inspectFeed(new LogPosition(GENERATION, RANGE_START))).isEqualTo(IndexSet.EMPTY);
  }

  private IndexSet inspectFeed(LogPosition snapshot) throws IOException {
    fixture.writeMetadata(GENERATION);
    fixture.saveSnapshot(snapshot);
    disk.killProcess();
    try (DirectoryInspector inspector = DirectoryInspector.open(disk)) {
      inspector.attachDetachedFeed(lostIndexes);
      return StorageFixture.readInspectedIndexes(inspector, 500);
    }
  }

  private List<String> listDetachedFiles() throws IOException {
    return disk.listFiles().stream().filter(name -> name.startsWith("detached-")).sorted().toList();
  }

  private void loseRecoveryEntry() throws IOException {
    appendEntry(fixture, StorageFixture.createEntry(GENERATION, RANGE_START + 1));
    fixture.execute(new DiskRequest.SaveAbsentIndexes(IndexSet.ofRange(501, RANGE_START)));
  }

  private static LogEntry createRecoveryEntry(long index, long keptIndex) {
    return LogEntry.create(index, GENERATION, 0, new Payload.Recovery(keptIndex, 0));
  }

  private static void appendEntry(StorageFixture target, LogEntry entry) throws IOException {
    AppliedEntry applied = new AppliedEntry(entry, AppliedEntry.Disposition.PROTOCOL, new byte[0]);
    target.execute(new DiskRequest.AppendFeed(List.of(FeedRecord.of(applied))));
  }

  /** Returns the indexes that need another attempt. */
  private IndexSet attachSegments() throws IOException {
    IndexSet remaining = DETACHED_INDEXES;
    for (int attempt = 0; attempt < 20; attempt++) {
      if (fixture.execute(new DiskRequest.AttachFeed(remaining, GENERATION, lostIndexes))
          instanceof DiskEvent.FeedAttached(IndexSet indexes)) {
        remaining = indexes;
      }
    }
    return remaining;
  }

  private IndexSet getAttachedIndexes() {
    return fixture.storage.getFeedCoverage().stored().intersectWith(DETACHED_INDEXES);
  }
}
