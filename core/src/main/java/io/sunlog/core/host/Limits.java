package io.sunlog.core.host;

/**
 * Sizes that bound a replica's memory and disk use.
 *
 * @param sessionWindow the number of recent sequences whose results a session keeps
 * @param maxSessionCount the number of sessions kept
 * @param maxSessionBytes the memory that the kept results may use, as the session table counts it
 * @param maxPendingRequests the requests that a gateway holds before it answers "overloaded"
 * @param maxBatchBytes the size of the entries in one message, which one entry may exceed
 * @param maxBacklogBytes the bound on each of: a follower's unacknowledged entries, the leader's
 *     uncommitted entries, the entries not yet fsynced, and a gateway's pending requests
 * @param logCacheBytes the applied entries kept in memory for followers
 * @param snapshotIntervalBytes the least growth of the log between snapshots, and the part of the
 *     log that is kept before a snapshot
 * @param snapshotChunkBytes the size of one message of a snapshot transfer
 * @param busyExecutionPercent the percentage of time in the state machine from which a node runs it
 *     on a second thread
 * @param heapBytes the heap that this replica may use, or {@link #UNKNOWN_HEAP}. The smallest of
 *     all replicas' decides the memory budget
 */
public record Limits(
    int sessionWindow,
    int maxSessionCount,
    long maxSessionBytes,
    int maxPendingRequests,
    int maxBatchBytes,
    int maxBacklogBytes,
    int logCacheBytes,
    long snapshotIntervalBytes,
    int snapshotChunkBytes,
    int busyExecutionPercent,
    long heapBytes) {
  /** The {@code heapBytes} of a replica that does not limit the memory budget. */
  public static final long UNKNOWN_HEAP = 0;

  /** Below this load, the second thread's wake-ups cost more than it saves. */
  private static final int DEFAULT_BUSY_EXECUTION_PERCENT = 30;

  /** The first three limits shape the replicated state, so all replicas must agree on them. */
  public static final Limits DEFAULT =
      new Limits(
          1024, 1 << 20, 256L << 20, 1 << 17, 256 << 10, 16 << 20, 8 << 20, 16L << 20, 512 << 10);

  /** Uses the default {@code busyExecutionPercent}, and reports no heap. */
  public Limits(
      int sessionWindow,
      int maxSessionCount,
      long maxSessionBytes,
      int maxPendingRequests,
      int maxBatchBytes,
      int maxBacklogBytes,
      int logCacheBytes,
      long snapshotIntervalBytes,
      int snapshotChunkBytes) {
    this(
        sessionWindow,
        maxSessionCount,
        maxSessionBytes,
        maxPendingRequests,
        maxBatchBytes,
        maxBacklogBytes,
        logCacheBytes,
        snapshotIntervalBytes,
        snapshotChunkBytes,
        DEFAULT_BUSY_EXECUTION_PERCENT,
        UNKNOWN_HEAP);
  }

  public Limits withHeapBytes(long newHeapBytes) {
    return new Limits(
        sessionWindow,
        maxSessionCount,
        maxSessionBytes,
        maxPendingRequests,
        maxBatchBytes,
        maxBacklogBytes,
        logCacheBytes,
        snapshotIntervalBytes,
        snapshotChunkBytes,
        busyExecutionPercent,
        newHeapBytes);
  }
}
