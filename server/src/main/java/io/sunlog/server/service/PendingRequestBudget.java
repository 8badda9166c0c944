package io.sunlog.server.service;

import java.util.concurrent.Semaphore;

/**
 * Bounds the heap of the requests in a gateway's upstream clients. Unlike a connection's account,
 * it still counts a request after its caller has disconnected. Thread-safe.
 */
public final class PendingRequestBudget {
  /** Larger requests have their own sum, so that they cannot displace the others. */
  private static final int MAX_SMALL_REQUEST_BYTES = 4 << 10;

  private final Semaphore smallRequestBytes;
  private final Semaphore largeRequestBytes;

  /** The small requests and the large ones may each take {@code limitBytes}. */
  public PendingRequestBudget(int limitBytes) {
    smallRequestBytes = new Semaphore(limitBytes);
    largeRequestBytes = new Semaphore(limitBytes);
  }

  boolean tryAcquireBytes(int heapBytes) {
    return selectSemaphore(heapBytes).tryAcquire(heapBytes);
  }

  void releaseBytes(int heapBytes) {
    selectSemaphore(heapBytes).release(heapBytes);
  }

  private Semaphore selectSemaphore(int heapBytes) {
    return heapBytes > MAX_SMALL_REQUEST_BYTES ? largeRequestBytes : smallRequestBytes;
  }
}
