package io.sunlog.core.execution;

/**
 * The range of indexes for whose commands units are loaded ahead. A unit that is loaded too early
 * is evicted before its use, and its second load suspends execution. So the range shrinks at each
 * such miss, and grows with the applied indexes. See
 * journal/hang-706-lagging-replica-stays-behind.md.
 */
final class PrefetchWindow {
  private static final int MIN_INDEX_COUNT = 1 << 10;
  private static final int MAX_INDEX_COUNT = 1 << 16;

  /** The range grows by one index for this many that are applied. */
  private static final int GROWTH_DIVISOR = 16;

  private double indexCount = MAX_INDEX_COUNT;
  private long appliedIndex;

  /** The last index whose units have been requested. */
  private long prefetchedIndex;

  void recordAppliedIndex(long index) {
    double growth = (double) Math.max(0, index - appliedIndex) / GROWTH_DIVISOR;
    indexCount = Math.min(MAX_INDEX_COUNT, indexCount + growth);
    appliedIndex = index;
  }

  long getNextIndex() {
    return Math.max(prefetchedIndex, appliedIndex) + 1;
  }

  long getLastIndex() {
    return appliedIndex + (long) indexCount;
  }

  void recordPrefetchedIndex(long index) {
    prefetchedIndex = index;
  }

  /**
   * The other units in the range may be missing too, so it is examined again. A miss among fewer
   * indexes than the minimum is of a large unit, whose repeated prefetch would only delay others.
   */
  void recordMiss() {
    if (prefetchedIndex - appliedIndex < MIN_INDEX_COUNT) {
      return;
    }
    indexCount = Math.max(MIN_INDEX_COUNT, indexCount / 2);
    prefetchedIndex = appliedIndex;
  }
}
