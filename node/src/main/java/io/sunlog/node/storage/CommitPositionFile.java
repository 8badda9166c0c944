package io.sunlog.node.storage;

import io.sunlog.core.log.LogPosition;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import org.jspecify.annotations.Nullable;

/**
 * Stores the last position that the replica knew as committed, because a recovery may discard the
 * entries after it. The file is one record, which is overwritten without an fsync. It only improves
 * on the metadata's commit index, so its loss or corruption is no damage.
 */
final class CommitPositionFile implements Closeable {
  private static final String NAME = "commit-position";
  private static final int RECORD_BYTES = Records.HEADER_BYTES + 2 * Long.BYTES;

  private final FileSystem fileSystem;
  private final ByteBuffer record = ByteBuffer.allocate(RECORD_BYTES);
  private FileSystem.@Nullable File file;
  private volatile LogPosition writtenPosition = LogPosition.ORIGIN;
  private LogPosition syncedPosition = LogPosition.ORIGIN;

  CommitPositionFile(FileSystem fileSystem) {
    this.fileSystem = fileSystem;
  }

  /** Returns the origin if the file is missing, corrupt or unreadable. */
  static LogPosition readPosition(FileSystem fileSystem) {
    try (FileSystem.File existing = fileSystem.openFile(NAME)) {
      ByteBuffer body = Records.readRecord(Records.readRange(existing, 0, RECORD_BYTES));
      return body == null || body.remaining() != 2 * Long.BYTES
          ? LogPosition.ORIGIN
          : new LogPosition(body.getLong(), body.getLong());
    } catch (IOException _) {
      return LogPosition.ORIGIN;
    }
  }

  static void deleteFile(FileSystem fileSystem) throws IOException {
    fileSystem.deleteFile(NAME);
  }

  /** One thread calls this. */
  void writePosition(LogPosition position) throws IOException {
    if (file == null) {
      file = openOrCreateFile();
    }
    int start = Records.beginRecord(record.clear());
    Records.endRecord(record.putLong(position.term()).putLong(position.index()), start);
    file.write(record.flip(), 0);
    writtenPosition = position;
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
