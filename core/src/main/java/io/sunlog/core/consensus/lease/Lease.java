package io.sunlog.core.consensus.lease;

import static io.sunlog.core.model.clock.ReplicaTime.MIN_RATE_PERCENT;

import io.sunlog.core.model.clock.CallerTime;
import io.sunlog.core.model.clock.ReplicaTime;

/**
 * The period in which one or more promises all hold, on the clocks of the replica that asked for
 * them.
 *
 * @param startNanos when the earliest promise was asked for, on the capped clock
 * @param endNanos when the first one ends on the capped clock, if all clocks have the same rate
 * @param expiryNanos the earliest time at which one can end, on the lease clock
 */
record Lease(long startNanos, long endNanos, long expiryNanos) {
  /** Returns the lease of a promise that was made after {@code requestTime}. */
  static Lease fromPromise(ReplicaTime requestTime, long durationNanos) {
    long usedNanos = durationNanos * MIN_RATE_PERCENT / 100;
    return new Lease(
        requestTime.cappedNanos(),
        requestTime.cappedNanos() + durationNanos,
        requestTime.leaseNanos() + usedNanos);
  }

  Lease intersectWith(Lease other) {
    return new Lease(
        Math.min(startNanos, other.startNanos),
        Math.min(endNanos, other.endNanos),
        Math.min(expiryNanos, other.expiryNanos));
  }

  boolean holdsAt(ReplicaTime now) {
    return now.leaseNanos() < expiryNanos;
  }

  /**
   * Returns whether no promise had ended at the usable {@code callerTime}, even if this replica's
   * clocks have stopped at any time. A stop between the token and a promise only makes the promise
   * seem older, and the caller's clock covers everything after the token. Neither clock would show
   * a stop between a promise and a later token.
   */
  boolean holdsAt(CallerTime callerTime) {
    long issueNanos = callerTime.token().issueNanos();
    return issueNanos < startNanos
        && issueNanos + callerTime.elapsedNanos() * 100 / MIN_RATE_PERCENT < endNanos;
  }
}
