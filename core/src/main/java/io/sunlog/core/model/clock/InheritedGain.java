package io.sunlog.core.model.clock;

import io.sunlog.core.model.support.Timeouts;

/**
 * Bounds what the leaders' log time has gained on a follower's boot clock. A leader discards only a
 * proven gain, so the unproven ones of successive leaders would add up.
 */
public final class InheritedGain {
  /** The follower's oscillator may be slower by this part without delaying log time. */
  private static final int RATE_TOLERANCE_DIVISOR = 1000;

  /** What a clock that is 25% fast gains between two replies, where no sample shows it. */
  private static final long UNSAMPLED_GAIN_NANOS = 25 * Timeouts.MILLISECOND;

  /** Bounds the effect of the follower's slow link or stopped clock. */
  private static final long MAX_GAIN_NANOS = 1000 * Timeouts.MILLISECOND;

  private boolean hasReply;
  private long replyBootNanos;

  /** A lower bound on the log time minus the boot clock, at every entry since the first reply. */
  private long floorNanos;

  /** Records the {@code logTimeMillis} of a leader's reply that arrived at {@code bootNanos}. */
  public void recordReply(long logTimeMillis, long bootNanos) {
    long offsetNanos = logTimeMillis * Timeouts.MILLISECOND - bootNanos - UNSAMPLED_GAIN_NANOS;
    long toleranceNanos = (bootNanos - replyBootNanos) / RATE_TOLERANCE_DIVISOR;
    floorNanos = hasReply ? Math.min(floorNanos + toleranceNanos, offsetNanos) : offsetNanos;
    replyBootNanos = bootNanos;
    hasReply = true;
  }

  /** Returns the most that {@code logTimeMillis} has gained, and restarts the comparison. */
  public long takeGainMillis(long logTimeMillis, long bootNanos) {
    long gainNanos = hasReply ? logTimeMillis * Timeouts.MILLISECOND - bootNanos - floorNanos : 0;
    hasReply = false;
    return Math.clamp(gainNanos, 0, MAX_GAIN_NANOS) / Timeouts.MILLISECOND;
  }
}
