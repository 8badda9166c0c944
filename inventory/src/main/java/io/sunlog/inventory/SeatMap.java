package io.sunlog.inventory;

import io.sunlog.statemachine.Snapshot;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntToLongFunction;
import java.util.function.ObjLongConsumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The seats of one event, and the search for the best available public ones. Snapshots contain only
 * the blocked seats and the channels; the rest is derived from the holds and orders. A
 * <em>word</em> is 64 seats, from a multiple of 64.
 */
final class SeatMap extends SeatSearch {
  private static final int[] NO_COUNTS = {};

  /** In {@link #owners}, a block with held or sold seats whose owners have not been derived. */
  private static final long[] DEFERRED_OWNERS = {};

  /** Stands for the id of a hold or order in such a block. No id is this high. */
  private static final long DEFERRED_ID = Long.MAX_VALUE;

  /** Each value's 8 bits, as the lowest bits of 8 bytes. */
  private static final long[] BITS_AS_BYTES =
      LongStream.range(0, 256).map(bits -> Long.expand(bits, 0x0101010101010101L)).toArray();

  private static final VarHandle EIGHT_BYTES =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  /** For each word, a bit for each seat that is not free, and then for each that is sold. */
  private final long[] bits;

  /**
   * By block, allocated while it has a held or sold seat: the hold id, the negated order id, or 0.
   */
  private final long[] @Nullable [] owners;

  /** For each section, its held and then its sold seats. */
  private final int[] counts;

  // The sums of counts.
  private int heldCount;
  private int soldCount;

  /** For each category number, its held, sold and blocked seats; null without categories. */
  private final int @Nullable [] categoryCounts;

  /** Null while no seat is blocked. */
  private @Nullable BlockedSeats blocked;

  /** Null until the event has a channel. */
  private @Nullable Channels channels;

  private int ownerSlotCount;
  private @Nullable UndoLog undoLog;

  /** Passes the seats and the owner of each hold and order. Null if no block is deferred. */
  private @Nullable Consumer<ObjLongConsumer<int[]>> ownerSource;

  SeatMap(SeatLayout layout) {
    super(layout);
    counts = new int[2 * layout.getSections().size()];

    owners = new long[layout.getBlockCount()][];
    bits = new long[2 * Math.ceilDiv(layout.getSeatCount(), Long.SIZE)];

    categoryCounts =
        layout.hasCategories() ? new int[3 * (layout.getPlan().categories().size() + 1)] : null;
  }

  /** Returns the map that replaces this one. {@code extended} starts with this map's layout. */
  SeatMap extendToLayout(SeatLayout extended) {
    if (ownerSource != null) {
      throw new IllegalStateException("deriveOwners must precede an extension");
    }
    SeatMap map = new SeatMap(extended);
    System.arraycopy(bits, 0, map.bits, 0, bits.length);
    System.arraycopy(owners, 0, map.owners, 0, owners.length);
    map.copyRunBounds(this);
    System.arraycopy(counts, 0, map.counts, 0, counts.length);
    map.heldCount = heldCount;
    map.soldCount = soldCount;
    if (categoryCounts != null && map.categoryCounts != null) {
      System.arraycopy(categoryCounts, 0, map.categoryCounts, 0, categoryCounts.length);
    }
    if (blocked != null) {
      blocked.extendToLayout(extended);
    }
    map.blocked = blocked;
    if (channels != null) {
      channels.dropSearches();
    }
    map.channels = channels;
    map.ownerSlotCount = ownerSlotCount;
    return map;
  }

  /** Returns the bits of the seats [{@code from}, {@code to}), which overlap {@code word}. */
  static long getRangeBits(int word, int from, int to) {
    int firstSeat = word * Long.SIZE;
    return (-1L << Math.max(0, from - firstSeat))
        & (-1L >>> Math.max(0, firstSeat + Long.SIZE - to));
  }

  void setUndoLog(@Nullable UndoLog log) {
    undoLog = log;
  }

  /** Reads each cache line of this object, and returns an arbitrary value. */
  int prefetchFields() {
    return layout.getSeatCount() + heldCount + (undoLog == null ? 0 : 1);
  }

  /** Adds the memory that a change of {@code seat} uses, apart from its owner, to {@code loads}. */
  void addSeatLoads(int seat, CacheLoads loads) {
    int block = layout.findBlock(seat);
    loads.addElement(bits, 2 * (seat / Long.SIZE));
    loads.addElement(counts, 2 * layout.getSectionOfBlock(block));
    loads.addElement(owners, block);
    addRunBoundLoad(block, loads);
  }

  /** It reads nothing of the block's array, not even its length. */
  @SuppressWarnings("ReferenceEquality")
  void addOwnerLoad(int seat, CacheLoads loads) {
    int block = layout.findBlock(seat);
    long[] blockOwners = owners[block];
    if (blockOwners != null && blockOwners != DEFERRED_OWNERS) {
      loads.addElement(blockOwners, seat - layout.getBlockStart(block));
    }
  }

