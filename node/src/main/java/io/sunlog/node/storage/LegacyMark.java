package io.sunlog.node.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.sunlog.core.model.log.LogPosition;
import io.sunlog.node.storage.FileSystem.FileId;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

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

  /** A data directory has this file after a failed write of its mark. */
  static final String OUTDATED_FILE_NAME = "outdated-mark";

  private LegacyMark() {}

  /** Reports damage to {@code log} if its directory is behind its mark, or that is corrupt. */
  static void verifyLog(
      FileSystem runtimeDirectory,
      FileSystem dataDirectory,
      StorageIdentity identity,
      LogRecovery log)
      throws IOException {
    if (!isLegacyDirectory(dataDirectory)) {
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

  /**
   * Returns the evidence that the mark of {@code dataDirectory} may omit acknowledged writes, or
   * null: a write of it has failed, or another directory has since voted under the same path or
   * {@code listenAddress}.
   */
  static @Nullable String findCopyEvidence(
      FileSystem runtimeDirectory,
      FileSystem dataDirectory,
      StorageIdentity identity,
      @Nullable String listenAddress)
      throws IOException {
    if (!isLegacyDirectory(dataDirectory)) {
      return null;
    }
    if (dataDirectory.listFiles().contains(OUTDATED_FILE_NAME)) {
      return dataDirectory.getPath(OUTDATED_FILE_NAME)
          + " says that a write to the runtime directory has failed";
    }
    String markName = computeName(dataDirectory, identity);
    List<String> names = new ArrayList<>();
    names.add(markName);
    names.add(computeLatestName("latest-mark-", identity, dataDirectory.getPath("")));
    if (listenAddress != null) {
      names.add(computeLatestName("latest-address-mark-", identity, listenAddress));
    }
    for (String name : names) {
      try (FileSystem.File file = runtimeDirectory.openFile(name)) {
        // A failed write removed the path that follows the record.
        if (file.getSize() <= RECORD_BYTES) {
          return runtimeDirectory.getPath(name) + " is incomplete, so it cannot exclude a rollback";
        }
        if (!name.equals(markName)
            && !UTF_8
                .encode(markName)
                .equals(Records.readRecord(Records.readRange(file, 0, RECORD_BYTES)))) {
          return runtimeDirectory.getPath(name)
              + " says that this replica last ran with another identity file";
        }
      } catch (NoSuchFileException _) {
        // The machine has restarted, or the replica has not run on it.
      }
    }
    return null;
  }

  private static boolean isLegacyDirectory(FileSystem dataDirectory) throws IOException {
    return dataDirectory.listFiles().contains(FileKind.IDENTITY.getName())
        && DirectoryRecords.readIdentityVersion(dataDirectory) <= MAX_IDENTITY_VERSION;
  }

  /** The record of this file is the name of the last mark that was used at {@code location}. */
  private static String computeLatestName(
      String prefix, StorageIdentity identity, String location) {
    String key = String.join("\0", identity.clusterId(), identity.replicaId(), location);
    return prefix + UUID.nameUUIDFromBytes(key.getBytes(UTF_8));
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
