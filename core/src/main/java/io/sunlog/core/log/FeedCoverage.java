package io.sunlog.core.log;

/**
 * The indexes in one replica's change feed. Each index from {@code retainedIndex} through {@code
 * lastIndex} is stored, absent or missing.
 *
 * @param retainedIndex the first index that the replica's retention has not deleted
 * @param lastIndex the last index that was appended, or skipped by a snapshot
 * @param stored the indexes on the replica's disk
 * @param absent the indexes that no replica stores: they expired, were skipped by a restore or a
 *     recovery, or lost every copy
 */
public record FeedCoverage(long retainedIndex, long lastIndex, IndexSet stored, IndexSet absent) {
  public static final FeedCoverage EMPTY = new FeedCoverage(1, 0, IndexSet.EMPTY, IndexSet.EMPTY);

  /** Returns the first index that this replica or a peer may store. */
  public long getFirstIndex() {
    return findNextIndex(1);
  }

  /** Returns the least index from {@code index} on that is neither deleted nor absent. */
  public long findNextIndex(long index) {
    return absent.findNextExcluded(Math.max(index, retainedIndex));
  }

  /** Returns the gaps: the indexes that the replica has yet to fetch. */
  public IndexSet getMissing() {
    return IndexSet.ofRange(retainedIndex, lastIndex).withoutIndexes(stored).withoutIndexes(absent);
  }

  public boolean isComplete() {
    return getMissing().isEmpty();
  }
}
