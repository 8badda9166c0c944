package io.sunlog.node.storage;

import io.sunlog.core.log.IdleLogTime;
import io.sunlog.core.log.LogPosition;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import org.jspecify.annotations.Nullable;

/**
 * Stores the last position that the replica knew as committed, because a recovery may move the
 * entries after it. A second record has the {@link IdleLogTime}. Both are overwritten without an
 * fsync. They only improve on the log and its metadata, so their loss or corruption is no damage.
 */
final class CommitPositionFile implements Closeable {
  private static final String NAME = "commit-position";
  private static final int RECORD_BYTES = Records.HEADER_BYTES + 2 * Long.BYTES;
  private static final int TIME_RECORD_BYTES = RECORD_BYTES + Long.BYTES;

  private final FileSystem fileSystem;
  private final ByteBuffer record = ByteBuffer.allocate(TIME_RECORD_BYTES);
  private FileSystem.@Nullable File file;
  private volatile LogPosition writtenPosition = LogPosition.ORIGIN;
  private LogPosition syncedPosition = LogPosition.ORIGIN;

  CommitPositionFile(FileSystem fileSystem) {
    this.fileSystem = fileSystem;
  }

  /** Returns the origin if the file is missing, corrupt or unreadable. */
  static LogPosition readPosition(FileSystem fileSystem) {
    ByteBuffer body = readBody(fileSystem, 0, RECORD_BYTES);
    return body == null ? LogPosition.ORIGIN : new LogPosition(body.getLong(), body.getLong());
  }

  /** Returns the stored log time of a log that ends at {@code lastPosition}, or 0. */
  static long readLogTimeMillis(FileSystem fileSystem, LogPosition lastPosition) {
    ByteBuffer body = readBody(fileSystem, RECORD_BYTES, TIME_RECORD_BYTES);
    return body != null && lastPosition.equals(new LogPosition(body.getLong(), body.getLong()))
        ? body.getLong()
        : 0;
  }

  private static @Nullable ByteBuffer readBody(FileSystem fileSystem, int offset, int recordBytes) {
    try (FileSystem.File existing = fileSystem.openFile(NAME)) {
      ByteBuffer body = Records.readRecord(Records.readRange(existing, offset, recordBytes));
      return body != null && body.remaining() == recordBytes - Records.HEADER_BYTES ? body : null;
    } catch (IOException _) {
      return null;
    }
  }

  static void deleteFile(FileSystem fileSystem) throws IOException {
    fileSystem.deleteFile(NAME);
  }

  /** One thread calls this. */
  void writePosition(LogPosition position) throws IOException {
    int start = Records.beginRecord(record.clear());
    Records.endRecord(record.putLong(position.term()).putLong(position.index()), start);
    writeRecord(0);
    writtenPosition = position;
  }

  /** The thread of {@link #writePosition} calls this. */
  void writeLogTime(IdleLogTime time) throws IOException {
    LogPosition position = time.lastPosition();
    // A start continues from the last entry's time, which must not replace a later one.
    if (time.logTimeMillis() > readLogTimeMillis(fileSystem, position)) {
      int start = Records.beginRecord(record.clear());
      record.putLong(position.term()).putLong(position.index()).putLong(time.logTimeMillis());
      Records.endRecord(record, start);
      writeRecord(RECORD_BYTES);
    }
  }

  private void writeRecord(int offset) throws IOException {
    if (file == null) {
      file = openOrCreateFile();
    }
    file.write(record.flip(), offset);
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

  private FileSystem.File openOrCreateFile() throws IOException {
    try {
      return fileSystem.openFile(NAME);
    } catch (NoSuchFileException _) {
      return fileSystem.createFile(NAME);
    }
  }

  @Override
  public void close() throws IOException {
    if (file != null) {
      file.close();
    }
  }
}
