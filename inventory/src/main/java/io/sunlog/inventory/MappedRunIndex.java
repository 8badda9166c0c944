package io.sunlog.inventory;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Finds free runs in mapped sections. After a search has failed in a block, it records the lengths
 * of that block's runs by category, so that later searches skip the block until a seat changes.
 */
final class MappedRunIndex {
  /** A search of many sections skips aligned groups of this many blocks in the same way. */
  static final int GROUP_BLOCKS = 32;

  private final SeatSearch seats;
  private final SeatLayout layout;

  /** By block, the index in {@link #lengthSets} of its lowest category. */
  private final int[] firstSetIndexes;

  /**
   * For each category of each block, {@link #getLengthBit} of every run that overlaps the block.
   */
  private final long[] lengthSets;

  /** By block, whether its length sets are up to date. */
  private final boolean[] summarized;

  /** By group and category number, the union of its blocks' length sets; null if out of date. */
  private final long[] @Nullable [] groupLengthSets;

  MappedRunIndex(SeatSearch seats, SeatLayout layout) {
    this.seats = seats;
    this.layout = layout;
    summarized = new boolean[layout.getBlockCount()];
    groupLengthSets = new long[Math.ceilDiv(summarized.length, GROUP_BLOCKS)][];
    firstSetIndexes = new int[summarized.length + 1];
    for (int block = 0; block < summarized.length; block++) {
      firstSetIndexes[block + 1] =
          firstSetIndexes[block]
              + (layout.isMappedBlock(block) ? Long.bitCount(layout.getBlockCategories(block)) : 0);
    }
    lengthSets = new long[firstSetIndexes[summarized.length]];
  }

  /** Notes that a seat of {@code block} was taken or freed. Its run may overlap a neighbor. */
  void invalidateBlock(int block) {
    for (int near = Math.max(block - 1, 0); near <= block + 1 && near < summarized.length; near++) {
      if (summarized[near]) {
        summarized[near] = false;
        groupLengthSets[near / GROUP_BLOCKS] = null;
      }
    }
  }

  /** Returns whether the complete group at {@code firstBlock} is mapped and has no matching run. */
  boolean canSkipGroup(int firstBlock, int count, long categories, int skippedLength) {
    long[] sets = groupLengthSets[firstBlock / GROUP_BLOCKS];
    if (sets == null) {
      sets = summarizeGroup(firstBlock);
      groupLengthSets[firstBlock / GROUP_BLOCKS] = sets;
    }
    if (sets == null) {
      return false;
    }
    long lengths = 0;
    for (long rest = categories; rest != 0; rest &= rest - 1) {
      lengths |= sets[Long.numberOfTrailingZeros(rest)];
    }
    return !hasMatchingLength(lengths, count, skippedLength);
  }

  /**
   * Implements {@link SeatSearch#findFreeRun} for the runs that overlap the mapped {@code block}.
   */
  int findRun(int block, int from, int to, int count, long categories, int skippedLength) {
    if (summarized[block] && !mayHaveRun(block, count, categories, skippedLength)) {
      return SeatSearch.NOT_FOUND;
    }
    RunCursor run = new RunCursor(block, Math.max(from, layout.getBlockStart(block)), to);
    while (run.moveToNextRun()) {
      int start = Math.max(run.start, from);
      if (run.end - start >= count
          && run.end - run.start != skippedLength
          && (categories & (1L << run.getCategory())) != 0) {
        return start;
      }
    }
    if (!summarized[block]) {
      summarizeBlock(block);
    }
    return SeatSearch.NOT_FOUND;
  }

  private boolean mayHaveRun(int block, int count, long categories, int skippedLength) {
    long lengths = 0;
    for (long rest = categories & layout.getBlockCategories(block); rest != 0; rest &= rest - 1) {
      lengths |= lengthSets[getSetIndex(block, Long.numberOfTrailingZeros(rest))];
    }
    return hasMatchingLength(lengths, count, skippedLength);
  }

  private static boolean hasMatchingLength(long lengths, int count, int skippedLength) {
    boolean hasOwnBit = skippedLength != SeatSearch.SKIP_NO_RUN && skippedLength < Long.SIZE;
    return (lengths & -getLengthBit(count) & ~(hasOwnBit ? getLengthBit(skippedLength) : 0)) != 0;
  }

  /** Returns null if the group has a block of a uniform section. */
  private long @Nullable [] summarizeGroup(int firstBlock) {
    for (int block = firstBlock; block < firstBlock + GROUP_BLOCKS; block++) {
      if (!layout.isMappedBlock(block)) {
        return null;
      }
    }
    long[] sets = new long[layout.getPlan().categories().size() + 1];
    for (int block = firstBlock; block < firstBlock + GROUP_BLOCKS; block++) {
      if (!summarized[block]) {
        summarizeBlock(block);
      }
      int setIndex = firstSetIndexes[block];
      for (long rest = layout.getBlockCategories(block); rest != 0; rest &= rest - 1) {
        sets[Long.numberOfTrailingZeros(rest)] |= lengthSets[setIndex++];
      }
    }
    return sets;
  }

  private void summarizeBlock(int block) {
    Arrays.fill(lengthSets, firstSetIndexes[block], firstSetIndexes[block + 1], 0);
    RunCursor run = new RunCursor(block, layout.getBlockStart(block), Integer.MAX_VALUE);
    while (run.moveToNextRun()) {
      lengthSets[getSetIndex(block, run.getCategory())] |= getLengthBit(run.end - run.start);
    }
    summarized[block] = true;
  }

  private int getSetIndex(int block, int category) {
    return firstSetIndexes[block]
        + Long.bitCount(layout.getBlockCategories(block) & ((1L << category) - 1));
  }

  /** The highest bit stands for every {@code length} from 64. */
  private static long getLengthBit(int length) {
    return 1L << (Math.min(length, Long.SIZE) - 1);
  }

  /** Visits whole free runs, from the segment of one seat of a block to the end of that block. */
  private final class RunCursor {
    int start;
    int end;
    private final int section;
    private final int sectionStart;
    private final RowTable rows;
    private final int limit;
    private int segment;

    RunCursor(int block, int from, int to) {
      section = layout.getSectionOfBlock(block);
      sectionStart = layout.getSectionStart(section);
      rows = layout.getSections().get(section).rows();
      limit = Math.min(to, layout.getBlockStart(block + 1));
      segment = rows.findSegment(from - sectionStart);
      end = sectionStart + rows.getSegmentStart(segment);
    }

    boolean moveToNextRun() {
      start = seats.findSeat(false, end, limit);
      if (start >= limit) {
        return false;
      }
      while (sectionStart + rows.getSegmentStart(segment + 1) <= start) {
        segment++;
      }
      end = seats.findSeat(true, start, sectionStart + rows.getSegmentStart(segment + 1));
      return true;
    }

    int getCategory() {
      return layout.getCategories().getSegmentCategory(section, segment);
    }
  }
}