  SeatLayout getLayout() {
    return layout;
  }

  int getSeatCount() {
    return layout.getSeatCount();
  }

  /** Returns the modelled size beyond that of an event whose seats are all free. */
  long getModelledBytes() {
    return getOwnerBytes()
        + (blocked == null ? 0 : getSeatCount() / Byte.SIZE)
        + (channels == null ? 0 : channels.getModelledBytes(layout));
  }

  /** Returns what the {@code extended} plan would add to the blocked seats and the channels. */
  long computeGrowthBytes(SeatPlan extended) {
    long blockedBytes =
        blocked == null ? 0 : extended.countSeats() / Byte.SIZE - getSeatCount() / Byte.SIZE;
    return channels == null
        ? blockedBytes
        : blockedBytes
            + MemoryModel.computeChannelBytes(
                extended.countSeats(), extended.sections().size(), channels.getCount())
            - MemoryModel.computeChannelBytes(layout, channels.getCount());
  }

  long getOwnerBytes() {
    return (long) MemoryModel.SEAT_OWNER_BYTES * ownerSlotCount;
  }

  long getBlockedBits(int word) {
    return blocked == null ? 0 : blocked.getBits(word);
  }

  boolean isBlocked(int seat) {
    return (getBlockedBits(seat / Long.SIZE) & (1L << seat)) != 0;
  }

  long getTakenBits(int word) {
    return bits[2 * word];
  }

  @Override
  long getUnavailableBits(int word) {
    return channels == null ? bits[2 * word] : bits[2 * word] | channels.getAssignedBits(word);
  }

  @Nullable Channels findChannels() {
    return channels;
  }

  Channels getOrCreateChannels() {
    if (channels == null) {
      channels = new Channels();
    }
    return channels;
  }

  long getSoldBits(int word) {
    return bits[2 * word + 1];
  }

  boolean isFree(int seat) {
    return (getTakenBits(seat / Long.SIZE) & (1L << seat)) == 0;
  }

  /**
   * Returns 0 if {@code seat} is free or blocked, the hold id, or the negated order id. It may read
   * the holds and orders, so it must not be called during a command.
   */
  long getOwner(int seat) {
    if (Math.abs(getOwnerIfDerived(seat)) == DEFERRED_ID) {
      deriveOwners(() -> {});
    }
    return getOwnerIfDerived(seat);
  }

  @SuppressWarnings("ReferenceEquality")
  private long getOwnerIfDerived(int seat) {
    if (isFree(seat)) {
      return 0;
    }
    int block = layout.findBlock(seat);
    long[] blockOwners = owners[block];
    if (blockOwners == DEFERRED_OWNERS) {
      boolean sold = (getSoldBits(seat / Long.SIZE) & (1L << seat)) != 0;
      return isBlocked(seat) ? 0 : sold ? -DEFERRED_ID : DEFERRED_ID;
    }
    return blockOwners == null ? 0 : blockOwners[seat - layout.getBlockStart(block)];
  }

  /**
   * Marks the seats of the restored holds and orders, before any search. Their owners are read from
   * {@code source} when one is needed.
   */
  void restoreOwnedSeats(
      RestoredSeats held, RestoredSeats sold, Consumer<ObjLongConsumer<int[]>> source) {
    ownerSource = source;
    for (int block = 0; block < owners.length; block++) {
      int section = layout.getSectionOfBlock(block);
      int start = layout.getBlockStart(block);
      int end = layout.getBlockStart(block + 1);
      for (int from = start, to; from < end; from = to) {
        to = findCategoryEnd(section, from, end);
        restoreRange(section, from, to, held, sold);
      }
      if (hasOwnedSeat(start, end)) {
        owners[block] = DEFERRED_OWNERS;
        ownerSlotCount += end - start;
      }
    }
  }

  /** The seats [{@code from}, {@code to}) of {@code section} have one category. */
  private void restoreRange(int section, int from, int to, RestoredSeats held, RestoredSeats sold) {
    int addedHeldCount = 0;
    int addedSoldCount = 0;
    for (int word = from / Long.SIZE; word * Long.SIZE < to; word++) {
      long soldBits = sold.getBits(word) & getRangeBits(word, from, to);
      long heldBits = held.getBits(word) & getRangeBits(word, from, to) & ~soldBits;
      bits[2 * word] |= heldBits | soldBits;
      bits[2 * word + 1] |= soldBits;
      addedHeldCount += Long.bitCount(heldBits);
      addedSoldCount += Long.bitCount(soldBits);
    }
    addToCounts(section, from, addedHeldCount, addedSoldCount);
  }

