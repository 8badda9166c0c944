package io.sunlog.simulator.disk;

import static io.sunlog.simulator.disk.StorageFixture.createEntry;
import static io.sunlog.simulator.disk.StorageFixture.createOptions;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sunlog.core.model.disk.DiskRequest;
import io.sunlog.core.model.disk.RecoveredState;
import io.sunlog.core.model.log.LogEntry;
import io.sunlog.core.model.log.LogPosition;
import io.sunlog.core.model.log.SnapshotDescriptor;
import io.sunlog.node.storage.LocalFileSystem;
import io.sunlog.node.storage.Storage;
import io.sunlog.node.storage.StorageIdentity;
import io.sunlog.node.storage.StorageOptions;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Damage is reported, remembered and never mistaken for a torn tail. */
class StorageDamageTest {
  private static final StorageOptions OPTIONS = createOptions(512);
  private static final int LAST_INDEX = 24;
  private static final int SNAPSHOT_INDEX = 10;
  private static final String SNAPSHOT_NAME = "snapshot-0000000000000000010";
  private static final String SNAPSHOT_DATA_NAME = "snapshot-data-0000000000000000001";

  /** Returns a disk with several segments, of which the first is compacted, and a snapshot. */
  private static MemoryFileSystem createDisk() throws IOException {
    MemoryFileSystem disk = new MemoryFileSystem(1);
    try (StorageFixture fixture = new StorageFixture(disk, OPTIONS)) {
      for (int index = 1; index <= LAST_INDEX; index++) {
        fixture.writeLog(new byte[] {(byte) index}, List.of(createEntry(1, index)));
      }
      fixture.saveSnapshot(new LogPosition(1, SNAPSHOT_INDEX));
      fixture.execute(new DiskRequest.CompactLog(SNAPSHOT_INDEX));
      // The second call finds the log idle, and syncs its trailer.
      fixture.storage.runMaintenance();
      fixture.storage.runMaintenance();
    }
    disk.losePower();
    return disk;
  }

  private static List<String> listSegments(MemoryFileSystem disk) throws IOException {
    return disk.listFiles().stream().filter(name -> name.matches("log-[0-9]+")).toList();
  }

  private static RecoveredState recoverState(MemoryFileSystem disk) throws IOException {
    try (StorageFixture fixture = new StorageFixture(disk, OPTIONS)) {
      return fixture.recovered;
    }
  }

  private static boolean isComplete(RecoveredState state) {
    return state.snapshot() != null
        && state.entries().equals(StorageFixture.createEntries(SNAPSHOT_INDEX + 1, LAST_INDEX))
        && Arrays.equals(state.metadata(), new byte[] {LAST_INDEX});
  }

  @Test
  void reportsABitFlipInAnyByteUnlessNothingIsLost() throws IOException {
    MemoryFileSystem original = createDisk();
    int reportCount = 0;
    for (String name : original.listFiles()) {
      for (int offset = 0; offset < original.getFileSize(name); offset++) {
        MemoryFileSystem disk = original.copy();
        disk.flipBit(name, offset, offset % Byte.SIZE);
        RecoveredState state = recoverState(disk);
        if (state.damage() == null) {
          assertThat(isComplete(state)).as("%s at offset %d", name, offset).isTrue();
        } else {
          reportCount++;
          assertThat(state.damage()).contains(name, "offset");
          checkRepair(disk, state);
        }
      }
    }
    assertThat(reportCount).isGreaterThan(1500);
  }

  @Test
  void reportsAnyMissingOrShortenedFileUnlessNothingIsLost() throws IOException {
    MemoryFileSystem original = createDisk();
    assertThat(listSegments(original)).hasSizeGreaterThan(3);
    for (String name : original.listFiles()) {
      for (int size = -1; size < original.getFileSize(name); size += 7) {
        MemoryFileSystem disk = original.copy();
        if (size < 0) {
          disk.deleteFile(name);
        } else {
          disk.openFile(name).truncate(size);
          disk.openFile(name).sync();
        }
        RecoveredState state = recoverState(disk);
        if (state.damage() == null) {
          assertThat(isComplete(state)).as("%s with size %d", name, size).isTrue();
        } else {
          checkRepair(disk, state);
        }
      }
    }
  }

