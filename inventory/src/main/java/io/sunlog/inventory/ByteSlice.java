package io.sunlog.inventory;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A movable view of a byte range, compared by content. */
final class ByteSlice {
  private static final long FNV_OFFSET_BASIS = 0xCBF29CE484222325L;
  private static final long FNV_PRIME = 0x100000001B3L;

  private static final byte[] NO_BYTES = {};

  private byte[] bytes = NO_BYTES;
  private int start;
  private int end;

  static ByteSlice encodeText(String text) {
    byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
    return new ByteSlice().moveTo(bytes, 0, bytes.length);
  }

  ByteSlice moveTo(byte[] newBytes, int newStart, int newEnd) {
    bytes = newBytes;
    start = newStart;
    end = newEnd;
    return this;
  }

  int getLength() {
    return end - start;
  }

  boolean isEmpty() {
    return start == end;
  }

  /** Returns the 64-bit FNV-1a hash. Scopes derive from it, so it must never change. */
  long computeHash() {
    long hash = FNV_OFFSET_BASIS;
    for (int i = start; i < end; i++) {
      hash = (hash ^ (bytes[i] & 0xFF)) * FNV_PRIME;
    }
    return hash;
  }

  /** Returns the {@link #computeHash} of {@code text} if that is ASCII. */
  static long computeAsciiHash(String text) {
    long hash = FNV_OFFSET_BASIS;
    for (int i = 0; i < text.length(); i++) {
      hash = (hash ^ text.charAt(i)) * FNV_PRIME;
    }
    return hash;
  }

  @Override
  public boolean equals(@Nullable Object object) {
    return object instanceof ByteSlice other
        && Arrays.equals(bytes, start, end, other.bytes, other.start, other.end);
  }

  @Override
  public int hashCode() {
    return Long.hashCode(computeHash());
  }
}
