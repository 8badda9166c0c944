package io.sunlog.simulator.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sunlog.core.model.disk.DiskRequest;
import io.sunlog.core.model.log.AppliedEntry;
import io.sunlog.core.model.log.FeedRecord;
import io.sunlog.core.model.log.IndexSet;
import io.sunlog.core.model.log.LogEntry;
import io.sunlog.core.model.log.LogPosition;
import io.sunlog.core.model.log.Payload;
import io.sunlog.node.storage.FeedReadResult;
import io.sunlog.node.storage.StorageOptions;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Damage is reported, and costs no data that is intact. */
class DamageIsolationTest {
  private static final StorageOptions OPTIONS = StorageFixture.createOptions(512);
  private static final StorageOptions LARGE_SEGMENTS = StorageFixture.createOptions(100_000);
  private static final String FIRST_LOG = "log-0000000000000000001";
  private static final String FIRST_FEED = "feed-0000000000000000001";
  private static final String SNAPSHOT_DATA = "snapshot-data-0000000000000000001";

  private final MemoryFileSystem disk = new MemoryFileSystem(1);

  @Test
  void snapshotFileThatIsPutBackFindsTheLogAndTheFeed() throws IOException {
    StorageFixture fixture = writeDirectory();
    fixture.execute(new DiskRequest.CompactLog(20));
    fixture.storage.runMaintenance();
    disk.renameFile(SNAPSHOT_DATA, "moved");
    for (int start = 0; start < 3; start++) {
      fixture = restartStorage(OPTIONS);
      assertThat(fixture.recovered.entries()).isEmpty();
      fixture.writeLog(new byte[300], List.of());
      fixture.storage.runMaintenance();
    }
    disk.renameFile("moved", SNAPSHOT_DATA);

    fixture = restartStorage(OPTIONS);
    assertThat(fixture.recovered.entries()).isEqualTo(StorageFixture.createEntries(21, 30));
    assertThat(fixture.storage.getFeedCoverage().stored()).isEqualTo(IndexSet.ofRange(1, 20));
    fixture.checkFeed();
  }

  @Test
  void damageBeforeTheSnapshotKeepsTheLaterLog() throws IOException {
    writeDirectory();
    disk.flipBit(FIRST_LOG, 150, 0);

    StorageFixture fixture = restartStorage(OPTIONS);
    assertThat(fixture.recovered.damage()).contains(FIRST_LOG);
    fixture.writeLog(new byte[] {2}, List.of());
    fixture = restartStorage(OPTIONS);
    assertThat(fixture.recovered.damage()).isNull();
    assertThat(fixture.recovered.entries()).isEqualTo(StorageFixture.createEntries(21, 30));
  }

  @ParameterizedTest
  @ValueSource(ints = {7, 20})
  void obsoleteSegmentOfAnEarlierCopyIsNoDamage(int compactedIndex) throws IOException {
    MemoryFileSystem earlier = new MemoryFileSystem(2);
    new StorageFixture(earlier, OPTIONS)
        .writeLog(new byte[] {1}, StorageFixture.createEntries(1, 1));
    ByteBuffer content = ByteBuffer.allocate(earlier.getFileSize(FIRST_LOG));
    earlier.openFile(FIRST_LOG).read(content, 0);
    StorageFixture fixture = writeDirectory();
    fixture.execute(new DiskRequest.CompactLog(compactedIndex));
    fixture.storage.runMaintenance();
    disk.createFile(FIRST_LOG).write(content.flip(), 0);

    fixture = restartStorage(OPTIONS);
    assertThat(fixture.recovered.entries()).isEqualTo(StorageFixture.createEntries(21, 30));
    assertThat(fixture.recovered.damage()).isNull();
    assertThat(disk.listFiles()).doesNotContain(FIRST_LOG);
  }

