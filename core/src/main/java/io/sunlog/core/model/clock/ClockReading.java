package io.sunlog.core.model.clock;

/**
 * The host's clocks at one instant. The first two are monotonic, with arbitrary origins.
 *
 * @param bootNanos a clock that counts a suspend of the machine, and that NTP may slew
 * @param rawNanos a clock that NTP does not slew, and that may stop during a suspend
 * @param wallTimeMillis the time since the Unix epoch, or 0 if it is unknown. It is copied into
 *     entries, and can keep a step of the other clocks out of the {@link LogClock}
 */
public record ClockReading(long bootNanos, long rawNanos, long wallTimeMillis) {
  /** Creates the reading of a host without a wall clock. */
  public ClockReading(long bootNanos, long rawNanos) {
    this(bootNanos, rawNanos, 0);
  }
}
