package io.sunlog.core.clock;

import io.sunlog.core.support.Timeouts;

/**
 * Estimates the jitter of one peer's heartbeats as the largest recent decrease of {@link
 * LogClock}'s lead over that peer. A fast local clock only increases the lead.
 */
final class JitterEstimator {
  /** A decrease counts for one to two periods of this many windows, which is 30 to 60 s. */
  private static final int WINDOWS_PER_PERIOD = 75;

  /** A larger decrease is the end of an outage, which says nothing about the next delays. */
  private static final long MAX_JITTER_NANOS = Timeouts.CONTACT_TIMEOUT_NANOS;

  private long maxLeadNanos;
  private long lastLeadNanos;
  private long maxDecreaseNanos;
  private long previousMaxDecreaseNanos;
  private int windowCount;

  /** Returns the estimate, or 0 after a decrease of more than {@link #MAX_JITTER_NANOS}. */
  long getJitterNanos() {
    long decreaseNanos = Math.max(maxDecreaseNanos, previousMaxDecreaseNanos);
    return decreaseNanos > MAX_JITTER_NANOS ? 0 : decreaseNanos;
  }

  void recordLead(long leadNanos) {
    lastLeadNanos = leadNanos;
    maxLeadNanos = Math.max(maxLeadNanos, leadNanos);
    maxDecreaseNanos = Math.max(maxDecreaseNanos, maxLeadNanos - leadNanos);
  }

  /** Records that the clock has discarded {@code discardedNanos}, which is no jitter. */
  void subtractLead(long discardedNanos) {
    maxLeadNanos -= discardedNanos;
    lastLeadNanos -= discardedNanos;
  }

  void finishWindow() {
    if (++windowCount == WINDOWS_PER_PERIOD) {
      windowCount = 0;
      previousMaxDecreaseNanos = maxDecreaseNanos;
      maxDecreaseNanos = 0;
      maxLeadNanos = lastLeadNanos;
    }
  }
}