  @Test
  void reportsALostLogOrIdentity() throws IOException {
    MemoryFileSystem disk = createDisk();
    for (String name : listSegments(disk)) {
      disk.deleteFile(name);
    }
    assertThat(recoverState(disk).damage()).contains("log segments", "missing");
    disk = createDisk();
    disk.deleteFile("identity");
    assertThat(recoverState(disk).damage()).isEqualTo("memory:/identity is missing");
    disk.wipe();
    assertThat(recoverState(disk)).isEqualTo(RecoveredState.EMPTY);
  }

  @Test
  void remembersDamageWhenTheRepairCrashes() throws IOException {
    MemoryFileSystem original = createDisk();
    List<String> names = new ArrayList<>(listSegments(original).subList(0, 3));
    names.add(SNAPSHOT_NAME);
    names.add(SNAPSHOT_DATA_NAME);
    for (String name : names) {
      for (int attempt = 0; attempt < 400; attempt++) {
        MemoryFileSystem disk = original.copy();
        disk.flipBit(name, attempt % 2 == 0 ? Math.min(70, disk.getFileSize(name) - 1) : 10, 0);
        disk.scheduleCrash(attempt / 10);
        try {
          assertThat(recoverState(disk).damage()).contains(name);
        } catch (MemoryFileSystem.CrashException _) {
          // The next start must find the damage again.
        }
        disk.losePower();
        RecoveredState state = recoverState(disk);
        assertThat(state.damage()).contains(name);
        checkRepair(disk, state);
      }
    }
  }

  @Test
  void keepsTheNewestMetadataAfterDamageToAnOldFrame() throws IOException {
    MemoryFileSystem disk = createDisk();
    disk.flipBit(listSegments(disk).get(1), 70, 0);
    assertThat(recoverState(disk).metadata()).containsExactly(LAST_INDEX);
  }

  @Test
  void reportsCorruptNewestMetadataAfterAKillOrAnIdlePowerLoss() throws IOException {
    for (int seed = 0; seed < 40; seed++) {
      MemoryFileSystem disk = new MemoryFileSystem(seed);
      StorageFixture fixture = new StorageFixture(disk, OPTIONS);
      fixture.writeLog(new byte[] {1}, List.of());
      fixture.writeLog(new byte[200], List.of());
      if (seed % 2 == 0) {
        disk.killProcess();
      } else {
        fixture.storage.runMaintenance();
        fixture.storage.runMaintenance();
        disk.losePower();
      }
      disk.flipBit(listSegments(disk).getFirst(), 250, 0);
      assertThat(recoverState(disk).damage()).contains("a durable frame is invalid");
    }
  }

  @Test
  void failsAReadOfCorruptData() throws IOException {
    MemoryFileSystem disk = createDisk();
    StorageFixture fixture = new StorageFixture(disk, OPTIONS);
    disk.flipBit(SNAPSHOT_DATA_NAME, 45, 0);
    assertThatThrownBy(() -> fixture.readChunk(fixture.recovered.snapshot(), 0, 100))
        .hasMessageContaining(SNAPSHOT_DATA_NAME + " is corrupt");
    disk = createDisk();
    StorageFixture other = new StorageFixture(disk, OPTIONS);
    disk.flipBit(listSegments(disk).get(2), 110, 0);
    assertThatThrownBy(() -> other.readEntries(SNAPSHOT_INDEX + 1, LAST_INDEX, 1 << 20))
        .hasMessageContaining("is corrupt at offset");
  }

