package io.sunlog.checker;

import java.time.Duration;

/**
 * Parameters of a check.
 *
 * @param clockOffset the largest difference between two clients' clocks; one operation precedes
 *     another only if it completed more than this long before the other was invoked
 * @param maxReportedViolations the number of violations to describe; all are counted
 */
public record CheckOptions(Duration clockOffset, int maxReportedViolations) {
  private static final Duration MAX_CLOCK_OFFSET = Duration.ofHours(1);

  /** One clock, and 20 described violations. */
  public static final CheckOptions DEFAULT = new CheckOptions(Duration.ZERO, 20);

  public CheckOptions {
    if (clockOffset.isNegative() || clockOffset.compareTo(MAX_CLOCK_OFFSET) > 0) {
      throw new IllegalArgumentException(
          "clockOffset must be between 0 and 1 hour, but is " + clockOffset);
    }
    if (maxReportedViolations < 1) {
      throw new IllegalArgumentException(
          "maxReportedViolations must be at least 1, but is " + maxReportedViolations);
    }
  }

  public CheckOptions withClockOffset(Duration clockOffset) {
    return new CheckOptions(clockOffset, maxReportedViolations);
  }
}
