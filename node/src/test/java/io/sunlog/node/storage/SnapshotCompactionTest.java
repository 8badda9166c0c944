package io.sunlog.node.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.model.disk.DiskRequest;
import io.sunlog.core.model.log.LogPosition;
import io.sunlog.statemachine.PagedSnapshot;
import io.sunlog.statemachine.Snapshot;
import io.sunlog.statemachine.StoredBytes;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The data files of a paged state stay within twice its content. */
class SnapshotCompactionTest {
  private static final int PART_BYTES = 1 << 20;
  private static final int PART_COUNT = 170;

  private final List<StoredBytes> savedContents = new ArrayList<>();

  /** CRASH-481: a snapshot copied at most 64 MiB, however many bytes it replaced. */
  @Test
  void snapshotThatReplacesMostOfAFileCopiesTheRest(@TempDir Path directory) throws IOException {
    FileSystem fileSystem = LocalFileSystem.open(directory);
    try (SnapshotStore store = new SnapshotStore(fileSystem)) {
      saveSnapshot(store, IntStream.range(0, PART_COUNT).mapToObj(_ -> createPart()).toList());
      StoredBytes stored = savedContents.getFirst();

      // 68 MiB stay unchanged.
      saveSnapshot(
          store,
          IntStream.range(0, PART_COUNT)
              .mapToObj(
                  index ->
                      index % 5 < 3
                          ? createPart()
                          : stored.sliceRange((long) index * PART_BYTES, PART_BYTES))
              .toList());

      assertThat(FileKind.SNAPSHOT_DATA.findNumbers(fileSystem.listFiles())).containsExactly(2L);
    }
  }

  private static Snapshot createPart() {
    return new Snapshot() {
      @Override
      public void writeTo(DataOutputStream output) throws IOException {
        output.write(new byte[PART_BYTES]);
      }
    };
  }

  private void saveSnapshot(SnapshotStore store, List<Snapshot> parts) throws IOException {
    long index = savedContents.size() + 1L;
    Snapshot content =
        new PagedSnapshot() {
          @Override
          public void writeTo(DataOutputStream output) throws IOException {
            for (Snapshot part : parts) {
              part.writeTo(output);
            }
          }

          @Override
          public List<Snapshot> getParts() {
            return parts;
          }

          @Override
          public void markSaved(StoredBytes stored) {
            savedContents.add(stored);
          }
        };
    var _ =
        store.saveSnapshot(
            new LogPosition(1, index),
            content,
            Long.MAX_VALUE,
            Long.MAX_VALUE,
            GrowthListener.NONE);
    store.deleteSnapshots(new DiskRequest.DeleteSnapshots(index, Set.of()));
  }
}
