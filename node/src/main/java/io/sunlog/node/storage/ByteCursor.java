package io.sunlog.node.storage;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * Reads or writes big-endian longs and unsigned LEB128 numbers in an array. Passing the array's end
 * throws {@link IndexOutOfBoundsException}.
 */
final class ByteCursor {
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  final byte[] array;
  int position;

  ByteCursor(byte[] array, int position) {
    this.array = array;
    this.position = position;
  }

  int readByte() {
    return array[position++] & 0xFF;
  }

  void writeByte(int value) {
    array[position++] = (byte) value;
  }

  long readLong() {
    position += Long.BYTES;
    return (long) LONGS.get(array, position - Long.BYTES);
  }

  void writeLong(long value) {
    LONGS.set(array, position, value);
    position += Long.BYTES;
  }

  long readNumber() {
    byte next = array[position++];
    long value = next & 0x7F;
    for (int shift = 7; next < 0; shift += 7) {
      next = array[position++];
      value |= (next & 0x7FL) << shift;
    }
    return value;
  }

  void writeNumber(long value) {
    long remaining = value;
    for (; (remaining & ~0x7FL) != 0; remaining >>>= 7) {
      array[position++] = (byte) (remaining | 0x80);
    }
    array[position++] = (byte) remaining;
  }

  /** Copies a number to {@code target}, and returns it. */
  long copyNumber(ByteCursor target) {
    byte first = array[position];
    if (first >= 0) {
      position++;
      target.writeByte(first);
      return first;
    }
    long value = readNumber();
    target.writeNumber(value);
    return value;
  }

  void copyBytes(ByteCursor target, int length) {
    System.arraycopy(array, position, target.array, target.position, length);
    position += length;
    target.position += length;
  }
}
