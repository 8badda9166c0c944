package io.sunlog.simulator.invariant;

import io.sunlog.core.host.Timeouts;
import java.util.function.LongSupplier;

/** One machine's monotonic clock. It continues across restarts, and never runs fast. */
public final class MachineClock {
  /** The lowest rate that the leases' 10% margin permits beside a clock with rate 1. */
  public static final double MIN_RATE = 0.901;

  private final LongSupplier trueClock;
  private double rate;
  private boolean frozen;
  private long anchorNanos;
  private long anchorTrueNanos;

  /** The reading from which no lease from before the last freeze can still seem valid. */
  private long reliableFromNanos;

  public MachineClock(LongSupplier trueClock, double rate) {
    this.trueClock = trueClock;
    this.rate = rate;
  }

  public long getNanos() {
    return anchorNanos + (frozen ? 0 : (long) ((trueClock.getAsLong() - anchorTrueNanos) * rate));
  }

  /** Sets the rate relative to true time, from {@link #MIN_RATE} to 1. */
  public void setRate(double rate) {
    if (!(rate >= MIN_RATE && rate <= 1)) {
      throw new IllegalArgumentException("rate must be from " + MIN_RATE + " to 1, not " + rate);
    }
    moveAnchor();
    this.rate = rate;
  }

  public void setFrozen(boolean frozen) {
    if (this.frozen != frozen) {
      moveAnchor();
      this.frozen = frozen;
      reliableFromNanos = anchorNanos + Timeouts.VOTE_WITHHOLDING;
    }
  }

  /** Returns false from a freeze until the clock has run for one lease duration again. */
  public boolean isReliable() {
    return getNanos() >= reliableFromNanos;
  }

  private void moveAnchor() {
    anchorNanos = getNanos();
    anchorTrueNanos = trueClock.getAsLong();
  }
}
