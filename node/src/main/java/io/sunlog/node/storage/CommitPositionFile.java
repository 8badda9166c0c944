package io.sunlog.node.storage;

import io.sunlog.core.model.log.IdleLogTime;
import io.sunlog.core.model.log.LogPosition;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;

/**
 * Stores the last position that the replica knew as committed, because a recovery may move the
 * entries after it. A second record has the {@link IdleLogTime}. Both are overwritten without an
 * fsync. They only improve on the log and its metadata, so their loss or corruption is no damage.
 *
 * <p>The first record is a term and an index. The second is the log's last term and index, and a
 * log time. Each number has 8 bytes, and the file has no header.
 */
final class CommitPositionFile extends RecordFile {
  private static final String NAME = "commit-position";
  private static final int RECORD_BYTES = Records.HEADER_BYTES + 2 * Long.BYTES;
  private static final int TIME_RECORD_BYTES = RECORD_BYTES + Long.BYTES;

  private volatile LogPosition writtenPosition = LogPosition.ORIGIN;
  private LogPosition syncedPosition = LogPosition.ORIGIN;

  CommitPositionFile(FileSystem fileSystem) {
    super(fileSystem, NAME, TIME_RECORD_BYTES);
  }

  /** Returns the origin if the file is missing, corrupt or unreadable. */
  static LogPosition readPosition(FileSystem fileSystem) {
    ByteBuffer body = readBody(fileSystem, NAME, 0, RECORD_BYTES);
    return body == null ? LogPosition.ORIGIN : new LogPosition(body.getLong(), body.getLong());
  }

  /** Returns the stored log time of a log that ends at {@code lastPosition}, or 0. */
  static long readLogTimeMillis(FileSystem fileSystem, LogPosition lastPosition) {
    ByteBuffer body = readBody(fileSystem, NAME, RECORD_BYTES, TIME_RECORD_BYTES);
    return body != null && lastPosition.equals(new LogPosition(body.getLong(), body.getLong()))
        ? body.getLong()
        : 0;
  }

  static void deleteFile(FileSystem fileSystem) throws IOException {
    fileSystem.deleteFile(NAME);
  }

  /** One thread calls this. */
  void writePosition(LogPosition position) throws IOException {
    beginRecord().putLong(position.term()).putLong(position.index());
    writeRecord(0);
    writtenPosition = position;
  }

  /** The thread of {@link #writePosition} calls this. */
  void writeLogTime(IdleLogTime time) throws IOException {
    LogPosition position = time.lastPosition();
    // A start continues from the last entry's time, which must not replace a later one.
    if (time.logTimeMillis() > readLogTimeMillis(fileSystem, position)) {
      beginRecord()
          .putLong(position.term())
          .putLong(position.index())
          .putLong(time.logTimeMillis());
      writeRecord(RECORD_BYTES);
    }
  }

  /** Another thread may call this, so that no {@link #writePosition} waits for an fsync. */
  void syncPosition() throws IOException {
    LogPosition position = writtenPosition;
    if (position.equals(syncedPosition)) {
      return;
    }
    try (FileSystem.File written = fileSystem.openFile(NAME)) {
      written.sync();
    } catch (NoSuchFileException _) {
      // The next start creates the file again.
    }
    if (syncedPosition.equals(LogPosition.ORIGIN)) {
      fileSystem.syncDirectory();
    }
    syncedPosition = position;
  }
}
