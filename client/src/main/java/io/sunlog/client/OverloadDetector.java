package io.sunlog.client;

import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * Tells a lasting overload from a brief one, such as the backlog after an election. Retries outlast
 * the second, and only add to the first.
 */
final class OverloadDetector {
  private static final long LASTING_NANOS = SECONDS.toNanos(5);

  /** An overload has ended after this long without a refusal. */
  private static final long QUIET_NANOS = SECONDS.toNanos(1);

  private boolean refused;
  private long firstRefusalNanos;
  private long lastRefusalNanos;

  /** Records an "overloaded" response, and returns whether the overload is a lasting one. */
  boolean recordRefusal(long nowNanos) {
    if (!refused || nowNanos - lastRefusalNanos >= QUIET_NANOS) {
      refused = true;
      firstRefusalNanos = nowNanos;
    }
    lastRefusalNanos = nowNanos;
    return nowNanos - firstRefusalNanos >= LASTING_NANOS;
  }
}
