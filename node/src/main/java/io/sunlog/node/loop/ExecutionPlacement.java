package io.sunlog.node.loop;

import java.time.Duration;

/**
 * Chooses the thread of the state machine from the two threads' load. A second thread adds two
 * wake-ups to each batch, so only a busy replica uses it. See journal/execution-queue.md.
 */
final class ExecutionPlacement {
  /** A protocol thread with this load, execution included, has too little capacity for bursts. */
  private static final int BUSY_PROTOCOL_PERCENT = 70;

  /** Execution returns only after both loads were below this part of their thresholds. */
  private static final double RETURN_FACTOR = 0.75;

  private static final long RETURN_DELAY_NANOS = Duration.ofSeconds(1).toNanos();

  private final int busyExecutionPercent;
  private boolean inBackground;
  private long lightLoadNanos;

  /** A {@code busyExecutionPercent} of 0 keeps execution in the background. */
  ExecutionPlacement(int busyExecutionPercent) {
    this.busyExecutionPercent = busyExecutionPercent;
    inBackground = busyExecutionPercent == 0;
  }

  boolean isInBackground() {
    return inBackground;
  }

  /** Moves execution to the background, since the protocol thread has no time for it. */
  void recordSaturation() {
    inBackground = true;
    lightLoadNanos = 0;
  }

  /**
   * Records an interval of {@code elapsedNanos}.
   *
   * @param executionNanos the time spent in batches, on either thread
   * @param combinedNanos the protocol thread's CPU time, plus the time of the background batches
   */
  void recordInterval(long elapsedNanos, long executionNanos, long combinedNanos) {
    double executionPercent = 100.0 * executionNanos / elapsedNanos;
    double combinedPercent = 100.0 * combinedNanos / elapsedNanos;
    boolean lightLoad =
        executionPercent < RETURN_FACTOR * busyExecutionPercent
            && combinedPercent < RETURN_FACTOR * BUSY_PROTOCOL_PERCENT;
    lightLoadNanos = lightLoad ? lightLoadNanos + elapsedNanos : 0;
    inBackground =
        inBackground
            ? lightLoadNanos < RETURN_DELAY_NANOS
            : executionPercent >= busyExecutionPercent || combinedPercent >= BUSY_PROTOCOL_PERCENT;
  }
}
