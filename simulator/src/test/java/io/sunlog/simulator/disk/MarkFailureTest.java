package io.sunlog.simulator.disk;

import static io.sunlog.simulator.disk.PersistentMarkTest.openStorage;
import static io.sunlog.simulator.disk.PersistentMarkTest.writeLog;
import static io.sunlog.simulator.disk.StorageFixture.createEntries;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.disk.DiskRequest;
import io.sunlog.core.disk.RecoveredState;
import io.sunlog.node.storage.FileSystem;
import io.sunlog.node.storage.ForwardingFileSystem;
import io.sunlog.node.storage.RuntimeDirectory;
import io.sunlog.node.storage.Storage;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The evidence in the runtime directory after failed writes, and without distinct file ids. */
class MarkFailureTest {
  private static final int SECTOR_BYTES = 512;

  private final MemoryFileSystem volume = new MemoryFileSystem(1);
  private final MemoryFileSystem wipedVolume = new MemoryFileSystem(2);
  private final MemoryFileSystem runtimeDirectory = new MemoryFileSystem(3);

  @Test
  void failedWriteOfTheLatestMarkIsRetried() throws IOException {
    Storage storage = rejoinWhileWritesFail();

    writeLog(storage, 2, createEntries(3, 4));

    assertThat(recoverState(volume.copy()).copyEvidence()).contains("another identity file");
    assertThat(recoverState(wipedVolume.copy()).copyEvidence()).isNull();
  }

  @Test
  void failedWriteOfTheLatestMarkIsEvidenceBeforeItsRetry() throws IOException {
    rejoinWhileWritesFail();

    assertThat(recoverState(volume.copy()).copyEvidence()).contains("latest-mark-", "incomplete");
  }

  @Test
  void truncatedMarkCountsForTheHighestPositionOfItsPathOnly() throws IOException {
    Storage storage = openStorage(volume, runtimeDirectory);
    writeLog(storage, 1, createEntries(1, 2));
    runtimeDirectory.setWritesFailing(true);
    writeLog(storage, 2, createEntries(3, 4));

    assertThat(RuntimeDirectory.findHighestPosition(runtimeDirectory, wipedVolume).index())
        .isEqualTo(2);
    wipedVolume.setDirectoryPath("memory:/other/");
    assertThat(RuntimeDirectory.findHighestPosition(runtimeDirectory, wipedVolume).index())
        .isZero();
  }

  @Test
  void startOnAWipedVolumeDoesNotHideARollbackIfFileIdsAreConstant() throws IOException {
    Storage storage = openStorage(wrapWithConstantIds(volume), runtimeDirectory);
    writeLog(storage, 1, createEntries(1, 2));
    MemoryFileSystem snapshot = volume.copy();
    writeLog(storage, 2, createEntries(3, 4));
    openStorage(wrapWithConstantIds(wipedVolume), runtimeDirectory).close();

    RecoveredState state = recoverState(wrapWithConstantIds(snapshot));

    assertThat(state.damage() != null || state.copyEvidence() != null).isTrue();
  }

  @Test
  void newDirectoryHasItsOwnMarkIfFileIdsAreConstant() throws IOException {
    for (int lastIndex : new int[] {9, 6, 3}) {
      volume.wipe();
      Storage storage = openStorage(wrapWithConstantIds(volume), runtimeDirectory);
      writeLog(storage, 1, createEntries(1, 2));
      MemoryFileSystem snapshot = volume.copy();
      writeLog(storage, 2, createEntries(3, lastIndex));

      RecoveredState state = recoverState(wrapWithConstantIds(volume.copy()));
      assertThat(state.damage()).isNull();
      assertThat(state.copyEvidence()).isNull();
      assertThat(recoverState(wrapWithConstantIds(snapshot)).damage()).isNotNull();
    }
  }

  @ParameterizedTest(name = "sector {0} keeps its earlier content")
  @ValueSource(ints = {0, 1, 7})
  void tornMarkExposesARollbackAndIsNoEvidenceOtherwise(int sectorIndex) throws IOException {
    Storage storage = openStorage(volume, runtimeDirectory);
    writeLargeMetadata(storage, 1);
    MemoryFileSystem snapshot = volume.copy();
    writeLargeMetadata(storage, 2);
    FileSystem.File mark =
        runtimeDirectory.openFile(
            runtimeDirectory.listFiles().stream()
                .filter(name -> name.startsWith("mark-"))
                .findFirst()
                .orElseThrow());
    long offset = (long) sectorIndex * SECTOR_BYTES;
    ByteBuffer earlierSector = ByteBuffer.allocate(SECTOR_BYTES);
    mark.read(earlierSector, offset);
    writeLargeMetadata(storage, 3);

    mark.write(earlierSector.flip(), offset);

    RecoveredState state = recoverState(volume.copy());
    assertThat(state.damage()).isNull();
    assertThat(state.copyEvidence()).isNull();
    assertThat(recoverState(snapshot).damage()).contains("the log ends here");
    assertThat(RuntimeDirectory.findHighestPosition(runtimeDirectory, volume).index()).isEqualTo(3);
  }

  private static void writeLargeMetadata(Storage storage, int index) throws IOException {
    byte[] metadata = new byte[SECTOR_BYTES + 100];
    Arrays.fill(metadata, (byte) -index);
    DiskRequest write =
        new DiskRequest.Write(
            index, metadata, null, DiskRequest.Write.NO_TRUNCATION, createEntries(index, index));
    storage.execute(DiskRequest.Queue.LOG, List.of(write), _ -> {});
  }

  /** Returns the storage of {@link #wipedVolume}, after the errors have ended. */
  private Storage rejoinWhileWritesFail() throws IOException {
    try (Storage storage = openStorage(volume, runtimeDirectory)) {
      writeLog(storage, 1, createEntries(1, 2));
    }
    Storage storage = openStorage(wipedVolume, runtimeDirectory);
    runtimeDirectory.setWritesFailing(true);
    writeLog(storage, 1, createEntries(1, 2));
    runtimeDirectory.setWritesFailing(false);
    return storage;
  }

  private RecoveredState recoverState(FileSystem dataDirectory) throws IOException {
    return openStorage(dataDirectory, runtimeDirectory.copy()).getRecoveredState();
  }

  private static FileSystem wrapWithConstantIds(FileSystem delegate) {
    return new ForwardingFileSystem(delegate) {
      @Override
      public FileId getFileId(String name) {
        return new FileId(1, FileId.UNKNOWN_BIRTH_TIME);
      }
    };
  }
}
