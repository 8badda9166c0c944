package io.sunlog.bench.monitor;

/**
 * How far this machine's wall clock is ahead of a replica's, if the path is symmetric.
 *
 * @param roundTripMicros the duration of the measurement; the error is at most half of it
 */
public record ClockOffset(String replicaId, long offsetMicros, long roundTripMicros) {}