  @ParameterizedTest
  @ValueSource(bytes = {0, 0x5a})
  void overwrittenEndOfTheLogIsDamage(byte value) throws IOException {
    StorageFixture fixture = new StorageFixture(disk, LARGE_SEGMENTS);
    fixture.writeLog(new byte[] {1}, StorageFixture.createEntries(1, 10));
    fixture.storage.runMaintenance();
    overwriteBytes(FIRST_LOG, 200, 4096, value);
    // A power loss can drop this file, which leaves only the position in file-ids.
    disk.deleteFile("synced-tail");

    assertThat(restartStorage(LARGE_SEGMENTS).recovered.damage())
        .contains(FIRST_LOG + " is corrupt at offset");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void corruptFeedBytesCostOnlyTheirRecords(boolean restarts) throws IOException {
    StorageFixture fixture = writeLargeFeed(disk);
    overwriteBytes(FIRST_FEED, 5000, 64, (byte) 0x5a);
    if (restarts) {
      fixture = restartStorage(LARGE_SEGMENTS);
    }
    fixture.storage.runMaintenance();

    IndexSet missing = fixture.storage.getFeedCoverage().getMissing();
    assertThat(missing.countIndexes()).isBetween(1L, 3L);
    fixture.checkFeed();
    fixture = restartStorage(LARGE_SEGMENTS);
    assertThat(fixture.storage.getFeedCoverage().getMissing()).isEqualTo(missing);
    fixture.checkFeed();
  }

  @Test
  void crashDuringTheRepairOfAFeedSegmentCostsNoIntactRecord() throws IOException {
    writeLargeFeed(disk);
    disk.flipBit(FIRST_FEED, 5000, 0);
    for (int attempt = 0; attempt < 100; attempt++) {
      MemoryFileSystem copy = disk.copy();
      copy.scheduleCrash(attempt / 8);
      assertThatThrownBy(() -> new StorageFixture(copy, LARGE_SEGMENTS))
          .isInstanceOf(MemoryFileSystem.CrashException.class);
      copy.losePower();
      StorageFixture fixture = new StorageFixture(copy, LARGE_SEGMENTS);
      assertThat(fixture.storage.getFeedCoverage().getMissing().countIndexes()).isOne();
    }
  }

  @Test
  void recordInsideTheDataOfACorruptRecordIsNotServed() throws IOException {
    StorageFixture other = new StorageFixture(new MemoryFileSystem(2), LARGE_SEGMENTS);
    appendCommand(other, 2, new byte[] {1});
    StorageFixture fixture = new StorageFixture(disk, LARGE_SEGMENTS);
    appendCommand(fixture, 1, other.readExtent(new IndexSet.Range(2, 2)).data());
    fixture.appendFeed(2, 5);
    disk.flipBit(FIRST_FEED, 60, 0);

    assertThat(fixture.storage.readFeed(1, 9, 1000)).isInstanceOf(FeedReadResult.Missing.class);
    assertThat(fixture.storage.getFeedCoverage().stored()).isEqualTo(IndexSet.ofRange(2, 5));
    fixture.checkFeed();
  }

  /**
   * The offsets are in the first record's entry (80), index (69) and length (51). If both of the
   * latter are corrupt, two runs claim index 2, and either may be a command's data.
   */
  @ParameterizedTest
  @CsvSource({"80, 2, 5", "69, 2, 5", "69 51, 1, 0"})
  void recordInsideTheDataOfACorruptRecordIsNotAttached(
      String offsets, int firstIndex, int lastIndex) throws IOException {
    StorageFixture other = new StorageFixture(new MemoryFileSystem(2), LARGE_SEGMENTS);
    appendCommand(other, 2, new byte[] {1});
    StorageFixture fixture = new StorageFixture(disk, LARGE_SEGMENTS);
    appendCommand(fixture, 1, other.readExtent(new IndexSet.Range(2, 2)).data());
    fixture.appendFeed(2, 6);
    for (String offset : offsets.split(" ", -1)) {
      disk.flipBit(FIRST_FEED, Integer.parseInt(offset), 0);
    }
    disk.flipBit(FIRST_FEED, disk.getFileSize(FIRST_FEED) - 1, 0);

    fixture.storage.readFeed(1, 9, 1000);
    fixture.execute(new DiskRequest.AttachFeed(IndexSet.ofRange(1, 6), 0, IndexSet.EMPTY));

    assertThat(fixture.storage.getFeedCoverage().stored())
        .isEqualTo(IndexSet.ofRange(firstIndex, lastIndex));
    fixture.checkFeed();
  }

  @ParameterizedTest
  @CsvSource({"false, 10", "false, 9000", "true, 10", "true, 9000"})
  void unreadableFeedSectorBecomesAGap(boolean restarts, int offset) throws IOException {
    StorageFixture fixture = writeLargeFeed(disk);
    disk.setUnreadableRange(FIRST_FEED, restarts ? offset : offset + 100, 1);
    if (restarts) {
      fixture = restartStorage(LARGE_SEGMENTS);
    }
    fixture.storage.runMaintenance();
    fixture.storage.runMaintenance();
    assertThat(fixture.storage.getFeedCoverage().getMissing().countIndexes()).isBetween(1L, 70L);
    assertThat(disk.listFiles()).contains("detached-feed-1-500");
    fixture.checkFeed();

    fixture.fetchGaps(writeLargeFeed(new MemoryFileSystem(2)));
    fixture.storage.runMaintenance();
    assertThat(disk.listFiles()).noneMatch(name -> name.startsWith("detached"));
    fixture = restartStorage(LARGE_SEGMENTS);
    assertThat(fixture.storage.getFeedCoverage().stored()).isEqualTo(IndexSet.ofRange(1, 500));
    fixture.checkFeed();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 9000})
  void temporaryReadErrorLeavesNoUnverifiedCopy(int offset) throws IOException {
    StorageFixture fixture = writeLargeFeed(disk);
    disk.setUnreadableRange(FIRST_FEED, offset, 1 << 20);
    assertThat(fixture.storage.readFeed(500, 1, 1)).isInstanceOf(FeedReadResult.Missing.class);
    fixture.checkFeed();

    disk.setUnreadableRange("detached-feed-1-500", 0, 0);
    fixture.execute(new DiskRequest.AttachFeed(IndexSet.ofRange(1, 500), 1, IndexSet.EMPTY));
    assertThat(fixture.storage.getFeedCoverage().stored()).isEqualTo(IndexSet.ofRange(1, 500));
    fixture.checkFeed();
  }

