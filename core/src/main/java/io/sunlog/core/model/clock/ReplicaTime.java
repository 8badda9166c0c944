package io.sunlog.core.model.clock;

/**
 * An instant on the clocks of a {@link ClockReading}, and on the two that a replica derives from
 * them.
 *
 * @param cappedNanos the sum of the raw clock's steps of at most {@link #MAX_STEP_NANOS} since the
 *     replica's start. It may fall behind real time, and times the waits that must be long enough
 * @param leaseNanos the sum of the longer of the two clocks' steps since the start. It may run
 *     ahead of real time, and times the leases
 */
public record ReplicaTime(long bootNanos, long rawNanos, long cappedNanos, long leaseNanos) {
  /**
   * A longer step between two readings adds nothing to the capped clock, since a pause cannot be
   * distinguished from a jump of the raw clock.
   */
  public static final long MAX_STEP_NANOS = 100_000_000;

  /** The least rate of a running clock, as a percentage of the rate of any other. */
  public static final int MIN_RATE_PERCENT = 90;

  private static final long MIN_SUSPEND_NANOS = 1_000_000;

  public static ReplicaTime startAt(ClockReading reading) {
    return new ReplicaTime(reading.bootNanos(), reading.rawNanos(), 0, 0);
  }

  public ReplicaTime advanceTo(ClockReading reading) {
    long stepNanos = reading.rawNanos() - rawNanos;
    long bootStepNanos = reading.bootNanos() - bootNanos;
    // Returning to a slightly older reading would count the time since then twice.
    if (stepNanos <= 0 && stepNanos >= -MAX_STEP_NANOS && bootStepNanos <= 0) {
      return this;
    }
    boolean counted = stepNanos >= 0 && stepNanos <= MAX_STEP_NANOS;
    return new ReplicaTime(
        reading.bootNanos(),
        reading.rawNanos(),
        cappedNanos + (counted ? stepNanos : 0),
        leaseNanos + computeLeaseStep(bootStepNanos, stepNanos));
  }

  /** A step with a suspend is measured by the boot clock alone, which NTP slows by up to 10%. */
  private static long computeLeaseStep(long bootStepNanos, long rawStepNanos) {
    long slewNanos = bootStepNanos - rawStepNanos > MIN_SUSPEND_NANOS ? rawStepNanos / 10 : 0;
    return Math.max(0, Math.max(bootStepNanos, rawStepNanos) + slewNanos);
  }

  /**
   * Returns the token of the start {@code bootId} for {@code presentRawNanos}, which was read after
   * this instant. Its time is an upper bound on the capped clock, however old this instant is.
   * After a backward step of the raw clock there is no such bound, and the token is unusable.
   */
  public ClockToken createToken(long bootId, long presentRawNanos) {
    long ageNanos = presentRawNanos - rawNanos;
    return new ClockToken(bootId, ageNanos < 0 ? ClockToken.UNKNOWN_TIME : cappedNanos + ageNanos);
  }
}
