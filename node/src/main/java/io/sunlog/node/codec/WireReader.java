package io.sunlog.node.codec;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import java.util.List;

/**
 * Reads and validates what {@link WireWriter} wrote. Every method throws {@link
 * MalformedMessageException} with the name of the invalid {@code field}.
 */
public final class WireReader {
  private final ByteBuf input;

  public WireReader(ByteBuf input) {
    this.input = input;
  }

  /** Returns {@code value} if it is from {@code min} to {@code max}. */
  static long checkRange(String field, long value, long min, long max) {
    if (value < min || value > max) {
      throw new MalformedMessageException(
          field + " must be from " + min + " to " + max + ", not " + value);
    }
    return value;
  }

  public int readByte(String field) {
    requireBytes(field, 1);
    return input.readUnsignedByte();
  }

  public boolean readBoolean(String field) {
    return checkRange(field, readByte(field), 0, 1) == 1;
  }

  /** Reads one of {@code constants}, which are all of an enum's in declaration order. */
  public <E> E readEnum(String field, List<E> constants) {
    return constants.get((int) checkRange(field, readByte(field), 0, constants.size() - 1L));
  }

  public long readFixedLong(String field) {
    requireBytes(field, Long.BYTES);
    return input.readLong();
  }

  public long readVarLong(String field) {
    long value = 0;
    for (int shift = 0; shift < Long.SIZE - 1; shift += 7) {
      int next = readByte(field);
      value |= (long) (next & 0x7F) << shift;
      if (next < 0x80) {
        return value;
      }
    }
    int signBit = readByte(field);
    if (signBit > 1) {
      throw new MalformedMessageException(field + " has more than 64 bits");
    }
    return value | (long) signBit << (Long.SIZE - 1);
  }

  public long readNonNegativeLong(String field) {
    return checkRange(field, readVarLong(field), 0, Long.MAX_VALUE);
  }

  public int readInt(String field, int min, int max) {
    return (int) checkRange(field, readVarLong(field), min, max);
  }

  public long readSignedLong(String field) {
    long zigzag = readVarLong(field);
    return (zigzag >>> 1) ^ -(zigzag & 1);
  }

  /** Reads a count of elements that the remaining input can hold, which bounds allocation. */
  public int readCount(String field, int minElementBytes) {
    long count = readVarLong(field);
    return (int) checkRange(field, count, 0, input.readableBytes() / minElementBytes);
  }

  public byte[] readBytes(String field) {
    return readBytes(field, Integer.MAX_VALUE);
  }

  public byte[] readBytes(String field, int maxLength) {
    return readBytes(field, maxLength, 0);
  }

  /** Returns an array that has the bytes from {@code startOffset} on. */
  public byte[] readBytes(String field, int maxLength, int startOffset) {
    long length = readVarLong(field);
    int limit = Math.min(maxLength, input.readableBytes());
    if (length < 0 || length > limit) {
      throw new MalformedMessageException(
          field + " must have 0 to " + limit + " bytes, not " + length);
    }
    byte[] bytes = new byte[startOffset + (int) length];
    input.readBytes(bytes, startOffset, (int) length);
    return bytes;
  }

  public String readString(String field) {
    return new String(readBytes(field), UTF_8);
  }

  /** Checks that no input remains. */
  public void requireEnd() {
    if (input.isReadable()) {
      throw new MalformedMessageException(input.readableBytes() + " bytes follow the last field");
    }
  }

  private void requireBytes(String field, int byteCount) {
    if (!input.isReadable(byteCount)) {
      throw new MalformedMessageException("the input ends inside " + field);
    }
  }
}
