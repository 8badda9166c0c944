package io.sunlog.simulator.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.sunlog.core.model.disk.DiskEvent;
import io.sunlog.core.model.disk.DiskRequest;
import io.sunlog.core.model.log.IndexSet;
import io.sunlog.core.model.log.LogPosition;
import io.sunlog.node.storage.FileSystem;
import io.sunlog.node.storage.ForwardingFileSystem;
import io.sunlog.node.storage.StorageOptions;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.AccessDeniedException;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The repair of a feed segment costs no intact record, whichever of its reads fails. */
class FeedReadErrorTest {
  private static final StorageOptions OPTIONS = StorageFixture.createOptions(100_000);
  private static final String SEGMENT = "feed-0000000000000000001";
  private static final IndexSet ALL_INDEXES = IndexSet.ofRange(1, 500);

  private final MemoryFileSystem disk = new MemoryFileSystem(1);
  private StorageFixture fixture;

  @BeforeEach
  void writeFeed() throws IOException {
    restartStorage();
    fixture.appendFeed(1, 500);
    fixture.saveSnapshot(new LogPosition(1, 500));
    restartStorage();
  }

  @Test
  void attachIsRepeatedIfItsCopyIsUnreadable() throws IOException {
    disk.setUnreadableFiles(name -> name.startsWith("feed-"));
    fixture.storage.readFeed(1, 1, 1);
    for (int attempt = 0; attempt < 40; attempt++) {
      assertThat(attachSegment()).isEqualTo(ALL_INDEXES);
    }

    assertThat(endErrorsAndFindGaps()).isEqualTo(IndexSet.EMPTY);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void unreadableCopyDoesNotCostTheRecordsAfterACorruptOne(boolean restarts) throws IOException {
    disk.flipBit(SEGMENT, 5000, 0);
    disk.setUnreadableFiles(name -> name.startsWith("feed-") && name.endsWith(".tmp"));
    if (restarts) {
      restartStorage();
    }
    fixture.storage.readFeed(1, 500, 1 << 20);

    assertThat(endErrorsAndFindGaps().countIndexes()).isOne();
  }

  @Test
  void secondStartWithReadErrorsDoesNotOverwriteTheDetachedSegment() throws IOException {
    for (int offset : new int[] {20_000, 5000}) {
      disk.setUnreadableRange(SEGMENT, offset, 1 << 20);
      restartStorage();
    }
    restartStorage();

    assertThat(endErrorsAndFindGaps()).isEqualTo(IndexSet.EMPTY);
    assertThat(disk.listFiles()).noneMatch(name -> name.startsWith("detached"));
  }

  @Test
  void startWithDamagedSnapshotKeepsAnUnreadableSegment() throws IOException {
    disk.flipBit("snapshot-0000000000000000500", 9, 0);
    disk.setUnreadableFiles(SEGMENT::equals);
    restartStorage();
    fixture.execute(new DiskRequest.SkipFeed(500));

    assertThat(endErrorsAndFindGaps()).isEqualTo(IndexSet.EMPTY);
  }

  @Test
  void unreadableFetchedFileIsRejectedWithoutAStop() throws IOException {
    StorageFixture.FeedChunk chunk = fixture.readExtent(new IndexSet.Range(1, 500));
    disk.setUnreadableFiles(name -> name.startsWith("feed-incoming"));

    assertThat(fixture.importChunk(chunk)).isFalse();
  }

  @Test
  void segmentOfAnEarlierCopyDoesNotTruncateTheOneThatContainsIt() throws IOException {
    String name = "feed-0000000000000000100";
    MemoryFileSystem earlier = new MemoryFileSystem(2);
    new StorageFixture(earlier, OPTIONS).appendFeed(100, 120);
    ByteBuffer content = ByteBuffer.allocate(earlier.getFileSize(name));
    earlier.openFile(name).read(content, 0);
    disk.createFile(name).write(content.flip(), 0);
    restartStorage();

    assertThat(endErrorsAndFindGaps()).isEqualTo(IndexSet.EMPTY);
  }

  @Test
  void recordsBetweenTwoCorruptOnesNeedNoPeer() throws IOException {
    disk.flipBit(SEGMENT, 5000, 0);
    disk.flipBit(SEGMENT, 20_000, 0);
    restartStorage();

    assertThat(endErrorsAndFindGaps().countIndexes()).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void recordsBetweenZeroedRangesNeedNoPeer(boolean restarts) throws IOException {
    int sizeBytes = disk.getFileSize(SEGMENT);
    for (int offset : new int[] {3000, 9000, 15_000, sizeBytes - 100}) {
      disk.openFile(SEGMENT).write(ByteBuffer.allocate(100), offset);
    }
    if (restarts) {
      restartStorage();
    }
    fixture.storage.readFeed(1, 500, 1 << 20);

    IndexSet gaps = endErrorsAndFindGaps();
    assertThat(gaps.ranges()).hasSize(4).allMatch(gap -> gap.last() - gap.first() < 3);
    restartStorage();
    assertThat(endErrorsAndFindGaps()).isEqualTo(gaps);
  }

  @Test
  void fullyUnreadableSegmentCountsAsLostUntilItsErrorsEnd() throws IOException {
    disk.setUnreadableRange(SEGMENT, 0, 1 << 20);
    fixture.storage.readFeed(1, 1, 1);
    for (int attempt = 0; attempt < 30; attempt++) {
      assertThat(attachSegment()).isEqualTo(ALL_INDEXES);
    }

    assertThat(attachSegment()).isEqualTo(IndexSet.EMPTY);
    assertThat(endErrorsAndFindGaps()).isEqualTo(IndexSet.EMPTY);
  }

  @ParameterizedTest
  @ValueSource(strings = {"read", "start", "damaged start"})
  void unopenableSegmentBecomesAGapAndKeepsItsRecords(String operation) throws IOException {
    Set<FileSystem.FileId> deniedFiles = new HashSet<>();
    FileSystem fileSystem =
        new ForwardingFileSystem(disk) {
          @Override
          public File openFile(String name) throws IOException {
            if (deniedFiles.contains(getFileId(name))) {
              throw new AccessDeniedException(name);
            }
            return super.openFile(name);
          }
        };
    disk.killProcess();
    fixture = new StorageFixture(fileSystem, OPTIONS);
    deniedFiles.add(disk.getFileId(SEGMENT));
    if (operation.equals("damaged start")) {
      disk.flipBit("snapshot-0000000000000000500", 9, 0);
    }
    if (!operation.equals("read")) {
      disk.killProcess();
      fixture = new StorageFixture(fileSystem, OPTIONS);
      fixture.execute(new DiskRequest.SkipFeed(500));
    }
    fixture.storage.readFeed(1, 1, 1);
    attachSegment();

    assertThat(fixture.storage.getFeedCoverage().getMissing()).isEqualTo(ALL_INDEXES);
    deniedFiles.clear();
    assertThat(endErrorsAndFindGaps()).isEqualTo(IndexSet.EMPTY);
  }

  @ParameterizedTest(name = "the snapshot is corrupt: {0}")
  @ValueSource(booleans = {false, true})
  void unopenableSegmentWithAnUnreadableSizeDoesNotPreventTheStart(boolean corruptsSnapshot)
      throws IOException {
    FileSystem.FileId segmentId = disk.getFileId(SEGMENT);
    FileSystem fileSystem =
        new ForwardingFileSystem(disk) {
          @Override
          public File openFile(String name) throws IOException {
            checkInode(name);
            return super.openFile(name);
          }

          @Override
          public long readFileSize(String name) throws IOException {
            checkInode(name);
            return super.readFileSize(name);
          }

          private void checkInode(String name) throws IOException {
            if (getFileId(name).equals(segmentId)) {
              throw new IOException("Input/output error");
            }
          }
        };
    disk.killProcess();
    if (corruptsSnapshot) {
      disk.flipBit("snapshot-0000000000000000500", 9, 0);
    }

    assertThatCode(() -> fixture = new StorageFixture(fileSystem, OPTIONS))
        .doesNotThrowAnyException();

    fixture.saveSnapshot(new LogPosition(1, 500));
    restartStorage();
    assertThat(endErrorsAndFindGaps()).isEqualTo(IndexSet.EMPTY);
  }

  private void restartStorage() throws IOException {
    disk.killProcess();
    fixture = new StorageFixture(disk, OPTIONS);
  }

  /** Returns the indexes that need another attempt. */
  private IndexSet attachSegment() throws IOException {
    return switch (fixture.execute(new DiskRequest.AttachFeed(ALL_INDEXES, 1, IndexSet.EMPTY))) {
      case DiskEvent.FeedAttached(IndexSet remaining) -> remaining;
      case DiskEvent event -> throw new IllegalStateException("unexpected event " + event);
    };
  }

  private IndexSet endErrorsAndFindGaps() throws IOException {
    disk.setUnreadableFiles(_ -> false);
    for (String name : disk.listFiles()) {
      disk.setUnreadableRange(name, 0, 0);
    }
    for (int attempt = 0; attempt < 5; attempt++) {
      attachSegment();
      fixture.storage.runMaintenance();
    }
    fixture.checkFeed();
    return ALL_INDEXES.withoutIndexes(fixture.storage.getFeedCoverage().stored());
  }
}
