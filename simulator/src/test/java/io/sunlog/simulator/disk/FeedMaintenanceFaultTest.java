package io.sunlog.simulator.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.sunlog.core.model.disk.DiskRequest;
import io.sunlog.core.model.log.AppliedEntry;
import io.sunlog.core.model.log.IndexSet;
import io.sunlog.core.model.log.LogPosition;
import io.sunlog.node.storage.DirectoryInspector;
import io.sunlog.node.storage.FileSystem;
import io.sunlog.node.storage.ForwardingFileSystem;
import io.sunlog.node.storage.StorageOptions;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Faults during the retention, the fsync and the repair of feed segments. */
class FeedMaintenanceFaultTest {
  private static final StorageOptions OPTIONS = StorageFixture.createOptions(100_000);
  private static final String SEGMENT = "feed-0000000000000000001";
  private static final String TRANSLATED_ERROR = "Spazio esaurito sul device";
  private static final LogPosition SNAPSHOT = new LogPosition(1, 500);
  private static final IndexSet ALL_INDEXES = IndexSet.ofRange(1, 500);

  private final MemoryFileSystem disk = new MemoryFileSystem(1);
  private final Set<FileSystem.FileId> deniedFiles = new HashSet<>();

  @Test
  void inspectionReadsDetachedRecordsThatCountAsAbsent() throws IOException {
    detachSegmentAsAbsent();
    disk.setUnreadableFiles(_ -> false);

    try (DirectoryInspector inspector = DirectoryInspector.open(disk)) {
      assertThat(inspector.readFeed(1, 500)).hasSize(500);
      assertThat(inspector.getReport().damage()).singleElement().asString().contains("detached");
    }
  }

  @Test
  void inspectionReadsAPartlyRefetchedDetachedSegment() throws IOException {
    StorageFixture fixture = detachSegment();
    disk.setUnreadableFiles(name -> name.contains("detached-"));
    try (StorageFixture source = new StorageFixture(new MemoryFileSystem(2), OPTIONS)) {
      source.appendFeed(1, 500);
      assertThat(fixture.importChunk(source.readExtent(new IndexSet.Range(500, 500)))).isTrue();
    }
    disk.killProcess();
    disk.setUnreadableFiles(_ -> false);

    try (DirectoryInspector inspector = DirectoryInspector.open(disk)) {
      List<AppliedEntry> records = new ArrayList<>();
      for (long index = 1; index <= 500; index++) {
        records.addAll(inspector.readFeed(index, index));
      }
      assertThat(records).hasSize(500);
    }
  }

  @Test
  void absentRecordsThatTheDetachedFileLacksAreNoDamage() throws IOException {
    detachSegmentAsAbsent();
    disk.setUnreadableFiles(_ -> false);
    disk.openFile("detached-feed-1-500").truncate(10);

    assertNoDamage();
  }

  @Test
  void killDuringRetentionIsNoDamage() throws IOException {
    boolean killed = true;
    for (int operationCount = 0; killed; operationCount++) {
      disk.wipe();
      StorageFixture fixture = writeExpiredSegments(disk);
      disk.scheduleCrash(operationCount);
      try {
        fixture.storage.setFeedRetentionIndex(fixture.logRetention(SNAPSHOT));
        fixture.storage.runMaintenance();
        killed = false;
      } catch (IOException e) {
        assertThat(e).hasStackTraceContaining("CrashException");
      }
      disk.killProcess();

      assertNoDamage();
    }
    assertThat(disk.listFiles()).doesNotContain(SEGMENT);
  }

  @Test
  void segmentThatCannotBeOpenedForAnFsyncBecomesAGap() throws IOException {
    StorageFixture fixture = new StorageFixture(wrapWithDeniedFiles(), OPTIONS);
    fixture.appendFeed(1, 500);
    deniedFiles.add(disk.getFileId(SEGMENT));

    fixture.saveSnapshot(new LogPosition(1, 500));
    fixture.appendFeed(501, 510);

    assertThat(fixture.storage.getFeedCoverage().getMissing()).isEqualTo(ALL_INDEXES);
    deniedFiles.clear();
    fixture.execute(new DiskRequest.AttachFeed(ALL_INDEXES, 1, IndexSet.EMPTY));
    assertThat(fixture.storage.getFeedCoverage().stored()).isEqualTo(IndexSet.ofRange(1, 510));
    fixture.checkFeed();
  }

