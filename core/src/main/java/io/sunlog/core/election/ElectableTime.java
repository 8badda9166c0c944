package io.sunlog.core.election;

import io.sunlog.core.context.ReplicaContext;
import io.sunlog.core.support.Timeouts;

/**
 * Measures for how long a replica has been electable. Without a leader it adds up the periods
 * between short interruptions, which each stall of a needed voter causes.
 */
final class ElectableTime {
  private static final long MAX_INTERRUPTION_NANOS = 3000 * Timeouts.MILLISECOND;

  /** A longer tick is a stall, in which this replica has handled no heartbeat. */
  private static final long MAX_TICK_NANOS = Timeouts.HEARTBEAT_INTERVAL_NANOS;

  private final ReplicaContext.Stopwatch sinceUnelectable;
  private final ReplicaContext.Stopwatch sinceElectable;
  private final ReplicaContext.Stopwatch sinceTick;
  private long leaderlessNanos;

  ElectableTime(ReplicaContext context) {
    sinceUnelectable = context.startStopwatch();
    sinceElectable = context.createStopwatch();
    sinceTick = context.startStopwatch();
  }

  void recordTick(boolean electable, boolean hasLeaderContact) {
    if (hasLeaderContact || sinceElectable.hasElapsed(MAX_INTERRUPTION_NANOS)) {
      leaderlessNanos = 0;
    } else if (electable) {
      leaderlessNanos += Math.clamp(sinceTick.getElapsedNanos(), 0, MAX_TICK_NANOS);
    }
    (electable ? sinceElectable : sinceUnelectable).restart();
    sinceTick.restart();
  }

  boolean hasReached(long durationNanos) {
    return sinceUnelectable.hasElapsed(durationNanos) || leaderlessNanos >= durationNanos;
  }
}
