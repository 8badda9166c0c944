package io.sunlog.simulator.disk;

import static io.sunlog.simulator.disk.StorageFixture.createOptions;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.model.disk.DiskEvent;
import io.sunlog.core.model.disk.DiskRequest;
import io.sunlog.core.model.log.LogPosition;
import io.sunlog.core.model.log.SnapshotDescriptor;
import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.message.TransferObject;
import io.sunlog.node.storage.FeedRetention;
import io.sunlog.node.storage.FeedSizeLimit;
import io.sunlog.node.storage.SnapshotPin;
import io.sunlog.node.storage.SpillFiles;
import io.sunlog.statemachine.PagedSnapshot;
import io.sunlog.statemachine.Snapshot;
import io.sunlog.statemachine.SpillFile;
import io.sunlog.statemachine.StoredBytes;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** CRASH-352 and CRASH-356: the snapshots, their pins, the log and the feed fit one volume. */
class VolumeSharesTest {
  private static final int MIB = 1 << 20;
  private static final long VOLUME_BYTES = 160 * MIB;

  private final MemoryFileSystem disk = new MemoryFileSystem(1);
  private final List<StoredBytes> savedContents = new ArrayList<>();
  private StorageFixture fixture;
  private long availableBytes = VOLUME_BYTES;

  @BeforeEach
  void openStorage() throws IOException {
    fixture = createFixture(disk);
  }

  @Test
  void feedLeavesRoomForTheKeptSnapshotAndAnother() throws IOException {
    assertThat(computeFeedLimit(fixture)).isEqualTo(VOLUME_BYTES / 2);

    saveSnapshot(20 * MIB);

    // 90% of the volume, less 48 MiB of log and the two snapshots, has the feed and its slack.
    assertThat(computeFeedLimit(fixture) * 9 / 8).isBetween(55L * MIB, 56L * MIB);
  }

  @Test
  void feedLeavesRoomForASpillOfAPagedState() throws IOException {
    fixture.storage.setSpillFiles(SpillFiles.inDataDirectory(disk));
    saveSnapshot(20 * MIB);

    savedContents.getFirst().setDamageListener((_, _) -> {});

    // The spill takes the reserve of 8 MiB, and 12 MiB of the feed's room.
    assertThat(computeFeedLimit(fixture) * 9 / 8).isBetween(43L * MIB, 44L * MIB);
  }

  @Test
  void feedMakesRoomAsSoonAsTheSizeOfAnIncomingSnapshotIsKnown() throws IOException {
    SnapshotDescriptor snapshot = saveSnapshot(20 * MIB).snapshot();
    StorageFixture receiver = createFixture(new MemoryFileSystem(2));

    receiver.execute(
        new DiskRequest.WriteSnapshotChunk(
            0, readChunk(new TransferObject.SnapshotFile(1, snapshot, null))));
    receiver.execute(
        new DiskRequest.ResumeSnapshot(0, readChunk(new TransferObject.SnapshotLayout(snapshot))));

    assertThat(computeFeedLimit(receiver) * 9 / 8).isBetween(75L * MIB, 76L * MIB);
  }

  @Test
  void logOfASlowFollowerGetsWhatTheSnapshotsLeave() throws IOException {
    saveSnapshot(20 * MIB);

    assertThat(saveSnapshot(20 * MIB).logLimitBytes()).isBetween(55L * MIB, 56L * MIB);
  }

  @Test
  void pinKeepsOnlyTheFilesOfItsCaptureAndCountsInTheSum() throws IOException {
    saveSnapshot(10 * MIB);
    SnapshotPin pin = fixture.storage.pinSnapshotData();
    List<String> pinnedNames = listDataFiles();
    pin.restrictTo(List.of(savedContents.getFirst()));

    for (int count = 0; count < 4; count++) {
      saveSnapshot(MIB);
    }

    assertThat(listDataFiles()).hasSize(2).containsAll(pinnedNames);
    assertThat(computeFeedLimit(fixture) * 9 / 8).isBetween(83L * MIB, 84L * MIB);
    pin.close();
    fixture.storage.runMaintenance();
    assertThat(listDataFiles()).hasSize(1).doesNotContainAnyElementsOf(pinnedNames);
  }

