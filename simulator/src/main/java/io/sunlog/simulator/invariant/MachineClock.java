package io.sunlog.simulator.invariant;

import io.sunlog.core.model.clock.ClockReading;
import io.sunlog.core.model.support.Timeouts;
import java.util.function.LongSupplier;

/**
 * One machine's oscillator, and the two monotonic clocks that its kernel derives from it. They
 * continue across restarts of the process.
 */
public final class MachineClock {
  /** The lowest rate that the leases' 10% margin permits beside {@link #MAX_RATE}. */
  public static final double MIN_RATE = 0.901;

  /** The highest rate, relative to true time, at which no hold may expire early. */
  public static final double MAX_RATE = 1.001;

  /** Which clocks advance. */
  public enum State {
    RUNNING,
    /** The machine has suspended itself, which only the boot clock counts. */
    SUSPENDED,
    /** A hypervisor has paused the machine, which no clock counts. */
    FROZEN
  }

  private final LongSupplier trueClock;
  private double rate;
  private double slewFactor = 1;
  private State state = State.RUNNING;
  private long anchorNanos;
  private long anchorBootNanos;
  private long anchorTrueNanos;
  private long rawOffsetNanos;

  /** The oscillator's time from which no lease from before the last freeze can seem valid. */
  private long reliableFromNanos;

  public MachineClock(LongSupplier trueClock, double rate) {
    this.trueClock = trueClock;
    this.rate = rate;
  }

  /** Returns the oscillator's time, which includes no step and no slew. */
  public long getNanos() {
    return anchorNanos + (state == State.RUNNING ? scaleElapsedTime(rate) : 0);
  }

  /** Returns what a process reads whose clocks started at {@code origin}. */
  public ClockReading readClocks(ClockReading origin) {
    return new ClockReading(
        origin.bootNanos() + getBootNanos(),
        origin.rawNanos() + getNanos() + rawOffsetNanos,
        origin.wallTimeMillis() + getBootNanos() / Timeouts.MILLISECOND);
  }

  /** Sets the rate relative to true time, from {@link #MIN_RATE} to {@link #MAX_RATE}. */
  public void setRate(double rate) {
    if (!(rate >= MIN_RATE && rate <= MAX_RATE)) {
      throw new IllegalArgumentException(
          "rate must be from " + MIN_RATE + " to " + MAX_RATE + ", not " + rate);
    }
    moveAnchor();
    this.rate = rate;
  }

  /** Sets the boot clock's rate relative to the oscillator's, as NTP does. */
  public void setSlewFactor(double slewFactor) {
    moveAnchor();
    this.slewFactor = slewFactor;
  }

  public void stepClocks(long bootStepNanos, long rawStepNanos) {
    anchorBootNanos += bootStepNanos;
    rawOffsetNanos += rawStepNanos;
  }

  public void setState(State state) {
    if (this.state != state) {
      moveAnchor();
      this.state = state;
      if (state == State.FROZEN) {
        reliableFromNanos = anchorNanos + Timeouts.MAX_LEASE_NANOS;
      }
    }
  }

  /** Returns false from a freeze until the clock has run for one lease duration again. */
  public boolean isReliable() {
    return getNanos() >= reliableFromNanos;
  }

  private long getBootNanos() {
    return anchorBootNanos
        + switch (state) {
          case RUNNING -> scaleElapsedTime(rate * slewFactor);
          case SUSPENDED -> scaleElapsedTime(rate);
          case FROZEN -> 0;
        };
  }

  private long scaleElapsedTime(double factor) {
    return (long) ((trueClock.getAsLong() - anchorTrueNanos) * factor);
  }

  private void moveAnchor() {
    anchorNanos = getNanos();
    anchorBootNanos = getBootNanos();
    anchorTrueNanos = trueClock.getAsLong();
  }
}
