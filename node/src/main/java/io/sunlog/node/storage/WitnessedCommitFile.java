package io.sunlog.node.storage;

import io.sunlog.core.model.disk.WitnessedCommit;
import io.sunlog.core.model.log.LogPosition;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * Stores a {@link WitnessedCommit} while the log's writes are slow. Writes alternate between two
 * slots, so a power loss keeps the last durable one.
 *
 * <p>The file has no header, and its slots start at the offsets 0 and 4,096. Each is a record with
 * its write's number, the epoch's term, and the position's term and index (8 bytes each).
 */
final class WitnessedCommitFile extends RecordFile {
  private static final String NAME = "witnessed-commit";
  private static final int SLOT_COUNT = 2;
  private static final int SLOT_BYTES = 4 << 10;
  private static final int RECORD_BYTES = Records.HEADER_BYTES + 4 * Long.BYTES;

  private long lastWriteNumber;
  private WitnessedCommit recovered = WitnessedCommit.NONE;

  WitnessedCommitFile(FileSystem fileSystem) {
    super(fileSystem, NAME, RECORD_BYTES);
    for (int slot = 0; slot < SLOT_COUNT; slot++) {
      ByteBuffer body = readBody(fileSystem, NAME, slot * SLOT_BYTES, RECORD_BYTES);
      long writeNumber = body == null ? 0 : body.getLong();
      if (body != null && writeNumber > lastWriteNumber) {
        lastWriteNumber = writeNumber;
        recovered =
            new WitnessedCommit(body.getLong(), new LogPosition(body.getLong(), body.getLong()));
      }
    }
  }

  /**
   * Returns the newest record, which a kill can have left in the page cache, once it is durable.
   */
  static WitnessedCommit recoverCommit(FileSystem fileSystem) throws IOException {
    try (WitnessedCommitFile file = new WitnessedCommitFile(fileSystem)) {
      if (file.lastWriteNumber > 0) {
        file.writeSlot(file.recovered);
      }
      return file.recovered;
    }
  }

  /** A new log may belong to a cluster that uses the same terms again. */
  static void deleteFile(FileSystem fileSystem, List<String> names) throws IOException {
    if (names.contains(NAME)) {
      fileSystem.deleteFile(NAME);
    }
  }

  /** Makes the file's name durable, unless this start has done so. */
  void createFile() throws IOException {
    if (!isOpen()) {
      var _ = openFile();
      fileSystem.syncDirectory();
    }
  }

  void writeCommit(WitnessedCommit commit) throws IOException {
    createFile();
    lastWriteNumber++;
    writeSlot(commit);
  }

  private void writeSlot(WitnessedCommit commit) throws IOException {
    beginRecord()
        .putLong(lastWriteNumber)
        .putLong(commit.epochTerm())
        .putLong(commit.position().term())
        .putLong(commit.position().index());
    writeRecord(lastWriteNumber % SLOT_COUNT * SLOT_BYTES);
    openFile().sync();
  }
}
