package io.sunlog.core.gateway;

/**
 * The resend timer of the batches of one kind on one route. A batch is queued, and not lost, while
 * only batches that were sent before it are being answered, so each such answer restarts its timer.
 */
final class ResendTimer {
  private long lastAnswerNanos;

  /** When the latest of the answered batches was sent. */
  private long latestAnsweredAttemptNanos;

  /** The same, if each answer belongs to its batch's last attempt. */
  private long latestPossiblyAnsweredAttemptNanos;

  private long highestAnsweredBatchId;

  ResendTimer(long nowNanos) {
    latestPossiblyAnsweredAttemptNanos = nowNanos;
    lastAnswerNanos = nowNanos;
    latestAnsweredAttemptNanos = nowNanos;
  }

  void recordAnswer(PendingBatch batch, long nowNanos) {
    lastAnswerNanos = nowNanos;
    highestAnsweredBatchId = Math.max(highestAnsweredBatchId, batch.id);
    if (batch.attemptNanos - latestPossiblyAnsweredAttemptNanos > 0) {
      latestPossiblyAnsweredAttemptNanos = batch.attemptNanos;
    }
    // The answer to a resent batch may belong to any of its attempts.
    if (batch.attemptCount == 1 && batch.attemptNanos - latestAnsweredAttemptNanos > 0) {
      latestAnsweredAttemptNanos = batch.attemptNanos;
    }
  }

  long getElapsedNanos(PendingBatch batch, long nowNanos) {
    long elapsedNanos = nowNanos - batch.attemptNanos;
    // Batches are resent in the order of their ids, so a queue alone answers no higher id first.
    boolean overtaken =
        batch.attemptNanos - latestAnsweredAttemptNanos < 0
            || (batch.id < highestAnsweredBatchId
                && batch.attemptNanos - latestPossiblyAnsweredAttemptNanos <= 0);
    return overtaken ? elapsedNanos : Math.min(elapsedNanos, nowNanos - lastAnswerNanos);
  }
}
