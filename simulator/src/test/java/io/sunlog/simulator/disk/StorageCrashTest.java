package io.sunlog.simulator.disk;

import static io.sunlog.simulator.disk.StorageFixture.createEntry;
import static io.sunlog.simulator.disk.StorageFixture.createOptions;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sunlog.core.model.disk.DiskEvent;
import io.sunlog.core.model.disk.DiskRequest;
import io.sunlog.core.model.log.LogPosition;
import io.sunlog.node.storage.FileSystem;
import io.sunlog.node.storage.LocalFileSystem;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Crashes, failed fsyncs and full disks lose nothing acknowledged, and never count as damage. */
class StorageCrashTest {
  private static final int SEED_COUNT = Integer.getInteger("storage.seeds", 1500);
  private static final int FAULTS_PER_SEED = 12;

  @Test
  void recoversAcknowledgedWritesAfterEveryFault() throws IOException {
    Set<String> outcomes = new HashSet<>();
    for (long seed = 0; seed < SEED_COUNT; seed++) {
      try {
        runSeed(seed, outcomes);
      } catch (AssertionError | RuntimeException e) {
        throw new AssertionError("seed " + seed + " failed", e);
      }
    }
    assertThat(outcomes)
        .containsExactlyInAnyOrder(
            "recovery: simulated crash",
            "recovery: Input/output error",
            "recovery: No space left on device",
            "request: simulated crash",
            "request: Input/output error",
            "request: No space left on device");
  }

  /** In this seed, a crash during recovery completes a torn end-of-segment trailer. */
  @Test
  void keepsTheNextSegmentUntilTheTailIsRepaired() throws IOException {
    runSeed(18_703, new HashSet<>());
  }

  @Test
  void recoversFromTheLocalFileSystem(@TempDir Path directory) throws IOException {
    for (int seed = 0; seed < 3; seed++) {
      FileSystem fileSystem = LocalFileSystem.open(directory.resolve("nested/" + seed));
      StorageModel model = new StorageModel(new SplittableRandom(seed), fileSystem, 1024);
      for (int restart = 0; restart < 4; restart++) {
        model.recoverStorage();
        for (int step = 0; step < 30; step++) {
          model.runRandomStep();
        }
        model.closeStorage();
      }
    }
  }

  @Test
  void writesABatchWithOneFsync() throws IOException {
    MemoryFileSystem disk = new MemoryFileSystem(1);
    StorageFixture fixture = new StorageFixture(disk, createOptions(1 << 16));
    List<DiskRequest> batch = new ArrayList<>();
    for (int index = 1; index <= 50; index++) {
      batch.add(
          new DiskRequest.Write(
              index, new byte[] {1}, null, index, List.of(createEntry(1, index))));
    }
    long syncCount = disk.getSyncCount();
    assertThat(fixture.execute(batch)).containsExactly(new DiskEvent.Written(50));
    assertThat(disk.getSyncCount()).isEqualTo(syncCount + 1);
  }

  @Test
  void refusesAllWorkAfterAFailedFsync() throws IOException {
    MemoryFileSystem disk = new MemoryFileSystem(1);
    StorageFixture fixture = new StorageFixture(disk, createOptions(1024));
    disk.scheduleSyncFailure(0);
    for (int attempt = 0; attempt < 2; attempt++) {
      assertThatThrownBy(() -> fixture.writeLog(new byte[] {1}, List.of()))
          .hasMessageContaining("Input/output error");
    }
    assertThatThrownBy(fixture.storage::runMaintenance).hasMessageContaining("Input/output error");
  }

  @Test
  void namesAFullDisk() throws IOException {
    MemoryFileSystem disk = new MemoryFileSystem(1);
    StorageFixture fixture = new StorageFixture(disk, createOptions(1024));
    disk.setCapacity(disk.getUsedBytes());
    assertThatThrownBy(() -> fixture.appendFeed(1, 5))
        .hasMessageContaining("the disk of data directory memory:/ is full");
  }

  @Test
  void boundsDiskUseByCompaction() throws IOException {
    MemoryFileSystem disk = new MemoryFileSystem(1);
    StorageFixture fixture = new StorageFixture(disk, createOptions(1024));
    for (long index = 1; index <= 1000; index++) {
      fixture.writeLog(null, List.of(createEntry(1, index)));
      fixture.saveSnapshot(new LogPosition(1, index));
      fixture.deleteSnapshots(index);
      fixture.execute(new DiskRequest.CompactLog(index));
      fixture.storage.runMaintenance();
      assertThat(disk.getUsedBytes()).isLessThan(5 * 1024);
    }
    assertThat(fixture.readEntries(1, 1000, 100)).isEmpty();
  }

  private static void runSeed(long seed, Set<String> outcomes) throws IOException {
    SplittableRandom random = new SplittableRandom(seed);
    MemoryFileSystem disk = new MemoryFileSystem(seed);
    StorageModel model = new StorageModel(random, disk, 64 << random.nextInt(7));
    for (int fault = 0; fault < FAULTS_PER_SEED; fault++) {
      int horizon = random.nextBoolean() ? 15 : 150;
      switch (random.nextInt(6)) {
        case 0, 1 -> disk.scheduleSyncFailure(random.nextInt(horizon / 2));
        case 2 -> disk.setCapacity(disk.getUsedBytes() + random.nextInt(horizon * 20));
        default -> disk.scheduleCrash(random.nextInt(horizon));
      }
      String phase = "recovery: ";
      try {
        model.recoverStorage();
        phase = "request: ";
        for (int count = random.nextInt(4) == 0 ? 0 : 40; count > 0; count--) {
          model.runRandomStep();
        }
      } catch (IOException e) {
        outcomes.add(phase + (e.getCause() == null ? e : e.getCause()).getMessage());
      }
      disk.setCapacity(Long.MAX_VALUE);
      if (random.nextBoolean()) {
        disk.losePower();
      } else {
        disk.killProcess();
      }
    }
    model.recoverStorage();
  }
}
