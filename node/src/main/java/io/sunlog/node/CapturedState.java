package io.sunlog.node;

import io.sunlog.core.model.log.LogPosition;
import io.sunlog.statemachine.Snapshot;

/** The content of a snapshot at {@code position}, which can be written once. */
public record CapturedState(LogPosition position, Snapshot content) {}
