package io.sunlog.controller;

import org.jspecify.annotations.Nullable;

/**
 * The records of up to {@link #CAPACITY} scopes, in a set-associative cache. It never rehashes, so
 * every lookup takes constant time.
 */
final class ScopeTable {
  private static final int SET_INDEX_BITS = 13;
  private static final int SET_SIZE = 16;
  static final int CAPACITY = SET_SIZE << SET_INDEX_BITS;

  private final int replicaCount;
  private final long[] scopes = new long[CAPACITY];
  private final @Nullable ScopeRecord[] records = new ScopeRecord[CAPACITY];

  ScopeTable(int replicaCount) {
    this.replicaCount = replicaCount;
  }

  /**
   * Returns the record of {@code scope}, which must not be the global scope. A new record replaces
   * the least active one of a full set. Returns null if all of that set are granted or queued.
   */
  @Nullable ScopeRecord findOrAddRecord(long scope, long nowNanos) {
    int first = SET_SIZE * (int) ((scope * 0x9E3779B97F4A7C15L) >>> (Long.SIZE - SET_INDEX_BITS));
    for (int slot = first; slot < first + SET_SIZE; slot++) {
      if (scopes[slot] == scope) {
        return records[slot];
      }
    }
    int evictedSlot = findEvictableSlot(first, nowNanos);
    if (evictedSlot < 0) {
      return null;
    }
    scopes[evictedSlot] = scope;
    records[evictedSlot] = new ScopeRecord(scope, replicaCount, nowNanos);
    return records[evictedSlot];
  }

  /** Examines few records, because each is a cache miss. */
  private int findEvictableSlot(int first, long nowNanos) {
    for (int slot = first; slot < first + SET_SIZE; slot++) {
      if (records[slot] == null) {
        return slot;
      }
    }
    int evictedSlot = -1;
    double lowestRate = Double.MAX_VALUE;
    int candidateCount = 0;
    for (int offset = 0; offset < SET_SIZE && candidateCount < 2; offset++) {
      int slot = first + Math.floorMod(Long.hashCode(nowNanos) + offset, SET_SIZE);
      ScopeRecord record = records[slot];
      if (record != null && record.queue == null && record.getOpenGrant() == null) {
        candidateCount++;
        if (record.getRateAt(nowNanos) < lowestRate) {
          lowestRate = record.getRateAt(nowNanos);
          evictedSlot = slot;
        }
      }
    }
    return evictedSlot;
  }
}
