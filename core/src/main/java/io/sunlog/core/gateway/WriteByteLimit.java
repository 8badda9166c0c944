package io.sunlog.core.gateway;

import io.sunlog.core.model.support.Timeouts;
import io.sunlog.core.state.context.ReplicaContext;

/**
 * Limits the bytes of a gateway's pending writes after one has timed out. Its entry may still queue
 * on the leader's links, so unlimited retries of large writes would keep that queue full.
 */
final class WriteByteLimit {
  private static final long MIN_LIMIT_BYTES = 64 << 10;

  /** Answers within this time double the limit in each round. */
  private static final long MAX_TIMELY_LATENCY_NANOS = 1000 * Timeouts.MILLISECOND;

  /** Later answers add this part of their bytes, as slow disks may delay them without a queue. */
  private static final int LATE_GROWTH_DIVISOR = 8;

  /** The limit ends after this time without a timeout or a refusal. */
  private static final long RETENTION_NANOS = 10_000 * Timeouts.MILLISECOND;

  private final Credits credits;
  private final ReplicaContext.Stopwatch sinceFailure;
  private long limitBytes;
  private long observedRefusedCount;

  WriteByteLimit(ReplicaContext context, Credits credits) {
    this.credits = credits;
    sinceFailure = context.createStopwatch();
  }

  void recordTimeout() {
    sinceFailure.restart();
    limitBytes = MIN_LIMIT_BYTES;
  }

  void recordAnswers(long sizeBytes, long latencyNanos) {
    if (isActive()) {
      limitBytes +=
          latencyNanos < MAX_TIMELY_LATENCY_NANOS ? sizeBytes : sizeBytes / LATE_GROWTH_DIVISOR;
    }
  }

  /** Publishes the limit. {@code refusedCount} is the number of refusals since the start. */
  void updateLimit(long refusedCount) {
    if (isActive() && refusedCount != observedRefusedCount) {
      sinceFailure.restart();
    }
    observedRefusedCount = refusedCount;
    credits.setWriteLimitBytes(isActive() ? limitBytes : Long.MAX_VALUE);
  }

  private boolean isActive() {
    return !sinceFailure.hasElapsed(RETENTION_NANOS);
  }
}
