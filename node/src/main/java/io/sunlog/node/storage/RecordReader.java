package io.sunlog.node.storage;

import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Reads the records in a range of a file, sequentially and through a buffer. */
final class RecordReader {
  private static final int BUFFER_BYTES = 32 << 10;

  private final FileSystem.File file;
  private final long endOffset;
  private ByteBuffer buffer = ByteBuffer.allocate(0);
  private long bufferOffset;
  private int recordStart;

  RecordReader(FileSystem.File file, long startOffset, long endOffset) {
    this.file = file;
    this.bufferOffset = startOffset;
    this.endOffset = endOffset;
  }

  long getOffset() {
    return bufferOffset + buffer.position();
  }

  /** Skips {@code length} bytes if the next four are {@code magic}. */
  void skipIfPresent(int magic, int length) throws IOException {
    if (fillBuffer(length) && buffer.getInt(buffer.position()) == magic) {
      buffer.position(buffer.position() + length);
    }
  }

  /**
   * Returns the next body, which is valid until the next call, or null if there is no valid one.
   */
  @Nullable ByteBuffer readRecord() throws IOException {
    if (!fillBuffer(Records.HEADER_BYTES)) {
      return null;
    }
    long recordBytes = (long) Records.HEADER_BYTES + buffer.getInt(buffer.position());
    if (!fillBuffer(recordBytes)) {
      return null;
    }
    recordStart = buffer.position();
    return Records.readRecord(buffer);
  }

  /** Returns the header and the body of the record that {@link #readRecord} has just returned. */
  ByteBuffer getLastRecord() {
    return buffer.slice(recordStart, buffer.position() - recordStart);
  }

  private boolean fillBuffer(long requiredBytes) throws IOException {
    if (buffer.remaining() >= requiredBytes) {
      return true;
    }
    long availableBytes = endOffset - getOffset();
    if (requiredBytes > Math.min(availableBytes, Integer.MAX_VALUE)) {
      return false;
    }
    bufferOffset = getOffset();
    int length = (int) Math.max(requiredBytes, Math.min(BUFFER_BYTES, availableBytes));
    buffer = length <= buffer.capacity() ? buffer.clear() : ByteBuffer.allocate(length);
    file.read(buffer.limit(length), bufferOffset);
    return buffer.flip().remaining() >= requiredBytes;
  }
}