  /** Derives the owners of all blocks that lack them. */
  @SuppressWarnings("ReferenceEquality")
  void deriveOwners(Runnable progress) {
    if (ownerSource == null) {
      return;
    }
    for (int block = 0; block < owners.length; block++) {
      if (owners[block] == DEFERRED_OWNERS) {
        owners[block] = new long[layout.getBlockStart(block + 1) - layout.getBlockStart(block)];
      }
    }
    ownerSource.accept(
        (seats, owner) -> {
          for (int index = 0; index < seats.length; ) {
            int block = layout.findBlock(seats[index]);
            int start = layout.getBlockStart(block);
            long[] blockOwners = getWritableOwners(block);
            do {
              blockOwners[seats[index++] - start] = owner;
            } while (index < seats.length && seats[index] - start < blockOwners.length);
          }
          progress.run();
        });
    ownerSource = null;
  }

  /** Sets the value that {@link #getOwner} returns for each of {@code seats}. */
  void setOwner(int[] seats, long owner) {
    if (undoLog != null) {
      undoLog.addStep(captureOwners(seats));
    }
    for (int seat : seats) {
      setSeatOwner(seat, owner);
    }
  }

  /** Returns an action that restores the present owners of {@code seats}. */
  private Runnable captureOwners(int[] seats) {
    long[] previous = new long[seats.length];
    for (int index = 0; index < seats.length; index++) {
      previous[index] = getOwnerIfDerived(seats[index]);
    }
    return () -> {
      for (int index = 0; index < seats.length; index++) {
        setSeatOwner(seats[index], previous[index]);
      }
    };
  }

  @SuppressWarnings("ReferenceEquality")
  private void setSeatOwner(int seat, long owner) {
    int block = layout.findBlock(seat);
    setState(seat, layout.getSectionOfBlock(block), owner != 0 ? 1 : 0, owner < 0 ? 1 : 0);
    long[] blockOwners = getWritableOwners(block);
    if (Math.abs(owner) == DEFERRED_ID) {
      owners[block] = DEFERRED_OWNERS; // An undo refills a block that had become empty.
    } else if (blockOwners != DEFERRED_OWNERS) {
      blockOwners[seat - layout.getBlockStart(block)] = owner;
    }
    if (owner == 0) {
      releaseOwnersIfEmpty(block);
    }
    invalidateBlock(block, owner == 0);
    if (channels != null) {
      channels.invalidateSeat(seat, block, owner == 0);
    }
  }

  /** Returns whether a seat in [{@code from}, {@code to}) is held or sold. */
  boolean hasOwnedSeat(int from, int to) {
    for (int word = from / Long.SIZE; word * Long.SIZE < to; word++) {
      long takenBits = getTakenBits(word);
      if (takenBits != 0
          && (takenBits & ~getBlockedBits(word) & getRangeBits(word, from, to)) != 0) {
        return true;
      }
    }
    return false;
  }

  /** Blocks the free ones of {@code seats}, or frees the blocked ones, and returns their number. */
  int setBlocked(SeatSet seats, boolean blocking) {
    if (undoLog != null) {
      int[] changing =
          Arrays.stream(seats.getIntervalStarts())
              .flatMap(start -> IntStream.range(start, start + seats.getIntervalLength()))
              .filter(seat -> blocking ? isFree(seat) : isBlocked(seat))
              .toArray();
      if (changing.length > 0) {
        undoLog.addStep(() -> setBlocked(new SeatSelection.Named(changing), !blocking));
      }
    }
    return flipBlocked(
        seats, blocking ? 1 : -1, blocking ? word -> ~getTakenBits(word) : this::getBlockedBits);
  }

  /** Adds the blocked seats, if there are any, to {@code parts}. */
  void captureBlocked(List<Snapshot> parts) {
    if (blocked != null) {
      parts.add(blocked.captureBits());
    }
  }

  void restoreBlocked(byte[] body) {
    long[] restored = BlockedSeats.decodeBits(body);
    flipBlocked(
        new SeatSet.Interval(0, getSeatCount()), 1, word -> restored[word] & ~getTakenBits(word));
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

  /** Returns whether a seat in [{@code from}, {@code to}) is free and in no channel. */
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
      if (blocked != null) {
        letters -=
            ('h' - 'b') * BITS_AS_BYTES[(int) (blocked.getBits(seat / Long.SIZE) >>> seat) & 0xFF];
      }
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
    return layout.createSummaries(
        counts, blocked == null ? NO_COUNTS : blocked.getCountsBySection());
  }

  /** Adds the totals to {@code settings}. */
  Result.EventCounts countSeats(Result.EventSummary settings, long creationIndex) {
    return new Result.EventCounts(
        settings,
        getSeatCount(),
        heldCount,
        soldCount,
        blocked == null ? 0 : blocked.getCount(),
        creationIndex);
  }

