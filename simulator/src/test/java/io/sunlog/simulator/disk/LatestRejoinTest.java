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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Two directories with equal ids and different paths share one runtime directory. */
class LatestRejoinTest {
  private static final long FORMATION_ID = 7;

  private final MemoryFileSystem volume = new MemoryFileSystem(1);
  private final MemoryFileSystem otherVolume = new MemoryFileSystem(2);
  private final MemoryFileSystem runtimeDirectory = new MemoryFileSystem(3);

  @BeforeEach
  void setOtherPath() {
    otherVolume.setDirectoryPath("memory:/other/");
  }

  @Test
  void directoryFromBeforeARejoinIsACopyUntilItVotes() throws IOException {
    writeMetadata(volume, FORMATION_ID, 1, 9);
    writeMetadata(otherVolume, FORMATION_ID, 1, 16);
    assertThat(recoverState(volume).copyEvidence()).contains("has since rejoined");

    writeMetadata(volume, FORMATION_ID, 1, 9);

    assertThat(recoverState(volume).copyEvidence()).isNull();
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "another formation, 7, 9, 1, 16",
    "another generation, 7, 7, 2000, 16",
    "a copy of the cluster, 7, 7, 1, 9",
    "an earlier rejoin, 7, 7, 1, 8",
    "no formation ids, 0, 0, 1, 16",
    "unknown formation ids, 2, 2, 1, 16"
  })
  void unrelatedDirectoryIsNoEvidence(
      String description,
      long formationId,
      long otherFormationId,
      long otherGeneration,
      long otherRejoinIndex)
      throws IOException {
    writeMetadata(volume, formationId, 1, 9);
    writeMetadata(otherVolume, otherFormationId, otherGeneration, otherRejoinIndex);

    assertThat(recoverState(volume).copyEvidence()).as(description).isNull();
  }

  @Test
  void markFromBeforeARejoinDoesNotDescribeTheLostState() throws IOException {
    writeMetadata(volume, FORMATION_ID, 1, 8);
    MemoryFileSystem snapshot = volume.copy();
    writeMetadata(volume, FORMATION_ID, 1, 9);
    assertThat(recoverState(snapshot).lostState()).isNotNull();

    writeMetadata(otherVolume, FORMATION_ID, 1, 16);

    assertThat(recoverState(snapshot).lostState()).isNull();
  }

  private void writeMetadata(
      MemoryFileSystem directory, long formationId, long generation, long rejoinIndex)
      throws IOException {
    Metadata metadata = new Metadata(null, 3);
    metadata.raiseTerm(generation);
    metadata.setGeneration(generation);
    metadata.setFormationId(formationId);
    metadata.recordRejoin(new LogPosition(generation, rejoinIndex));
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
