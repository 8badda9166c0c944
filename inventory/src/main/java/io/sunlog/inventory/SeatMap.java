package io.sunlog.inventory;

import io.sunlog.inventory.SeatSelection.BestAvailable;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The seats of one event, and the search for the best available ones. It is derived from the holds
 * and orders, so snapshots omit it. A <em>word</em> is 64 seats, from a multiple of 64.
 */
final class SeatMap {
  static final int NOT_FOUND = -1;

  /** Each value's 8 bits, as the lowest bits of 8 bytes. */
  private static final long[] BITS_AS_BYTES =
      LongStream.range(0, 256).map(bits -> Long.expand(bits, 0x0101010101010101L)).toArray();

  private static final VarHandle EIGHT_BYTES =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private final SeatLayout layout;

  /** For each word, a bit for each seat that is held or sold, and then for each that is sold. */
  private final long[] bits;

  /**
   * By block, allocated while it has a taken seat: 0 if free, the hold id, or the negated order id.
   */
  private final long[] @Nullable [] owners;

  /**
   * By block, an upper bound on the length of the free runs within a row that start there. A failed
   * search lowers it and a freed seat resets it, so searches skip sold-out and fragmented blocks.
   */
  private final int[] runBounds;

  /** For each section, its held and then its sold seats. */
  private final int[] counts;

  private int ownerSlotCount;

  SeatMap(SeatLayout layout) {
    this.layout = layout;
    counts = new int[2 * layout.getSections().size()];
    runBounds = new int[layout.getBlockCount()];
    owners = new long[layout.getBlockCount()][];
    bits = new long[2 * Math.ceilDiv(layout.getSeatCount(), Long.SIZE)];
    Arrays.fill(runBounds, Integer.MAX_VALUE);
  }

  /** Returns the bits of the seats [{@code from}, {@code to}), which overlap {@code word}. */
  static long getRangeBits(int word, int from, int to) {
    int firstSeat = word * Long.SIZE;
    return (-1L << Math.max(0, from - firstSeat))
        & (-1L >>> Math.max(0, firstSeat + Long.SIZE - to));
  }

  SeatLayout getLayout() {
    return layout;
  }

  int getSeatCount() {
    return layout.getSeatCount();
  }

  /** Returns the number of seats in the blocks that have a held or sold seat. */
  int getOwnerSlotCount() {
    return ownerSlotCount;
  }

  long getTakenBits(int word) {
    return bits[2 * word];
  }

  long getSoldBits(int word) {
    return bits[2 * word + 1];
  }

  boolean isFree(int seat) {
    return (getTakenBits(seat / Long.SIZE) & (1L << seat)) == 0;
  }

  /** Returns 0 if {@code seat} is free, the hold id, or the negated order id. */
  long getOwner(int seat) {
    int block = layout.findBlock(seat);
    long[] blockOwners = owners[block];
    return blockOwners == null ? 0 : blockOwners[seat - layout.getBlockStart(block)];
  }

  /** Sets the value that {@link #getOwner} returns for each of {@code seats}. */
  void setOwner(int[] seats, long owner) {
    for (int seat : seats) {
      int block = layout.findBlock(seat);
      setState(seat, layout.getSectionOfBlock(block), owner != 0 ? 1 : 0, owner < 0 ? 1 : 0);
      getWritableOwners(block)[seat - layout.getBlockStart(block)] = owner;
      if (owner == 0) {
        noteFreedSeat(block);
      }
    }
  }

  /** Reads the memory that a change of {@code seat} uses, and returns an arbitrary value. */
  long prefetchSeat(int seat) {
    int block = layout.findBlock(seat);
    return getTakenBits(seat / Long.SIZE)
        + runBounds[block]
        + counts[2 * layout.getSectionOfBlock(block)]
        + (owners[block] == null ? 0 : 1);
  }

  /** Returns whether each of {@code seats} exists and is free. */
  boolean areAllFree(int[] seats) {
    for (int seat : seats) {
      if (seat >= getSeatCount() || !isFree(seat)) {
        return false;
      }
    }
    return true;
  }

  boolean hasFreeSeat(int from, int to) {
    return findSeat(false, from, to) < to;
  }

  /** Returns one letter for each seat in [{@code from}, {@code to}). */
  byte[] getStates(int from, int to) {
    byte[] states = new byte[to - from];
    for (int seat = from; seat < to; ) {
      int taken = (int) (getTakenBits(seat / Long.SIZE) >>> seat) & 0xFF;
      int sold = (int) (getSoldBits(seat / Long.SIZE) >>> seat) & 0xFF;
      long letters =
          'f' * BITS_AS_BYTES[0xFF]
              + ('h' - 'f') * BITS_AS_BYTES[taken]
              + ('s' - 'h') * BITS_AS_BYTES[sold];
      if (seat + Long.BYTES <= to) {
        EIGHT_BYTES.set(states, seat - from, letters);
        seat += Math.min(Long.BYTES, Long.SIZE - seat % Long.SIZE);
      } else {
        states[seat++ - from] = (byte) letters;
      }
    }
    return states;
  }

