package io.sunlog.core.model.support;

/**
 * Sizes that bound a replica's memory and disk use. The defaults for the log are durations at the
 * design rate of a million operations a second.
 *
 * @param sessionWindow the number of recent sequences whose results a session keeps
 * @param maxSessionCount the number of sessions kept
 * @param maxSessionBytes the memory that the kept results may use, as the session table counts it
 * @param maxPendingRequests the requests that a gateway holds before it answers "overloaded"
 * @param maxBatchBytes the size of the entries in one message, which one entry may exceed
 * @param maxBacklogBytes the bound on each of: the leader's unapplied entries, the entries not yet
 *     fsynced or not yet in the change feed, a queue of proposals, and a holder's intents
 * @param logCacheBytes the applied entries kept in memory for followers
 * @param snapshotIntervalBytes the least growth of the log between snapshots, and the part of the
 *     log that is kept before a snapshot
 * @param snapshotChunkBytes the size of one message of a snapshot transfer
 * @param busyExecutionPercent the percentage of time in the state machine from which a node runs it
 *     on a second thread
 * @param heapBytes the heap that this replica may use, or {@link #UNKNOWN_HEAP}. The smallest of
 *     all replicas' decides the memory budget
 * @param volumeBytes the size of the volume that has this replica's paged state, or 0. The smallest
 *     of all replicas' decides the disk budget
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
    long heapBytes,
    long volumeBytes) {
  /** The {@code heapBytes} of a replica that does not limit the memory budget. */
  public static final long UNKNOWN_HEAP = 0;

  /** Below this load, the second thread's wake-ups cost more than it saves. */
  private static final int DEFAULT_BUSY_EXECUTION_PERCENT = 30;

  /** The log at the design rate: 200,000 writes a second of up to 83 bytes. A sale's have 62. */
  public static final int DESIGN_LOG_BYTES_PER_SECOND = 16 << 20;

  /** Four of the longest round trips, and longer than a fast election. */
  private static final int BACKLOG_SECONDS = 1;

  /** A follower that has lost a full window of entries is fed from memory. */
  private static final int LOG_CACHE_SECONDS = 1;

  /** A restart replays up to 1.5 intervals, and twice that after a load near the design rate. */
  private static final long SNAPSHOT_INTERVAL_SECONDS = 1;

  /** 2.6 s at the 400,000 requests a second of a sale's gateway: longer than any election. */
  private static final int DEFAULT_MAX_PENDING_REQUESTS = 1 << 20;

  /** A gateway's pending requests get this part of a small heap. */
  private static final int PENDING_HEAP_DIVISOR = 32;

  private static final long MIN_PENDING_BYTES = 8L << 20;

  /** The first three limits shape the replicated state, so all replicas must agree on them. */
  public static final Limits DEFAULT = new Builder().build();

  /**
   * Returns the bound on a gateway's pending commands and queries, for {@link #maxPendingRequests}.
   */
  public long getMaxPendingBytes() {
    long maxBytes = 2L * maxBacklogBytes;
    return heapBytes == UNKNOWN_HEAP
        ? maxBytes
        : Math.min(maxBytes, Math.max(heapBytes / PENDING_HEAP_DIVISOR, MIN_PENDING_BYTES));
  }

  /** Returns the time after a snapshot in which the next one needs a second interval of log. */
  public long getMinSnapshotIntervalNanos() {
    return (long) (2e9 * snapshotIntervalBytes / DESIGN_LOG_BYTES_PER_SECOND);
  }

  /** Returns a follower's window. By default it lasts for two of the longest round trips. */
  public int getMaxUnacknowledgedBytes() {
    return maxBacklogBytes / 2;
  }

  /** Returns the bytes in flight to a follower from which a neighbor relays its entries. */
  public int getMinRelayedBytes() {
    return getMaxUnacknowledgedBytes() / 1024;
  }

  public Limits withHeapBytes(long newHeapBytes) {
    return withSizes(newHeapBytes, volumeBytes);
  }

  public Limits withVolumeBytes(long newVolumeBytes) {
    return withSizes(heapBytes, newVolumeBytes);
  }

  private Limits withSizes(long newHeapBytes, long newVolumeBytes) {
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
        newHeapBytes,
        newVolumeBytes);
  }

  /** Builds limits that have the default for each component that is not set. */
  public static final class Builder {
    private int sessionWindow = 1024;
    private int maxSessionCount = 1 << 20;
    private long maxSessionBytes = 256L << 20;
    private int maxPendingRequests = DEFAULT_MAX_PENDING_REQUESTS;
    private int maxBatchBytes = 256 << 10;
    private int maxBacklogBytes = BACKLOG_SECONDS * DESIGN_LOG_BYTES_PER_SECOND;
    private int logCacheBytes = LOG_CACHE_SECONDS * DESIGN_LOG_BYTES_PER_SECOND;
    private long snapshotIntervalBytes = SNAPSHOT_INTERVAL_SECONDS * DESIGN_LOG_BYTES_PER_SECOND;
    private int snapshotChunkBytes = 512 << 10;
    private int busyExecutionPercent = DEFAULT_BUSY_EXECUTION_PERCENT;

    public Builder setSessionWindow(int sessionWindow) {
      this.sessionWindow = sessionWindow;
      return this;
    }

    public Builder setMaxSessionCount(int maxSessionCount) {
      this.maxSessionCount = maxSessionCount;
      return this;
    }

    public Builder setMaxSessionBytes(long maxSessionBytes) {
      this.maxSessionBytes = maxSessionBytes;
      return this;
    }

    public Builder setMaxPendingRequests(int maxPendingRequests) {
      this.maxPendingRequests = maxPendingRequests;
      return this;
    }

    public Builder setMaxBatchBytes(int maxBatchBytes) {
      this.maxBatchBytes = maxBatchBytes;
      return this;
    }

    public Builder setMaxBacklogBytes(int maxBacklogBytes) {
      this.maxBacklogBytes = maxBacklogBytes;
      return this;
    }

    public Builder setLogCacheBytes(int logCacheBytes) {
      this.logCacheBytes = logCacheBytes;
      return this;
    }

    public Builder setSnapshotIntervalBytes(long snapshotIntervalBytes) {
      this.snapshotIntervalBytes = snapshotIntervalBytes;
      return this;
    }

    public Builder setSnapshotChunkBytes(int snapshotChunkBytes) {
      this.snapshotChunkBytes = snapshotChunkBytes;
      return this;
    }

    public Builder setBusyExecutionPercent(int busyExecutionPercent) {
      this.busyExecutionPercent = busyExecutionPercent;
      return this;
    }

    public Limits build() {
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
          UNKNOWN_HEAP,
          /* volumeBytes= */ 0);
    }
  }
}
