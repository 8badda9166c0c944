package io.sunlog.core.model.clock;

import io.sunlog.core.model.support.Timeouts;

/**
 * Bounds what the leaders' log time has gained on a follower's boot clock. A leader discards only a
 * proven gain, so the unproven ones of successive leaders would add up. Each leader's first
 * heartbeat reports its log time at the takeover, so no part of a gain precedes the samples.
 */
public final class InheritedGain {
  /** The follower's oscillator may be slower by this part without delaying log time. */
  private static final int RATE_TOLERANCE_DIVISOR = 1000;

  private boolean hasSample;
  private long sampleBootNanos;

  /** A lower bound on the log time minus the boot clock, at every sample. */
  private long floorNanos;

  /**
   * Records the {@code logTimeMillis} of a leader's heartbeat that arrived at {@code bootNanos}.
   */
  public void recordSample(long logTimeMillis, long bootNanos) {
    long offsetNanos = logTimeMillis * Timeouts.MILLISECOND - bootNanos;
    long toleranceNanos = (bootNanos - sampleBootNanos) / RATE_TOLERANCE_DIVISOR;
    floorNanos = hasSample ? Math.min(floorNanos + toleranceNanos, offsetNanos) : offsetNanos;
    sampleBootNanos = bootNanos;
    hasSample = true;
  }

  /** Returns the most that {@code logTimeMillis} has gained, and restarts the comparison. */
  public long takeGainMillis(long logTimeMillis, long bootNanos) {
    long gainNanos = hasSample ? logTimeMillis * Timeouts.MILLISECOND - bootNanos - floorNanos : 0;
    hasSample = false;
    return Math.clamp(gainNanos, 0, PeerClock.MAX_LAG_NANOS) / Timeouts.MILLISECOND;
  }
}
