package io.sunlog.core.model.clock;

/**
 * A gateway's time at an instant after a request arrived. The caller returns it with later reads,
 * as part of a {@link CallerTime}.
 *
 * @param bootId the start of the gateway that issued the token
 * @param issueNanos the gateway's capped clock, which starts at 0, or {@link #UNKNOWN_TIME}
 */
public record ClockToken(long bootId, long issueNanos) {
  /** The time of a token that confirms no lease. */
  static final long UNKNOWN_TIME = -1;
}
