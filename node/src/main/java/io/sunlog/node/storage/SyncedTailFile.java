package io.sunlog.node.storage;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import org.jspecify.annotations.Nullable;

/**
 * Stores the end of the log after each fsync, so that the loss of the last frames is damage also
 * after a kill and a reboot. The one record is overwritten without an fsync. It never names an
 * unsynced frame, and its loss or corruption is no damage.
 */
final class SyncedTailFile implements Closeable {
  private static final String NAME = "synced-tail";
  private static final int RECORD_BYTES = Records.HEADER_BYTES + 2 * Long.BYTES;

  private final FileSystem fileSystem;
  private final ByteBuffer record = ByteBuffer.allocate(RECORD_BYTES);
  private FileSystem.@Nullable File file;

  SyncedTailFile(FileSystem fileSystem) {
    this.fileSystem = fileSystem;
  }

  /** Reports damage to {@code log} if it ends before the stored tail. */
  static void verifyLog(FileSystem fileSystem, LogRecovery log) {
    try (FileSystem.File existing = fileSystem.openFile(NAME)) {
      ByteBuffer body = Records.readRecord(Records.readRange(existing, 0, RECORD_BYTES));
      if (body != null && body.remaining() == 2 * Long.BYTES) {
        log.requireTail(new LogWriter.Tail(body.getLong(), body.getLong()), NAME);
      }
    } catch (IOException _) {
      // A missing or unreadable file proves nothing.
    }
  }

  /** A repair can shorten the log. The caller syncs the directory before that. */
  static void deleteFile(FileSystem fileSystem) throws IOException {
    fileSystem.deleteFile(NAME);
  }

  void recordTail(LogWriter.Tail tail) throws IOException {
    if (file == null) {
      try {
        file = fileSystem.openFile(NAME);
      } catch (NoSuchFileException _) {
        file = fileSystem.createFile(NAME);
      }
    }
    int start = Records.beginRecord(record.clear());
    Records.endRecord(record.putLong(tail.segment()).putLong(tail.offset()), start);
    file.write(record.flip(), 0);
  }

  @Override
  public void close() throws IOException {
    if (file != null) {
      file.close();
    }
  }
}
