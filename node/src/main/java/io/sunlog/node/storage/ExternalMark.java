package io.sunlog.node.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.sunlog.core.disk.LostState;
import io.sunlog.core.log.LogPosition;
import io.sunlog.node.storage.FileSystem.FileId;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the end of the synced log in a {@link RuntimeDirectory}, where a rollback of the data
 * volume does not change it. A missing mark proves nothing, so no failure here stops the replica.
 *
 * <p>The file is named after the {@link FileId} of the data directory's {@code identity}. A volume
 * snapshot keeps that id, and a new directory with the same path and owner has another. The file
 * holds one record with the end of the log, its last position and the metadata, and from {@link
 * #RECORD_BYTES} on the data directory's path.
 */
final class ExternalMark implements Closeable {
  static final String NAME_PREFIX = "mark-";

  /** Has room for the largest metadata. */
  static final int RECORD_BYTES = 4096;

  private static final int FIELD_BYTES = 4 * Long.BYTES;

  /** The tail in a mark that {@link #retireMark} has ended. */
  private static final LogWriter.Tail RETIRED_TAIL = new LogWriter.Tail(Long.MAX_VALUE, 0);

  private static final Logger LOGGER = LoggerFactory.getLogger("io.sunlog.node");

  private final FileSystem dataDirectory;
  private final StorageIdentity identity;
  private final @Nullable FileSystem runtimeDirectory;
  private final @Nullable LatestMarkFile latestMark;
  private final ByteBuffer record = ByteBuffer.allocate(RECORD_BYTES);
  private FileSystem.@Nullable File file;
  private @Nullable LogWriter writer;
  private @Nullable LogPosition earlierPosition;
  private boolean lastWriteFailed;

  /** With a null {@code runtimeDirectory}, no mark is kept. */
  ExternalMark(
      FileSystem dataDirectory, StorageIdentity identity, @Nullable FileSystem runtimeDirectory) {
    this.dataDirectory = dataDirectory;
    this.identity = identity;
    this.runtimeDirectory = runtimeDirectory;
    latestMark =
        runtimeDirectory == null
            ? null
            : new LatestMarkFile(runtimeDirectory, identity, dataDirectory.getPath(""));
  }

  /** See {@link RuntimeDirectory#findHighestPosition}. */
  LogPosition findHighestPosition() {
    return RuntimeDirectory.findHighestPosition(runtimeDirectory, dataDirectory);
  }

  /**
   * Returns the last position in the mark {@code name}, or the origin unless it has {@code
   * dataPath}.
   */
  static LogPosition readPosition(FileSystem runtimeDirectory, String name, String dataPath) {
    byte[] path = dataPath.getBytes(UTF_8);
    try (FileSystem.File mark = runtimeDirectory.openFile(name)) {
      if (Records.readRange(mark, RECORD_BYTES, path.length + 1).equals(ByteBuffer.wrap(path))) {
        ByteBuffer body = Records.readRecord(Records.readRange(mark, 0, RECORD_BYTES));
        if (body != null && body.remaining() >= FIELD_BYTES) {
          body.position(body.position() + 2 * Long.BYTES);
          return new LogPosition(body.getLong(), body.getLong());
        }
      }
    } catch (NoSuchFileException e) {
      // Another replica's start has deleted the mark.
    } catch (IOException e) {
      logFailure(e);
    }
    return LogPosition.ORIGIN;
  }

  /**
   * Reports damage to {@code log} if it has not reached the mark, and then returns the lost state
   * if the mark has it. The identity file must exist.
   */
  @Nullable LostState verifyLog(LogRecovery log) {
    if (runtimeDirectory == null || log.getMetadata() == null) {
      return null;
    }
    try (FileSystem.File existing = runtimeDirectory.openFile(computeName())) {
      ByteBuffer body = Records.readRecord(Records.readRange(existing, 0, RECORD_BYTES));
      if (body != null && body.remaining() >= FIELD_BYTES) {
        LogWriter.Tail tail = new LogWriter.Tail(body.getLong(), body.getLong());
        LogPosition lastPosition = new LogPosition(body.getLong(), body.getLong());
        earlierPosition = lastPosition;
        String path = runtimeDirectory.getPath(computeName());
        if (tail.equals(RETIRED_TAIL)) {
          log.reportRollback(path, "a later start has repaired it");
        } else if (!(log.requireTail(tail, path) && log.requirePosition(lastPosition, path))
            && body.hasRemaining()) {
          return new LostState(Records.readBytes(body, body.remaining()), lastPosition);
        }
      }
    } catch (NoSuchFileException e) {
      // The machine has restarted, or the directory has not run on it.
    } catch (IOException e) {
      logFailure(e);
    }
    return null;
  }

  /**
   * Returns the evidence that the replica has since run with another identity file, whose writes
   * this mark omits, or null. The identity file must exist.
   */
  @Nullable String findReplacementEvidence() throws IOException {
    return latestMark == null ? null : latestMark.compareMarkName(computeName());
  }

  /** Ends the report of {@link #findReplacementEvidence}. */
  void recordAsLatest() throws IOException {
    if (latestMark != null) {
      latestMark.writeMarkName(computeName());
    }
  }

  /**
   * Returns whether the mark belongs to an existing directory with another path. This one is then a
   * volume snapshot that is mounted beside it.
   */
  boolean belongsToOtherDirectory() {
    if (runtimeDirectory == null) {
      return false;
    }
    try {
      String path = RuntimeDirectory.readDataPath(Path.of(runtimeDirectory.getPath(computeName())));
      return !path.equals(dataDirectory.getPath("")) && RuntimeDirectory.hasIdentityFile(path);
    } catch (IOException e) {
      logFailure(e);
      return false;
    }
  }

  /**
   * Puts the mark beyond every state that the directory has had, and returns whether there is one.
   * The caller must then write a new identity file, which starts a new mark. So the repair of a log
   * does not erase the evidence against another volume snapshot.
   */
  boolean retireMark() throws IOException {
    if (earlierPosition == null) {
      return false;
    }
    openMark();
    writeRecord(RETIRED_TAIL, earlierPosition, null);
    close();
    return true;
  }

  /** The first record has no metadata, as that does not yet show what this start has found. */
  void startRecording(LogWriter logWriter) throws IOException {
    openMark();
    writeRecord(logWriter.getTail(), logWriter.getLastPosition(), null);
    writer = logWriter;
  }

  /** Opens or creates the mark of the present identity file. */
  private void openMark() throws IOException {
    if (runtimeDirectory == null) {
      return;
    }
    String name = computeName();
    try {
      file = openOrCreateFile(runtimeDirectory, name);
      byte[] path = dataDirectory.getPath("").getBytes(UTF_8);
      file.write(ByteBuffer.wrap(path), RECORD_BYTES);
      file.truncate((long) RECORD_BYTES + path.length);
      runtimeDirectory.syncDirectory();
    } catch (IOException e) {
      logFailure(e);
      close();
    }
  }

  /**
   * Call this after the fsync of {@code tail}, and before anything reports that as durable. Its own
   * fsync serves a runtime directory on a disk.
   */
  void recordTail(LogWriter.Tail tail) {
    if (writer != null) {
      writeRecord(tail, writer.getLastPosition(), writer.getMetadata());
    }
  }

  /** After an error the earlier record is still a lower bound, and the next call tries again. */
  private void writeRecord(
      LogWriter.Tail tail, LogPosition lastPosition, byte @Nullable [] metadata) {
    if (file == null) {
      return;
    }
    int start = Records.beginRecord(record.clear());
    record.putLong(tail.segment()).putLong(tail.offset());
    record.putLong(lastPosition.term()).putLong(lastPosition.index());
    if (metadata != null && metadata.length <= record.remaining()) {
      record.put(metadata);
    }
    Records.endRecord(record, start);
    try {
      file.write(record.flip(), 0);
      file.sync();
      lastWriteFailed = false;
    } catch (IOException e) {
      if (!lastWriteFailed) {
        logFailure(e);
      }
      lastWriteFailed = true;
    }
  }

  @Override
  public void close() throws IOException {
    FileSystem.File openFile = file;
    file = null;
    if (openFile != null) {
      openFile.close();
    }
  }

  static FileSystem.File openOrCreateFile(FileSystem directory, String name) throws IOException {
    try {
      return directory.openFile(name);
    } catch (NoSuchFileException e) {
      return directory.createFile(name);
    }
  }

  static void logFailure(Exception cause) {
    LOGGER.warn(
        "the runtime directory is unusable, so a rollback of the data volume may go undetected; set"
            + " {} to a private directory on another file system: {}",
        RuntimeDirectory.VARIABLE_NAME,
        cause.toString());
  }

  /** Without a birth time, only the path distinguishes equal inodes of two volumes. */
  private String computeName() throws IOException {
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
    return NAME_PREFIX + UUID.nameUUIDFromBytes(key.getBytes(UTF_8));
  }
}
