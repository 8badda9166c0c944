package io.sunlog.simulator.disk;

import static io.sunlog.simulator.disk.SaleFeed.RARE_EVENT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.sunlog.core.model.disk.DiskRequest;
import io.sunlog.core.model.log.AppliedEntry;
import io.sunlog.core.model.log.FeedRecord;
import io.sunlog.core.model.log.IndexSet;
import io.sunlog.core.model.log.LogEntry;
import io.sunlog.core.model.log.LogPosition;
import io.sunlog.core.model.log.Payload;
import io.sunlog.inventory.InventoryFactory;
import io.sunlog.node.storage.DirectoryInspector;
import io.sunlog.node.storage.FeedMatches;
import io.sunlog.node.storage.FileSystem;
import io.sunlog.node.storage.StorageOptions;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.LongStream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Tests the compressed segments of the change feed, and their key index. */
class FeedCompressionTest {
  private static final String SEGMENT = "feed-0000000000000000001";
  private static final int SEGMENT_HEADER_BYTES = 48;
  private static final String HOT_EVENT = "summer-festival.tokyo-3";
  private static final StorageOptions OPTIONS = createOptions(200_000);

  /** Two finished segments of seven blocks, and the active one. */
  private static final SaleFeed SALE = new SaleFeed(5500, 500);

  private static final IndexSet ALL_INDEXES = IndexSet.ofRange(1, SALE.getLastIndex());

  private final MemoryFileSystem disk = new MemoryFileSystem(1);
  private final AtomicLong examinedCount = new AtomicLong();

  @Test
  void fullSegmentTakesUnderAThirdAndARareKeyExaminesFewCommands() throws IOException {
    SaleFeed sale = new SaleFeed(240_000, 30_000);
    StorageFixture fixture = writeFeed(disk, createOptions(16 << 20), sale);
    long uncompressedBytes = disk.getFileSize(SEGMENT);
    compressFeed(fixture);
    assertThat(disk.getFileSize(SEGMENT)).isLessThan((int) uncompressedBytes / 3);

    examinedCount.set(0);
    FeedMatches found = fixture.storage.findFeedRecords(RARE_EVENT, 1, 1000, 1 << 20);

    assertThat(found.nextIndex()).isGreaterThan(150_000);
    assertThat(found.records()).hasSize((int) found.nextIndex() / SaleFeed.RARE_EVENT_INTERVAL);
    assertThat(examinedCount.get()).isLessThan(64L * found.records().size());
    sale.checkEntries(fixture.storage.readFeed(1, Integer.MAX_VALUE, Integer.MAX_VALUE).records());
  }

  @Test
  void clientsBeyondTheDictionaryAreKept() throws IOException {
    SaleFeed sale = new SaleFeed(100_000, 2_000_000);
    StorageFixture fixture = writeFeed(disk, createOptions(7 << 20), sale);
    compressFeed(fixture);

    assertThat(disk.getFileSize(SEGMENT)).isLessThan(7 << 19);
    List<AppliedEntry> entries = fixture.storage.readFeed(1, 100_000, 1 << 30).records();
    assertThat(entries).hasSize(100_000);
    sale.checkEntries(entries);
  }

  @Test
  void readsFromAnyIndexAndByKeyBeforeAndAfterARestart() throws IOException {
    StorageFixture fixture = writeCompressedFeed();
    for (int start = 0; start < 2; start++) {
      for (long index = SALE.getLastIndex(); index >= 1; index -= 13) {
        List<AppliedEntry> entries = fixture.storage.readFeed(index, 20, 1 << 20).records();
        assertThat(entries.getFirst().entry().getIndex()).isEqualTo(index);
        SALE.checkEntries(entries);
      }
      checkStoredEntries(fixture);
      assertThat(findIndexes(fixture, HOT_EVENT, 1)).isEqualTo(SALE.listIndexes(HOT_EVENT));
      assertThat(findIndexes(fixture, "absent", 1)).isEmpty();
      disk.losePower();
      fixture = openStorage(disk, OPTIONS);
      assertThat(fixture.storage.compressFeedSegment(() -> {})).isFalse();
    }
  }

