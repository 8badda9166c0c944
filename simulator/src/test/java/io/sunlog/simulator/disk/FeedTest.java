package io.sunlog.simulator.disk;

import static io.sunlog.simulator.disk.StorageFixture.createOptions;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.model.disk.DiskRequest;
import io.sunlog.core.model.log.AppliedEntry;
import io.sunlog.core.model.log.FeedDemand;
import io.sunlog.core.model.log.FeedRecord;
import io.sunlog.core.model.log.IndexSet;
import io.sunlog.core.model.log.LogEntry;
import io.sunlog.core.model.log.LogPosition;
import io.sunlog.core.model.log.Payload;
import io.sunlog.node.storage.FeedReadResult;
import io.sunlog.node.storage.FeedRetention;
import io.sunlog.node.storage.FeedSizeLimit;
import io.sunlog.node.storage.StorageOptions;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FeedTest {
  private static final int SEGMENT_HEADER_BYTES = 48;

  private final MemoryFileSystem disk = new MemoryFileSystem(1);

  @Test
  void readsFromAnyIndexBeforeAndAfterARestart() throws IOException {
    StorageFixture fixture = new StorageFixture(disk, createOptions(100_000));
    fixture.appendFeed(1, 5000);
    fixture.saveSnapshot(new LogPosition(1, 5000));
    for (int start = 0; start < 2; start++) {
      for (long index = 5001; index >= 1; index -= 7) {
        FeedReadResult page = fixture.storage.readFeed(index, 9, 1 << 20);
        assertThat(StorageFixture.checkFeedPage(page, index)).isEqualTo(Math.min(9, 5001 - index));
      }
      assertThat(StorageFixture.checkFeedPage(fixture.storage.readFeed(3, 9, 1), 3)).isOne();
      assertThat(fixture.storage.readFeed(Long.MAX_VALUE, 9, 1))
          .isEqualTo(new FeedReadResult.Records(List.of(), 1, 5000));
      disk.losePower();
      fixture = new StorageFixture(disk, createOptions(100_000));
    }
  }

  @Test
  void keepsRecordsBeforeAGapAndFetchesIt() throws IOException {
    StorageFixture fixture = new StorageFixture(disk, createOptions(512));
    fixture.appendFeed(1, 20);
    fixture.appendFeed(50, 60);
    fixture.saveSnapshot(new LogPosition(1, 60));
    disk.losePower();
    fixture = new StorageFixture(disk, createOptions(512));
    assertThat(countRecords(fixture, 1)).isEqualTo(20);
    assertThat(fixture.storage.readFeed(21, 9, 100)).isEqualTo(new FeedReadResult.Missing(1, 60));

    fixture.fetchGaps(createSource(70));
    disk.losePower();
    assertThat(countRecords(new StorageFixture(disk, createOptions(512)), 1)).isEqualTo(60);
  }

  @Test
  void discardsACorruptExtentAtTheSourceAndAtTheReceiver() throws IOException {
    StorageFixture source = new StorageFixture(disk, createOptions(100_000));
    source.appendFeed(1, 20);
    StorageFixture receiver = new StorageFixture(new MemoryFileSystem(2), createOptions(512));
    receiver.execute(new DiskRequest.SkipFeed(20));

    StorageFixture.FeedChunk chunk = source.readExtent(new IndexSet.Range(1, 20));
    chunk.data()[500] ^= 1;
    assertThat(receiver.importChunk(chunk)).isFalse();
    assertThat(receiver.storage.getFeedCoverage().getMissing()).isEqualTo(IndexSet.ofRange(1, 20));

    disk.flipBit("feed-0000000000000000001", 500, 0);
    assertThat(source.readExtent(new IndexSet.Range(1, 20))).isNull();
    assertThat(source.storage.getFeedCoverage().isComplete()).isFalse();
  }

  @Test
  void absentIndexesAreNoGapAfterARestart() throws IOException {
    StorageFixture fixture = new StorageFixture(disk, createOptions(512));
    fixture.appendFeed(1, 20);
    fixture.appendFeed(50, 60);
    fixture.saveSnapshot(new LogPosition(1, 60));
    fixture.execute(new DiskRequest.SaveAbsentIndexes(IndexSet.ofRange(21, 49)));
    disk.losePower();
    fixture = new StorageFixture(disk, createOptions(512));
    assertThat(fixture.storage.getFeedCoverage().isComplete()).isTrue();
    assertThat(fixture.storage.readFeed(21, 9, 100))
        .isEqualTo(new FeedReadResult.Compacted(50, 60));
  }

  @Test
  void indexesBeforeARestoredSnapshotAreNoGap() throws IOException {
    try (StorageFixture restorer = new StorageFixture(disk, createOptions(512))) {
      restorer.saveSnapshot(new LogPosition(0, 1000));
    }
    StorageFixture fixture = new StorageFixture(disk, createOptions(512));
    assertThat(fixture.storage.getFeedCoverage().isComplete()).isTrue();
    assertThat(fixture.storage.getFeedFirstIndex()).isEqualTo(1001);
  }

  /** Version 2 converted a directory's identity, but recorded no absent indexes. */
  @ParameterizedTest(name = "converted by version 2: {0}")
  @ValueSource(booleans = {false, true})
  void indexesThatADirectoryOfVersion1LacksAreMissingAtEveryStart(boolean converted)
      throws IOException {
    try (StorageFixture fixture = new StorageFixture(disk, createOptions(512))) {
      fixture.appendFeed(50, 60);
      fixture.saveSnapshot(new LogPosition(1, 60));
    }
    FormatVersions.setVersion1(disk, converted ? "feed-" : "identity");
    if (converted) {
      disk.deleteFile("absent-indexes");
    }

    for (int startCount = 0; startCount < 2; startCount++) {
      try (StorageFixture fixture = new StorageFixture(disk, createOptions(512))) {
        assertThat(fixture.storage.getFeedCoverage().getMissing())
            .isEqualTo(IndexSet.ofRange(1, 49));
        assertThat(fixture.storage.readFeed(49, 1, 1)).isInstanceOf(FeedReadResult.Missing.class);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lostFirstSegmentIsAGap(boolean hasVersion1) throws IOException {
    try (StorageFixture fixture = new StorageFixture(disk, createOptions(512))) {
      fixture.appendFeed(1, 60);
      fixture.saveSnapshot(new LogPosition(1, 60));
    }
    if (hasVersion1) {
      FormatVersions.setVersion1(disk, "feed-");
    }
    new StorageFixture(disk, createOptions(512)).close();
    disk.deleteFile("feed-0000000000000000001");

    try (StorageFixture fixture = new StorageFixture(disk, createOptions(512))) {
      assertThat(fixture.storage.getFeedCoverage().getMissing().containsIndex(1)).isTrue();
    }
  }

  @Test
  void indexesThatARecoverySkipsAreNoGap() throws IOException {
    StorageFixture fixture = new StorageFixture(disk, createOptions(512));
    fixture.appendFeed(1, 20);
    LogEntry recovery = LogEntry.create(1000, 2, 0, new Payload.Recovery(20, 0));
    fixture.execute(
        new DiskRequest.AppendFeed(
            List.of(
                FeedRecord.of(
                    new AppliedEntry(recovery, AppliedEntry.Disposition.PROTOCOL, new byte[0])))));
    assertThat(fixture.storage.getFeedCoverage().isComplete()).isTrue();
    assertThat(countRecords(fixture, 1)).isEqualTo(20);
    assertThat(fixture.storage.readFeed(21, 9, 100))
        .isEqualTo(new FeedReadResult.Compacted(1000, 1000));
  }

  @Test
  void fetchEndsAtTheRetainedSize() throws IOException {
    StorageFixture fixture =
        new StorageFixture(disk, createOptions(512).withFeedRetention(8000, Duration.ofDays(1)));
    fixture.execute(new DiskRequest.SkipFeed(1000));
    fixture.fetchGaps(createSource(1000));
    assertThat(fixture.storage.getFeedCoverage().expiryIndex()).isBetween(880L, 920L);
    assertThat(fixture.storage.readFeed(1, 9, 100)).isEqualTo(new FeedReadResult.Missing(1, 1000));
    fixture.checkFeed();
  }

  @Test
  void fetchedRecordsKeepTheirAge() throws IOException {
    AtomicLong hours = new AtomicLong();
    InstantSource clock = () -> Instant.EPOCH.plus(Duration.ofHours(hours.get()));
    StorageOptions options =
        new StorageOptions(512, 1 << 20, Long.MAX_VALUE, Duration.ofHours(24), clock);
    StorageFixture source = new StorageFixture(new MemoryFileSystem(2), options);
    StorageFixture fixture = new StorageFixture(disk, options);
    source.logTimeStep = Duration.ofHours(1);
    fixture.logTimeStep = Duration.ofHours(1);
    for (long hour = 1; hour <= 60; hour++) {
      hours.set(hour);
      source.appendFeed(hour, hour);
      if (hour <= 3 || hour >= 20) {
        fixture.appendFeed(hour, hour);
        fixture.fetchGaps(source);
        fixture.runRetention();
        assertThat(fixture.storage.getFeedFirstIndex())
            .isBetween(hour - 28, Math.max(1, hour - 24));
      }
    }
  }

  @Test
  void retainsBySize() throws IOException {
    StorageOptions options = createOptions(512).withFeedRetention(8000, Duration.ofDays(1));
    StorageFixture fixture = new StorageFixture(disk, options);
    for (long index = 1; index < 1000; index += 10) {
      fixture.appendFeed(index, index + 9);
      fixture.runRetention();
    }
    long feedBytes = 0;
    for (String name : disk.listFiles()) {
      feedBytes += name.startsWith("feed-") ? disk.getFileSize(name) : 0;
    }
    assertThat(feedBytes).isBetween(7000L, 8000L);
    assertThat(fixture.storage.readFeed(1, 9, 100)).isInstanceOf(FeedReadResult.Compacted.class);
    fixture.checkFeed();
  }

  @Test
  void localDeletionIsAGapThatOnlyALargerSizeLimitFetches() throws IOException {
    for (long limitBytes : new long[] {8000, 16_000}) {
      disk.wipe();
      StorageOptions options = createOptions(512).withFeedRetention(8000, Duration.ofDays(1));
      StorageFixture fixture = new StorageFixture(disk, options);
      fixture.appendFeed(1, 1000);
      fixture.storage.runMaintenance();
      assertThat(fixture.storage.getFeedUsage().sizeBytes()).isBetween(8000L, 9000L);
      IndexSet deleted = fixture.storage.getFeedCoverage().getGaps();
      assertThat(deleted.containsIndex(1)).isTrue();
      fixture.saveSnapshot(new LogPosition(1, 1000));
      disk.killProcess();

      fixture = new StorageFixture(disk, options.withFeedRetention(limitBytes, Duration.ofDays(1)));
      fixture.storage.runMaintenance();

      assertThat(fixture.storage.readFeed(1, 1, 1)).isInstanceOf(FeedReadResult.Missing.class);
      assertThat(fixture.storage.getFeedCoverage().getMissing())
          .isEqualTo(limitBytes > 8000 ? deleted : IndexSet.EMPTY);
    }
  }

  @Test
  void retentionIndexInsideASegmentHidesItsEarlierRecords() throws IOException {
    StorageFixture fixture = new StorageFixture(disk, createOptions(100_000));
    fixture.appendFeed(1, 100);

    fixture.storage.setFeedRetentionIndex(40);

    assertThat(fixture.storage.readFeed(39, 9, 100))
        .isEqualTo(new FeedReadResult.Compacted(40, 100));
    assertThat(fixture.storage.getFeedCoverage().stored()).isEqualTo(IndexSet.ofRange(40, 100));
    assertThat(countRecords(fixture, 40)).isEqualTo(61);
  }

  @Test
  void ageAloneDeletesNothingBeforeTheRetentionIndexPassesIt() throws IOException {
    AtomicLong hours = new AtomicLong();
    InstantSource clock = () -> Instant.EPOCH.plus(Duration.ofHours(hours.get()));
    StorageFixture fixture =
        new StorageFixture(
            disk, new StorageOptions(512, 1 << 20, Long.MAX_VALUE, Duration.ofHours(24), clock));
    fixture.logTimeStep = Duration.ofHours(1);
    while (hours.incrementAndGet() <= 100) {
      fixture.appendFeed(hours.get(), hours.get());
      fixture.storage.runMaintenance();
    }
    assertThat(fixture.storage.getFeedCoverage().expiryIndex()).isBetween(72L, 76L);
    assertThat(fixture.storage.getFeedCoverage().stored()).isEqualTo(IndexSet.ofRange(1, 100));
  }

  @Test
  void fullVolumeLeavesNoSlackPinOrDemand() throws IOException {
    StorageFixture fixture =
        new StorageFixture(disk, createOptions(512).withFeedRetention(8000, Duration.ofDays(1)));
    fixture.storage.setFeedSizeLimit(
        new FeedSizeLimit(new FeedRetention(8000, 1, Duration.ofDays(1)), () -> 1 << 20, () -> 0));
    fixture.storage.pinFeed(1);
    fixture.storage.setFeedDemands(List.of(FeedDemand.UNKNOWN));
    fixture.appendFeed(1, 1000);

    fixture.storage.runMaintenance();

    assertThat(fixture.storage.getFeedUsage().sizeBytes()).isBetween(7000L, 8000L);
    assertThat(fixture.storage.getFeedCoverage().isComplete()).isTrue();
    assertThat(fixture.storage.getFeedFirstIndex()).isOne();
  }

  @Test
  void nearlyFullFeedKeepsAnUnreadableFirstSegment() throws IOException {
    StorageFixture fixture = new StorageFixture(disk, createOptions(512));
    fixture.appendFeed(1, 200);
    fixture.saveSnapshot(new LogPosition(1, 200));
    fixture.storage.runMaintenance();
    long sizeBytes = fixture.storage.getFeedUsage().sizeBytes();
    disk.killProcess();
    fixture =
        new StorageFixture(
            disk, createOptions(512).withFeedRetention(sizeBytes + 100, Duration.ofDays(1)));
    disk.setUnreadableFiles("feed-0000000000000000001"::equals);
    fixture.storage.readFeed(1, 1, 1);
    IndexSet unreadable = fixture.storage.getFeedCoverage().getMissing();
    assertThat(unreadable.containsIndex(1)).isTrue();
    fixture.execute(new DiskRequest.SaveAbsentIndexes(unreadable));

    fixture.runRetention();
    disk.setUnreadableFiles(_ -> false);
    fixture.execute(new DiskRequest.AttachFeed(unreadable, 1, IndexSet.EMPTY));

    assertThat(fixture.storage.getFeedCoverage().stored()).isEqualTo(IndexSet.ofRange(1, 200));
  }

  @Test
  void retainsByAge() throws IOException {
    AtomicLong hours = new AtomicLong();
    InstantSource clock = () -> Instant.EPOCH.plus(Duration.ofHours(hours.get()));
    StorageFixture fixture =
        new StorageFixture(
            disk, new StorageOptions(512, 1 << 20, Long.MAX_VALUE, Duration.ofHours(24), clock));
    fixture.logTimeStep = Duration.ofHours(1);
    while (hours.incrementAndGet() <= 100) {
      fixture.appendFeed(hours.get(), hours.get());
      fixture.runRetention();
    }
    assertThat(fixture.storage.getFeedFirstIndex()).isBetween(72L, 76L);
    fixture.checkFeed();
  }

  /** A start appends the records after the snapshot again, into a new segment. */
  @Test
  void replayedRecordsKeepTheirAge() throws IOException {
    AtomicLong hours = new AtomicLong(1);
    InstantSource clock = () -> Instant.EPOCH.plus(Duration.ofHours(hours.get()));
    StorageOptions options =
        new StorageOptions(512, 1 << 20, Long.MAX_VALUE, Duration.ofHours(24), clock);
    LogEntry entry = LogEntry.create(1, 1, 0, new Payload.Padding(1)).withWallTime(clock.millis());
    DiskRequest append =
        new DiskRequest.AppendFeed(
            List.of(
                FeedRecord.of(
                    new AppliedEntry(entry, AppliedEntry.Disposition.PROTOCOL, new byte[0]))));
    new StorageFixture(disk, options).execute(append);
    disk.killProcess();
    hours.set(3);

    StorageFixture restarted = new StorageFixture(disk, options);
    restarted.execute(append);
    restarted.runRetention();
    assertThat(restarted.storage.getFeedUsage().age()).isEqualTo(Duration.ofHours(2));

    restarted.saveSnapshot(new LogPosition(1, 1));
    disk.killProcess();
    hours.set(6);
    restarted = new StorageFixture(disk, options);
    restarted.runRetention();
    assertThat(restarted.storage.getFeedUsage().age()).isEqualTo(Duration.ofHours(5));
  }

  @Test
  void damageBecomesAGapWithinOneSegmentWithoutARead() throws IOException {
    StorageFixture source = createSource(40);
    StorageFixture fixture = new StorageFixture(disk, createOptions(512));
    fixture.appendFeed(1, 30);
    fixture.saveSnapshot(new LogPosition(1, 30));
    List<String> names = disk.listFiles().stream().filter(name -> name.startsWith("feed")).toList();
    assertThat(names).hasSizeGreaterThan(3);
    for (String name : names) {
      for (int offset = -1; offset < disk.getFileSize(name); offset++) {
        MemoryFileSystem damaged = disk.copy();
        if (offset < 0) {
          damaged.deleteFile(name);
        } else {
          damaged.flipBit(name, offset, offset % Byte.SIZE);
        }
        StorageFixture restarted = new StorageFixture(damaged, createOptions(512));
        assertThat(restarted.recovered.damage()).isNull();
        restarted.appendFeed(31, 40);
        restarted.storage.runMaintenance();
        long missingCount = restarted.storage.getFeedCoverage().getMissing().countIndexes();
        if (offset < 0) {
          assertThat(missingCount).isBetween(1L, 8L);
        } else {
          assertThat(missingCount).isEqualTo(offset < SEGMENT_HEADER_BYTES ? 0 : 1);
        }
        restarted.checkFeed();

        restarted.fetchGaps(source);
        restarted.storage.runMaintenance();
        assertThat(countRecords(restarted, 1)).isEqualTo(40);
        damaged.losePower();
        assertThat(countRecords(new StorageFixture(damaged, createOptions(512)), 1)).isEqualTo(30);
      }
    }
  }

  @Test
  void deletionOfACorruptSegmentSparesItsReplacement() throws IOException {
    StorageFixture fixture = new StorageFixture(disk, createOptions(100_000));
    fixture.appendFeed(1, 5);
    disk.flipBit("feed-0000000000000000001", 60, 0);
    assertThat(fixture.storage.readFeed(1, 9, 100)).isEqualTo(new FeedReadResult.Missing(1, 5));
    fixture.appendFeed(6, 10);
    fixture.fetchGaps(createSource(10));
    fixture.storage.runMaintenance();
    assertThat(countRecords(fixture, 1)).isEqualTo(10);
  }

  /** The feed stores a disposition as its ordinal. */
  @Test
  void keepsTheCodesOfDispositions() {
    assertThat(Arrays.stream(AppliedEntry.Disposition.values()).map(Enum::name))
        .startsWith("EXECUTED", "DUPLICATE", "SEQUENCE_REUSED", "SESSION_EXPIRED", "PROTOCOL");
  }

  private static StorageFixture createSource(long lastIndex) throws IOException {
    StorageFixture source = new StorageFixture(new MemoryFileSystem(2), createOptions(700));
    source.appendFeed(1, lastIndex);
    return source;
  }

  private static int countRecords(StorageFixture fixture, long fromIndex) throws IOException {
    return StorageFixture.checkFeedPage(
        fixture.storage.readFeed(fromIndex, 9999, 1 << 20), fromIndex);
  }
}
