package io.sunlog.node.storage;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Stores the metadata of periodic writes, which would grow an idle log without bound.
 *
 * <p>Writes alternate between two slots, so a power loss keeps the last durable one. A slot holds
 * its write's number, the log's metadata that it replaces, and the new metadata. The file's loss
 * lowers the disk counter like a rollback, which the peers expose.
 */
final class PeriodicMetadataFile extends RecordFile {
  private static final String NAME = "periodic-metadata";
  private static final int SLOT_COUNT = 2;

  /** Has room for two of the largest metadata, and shares no page with the other slot. */
  private static final int SLOT_BYTES = 8 << 10;

  private long lastWriteNumber;

  /** The number of the write that {@link #readMetadata} has returned, or 0. */
  private long newestNumber;

  PeriodicMetadataFile(FileSystem fileSystem) {
    super(fileSystem, NAME, SLOT_BYTES);
  }

  /**
   * Returns the newest metadata that replaces {@code loggedMetadata}, or else that. The result is
   * durable. Call this before the first {@link #writeMetadata}.
   */
  byte[] recoverMetadata(byte[] loggedMetadata) throws IOException {
    byte[] newest = readMetadata(loggedMetadata);
    if (newestNumber > 0) {
      // A kill or a failed fsync can have left that slot in the page cache only.
      writeSlot(newestNumber, loggedMetadata, newest);
    }
    return newest;
  }

  /** Like {@link #recoverMetadata}, but writes nothing. */
  byte[] readMetadata(byte[] loggedMetadata) throws IOException {
    byte[] newest = loggedMetadata;
    newestNumber = 0;
    for (int slot = 0; slot < SLOT_COUNT; slot++) {
      ByteBuffer body = readSlot(slot);
      if (body == null || body.remaining() < Long.BYTES + Integer.BYTES) {
        continue;
      }
      long writeNumber = body.getLong();
      int replacedBytes = body.getInt();
      lastWriteNumber = Math.max(lastWriteNumber, writeNumber);
      if (writeNumber > newestNumber
          && replacedBytes == loggedMetadata.length
          && replacedBytes < body.remaining()
          && Arrays.equals(Records.readBytes(body, replacedBytes), loggedMetadata)) {
        newest = Records.readBytes(body, body.remaining());
        newestNumber = writeNumber;
      }
    }
    return newest;
  }

  /** Makes {@code metadata} durable, for as long as the log's last is {@code loggedMetadata}. */
  void writeMetadata(byte[] loggedMetadata, byte[] metadata) throws IOException {
    writeSlot(++lastWriteNumber, loggedMetadata, metadata);
  }

  /** A new log can write the same metadata as the earlier log of this directory did. */
  static void deleteFile(FileSystem fileSystem) throws IOException {
    fileSystem.deleteFile(NAME);
  }

  private @Nullable ByteBuffer readSlot(int slot) throws IOException {
    try (FileSystem.File existing = fileSystem.openFile(NAME)) {
      return Records.readRecord(Records.readRange(existing, (long) slot * SLOT_BYTES, SLOT_BYTES));
    } catch (NoSuchFileException _) {
      return null;
    }
  }

  private void writeSlot(long writeNumber, byte[] loggedMetadata, byte[] metadata)
      throws IOException {
    boolean opened = isOpen();
    FileSystem.File file = openFile();
    if (!opened) {
      fileSystem.syncDirectory();
    }
    beginRecord()
        .putLong(writeNumber)
        .putInt(loggedMetadata.length)
        .put(loggedMetadata)
        .put(metadata);
    writeRecord(writeNumber % SLOT_COUNT * SLOT_BYTES);
    file.sync();
  }
}
