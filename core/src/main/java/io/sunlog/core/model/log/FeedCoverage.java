package io.sunlog.core.model.log;

import io.sunlog.core.model.support.Wire;

/**
 * The indexes in one replica's change feed. Each index from {@code retentionIndex} through {@code
 * lastIndex} is stored, absent or in a gap.
 *
 * @param retentionIndex the first index that the cluster keeps; see {@link Payload.Retention}
 * @param expiryIndex the first index that this replica's own limits of age and size keep; at least
 *     {@code retentionIndex}
 * @param lastIndex the last index that was appended, or skipped by a snapshot
 * @param stored the indexes on the replica's disk
 * @param absent the indexes that no replica stores: a restore or a recovery skipped them, or they
 *     lost every copy
 * @param sizeLimitBytes this replica's size limit; {@link Long#MAX_VALUE} if none is known
 */
public record FeedCoverage(
    @Wire.Range(min = 1) long retentionIndex,
    @Wire.Range(min = 1) long expiryIndex,
    @Wire.Range long lastIndex,
    IndexSet stored,
    IndexSet absent,
    @Wire.Range(max = Long.MAX_VALUE) long sizeLimitBytes) {
  public static final FeedCoverage EMPTY =
      new FeedCoverage(1, 1, 0, IndexSet.EMPTY, IndexSet.EMPTY, Long.MAX_VALUE);

  /** Returns the first index that this replica or a peer may store. */
  public long getFirstIndex() {
    return findNextIndex(1);
  }

  /** Returns the least index from {@code index} on that is retained and not absent. */
  public long findNextIndex(long index) {
    return absent.findNextExcluded(Math.max(index, retentionIndex));
  }

  /** Returns the indexes that the replica must read from a peer. */
  public IndexSet getGaps() {
    return findGapsFrom(retentionIndex);
  }

  /** Returns the gaps that the replica has yet to fetch: those that its own limits keep. */
  public IndexSet getMissing() {
    return findGapsFrom(expiryIndex);
  }

  public boolean isComplete() {
    return getMissing().isEmpty();
  }

  private IndexSet findGapsFrom(long index) {
    return IndexSet.ofRange(index, lastIndex).withoutIndexes(stored).withoutIndexes(absent);
  }
}
