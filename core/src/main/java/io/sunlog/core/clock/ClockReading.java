package io.sunlog.core.clock;

/**
 * The host's two monotonic clocks at one instant. Their origins are arbitrary.
 *
 * @param bootNanos a clock that counts a suspend of the machine, and that NTP may slew
 * @param rawNanos a clock that NTP does not slew, and that may stop during a suspend
 */
public record ClockReading(long bootNanos, long rawNanos) {}
