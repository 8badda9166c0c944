package io.sunlog.core.gateway;

/**
 * The resend timer of the batches of one kind on one route. A batch is queued, and not lost, while
 * only batches that were sent before it are being answered, so each such answer restarts its timer.
 */
final class ResendTimer {
  private long lastAnswerNanos;

  /** When the latest of the answered batches was sent. */
  private long latestAnsweredAttemptNanos;

  ResendTimer(long nowNanos) {
    lastAnswerNanos = nowNanos;
    latestAnsweredAttemptNanos = nowNanos;
  }

  void recordAnswer(PendingBatch batch, long nowNanos) {
    lastAnswerNanos = nowNanos;
    // The answer to a resent batch may belong to any of its attempts.
    if (batch.attemptCount == 1 && batch.attemptNanos - latestAnsweredAttemptNanos > 0) {
      latestAnsweredAttemptNanos = batch.attemptNanos;
    }
  }

  long getElapsedNanos(PendingBatch batch, long nowNanos) {
    long elapsedNanos = nowNanos - batch.attemptNanos;
    boolean overtaken = batch.attemptNanos - latestAnsweredAttemptNanos < 0;
    return overtaken ? elapsedNanos : Math.min(elapsedNanos, nowNanos - lastAnswerNanos);
  }
}
