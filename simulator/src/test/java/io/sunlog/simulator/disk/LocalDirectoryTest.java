package io.sunlog.simulator.disk;

import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.model.disk.DiskRequest;
import io.sunlog.core.model.log.IndexSet;
import io.sunlog.core.model.log.LogPosition;
import io.sunlog.node.storage.DirectoryInspector;
import io.sunlog.node.storage.LocalFileSystem;
import io.sunlog.node.storage.Storage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The modes and the inspection of a data directory in the operating system's file system. */
class LocalDirectoryTest {
  @TempDir private Path root;
  private Path directory;

  @BeforeEach
  void writeDirectory() throws IOException {
    directory = root.resolve("data");
    try (StorageFixture fixture =
        new StorageFixture(LocalFileSystem.open(directory), StorageFixture.createOptions(4096))) {
      fixture.writeLog(null, StorageFixture.createEntries(1, 10));
      fixture.appendFeed(1, 10);
      fixture.saveSnapshot(new LogPosition(1, 5));
      fixture.execute(new DiskRequest.SaveAbsentIndexes(IndexSet.ofRange(20, 30)));
      fixture.storage.runMaintenance();
    }
    assertThat(findDamage()).isEmpty();
  }

  @Test
  void onlyTheOwnerHasAccess() throws IOException {
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path path : paths.toList()) {
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(path)))
            .as(path.toString())
            .endsWith("------");
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"file-ids, 20", "absent-indexes, 20", "log-0000000000000000001, 200"})
  void inspectionReportsAnOverwrittenEnd(String name, int offset) throws IOException {
    byte[] content = Files.readAllBytes(directory.resolve(name));
    Arrays.fill(content, offset, content.length, (byte) 0);
    Files.write(directory.resolve(name), content);

    assertThat(findDamage()).singleElement().asString().contains(name + " is corrupt at offset");
  }

  @Test
  void inspectionReportsTheLossOfTheLastFrameBeforeAStop() throws IOException {
    Path segment = directory.resolve("log-0000000000000000001");
    byte[] earlierContent = Files.readAllBytes(segment);
    try (StorageFixture fixture =
        new StorageFixture(LocalFileSystem.open(directory), StorageFixture.createOptions(4096))) {
      fixture.writeLog(null, StorageFixture.createEntries(11, 11));
      fixture.storage.recordLogEnd();
    }
    Files.write(segment, earlierContent);
    deleteSyncedTail();

    assertThat(findDamage()).singleElement().asString().contains("the log ends here");
  }

  @Test
  void inspectionReportsTheLossOfTheLastFrameWithoutTheMark() throws IOException {
    loseLastFrameBeforeKill();

    assertThat(findDamage()).isNotEmpty();
  }

  /** A rollback of the whole volume leaves no later tail in this file either. */
  private void deleteSyncedTail() throws IOException {
    Files.delete(directory.resolve("synced-tail"));
  }

  private void loseLastFrameBeforeKill() throws IOException {
    Path segment = directory.resolve("log-0000000000000000001");
    // Metadata of version 1, for one replica.
    byte[] metadata = Arrays.copyOf(new byte[] {1, 1}, 84);
    List<DiskRequest> write =
        List.of(
            new DiskRequest.Write(1, metadata, null, DiskRequest.Write.NO_TRUNCATION, List.of()));
    try (Storage storage =
        Storage.open(
            LocalFileSystem.open(directory),
            StorageFixture.IDENTITY,
            StorageFixture.createOptions(4096),
            _ -> {})) {
      storage.execute(DiskRequest.Queue.LOG, write, _ -> {});
      byte[] earlierContent = Files.readAllBytes(segment);
      storage.execute(DiskRequest.Queue.LOG, write, _ -> {});
      Files.write(segment, earlierContent);
    }
  }

  @Test
  void inspectionReportsLostEntriesUntilTheReplicaHasRejoined() throws IOException {
    Path segment = directory.resolve("log-0000000000000000001");
    byte[] content = Files.readAllBytes(segment);
    content[400] ^= 1;
    Files.write(segment, content);

    writeMetadata(true);
    assertThat(findDamage()).singleElement().asString().contains("has not rejoined");

    writeMetadata(false);
    assertThat(findDamage()).isEmpty();
  }

  @Test
  void inspectionReportsAndReadsTheRecordsOfADetachedSegment() throws IOException {
    try (StorageFixture fixture =
        new StorageFixture(LocalFileSystem.open(directory), StorageFixture.createOptions(4096))) {
      fixture.appendFeed(6, 10);
      fixture.saveSnapshot(new LogPosition(1, 10));
    }
    Path segment = directory.resolve("feed-0000000000000000001");
    byte[] content = Files.readAllBytes(segment);
    content[60] ^= 1;
    content[content.length - 1] ^= 1;
    Files.write(segment, content);
    writeMetadata(false);

    try (DirectoryInspector inspector = DirectoryInspector.open(directory)) {
      assertThat(inspector.getReport().damage()).singleElement().asString().contains("detached");
      assertThat(inspector.readFeed(1, 10))
          .extracting(record -> record.entry().getIndex())
          .containsExactly(2L, 3L, 4L, 5L, 6L, 7L, 8L, 9L);
    }
  }

  private void writeMetadata(boolean flagged) throws IOException {
    // Metadata of version 1, for one replica.
    byte[] metadata = Arrays.copyOf(new byte[] {1, 1}, 84);
    metadata[34] = (byte) (flagged ? 1 : 0);
    try (StorageFixture fixture =
        new StorageFixture(LocalFileSystem.open(directory), StorageFixture.createOptions(4096))) {
      fixture.writeLog(metadata, List.of());
    }
  }

  @Test
  void inspectionReportsAnInterruptedRestore() throws IOException {
    Files.createFile(directory.resolve(DirectoryInspector.RESTORE_MARKER_FILE));

    assertThat(findDamage()).singleElement().asString().contains("an interrupted restore");
  }

  private List<String> findDamage() throws IOException {
    try (DirectoryInspector inspector = DirectoryInspector.open(directory)) {
      return inspector.getReport().damage();
    }
  }
}
