package io.sunlog.simulator.disk;

import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.disk.DiskRequest;
import io.sunlog.core.disk.RecoveredState;
import io.sunlog.core.log.LogEntry;
import io.sunlog.node.storage.Storage;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The runtime directory is on another disk, and the machine loses power before a rollback. */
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

  private static Storage openStorage(MemoryFileSystem volume, MemoryFileSystem runtimeDirectory)
      throws IOException {
    return Storage.open(
        volume,
        runtimeDirectory,
        StorageFixture.IDENTITY,
        StorageFixture.createOptions(4096),
        _ -> {});
  }

  private static void writeLog(Storage storage, int sequence, List<LogEntry> entries)
      throws IOException {
    byte[] metadata = {(byte) sequence};
    DiskRequest write =
        new DiskRequest.Write(sequence, metadata, null, DiskRequest.Write.NO_TRUNCATION, entries);
    storage.execute(DiskRequest.Queue.LOG, List.of(write), _ -> {});
  }
}