  /** Returns the numbers of all, held, sold and blocked seats. */
  int[] listTotals() {
    return new int[] {
      getSeatCount(), heldCount, soldCount, blocked == null ? 0 : blocked.getCount()
    };
  }

  List<Result.CategorySummary> summarizeCategories() {
    if (categoryCounts == null) {
      return List.of();
    }
    List<Result.CategorySummary> summaries = new ArrayList<>();
    for (Category category : layout.getPlan().categories()) {
      int number = summaries.size() + 1;
      summaries.add(
          new Result.CategorySummary(
              category,
              layout.getCategories().getSeatCount(number),
              categoryCounts[3 * number],
              categoryCounts[3 * number + 1],
              categoryCounts[3 * number + 2]));
    }
    return summaries;
  }

  /** Sets the two bits of {@code seat}; {@code taken} and {@code sold} are 0 or 1. */
  private void setState(int seat, int section, int taken, int sold) {
    int word = seat / Long.SIZE;
    int wasTaken = (int) (getTakenBits(word) >>> seat) & 1;
    int wasSold = (int) (getSoldBits(word) >>> seat) & 1;
    bits[2 * word] ^= (long) (taken ^ wasTaken) << seat;
    bits[2 * word + 1] ^= (long) (sold ^ wasSold) << seat;
    addToCounts(section, seat, (taken - sold) - (wasTaken - wasSold), sold - wasSold);
  }

  /** Counts seats of the category of {@code seat}, which is in {@code section}. */
  private void addToCounts(int section, int seat, int addedHeldCount, int addedSoldCount) {
    counts[2 * section] += addedHeldCount;
    counts[2 * section + 1] += addedSoldCount;
    heldCount += addedHeldCount;
    soldCount += addedSoldCount;
    if (categoryCounts != null) {
      int category = layout.findCategory(section, seat);
      categoryCounts[3 * category] += addedHeldCount;
      categoryCounts[3 * category + 1] += addedSoldCount;
    }
  }

  /**
   * Flips those of {@code seats} that have a bit in {@code changingBits} of their word, and returns
   * their number. {@code sign} is 1 if they become blocked, and -1 if they become free.
   */
  private int flipBlocked(SeatSet seats, int sign, IntToLongFunction changingBits) {
    BlockedSeats target = blocked == null ? new BlockedSeats(layout) : blocked;
    int totalCount = 0;
    for (int start : seats.getIntervalStarts()) {
      int to = start + seats.getIntervalLength();
      for (int block = layout.findBlock(start); layout.getBlockStart(block) < to; block++) {
        int count =
            flipInBlock(
                target,
                block,
                Math.max(start, layout.getBlockStart(block)),
                Math.min(to, layout.getBlockStart(block + 1)),
                sign,
                changingBits);
        target.addToCount(layout.getSectionOfBlock(block), sign * count);
        totalCount += count;
        invalidateBlock(block, true);
        if (channels != null) {
          channels.invalidateBlock(block);
        }
      }
    }
    blocked = target.isEmpty() ? null : target;
    return totalCount;
  }

  /** Flips the seats [{@code from}, {@code to}) of {@code block}, and counts them by category. */
  private int flipInBlock(
      BlockedSeats target, int block, int from, int to, int sign, IntToLongFunction changingBits) {
    if (categoryCounts == null) {
      return flipRange(target, from, to, changingBits);
    }
    int section = layout.getSectionOfBlock(block);
    int totalCount = 0;
    for (int seat = from; seat < to; ) {
      int end = findCategoryEnd(section, seat, to);
      int count = flipRange(target, seat, end, changingBits);
      categoryCounts[3 * layout.findCategory(section, seat) + 2] += sign * count;
      totalCount += count;
      seat = end;
    }
    return totalCount;
  }

  /** Returns the end of the seats from {@code from} on that have its category, up to {@code to}. */
  private int findCategoryEnd(int section, int from, int to) {
    int start = layout.getSectionStart(section);
    return categoryCounts == null
        ? to
        : start + layout.getCategories().findCategoryEnd(section, from - start, to - start);
  }

  private int flipRange(BlockedSeats target, int from, int to, IntToLongFunction changingBits) {
    int count = 0;
    for (int word = from / Long.SIZE; word * Long.SIZE < to; word++) {
      long changed = changingBits.applyAsLong(word) & getRangeBits(word, from, to);
      bits[2 * word] ^= changed;
      target.flipBits(word, changed);
      count += Long.bitCount(changed);
    }
    return count;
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

  private void releaseOwnersIfEmpty(int block) {
    int start = layout.getBlockStart(block);
    int end = layout.getBlockStart(block + 1);

    if (!hasOwnedSeat(start, end)) {
      owners[block] = null;
      ownerSlotCount -= end - start;
    }
  }
}
