package io.sunlog.core.execution.session;

import io.sunlog.core.model.log.ClientId;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Passes over a snapshot's session slots, and keeps their bytes for {@link SessionSlots} to decode
 * later. Most sessions of a full table are never used again.
 */
final class SessionScanner {
  /** The id, the last used index, the first kept sequence and the result count. */
  private static final int SESSION_HEADER_BYTES = 4 * Long.BYTES + Integer.BYTES;

  /** The buffer grows by at most this much ahead of the input, whatever a length field says. */
  private static final int MAX_READ_BYTES = 64 << 10;

  /** The index's record and buckets, and the arrays that sort the slots. */
  private static final int SLOT_HEAP_BYTES = 64;

  private final DataInputStream input;
  private ByteBuffer bytes = ByteBuffer.allocate(0);
  private int byteCount;
  private long lastUsedIndex;
  private long resultBytes;
  private long sessionCount;
  private long peakHeapBytes;

  SessionScanner(DataInputStream input) {
    this.input = input;
  }

  /** Passes one slot, and returns its session's id, or null if it is free. */
  @Nullable ClientId scanSlot() throws IOException {
    int flagOffset = readBytes(1);
    lastUsedIndex = 0;
    peakHeapBytes += SLOT_HEAP_BYTES;
    if (bytes.get(flagOffset) == 0) {
      return null;
    }
    int offset = readBytes(SESSION_HEADER_BYTES);
    lastUsedIndex = bytes.getLong(offset + 2 * Long.BYTES);
    int count = bytes.getInt(offset + 4 * Long.BYTES);
    if (count < 0) {
      var _ = readField(Long.BYTES);
    }
    for (int remaining = count < 0 ? ~count : count; remaining > 0; remaining--) {
      resultBytes += Session.RESULT_OVERHEAD_BYTES + readField(Session.LENGTH);
    }
    sessionCount++;
    int sessionBytes = byteCount - offset;
    // A cell, and an array with a spare quarter for a session that exceeds it.
    long liveBytes =
        SessionPage.CELL_BYTES
            + (sessionBytes < SessionPage.CELL_BYTES ? 0 : sessionBytes * 5L / 4);
    peakHeapBytes += 2 * liveBytes;
    return new ClientId(bytes.getLong(offset), bytes.getLong(offset + Long.BYTES));
  }

  /** Returns that of the last slot's session, or 0. */
  long getLastUsedIndex() {
    return lastUsedIndex;
  }

  /** Returns the sum of {@link Session#getResultBytes} over all passed slots. */
  long getResultBytes() {
    return resultBytes;
  }

  long getSessionCount() {
    return sessionCount;
  }

  /** Returns the heap of the passed slots once each has changed, beside the snapshot's copy. */
  long getPeakHeapBytes() {
    return peakHeapBytes;
  }

  /** Forgets the bytes of the slots since the last {@link #takeBytes}. */
  void discardBytes() {
    byteCount = 0;
  }

  /** Returns the bytes of the slots since the last call. */
  byte[] takeBytes() {
    byte[] taken = Arrays.copyOf(bytes.array(), byteCount);
    byteCount = 0;
    return taken;
  }

  /** Reads {@code prefixBytes}, a length and as many bytes, and returns that length. */
  private int readField(int prefixBytes) throws IOException {
    int lengthOffset = readBytes(prefixBytes + Integer.BYTES) + prefixBytes;
    int length = bytes.getInt(lengthOffset);
    if (length < 0) {
      throw new IllegalArgumentException("a session has a field of length " + length);
    }
    for (int remaining = length; remaining > 0; remaining -= MAX_READ_BYTES) {
      var _ = readBytes(Math.min(remaining, MAX_READ_BYTES));
    }
    return length;
  }

  /** Appends {@code length} bytes of the input, and returns their offset. */
  private int readBytes(int length) throws IOException {
    if (length > bytes.capacity() - byteCount) {
      // One page can have most of the table, so the buffer grows no faster than a session.
      int neededBytes = byteCount + length;
      bytes = ByteBuffer.wrap(Arrays.copyOf(bytes.array(), neededBytes + neededBytes / 4));
    }
    input.readFully(bytes.array(), byteCount, length);
    byteCount += length;
    return byteCount - length;
  }
}
