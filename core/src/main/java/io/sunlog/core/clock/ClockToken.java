package io.sunlog.core.clock;

/**
 * A gateway's time at an instant after a request arrived. The caller returns it with later reads,
 * as part of a {@link CallerTime}.
 *
 * @param bootId the start of the gateway that issued the token
 * @param issueNanos the gateway's capped clock, whose origin is arbitrary
 */
public record ClockToken(long bootId, long issueNanos) {}
