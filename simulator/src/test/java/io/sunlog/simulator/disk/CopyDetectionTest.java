package io.sunlog.simulator.disk;

import static io.sunlog.simulator.disk.StorageFixture.createEntry;
import static io.sunlog.simulator.disk.StorageFixture.createOptions;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.node.storage.FileSystem;
import io.sunlog.node.storage.LocalFileSystem;
import io.sunlog.node.storage.StorageOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Storage reports a directory that was copied back, and no other. */
class CopyDetectionTest {
  private static final StorageOptions OPTIONS = createOptions(4096);

  @TempDir private Path root;
  private Path directory;
  private Path backup;

  @BeforeEach
  void copyDirectoryBetweenTwoWrites() throws IOException {
    directory = root.resolve("data");
    backup = Files.createDirectory(root.resolve("backup"));
    try (StorageFixture fixture = new StorageFixture(LocalFileSystem.open(directory), OPTIONS)) {
      fixture.writeLog(new byte[] {1}, List.of(createEntry(1, 1)));
      overwriteFiles(directory, backup, "");
      fixture.writeLog(null, List.of(createEntry(1, 2)));
      fixture.storage.runMaintenance();
    }
  }

  @Test
  void reportsCopyThatReplacesDirectory() throws IOException {
    Files.move(directory, root.resolve("replaced"));
    Files.move(backup, directory);

    assertThat(findEvidence(directory)).contains("file-ids has inode");
  }

  @Test
  void reportsCopyOverExistingFiles() throws IOException {
    overwriteFiles(backup, directory, "");
    assertThat(findEvidence(directory)).contains("file-ids has inode");
  }

  @Test
  void reportsCopyOverTheLogAloneAsDamageToo() throws IOException {
    overwriteFiles(backup, directory, "log-");
    try (StorageFixture fixture = new StorageFixture(LocalFileSystem.open(directory), OPTIONS)) {
      assertThat(fixture.recovered.copyEvidence()).contains("the log ends at offset");
      assertThat(fixture.recovered.damage()).contains("the log ends here");
    }
  }

  @Test
  void reportsCopyWithoutFileIds() throws IOException {
    Files.delete(backup.resolve("file-ids"));

    assertThat(findEvidence(backup)).contains("file-ids is missing");
  }

  @Test
  void acceptsRenamedDirectoryWithChangedPermissions() throws IOException {
    Path renamed = Files.move(directory, root.resolve("renamed"));
    for (String name : LocalFileSystem.open(renamed).listFiles()) {
      Files.setPosixFilePermissions(
          renamed.resolve(name), PosixFilePermissions.fromString("rw-rw----"));
    }

    assertThat(findEvidence(renamed)).isNull();
  }

  @Test
  void reportsCopyUntilMetadataIsWritten() throws IOException {
    for (byte[] metadata : new byte[][] {null, {2}}) {
      try (StorageFixture fixture = new StorageFixture(LocalFileSystem.open(backup), OPTIONS)) {
        assertThat(fixture.recovered.copyEvidence()).isNotNull();
        fixture.writeLog(metadata, List.of(createEntry(1, fixture.recovered.entries().size() + 1)));
        fixture.storage.runMaintenance();
      }
    }

    assertThat(findEvidence(backup)).isNull();
  }

  @Test
  void reportsNoCopyAfterPowerLossInAnyOperation() throws IOException {
    for (int seed = 0; seed < 1000; seed++) {
      MemoryFileSystem disk = new MemoryFileSystem(seed);
      disk.scheduleCrash(seed / 4);
      try (StorageFixture fixture = new StorageFixture(disk, createOptions(512))) {
        for (int index = 1; ; index++) {
          fixture.writeLog(new byte[] {1}, List.of(createEntry(1, index)));
          fixture.storage.runMaintenance();
        }
      } catch (IOException _) {
        disk.losePower();
      }

      assertThat(findEvidence(disk)).as("seed %d", seed).isNull();
    }
  }

  /** Files that are created just after a deletion may get the deleted files' inodes. */
  @Test
  void reportsEachOfManyRestoredCopiesAndNoRestartBetweenThem() throws IOException {
    for (int round = 0; round < 50; round++) {
      try (StorageFixture fixture = new StorageFixture(LocalFileSystem.open(directory), OPTIONS)) {
        fixture.writeLog(new byte[] {2}, List.of(createEntry(1, round + 3)));
        fixture.storage.runMaintenance();
      }
      assertThat(findEvidence(directory)).as("restart %d", round).isNull();

      overwriteFiles(directory, backup, "");
      deleteFiles(directory);
      overwriteFiles(backup, directory, "");
      deleteFiles(backup);

      assertThat(findEvidence(directory)).as("copy %d", round).isNotNull();
    }
  }

  private static void deleteFiles(Path path) throws IOException {
    for (String name : LocalFileSystem.open(path).listFiles()) {
      Files.delete(path.resolve(name));
    }
  }

  /**
   * Keeps the inodes of existing files and copies the modification times, as {@code cp -a} does.
   */
  private static void overwriteFiles(Path source, Path target, String prefix) throws IOException {
    for (String name : LocalFileSystem.open(source).listFiles()) {
      if (name.startsWith(prefix) && !name.equals(LocalFileSystem.LOCK_FILE)) {
        Files.write(target.resolve(name), Files.readAllBytes(source.resolve(name)));
        Files.setLastModifiedTime(
            target.resolve(name), Files.getLastModifiedTime(source.resolve(name)));
      }
    }
  }

  private static @Nullable String findEvidence(Path path) throws IOException {
    return findEvidence(LocalFileSystem.open(path));
  }

  private static @Nullable String findEvidence(FileSystem fileSystem) throws IOException {
    try (StorageFixture fixture = new StorageFixture(fileSystem, OPTIONS)) {
      assertThat(fixture.recovered.damage()).isNull();
      return fixture.recovered.copyEvidence();
    }
  }
}