  @ParameterizedTest(name = "segmentBytes: {0}, a read detaches it: {1}")
  @CsvSource({"100000, false", "100000, true", "4096, false", "4096, true"})
  void snapshotMakesAnUnopenableSegmentDurable(int segmentBytes, boolean reads) throws IOException {
    // Each power loss keeps another random subset of the unsynced blocks.
    for (int iteration = 0; iteration < 10; iteration++) {
      disk.wipe();
      StorageOptions options = StorageFixture.createOptions(segmentBytes);
      StorageFixture fixture = new StorageFixture(wrapWithDeniedFiles(), options);
      fixture.appendFeed(1, 500);
      deniedFiles.add(disk.getFileId(SEGMENT));
      fixture.storage.runMaintenance();
      if (reads) {
        fixture.storage.readFeed(1, 1, 1);
      }
      fixture.saveSnapshot(new LogPosition(1, 500));

      disk.losePower();
      fixture = new StorageFixture(disk, options);
      fixture.execute(new DiskRequest.AttachFeed(ALL_INDEXES, 1, IndexSet.EMPTY));

      assertThat(fixture.storage.getFeedCoverage().stored()).isEqualTo(ALL_INDEXES);
      fixture.checkFeed();
    }
  }

  @Test
  void retentionFreesAFullDiskWithoutStoppingTheReplica() throws IOException {
    StorageFixture fixture = writeExpiredSegments(disk);
    fixture.storage.setFeedRetentionIndex(fixture.logRetention(SNAPSHOT));
    disk.setCapacity(disk.getUsedBytes());

    assertThatCode(fixture.storage::runMaintenance).doesNotThrowAnyException();

    assertThat(disk.listFiles()).doesNotContain(SEGMENT);
    disk.killProcess();
    assertNoDamage();
  }

  @Test
  void expiredRecordsAreNoDamageIfNoFileCanBeCreated() throws IOException {
    FullDisk fullDisk = new FullDisk(disk);
    StorageFixture fixture = writeExpiredSegments(fullDisk);
    fixture.storage.setFeedRetentionIndex(fixture.logRetention(SNAPSHOT));
    fullDisk.full = true;

    assertThatCode(fixture.storage::runMaintenance).doesNotThrowAnyException();

    assertThat(disk.listFiles()).doesNotContain(SEGMENT);
    disk.killProcess();
    assertNoDamage();
  }

  @Test
  void diskThatStaysFullIsReportedUnderATranslatedLocale() throws IOException {
    FullDisk fullDisk = new FullDisk(disk);
    StorageFixture fixture = writeExpiredSegments(fullDisk);
    fullDisk.full = true;

    assertThatCode(() -> fixture.appendFeed(501, 1000))
        .hasMessageContainingAll("is full; free space and restart", TRANSLATED_ERROR);
  }

  /** Creates no file while it is {@code full}. */
  private static final class FullDisk extends ForwardingFileSystem {
    boolean full;

    FullDisk(FileSystem disk) {
      super(disk);
    }

    @Override
    public File createFile(String name) throws IOException {
      if (full) {
        throw new IOException(TRANSLATED_ERROR);
      }
      return super.createFile(name);
    }

    @Override
    public boolean isVolumeFull() {
      return full;
    }
  }

  /** Writes a feed that exceeds its size limit by less than the slack, so no segment is deleted. */
  private static StorageFixture writeExpiredSegments(FileSystem fileSystem) throws IOException {
    StorageOptions options = StorageFixture.createOptions(1000);
    StorageFixture sample = new StorageFixture(new MemoryFileSystem(2), options);
    sample.appendFeed(1, 500);
    sample.storage.runMaintenance();
    long limitBytes = sample.storage.getFeedUsage().sizeBytes() * 9 / 10;
    StorageFixture fixture =
        new StorageFixture(fileSystem, options.withFeedRetention(limitBytes, Duration.ofDays(1)));
    fixture.appendFeed(1, 500);
    fixture.saveSnapshot(SNAPSHOT);
    fixture.storage.runMaintenance();
    assertThat(fileSystem.listFiles()).contains(SEGMENT);
    return fixture;
  }

  /** Returns {@link #disk}, on which the {@link #deniedFiles} cannot be opened. */
  private FileSystem wrapWithDeniedFiles() {
    return new ForwardingFileSystem(disk) {
      @Override
      public File openFile(String name) throws IOException {
        if (deniedFiles.contains(getFileId(name))) {
          throw new AccessDeniedException(name);
        }
        return super.openFile(name);
      }
    };
  }

  private void detachSegmentAsAbsent() throws IOException {
    detachSegment().execute(new DiskRequest.SaveAbsentIndexes(ALL_INDEXES));
    disk.killProcess();
  }

  private StorageFixture detachSegment() throws IOException {
    StorageFixture fixture = writeFeed(OPTIONS);
    fixture.writeMetadata(0);
    disk.setUnreadableFiles(name -> name.contains("feed-"));
    fixture.storage.readFeed(1, 1, 1);
    return fixture;
  }

  private StorageFixture writeFeed(StorageOptions options) throws IOException {
    StorageFixture fixture = new StorageFixture(disk, options);
    fixture.appendFeed(1, 500);
    fixture.saveSnapshot(new LogPosition(1, 500));
    return fixture;
  }

  private void assertNoDamage() throws IOException {
    try (DirectoryInspector inspector = DirectoryInspector.open(disk)) {
      assertThat(inspector.getReport().damage()).isEmpty();
    }
  }
}
