package io.sunlog.node.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.sunlog.core.disk.DiskRequest;
import io.sunlog.core.log.LogEntry;
import io.sunlog.core.log.Payload;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class ExternalMarkTest {
  @TempDir Path root;
  private Path dataDirectory;
  private Path runtimeDirectory;
  private boolean omitsBirthTimes;

  @BeforeEach
  void createDirectories() throws IOException {
    dataDirectory = root.resolve("data");
    runtimeDirectory = Path.of(RuntimeDirectory.openUnder(root).getPath(""));
    assertThat(startAndWrite(1)).isNull();
  }

  @Test
  void offlineCommandSelectsTheRuntimeDirectoryThatHasTheMark() throws IOException {
    FileSystem data = LocalFileSystem.open(dataDirectory);
    FileSystem marked = RuntimeDirectory.openUnder(root);
    try (Storage storage =
        Storage.open(
            data,
            marked,
            "127.0.0.1:7000",
            new StorageIdentity("local", "tokyo-1"),
            StorageOptions.DEFAULT,
            _ -> {})) {
      List<LogEntry> entries = List.of(LogEntry.create(1, 1, 0, new Payload.NoOp(0)));
      DiskRequest write =
          new DiskRequest.Write(1, new byte[] {1}, null, DiskRequest.Write.NO_TRUNCATION, entries);
      storage.execute(DiskRequest.Queue.LOG, List.of(write), _ -> {});
    }
    Path emptyParent = Files.createDirectory(root.resolve("empty"));

    RuntimeDirectory.openUnder(emptyParent);

    for (Path otherParent : List.of(emptyParent, root.resolve("absent"))) {
      for (List<Path> parents : List.of(List.of(otherParent, root), List.of(root, otherParent))) {
        assertThat(RuntimeDirectory.findHighestOfflinePosition(parents, data).index()).isEqualTo(1);
      }
    }
  }

  @ParameterizedTest(name = "the directory is moved: {0}")
  @ValueSource(booleans = {false, true})
  void inspectionFindsARollbackBesideAnOlderMarkInAnotherRuntimeDirectory(boolean moved)
      throws IOException {
    FileSystem.FileId identityId =
        LocalFileSystem.open(dataDirectory).getFileId(FileKind.IDENTITY.getName());
    assumeTrue(
        !moved || identityId.birthTimeNanos() != FileSystem.FileId.UNKNOWN_BIRTH_TIME,
        "without birth times, a mark belongs to one path");

    assertInspectionFindsRollback(moved);
    if (moved) {
      Files.createSymbolicLink(root.resolve("inspected"), dataDirectory);
      assertThat(inspectDamage(root, root.resolve("unit"))).hasSize(1);
    }
  }

  @Test
  void inspectionFindsARollbackWithoutBirthTimes() throws IOException {
    omitsBirthTimes = true;

    assertInspectionFindsRollback(false);
  }

  @Test
  void inspectionIgnoresTheMarkOfAnEarlierDiskWithoutBirthTimes() throws IOException {
    String identityName = FileKind.IDENTITY.getName();
    assumeTrue(
        LocalFileSystem.open(dataDirectory).getFileId(identityName).birthTimeNanos()
            != FileSystem.FileId.UNKNOWN_BIRTH_TIME);
    dataDirectory = root.resolve("inspected");
    byte[] metadata = Arrays.copyOf(new byte[] {2, 3}, 512);
    omitsBirthTimes = true;
    startAndWrite(root, metadata, 1);
    Path segment = dataDirectory.resolve(FileKind.LOG.getName(1));
    byte[] content = Files.readAllBytes(segment);
    startAndWrite(root, metadata, 20);
    // The new disk has a shorter log, and its identity file has the same inode number.
    Files.write(segment, content);
    SyncedTailFile.deleteFile(LocalFileSystem.open(dataDirectory));
    omitsBirthTimes = false;
    startAndWrite(root, metadata, 1);

    assertThat(inspectDamage(root)).isEmpty();
  }

  @Test
  @ExpectedToFail(value = "LOSS-53", withExceptions = AssertionError.class)
  void inspectionFindsARollbackOfAMovedDirectoryWhosePathIsReused() throws IOException {
    assertInspectionFindsRollback(true);
    Path movedDirectory = dataDirectory;
    dataDirectory = root.resolve("inspected");
    startAndWrite(root.resolve("unit"), Arrays.copyOf(new byte[] {2, 3}, 512), 1);
    dataDirectory = movedDirectory;

    assertThat(inspectDamage(root, root.resolve("unit"))).hasSize(1);
  }

  private void assertInspectionFindsRollback(boolean moved) throws IOException {
    dataDirectory = root.resolve("inspected");
    Path unitParent = Files.createDirectory(root.resolve("unit"));
    // Format version 2 and 3 replicas, with every other field 0.
    byte[] metadata = Arrays.copyOf(new byte[] {2, 3}, 512);
    startAndWrite(root, metadata, 1);
    Path segment = dataDirectory.resolve(FileKind.LOG.getName(1));
    byte[] content = Files.readAllBytes(segment);
    startAndWrite(unitParent, metadata, 1);
    assertThat(inspectDamage(root, unitParent)).isEmpty();
    Files.write(segment, content);
    SyncedTailFile.deleteFile(LocalFileSystem.open(dataDirectory));
    if (moved) {
      dataDirectory = Files.move(dataDirectory, root.resolve("moved"));
    }

    assertThat(inspectDamage(root)).isEmpty();
    assertThat(inspectDamage(root, unitParent))
        .singleElement()
        .asString()
        .contains("the log ends here");
    assertThat(inspectDamage(unitParent, root)).isEqualTo(inspectDamage(root, unitParent));
  }

  @Test
  void offlineCommandOfRootReadsTheDirectoryOfTheDataOwner() throws IOException {
    Path identity = dataDirectory.resolve(FileKind.IDENTITY.getName());
    try {
      Files.setAttribute(identity, "unix:uid", 1);
    } catch (FileSystemException e) {
      Assumptions.abort("this process cannot change a file's owner: " + e.getMessage());
    }
    Files.setAttribute(runtimeDirectory, "unix:uid", 1);
    Path ownerDirectory =
        Files.move(
            runtimeDirectory,
            runtimeDirectory.resolveSibling("sunlog-" + Files.getOwner(identity).getName()));

    assertThat(
            RuntimeDirectory.openExistingDirectories(
                List.of(root), LocalFileSystem.open(dataDirectory)))
        .extracting(directory -> directory.getPath(""))
        .containsExactly(ownerDirectory.toString());
  }

  private List<String> inspectDamage(Path... runtimeParents) throws IOException {
    try (DirectoryInspector inspector =
        DirectoryInspector.open(
            LocalFileSystem.openForReading(dataDirectory), List.of(runtimeParents))) {
      return inspector.getReport().damage();
    }
  }

  @Test
  void systemdUnitSetsTheDirectoryThatOfflineCommandsRead() throws IOException {
    assertThat(Files.readAllLines(Path.of("../deploy/systemd/sunlog.service")))
        .contains(
            "Environment=" + RuntimeDirectory.VARIABLE_NAME + "=" + RuntimeDirectory.UNIT_PARENT);
  }

  @Test
  void reportsLossOfTheLastWriteOnce() throws IOException {
    loseLastWrite();

    assertThat(startAndWrite(1)).contains(runtimeDirectory.toString(), "had reached offset");
    assertThat(startAndWrite(0)).isNull();
  }

  @Test
  void doesNotApplyToAnotherDirectoryWithTheSamePathAndOwner() throws IOException {
    Path earlier = Files.move(dataDirectory, root.resolve("earlier"));
    assertThat(startAndWrite(10)).isNull();

    Files.move(dataDirectory, root.resolve("later"));
    Files.move(earlier, dataDirectory);

    assertThat(startAndWrite(0)).isNull();
  }

  @Test
  void corruptMarkProvesNothing() throws IOException {
    Files.writeString(listMarks().getFirst(), "x".repeat(100));

    assertThat(startAndWrite(1)).isNull();
    loseLastWrite();
    assertThat(startAndWrite(0)).isNotNull();
  }

  @Test
  void deletesOnlyOldMarksOfAbsentDirectories() throws IOException {
    Path mark = listMarks().getFirst();
    Files.setLastModifiedTime(mark, FileTime.fromMillis(1000));
    createMarksOfAbsentDirectories();

    RuntimeDirectory.openUnder(root);

    assertThat(listMarks()).hasSize(RuntimeDirectory.RETAINED_MARK_COUNT + 1).contains(mark);
  }

  @Test
  void oldTruncatedMarkExposesARollbackAfterTheCleanup() throws IOException {
    loseLastWrite();
    Path mark = listMarks().getFirst();
    // A failed write truncates the mark to this length.
    Files.write(mark, Arrays.copyOf(Files.readAllBytes(mark), ExternalMark.RECORD_BYTES));
    Files.setLastModifiedTime(mark, FileTime.fromMillis(1000));
    createMarksOfAbsentDirectories();

    assertThat(startAndWrite(0)).isNotNull();
  }

  @ParameterizedTest
  @ValueSource(strings = {LatestMarkFile.NAME_PREFIX, LatestMarkFile.ADDRESS_NAME_PREFIX})
  void deletesOnlyOldLatestMarkFilesOfAbsentDirectories(String prefix) throws IOException {
    Path usedFile = listFiles(prefix).getFirst();
    Files.setLastModifiedTime(usedFile, FileTime.fromMillis(1000));
    for (int number = 0; number < RuntimeDirectory.RETAINED_MARK_COUNT + 10; number++) {
      LatestMarkFile.listFiles(
              LocalFileSystem.open(runtimeDirectory),
              new StorageIdentity("local", "tokyo-1"),
              root.resolve("absent-" + number).toString(),
              "127.0.0.1:" + number)
          .forEach(file -> file.writeMarkName("mark-0"));
    }

    RuntimeDirectory.openUnder(root);

    assertThat(listFiles(prefix))
        .hasSize(RuntimeDirectory.RETAINED_MARK_COUNT + 1)
        .contains(usedFile);
  }

  @Test
  void refusesDirectoryThatOtherUsersCanWrite() throws IOException {
    Files.setPosixFilePermissions(runtimeDirectory, PosixFilePermissions.fromString("rwxrwxrwx"));

    assertThatIOException()
        .isThrownBy(() -> RuntimeDirectory.openUnder(root))
        .withMessageContaining("mode 0700");
  }

  private void createMarksOfAbsentDirectories() throws IOException {
    for (int number = 0; number < 2 * RuntimeDirectory.RETAINED_MARK_COUNT; number++) {
      Files.writeString(
          runtimeDirectory.resolve(ExternalMark.NAME_PREFIX + number),
          "x".repeat(ExternalMark.RECORD_BYTES) + root.resolve("absent-" + number));
    }
  }

  private void loseLastWrite() throws IOException {
    Path segment = dataDirectory.resolve(FileKind.LOG.getName(1));
    byte[] content = Files.readAllBytes(segment);
    startAndWrite(1);
    Files.write(segment, content);
    SyncedTailFile.deleteFile(LocalFileSystem.open(dataDirectory));
  }

  /** Returns the damage that the start has found. */
  private @Nullable String startAndWrite(int writeCount) throws IOException {
    return startAndWrite(root, new byte[] {1}, writeCount);
  }

  private @Nullable String startAndWrite(Path runtimeParent, byte[] metadata, int writeCount)
      throws IOException {
    FileSystem data = LocalFileSystem.open(dataDirectory);
    try (Storage storage =
        Storage.open(
            omitsBirthTimes ? DirectoryInspector.omitBirthTimes(data) : data,
            RuntimeDirectory.openUnder(runtimeParent),
            "127.0.0.1:7000",
            new StorageIdentity("local", "tokyo-1"),
            StorageOptions.DEFAULT,
            _ -> {})) {
      for (int sequence = 1; sequence <= writeCount; sequence++) {
        DiskRequest write =
            new DiskRequest.Write(
                sequence, metadata, null, DiskRequest.Write.NO_TRUNCATION, List.of());
        storage.execute(DiskRequest.Queue.LOG, List.of(write), _ -> {});
      }
      return storage.getRecoveredState().damage();
    }
  }

  private List<Path> listMarks() throws IOException {
    return listFiles(ExternalMark.NAME_PREFIX);
  }

  private List<Path> listFiles(String prefix) throws IOException {
    try (Stream<Path> paths = Files.list(runtimeDirectory)) {
      return paths.filter(path -> path.toFile().getName().startsWith(prefix)).toList();
    }
  }
}
