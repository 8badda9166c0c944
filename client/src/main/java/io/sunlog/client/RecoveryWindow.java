package io.sunlog.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * Limits the concurrent attempts at a replica while the {@link OutageQueue} has calls. It doubles
 * in each round trip of timely answers, and halves in one of late answers.
 */
final class RecoveryWindow {
  /** A replica without a leader only holds attempts. This many make it load and compile code. */
  static final int MIN_SIZE = 1024;

  /** Above the latency between any two regions, and below that at which a replica sheds load. */
  private static final long TARGET_LATENCY_NANOS = MILLISECONDS.toNanos(600);

  private double size = MIN_SIZE;

  boolean admitsAttempt(int pendingCount) {
    return pendingCount < size;
  }

  /** {@code pendingCount} includes the answered attempt. */
  void recordAnswer(long latencyNanos, int pendingCount) {
    if (latencyNanos > TARGET_LATENCY_NANOS) {
      size = Math.max(MIN_SIZE, size - 0.5);
    } else if (2.0 * pendingCount >= size) {
      size++;
    }
  }

  /** Keeps a replica busy that has {@code pendingCount} attempts when the queue starts. */
  void raiseSize(int pendingCount) {
    size = Math.max(size, pendingCount);
  }

  void resetSize() {
    size = MIN_SIZE;
  }
}
