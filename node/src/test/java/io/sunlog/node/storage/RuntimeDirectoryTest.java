package io.sunlog.node.storage;

import static io.sunlog.node.storage.RuntimeDirectory.MAX_WATERMARK_COUNT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RuntimeDirectoryTest {
  @TempDir Path parent;

  @Test
  void deletesOnlyTheOldestWatermarks() throws IOException {
    FileSystem directory = RuntimeDirectory.openUnder(parent);
    Files.setLastModifiedTime(
        Files.createFile(Path.of(directory.getPath("other"))), FileTime.fromMillis(0));
    for (int number = 0; number < MAX_WATERMARK_COUNT + 2; number++) {
      Path file = Path.of(directory.getPath("watermark-" + number));
      Files.setLastModifiedTime(Files.createFile(file), FileTime.fromMillis(1000L * number));
    }

    assertThat(RuntimeDirectory.openUnder(parent).listFiles())
        .hasSize(MAX_WATERMARK_COUNT + 1)
        .contains("other")
        .doesNotContain("watermark-0", "watermark-1");
  }

  @Test
  void refusesDirectoryThatOtherUsersCanWrite() throws IOException {
    Path directory = Path.of(RuntimeDirectory.openUnder(parent).getPath(""));
    Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwxrwxrwx"));

    assertThatIOException()
        .isThrownBy(() -> RuntimeDirectory.openUnder(parent))
        .withMessageContaining("mode 0700");
  }

  @Test
  void missingParentIsAnErrorThatNamesTheRemedy() {
    Path unmounted = parent.resolve("unmounted");

    assertThatIOException()
        .isThrownBy(() -> RuntimeDirectory.openUnder(unmounted))
        .withMessageContainingAll(unmounted.toString(), "set SUNLOG_RUNTIME_DIRECTORY");
    assertThat(unmounted).doesNotExist();
  }

  @Test
  void offlineCommandReadsEveryParentThatExists() throws IOException {
    Path other = Files.createDirectory(parent.resolve("other"));
    List<String> expectedPaths =
        List.of(
            RuntimeDirectory.openUnder(parent).getPath(""),
            RuntimeDirectory.openUnder(other).getPath(""));

    assertThat(
            RuntimeDirectory.openReadableDirectories(
                List.of(parent, parent.resolve("absent"), other)))
        .extracting(directory -> directory.getPath(""))
        .isEqualTo(expectedPaths);
  }

  @Test
  void systemdUnitSetsTheDirectoryThatOfflineCommandsRead() throws IOException {
    assertThat(Files.readAllLines(Path.of("../deploy/systemd/sunlog.service")))
        .contains(
            "Environment=" + RuntimeDirectory.VARIABLE_NAME + "=" + RuntimeDirectory.UNIT_PARENT);
  }
}
