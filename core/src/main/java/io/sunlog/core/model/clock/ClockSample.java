package io.sunlog.core.model.clock;

/**
 * A peer's clock in the reply to a heartbeat.
 *
 * @param peerNanos the peer's boot clock when it replied
 * @param sentNanos this replica's boot clock when it sent the heartbeat
 */
public record ClockSample(long peerBootId, long peerNanos, long sentNanos) {}
