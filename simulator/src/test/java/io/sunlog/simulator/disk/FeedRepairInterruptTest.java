package io.sunlog.simulator.disk;

import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.model.disk.DiskRequest;
import io.sunlog.core.model.log.IndexSet;
import io.sunlog.node.storage.FileSystem;
import io.sunlog.node.storage.ForwardingFileSystem;
import io.sunlog.node.storage.LocalFileSystem;
import java.io.IOException;
import java.nio.channels.ClosedByInterruptException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Uses real files, because an interrupt closes a {@code FileChannel}. */
class FeedRepairInterruptTest {
  private static final String SEGMENT = "feed-0000000000000000001";

  @Test
  void interruptOfTheReaderCostsNoIntactRecord(@TempDir Path directory) throws IOException {
    Thread reader = Thread.currentThread();
    FileSystem disk =
        new ForwardingFileSystem(LocalFileSystem.open(directory)) {
          @Override
          public void renameFile(String source, String target) throws IOException {
            super.renameFile(source, target);
            if (source.equals(SEGMENT)) {
              reader.interrupt();
            }
          }
        };
    try (var fixture = new StorageFixture(disk, StorageFixture.createOptions(100_000))) {
      fixture.appendFeed(1, 500);
      // With intact records between two corrupt ones, the repair renames the segment.
      byte[] content = Files.readAllBytes(directory.resolve(SEGMENT));
      content[5000] ^= 1;
      content[20_000] ^= 1;
      Files.write(directory.resolve(SEGMENT), content);

      try {
        fixture.storage.readFeed(1, 500, 1 << 20);
      } catch (ClosedByInterruptException _) {
        // The interrupted read itself may fail.
      }
      assertThat(Thread.interrupted()).isTrue();
      fixture.storage.readFeed(1, 500, 1 << 20);
      IndexSet gaps = fixture.storage.getFeedCoverage().getMissing();
      fixture.execute(new DiskRequest.AttachFeed(gaps, 0, IndexSet.EMPTY));

      assertThat(fixture.storage.getFeedCoverage().getMissing().countIndexes()).isEqualTo(2);
    }
  }
}
