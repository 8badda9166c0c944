package io.sunlog.cli.deployment;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.sunlog.node.storage.FileSystem;
import io.sunlog.node.storage.ForwardingFileSystem;
import io.sunlog.node.storage.LocalFileSystem;
import io.sunlog.node.storage.Storage;
import io.sunlog.node.storage.StorageIdentity;
import io.sunlog.node.storage.StorageOptions;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * LOSS-303. The archive has one directory of 30b2e9ac before and after a sale, its mark, and the id
 * that its file {@code identity} had.
 */
class ReleasedMarkTest {
  @TempDir Path directory;

  @BeforeEach
  void extractArchive() throws Exception {
    Fixture.extractArchive("released-30b2e9ac-rollback.zip", directory);
  }

  @Test
  void upgradeDetectsARollbackAtEveryStart() throws IOException {
    assertThat(findDamage("older")).contains("mark-", "it had reached");
    assertThat(findDamage("older")).contains("mark-", "it had reached");
  }

  @Test
  void upgradeAcceptsTheCurrentDirectory() throws IOException {
    assertThat(findDamage("current")).isNull();
  }

  private String findDamage(String name) throws IOException {
    JsonNode id = RecordedJson.MAPPER.readTree(directory.resolve("identity-file-id.json").toFile());
    FileSystem volume =
        new ForwardingFileSystem(LocalFileSystem.open(directory.resolve(name))) {
          @Override
          public FileId getFileId(String fileName) throws IOException {
            return fileName.equals("identity")
                ? new FileId(id.get("inode").asLong(), id.get("birth_time_nanos").asLong())
                : super.getFileId(fileName);
          }
        };
    try (Storage storage =
        Storage.open(
            volume,
            LocalFileSystem.open(directory.resolve("runtime")),
            new StorageIdentity("test", "a-2"),
            StorageOptions.DEFAULT,
            _ -> {})) {
      return storage.getRecoveredState().damage();
    }
  }
}
