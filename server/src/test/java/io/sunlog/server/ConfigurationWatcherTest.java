package io.sunlog.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

class ConfigurationWatcherTest {
  @Test
  void preservedModificationTimeDoesNotDateAnEdit(@TempDir Path directory) throws IOException {
    Path file = Files.writeString(directory.resolve("sunlog.yaml"), "a");
    long writeMillis = Files.getLastModifiedTime(file).toMillis();

    Files.setLastModifiedTime(file, FileTime.fromMillis(1000));

    assertThat(ConfigurationWatcher.readModifiedMillis(file)).isGreaterThanOrEqualTo(writeMillis);
  }

  @Test
  void newSymbolicLinkToAnOlderFileIsAnEdit(@TempDir Path directory) throws IOException {
    Path file = Files.createSymbolicLink(directory.resolve("sunlog.yaml"), Path.of("current/a"));
    Path target =
        Files.writeString(Files.createDirectory(directory.resolve("v1")).resolve("a"), "a");
    long targetMillis = ConfigurationWatcher.readModifiedMillis(target);
    waitUntilFileTimeExceeds(directory, targetMillis);

    Files.createSymbolicLink(directory.resolve("current"), Path.of("v1"));

    assertThat(ConfigurationWatcher.readModifiedMillis(file)).isGreaterThan(targetMillis);
  }

  @Test
  void renamedParentDirectoryIsAnEditButANewSiblingIsNot(@TempDir Path directory)
      throws IOException {
    Path staged = Files.createDirectory(directory.resolve("config.new"));
    Path file = Files.writeString(staged.resolve("a"), "a");
    long writeMillis = ConfigurationWatcher.readModifiedMillis(file);
    waitUntilFileTimeExceeds(directory, writeMillis);
    Files.writeString(staged.resolve("b"), "b");
    assertThat(ConfigurationWatcher.readModifiedMillis(file)).isEqualTo(writeMillis);

    Path renamed = Files.move(staged, directory.resolve("config"));

    assertThat(ConfigurationWatcher.readModifiedMillis(renamed.resolve("a")))
        .isGreaterThan(writeMillis);
  }

  @Test
  @ExpectedToFail(value = "WRONG-62", withExceptions = AssertionError.class)
  void renamedParentDirectoryThatThenGetsAFileIsAnEdit(@TempDir Path directory) throws IOException {
    Path staged = Files.createDirectory(directory.resolve("config.new"));
    long writeMillis =
        ConfigurationWatcher.readModifiedMillis(Files.writeString(staged.resolve("a"), "a"));
    waitUntilFileTimeExceeds(directory, writeMillis);

    Path renamed = Files.move(staged, directory.resolve("config"));
    Files.writeString(renamed.resolve("b"), "b");

    assertThat(ConfigurationWatcher.readModifiedMillis(renamed.resolve("a")))
        .isGreaterThan(writeMillis);
  }

  @Test
  @ExpectedToFail(value = "WRONG-62", withExceptions = AssertionError.class)
  void chmodOfAParentDirectoryIsNoEdit(@TempDir Path directory) throws IOException {
    Path parent = Files.createDirectory(directory.resolve("config"));
    Path file = Files.writeString(parent.resolve("a"), "a");
    long writeMillis = ConfigurationWatcher.readModifiedMillis(file);
    waitUntilFileTimeExceeds(directory, writeMillis);

    Files.setPosixFilePermissions(parent, PosixFilePermissions.fromString("rwx------"));

    assertThat(ConfigurationWatcher.readModifiedMillis(file)).isEqualTo(writeMillis);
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

  private static void waitUntilFileTimeExceeds(Path directory, long timeMillis) throws IOException {
    Path probe = directory.resolve("probe");
    do {
      Files.writeString(probe, "a");
    } while (Files.getLastModifiedTime(probe).toMillis() <= timeMillis);
  }
}
