package io.sunlog.core.gateway;

/**
 * Bounds a gateway's pending stale reads. They take no credits, because in an outage the requests
 * that wait for a leader hold all of those. It is thread-safe.
 */
final class StaleReadLimit {
  private static final long MAX_PENDING_BYTES = 16L << 20;
  private static final int BYTES_PER_READ = 1024;

  private volatile long pendingBytes;

  /** Returns whether a read may join {@code openCount} requests that are not counted yet. */
  boolean admitsRead(int openCount, long openBytes) {
    return pendingBytes + computeBytes(openCount, openBytes) < MAX_PENDING_BYTES;
  }

  synchronized void addBatch(PendingBatch batch) {
    pendingBytes += computeBytes(batch.getRequestCount(), batch.getSizeBytes());
  }

  synchronized void removeBatch(PendingBatch batch) {
    pendingBytes -= computeBytes(batch.getRequestCount(), batch.getSizeBytes());
  }

  private static long computeBytes(int readCount, long queryBytes) {
    return (long) readCount * BYTES_PER_READ + queryBytes;
  }
}
