package io.sunlog.core.execution;

import io.sunlog.core.model.support.Timeouts;
import io.sunlog.core.state.context.ReplicaContext;

/**
 * Estimates how many commands can be executed in a given time. A command's cost is unknown until it
 * has committed, so the estimate also grows only with the number that has recently been executed,
 * as in TCP's slow start. Every replica keeps it, so that a new leader starts with it.
 */
public final class CommandCosts {
  /** The number of commands that an idle replica assumes to be cheap. */
  private static final int INITIAL_COUNT = 256;

  /** The count grows fourfold in a round at first, and later doubles and adds this. */
  private static final int GROWTH_COUNT = 1024;

  private static final long PERIOD_NANOS = 1000 * Timeouts.MILLISECOND;

  /** This part of a period's commands covers the writes that wait during a handoff. */
  private static final int PERIOD_DIVISOR = 4;

  private static final double DECAY_NANOS = 500.0 * Timeouts.MILLISECOND;

  /** This much of the recent execution time is attributed to pauses and to loading code. */
  private static final long PAUSE_ALLOWANCE_NANOS = 50 * Timeouts.MILLISECOND;

  private final boolean measured;
  private final ReplicaContext.Stopwatch sinceExecution;
  private final ReplicaContext.Stopwatch sincePeriodStart;
  private long totalNanos;
  private double recentNanos;
  private double recentCount;
  private long feedWaitNanos;

  // A round ends when all entries that the log had at its start are applied.
  private long roundStartIndex;
  private long roundEndIndex;

  private long periodCommandCount;
  private long periodLimit;
  private long previousPeriodLimit;

  /** {@code measured} is false on a host on which commands take no time. */
  CommandCosts(ReplicaContext context, boolean measured) {
    this.measured = measured;
    sinceExecution = context.startStopwatch();
    sincePeriodStart = context.startStopwatch();
  }

  /** Returns the time that this start of the replica has spent on applying entries. */
  public long getTotalNanos() {
    return totalNanos;
  }

  /** Returns the mean execution time of the latest commands. */
  public double getMeanNanos() {
    return Math.max(0, recentNanos - PAUSE_ALLOWANCE_NANOS) / Math.max(1, recentCount);
  }

  /** Returns how many further commands are expected to take at most {@code durationNanos}, or 1. */
  public long estimateCommandCount(long durationNanos) {
    if (!measured) {
      return Long.MAX_VALUE;
    }
    long maxCount = Math.max(INITIAL_COUNT, Math.max(periodLimit, previousPeriodLimit));
    return Math.clamp((long) (durationNanos / getMeanNanos()), 1, maxCount);
  }

  /** Adds the time for which results have waited for the change feed to the next execution's. */
  void recordFeedWait(long durationNanos) {
    feedWaitNanos += durationNanos;
  }

  void recordExecution(long commandCount, long durationNanos) {
    double weight = StrictMath.exp(-Math.max(0, sinceExecution.getElapsedNanos()) / DECAY_NANOS);
    sinceExecution.restart();
    recentNanos = weight * recentNanos + durationNanos + feedWaitNanos;
    feedWaitNanos = 0;
    recentCount = weight * recentCount + commandCount;
    totalNanos += durationNanos;
    periodCommandCount += commandCount;
    periodLimit = Math.max(periodLimit, periodCommandCount / PERIOD_DIVISOR);
  }

  /** Starts a round unless one is in progress. The leader has just appended what it may. */
  void startRound(long appliedIndex, long lastIndex) {
    if (appliedIndex < roundEndIndex && roundEndIndex <= lastIndex) {
      return;
    }
    roundStartIndex = appliedIndex;
    roundEndIndex = lastIndex;
    if (sincePeriodStart.restartIfElapsed(PERIOD_NANOS)) {
      previousPeriodLimit = periodLimit;
      periodLimit = 0;
      periodCommandCount = 0;
    }
  }

  /** Raises the limit if {@code appliedIndex} ends the round. */
  void finishRound(long appliedIndex) {
    if (appliedIndex >= roundEndIndex) {
      long count = roundEndIndex - roundStartIndex;
      periodLimit = Math.max(periodLimit, Math.min(4 * count, 2 * count + GROWTH_COUNT));
    }
  }
}