  @Test
  void segmentWithoutAKeyIndexIsSearchedWholeUntilItHasOne() throws IOException {
    try (StorageFixture restorer = new StorageFixture(disk, OPTIONS)) {
      restorer.execute(new DiskRequest.AppendFeed(SALE.getRecords()));
      restorer.saveSnapshot(new LogPosition(1, SALE.getLastIndex()));
      compressFeed(restorer);
    }
    StorageFixture fixture = openStorage(disk, OPTIONS);
    checkStoredEntries(fixture);

    scrubFeed(fixture);

    examinedCount.set(0);
    assertThat(fixture.storage.findFeedRecords("absent", 1, 1, 1).nextIndex()).isGreaterThan(2000);
    assertThat(examinedCount).hasValue(0);
  }

  /** Version 1 has one record for each index, and a disposition byte instead of an index count. */
  @Test
  @SuppressWarnings("EnumOrdinal")
  void segmentOfVersion1IsCompressedAndIndexed() throws IOException {
    writeFeed(disk, OPTIONS, SALE).close();
    long endIndex = findSecondSegmentIndex();
    ByteBuffer records = ByteBuffer.allocate(1 << 20);
    for (FeedRecord stored : SALE.getRecords()) {
      for (AppliedEntry record : stored.expandCommands(1, endIndex - 1)) {
        byte[] entry = record.entry().getEncoded();
        ByteBuffer body = ByteBuffer.allocate(5 + entry.length + record.result().length);
        body.put((byte) record.disposition().ordinal()).putInt(entry.length).put(entry);
        CRC32C checksum = new CRC32C();
        checksum.update(body.put(record.result()).array());
        records.putInt(body.capacity()).putInt((int) checksum.getValue()).put(body.array());
      }
    }
    try (FileSystem.File file = disk.openFile(SEGMENT)) {
      file.write(records.flip(), SEGMENT_HEADER_BYTES);
    }
    FormatVersions.setVersion1(disk, "feed-");

    compressFeed(openStorage(disk, OPTIONS));
    disk.losePower();

    assertThat(disk.getFileSize(SEGMENT)).isLessThan(records.limit() / 3);
    checkWholeFeed(openStorage(disk, OPTIONS));
  }

  @Test
  void retentionIndexHidesMatches() throws IOException {
    StorageFixture fixture = writeCompressedFeed();
    fixture.storage.setFeedRetentionIndex(100);

    assertThat(fixture.storage.findFeedRecords(HOT_EVENT, 1, 1000, 1 << 20))
        .isEqualTo(new FeedMatches(List.of(), 1));
  }

  @ParameterizedTest(name = "power loss: {0}")
  @ValueSource(booleans = {false, true})
  void crashAtAnyPointKeepsEveryRecord(boolean losesPower) throws IOException {
    writeFeed(disk, OPTIONS, SALE).close();
    boolean crashed = true;
    for (int operationCount = 0; crashed; operationCount++) {
      MemoryFileSystem copy = disk.copy();
      StorageFixture fixture = openStorage(copy, OPTIONS);
      copy.scheduleCrash(operationCount);
      try {
        compressFeed(fixture);
        crashed = false;
      } catch (IOException e) {
        assertThat(e).hasStackTraceContaining("CrashException");
      }
      if (losesPower) {
        copy.losePower();
      } else {
        copy.killProcess();
      }

      fixture = openStorage(copy, OPTIONS);
      assertThat(copy.listFiles()).noneMatch(name -> name.contains("compressed"));
      checkWholeFeed(fixture);
      compressFeed(fixture);
      assertThat(copy.getFileSize(SEGMENT)).isLessThan(100_000);
      checkWholeFeed(fixture);
    }
  }

  @Test
  void fullDiskStopsTheReplicaAndKeepsEveryRecord() throws IOException {
    StorageFixture fixture = writeFeed(disk, OPTIONS, SALE);
    disk.setCapacity(disk.getUsedBytes() + 20_000);
    assertThatIOException().isThrownBy(() -> compressFeed(fixture)).withMessageContaining("full");

    disk.killProcess();
    disk.setCapacity(Long.MAX_VALUE);

    checkWholeFeed(openStorage(disk, OPTIONS));
  }

