package io.sunlog.client;

/**
 * Measures how long a consumer has polled without a page. A feed works only during polls, so the
 * pause between two of them counts for at most a quarter of the timeout.
 */
final class OutageTimer {
  private final long timeoutNanos;
  private boolean running;
  private long lastPollNanos;
  private long elapsedNanos;

  OutageTimer(long timeoutNanos) {
    this.timeoutNanos = timeoutNanos;
  }

  long getTimeoutNanos() {
    return timeoutNanos;
  }

  void resetTime() {
    running = false;
    elapsedNanos = 0;
  }

  /** Records a poll without a page. Returns true, and resets the time, if the timeout expired. */
  boolean advanceTime(long nowNanos) {
    if (running) {
      elapsedNanos += Math.min(nowNanos - lastPollNanos, timeoutNanos / 4);
    }
    running = true;
    lastPollNanos = nowNanos;
    if (elapsedNanos < timeoutNanos) {
      return false;
    }
    resetTime();
    return true;
  }
}
