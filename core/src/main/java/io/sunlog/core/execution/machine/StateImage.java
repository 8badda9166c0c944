package io.sunlog.core.execution.machine;

import io.sunlog.core.model.log.IndexSet;
import io.sunlog.statemachine.Snapshot;

/**
 * The state machine after the entry at {@code index}, without the protocol's state.
 *
 * @param version the state machine's enabled version
 * @param lostIndexes the indexes before {@code index} that restores and recoveries have skipped
 */
public record StateImage(
    long index, long logTimeMillis, int version, Snapshot stateMachine, IndexSet lostIndexes) {
  public StateImage(long index, long logTimeMillis, int version, Snapshot stateMachine) {
    this(index, logTimeMillis, version, stateMachine, IndexSet.EMPTY);
  }

  public StateImage withStateMachine(Snapshot snapshot) {
    return new StateImage(index, logTimeMillis, version, snapshot, lostIndexes);
  }

  public StateImage withLostIndexes(IndexSet indexes) {
    return new StateImage(index, logTimeMillis, version, stateMachine, indexes);
  }

  /** Returns this image with a log time of at least {@code minMillis}. */
  public StateImage advanceLogTime(long minMillis) {
    return new StateImage(
        index, Math.max(logTimeMillis, minMillis), version, stateMachine, lostIndexes);
  }
}