  /** A flip in a header, a table or the key index costs no record, and one in a block only that. */
  @Test
  void flippedBitCostsAtMostOneBlockAndHidesNoEntry() throws IOException {
    writeCompressedFeed().close();
    StorageFixture source = writeFeed(new MemoryFileSystem(2), OPTIONS, SALE);
    compressFeed(source);
    int fileBytes = disk.getFileSize(SEGMENT);
    int harmlessCount = 0;
    for (int offset = 0; offset < fileBytes; offset += offset < 120 ? 17 : 997) {
      MemoryFileSystem damaged = disk.copy();
      damaged.flipBit(SEGMENT, offset % 2 == 0 ? offset : fileBytes - offset, offset % Byte.SIZE);
      assertThat(inspectDamage(damaged)).anyMatch(finding -> finding.contains(SEGMENT));
      StorageFixture fixture = openStorage(damaged, OPTIONS);
      checkStoredEntries(fixture);

      scrubFeed(fixture);
      long missingCount = fixture.storage.getFeedCoverage().getMissing().countIndexes();
      assertThat(missingCount).isLessThan(500);
      harmlessCount += missingCount == 0 ? 1 : 0;
      fixture.fetchGaps(source);
      scrubFeed(fixture);

      checkWholeFeed(fixture);
      fixture.close();
      assertThat(inspectDamage(damaged)).isEmpty();
      assertThat(damaged.listFiles()).noneMatch(name -> name.startsWith("detached"));
    }
    assertThat(harmlessCount).isGreaterThan(10);
  }

  /** The scrub finds it in its daily pass, as it does a damaged record. */
  @ParameterizedTest(name = "the first copy: {0}")
  @ValueSource(booleans = {false, true})
  void runningReplicaRewritesADamagedCopyOfAHeader(boolean first) throws IOException {
    AtomicReference<Instant> now = new AtomicReference<>(Instant.EPOCH);
    StorageOptions options =
        new StorageOptions(512, 200_000, Long.MAX_VALUE, Duration.ofDays(30), now::get);
    StorageFixture fixture = writeFeed(disk, options, SALE);
    compressFeed(fixture);
    disk.flipBit(SEGMENT, first ? 20 : disk.getFileSize(SEGMENT) - 20, 0);
    assertThat(inspectDamage(disk.copy())).isNotEmpty();

    now.set(Instant.EPOCH.plus(Duration.ofDays(1)));
    scrubFeed(fixture);
    fixture.close();

    assertThat(inspectDamage(disk)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 50, 5000, 30_000})
  void truncatedFileBecomesAGapAfterItsIntactBlocks(int sizeBytes) throws IOException {
    writeCompressedFeed().close();
    disk.openFile(SEGMENT).truncate(sizeBytes);
    StorageFixture fixture = openStorage(disk, OPTIONS);

    checkStoredEntries(fixture);
    scrubFeed(fixture);

    assertThat(fixture.storage.getFeedCoverage().stored().containsIndex(1))
        .isEqualTo(sizeBytes == 30_000);
    fixture.fetchGaps(writeFeed(new MemoryFileSystem(2), OPTIONS, SALE));
    checkWholeFeed(fixture);
  }

  @ParameterizedTest
  @ValueSource(ints = {4096, 30_000, 1 << 20})
  void recordsReturnAfterATemporaryReadError(int unreadableBytes) throws IOException {
    StorageFixture fixture = writeCompressedFeed();
    disk.setUnreadableRange(SEGMENT, 0, unreadableBytes);
    scrubFeed(fixture);
    checkStoredEntries(fixture);
    IndexSet missing = fixture.storage.getFeedCoverage().getMissing();
    assertThat(missing.isEmpty()).isEqualTo(unreadableBytes == 4096);

    for (String name : disk.listFiles()) {
      disk.setUnreadableRange(name, 0, 0);
    }
    fixture.execute(new DiskRequest.AttachFeed(missing, 1, IndexSet.EMPTY));

    checkWholeFeed(fixture);
  }

  @Test
  void startFromAnOlderSnapshotCutsACompressedSegment() throws IOException {
    List<FeedRecord> records = SALE.getRecords();
    long olderIndex = records.get(300).entry().getLastIndex();
    StorageFixture fixture = openStorage(disk, OPTIONS);
    fixture.execute(new DiskRequest.AppendFeed(records));
    fixture.saveSnapshot(new LogPosition(1, olderIndex));
    assertThat(fixture.storage.compressFeedSegment(() -> {})).isFalse();
    fixture.saveSnapshot(new LogPosition(1, SALE.getLastIndex()));
    compressFeed(fixture);
    fixture.close();
    disk.deleteFile("snapshot-%019d".formatted(SALE.getLastIndex()));

    fixture = openStorage(disk, OPTIONS);
    assertThat(fixture.storage.getFeedCoverage().stored())
        .isEqualTo(IndexSet.ofRange(1, olderIndex));
    fixture.execute(new DiskRequest.AppendFeed(records));

    checkWholeFeed(fixture);
  }

