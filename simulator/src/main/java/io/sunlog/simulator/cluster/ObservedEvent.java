package io.sunlog.simulator.cluster;

import io.sunlog.core.state.context.ProtocolEvent;

/** An event that {@code replica} reported at the simulated time {@code timeNanos}. */
public record ObservedEvent(int replica, ProtocolEvent kind, String detail, long timeNanos) {}
