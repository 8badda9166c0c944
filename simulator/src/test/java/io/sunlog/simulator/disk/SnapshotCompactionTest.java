package io.sunlog.simulator.disk;

import static io.sunlog.simulator.disk.StorageFixture.createOptions;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.model.log.LogPosition;
import io.sunlog.node.storage.FileSystem;
import io.sunlog.node.storage.LocalFileSystem;
import io.sunlog.statemachine.PagedSnapshot;
import io.sunlog.statemachine.Snapshot;
import io.sunlog.statemachine.StoredBytes;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The bounds on what one snapshot copies from earlier ones, and on its manifest. */
class SnapshotCompactionTest {
  private static final String FIRST_DATA_FILE = "snapshot-data-0000000000000000001";

  private StorageFixture fixture;
  private StoredBytes stored;
  private long index;

  @Test
  void manyShortRangesAreJoined() throws IOException {
    MemoryFileSystem disk = new MemoryFileSystem(1);
    byte[] content = saveRandomContent(disk, 400_000);
    List<Snapshot> parts = new ArrayList<>();
    for (int offset = 0; offset < content.length; offset += 10) {
      content[offset + 9] = 7;
      parts.add(stored.sliceRange(offset, 9));
      parts.add(output -> output.write(7));
    }

    saveParts(parts);

    assertThat(disk.getFileSize("snapshot-0000000000000000002")).isLessThan(100);
    assertContent(content);
  }

  @Test
  void largeFileIsVacatedOverSeveralSnapshots(@TempDir Path directory) throws IOException {
    FileSystem disk = LocalFileSystem.open(directory);
    byte[] kept = Arrays.copyOf(saveRandomContent(disk, 131 << 20), 65 << 20);

    saveParts(List.of(stored.sliceRange(0, kept.length)));
    assertThat(disk.listFiles()).contains(FIRST_DATA_FILE);
    assertContent(kept);
    saveParts(List.of(stored));

    assertThat(disk.listFiles()).doesNotContain(FIRST_DATA_FILE);
    assertContent(kept);
    fixture.close();
  }

  private byte[] saveRandomContent(FileSystem disk, int sizeBytes) throws IOException {
    fixture = new StorageFixture(disk, createOptions(64));
    byte[] content = new byte[sizeBytes];
    new SplittableRandom(1).nextBytes(content);
    saveParts(List.of(output -> output.write(content)));
    return content;
  }

  private void saveParts(List<Snapshot> parts) throws IOException {
    fixture.saveSnapshot(
        new LogPosition(1, ++index),
        new PagedSnapshot() {
          @Override
          public void writeTo(DataOutputStream output) throws IOException {
            Snapshot.concatenateParts(() -> parts).writeTo(output);
          }

          @Override
          public List<Snapshot> getParts() {
            return parts;
          }

          @Override
          public void markSaved(StoredBytes content) {
            stored = content;
          }
        });
    fixture.deleteSnapshots(index);
  }

  private void assertContent(byte[] expected) throws IOException {
    try (InputStream input = stored.openStream()) {
      assertThat(Arrays.mismatch(input.readAllBytes(), expected)).isEqualTo(-1);
    }
  }
}
