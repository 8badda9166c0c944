package io.sunlog.inventory;

/**
 * The scopes of the entries that are about to be applied, whose events should not be evicted. It is
 * a hint: scopes can share a bucket, and a new leader can replace an entry. One thread records
 * scopes without a lock, while the owner of the {@link EventStore} tests them. See
 * journal/hang-706-lagging-replica-stays-behind.md.
 */
final class UpcomingScopes {
  private static final int BUCKET_BITS = 14;
  private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

  /** By bucket, the last index that has one of its scopes. Most states never evict. */
  private volatile long[] lastIndexes = {};

  private long appliedIndex;

  void recordScope(long scope, long index) {
    if (lastIndexes.length == 0) {
      lastIndexes = new long[1 << BUCKET_BITS];
    }
    lastIndexes[getBucket(scope)] = index;
  }

  void recordAppliedIndex(long index) {
    appliedIndex = index;
  }

  boolean containsScope(long scope) {
    long[] indexes = lastIndexes;
    return indexes.length > 0 && indexes[getBucket(scope)] > appliedIndex;
  }

  private static int getBucket(long scope) {
    return (int) ((scope * HASH_MULTIPLIER) >>> (Long.SIZE - BUCKET_BITS));
  }
}
