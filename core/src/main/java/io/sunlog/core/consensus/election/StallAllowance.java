package io.sunlog.core.consensus.election;

import io.sunlog.core.model.support.Timeouts;

/**
 * The silence that a replica tolerates from its leader because it has stalled itself. Replicas run
 * the same load on similar machines, so a leader's stalls resemble its followers'. See
 * journal/fast-election.md.
 */
final class StallAllowance {
  /** Ticks of this length occur on a healthy host. Only the excess counts as a stall. */
  private static final long MAX_NORMAL_TICK_NANOS = 40 * Timeouts.MILLISECOND;

  private static final int STALL_FACTOR = 5;
  private static final long MAX_ALLOWANCE_NANOS = 3000 * Timeouts.MILLISECOND;

  /** Gives a half-life of 5 s. */
  private static final double DECAY_TIME_CONSTANT_NANOS = 7200.0 * Timeouts.MILLISECOND;

  private long allowanceNanos;

  /** A tick longer than the greatest allowance is an outage, which predicts no further stall. */
  void recordTick(long tickNanos) {
    allowanceNanos =
        (long)
            ((double) allowanceNanos
                * StrictMath.exp((double) -tickNanos / DECAY_TIME_CONSTANT_NANOS));
    if (tickNanos < MAX_ALLOWANCE_NANOS) {
      allowanceNanos =
          Math.min(
              MAX_ALLOWANCE_NANOS,
              Math.max(allowanceNanos, STALL_FACTOR * (tickNanos - MAX_NORMAL_TICK_NANOS)));
    }
  }

  long getNanos() {
    return allowanceNanos;
  }
}
