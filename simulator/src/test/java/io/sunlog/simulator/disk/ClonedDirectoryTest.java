package io.sunlog.simulator.disk;

import static io.sunlog.simulator.disk.PersistentMarkTest.openStorage;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.disk.DiskRequest;
import io.sunlog.core.disk.RecoveredState;
import io.sunlog.core.log.LogPosition;
import io.sunlog.core.state.Metadata;
import io.sunlog.node.storage.Storage;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A replica and its clone have equal ids and different paths, and share a runtime directory. */
class ClonedDirectoryTest {
  private final MemoryFileSystem volume = new MemoryFileSystem(1);
  private final MemoryFileSystem cloneVolume = new MemoryFileSystem(2);
  private final MemoryFileSystem runtimeDirectory = new MemoryFileSystem(3);

  @BeforeEach
  void setClonePath() {
    cloneVolume.setDirectoryPath("memory:/clone/");
  }

  @Test
  void rejoinInACloneDoesNotMakeTheOriginalACopy() throws IOException {
    writeMetadata(volume, 9);

    writeMetadata(cloneVolume, 16);

    assertThat(recoverState(volume).copyEvidence()).isNull();
  }

  @Test
  void rejoinInACloneDoesNotHideTheLostStateOfTheOriginal() throws IOException {
    writeMetadata(volume, 8);
    MemoryFileSystem snapshot = volume.copy();
    writeMetadata(volume, 9);

    writeMetadata(cloneVolume, 16);

    assertThat(recoverState(snapshot).lostState()).isNotNull();
  }

  private void writeMetadata(MemoryFileSystem directory, long rejoinIndex) throws IOException {
    Metadata metadata = new Metadata(null, 3);
    metadata.raiseTerm(1);
    metadata.setGeneration(1);
    metadata.setFormationId(7);
    metadata.recordRejoin(new LogPosition(1, rejoinIndex));
    DiskRequest write =
        new DiskRequest.Write(
            1,
            StorageFixture.encodeMetadata(metadata),
            null,
            DiskRequest.Write.NO_TRUNCATION,
            List.of());
    try (Storage storage = openStorage(directory, runtimeDirectory)) {
      storage.execute(DiskRequest.Queue.LOG, List.of(write), _ -> {});
    }
  }

  private RecoveredState recoverState(MemoryFileSystem directory) throws IOException {
    return openStorage(directory.copy(), runtimeDirectory.copy()).getRecoveredState();
  }
}