  @Test
  void discardsACorruptIncomingSnapshot() throws IOException {
    StorageFixture source = new StorageFixture(createDisk(), OPTIONS);
    SnapshotDescriptor snapshot = source.recovered.snapshot();
    byte[] data = source.readChunk(snapshot, 0, Integer.MAX_VALUE);
    MemoryFileSystem disk = new MemoryFileSystem(1);
    StorageFixture target = new StorageFixture(disk, OPTIONS);
    for (int offset = 0; offset < data.length; offset++) {
      byte[] corrupt = data.clone();
      corrupt[offset] ^= 1;
      target.execute(new DiskRequest.WriteSnapshotChunk(0, corrupt));
      assertThat(target.installSnapshot(snapshot)).isFalse();
    }
    target.execute(new DiskRequest.WriteSnapshotChunk(0, data));
    assertThat(target.installSnapshot(new SnapshotDescriptor(new LogPosition(2, 10), data.length)))
        .isFalse();
    assertThat(target.snapshotContent).isNull();
    assertThat(disk.listFiles()).noneMatch(name -> name.startsWith("snapshot"));
    source.deleteSnapshots(SNAPSHOT_INDEX + 1);
    assertThat(source.readChunk(snapshot, 0, 10)).isEmpty();
  }

  @Test
  void refusesAnotherOwner() throws IOException {
    MemoryFileSystem disk = createDisk();
    StorageIdentity other = new StorageIdentity("cluster-b", "replica-2");
    assertThatThrownBy(() -> Storage.open(disk, other, OPTIONS, _ -> {}))
        .hasMessageContainingAll("cluster-a", "replica-1", "cluster-b", "replica-2");
    assertThat(isComplete(recoverState(disk))).isTrue();
    disk.deleteFile("identity");
    assertThatThrownBy(() -> Storage.open(disk, other, OPTIONS, _ -> {}))
        .hasMessageContaining("belongs to another cluster_id or replica_id");
  }

  @Test
  void refusesAnUnknownFormatVersion() throws IOException {
    MemoryFileSystem disk = createDisk();
    ByteBuffer header = ByteBuffer.allocate(disk.getFileSize("identity"));
    disk.openFile("identity").read(header, 0);
    CRC32C checksum = new CRC32C();
    checksum.update(header.putInt(12, 9).position(8));
    disk.openFile("identity").write(header.putInt(4, (int) checksum.getValue()).rewind(), 0);
    assertThatThrownBy(() -> recoverState(disk))
        .hasMessage("memory:/identity has format version 9; expected version 1 to 5");
  }

  @Test
  void refusesADirectoryInUse(@TempDir Path directory) throws IOException {
    try (StorageFixture first = new StorageFixture(LocalFileSystem.open(directory), OPTIONS)) {
      assertThatThrownBy(() -> new StorageFixture(LocalFileSystem.open(directory), OPTIONS))
          .hasMessageContaining("is in use");
      first.writeLog(new byte[] {1}, List.of());
    }
    try (StorageFixture second = new StorageFixture(LocalFileSystem.open(directory), OPTIONS)) {
      assertThat(second.recovered.metadata()).containsExactly(1);
    }
  }

  /** Checks that the usable part is a prefix, and that only a write of metadata ends the report. */
  private static void checkRepair(MemoryFileSystem disk, RecoveredState state) throws IOException {
    long snapshotIndex = state.snapshot() == null ? 0 : state.snapshot().position().index();
    long lastIndex = snapshotIndex + state.entries().size();
    assertThat(state.logBase().index()).isLessThanOrEqualTo(snapshotIndex);
    assertThat(state.entries())
        .isEqualTo(StorageFixture.createEntries(snapshotIndex + 1, lastIndex));
    List<LogEntry> expected = new ArrayList<>(state.entries());
    for (byte[] metadata : new byte[][] {null, {99}}) {
      disk.losePower();
      StorageFixture fixture = new StorageFixture(disk, OPTIONS);
      assertThat(fixture.recovered.damage()).isEqualTo(state.damage());
      assertThat(fixture.recovered.metadata()).isEqualTo(state.metadata());
      expected.add(createEntry(2, ++lastIndex));
      fixture.writeLog(metadata, List.of(expected.getLast()));
    }
    disk.losePower();
    RecoveredState repaired = recoverState(disk);
    assertThat(repaired.damage()).isNull();
    assertThat(repaired.entries()).isEqualTo(expected);
  }
}
