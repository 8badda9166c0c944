package io.sunlog.node.storage;

import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * Stores the end of the log after each fsync, so that the loss of the last frames is damage also
 * after a kill and a reboot. The one record is overwritten without an fsync. It never names an
 * unsynced frame, and its loss or corruption is no damage.
 *
 * <p>The record is a segment's number and an offset. The file has no header.
 */
final class SyncedTailFile extends RecordFile {
  private static final String NAME = "synced-tail";
  private static final int RECORD_BYTES = Records.HEADER_BYTES + 2 * Long.BYTES;

  SyncedTailFile(FileSystem fileSystem) {
    super(fileSystem, NAME, RECORD_BYTES);
  }

  /** Reports damage to {@code log} if it ends before the stored tail. */
  static void verifyLog(FileSystem fileSystem, LogRecovery log) {
    ByteBuffer body = readBody(fileSystem, NAME, 0, RECORD_BYTES);
    if (body != null) {
      log.requireTail(new LogWriter.Tail(body.getLong(), body.getLong()), NAME);
    }
  }

  /** A repair can shorten the log. The caller syncs the directory before that. */
  static void deleteFile(FileSystem fileSystem) throws IOException {
    fileSystem.deleteFile(NAME);
  }

  void recordTail(LogWriter.Tail tail) throws IOException {
    beginRecord().putLong(tail.segment()).putLong(tail.offset());
    writeRecord(0);
  }
}
