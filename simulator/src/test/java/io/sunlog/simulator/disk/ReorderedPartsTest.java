package io.sunlog.simulator.disk;

import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.model.disk.SnapshotReader;
import io.sunlog.core.model.log.LogPosition;
import io.sunlog.node.storage.StorageOptions;
import io.sunlog.statemachine.Snapshot;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;

/** Parts that end in their own CRC32C give a snapshot the same CRC32C in any order. */
class ReorderedPartsTest implements SnapshotReader {
  private final List<Integer> restoredValues = new ArrayList<>();
  private List<Snapshot> parts =
      IntStream.range(0, 20).mapToObj(ReorderedPartsTest::createPart).toList();

  @Override
  public void readFrom(DataInputStream input) throws IOException {
    restoredValues.clear();
    for (int count = 0; count < parts.size(); count++) {
      restoredValues.add((int) (input.readLong() >> Integer.SIZE));
    }
    parts = restoredValues.reversed().stream().map(ReorderedPartsTest::createPart).toList();
  }

  @Override
  public List<Snapshot> getRestoredParts() {
    return parts;
  }

  @Test
  void stateSurvivesTwoRestartsThatReorderItsParts() throws IOException {
    MemoryFileSystem disk = new MemoryFileSystem(1);
    StorageOptions options = StorageFixture.createOptions(512);
    try (StorageFixture fixture = new StorageFixture(disk, options, this)) {
      fixture.saveSnapshot(new LogPosition(1, 1), Snapshot.concatenateParts(() -> parts));
    }
    try (StorageFixture fixture = new StorageFixture(disk, options, this)) {
      List<Snapshot> changed = new ArrayList<>(parts);
      changed.set(0, createPart(-1));
      fixture.saveSnapshot(new LogPosition(1, 2), Snapshot.concatenateParts(() -> changed));
    }
    new StorageFixture(disk, options, this).close();

    assertThat(restoredValues)
        .containsExactlyInAnyOrderElementsOf(IntStream.range(-1, 19).boxed().toList());
  }

  private static Snapshot createPart(int value) {
    CRC32C checksum = new CRC32C();
    checksum.update(ByteBuffer.allocate(Integer.BYTES).putInt(0, value));
    return output -> {
      output.writeInt(value);
      output.writeInt(Integer.reverseBytes((int) checksum.getValue()));
    };
  }
}
