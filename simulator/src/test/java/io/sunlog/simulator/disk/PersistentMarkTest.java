package io.sunlog.simulator.disk;

import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.disk.DiskRequest;
import io.sunlog.core.disk.RecoveredState;
import io.sunlog.core.log.LogEntry;
import io.sunlog.node.storage.FileSystem;
import io.sunlog.node.storage.Storage;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The mark in a runtime directory that outlasts power losses, errors and several rollbacks. */
class PersistentMarkTest {
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void markDescribesTheLostStateAfterAPowerLoss(long seed) throws IOException {
    MemoryFileSystem volume = new MemoryFileSystem(seed);
    MemoryFileSystem runtimeDirectory = new MemoryFileSystem(seed);
    Storage storage = openStorage(volume, runtimeDirectory);
    writeLog(storage, 1, StorageFixture.createEntries(1, 2));
    MemoryFileSystem backup = volume.copy();
    List<LogEntry> lostEntries = StorageFixture.createEntries(3, 4);
    writeLog(storage, 2, lostEntries);

    runtimeDirectory.losePower();

    RecoveredState state = openStorage(backup, runtimeDirectory).getRecoveredState();
    assertThat(state.damage()).contains("the log ends here");
    assertThat(state.lostState()).isNotNull();
    assertThat(Objects.requireNonNull(state.lostState()).metadata()).containsExactly(2);
    assertThat(Objects.requireNonNull(state.lostState()).lastPosition())
        .isEqualTo(lostEntries.getLast().getPosition());
  }

  @ParameterizedTest(name = "a start without a write follows the last entry: {0}")
  @ValueSource(booleans = {false, true})
  void longerLogWithoutTheLastEntryIsDamaged(boolean restarts) throws IOException {
    MemoryFileSystem volume = new MemoryFileSystem(1);
    MemoryFileSystem abandonedVolume = createAbandonedVolume(volume);
    MemoryFileSystem runtimeDirectory = new MemoryFileSystem(1);
    try (Storage storage = openStorage(volume, runtimeDirectory)) {
      writeLog(storage, 1, StorageFixture.createEntries(3, 4));
    }
    if (restarts) {
      openStorage(volume, runtimeDirectory).close();
    }

    assertThat(openStorage(abandonedVolume, runtimeDirectory).getRecoveredState().damage())
        .contains("had reached index 4");
  }

  @Test
  void retiredMarkIsBeyondALongerLog() throws IOException {
    MemoryFileSystem volume = new MemoryFileSystem(1);
    MemoryFileSystem abandonedVolume = createAbandonedVolume(volume);
    MemoryFileSystem backup = volume.copy();
    MemoryFileSystem runtimeDirectory = new MemoryFileSystem(1);
    writeLog(openStorage(volume, runtimeDirectory), 1, List.of());
    writeLog(openStorage(backup, runtimeDirectory), 1, StorageFixture.createEntries(3, 4));

    assertThat(openStorage(abandonedVolume, runtimeDirectory).getRecoveredState().damage())
        .contains("a later start has repaired");
  }

  /** The process was killed between the fsync of the truncation and the write of the mark. */
  @Test
  void truncationAfterTheMarkIsNoDamage() throws IOException {
    MemoryFileSystem volume = new MemoryFileSystem(1);
    MemoryFileSystem runtimeDirectory = new MemoryFileSystem(1);
    Storage storage = openStorage(volume, runtimeDirectory);
    writeLog(storage, 1, StorageFixture.createEntries(1, 4));
    MemoryFileSystem outdatedMarks = runtimeDirectory.copy();
    DiskRequest truncation = new DiskRequest.Write(2, null, null, 3, List.of());
    storage.execute(DiskRequest.Queue.LOG, List.of(truncation), _ -> {});

    assertThat(openStorage(volume.copy(), outdatedMarks).getRecoveredState().damage()).isNull();
  }

  @Test
  void markIsWrittenAgainAfterAnError() throws IOException {
    MemoryFileSystem volume = new MemoryFileSystem(1);
    MemoryFileSystem runtimeDirectory = new MemoryFileSystem(1);
    Storage storage = openStorage(volume, runtimeDirectory);
    runtimeDirectory.scheduleSyncFailure(0);
    writeLog(storage, 1, StorageFixture.createEntries(1, 2));
    MemoryFileSystem backup = volume.copy();
    writeLog(storage, 2, StorageFixture.createEntries(3, 4));

    assertThat(openStorage(backup, runtimeDirectory).getRecoveredState().damage())
        .contains("the log ends here");
  }

