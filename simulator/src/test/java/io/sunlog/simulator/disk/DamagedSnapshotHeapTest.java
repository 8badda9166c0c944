package io.sunlog.simulator.disk;

import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.model.disk.DiskRequest;
import io.sunlog.core.model.log.LogEntry;
import io.sunlog.core.model.log.LogPosition;
import io.sunlog.core.model.log.Payload;
import io.sunlog.node.storage.LocalFileSystem;
import io.sunlog.node.storage.StorageOptions;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A start without its snapshot does not load a log that is larger than the heap. */
class DamagedSnapshotHeapTest {
  private static final StorageOptions OPTIONS = StorageFixture.createOptions(1 << 20);
  private static final int ENTRY_COUNT = 800;

  @ParameterizedTest
  @CsvSource({
    "0, snapshot-data-0000000000000000001",
    "100, snapshot-data-0000000000000000001",
    "0, snapshot-0000000000000000800"
  })
  void startReportsTheDamage(int compactedIndex, String deletedName, @TempDir Path directory)
      throws Exception {
    try (StorageFixture fixture = new StorageFixture(LocalFileSystem.open(directory), OPTIONS)) {
      Payload payload = new Payload.ScheduledCommand(new byte[60_000]);
      for (long index = 1; index <= ENTRY_COUNT; index += 16) {
        fixture.writeLog(
            null,
            LongStream.range(index, index + 16)
                .mapToObj(i -> LogEntry.create(i, 1, 0, payload))
                .toList());
      }
      fixture.saveSnapshot(new LogPosition(1, ENTRY_COUNT));
      fixture.execute(new DiskRequest.CompactLog(compactedIndex));
      fixture.storage.runMaintenance();
    }
    Files.delete(directory.resolve(deletedName));

    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx32m",
                "-cp",
                System.getProperty("java.class.path"),
                DamagedSnapshotHeapTest.class.getName(),
                directory.toString())
            .redirectErrorStream(true)
            .start();
    assertThat(new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8))
        .contains("snapshot", " is missing");
    assertThat(process.waitFor()).isZero();
  }

  /** Prints the damage of the data directory that {@code arguments} names. */
  public static void main(String[] arguments) throws IOException {
    try (StorageFixture fixture =
        new StorageFixture(LocalFileSystem.open(Path.of(arguments[0])), OPTIONS)) {
      System.out.println(fixture.recovered.damage());
    }
  }
}
