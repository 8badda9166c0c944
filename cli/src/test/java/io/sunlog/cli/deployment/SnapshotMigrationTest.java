package io.sunlog.cli.deployment;

import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.execution.machine.AppliedState;
import io.sunlog.core.execution.machine.StateLoader;
import io.sunlog.core.model.disk.DiskRequest;
import io.sunlog.core.model.disk.RecoveredState;
import io.sunlog.core.model.log.LogPosition;
import io.sunlog.core.model.support.Limits;
import io.sunlog.inventory.InventoryFactory;
import io.sunlog.node.storage.FileSystem;
import io.sunlog.node.storage.Storage;
import io.sunlog.node.storage.StorageIdentity;
import io.sunlog.node.storage.StorageOptions;
import io.sunlog.simulator.disk.MemoryFileSystem;
import io.sunlog.statemachine.Snapshot;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The first snapshot after an upgrade adds a catalog to a released one, and may be interrupted. */
class SnapshotMigrationTest {
  private static final StorageIdentity IDENTITY = new StorageIdentity("cluster", "a-1");
  private static final StorageOptions OPTIONS =
      new StorageOptions(
          4096, 4096, Long.MAX_VALUE, Duration.ofDays(1), InstantSource.fixed(Instant.EPOCH));

  @ParameterizedTest
  @ValueSource(
      strings = {
        "format-1.zip",
        "released-cffc894-sales.zip",
        "released-e15b2a44.zip",
        "released-30b2e9ac.zip",
        "released-30b2e9ac-restored.zip"
      })
  void stateSurvivesACrashOrAFullDiskAtAnyPoint(String archiveName) throws Exception {
    MemoryFileSystem original = readSnapshotFiles(archiveName);
    byte[] expected = readResidentState(original.copy());

    int operationCount = 0;
    for (boolean complete = false; !complete; operationCount++) {
      for (boolean losesPower : new boolean[] {false, true}) {
        MemoryFileSystem disk = original.copy();
        disk.scheduleCrash(operationCount);
        complete = tryMigration(disk);
        if (losesPower) {
          disk.losePower();
        } else {
          disk.killProcess();
        }
        assertThat(readPagedState(disk, complete)).isEqualTo(expected);
      }
    }
    assertThat(operationCount).isGreaterThan(10);

    boolean complete = false;
    for (int freeBytes = 0; !complete; freeBytes += 256) {
      MemoryFileSystem disk = original.copy();
      disk.setCapacity(disk.getUsedBytes() + freeBytes);
      complete = tryMigration(disk);
      disk.setCapacity(Long.MAX_VALUE);
      disk.losePower();
      assertThat(readPagedState(disk, complete)).isEqualTo(expected);
    }
  }

  /** Returns a directory with an empty log, and the snapshot of the archive's first replica. */
  private static MemoryFileSystem readSnapshotFiles(String archiveName) throws Exception {
    MemoryFileSystem disk = new MemoryFileSystem(1);
    Storage.open(disk, IDENTITY, OPTIONS, _ -> {}).close();
    Path file = Path.of(Fixture.class.getResource("/fixtures/" + archiveName).toURI());
    try (var archive = FileSystems.newFileSystem(file);
        var sources = Files.newDirectoryStream(archive.getPath("data/a-1"), "snapshot-*")) {
      for (Path source : sources) {
        try (FileSystem.File target = disk.createFile(source.getFileName().toString())) {
          target.write(ByteBuffer.wrap(Files.readAllBytes(source)), 0);
          target.sync();
        }
      }
    }
    disk.syncDirectory();
    return disk;
  }

  /** Returns whether the snapshot with a catalog has replaced the released one. */
  private static boolean tryMigration(MemoryFileSystem disk) {
    StateLoader loader = new StateLoader(new InventoryFactory(), Limits.DEFAULT);
    try (Storage storage = Storage.open(disk, IDENTITY, OPTIONS, loader)) {
      AppliedState state = loader.takeState(storage.getRecoveredState().snapshot());
      assertThat(state.getExecutionState().getPager().needsSnapshot()).isTrue();
      LogPosition position = state.getPrefix().position();
      storage.execute(
          DiskRequest.Queue.SNAPSHOT,
          List.of(
              new DiskRequest.SaveSnapshot(position, state.captureSnapshot()),
              new DiskRequest.DeleteSnapshots(position.index(), Set.of())),
          _ -> {});
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  private static byte[] readPagedState(MemoryFileSystem disk, boolean migrated) throws IOException {
    StateLoader loader = new StateLoader(new InventoryFactory(), Limits.DEFAULT);
    try (Storage storage = Storage.open(disk, IDENTITY, OPTIONS, loader)) {
      RecoveredState recovered = storage.getRecoveredState();
      assertThat(recovered.damage()).isNull();
      AppliedState state = loader.takeState(recovered.snapshot());
      assertThat(migrated && state.getExecutionState().getPager().needsSnapshot()).isFalse();
      return writeSnapshot(state.captureSnapshot());
    }
  }

  /** Reads the whole snapshot as a stream, and so encodes every event anew. */
  private static byte[] readResidentState(MemoryFileSystem disk) throws IOException {
    StateLoader loader = new StateLoader(new InventoryFactory(), Limits.DEFAULT);
    try (Storage storage = Storage.open(disk, IDENTITY, OPTIONS, input -> loader.readFrom(input))) {
      AppliedState state = loader.takeState(storage.getRecoveredState().snapshot());
      assertThat(state.getExecutionState().measureMemoryUse().stateBytes()).isPositive();
      return writeSnapshot(state.captureSnapshot());
    }
  }

  private static byte[] writeSnapshot(Snapshot snapshot) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    snapshot.writeTo(new DataOutputStream(bytes));
    return bytes.toByteArray();
  }
}