  @Test
  void replacedDirectoryIsACopyUntilItsMetadataRecordsThat() throws IOException {
    MemoryFileSystem volume = new MemoryFileSystem(1);
    MemoryFileSystem runtimeDirectory = new MemoryFileSystem(1);
    for (MemoryFileSystem newVolume : List.of(volume, new MemoryFileSystem(2))) {
      try (Storage storage = openStorage(newVolume, runtimeDirectory)) {
        assertThat(storage.getRecoveredState().copyEvidence()).isNull();
        writeLog(storage, 1, StorageFixture.createEntries(1, 2));
      }
    }
    openStorage(volume, runtimeDirectory).close();

    try (Storage storage = openStorage(volume, runtimeDirectory)) {
      assertThat(storage.getRecoveredState().copyEvidence()).contains("another identity file");
      writeLog(storage, 2, List.of());
    }

    assertThat(openStorage(volume, runtimeDirectory).getRecoveredState().copyEvidence()).isNull();
  }

  @Test
  void outdatedMarkIsEvidenceUntilTheMetadataRecordsIt() throws IOException {
    MemoryFileSystem volume = new MemoryFileSystem(1);
    writeLog(openStorage(volume, new MemoryFileSystem(1)), 1, StorageFixture.createEntries(1, 2));
    MemoryFileSystem backup = volume.copy();
    MemoryFileSystem runtimeDirectory = new MemoryFileSystem(1);
    runtimeDirectory.setCapacity(0);
    writeLog(openStorage(volume.copy(), runtimeDirectory), 2, StorageFixture.createEntries(3, 4));
    runtimeDirectory.setCapacity(Long.MAX_VALUE);
    openStorage(backup, runtimeDirectory).close();

    try (Storage storage = openStorage(backup, runtimeDirectory)) {
      assertThat(storage.getRecoveredState().copyEvidence()).contains("is incomplete");
      writeLog(storage, 2, List.of());
    }

    assertThat(openStorage(backup, runtimeDirectory).getRecoveredState().copyEvidence()).isNull();
  }

  @Test
  void markThatRefusesWritesAtTheStartIsEvidence() throws IOException {
    MemoryFileSystem volume = new MemoryFileSystem(1);
    MemoryFileSystem runtimeDirectory = new MemoryFileSystem(1);
    writeLog(openStorage(volume, runtimeDirectory), 1, List.of());

    runtimeDirectory.setWritesFailing(true);

    assertThat(openStorage(volume.copy(), runtimeDirectory).getRecoveredState().copyEvidence())
        .contains("is unusable");
  }

  @Test
  void successfulWriteOfTheMarkEndsTheEvidenceOfAFailedOne() throws IOException {
    MemoryFileSystem volume = new MemoryFileSystem(1);
    MemoryFileSystem runtimeDirectory = new MemoryFileSystem(1);
    Storage storage = openStorage(volume, runtimeDirectory);
    runtimeDirectory.scheduleSyncFailure(0);
    writeLog(storage, 1, List.of());
    assertThat(
            openStorage(volume.copy(), new MemoryFileSystem(1)).getRecoveredState().copyEvidence())
        .contains("outdated-mark");

    writeLog(storage, 2, List.of());

    assertThat(openStorage(volume.copy(), runtimeDirectory).getRecoveredState().copyEvidence())
        .isNull();
  }

  /** Writes two entries to {@code volume}, and returns a copy that continued with metadata only. */
  private static MemoryFileSystem createAbandonedVolume(MemoryFileSystem volume)
      throws IOException {
    try (Storage storage = openStorage(volume, new MemoryFileSystem(1))) {
      writeLog(storage, 1, StorageFixture.createEntries(1, 2));
    }
    MemoryFileSystem abandonedVolume = volume.copy();
    try (Storage storage = openStorage(abandonedVolume, new MemoryFileSystem(1))) {
      for (int sequence = 1; sequence <= 100; sequence++) {
        writeLog(storage, sequence, List.of());
      }
    }
    return abandonedVolume;
  }

  static Storage openStorage(FileSystem volume, MemoryFileSystem runtimeDirectory)
      throws IOException {
    return Storage.open(
        volume,
        runtimeDirectory,
        null,
        StorageFixture.IDENTITY,
        StorageFixture.createOptions(4096),
        _ -> {});
  }

  static void writeLog(Storage storage, int sequence, List<LogEntry> entries) throws IOException {
    byte[] metadata = {(byte) sequence};
    DiskRequest write =
        new DiskRequest.Write(sequence, metadata, null, DiskRequest.Write.NO_TRUNCATION, entries);
    storage.execute(DiskRequest.Queue.LOG, List.of(write), _ -> {});
  }
}
