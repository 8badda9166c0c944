package io.sunlog.simulator.disk;

import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.model.disk.DiskEvent;
import io.sunlog.core.model.disk.DiskRequest;
import io.sunlog.core.model.log.IndexSet;
import io.sunlog.core.model.log.LogPosition;
import io.sunlog.core.model.log.SnapshotDescriptor;
import io.sunlog.core.model.message.TransferObject;
import io.sunlog.node.storage.StorageOptions;
import io.sunlog.statemachine.Snapshot;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Transfers that are interrupted, and continue with a later snapshot of their source. */
class ResumedSnapshotTest {
  private static final int PART_COUNT = 40;
  private static final int CHUNK_BYTES = 700;

  private final MemoryFileSystem disk = new MemoryFileSystem(1);
  private final StorageFixture target = new StorageFixture(disk, StorageOptions.DEFAULT);
  private final List<Snapshot> parts = new ArrayList<>();
  private StorageFixture source =
      new StorageFixture(new MemoryFileSystem(2), StorageOptions.DEFAULT);
  private SplittableRandom random = new SplittableRandom(0);
  private long index;

  ResumedSnapshotTest() throws IOException {}

  static IntStream listSeeds() {
    return IntStream.range(0, 30);
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("listSeeds")
  void installsTheLastSnapshotWithoutFetchingTheSharedPartsAgain(int seed) throws IOException {
    random = new SplittableRandom(seed);
    Stream.generate(this::createPart).limit(PART_COUNT).forEach(parts::add);
    for (int percent : new int[] {40, 70, random.nextInt(80)}) {
      var _ = sendSnapshot(saveSnapshot(), percent);
      parts.set(random.nextInt(parts.size()), createPart());
      parts.add(random.nextInt(parts.size()), createPart());
    }
    SnapshotDescriptor snapshot = saveSnapshot();

    assertThat(sendSnapshot(snapshot, 100)).isLessThan(snapshot.sizeBytes() * 3 / 5);
    assertInstalled(snapshot);
  }

  @Test
  void replacedDiskSharesNothingAlthoughItsFileHasTheSameNameAndSize() throws IOException {
    parts.add(createPart(100_000));
    var _ = sendSnapshot(saveSnapshot(), 90);
    source = new StorageFixture(new MemoryFileSystem(3), StorageOptions.DEFAULT);
    index = 0;
    parts.set(0, createPart(100_000));
    SnapshotDescriptor snapshot = saveSnapshot();

    assertThat(sendSnapshot(snapshot, 100)).isEqualTo(snapshot.sizeBytes());
    assertInstalled(snapshot);
    assertThat(listDataFiles()).hasSize(1);
  }

  @Test
  void damagedRemainderOfAnEarlierAttemptIsNotInstalled() throws IOException {
    parts.add(createPart(100_000));
    SnapshotDescriptor snapshot = saveSnapshot();
    var _ = sendSnapshot(snapshot, 90);
    var _ = sendSnapshot(snapshot, 100);
    disk.flipBit(listDataFiles().getFirst(), 50_000, 0);

    assertThat(target.installSnapshot(snapshot)).isFalse();
    assertThat(listDataFiles()).isEmpty();
    assertThat(sendSnapshot(snapshot, 100)).isEqualTo(snapshot.sizeBytes());
    assertInstalled(snapshot);
  }

  @Test
  void abandonedTransferIsDeletedOnceTheReplicaHasPassedIt() throws IOException {
    parts.add(createPart(100_000));
    SnapshotDescriptor snapshot = saveSnapshot();
    var _ = sendSnapshot(snapshot, 50);
    var _ = sendSnapshot(snapshot, 90);

    target.deleteSnapshots(index - 1);
    assertThat(listDataFiles()).hasSize(2);
    target.deleteSnapshots(index + 1);
    assertThat(listDataFiles()).isEmpty();
  }

  /** Sends the first {@code percent} of the file, and returns the bytes that were not skipped. */
  private long sendSnapshot(SnapshotDescriptor snapshot, int percent) throws IOException {
    List<IndexSet.Range> stored = new ArrayList<>();
    long sentBytes = 0;
    for (long offset = 0; offset < snapshot.sizeBytes() * percent / 100; ) {
      byte[] chunk = source.readChunk(snapshot, offset, CHUNK_BYTES);
      target.execute(new DiskRequest.WriteSnapshotChunk(offset, chunk));
      sentBytes += chunk.length;
      offset += chunk.length;
      if (sentBytes == 3 * CHUNK_BYTES) {
        byte[] layout = source.readBytes(new TransferObject.SnapshotLayout(snapshot), 0, 1 << 20);
        var resumed =
            (DiskEvent.SnapshotResumed) target.execute(new DiskRequest.ResumeSnapshot(1, layout));
        stored.addAll(resumed.storedOffsets());
      }
      while (!stored.isEmpty() && stored.getFirst().first() <= offset) {
        offset = Math.max(offset, stored.removeFirst().last() + 1);
      }
    }
    return sentBytes;
  }

  private void assertInstalled(SnapshotDescriptor snapshot) throws IOException {
    ByteArrayOutputStream expected = new ByteArrayOutputStream();
    Snapshot.concatenateParts(() -> parts).writeTo(new DataOutputStream(expected));
    assertThat(target.installSnapshot(snapshot)).isTrue();
    assertThat(target.snapshotContent).isEqualTo(expected.toByteArray());
    target.storage.close();
    assertThat(new StorageFixture(disk, StorageOptions.DEFAULT).snapshotContent)
        .isEqualTo(expected.toByteArray());
  }

  private SnapshotDescriptor saveSnapshot() throws IOException {
    index += 10;
    return source
        .saveSnapshot(new LogPosition(1, index), Snapshot.concatenateParts(() -> parts))
        .snapshot();
  }

  private List<String> listDataFiles() throws IOException {
    return disk.listFiles().stream().filter(name -> name.startsWith("snapshot-data-")).toList();
  }

  private Snapshot createPart() {
    return createPart(random.nextInt(1, 10_000));
  }

  private Snapshot createPart(int sizeBytes) {
    byte[] bytes = new byte[sizeBytes];
    random.nextBytes(bytes);
    return output -> output.write(bytes);
  }
}
