package io.sunlog.core.model.log;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/** A growing array of big-endian longs, unsigned LEB128 numbers and raw bytes. */
final class ByteOutput {
  static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
  private static final int MAX_VAR_LONG_BYTES = 10;

  private byte[] array;
  private int size;

  ByteOutput(int capacity) {
    array = new byte[capacity];
  }

  int getSize() {
    return size;
  }

  void writeByte(int value) {
    reserveBytes(1);
    array[size++] = (byte) value;
  }

  void repeatByte(int value, int count) {
    reserveBytes(count);
    Arrays.fill(array, size, size + count, (byte) value);
    size += count;
  }

  void writeFixedLong(long value) {
    reserveBytes(Long.BYTES);
    LONGS.set(array, size, value);
    size += Long.BYTES;
  }

  void writeVarLong(long value) {
    reserveBytes(MAX_VAR_LONG_BYTES);
    long remaining = value;
    while ((remaining & ~0x7FL) != 0) {
      array[size++] = (byte) (remaining | 0x80);
      remaining >>>= 7;
    }
    array[size++] = (byte) remaining;
  }

  void writeBytes(byte[] source, int offset, int length) {
    reserveBytes(length);
    System.arraycopy(source, offset, array, size, length);
    size += length;
  }

  byte[] toArray() {
    return Arrays.copyOf(array, size);
  }

  /** Returns a new array of these bytes followed by those of {@code suffix}. */
  byte[] concatenate(ByteOutput suffix) {
    byte[] result = new byte[size + suffix.size];
    System.arraycopy(array, 0, result, 0, size);
    System.arraycopy(suffix.array, 0, result, size, suffix.size);
    return result;
  }

  /** Removes all bytes, and shrinks the array to {@code maxCapacity}. */
  void clear(int maxCapacity) {
    size = 0;
    if (array.length > maxCapacity) {
      array = new byte[maxCapacity];
    }
  }

  private void reserveBytes(int byteCount) {
    if (byteCount > array.length - size) {
      array = Arrays.copyOf(array, Math.max(2 * array.length, size + byteCount));
    }
  }
}
