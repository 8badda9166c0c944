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
 * @param backgroundOperationsPerSecond the rate of commands and queries from which a node runs them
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
    int backgroundOperationsPerSecond,
    long heapBytes) {
  /** The {@code heapBytes} of a replica that does not limit the memory budget. */
  public static final long UNKNOWN_HEAP = 0;

  /** Below this rate, the second thread's wake-ups cost more than it saves. */
  private static final int DEFAULT_BACKGROUND_OPERATIONS_PER_SECOND = 100_000;

  /** The first three limits shape the replicated state, so all replicas must agree on them. */
  public static final Limits DEFAULT =
      new Limits(
          1024, 1 << 20, 256L << 20, 1 << 17, 256 << 10, 16 << 20, 8 << 20, 16L << 20, 512 << 10);

  /** Uses the default {@code backgroundOperationsPerSecond}, and reports no heap. */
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
        DEFAULT_BACKGROUND_OPERATIONS_PER_SECOND,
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
        backgroundOperationsPerSecond,
        newHeapBytes);
  }
}
