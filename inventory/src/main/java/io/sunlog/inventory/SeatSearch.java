package io.sunlog.inventory;

import io.sunlog.inventory.SeatSelection.BestAvailable;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The search for the best available seats of one channel, or of the public sale, with its caches.
 */
abstract class SeatSearch {
  static final int NOT_FOUND = -1;

  /** As the length of the runs that a search skips. */
  static final int SKIP_NO_RUN = 0;

  final SeatLayout layout;

  /**
   * By block, an upper bound on the length of the free runs within a row that start there. A failed
   * search lowers it and a freed seat resets it, so searches skip sold-out and fragmented blocks.
   * Mapped blocks use {@link #mappedRuns} instead.
   */
  private final int[] runBounds;

  /** Null without mapped sections. */
  private final @Nullable MappedRunIndex mappedRuns;

  private long searchedBlockCount;

  SeatSearch(SeatLayout layout) {
    this.layout = layout;
    runBounds = new int[layout.getBlockCount()];
    Arrays.fill(runBounds, Integer.MAX_VALUE);
    mappedRuns = layout.hasMappedSections() ? new MappedRunIndex(this, layout) : null;
  }

  /** Returns the bits of the seats of {@code word} that this search must not take. */
  abstract long getUnavailableBits(int word);

  /** The layout of {@code previous} is a prefix of this one. */
  void copyRunBounds(SeatSearch previous) {
    System.arraycopy(previous.runBounds, 0, runBounds, 0, previous.runBounds.length);
  }

  void addRunBoundLoad(int block, CacheLoads loads) {
    loads.addElement(runBounds, block);
  }

  /** Notes a change in {@code block}. With {@code freed}, a seat may have become available. */
  void invalidateBlock(int block, boolean freed) {
    if (freed) {
      resetRunBounds(block);
    }
    if (mappedRuns != null) {
      mappedRuns.invalidateBlock(block);
    }
  }

  /** Returns the number of blocks that all searches have visited, as a measure of work. */
  long getSearchedBlockCount() {
    return searchedBlockCount;
  }

  /** Returns the best seats, or null if none fit or the section or category does not exist. */
  int @Nullable [] findBestAvailable(BestAvailable best) {
    int from = 0;
    int to = layout.getSeatCount();
    if (!best.section().isEmpty()) {
      int section = layout.findSection(best.section());
      if (section == SeatLayout.NO_SECTION) {
        return null;
      }
      from = layout.getSectionStart(section);
      to = layout.getSectionStart(section + 1);
    }
    long categories = layout.getCategories().findEligibleSet(best.category());
    int runLength = best.adjacent() ? best.count() : 1;
    // A run with one seat more would leave that seat single.
    int skippedLength = best.adjacent() && mappedRuns != null ? runLength + 1 : SKIP_NO_RUN;
    int[] seats = new int[best.count()];
    for (int foundCount = 0; foundCount < seats.length; ) {
      int start = findFreeRun(from, to, runLength, categories, skippedLength);
      if (start == NOT_FOUND && skippedLength != SKIP_NO_RUN) {
        start = findFreeRun(from, to, runLength, categories, SKIP_NO_RUN);
      }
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
   * one segment of the set {@code categories}, or {@link #NOT_FOUND}. It skips the runs of exactly
   * {@code skippedLength} in mapped sections.
   */
  int findFreeRun(int from, int to, int count, long categories, int skippedLength) {
    if (from >= to) {
      return NOT_FOUND;
    }
    for (int block = layout.findBlock(from); layout.getBlockStart(block) < to; block++) {
      searchedBlockCount++;
      if (mappedRuns != null
          && startsInnerGroup(block, from, to)
          && mappedRuns.canSkipGroup(block, count, categories, skippedLength)) {
        block += MappedRunIndex.GROUP_BLOCKS - 1;
        continue;
      }
      if (runBounds[block] < count || (layout.getBlockCategories(block) & categories) == 0) {
        continue;
      }
      if (mappedRuns != null && layout.isMappedBlock(block)) {
        int start = mappedRuns.findRun(block, from, to, count, categories, skippedLength);
        if (start != NOT_FOUND) {
          return start;
        }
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

  /** The group at {@code from} does not count: most searches end there, without its summary. */
  private boolean startsInnerGroup(int block, int from, int to) {
    int endBlock = block + MappedRunIndex.GROUP_BLOCKS;
    return block % MappedRunIndex.GROUP_BLOCKS == 0
        && layout.getBlockStart(block) > from
        && endBlock <= layout.getBlockCount()
        && layout.getBlockStart(endBlock) <= to;
  }

  private void resetRunBounds(int block) {
    runBounds[block] = Integer.MAX_VALUE;
    if (layout.getBlockStart(block) > layout.getSectionStart(layout.getSectionOfBlock(block))) {
      runBounds[block - 1] = Integer.MAX_VALUE;
    }
  }

  /** Searches the runs that start in [{@code from}, {@code to}), a part of {@code section}. */
  private int findRunInSection(int section, int from, int to, int count) {
    if (count > layout.getRowLength(section)) {
      return NOT_FOUND;
    }
    int seat = findSeat(false, from, to);
    while (seat < to) {
      int runEnd =
          findSeat(true, seat, Math.min(layout.findSegmentEnd(section, seat), seat + count));
      if (runEnd - seat == count) {
        return seat;
      }
      seat = runEnd < to ? findSeat(false, skipShortRuns(section, runEnd, count), to) : to;
    }
    return NOT_FOUND;
  }

  /**
   * Returns the first seat, from {@code from} on in its word, that may start {@code count} free
   * seats in one row of the uniform {@code section}, or else the first seat of the next word.
   */
  private int skipShortRuns(int section, int from, int count) {
    int word = from / Long.SIZE;
    long starts = ~getUnavailableBits(word) & (-1L << from);
    int length = Math.min(count, Long.SIZE);
    // The signed shift assumes that a run at the end of the word is long enough.
    for (int tested = 1; tested < length; tested *= 2) {
      starts &= starts >> Math.min(tested, length - tested);
    }
    for (int rowEnd = layout.findSegmentEnd(section, from);
        starts != 0 && rowEnd - count + 1 < (word + 1) * Long.SIZE;
        rowEnd += layout.getRowLength(section)) {
      starts &= ~SeatMap.getRangeBits(word, rowEnd - count + 1, rowEnd);
    }
    return word * Long.SIZE + Long.numberOfTrailingZeros(starts);
  }

  /** Returns the first seat in [from, to) whose bit equals {@code taken}, or {@code to}. */
  int findSeat(boolean taken, int from, int to) {
    for (int seat = from; seat < to; seat = (seat | (Long.SIZE - 1)) + 1) {
      long word = getUnavailableBits(seat / Long.SIZE);
      long matches = (taken ? word : ~word) >>> seat;
      if (matches != 0) {
        return Math.min(to, seat + Long.numberOfTrailingZeros(matches));
      }
    }
    return to;
  }
}
