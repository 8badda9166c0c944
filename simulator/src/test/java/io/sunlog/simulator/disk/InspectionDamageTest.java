package io.sunlog.simulator.disk;

import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.model.log.IndexSet;
import io.sunlog.core.model.log.LogPosition;
import io.sunlog.node.storage.DirectoryInspector;
import io.sunlog.node.storage.StorageOptions;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The inspection of a stopped replica reports damage that fails no checksum. */
class InspectionDamageTest {
  private static final StorageOptions OPTIONS = StorageFixture.createOptions(4096);
  private static final String LOG_SEGMENT = "log-0000000000000000001";

  private final MemoryFileSystem disk = new MemoryFileSystem(1);

  @ParameterizedTest
  @CsvSource({"0, false", "0, true", "1, false", "1, true", "-1, false", "-1, true"})
  void emptiedOrDeletedFeedSegmentIsDamage(int segmentIndex, boolean deletes) throws IOException {
    writeFeed(OPTIONS);
    List<String> names = disk.listFiles().stream().filter(n -> n.startsWith("feed-0")).toList();
    String name = names.get(Math.floorMod(segmentIndex, names.size()));
    if (deletes) {
      disk.deleteFile(name);
    } else {
      disk.openFile(name).truncate(0);
    }

    assertThat(findDamage())
        .singleElement()
        .asString()
        .containsPattern("lacks the indexes \\D*" + Long.parseLong(name.substring(5)) + "\\b");
  }

  /** The retention of format 1 also deletes that file, and writes nothing. */
  @Test
  void deletedFirstFeedSegmentOfFormat1IsUnverifiable() throws IOException {
    writeFeed(OPTIONS);
    FormatVersions.setVersion1(disk, "identity");
    disk.deleteFile("absent-indexes");
    try (DirectoryInspector inspector = DirectoryInspector.open(disk)) {
      assertThat(inspector.getReport().unverifiable()).isEmpty();
    }

    disk.deleteFile("feed-0000000000000000001");

    try (DirectoryInspector inspector = DirectoryInspector.open(disk)) {
      DirectoryInspector.Report report = inspector.getReport();
      assertThat(report.damage()).isEmpty();
      assertThat(report.unverifiable())
          .singleElement()
          .asString()
          .contains("lacks the indexes 1 to " + (report.feed().first() - 1) + ",");
    }
  }

  /** A copy of the directory in two passes can leave such a segment. */
  @Test
  void segmentWithinAnotherHidesNoRecords() throws IOException {
    writeFeed(StorageFixture.createOptions(100_000));
    MemoryFileSystem earlierDisk = new MemoryFileSystem(2);
    new StorageFixture(earlierDisk, OPTIONS).appendFeed(100, 110);
    String name = "feed-0000000000000000100";
    ByteBuffer content = ByteBuffer.allocate(earlierDisk.getFileSize(name));
    earlierDisk.openFile(name).read(content, 0);
    disk.createFile(name).write(content.flip(), 0);

    try (DirectoryInspector inspector = DirectoryInspector.open(disk)) {
      assertThat(inspector.getReport().damage()).isEmpty();
      assertThat(StorageFixture.readInspectedIndexes(inspector, 200))
          .isEqualTo(IndexSet.ofRange(1, 200));
    }
  }

  @Test
  void deletedFeedSegmentsAreNoDamageOnceTheLogHasTheirRetentionEntry() throws IOException {
    StorageOptions options = OPTIONS.withFeedRetention(8000, Duration.ofDays(1));
    writeFeed(options);
    assertThat(disk.listFiles()).doesNotContain("feed-0000000000000000001");
    assertThat(findDamage()).singleElement().asString().contains("size limit");

    try (StorageFixture fixture = new StorageFixture(disk, options)) {
      fixture.storage.runMaintenance();
      fixture.logRetention(fixture.recovered.snapshot().position());
    }

    assertThat(findDamage()).isEmpty();
  }

  @Test
  void unreadableSectorInUnusedLogSpaceIsDamageAndCostsNoEntry() throws IOException {
    StorageFixture fixture = new StorageFixture(disk, StorageFixture.createOptions(16_384));
    fixture.writeLog(null, StorageFixture.createEntries(1, 10));
    disk.killProcess();
    disk.setUnreadableRange(LOG_SEGMENT, 13_000, 512);

    try (DirectoryInspector inspector = DirectoryInspector.open(disk)) {
      assertThat(inspector.getReport().damage())
          .containsExactly(disk.getPath(LOG_SEGMENT) + " is unreadable at offset 12288");
      assertThat(inspector.getEntriesAfterSnapshot()).hasSize(10);
      assertThat(inspector.readEntries(1)).hasSize(10);
    }
  }

  private void writeFeed(StorageOptions options) throws IOException {
    StorageFixture fixture = new StorageFixture(disk, options);
    fixture.appendFeed(1, 500);
    fixture.saveSnapshot(new LogPosition(1, 500));
    fixture.storage.runMaintenance();
    disk.killProcess();
  }

  private List<String> findDamage() throws IOException {
    try (DirectoryInspector inspector = DirectoryInspector.open(disk)) {
      return inspector.getReport().damage();
    }
  }
}
