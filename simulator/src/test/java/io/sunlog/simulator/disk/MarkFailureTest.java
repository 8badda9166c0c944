package io.sunlog.simulator.disk;

import static io.sunlog.simulator.disk.PersistentMarkTest.openStorage;
import static io.sunlog.simulator.disk.PersistentMarkTest.writeLog;
import static io.sunlog.simulator.disk.StorageFixture.createEntries;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.disk.RecoveredState;
import io.sunlog.node.storage.FileSystem;
import io.sunlog.node.storage.ForwardingFileSystem;
import io.sunlog.node.storage.RuntimeDirectory;
import io.sunlog.node.storage.Storage;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The evidence in the runtime directory after failed writes, and without distinct file ids. */
class MarkFailureTest {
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
  @ExpectedToFail(value = "LOSS-42", withExceptions = AssertionError.class)
  void startOnAWipedVolumeDoesNotHideARollbackIfFileIdsAreConstant() throws IOException {
    Storage storage = openStorage(wrapWithConstantIds(volume), runtimeDirectory);
    writeLog(storage, 1, createEntries(1, 2));
    MemoryFileSystem snapshot = volume.copy();
    writeLog(storage, 2, createEntries(3, 4));
    openStorage(wrapWithConstantIds(wipedVolume), runtimeDirectory).close();

    RecoveredState state = recoverState(wrapWithConstantIds(snapshot));

    assertThat(state.damage() != null || state.copyEvidence() != null).isTrue();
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
