package io.sunlog.cli.deployment;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.sunlog.core.model.disk.RecoveredState;
import io.sunlog.node.storage.FileSystem;
import io.sunlog.node.storage.ForwardingFileSystem;
import io.sunlog.node.storage.LocalFileSystem;
import io.sunlog.node.storage.Storage;
import io.sunlog.node.storage.StorageIdentity;
import io.sunlog.node.storage.StorageOptions;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.UUID;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * LOSS-303. The archive has one directory of 30b2e9ac before and after a sale, its mark, and the id
 * that its file {@code identity} had.
 */
class ReleasedMarkTest {
  private static final String MARK_NAME = "mark-abe01b86-d1ad-37cb-a8c7-570a4af2a404";
  private static final String LISTEN_ADDRESS = "/127.0.0.1:7002";
  private static final int RECORD_BYTES = 4096;

  /** The offsets of the two ids in {@code file-ids}. */
  private static final int OWN_ID_OFFSET = 16;

  private static final int SEGMENT_ID_OFFSET = 48;

  /** What made 30b2e9ac distrust a directory that has reached its mark. */
  enum Evidence {
    OUTDATED_FILE,
    TRUNCATED_MARK,
    OTHER_MARK_AT_THE_PATH,
    OTHER_MARK_AT_THE_ADDRESS
  }

  @TempDir Path directory;
  private ByteBuffer fileIds;

  @BeforeEach
  void extractArchive() throws Exception {
    Fixture.extractArchive("released-30b2e9ac-rollback.zip", directory);
    fileIds = ByteBuffer.wrap(Files.readAllBytes(directory.resolve("current/file-ids")));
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

  @Test
  void upgradeAcceptsTheDirectoryThatVotedLast() throws IOException {
    writeLatestFile("latest-mark-", getCurrentPath(), MARK_NAME);
    writeLatestFile("latest-address-mark-", LISTEN_ADDRESS, MARK_NAME);

    assertThat(recoverState("current").copyEvidence()).isNull();
  }

  @ParameterizedTest
  @EnumSource
  void upgradeReportsACopyAtEveryStartIfTheMarkMayOmitWrites(Evidence evidence) throws IOException {
    Path mark = directory.resolve("runtime").resolve(MARK_NAME);
    switch (evidence) {
      case OUTDATED_FILE -> Files.createFile(directory.resolve("current/outdated-mark"));
      case TRUNCATED_MARK ->
          Files.write(mark, Arrays.copyOf(Files.readAllBytes(mark), RECORD_BYTES));
      case OTHER_MARK_AT_THE_PATH -> writeLatestFile("latest-mark-", getCurrentPath(), "mark-2");
      case OTHER_MARK_AT_THE_ADDRESS ->
          writeLatestFile("latest-address-mark-", LISTEN_ADDRESS, "mark-2");
    }

    assertThat(recoverState("current").copyEvidence()).contains("mark");
    assertThat(recoverState("current").copyEvidence()).endsWith("file-ids is missing");
    assertThat(findDamage("current")).isNull();
  }

  private String getCurrentPath() throws IOException {
    return LocalFileSystem.open(directory.resolve("current")).getPath("");
  }

  private void writeLatestFile(String prefix, String location, String markName) throws IOException {
    byte[] body = markName.getBytes(UTF_8);
    CRC32C checksum = new CRC32C();
    checksum.update(body);
    ByteBuffer content = ByteBuffer.allocate(RECORD_BYTES + 1);
    content.putInt(body.length).putInt((int) checksum.getValue()).put(body);
    UUID id = UUID.nameUUIDFromBytes(String.join("\0", "test", "a-2", location).getBytes(UTF_8));
    Files.write(directory.resolve("runtime").resolve(prefix + id), content.array());
  }

  private String findDamage(String name) throws IOException {
    return recoverState(name).damage();
  }

  /** The files have their original ids, as in a volume snapshot. */
  private RecoveredState recoverState(String name) throws IOException {
    JsonNode id = RecordedJson.MAPPER.readTree(directory.resolve("identity-file-id.json").toFile());
    FileSystem volume =
        new ForwardingFileSystem(LocalFileSystem.open(directory.resolve(name))) {
          @Override
          public FileId getFileId(String fileName) throws IOException {
            return switch (fileName) {
              case "identity" ->
                  new FileId(id.get("inode").asLong(), id.get("birth_time_nanos").asLong());
              case "log-0000000000000000001" ->
                  new FileId(
                      fileIds.getLong(SEGMENT_ID_OFFSET),
                      fileIds.getLong(SEGMENT_ID_OFFSET + Long.BYTES));
              default ->
                  new FileId(
                      fileIds.getLong(OWN_ID_OFFSET), fileIds.getLong(OWN_ID_OFFSET + Long.BYTES));
            };
          }
        };
    try (Storage storage =
        Storage.open(
            volume,
            LocalFileSystem.open(directory.resolve("runtime")),
            LISTEN_ADDRESS,
            new StorageIdentity("test", "a-2"),
            StorageOptions.DEFAULT,
            _ -> {})) {
      return storage.getRecoveredState();
    }
  }
}
