package io.sunlog.inventory;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The seats of one section, addressed by their numbers in the event. It is derived from the holds
 * and orders, so snapshots omit it.
 */
final class SectionSeats {
  static final int NOT_FOUND = -1;

  /** At least the longest run that a write can request, so a run touches at most two blocks. */
  private static final int BLOCK_SEATS = 1024;

  /** Each value's 8 bits, as the lowest bits of 8 bytes. */
  private static final long[] BITS_AS_BYTES =
      LongStream.range(0, 256).map(bits -> Long.expand(bits, 0x0101010101010101L)).toArray();

  private static final VarHandle EIGHT_BYTES =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private final Section section;
  private final int firstSeat;
  private final int rowLength;

  /** One bit for each seat, set if it is held or sold. */
  private final long[] takenBits;

  /** One bit for each seat, set if it is sold. */
  private final long[] soldBits;

  /**
   * By block, allocated while it has a taken seat: 0 if free, the hold id, or the negated order id.
   */
  private final long[] @Nullable [] owners;

  /**
   * By block, an upper bound on the length of the free runs within a row that start there. A failed
   * search lowers it and a freed seat resets it, so searches skip sold-out and fragmented blocks.
   */
  private final int[] runBounds;

  private int freeCount;

  /** The total length of the blocks in {@link #owners}. */
  private int ownerSlotCount;

  SectionSeats(Section section, int firstSeat) {
    this.section = section;
    this.firstSeat = firstSeat;
    freeCount = section.seatCount();
    rowLength = section.rowLength() == 0 ? section.seatCount() : section.rowLength();
    takenBits = new long[Math.ceilDiv(section.seatCount(), Long.SIZE)];
    soldBits = new long[takenBits.length];
    runBounds = new int[Math.ceilDiv(section.seatCount(), BLOCK_SEATS)];
    owners = new long[runBounds.length][];
    Arrays.fill(runBounds, rowLength);
  }

  String getName() {
    return section.name();
  }

  boolean isRowStart(int seat) {
    return (seat - firstSeat) % rowLength == 0;
  }

  int getFirstSeat() {
    return firstSeat;
  }

  int getEndSeat() {
    return firstSeat + section.seatCount();
  }

  /** Returns 0 if {@code seat} is free, the hold id, or the negated order id. */
  long getOwner(int seat) {
    int offset = seat - firstSeat;
    long[] block = owners[offset / BLOCK_SEATS];
    return block == null ? 0 : block[offset % BLOCK_SEATS];
  }

  /** Returns the sign of {@link #getOwner}, from the bitmaps, which are more likely in a cache. */
  int getOwnerSign(int seat) {
    int offset = seat - firstSeat;
    int taken = (int) (takenBits[offset / Long.SIZE] >>> offset) & 1;
    return taken == 0 ? 0 : 1 - 2 * ((int) (soldBits[offset / Long.SIZE] >>> offset) & 1);
  }

  /** Sets the value that {@link #getOwner} returns, and returns the sign of the previous one. */
  int replaceOwner(int seat, long owner) {
    int offset = seat - firstSeat;
    int blockIndex = offset / BLOCK_SEATS;
    long[] block = owners[blockIndex];
    if (block == null) {
      block = new long[Math.min(BLOCK_SEATS, section.seatCount() - blockIndex * BLOCK_SEATS)];
      owners[blockIndex] = block;
      ownerSlotCount += block.length;
    }
    int previous = getOwnerSign(seat);
    block[offset % BLOCK_SEATS] = owner;
    freeCount += (owner == 0 ? 1 : 0) - (previous == 0 ? 1 : 0);
    if (owner < 0) {
      soldBits[offset / Long.SIZE] |= 1L << offset;
    } else {
      soldBits[offset / Long.SIZE] &= ~(1L << offset);
    }
    if (owner != 0) {
      takenBits[offset / Long.SIZE] |= 1L << offset;
    } else {
      takenBits[offset / Long.SIZE] &= ~(1L << offset);
      runBounds[blockIndex] = rowLength;
      runBounds[Math.max(0, blockIndex - 1)] = rowLength;
      if (takenBits[offset / Long.SIZE] == 0 && isBlockFree(blockIndex, block.length)) {
        owners[blockIndex] = null;
        ownerSlotCount -= block.length;
      }
    }
    return previous;
  }

  int getOwnerSlotCount() {
    return ownerSlotCount;
  }

  /** Writes this section's letters into {@code states}, which starts at the seat {@code from}. */
  void copyStates(int from, byte[] states) {
    int offset = Math.max(0, from - firstSeat);
    int endOffset = Math.min(section.seatCount(), from + states.length - firstSeat);
    while (offset < endOffset) {
      int taken = (int) (takenBits[offset / Long.SIZE] >>> offset) & 0xFF;
      int sold = (int) (soldBits[offset / Long.SIZE] >>> offset) & 0xFF;
      long letters =
          'f' * BITS_AS_BYTES[0xFF]
              + ('h' - 'f') * BITS_AS_BYTES[taken]
              + ('s' - 'h') * BITS_AS_BYTES[sold];
      int index = firstSeat + offset - from;
      if (offset % Long.BYTES == 0 && offset + Long.BYTES <= endOffset) {
        EIGHT_BYTES.set(states, index, letters);
        offset += Long.BYTES;
      } else {
        states[index] = (byte) letters;
        offset++;
      }
    }
  }

  /**
   * Returns the lowest seat from {@code from} on that starts {@code count} free seats in one row,
   * or {@link #NOT_FOUND}.
   */
  int findFreeRun(int from, int count) {
    if (freeCount < count) {
      return NOT_FOUND;
    }
    int fromOffset = from - firstSeat;
    for (int block = fromOffset / BLOCK_SEATS; block < runBounds.length; block++) {
      if (runBounds[block] < count) {
        continue;
      }
      int blockStart = block * BLOCK_SEATS;
      int blockEnd = Math.min(blockStart + BLOCK_SEATS, section.seatCount());
      int offset = findRunOffset(Math.max(fromOffset, blockStart), blockEnd, count);
      if (offset != NOT_FOUND) {
        return firstSeat + offset;
      }
      if (fromOffset <= blockStart) {
        runBounds[block] = count - 1;
      }
    }
    return NOT_FOUND;
  }

  private boolean isBlockFree(int blockIndex, int seatCount) {
    int start = blockIndex * BLOCK_SEATS;
    return findOffset(true, start, start + seatCount) == start + seatCount;
  }

  /** Searches the runs that start in [{@code start}, {@code end}). */
  private int findRunOffset(int start, int end, int count) {
    int offset = findOffset(false, start, end);
    while (offset < end) {
      int rowEnd = Math.min((offset / rowLength + 1) * rowLength, section.seatCount());
      int runEnd = findOffset(true, offset, Math.min(rowEnd, offset + count));
      if (runEnd - offset == count) {
        return offset;
      }
      offset = findOffset(false, runEnd, end);
    }
    return NOT_FOUND;
  }

  /** Returns the first offset in [start, end) whose bit equals {@code taken}, or {@code end}. */
  private int findOffset(boolean taken, int start, int end) {
    for (int offset = start; offset < end; offset = (offset | (Long.SIZE - 1)) + 1) {
      long word = takenBits[offset / Long.SIZE];
      long matches = (taken ? word : ~word) >>> offset;
      if (matches != 0) {
        return Math.min(end, offset + Long.numberOfTrailingZeros(matches));
      }
    }
    return end;
  }
}
