package io.sunlog.bench.cluster;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;

/** Waits for a condition in another process. */
final class Polling {
  private static final long MAX_INTERVAL_MS = 100;

  interface Condition {
    boolean isMet() throws IOException;
  }

  private Polling() {}

  /** Returns whether {@code condition} was met within {@code timeout}. */
  static boolean waitUntil(Condition condition, Duration timeout) throws IOException {
    long startNanos = System.nanoTime();
    long intervalMs = 1;
    while (!condition.isMet()) {
      if (System.nanoTime() - startNanos > timeout.toNanos()) {
        return false;
      }
      try {
        Thread.sleep(intervalMs);
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException("interrupted while waiting for the cluster");
      }
      intervalMs = Math.min(2 * intervalMs, MAX_INTERVAL_MS);
    }
    return true;
  }
}
