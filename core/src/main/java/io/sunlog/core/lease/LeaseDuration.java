package io.sunlog.core.lease;

import io.sunlog.core.clock.ReplicaTime;
import io.sunlog.core.support.Timeouts;

/** Derives the duration of a replica's promises and renewals. See journal/fast-election.md. */
public final class LeaseDuration {
  /** A heartbeat leaves at the first tick after its interval. */
  private static final long HEARTBEAT_PERIOD =
      Timeouts.HEARTBEAT_INTERVAL + 10 * Timeouts.MILLISECOND;

  private LeaseDuration() {}

  /**
   * Returns the least duration with which a peer at {@code longestRoundTripNanos} keeps its lease
   * through one lost heartbeat. Without writes, a promise is up to one period old when it is sent.
   */
  public static long computeNanos(long longestRoundTripNanos) {
    long usedNanos = longestRoundTripNanos + 2 * HEARTBEAT_PERIOD;
    return Math.clamp(
        usedNanos * 100 / ReplicaTime.MIN_RATE_PERCENT + HEARTBEAT_PERIOD,
        Timeouts.MIN_LEASE,
        Timeouts.MAX_LEASE);
  }
}
