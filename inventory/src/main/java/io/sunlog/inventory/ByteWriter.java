package io.sunlog.inventory;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/** Builds a byte string of unsigned LEB128 numbers and length-prefixed values. */
final class ByteWriter {
  private static final int MAX_NUMBER_BYTES = 10;

  /** An ASCII text up to this length is faster to copy in a loop than to encode to an array. */
  private static final int MAX_COPIED_CHARS = 40;

  private static final ThreadLocal<ByteWriter> SHARED = ThreadLocal.withInitial(ByteWriter::new);

  private byte[] bytes;
  private int size;

  ByteWriter() {
    this(64);
  }

  ByteWriter(int initialCapacity) {
    bytes = new byte[initialCapacity];
  }

  /** Returns this thread's writer for a small value, empty. It is valid until the next call. */
  static ByteWriter getShared() {
    ByteWriter writer = SHARED.get();
    writer.size = 0;
    return writer;
  }

  /** Returns a writer that holds the header of an encoded command, query or result. */
  static ByteWriter startMessage(int type) {
    return new ByteWriter().writeHeader(type);
  }

  ByteWriter writeHeader(int type) {
    return writeNumber(ByteReader.FORMAT_VERSION).writeNumber(type);
  }

  ByteWriter writeNumber(long value) {
    ensureCapacity(MAX_NUMBER_BYTES);
    byte[] target = bytes;
    int offset = size;
    long rest = value;
    while ((rest & ~0x7FL) != 0) {
      target[offset++] = (byte) (rest | 0x80);
      rest >>>= 7;
    }
    target[offset] = (byte) rest;
    size = offset + 1;
    return this;
  }

  ByteWriter writeBoolean(boolean value) {
    return writeNumber(value ? 1 : 0);
  }

  ByteWriter writeKind(ReservationKind kind) {
    return writeBoolean(kind == ReservationKind.ORDER);
  }

  ByteWriter writeBytes(byte[] value) {
    return writeNumber(value.length).writeEncoded(value);
  }

  /** Appends what another writer made. */
  ByteWriter writeEncoded(byte[] value) {
    ensureCapacity(value.length);
    System.arraycopy(value, 0, bytes, size, value.length);
    size += value.length;
    return this;
  }

  ByteWriter writeText(String value) {
    int length = value.length();
    if (length <= MAX_COPIED_CHARS) {
      ensureCapacity(1 + length);
      byte[] target = bytes;
      int start = size + 1;
      int union = 0;
      for (int i = 0; i < length; i++) {
        char unit = value.charAt(i);
        union |= unit;
        target[start + i] = (byte) unit;
      }
      if (union < 0x80) {
        target[size] = (byte) length;
        size = start + length;
        return this;
      }
    }
    return writeBytes(value.getBytes(StandardCharsets.UTF_8));
  }

  /** Writes the count, then each seat's difference from the previous one, modulo 2^32. */
  ByteWriter writeSeats(int[] seats) {
    writeNumber(seats.length);
    int previous = 0;
    for (int seat : seats) {
      writeNumber(Integer.toUnsignedLong(seat - previous));
      previous = seat;
    }
    return this;
  }

  ByteWriter writeIds(long[] ids) {
    writeNumber(ids.length);
    for (long id : ids) {
      writeNumber(id);
    }
    return this;
  }

  <T> ByteWriter writeList(List<T> items, Consumer<T> itemWriter) {
    writeNumber(items.size());
    items.forEach(itemWriter);
    return this;
  }

  int getSize() {
    return size;
  }

  /** Returns the array whose first {@link #getSize} bytes have been written. */
  byte[] getArray() {
    return bytes;
  }

  byte[] copyBytes() {
    return Arrays.copyOf(bytes, size);
  }

  /** Writes the last field of a message, unless {@code number} is 0. */
  ByteWriter writeTrailingNumber(long number) {
    return number == 0 ? this : writeNumber(number);
  }

  byte[] toByteArray() {
    return size == bytes.length ? bytes : Arrays.copyOf(bytes, size);
  }

  void ensureCapacity(int byteCount) {
    if (size + byteCount > bytes.length) {
      bytes = Arrays.copyOf(bytes, Math.max(2 * bytes.length, size + byteCount));
    }
  }
}
