package io.sunlog.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

class ConfigurationWatcherTest {
  @TempDir private Path dataDirectory;

  @Test
  void preservedModificationTimeDoesNotDateAnEdit(@TempDir Path directory) throws IOException {
    Path file = Files.writeString(directory.resolve("sunlog.yaml"), "a");
    long writeMillis = Files.getLastModifiedTime(file).toMillis();

    Files.setLastModifiedTime(file, FileTime.fromMillis(1000));

    assertThat(readModifiedMillis(file)).isGreaterThanOrEqualTo(writeMillis);
  }

  @Test
  void newSymbolicLinkToAnOlderFileIsAnEdit(@TempDir Path directory) throws IOException {
    Path file = Files.createSymbolicLink(directory.resolve("sunlog.yaml"), Path.of("current/a"));
    Path target =
        Files.writeString(Files.createDirectory(directory.resolve("v1")).resolve("a"), "a");
    long targetMillis = readModifiedMillis(target);
    waitUntilFileTimeExceeds(directory, targetMillis);

    Files.createSymbolicLink(directory.resolve("current"), Path.of("v1"));

    assertThat(readModifiedMillis(file)).isGreaterThan(targetMillis);
  }

  @Test
  void renamedParentDirectoryIsAnEditButANewSiblingIsNot(@TempDir Path directory)
      throws IOException {
    Path staged = Files.createDirectory(directory.resolve("config.new"));
    Path file = Files.writeString(staged.resolve("a"), "a");
    long writeMillis = readModifiedMillis(file);
    waitUntilFileTimeExceeds(directory, writeMillis);
    Files.writeString(staged.resolve("b"), "b");
    assertThat(readModifiedMillis(file)).isEqualTo(writeMillis);

    Path renamed = Files.move(staged, directory.resolve("config"));

    assertThat(readModifiedMillis(renamed.resolve("a"))).isGreaterThan(writeMillis);
  }

  @Test
  void renamedParentDirectoryThatThenGetsAFileIsAnEdit(@TempDir Path directory) throws IOException {
    readAndRemoveConfiguration(directory);
    assertRenameBeforeNewFileIsAnEdit(directory);
  }

  @Test
  @ExpectedToFail(value = "WRONG-62", withExceptions = AssertionError.class)
  void renameToAnUnrecordedPathThatThenGetsAFileIsAnEdit(@TempDir Path directory)
      throws IOException {
    assertRenameBeforeNewFileIsAnEdit(directory);
  }

  @Test
  void newFileDoesNotDateAnEarlierRename(@TempDir Path directory) throws IOException {
    assertNewFilesDoNotDateRename(directory, "config/b");
  }

  /** A rename just before the two new files would leave the same inodes and timestamps. */
  @Test
  @ExpectedToFail(value = "WRONG-62", withExceptions = AssertionError.class)
  void newFilesInADirectoryAndItsParentDoNotDateAnEarlierRename(@TempDir Path directory)
      throws IOException {
    assertNewFilesDoNotDateRename(directory, "b", "config/b");
  }

  @Test
  void directoryThatIsRenamedAwayAndBackIsAnEdit(@TempDir Path directory) throws IOException {
    long writeMillis = readAndRemoveConfiguration(directory);
    waitUntilFileTimeExceeds(directory, writeMillis);

    Path renamed = Files.move(directory.resolve("config.old"), directory.resolve("config"));
    alignParentModificationTime(renamed);

    assertThat(readModifiedMillis(renamed.resolve("a"))).isGreaterThan(writeMillis);
  }

  @Test
  @ExpectedToFail(value = "WRONG-71", withExceptions = AssertionError.class)
  void directoryThatIsRenamedBackBeforeItsParentGetsAFileIsAnEdit(@TempDir Path directory)
      throws IOException {
    long writeMillis = readAndRemoveConfiguration(directory);
    waitUntilFileTimeExceeds(dataDirectory, writeMillis);
    Path renamed = Files.move(directory.resolve("config.old"), directory.resolve("config"));
    long renameMillis = Files.getLastModifiedTime(directory).toMillis();
    long maxRenameMillis = renameMillis + 2 * DirectoryRenames.RENAME_TOLERANCE_MILLIS;
    waitUntilFileTimeExceeds(dataDirectory, maxRenameMillis);

    Files.writeString(directory.resolve("b"), "b");

    assertThat(readModifiedMillis(renamed.resolve("a"))).isGreaterThan(writeMillis);
  }

  /** The inodes and the order of the timestamps are those of the test above. */
  @Test
  void chmodOfADirectoryBeforeItsParentGetsAFileIsNoEdit(@TempDir Path directory)
      throws IOException {
    Path parent = Files.createDirectory(directory.resolve("config"));
    Path file = Files.writeString(parent.resolve("a"), "a");
    long writeMillis = readModifiedMillis(file);
    waitUntilFileTimeExceeds(dataDirectory, writeMillis);
    Files.setPosixFilePermissions(parent, PosixFilePermissions.fromString("rwx------"));
    long chmodMillis = ((FileTime) Files.getAttribute(parent, "unix:ctime")).toMillis();
    waitUntilFileTimeExceeds(dataDirectory, chmodMillis + DirectoryRenames.RENAME_TOLERANCE_MILLIS);

    Files.writeString(directory.resolve("b"), "b");

    assertThat(readModifiedMillis(file)).isEqualTo(writeMillis);
  }

