package io.sunlog.core.execution;

import io.sunlog.statemachine.Snapshot;

/** The state machine after the entry at {@code index}, without the protocol's state. */
public record StateImage(long index, long logTimeMillis, Snapshot stateMachine) {}
