package io.sunlog.core.model.memory;

import io.sunlog.core.model.log.Payload;

/**
 * Divides a heap among the replicated state and everything else. Only the result is in the log, so
 * a later version may divide it differently. See journal/memory-budget.md.
 */
public final class HeapShares {
  /** For the bounded queues and the connections. */
  private static final long QUEUE_RESERVE_BYTES = 256L << 20;

  /** The collector gets this part of the heap. */
  private static final int COLLECTOR_RESERVE_DIVISOR = 8;

  /** A replica that installs a snapshot holds its old state until the new one is complete. */
  private static final int STATE_COPY_COUNT = 2;

  private static final int SESSION_SHARE_DIVISOR = 4;
  private static final long MIN_SESSION_BYTES = 32L << 10;

  /** A session table at the default limits. */
  private static final long MAX_SESSION_BYTES = 512L << 20;

  /** Leaves room for the feed's half of the volume, and for snapshot files that are half in use. */
  private static final int VOLUME_SHARE_DIVISOR = 4;

  /** The resident part of a paged state, if the heap is unknown. */
  private static final long DEFAULT_RESIDENT_BYTES = 128L << 20;

  private HeapShares() {}

  /** Returns the modelled size of a paged state that fits {@code volumeBytes}; never 0. */
  public static long computeDiskBudget(long volumeBytes) {
    return Math.ceilDiv(volumeBytes, VOLUME_SHARE_DIVISOR);
  }

  /** Returns the size of the volume from which the disk budget {@code diskBytes} follows. */
  public static long computeVolumeBytes(long diskBytes) {
    return Math.min(diskBytes, Long.MAX_VALUE / VOLUME_SHARE_DIVISOR) * VOLUME_SHARE_DIVISOR;
  }

  /** Returns how much of a paged state stays in {@code heapBytes}, which are 0 if unknown. */
  public static long computeResidentLimit(long heapBytes) {
    return heapBytes == 0 ? DEFAULT_RESIDENT_BYTES : computeBudget(0, heapBytes).stateBytes();
  }

  /** Returns the budget that fits the {@code heapBytes} of {@code replica}. */
  public static Payload.MemoryBudget computeBudget(int replica, long heapBytes) {
    long reserveBytes =
        Math.min(heapBytes / 2, QUEUE_RESERVE_BYTES + heapBytes / COLLECTOR_RESERVE_DIVISOR);
    long copyBytes = (heapBytes - reserveBytes) / STATE_COPY_COUNT;
    long sessionBytes = Math.min(copyBytes / SESSION_SHARE_DIVISOR, MAX_SESSION_BYTES);
    return new Payload.MemoryBudget(
        replica, copyBytes - sessionBytes, Math.max(sessionBytes, MIN_SESSION_BYTES));
  }
}
