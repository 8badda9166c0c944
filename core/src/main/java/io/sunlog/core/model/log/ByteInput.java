package io.sunlog.core.model.log;

/** Reads what {@link ByteOutput} wrote. Malformed input throws {@link IllegalArgumentException}. */
final class ByteInput {
  private final byte[] array;
  private int offset;

  ByteInput(byte[] array, int offset) {
    this.array = array;
    this.offset = offset;
  }

  int getOffset() {
    return offset;
  }

  byte readByte() {
    return array[skipBytes(1)];
  }

  long readFixedLong() {
    return (long) ByteOutput.LONGS.get(array, skipBytes(Long.BYTES));
  }

  long readVarLong() {
    long value = 0;
    for (int shift = 0; shift < Long.SIZE; shift += 7) {
      byte next = readByte();
      value |= (long) (next & 0x7F) << shift;
      if (next >= 0) {
        return value;
      }
    }
    throw new IllegalArgumentException("the number before offset " + offset + " exceeds 64 bits");
  }

  int readInt(String field, int min, int max) {
    long value = readVarLong();
    if (value < min || value > max) {
      throw new IllegalArgumentException(
          field + " must be from " + min + " to " + max + ", not " + value);
    }
    return (int) value;
  }

  /** Skips {@code byteCount} bytes, and returns the offset of the first. */
  int skipBytes(long byteCount) {
    if (byteCount > array.length - offset) {
      throw new IllegalArgumentException(
          byteCount + " bytes at offset " + offset + " exceed the input of " + array.length);
    }
    int start = offset;
    offset += (int) byteCount;
    return start;
  }

  void requireEnd() {
    if (offset != array.length) {
      throw new IllegalArgumentException((array.length - offset) + " bytes follow the last field");
    }
  }
}