  @Test
  void nearlyFullVolumeEndsOnlyThePinsThatKeepObsoleteFiles() throws IOException {
    saveSnapshot(MIB);
    SnapshotPin oldPin = fixture.storage.pinSnapshotData();
    saveSnapshot(MIB);
    SnapshotPin newPin = fixture.storage.pinSnapshotData();
    newPin.restrictTo(List.of(savedContents.getLast()));
    assertThat(listDataFiles()).hasSize(2);

    availableBytes = 10 * MIB;
    fixture.storage.runMaintenance();

    assertThat(listDataFiles()).hasSize(1);
    assertThat(oldPin.isClosed()).isTrue();
    assertThat(newPin.isClosed()).isFalse();
  }

  /** CRASH-480: a spill or a save can be faster than the maintenance, which does not run here. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void transferKeepsItsSnapshotUntilAWriteNeedsTheSpace(boolean isSpill) throws IOException {
    SpillFiles spillFiles = SpillFiles.inDataDirectory(disk);
    fixture.storage.setSpillFiles(spillFiles);
    fixture.storage.setFeedSizeLimit(
        new FeedSizeLimit(
            FeedRetention.DEFAULT, () -> VOLUME_BYTES, () -> 53 * MIB - disk.getUsedBytes()));
    SnapshotDescriptor transferred = saveSnapshot(MIB).snapshot();
    SnapshotDescriptor latest = saveSnapshot(MIB, Set.of(1L)).snapshot();
    SpillFile spill = spillFiles.get();
    spill.writeBytes(ByteBuffer.allocate(MIB), 0);
    fixture.storage.runMaintenance();
    assertThat(fixture.readChunk(transferred, MIB / 2, 4096)).hasSize(4096);

    if (isSpill) {
      for (long position = MIB; position < 5 * MIB; position += MIB) {
        spill.writeBytes(ByteBuffer.allocate(MIB), position);
      }
    } else {
      fixture.saveSnapshot(new LogPosition(1, 3), output -> output.write(new byte[4 * MIB]));
    }

    assertThat(fixture.readChunk(transferred, MIB / 2, 4096)).isEmpty();
    assertThat(fixture.readChunk(latest, MIB / 2, 4096)).hasSize(4096);
    assertThat(listDataFiles()).hasSize(isSpill ? 1 : 2);
    assertThat(disk.listFiles())
        .filteredOn(name -> name.matches("snapshot-\\d+"))
        .hasSize(isSpill ? 1 : 2);
  }

  private StorageFixture createFixture(MemoryFileSystem fileSystem) throws IOException {
    StorageFixture created = new StorageFixture(fileSystem, createOptions(512));
    created.storage.setFeedSizeLimit(
        new FeedSizeLimit(FeedRetention.DEFAULT, () -> VOLUME_BYTES, () -> availableBytes));
    return created;
  }

  private static long computeFeedLimit(StorageFixture target) throws IOException {
    target.storage.runMaintenance();
    return target.storage.getFeedUsage().limitBytes();
  }

  /** Saves a snapshot that shares nothing, and deletes the earlier ones. */
  private DiskEvent.SnapshotSaved saveSnapshot(int sizeBytes) throws IOException {
    return saveSnapshot(sizeBytes, Set.of());
  }

  private DiskEvent.SnapshotSaved saveSnapshot(int sizeBytes, Set<Long> transferIndexes)
      throws IOException {
    long index = savedContents.size() + 1L;
    Snapshot content =
        new PagedSnapshot() {
          @Override
          public void writeTo(DataOutputStream output) throws IOException {
            output.write(new byte[sizeBytes]);
          }

          @Override
          public void markSaved(StoredBytes stored) {
            savedContents.add(stored);
          }
        };
    DiskEvent saved =
        fixture.execute(new DiskRequest.SaveSnapshot(new LogPosition(1, index), content));
    fixture.execute(new DiskRequest.DeleteSnapshots(index, Set.of(), transferIndexes));
    return (DiskEvent.SnapshotSaved) saved;
  }

  private byte[] readChunk(TransferObject object) throws IOException {
    var read = new DiskRequest.ReadChunk(1, new Message.Fetch(object, 0, 4096, 4096, 0), null);
    return ((Message.Chunk) ((DiskEvent.ChunkRead) fixture.execute(read)).reply()).data();
  }

  private List<String> listDataFiles() throws IOException {
    return disk.listFiles().stream().filter(name -> name.startsWith("snapshot-data-")).toList();
  }
}
