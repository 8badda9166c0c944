package io.sunlog.node.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.sunlog.core.model.log.LogPosition;
import io.sunlog.node.storage.FileSystem.FileId;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.UUID;

/**
 * Reads what 30b2e9ac kept instead of an {@link ExternalWatermark}. It is named after the {@link
 * FileId} of {@code identity}, which the upgrade replaces. Its record starts with the log's last
 * segment and offset, and the last entry's term and index (8 bytes each).
 */
final class LegacyMark {
  private static final int MAX_IDENTITY_VERSION = 3;
  private static final int RECORD_BYTES = 4096;
  private static final int FIELD_BYTES = 4 * Long.BYTES;

  /** A copy of the fields, which precedes a digest of 16 bytes, survives a torn record. */
  private static final int FIELD_COPY_OFFSET =
      RECORD_BYTES - 16 - Records.HEADER_BYTES - FIELD_BYTES;

  /** A data directory had such a file if the file system gave a new identity file the old id. */
  private static final String NUMBER_PREFIX = "mark-number-";

  private LegacyMark() {}

  /** Reports damage to {@code log} if its directory is behind its mark, or that is corrupt. */
  static void verifyLog(
      FileSystem runtimeDirectory,
      FileSystem dataDirectory,
      StorageIdentity identity,
      LogRecovery log)
      throws IOException {
    if (!dataDirectory.listFiles().contains(FileKind.IDENTITY.getName())
        || DirectoryRecords.readIdentityVersion(dataDirectory) > MAX_IDENTITY_VERSION) {
      return;
    }
    String name = computeName(dataDirectory, identity);
    String path = runtimeDirectory.getPath(name);
    ByteBuffer body;
    try (FileSystem.File file = runtimeDirectory.openFile(name)) {
      body = Records.readRecord(Records.readRange(file, 0, RECORD_BYTES));
      if (body == null) {
        body = Records.readRecord(Records.readRange(file, FIELD_COPY_OFFSET, RECORD_BYTES));
      }
    } catch (NoSuchFileException _) {
      return;
    }
    if (body == null || body.remaining() < FIELD_BYTES) {
      log.reportRollback(path, "nothing, because it is corrupt");
      return;
    }
    log.requireTail(new LogWriter.Tail(body.getLong(), body.getLong()), path);
    LogPosition position = new LogPosition(body.getLong(), body.getLong());
    if (position.isAfter(log.getHighestPosition())) {
      log.reportRollback(
          path, "it had reached index %d of term %d".formatted(position.index(), position.term()));
    }
  }

  private static String computeName(FileSystem dataDirectory, StorageIdentity identity)
      throws IOException {
    FileId id = dataDirectory.getFileId(FileKind.IDENTITY.getName());
    String key =
        String.join(
            "\0",
            identity.clusterId(),
            identity.replicaId(),
            Long.toString(id.inode()),
            id.birthTimeNanos() == FileId.UNKNOWN_BIRTH_TIME
                ? dataDirectory.getPath("")
                : Long.toString(id.birthTimeNanos()));
    long number =
        dataDirectory.listFiles().stream()
            .filter(name -> name.matches(NUMBER_PREFIX + "[0-9]{1,18}"))
            .mapToLong(name -> Long.parseLong(name.substring(NUMBER_PREFIX.length())))
            .max()
            .orElse(0);
    return "mark-"
        + UUID.nameUUIDFromBytes((number > 0 ? key + "\0" + number : key).getBytes(UTF_8));
  }
}
