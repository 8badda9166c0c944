package io.sunlog.inventory;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Collects the seats of restored holds or orders as a bitmap. It is the inner loop of a load. */
final class RestoredSeats {
  private static final VarHandle EIGHT_BYTES =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private static final long CONTINUATION_BITS = 0x8080808080808080L;

  /** The encoded distances within a run of adjacent seats. */
  private static final long ADJACENT_DISTANCES = 0x0101010101010101L;

  private final int seatCount;

  /** One spare word takes the upper half of a run in the last one. */
  private final long[] words;

  RestoredSeats(int seatCount) {
    this.seatCount = seatCount;
    words = new long[Math.ceilDiv(seatCount, Long.SIZE) + 1];
  }

  long getBits(int word) {
    return words[word];
  }

  /** Adds the list of seats at {@code reader}, moves past it, and returns its length. */
  int readSeats(ByteReader reader) {
    int count = reader.readLength();
    if (!readAdjacentSeats(reader, count)) {
      for (int index = 0, seat = 0; index < count; index++) {
        seat = reader.readNextSeat(seat);
        Limits.checkRange("a reserved seat", seat, 0, seatCount - 1);
        words[seat / Long.SIZE] |= 1L << seat;
      }
    }
    return count;
  }

  /**
   * Decodes a run that takes at most 8 bytes without a branch on {@code count}, which would be
   * mispredicted for most records. Returns false, and reads nothing, for any other list.
   */
  private boolean readAdjacentSeats(ByteReader reader, int count) {
    byte[] bytes = reader.getArray();
    int position = reader.getPosition();
    if (position > bytes.length - Long.BYTES || count == 0) {
      return false;
    }
    long encoded = (long) EIGHT_BYTES.get(bytes, position);
    int firstSeatBits = Long.numberOfTrailingZeros(~encoded & CONTINUATION_BITS) + 1;
    if (firstSeatBits > Integer.SIZE || count > Long.BYTES + 1 - firstSeatBits / Byte.SIZE) {
      return false;
    }
    long number = encoded & ((1L << firstSeatBits) - 1);
    int seat =
        (int)
            ((number & 0x7F)
                | ((number >>> 1) & (0x7F << 7))
                | ((number >>> 2) & (0x7F << 14))
                | ((number >>> 3) & (0x7F << 21)));
    long distanceMask = (1L << (Byte.SIZE * (count - 1))) - 1;
    if ((((encoded >>> firstSeatBits) ^ ADJACENT_DISTANCES) & distanceMask) != 0
        || seat + count > seatCount) {
      return false;
    }
    long run = (1L << count) - 1;
    words[seat / Long.SIZE] |= run << seat;
    words[seat / Long.SIZE + 1] |= run >>> 1 >>> (Long.SIZE - 1 - seat % Long.SIZE);
    reader.moveTo(bytes, position + firstSeatBits / Byte.SIZE + count - 1);
    return true;
  }
}
