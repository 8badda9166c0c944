package io.sunlog.core.model.log;

import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Places the index range at which a restore or a recovery continues. Ids and feed positions are
 * indexes, so the range must avoid those of every history that has been lost.
 *
 * <p>A gap separates it from the lost continuation of its own log. A sibling, which is another
 * restore or recovery of the same data, may have left no evidence, so only a random start can avoid
 * that. See journal/recovery-random-range.md.
 */
public final class IndexRanges {
  /** Earlier releases started at the microseconds since 1970, which reach this in 2041. */
  public static final long MIN_START_INDEX = 1L << 51;

  /** Leaves 2^50 further indexes that are exact as JSON numbers. */
  public static final long MAX_START_INDEX = (1L << 53) - (1L << 50);

  /** Exceeds the number of entries that a log can have gained after its last surviving one. */
  public static final long MIN_GAP = 1L << 38;

  /** A consumer may wait for an index up to this far beyond the end of the log. */
  public static final long MAX_AWAITED_DISTANCE = 1L << 30;

  /** A start is drawn from this part of the remaining indexes, which last for about 110 starts. */
  private static final int REMAINDER_DIVISOR = 8;

  private IndexRanges() {}

  /** Returns whether {@code index} lies where a log continues after a restore or recovery. */
  public static boolean isInRandomRange(long index) {
    return MIN_START_INDEX <= index && index < MAX_START_INDEX + MIN_GAP;
  }

  public static boolean hasRangeAfter(long lastIndex) {
    return lastIndex < MAX_START_INDEX - 2 * MIN_GAP;
  }

  /** Returns a start for a log that ends at {@code lastIndex}. Requires {@link #hasRangeAfter}. */
  public static long chooseStart(long lastIndex, RandomGenerator random) {
    long minIndex = Math.max(lastIndex, MIN_START_INDEX) + MIN_GAP;
    return minIndex + random.nextLong((MAX_START_INDEX - minIndex) / REMAINDER_DIVISOR);
  }

  /**
   * Returns the skipped range after whose start a consumer at {@code index} has read another
   * history, or null if {@code index} belongs to the log that ends at {@code lastIndex}.
   *
   * <p>A sibling's index does not show where it forked, so it gets the first range with a random
   * end.
   */
  public static IndexSet.@Nullable Range findLostRange(
      IndexSet skipped, long index, long lastIndex) {
    boolean inSibling = index - lastIndex > MAX_AWAITED_DISTANCE;
    for (IndexSet.Range range : skipped.ranges()) {
      if (range.first() <= index && index <= range.last()) {
        if (index < MIN_START_INDEX || index - range.first() < MIN_GAP - 1) {
          return range;
        }
        inSibling = true;
      }
    }
    if (!inSibling || skipped.ranges().isEmpty()) {
      return null;
    }
    return skipped.ranges().stream()
        .filter(range -> range.last() >= MIN_START_INDEX)
        .findFirst()
        .orElse(skipped.ranges().getLast());
  }
}
