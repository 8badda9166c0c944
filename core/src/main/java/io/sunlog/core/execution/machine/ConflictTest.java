package io.sunlog.core.execution.machine;

import static io.sunlog.statemachine.PendingCommands.NO_CONFLICT;

import io.sunlog.core.model.support.Timeouts;

/**
 * Restricts a {@link QueryTask} to the queries that no command of a {@link PendingSet} can affect,
 * and keeps the conflicts of the others for the next attempt. It belongs to the task from {@link
 * #prepareAttempt} until the task's callback, and otherwise to the protocol thread.
 */
public final class ConflictTest {
  private static final long[] NO_IDS = {};

  /** An attempt drops the queries that it has not tested this long after it was queued. */
  private static final long TIMEOUT_NANOS = 100 * Timeouts.MILLISECOND;

  private final ExecutionTimer timer;
  private final PendingSet commands;
  private final long throughId;

  /** For each position, the id of a conflicting command. It is empty before the first conflict. */
  private long[] conflictIds = NO_IDS;

  private long removedId;
  private long firstConflictId;
  private int testCount;
  private int conflictCount;
  private long attemptNanos;
  private boolean timedOut;

  /** Tests against those of {@code commands} with an id up to {@code throughId}. */
  public ConflictTest(PendingSet commands, long throughId, ExecutionTimer timer) {
    this.timer = timer;
    this.commands = commands;
    this.throughId = throughId;
  }

  /** Prepares an attempt that runs after the commands up to {@code removedId} were removed. */
  public void prepareAttempt(long removedId) {
    this.removedId = removedId;
    firstConflictId = Long.MAX_VALUE;
    testCount = 0;
    conflictCount = 0;
    attemptNanos = timer.readNanos();
    timedOut = false;
  }

  /** Returns whether the last attempt has left queries untested. */
  public boolean hasTimedOut() {
    return timedOut;
  }

  /** Returns whether the attempt may test another query. */
  boolean checkTimeRemaining() {
    timedOut = timedOut || timer.readNanos() - attemptNanos >= TIMEOUT_NANOS;
    return !timedOut;
  }

  /** Returns the number of queries that the last attempt tested. */
  public int getTestCount() {
    return testCount;
  }

  /** Returns the number of queries that still have a conflict. */
  public int getConflictCount() {
    return conflictCount;
  }

  /** Returns the lowest id after whose removal another attempt may answer a query. */
  public long getFirstConflictId() {
    return firstConflictId;
  }

  PendingSet getCommands() {
    return commands;
  }

  long getThroughId() {
    return throughId;
  }

  boolean hasPendingCommands() {
    return removedId < throughId;
  }

  /** Counts the earlier conflict of {@code position} if it is still pending, and returns if so. */
  boolean retainConflict(int position) {
    boolean pending = position < conflictIds.length && conflictIds[position] > removedId;
    if (pending) {
      countConflict(conflictIds[position]);
    }
    return pending;
  }

  void recordVerdict(int position, int positionCount, long conflictId) {
    testCount++;
    if (conflictId != NO_CONFLICT) {
      if (conflictIds.length == 0) {
        conflictIds = new long[positionCount];
      }
      conflictIds[position] = conflictId;
      countConflict(conflictId);
    }
  }

  private void countConflict(long conflictId) {
    conflictCount++;
    firstConflictId = Math.min(firstConflictId, conflictId);
  }
}