  @Test
  void repairDuringTheCompressionDiscardsTheCopy() throws IOException {
    StorageFixture fixture = writeFeed(disk, createOptions(400_000), SALE);
    AtomicBoolean repaired = new AtomicBoolean();

    var _ =
        fixture.storage.compressFeedSegment(
            () -> {
              try {
                if (examinedCount.get() >= countFirstSegmentCommands()) {
                  disk.flipBit(SEGMENT, 5000, 0);
                  fixture.storage.readFeed(1, 1000, 1 << 20);
                  repaired.set(true);
                }
              } catch (IOException e) {
                throw new UncheckedIOException(e);
              }
            });

    assertThat(repaired).isTrue();
    assertThat(disk.getFileSize(SEGMENT)).isBetween(1000, 5000);
    assertThat(disk.listFiles()).noneMatch(name -> name.contains("compressed"));
    checkStoredEntries(fixture);
  }

  /** Uncompressed, the fetched segments would exceed the limit, and the oldest would expire. */
  @Test
  void replacedDiskFetchesAllThatItsPeerKeepsCompressed() throws IOException {
    SaleFeed sale = new SaleFeed(20_000, 500);
    StorageOptions options = createOptions(100_000);
    StorageFixture source = writeFeed(new MemoryFileSystem(2), options, sale);
    compressFeed(source);
    StorageFixture fixture =
        openStorage(disk, options.withFeedRetention(1_000_000, Duration.ofDays(1)));
    fixture.execute(new DiskRequest.SkipFeed(sale.getLastIndex()));

    fixture.fetchGaps(source);

    assertThat(fixture.storage.getFeedCoverage().stored())
        .isEqualTo(IndexSet.ofRange(1, sale.getLastIndex()));
    assertThat(fixture.storage.getFeedUsage().sizeBytes()).isEqualTo(sumFeedBytes());
    assertThat(findIndexes(fixture, RARE_EVENT, 1000)).isEqualTo(sale.listIndexes(RARE_EVENT));
  }

  @Test
  void appendsFollowACompressedLastSegment() throws IOException {
    List<FeedRecord> records = SALE.getRecords();
    long fetchedIndex = records.get(300).entry().getLastIndex();
    StorageFixture fixture = openStorage(disk, OPTIONS);
    fixture.execute(new DiskRequest.SkipFeed(fetchedIndex));
    fixture.fetchGaps(writeFeed(new MemoryFileSystem(2), OPTIONS, SALE));
    fixture.saveSnapshot(new LogPosition(1, fetchedIndex));
    disk.losePower();

    fixture = openStorage(disk, OPTIONS);
    fixture.execute(new DiskRequest.AppendFeed(records));

    checkWholeFeed(fixture);
  }

  @Test
  void largeIncompressibleRecordsAreKept() throws IOException {
    byte[] result = new byte[300_000];
    new SplittableRandom(1).nextBytes(result);
    List<FeedRecord> records =
        LongStream.rangeClosed(1, 3)
            .mapToObj(index -> LogEntry.create(index, 1, 0, new Payload.NoOp(0)))
            .map(entry -> new AppliedEntry(entry, AppliedEntry.Disposition.EXECUTED, result))
            .map(FeedRecord::of)
            .toList();
    StorageFixture fixture = openStorage(disk, OPTIONS);
    fixture.execute(new DiskRequest.AppendFeed(records));
    fixture.saveSnapshot(new LogPosition(1, 3));

    compressFeed(fixture);

    assertThat(readFormatVersion()).isEqualTo(3);
    assertThat(fixture.storage.readFeed(1, 3, 1 << 20).records())
        .hasSize(3)
        .allSatisfy(record -> assertThat(record.result()).isEqualTo(result));
  }

  private static StorageOptions createOptions(int feedSegmentBytes) {
    StorageOptions base = StorageFixture.createOptions(512);
    return new StorageOptions(
        512, feedSegmentBytes, Long.MAX_VALUE, base.feedRetentionAge(), base.clock());
  }

  private StorageFixture openStorage(FileSystem fileSystem, StorageOptions options)
      throws IOException {
    StorageFixture fixture = new StorageFixture(fileSystem, options);
    InventoryFactory inventory = new InventoryFactory();
    fixture.storage.setFeedKeySource(
        command -> {
          examinedCount.incrementAndGet();
          return inventory.listFeedKeys(command);
        });
    return fixture;
  }

