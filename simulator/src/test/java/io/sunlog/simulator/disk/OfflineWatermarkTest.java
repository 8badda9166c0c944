package io.sunlog.simulator.disk;

import static io.sunlog.simulator.disk.ExternalWatermarkTest.createVoter;
import static io.sunlog.simulator.disk.ExternalWatermarkTest.openStorage;
import static io.sunlog.simulator.disk.ExternalWatermarkTest.writeLog;
import static io.sunlog.simulator.disk.StorageFixture.createEntries;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.sunlog.node.storage.DirectoryInspector;
import io.sunlog.node.storage.LocalFileSystem;
import io.sunlog.node.storage.RuntimeDirectory;
import io.sunlog.node.storage.Storage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.RestoreSystemProperties;

/** The inspection of a real directory, and of a copy that lacks its last write. */
@RestoreSystemProperties
class OfflineWatermarkTest {
  @TempDir Path root;
  private Path runtimeParent;
  private Path current;
  private Path older;

  @BeforeEach
  void writeDirectories() throws IOException {
    runtimeParent = selectRuntimeParent("runtime");
    current = root.resolve("current");
    try (Storage storage = startReplica(current)) {
      writeLog(storage, createVoter(1, 1), createEntries(1, 2));
      older = copyDirectory(current, "older");
      writeLog(storage, null, createEntries(3, 4));
    }
  }

  @Test
  void olderCopyIsARollbackUnlessAnotherRuntimeDirectoryIsSelected() throws IOException {
    assertThat(findDamage(current)).isEmpty();
    assertRollback(older);

    selectRuntimeParent("empty");

    assertThat(findDamage(older)).isEmpty();
  }

  @Test
  void inspectionFindsARollbackOfAMovedDirectoryWhosePathIsReused() throws IOException {
    Files.move(current, root.resolve("lost"));
    Files.move(older, current);
    Path moved = Files.move(current, root.resolve("moved"));
    try (Storage storage = startReplica(current)) {
      assertRollback(moved);

      writeLog(storage, createVoter(1, 5), createEntries(1, 5));
    }

    assertRollback(moved);
    assertThat(findDamage(current)).isEmpty();
  }

  @Test
  void inspectionReadsTheDirectoryOfAnotherUser() throws IOException {
    Files.move(listFiles(runtimeParent).getFirst(), runtimeParent.resolve("sunlog-other"));

    assertRollback(older);
  }

  @ParameterizedTest
  @ValueSource(strings = {"sunlog-!first", "sunlog-~last"})
  void inspectionFindsARollbackBesideAnOlderWatermark(String name) throws IOException {
    Path watermark = listFiles(listFiles(runtimeParent).getFirst()).getLast();
    Path otherDirectory = Files.createDirectory(runtimeParent.resolve(name));
    Files.copy(watermark, otherDirectory.resolve(watermark.getFileName()));
    Path snapshot = copyDirectory(current, "snapshot");
    try (Storage storage = startReplica(current)) {
      writeLog(storage, createVoter(1, 1), createEntries(5, 6));
    }

    assertRollback(snapshot);
    assertThat(findDamage(current)).isEmpty();
  }

  @Test
  void runningReplicaRestoresADeletedRuntimeDirectory() throws IOException {
    try (Storage storage = startReplica(current)) {
      writeLog(storage, createVoter(1, 1), List.of());
      Path runtimeDirectory = listFiles(runtimeParent).getFirst();
      for (Path file : listFiles(runtimeDirectory)) {
        Files.delete(file);
      }
      Files.delete(runtimeDirectory);

      writeLog(storage, createVoter(1, 1), List.of());
    }

    assertRollback(older);
  }

  /** LOSS-302. */
  @Test
  void runningCloneCannotWriteTheWatermark() throws IOException {
    Path cloneDirectory = copyDirectory(current, "clone");
    try (Storage original = startReplica(current);
        Storage clone = startReplica(cloneDirectory)) {
      writeLog(original, createVoter(1, 1), List.of());
      Path beforeSale = copyDirectory(current, "before-sale");
      writeLog(original, null, createEntries(5, 5));

      assertThatIOException()
          .isThrownBy(() -> writeLog(clone, createVoter(1, 1), List.of()))
          .withMessageContaining("a running copy of this replica has locked it");
      assertRollback(beforeSale);
    }
  }

  private Path copyDirectory(Path source, String name) throws IOException {
    Path copy = Files.createDirectory(root.resolve(name));
    for (Path file : listFiles(source)) {
      if (!file.endsWith("lock")) {
        Files.copy(file, copy.resolve(file.getFileName()));
      }
    }
    return copy;
  }

  private Path selectRuntimeParent(String name) throws IOException {
    Path parent = Files.createDirectory(root.resolve(name));
    System.setProperty(RuntimeDirectory.PROPERTY_NAME, parent.toString());
    return parent;
  }

  private static Storage startReplica(Path directory) throws IOException {
    return openStorage(LocalFileSystem.open(directory), RuntimeDirectory.openDefault());
  }

  private static void assertRollback(Path directory) throws IOException {
    assertThat(findDamage(directory))
        .singleElement()
        .asString()
        .contains("this replica had reached index", "set SUNLOG_RUNTIME_DIRECTORY to an empty");
  }

  private static List<String> findDamage(Path directory) throws IOException {
    try (DirectoryInspector inspector = DirectoryInspector.open(directory)) {
      return inspector.getReport().damage();
    }
  }

  private static List<Path> listFiles(Path directory) throws IOException {
    try (Stream<Path> paths = Files.list(directory)) {
      return paths.sorted().toList();
    }
  }
}
