package io.sunlog.core.read;

import io.sunlog.core.apply.Applier;
import io.sunlog.core.log.CommandBatch;
import io.sunlog.core.log.CommandCursor;
import io.sunlog.core.log.LogEntry;
import io.sunlog.core.log.LogListener;
import io.sunlog.core.log.LogPosition;
import io.sunlog.core.log.ReplicatedLog;
import io.sunlog.statemachine.PendingCommands;
import io.sunlog.statemachine.StateMachine;
import org.jspecify.annotations.Nullable;

/**
 * The log's unapplied commands as a pending set, under their indexes. It is built on demand, so it
 * is free without quorum reads.
 */
final class ConflictIndex implements LogListener {
  static final long NO_CONFLICT = PendingCommands.NO_CONFLICT;

  /**
   * The tests between two calls of {@link #renewBudget}. After an outage, every pending read would
   * otherwise be tested against a long backlog, and stop the protocol thread.
   */
  private static final int TEST_BUDGET = 4096;

  private final ReplicatedLog log;
  private final Applier applier;

  /** The state machine that created {@link #commands}. A snapshot install replaces it. */
  private StateMachine stateMachine;

  /** The commands with an index above {@link #lastRemoved} and up to {@link #lastAdded}. */
  private PendingCommands commands;

  private long lastRemoved;
  private long lastAdded;
  private int remainingTests;

  /** Whether the log has lost entries. The set is cleared later, when the applier is idle. */
  private boolean outdated;

  ConflictIndex(ReplicatedLog log, Applier applier) {
    this.log = log;
    this.applier = applier;
    stateMachine = applier.getStateMachine();
    commands = stateMachine.createPendingCommands();
  }

  void renewBudget() {
    remainingTests = TEST_BUDGET;
    removeAppliedCommands();
  }

  /**
   * Returns an unapplied index up to {@code throughIndex} to wait for, or {@link #NO_CONFLICT} if
   * those entries cannot change the answer to {@code query}. Without budget it assumes a conflict.
   */
  long findLastConflict(byte @Nullable [] query, long throughIndex) {
    removeAppliedCommands();
    if (query == null
        || remainingTests == 0
        || stateMachine.getQueryScope(query) == StateMachine.GLOBAL_SCOPE) {
      return throughIndex;
    }
    remainingTests--;
    addCommandsThrough(throughIndex);
    return commands.findConflict(query, throughIndex);
  }

  @Override
  public void onTruncated(long fromIndex) {
    outdated = true;
  }

  @Override
  public void onReset(LogPosition base) {
    outdated = true;
  }

  private void clearCommands() {
    stateMachine = applier.getStateMachine();
    commands = stateMachine.createPendingCommands();
    lastRemoved = 0;
    lastAdded = 0;
    outdated = false;
  }

  @SuppressWarnings("ReferenceEquality") // A pending set belongs to one instance.
  private void removeAppliedCommands() {
    if (outdated || stateMachine != applier.getStateMachine()) {
      clearCommands();
    }
    long appliedIndex = applier.getAppliedIndex();
    while (lastRemoved < Math.min(appliedIndex, lastAdded)) {
      commands.removeCommand(++lastRemoved);
    }
    lastRemoved = appliedIndex;
    lastAdded = Math.max(lastAdded, appliedIndex);
  }

  private void addCommandsThrough(long throughIndex) {
    while (lastAdded < throughIndex) {
      LogEntry entry = log.getEntry(lastAdded + 1);
      CommandBatch batch = entry.getBatch();
      if (batch != null) {
        for (CommandCursor cursor = batch.openCursor(); cursor.moveToNext(); ) {
          commands.addCommand(entry.getFirstIndex() + cursor.getOrdinal(), cursor.copyCommand());
        }
      }
      lastAdded = entry.getLastIndex();
    }
  }
}
