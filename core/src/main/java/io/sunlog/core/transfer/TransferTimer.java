package io.sunlog.core.transfer;

import io.sunlog.core.model.support.Timeouts;
import io.sunlog.core.state.context.ReplicaContext;

/** Decides when a background transfer repeats its requests, and when it replaces its source. */
public final class TransferTimer {
  private static final long MIN_REQUEST_TIMEOUT_NANOS = 1000 * Timeouts.MILLISECOND;
  private static final long MAX_REQUEST_TIMEOUT_NANOS = 4000 * Timeouts.MILLISECOND;
  private static final long SOURCE_TIMEOUT_NANOS = 3000 * Timeouts.MILLISECOND;

  private final ReplicaContext.Stopwatch sinceProgress;
  private final ReplicaContext.Stopwatch sinceAttempt;
  private final long maxRequestTimeoutNanos;

  private TransferTimer(ReplicaContext context, long maxRequestTimeoutNanos) {
    sinceProgress = context.createStopwatch();
    sinceAttempt = context.createStopwatch();
    this.maxRequestTimeoutNanos = maxRequestTimeoutNanos;
  }

  /** Creates a timer for a transfer that ends when its source times out. */
  public static TransferTimer createWithFixedTimeout(ReplicaContext context) {
    return new TransferTimer(context, MIN_REQUEST_TIMEOUT_NANOS);
  }

  /**
   * Creates a timer for a transfer that keeps its only source. The request timeout doubles without
   * progress, so that a slow link does not fill with duplicates.
   */
  public static TransferTimer createWithBackoff(ReplicaContext context) {
    return new TransferTimer(context, MAX_REQUEST_TIMEOUT_NANOS);
  }

  /** Restarts both timeouts. */
  public void recordProgress() {
    sinceProgress.restart();
    sinceAttempt.restart();
  }

  public boolean hasSourceTimedOut() {
    return sinceProgress.hasElapsed(SOURCE_TIMEOUT_NANOS);
  }

  /** Returns whether the pending requests have timed out, and if so starts the next timeout. */
  public boolean startAttemptIfDue() {
    long lastAttemptDelayNanos = sinceProgress.getElapsedNanos() - sinceAttempt.getElapsedNanos();
    return sinceAttempt.restartIfElapsed(
        Math.min(MIN_REQUEST_TIMEOUT_NANOS + lastAttemptDelayNanos, maxRequestTimeoutNanos));
  }
}
