package io.sunlog.core.consensus.leader;

import io.sunlog.core.model.support.Timeouts;
import io.sunlog.core.state.context.ReplicaContext;

/** A leader's latest stall, in which it sent nothing that a follower could have answered. */
final class RecentStall {
  private static final long MIN_STALL_NANOS = Timeouts.CONTACT_TIMEOUT_NANOS;

  /** After a longer one, all requests have timed out, and followers have elected a successor. */
  private static final long MAX_STALL_NANOS = Timeouts.REQUEST_TIMEOUT_NANOS;

  private final ReplicaContext.Stopwatch sinceTick;
  private final ReplicaContext.Stopwatch sinceStall;
  private long stallNanos;

  RecentStall(ReplicaContext context) {
    sinceTick = context.startStopwatch();
    sinceStall = context.createStopwatch();
  }

  void recordTick() {
    if (sinceTick.hasElapsed(MIN_STALL_NANOS) && !sinceTick.hasElapsed(MAX_STALL_NANOS)) {
      stallNanos = sinceTick.getElapsedNanos();
      sinceStall.restart();
    }
    sinceTick.restart();
  }

  /** Returns {@code timeoutNanos}, plus the stall if it has ended within that time. */
  long extendTimeout(long timeoutNanos) {
    return timeoutNanos + (sinceStall.hasElapsed(timeoutNanos) ? 0 : stallNanos);
  }
}
