package io.sunlog.simulator.disk;

import static io.sunlog.simulator.disk.StorageFixture.checkFeedPage;
import static io.sunlog.simulator.disk.StorageFixture.createOptions;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.model.disk.DiskRequest;
import io.sunlog.core.model.log.AppliedEntry;
import io.sunlog.core.model.log.BatchOrigin;
import io.sunlog.core.model.log.CommandBatchBuilder;
import io.sunlog.core.model.log.FeedRecord;
import io.sunlog.core.model.log.FeedRecordBuilder;
import io.sunlog.core.model.log.IndexSet;
import io.sunlog.core.model.log.LogEntry;
import io.sunlog.core.model.log.LogPosition;
import io.sunlog.core.model.log.Payload;
import io.sunlog.node.storage.StorageOptions;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The log and the change feed with entries of ten indexes: 1 to 10, 11 to 20, and so on. */
class BatchStorageTest {
  private static final int BATCH_SIZE = 10;
  private static final int LAST_INDEX = 2000;
  private static final StorageOptions OPTIONS = createOptions(50_000);

  private final MemoryFileSystem disk = new MemoryFileSystem(1);

  @Test
  void logReturnsTheEntryThatContainsAnIndex() throws IOException {
    List<LogEntry> entries = createRecords(1, LAST_INDEX).stream().map(FeedRecord::entry).toList();
    StorageFixture fixture = new StorageFixture(disk, OPTIONS);
    for (LogEntry entry : entries) {
      fixture.writeLog(null, List.of(entry));
    }

    for (int index = 1; index <= LAST_INDEX; index += 7) {
      assertThat(fixture.readEntries(index, LAST_INDEX, 1))
          .containsExactly(entries.get((index - 1) / BATCH_SIZE));
    }
    assertThat(fixture.readEntries(1, LAST_INDEX, 1 << 20)).isEqualTo(entries);
  }

  @Test
  void restartKeepsTheEntriesBetweenTheSnapshotAndATruncation() throws IOException {
    List<LogEntry> entries = createRecords(1, 100).stream().map(FeedRecord::entry).toList();
    StorageFixture fixture = new StorageFixture(disk, OPTIONS);
    fixture.writeLog(null, entries);
    fixture.saveSnapshot(new LogPosition(1, 20));
    fixture.execute(new DiskRequest.Write(2, null, null, 71, List.of()));
    disk.losePower();

    assertThat(new StorageFixture(disk, OPTIONS).recovered.entries())
        .isEqualTo(entries.subList(2, 7));
  }

  @Test
  void feedReadsOneEntryForEachIndexBeforeAndAfterARestart() throws IOException {
    StorageFixture fixture = createFeed(disk, OPTIONS);
    fixture.saveSnapshot(new LogPosition(1, 1500));
    for (int lastIndex : new int[] {LAST_INDEX, 1500}) {
      for (long index = lastIndex + 1L; index >= 1; index -= 7) {
        assertThat(checkFeedPage(fixture.storage.readFeed(index, 13, 1 << 20), index))
            .isEqualTo(Math.min(13, lastIndex + 1 - index));
      }
      assertThat(checkFeedPage(fixture.storage.readFeed(3, 9, 1), 3)).isOne();
      disk.losePower();
      fixture = new StorageFixture(disk, OPTIONS);
    }
  }

  @Test
  void corruptRecordStartsAGapAtItsFirstIndexWhichAPeerFills() throws IOException {
    StorageFixture fixture = createFeed(disk, OPTIONS);
    String name =
        disk.listFiles().stream()
            .filter(file -> file.startsWith("feed-"))
            .sorted()
            .findFirst()
            .orElseThrow();
    disk.flipBit(name, 1000, 0);

    assertThat(fixture.storage.readFeed(95, 1, 1).records()).hasSize(1);
    assertThat(fixture.storage.getFeedCoverage().getMissing().countIndexes()).isEqualTo(BATCH_SIZE);
    assertThat(
            fixture.storage.getFeedCoverage().getMissing().ranges().getFirst().first() % BATCH_SIZE)
        .isOne();
    fixture.fetchGaps(createFeed(new MemoryFileSystem(2), OPTIONS));
    assertThat(checkFeedPage(fixture.storage.readFeed(1, LAST_INDEX, 1 << 20), 1))
        .isEqualTo(LAST_INDEX);
  }

  @Test
  void requestForAPartOfARecordDiscardsNothing() throws IOException {
    StorageFixture fixture = createFeed(disk, OPTIONS);

    assertThat(fixture.readExtent(new IndexSet.Range(15, 30)).extent().indexes())
        .isEqualTo(new IndexSet.Range(21, 30));
    assertThat(fixture.readExtent(new IndexSet.Range(11, 35)).extent().indexes())
        .isEqualTo(new IndexSet.Range(31, 35));
    assertThat(fixture.storage.getFeedCoverage().isComplete()).isTrue();
  }

  @Test
  void largeRecordsKeepThreeQuartersOfTheRetainedSize() throws IOException {
    StorageFixture fixture =
        new StorageFixture(disk, OPTIONS.withFeedRetention(800, Duration.ofDays(1)));
    for (FeedRecord record : createRecords(1, 200)) {
      fixture.execute(new DiskRequest.AppendFeed(List.of(record)));
      fixture.runRetention();
      if (record.entry().getFirstIndex() > 1) {
        assertThat(fixture.storage.getFeedUsage().sizeBytes()).isBetween(600L, 1400L);
      }
    }
  }

  private static StorageFixture createFeed(MemoryFileSystem fileSystem, StorageOptions options)
      throws IOException {
    StorageFixture fixture = new StorageFixture(fileSystem, options);
    fixture.execute(new DiskRequest.AppendFeed(createRecords(1, LAST_INDEX)));
    return fixture;
  }

  private static List<FeedRecord> createRecords(long firstIndex, long lastIndex) {
    return LongStream.iterate(firstIndex, index -> index <= lastIndex, index -> index + BATCH_SIZE)
        .mapToObj(BatchStorageTest::createRecord)
        .toList();
  }

  /** Returns a record that expands to those of {@link StorageFixture#createRecord}. */
  private static FeedRecord createRecord(long firstIndex) {
    CommandBatchBuilder commands = new CommandBatchBuilder();
    FeedRecordBuilder results = new FeedRecordBuilder();
    for (long index = firstIndex; index < firstIndex + BATCH_SIZE; index++) {
      AppliedEntry applied = StorageFixture.createRecord(index);
      commands.addCommand((Payload.Command) applied.entry().decodePayload(), index % 3);
      results.addResult(applied.disposition(), applied.result());
    }
    return results.build(LogEntry.create(firstIndex, 1, 0, commands.build(BatchOrigin.NONE), null));
  }
}
