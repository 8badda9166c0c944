package io.sunlog.core.gateway;

import io.sunlog.core.host.ReplicaContext;
import io.sunlog.core.host.Timeouts;
import io.sunlog.core.quorum.Membership;
import io.sunlog.core.request.Outcome;
import io.sunlog.core.request.Request;
import java.util.Arrays;

/**
 * Decides when a gateway sends a pending request again.
 *
 * <p>Each copy of a write becomes a log entry, which lengthens the queue that delayed the write. A
 * write is therefore repeated only if it may have been lost, and not merely because it is late.
 */
final class ResendPolicy {
  /** A younger route may rest on heartbeats from before a failure that every replica has seen. */
  private static final long MIN_ROUTE_AGE = 300 * Timeouts.MILLISECOND;

  private final ReplicaContext context;
  private final Router router;
  private final ReplicaContext.Stopwatch sinceOutOfSync;
  private final ReplicaContext.Stopwatch sinceProxyChange;

  // Indexed by executor, as the writes that one executes can overtake those of another.
  private final ReplicaContext.Stopwatch[] sinceWriteProgress;
  private final long[] highestWrittenAttemptNumbers;

  private long lastAttemptNumber;
  private int observedProxy = Membership.NO_REPLICA;

  ResendPolicy(ReplicaContext context, Router router) {
    this.context = context;
    this.router = router;
    sinceOutOfSync = context.createStopwatch();
    sinceProxyChange = context.createStopwatch();
    sinceWriteProgress = new ReplicaContext.Stopwatch[context.getReplicaCount()];
    Arrays.setAll(sinceWriteProgress, _ -> context.createStopwatch());
    highestWrittenAttemptNumbers = new long[context.getReplicaCount()];
  }

  /** Records an attempt in {@code term}. Without an {@code executor}, nothing was sent. */
  void recordAttempt(PendingRequest pending, int executor, long term) {
    if (executor != Membership.NO_REPLICA) {
      pending.sendCount++;
    }
    pending.attemptNanos = context.getNowNanos();
    pending.attemptNumber = ++lastAttemptNumber;
    pending.attemptExecutor = executor;
    pending.attemptTerm = term;
  }

  /**
   * A repeated or proxied write may be answered by another copy, which shows no order. Proxied
   * writes are no progress either, or they would postpone the repeat of a lost write indefinitely.
   */
  void recordCompletion(PendingRequest pending, Outcome outcome) {
    int executor = pending.attemptExecutor;
    if (outcome instanceof Outcome.Written
        && executor != Membership.NO_REPLICA
        && pending.origin == null) {
      sinceWriteProgress[executor].restart();
      if (pending.sendCount == 1) {
        highestWrittenAttemptNumbers[executor] =
            Math.max(highestWrittenAttemptNumbers[executor], pending.attemptNumber);
      }
    }
  }

  void advanceTime() {
    if (!router.isServing()) {
      sinceOutOfSync.restart();
    }
    if (router.getProxy() != observedProxy) {
      observedProxy = router.getProxy();
      sinceProxyChange.restart();
    }
  }

  /** Returns whether {@code write} should go to {@code executor} without awaiting the interval. */
  boolean needsRerouting(PendingRequest write, int executor, long term) {
    if (executor == Membership.NO_REPLICA) {
      return false;
    }
    if (write.attemptExecutor == Membership.NO_REPLICA || write.attemptTerm != term) {
      // A proxy proposes the writes that it holds to a new leader itself.
      return executor == context.getSelf() || executor != write.attemptExecutor;
    }
    return executor != write.attemptExecutor
        && !router.isPathToLeaderIntact(write.attemptExecutor)
        && sinceProxyChange.hasElapsed(MIN_ROUTE_AGE);
  }

  /** Returns whether the last attempt may be lost, judging by its age and {@code intervalNanos}. */
  boolean isDueAfterInterval(PendingRequest pending, long intervalNanos) {
    long ageNanos = context.getNowNanos() - pending.attemptNanos;
    if (ageNanos < intervalNanos / 2) {
      return false;
    }
    if (!(pending.request instanceof Request.Write)) {
      return ageNanos >= intervalNanos;
    }
    int executor = pending.attemptExecutor;
    // A peer repeats its own write, unless it has passed it to another executor.
    if (pending.origin != null || executor == Membership.NO_REPLICA) {
      return false;
    }
    // An executor's writes commit in order, but for a detour through a lease holder.
    return pending.attemptNumber < highestWrittenAttemptNumbers[executor]
        || (ageNanos >= intervalNanos && hasStoppedAnswering(executor, intervalNanos));
  }

  /** A replica that is out of sync sees no answers, so only a proxy could get them sooner. */
  private boolean hasStoppedAnswering(int executor, long intervalNanos) {
    boolean staysLocal = executor == context.getSelf() && observedProxy == Membership.NO_REPLICA;
    return sinceWriteProgress[executor].hasElapsed(intervalNanos)
        && (staysLocal
            ? sinceOutOfSync.hasElapsed(intervalNanos)
            : sinceProxyChange.hasElapsed(MIN_ROUTE_AGE));
  }
}
