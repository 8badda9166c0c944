package io.sunlog.node.storage;

import java.nio.ByteBuffer;
import java.nio.LongBuffer;

/**
 * Gives 2-byte codes to a feed segment's client ids and scopes. Those are random, and recur at
 * longer distances than a block spans.
 */
final class FeedDictionary {
  /** The code of each value that is not in the dictionary, and the dictionary's capacity. */
  static final int NO_CODE = 0xFFFF;

  /** Clients choose their ids, so collisions must not make a lookup slow. */
  private static final int MAX_PROBE_COUNT = 16;

  private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

  private final LongBuffer values;

  /** An open-addressing hash table of the codes plus 1. */
  private final char[] codeSlots;

  /** Creates an empty dictionary for a segment of {@code contentBytes}. */
  FeedDictionary(int contentBytes) {
    int capacity = Math.clamp(contentBytes / Long.BYTES, 1, NO_CODE);
    values = LongBuffer.allocate(capacity);
    codeSlots = new char[4 * Integer.highestOneBit(capacity)];
  }

  /** Wraps the result of {@link #writeValues}, for {@link #getValue} only. */
  FeedDictionary(ByteBuffer encoded) {
    values = encoded.asLongBuffer();
    codeSlots = new char[0];
  }

  /** Returns the code of {@code value}, which is added if there is room. */
  int addValue(long value) {
    int hash = (int) ((value * HASH_MULTIPLIER) >>> (Integer.SIZE + Byte.SIZE));
    for (int probe = 0; probe < MAX_PROBE_COUNT; probe++) {
      int slot = (hash + probe) & (codeSlots.length - 1);
      if (codeSlots[slot] == 0) {
        if (!values.hasRemaining()) {
          break;
        }
        codeSlots[slot] = (char) values.put(value).position();
      }
      if (values.get(codeSlots[slot] - 1) == value) {
        return codeSlots[slot] - 1;
      }
    }
    return NO_CODE;
  }

  long getValue(int code) {
    return values.get(code);
  }

  int getSizeBytes() {
    return values.position() * Long.BYTES;
  }

  void writeValues(ByteBuffer output) {
    output.asLongBuffer().put(values.array(), 0, values.position());
    output.position(output.position() + getSizeBytes());
  }
}
