package io.sunlog.server.network;

import java.util.concurrent.atomic.LongAdder;

/**
 * Chooses the minimum interval between polls of the clients' sockets. Each batch of requests costs
 * several thread wake-ups and messages whatever its size, so a busy gateway lets a batch collect.
 * One with few requests in flight, as a sequential client causes, polls without a delay. See
 * journal/pacing.md.
 */
public final class ReadPacer {
  private static final long MAX_INTERVAL_NANOS = 6_000_000;
  private static final long MIN_INTERVAL_NANOS = 100_000;
  private static final long SAMPLE_INTERVAL_NANOS = 20_000_000;

  /** A batch of 16 saves 7% of the CPU time, and adds 1 ms to the p99 at a busy gateway. */
  private static final int TARGET_BATCH_SIZE = 6;

  /**
   * Near its capacity a gateway has no time for the wake-ups of small batches, so the interval also
   * grows with the rate. It reaches {@link #FULL_LOAD_INTERVAL_NANOS} when requests are this close.
   */
  private static final long FULL_LOAD_REQUEST_INTERVAL_NANOS = 8_000;

  private static final long FULL_LOAD_INTERVAL_NANOS = 1_000_000;

  /** By Little's law, the interval is then at most the requests' mean latency divided by this. */
  private static final int IN_FLIGHT_DIVISOR = 4;

  private static final int MIN_IN_FLIGHT_COUNT = 16;

  private final LongAdder startedCount = new LongAdder();
  private final LongAdder finishedCount = new LongAdder();
  private volatile long sampleNanos;
  private volatile long intervalNanos;
  private long sampledStartedCount;

  ReadPacer(long nowNanos) {
    sampleNanos = nowNanos;
  }

  /** Counts a request. Any thread may call it. */
  public void recordRequest() {
    startedCount.increment();
  }

  /** Counts the reply to a request. Any thread may call it. */
  public void recordReply() {
    finishedCount.increment();
  }

  long getRequestCount() {
    return startedCount.sum();
  }

  /** Returns the interval, which may be 0. Any thread may call it. */
  long getIntervalNanos(long nowNanos) {
    if (nowNanos - sampleNanos >= SAMPLE_INTERVAL_NANOS) {
      updateInterval(nowNanos);
    }
    return intervalNanos;
  }

  private synchronized void updateInterval(long nowNanos) {
    long elapsedNanos = nowNanos - sampleNanos;
    if (elapsedNanos < SAMPLE_INTERVAL_NANOS) {
      return;
    }
    long started = startedCount.sum();
    long requestCount = started - sampledStartedCount;
    intervalNanos =
        computeIntervalNanos(
            elapsedNanos / Math.max(requestCount, 1), started - finishedCount.sum());
    sampledStartedCount = started;
    sampleNanos = nowNanos;
  }

  private static long computeIntervalNanos(long requestIntervalNanos, long inFlightCount) {
    long maxBatchSize = inFlightCount / IN_FLIGHT_DIVISOR;
    if (inFlightCount < MIN_IN_FLIGHT_COUNT || requestIntervalNanos >= MAX_INTERVAL_NANOS) {
      return 0;
    }
    long loadIntervalNanos =
        FULL_LOAD_INTERVAL_NANOS
            * FULL_LOAD_REQUEST_INTERVAL_NANOS
            / Math.max(requestIntervalNanos, FULL_LOAD_REQUEST_INTERVAL_NANOS);
    long targetNanos = Math.max(TARGET_BATCH_SIZE * requestIntervalNanos, loadIntervalNanos);
    return Math.clamp(
        Math.min(targetNanos, maxBatchSize * requestIntervalNanos),
        MIN_INTERVAL_NANOS,
        MAX_INTERVAL_NANOS);
  }
}