  /** Returns a view that the next change of a seat modifies. */
  List<Result.SectionSummary> getSummaries() {
    return layout.createSummaries(counts);
  }

  /** Returns the lowest seats that fit, or null if none do or the section does not exist. */
  int @Nullable [] findBestAvailable(BestAvailable best) {
    int from = 0;
    int to = getSeatCount();
    if (!best.section().isEmpty()) {
      int section = layout.findSection(best.section());
      if (section == SeatLayout.NO_SECTION) {
        return null;
      }
      from = layout.getSectionStart(section);
      to = layout.getSectionStart(section + 1);
    }
    int runLength = best.adjacent() ? best.count() : 1;
    int[] seats = new int[best.count()];
    for (int foundCount = 0; foundCount < seats.length; ) {
      int start = findFreeRun(from, to, runLength);
      if (start == NOT_FOUND) {
        return null;
      }
      for (from = start; from < start + runLength; from++) {
        seats[foundCount++] = from;
      }
    }
    return seats;
  }

  /**
   * Returns the lowest seat in [{@code from}, {@code to}) that starts {@code count} free seats in
   * one row, or {@link #NOT_FOUND}.
   */
  int findFreeRun(int from, int to, int count) {
    if (from >= to) {
      return NOT_FOUND;
    }
    for (int block = layout.findBlock(from); layout.getBlockStart(block) < to; block++) {
      if (runBounds[block] < count) {
        continue;
      }
      int blockStart = layout.getBlockStart(block);
      int blockEnd = layout.getBlockStart(block + 1);
      int seat =
          findRunInSection(
              layout.getSectionOfBlock(block),
              Math.max(from, blockStart),
              Math.min(to, blockEnd),
              count);
      if (seat != NOT_FOUND) {
        return seat;
      }
      if (from <= blockStart && to >= blockEnd) {
        runBounds[block] = count - 1;
      }
    }
    return NOT_FOUND;
  }

  /** Sets the two bits of {@code seat}; {@code taken} and {@code sold} are 0 or 1. */
  private void setState(int seat, int section, int taken, int sold) {
    int word = seat / Long.SIZE;
    int wasTaken = (int) (getTakenBits(word) >>> seat) & 1;
    int wasSold = (int) (getSoldBits(word) >>> seat) & 1;
    bits[2 * word] ^= (long) (taken ^ wasTaken) << seat;
    bits[2 * word + 1] ^= (long) (sold ^ wasSold) << seat;
    counts[2 * section] += (taken - sold) - (wasTaken - wasSold);
    counts[2 * section + 1] += sold - wasSold;
  }

  private long[] getWritableOwners(int block) {
    long[] blockOwners = owners[block];
    if (blockOwners == null) {
      blockOwners = new long[layout.getBlockStart(block + 1) - layout.getBlockStart(block)];
      owners[block] = blockOwners;
      ownerSlotCount += blockOwners.length;
    }
    return blockOwners;
  }

  private void noteFreedSeat(int block) {
    int start = layout.getBlockStart(block);
    int end = layout.getBlockStart(block + 1);
    runBounds[block] = Integer.MAX_VALUE;
    if (start > layout.getSectionStart(layout.getSectionOfBlock(block))) {
      runBounds[block - 1] = Integer.MAX_VALUE;
    }
    if (findSeat(true, start, end) == end) {
      owners[block] = null;
      ownerSlotCount -= end - start;
    }
  }

  /** Searches the runs that start in [{@code from}, {@code to}), a part of {@code section}. */
  private int findRunInSection(int section, int from, int to, int count) {
    if (count > layout.getRowLength(section)) {
      return NOT_FOUND;
    }
    int seat = findSeat(false, from, to);
    while (seat < to) {
      int runEnd = findSeat(true, seat, Math.min(layout.findRowEnd(section, seat), seat + count));
      if (runEnd - seat == count) {
        return seat;
      }
      seat = findSeat(false, runEnd, to);
    }
    return NOT_FOUND;
  }

  /** Returns the first seat in [from, to) whose bit equals {@code taken}, or {@code to}. */
  private int findSeat(boolean taken, int from, int to) {
    for (int seat = from; seat < to; seat = (seat | (Long.SIZE - 1)) + 1) {
      long word = getTakenBits(seat / Long.SIZE);
      long matches = (taken ? word : ~word) >>> seat;
      if (matches != 0) {
        return Math.min(to, seat + Long.numberOfTrailingZeros(matches));
      }
    }
    return to;
  }
}
