package io.sunlog.inventory;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;

/**
 * Reads what a {@link ByteWriter} wrote, and throws {@link IllegalArgumentException} for malformed
 * input. An instance can be reused, so that scanning allocates nothing.
 */
final class ByteReader {
  static final int FORMAT_VERSION = 1;

  private static final byte[] NO_BYTES = {};

  private byte[] bytes = NO_BYTES;
  private int position;

  ByteReader moveTo(byte[] newBytes, int newPosition) {
    bytes = newBytes;
    position = newPosition;
    return this;
  }

  byte[] getArray() {
    return bytes;
  }

  int getPosition() {
    return position;
  }

  /** Moves past the header of {@code message} and returns its type. */
  int startMessage(byte[] message) {
    int version = moveTo(message, 0).readInt();
    if (version != FORMAT_VERSION) {
      throw new IllegalArgumentException("unsupported format version " + version);
    }
    return readInt();
  }

  /** Returns {@code decoded} after checking that no bytes remain. */
  <T> T finishMessage(T decoded) {
    if (position != bytes.length) {
      throw new IllegalArgumentException((bytes.length - position) + " trailing bytes");
    }
    return decoded;
  }

  /** Reads the last field of a message, which is 0 if it is absent. */
  long readTrailingNumber() {
    if (position == bytes.length) {
      return 0;
    }
    long number = readNumber();
    Limits.checkRange("a trailing number", number, 1, Long.MAX_VALUE);
    return number;
  }

  long readNumber() {
    if (position < bytes.length && bytes[position] >= 0) {
      return bytes[position++];
    }
    return readLongNumber();
  }

  private long readLongNumber() {
    long value = 0;
    for (int shift = 0; shift < Long.SIZE && position < bytes.length; shift += 7) {
      byte next = bytes[position++];
      value |= (next & 0x7FL) << shift;
      if (next >= 0) {
        return value;
      }
    }
    throw new IllegalArgumentException("malformed number before offset " + position);
  }

  void skipNumbers(int count) {
    int next = position;
    for (int remaining = count; remaining > 0; next++) {
      if (next == bytes.length) {
        throw new IllegalArgumentException("malformed number before offset " + next);
      }
      remaining -= ~bytes[next] >>> (Integer.SIZE - 1);
    }
    position = next;
  }

  int readInt() {
    long value = readNumber();
    Limits.checkRange("an encoded integer", value, 0, Integer.MAX_VALUE);
    return (int) value;
  }

  /** Moves past the next number if it is 0, and returns whether it is. */
  boolean skipZero() {
    boolean zero = position < bytes.length && bytes[position] == 0;
    position += zero ? 1 : 0;
    return zero;
  }

  boolean readBoolean() {
    return readNumber() != 0;
  }

  ReservationKind readKind() {
    return readBoolean() ? ReservationKind.ORDER : ReservationKind.HOLD;
  }

  /** Reads the number of items that follow, each of at least one byte. */
  int readLength() {
    long length = readNumber();
    Limits.checkRange("an encoded length", length, 0, bytes.length - position);
    return (int) length;
  }

  /** Points {@code slice} at the next byte string or text, without copying it. */
  ByteSlice readSlice(ByteSlice slice) {
    int length = readLength();
    position += length;
    return slice.moveTo(bytes, position - length, position);
  }

  /** Moves past the next byte string or text, and returns its length. */
  int skipBytes() {
    int length = readLength();
    position += length;
    return length;
  }

  byte[] readBytes() {
    int length = readLength();
    position += length;
    return Arrays.copyOfRange(bytes, position - length, position);
  }

  String readText() {
    int length = readLength();
    position += length;
    return length == 0 ? "" : new String(bytes, position - length, length, StandardCharsets.UTF_8);
  }

  /** As {@link #readText()}, but returns {@code expected} itself if the text is that in ASCII. */
  String readText(String expected) {
    int start = position;
    int length = expected.length();
    if (readLength() == length) {
      int difference = 0;
      for (int i = 0; i < length; i++) {
        difference |= bytes[position + i] ^ expected.charAt(i);
      }
      if (difference == 0) {
        position += length;
        return expected;
      }
    }
    position = start;
    return readText();
  }

  /** Reads the seat after {@code previous}, which is 0 for the first seat of a list. */
  int readNextSeat(int previous) {
    return previous + (int) readNumber();
  }

  int[] readSeats() {
    int[] seats = new int[readLength()];
    int seat = 0;
    for (int i = 0; i < seats.length; i++) {
      seat = readNextSeat(seat);
      seats[i] = seat;
    }
    return seats;
  }

  long[] readIds() {
    long[] ids = new long[readLength()];
    for (int i = 0; i < ids.length; i++) {
      ids[i] = readNumber();
    }
    return ids;
  }

  <T> List<T> readList(Supplier<T> itemReader) {
    int count = readLength();
    if (count == 0) {
      return List.of();
    }
    if (count == 1) {
      return List.of(itemReader.get());
    }
    List<T> items = new ArrayList<>(count);
    for (int i = 0; i < count; i++) {
      items.add(itemReader.get());
    }
    return items;
  }
}
