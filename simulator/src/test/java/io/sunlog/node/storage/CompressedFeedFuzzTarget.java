package io.sunlog.node.storage;

import io.sunlog.core.model.disk.DiskRequest;
import io.sunlog.core.model.log.LogPosition;
import io.sunlog.inventory.InventoryFactory;
import io.sunlog.simulator.disk.MemoryFileSystem;
import io.sunlog.simulator.disk.SaleFeed;
import io.sunlog.simulator.fuzz.FuzzTarget;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;

/**
 * Replaces a compressed feed segment, and repairs its records' checksums. The checksums of the
 * blocks' content stay, so each entry that a read returns must be the one that was written.
 */
public final class CompressedFeedFuzzTarget implements FuzzTarget {
  private static final String SEGMENT = FileKind.FEED.getName(1);
  private static final StorageOptions OPTIONS =
      new StorageOptions(
          512, 3000, Long.MAX_VALUE, Duration.ofDays(1), InstantSource.fixed(Instant.EPOCH));

  private final SaleFeed sale = new SaleFeed(60, 5);
  private final MemoryFileSystem original = new MemoryFileSystem(0);

  public CompressedFeedFuzzTarget() throws IOException {
    try (Storage storage = openStorage(original)) {
      for (DiskRequest request :
          List.of(
              new DiskRequest.AppendFeed(sale.getRecords()),
              new DiskRequest.SaveSnapshot(new LogPosition(1, sale.getLastIndex()), _ -> {}))) {
        storage.execute(request.getQueue(), List.of(request), _ -> {});
      }
      while (storage.compressFeedSegment(() -> {})) {}
    }
  }

  @Override
  public List<byte[]> createSeeds() throws IOException {
    try (FileSystem.File file = original.openFile(SEGMENT)) {
      return List.of(Records.readRange(file, 0, (int) file.getSize()).array());
    }
  }

  @Override
  public boolean testInput(byte[] input) throws IOException {
    byte[] content = input.clone();
    ChecksumRepair.repairFile(SEGMENT, content);
    MemoryFileSystem fileSystem = original.copy();
    try (FileSystem.File file = fileSystem.openFile(SEGMENT)) {
      file.truncate(0);
      file.write(ByteBuffer.wrap(content), 0);
    }
    boolean compressed;
    try (FeedFile file = new FeedFile(fileSystem, SEGMENT)) {
      compressed = file.getCompressed() != null;
    }
    if (!compressed) {
      return false;
    }
    try (Storage storage = openStorage(fileSystem)) {
      for (long index = 1; index <= sale.getLastIndex(); index += 15) {
        sale.checkEntries(
            storage.findFeedRecords("summer-festival.tokyo-3", index, 100, 1 << 20).records());
        sale.checkEntries(storage.readFeed(index, 15, 1 << 20).records());
      }
      storage.runMaintenance();
      var _ = storage.compressFeedSegment(() -> {});
      return storage.getFeedCoverage().isComplete();
    }
  }

  private static Storage openStorage(FileSystem fileSystem) throws IOException {
    Storage storage =
        Storage.open(fileSystem, new StorageIdentity("cluster", "a"), OPTIONS, _ -> {});
    storage.setFeedKeySource(new InventoryFactory());
    return storage;
  }
}