  private StorageFixture writeFeed(FileSystem fileSystem, StorageOptions options, SaleFeed sale)
      throws IOException {
    StorageFixture fixture = openStorage(fileSystem, options);
    fixture.execute(new DiskRequest.AppendFeed(sale.getRecords()));
    fixture.saveSnapshot(new LogPosition(1, sale.getLastIndex()));
    return fixture;
  }

  private StorageFixture writeCompressedFeed() throws IOException {
    StorageFixture fixture = writeFeed(disk, OPTIONS, SALE);
    compressFeed(fixture);
    assertThat(readFormatVersion()).isEqualTo(3);
    return fixture;
  }

  private static void compressFeed(StorageFixture fixture) throws IOException {
    for (int count = 0; fixture.storage.compressFeedSegment(() -> {}); count++) {
      assertThat(count).isLessThan(100);
    }
  }

  private static void scrubFeed(StorageFixture fixture) throws IOException {
    for (int step = 0; step < 8; step++) {
      fixture.storage.runMaintenance();
      compressFeed(fixture);
    }
  }

  private static void checkWholeFeed(StorageFixture fixture) throws IOException {
    checkStoredEntries(fixture);
    assertThat(fixture.storage.getFeedCoverage().stored()).isEqualTo(ALL_INDEXES);
  }

  /** Checks that reads by key and by index return each entry that is not in a reported gap. */
  private static void checkStoredEntries(StorageFixture fixture) throws IOException {
    for (String eventId : List.of(RARE_EVENT, HOT_EVENT)) {
      List<Long> found = findIndexes(fixture, eventId, 1000);
      IndexSet gaps = fixture.storage.getFeedCoverage().getGaps();
      assertThat(found)
          .isSubsetOf(SALE.listIndexes(eventId))
          .doesNotHaveDuplicates()
          .containsAll(
              SALE.listIndexes(eventId).stream()
                  .filter(index -> !gaps.containsIndex(index))
                  .toList());
    }
    for (long index = 1; index <= SALE.getLastIndex(); ) {
      List<AppliedEntry> entries = fixture.storage.readFeed(index, 10_000, 1 << 30).records();
      SALE.checkEntries(entries);
      index = entries.isEmpty() ? findGapEnd(fixture, index) : index + entries.size();
    }
  }

  private static List<Long> findIndexes(StorageFixture fixture, String key, int maxCount)
      throws IOException {
    List<Long> indexes = new ArrayList<>();
    for (long index = 1; index <= fixture.storage.getFeedLastIndex(); ) {
      FeedMatches found = fixture.storage.findFeedRecords(key, index, maxCount, 1 << 20);
      assertThat(found.records()).hasSizeLessThanOrEqualTo(maxCount);
      found.records().forEach(record -> indexes.add(record.entry().getIndex()));
      if (found.nextIndex() > index) {
        index = found.nextIndex();
      } else if (fixture.storage.readFeed(index, 1, 1).records().isEmpty()) {
        index = findGapEnd(fixture, index);
      }
    }
    return indexes;
  }

  private static long findGapEnd(StorageFixture fixture, long index) {
    long endIndex = fixture.storage.getFeedCoverage().getGaps().findNextExcluded(index);
    assertThat(endIndex).isGreaterThan(index);
    return endIndex;
  }

  private static List<String> inspectDamage(FileSystem fileSystem) throws IOException {
    try (DirectoryInspector inspector = DirectoryInspector.open(fileSystem)) {
      return inspector.getReport().damage();
    }
  }

  private int readFormatVersion() throws IOException {
    ByteBuffer version = ByteBuffer.allocate(Integer.BYTES);
    try (FileSystem.File file = disk.openFile(SEGMENT)) {
      file.read(version, 12);
    }
    return version.getInt(0);
  }

  /** Returns the number of commands in the first segment. */
  private long countFirstSegmentCommands() throws IOException {
    long endIndex = findSecondSegmentIndex();
    return endIndex - 1 - SALE.listIndexes("").stream().filter(index -> index < endIndex).count();
  }

  private long findSecondSegmentIndex() throws IOException {
    String secondName =
        disk.listFiles().stream().filter(name -> name.startsWith("feed-")).toList().get(1);
    return Long.parseLong(secondName.substring("feed-".length()));
  }

  private long sumFeedBytes() throws IOException {
    long totalBytes = 0;
    for (String name : disk.listFiles()) {
      totalBytes += name.startsWith("feed-") ? disk.getFileSize(name) : 0;
    }
    return totalBytes;
  }
}
