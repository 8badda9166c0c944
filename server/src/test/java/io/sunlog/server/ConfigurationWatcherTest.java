package io.sunlog.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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
    Path probe = directory.resolve("probe");
    do {
      Files.writeString(probe, "a");
    } while (Files.getLastModifiedTime(probe).toMillis() <= targetMillis);

    Files.createSymbolicLink(directory.resolve("current"), Path.of("v1"));

    assertThat(ConfigurationWatcher.readModifiedMillis(file)).isGreaterThan(targetMillis);
  }
}