  private static void appendCommand(StorageFixture fixture, long index, byte[] command)
      throws IOException {
    LogEntry entry = LogEntry.create(index, 1, 0, new Payload.ScheduledCommand(command));
    AppliedEntry applied = new AppliedEntry(entry, AppliedEntry.Disposition.EXECUTED, new byte[0]);
    fixture.execute(new DiskRequest.AppendFeed(List.of(FeedRecord.of(applied))));
  }

  private StorageFixture writeDirectory() throws IOException {
    StorageFixture fixture = new StorageFixture(disk, OPTIONS);
    for (int index = 1; index <= 30; index++) {
      fixture.writeLog(new byte[] {1}, StorageFixture.createEntries(index, index));
    }
    fixture.appendFeed(1, 30);
    fixture.saveSnapshot(new LogPosition(1, 20));
    return fixture;
  }

  /** Returns a restarted storage with one feed segment of 500 records. */
  private static StorageFixture writeLargeFeed(MemoryFileSystem fileSystem) throws IOException {
    try (StorageFixture fixture = new StorageFixture(fileSystem, LARGE_SEGMENTS)) {
      fixture.appendFeed(1, 500);
      fixture.saveSnapshot(new LogPosition(1, 500));
    }
    return new StorageFixture(fileSystem, LARGE_SEGMENTS);
  }

  private StorageFixture restartStorage(StorageOptions options) throws IOException {
    disk.killProcess();
    return new StorageFixture(disk, options);
  }

  private void overwriteBytes(String name, int offset, int length, byte value) throws IOException {
    byte[] bytes = new byte[length];
    Arrays.fill(bytes, value);
    disk.openFile(name).write(ByteBuffer.wrap(bytes), offset);
  }
}