  /** Opening a FIFO for writing blocks until it has a reader, as on a stalled disk. */
  @Test
  void blockedWriteOfDirectoryRecordsDoesNotBlockReads(@TempDir Path directory) throws Exception {
    Path fifo = dataDirectory.resolve(DirectoryRenames.FILE_NAME + ".tmp");
    assertThat(new ProcessBuilder("mkfifo", fifo.toString()).start().waitFor()).isZero();
    DirectoryRenames renames = new DirectoryRenames(dataDirectory);

    assertTimeoutPreemptively(
        Duration.ofSeconds(20),
        () -> {
          for (String name : List.of("v1", "v2", "v3")) {
            Path parent = Files.createDirectory(directory.resolve(name));
            Path file = Files.writeString(parent.resolve("a"), "a");
            assertThat(ConfigurationWatcher.readModifiedMillis(file, renames)).isPositive();
          }
          assertThat(Files.readString(fifo)).contains(directory.getFileName().toString());
          renames.stopSaving();
        });
  }

  @Test
  void corruptDirectoryRecordsAreIgnored(@TempDir Path directory) throws IOException {
    Path file = Files.writeString(directory.resolve("a"), "a");
    long writeMillis = readModifiedMillis(file);

    Files.writeString(dataDirectory.resolve(DirectoryRenames.FILE_NAME), directory + "=1 x\n\\u1");

    assertThat(readModifiedMillis(file)).isEqualTo(writeMillis);
  }

  private long readAndRemoveConfiguration(Path directory) throws IOException {
    Path original = Files.createDirectory(directory.resolve("config"));
    long writeMillis = readModifiedMillis(Files.writeString(original.resolve("a"), "old"));
    Files.move(original, directory.resolve("config.old"));
    return writeMillis;
  }

  private void assertNewFilesDoNotDateRename(Path directory, String... names) throws IOException {
    readAndRemoveConfiguration(directory);
    Path staged = Files.createDirectory(directory.resolve("config.new"));
    Files.writeString(staged.resolve("a"), "a");
    Path renamed = Files.move(staged, directory.resolve("config"));
    long renameMillis = Files.getLastModifiedTime(directory).toMillis();
    waitUntilFileTimeExceeds(dataDirectory, renameMillis);

    for (String name : names) {
      Files.writeString(directory.resolve(name), "b");
    }

    assertThat(readModifiedMillis(renamed.resolve("a"))).isEqualTo(renameMillis);
  }

  private void assertRenameBeforeNewFileIsAnEdit(Path directory) throws IOException {
    Path staged = Files.createDirectory(directory.resolve("config.new"));
    long writeMillis =
        Files.getLastModifiedTime(Files.writeString(staged.resolve("a"), "a")).toMillis();
    waitUntilFileTimeExceeds(directory, writeMillis);

    Path renamed = Files.move(staged, directory.resolve("config"));
    Files.writeString(renamed.resolve("b"), "b");

    long editMillis = readModifiedMillis(renamed.resolve("a"));
    assertThat(editMillis).isGreaterThan(writeMillis);
    assertThat(readModifiedMillis(renamed.resolve("a"))).isEqualTo(editMillis);
  }

  @Test
  void chmodOfAParentDirectoryIsNoEdit(@TempDir Path directory) throws IOException {
    Path parent = Files.createDirectory(directory.resolve("config"));
    Path file = Files.writeString(parent.resolve("a"), "a");
    long writeMillis = readModifiedMillis(file);
    waitUntilFileTimeExceeds(directory, writeMillis);
    waitUntilFileTimeExceeds(
        directory,
        Files.getLastModifiedTime(directory).toMillis() + DirectoryRenames.RENAME_TOLERANCE_MILLIS);

    Files.setPosixFilePermissions(parent, PosixFilePermissions.fromString("rwx------"));

    assertThat(readModifiedMillis(file)).isEqualTo(writeMillis);
  }

  @Test
  @ExpectedToFail(value = "WRONG-62", withExceptions = AssertionError.class)
  void chmodAtTheTimeOfAChangeOfItsParentIsNoEdit(@TempDir Path directory) throws IOException {
    Path parent = Files.createDirectory(directory.resolve("config"));
    Path file = Files.writeString(parent.resolve("a"), "a");
    long writeMillis = readModifiedMillis(file);
    waitUntilFileTimeExceeds(directory, writeMillis);

    Files.setPosixFilePermissions(parent, PosixFilePermissions.fromString("rwx------"));
    alignParentModificationTime(parent);

    assertThat(readModifiedMillis(file)).isEqualTo(writeMillis);
  }

  /** Sets the parent's modification time to the status change time of {@code directory}. */
  private static void alignParentModificationTime(Path directory) throws IOException {
    var changeTime = (FileTime) Files.getAttribute(directory, "unix:ctime");
    Files.setLastModifiedTime(directory.getParent(), changeTime);
  }

  @Test
  void pollOfUnchangedContentsBoundsTheTimeOfTheNextEdit(@TempDir Path directory)
      throws IOException {
    Path file = Files.writeString(directory.resolve("a"), "a");
    var watch = new ConfigurationWatcher.Watch("the settings", List.of(file), () -> false);
    watch.run();
    watch.run();
    assertThat(watch.computeLastUnchangedMillis()).isZero();
    long appliedMillis = System.currentTimeMillis();
    waitUntilFileTimeExceeds(directory, appliedMillis + 100);

    watch.run();

    assertThat(watch.computeLastUnchangedMillis()).isGreaterThan(appliedMillis);
  }

  /** Reads the time as a new process does. */
  private long readModifiedMillis(Path file) throws IOException {
    return ConfigurationWatcher.readModifiedMillis(
        file, new DirectoryRenames(dataDirectory, Runnable::run));
  }

  private static void waitUntilFileTimeExceeds(Path directory, long timeMillis) throws IOException {
    Path probe = directory.resolve("probe");
    do {
      Files.writeString(probe, "a");
    } while (Files.getLastModifiedTime(probe).toMillis() <= timeMillis);
  }
}
