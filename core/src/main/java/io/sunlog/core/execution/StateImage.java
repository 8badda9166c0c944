package io.sunlog.core.execution;

import io.sunlog.statemachine.Snapshot;

/**
 * The state machine after the entry at {@code index}, without the protocol's state.
 *
 * @param version the state machine's enabled version
 */
public record StateImage(long index, long logTimeMillis, int version, Snapshot stateMachine) {
  /** Returns this image with a log time of at least {@code minMillis}. */
  public StateImage advanceLogTime(long minMillis) {
    return new StateImage(index, Math.max(logTimeMillis, minMillis), version, stateMachine);
  }
}
