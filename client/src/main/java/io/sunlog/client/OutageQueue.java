package io.sunlog.client;

import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Predicate;

/**
 * Holds the calls that accumulate while no replica is reachable, and releases them in order. The
 * replicas that return run uncompiled code and replay their logs. All calls at once would slow them
 * further and look like an overload, in which most fail. Owned by the event loop. See
 * journal/restart-under-load.md.
 *
 * <p>It also holds the calls for which the next region has no room after the loss of the nearest.
 * That backlog ends by itself, but outlasts the retry budget. See
 * journal/region-loss-on-four-cores.md.
 */
final class OutageQueue {
  /** It may contain completed calls, each for at most {@link #timeoutNanos}. */
  private final ArrayDeque<Call> calls = new ArrayDeque<>();

  private final long timeoutNanos;
  private long lastOutageNanos;
  private boolean regionLost;

  /** {@code timeoutNanos} is the timeout of a call. */
  OutageQueue(long timeoutNanos) {
    this.timeoutNanos = timeoutNanos;
  }

  /** Records that no replica is reachable at {@code nowNanos}. */
  void recordOutage(long nowNanos) {
    lastOutageNanos = nowNanos;
    regionLost = false;
  }

  /** Records that calls move to a more distant region at {@code nowNanos}. */
  void recordRegionLoss(long nowNanos) {
    lastOutageNanos = nowNanos;
    regionLost = true;
  }

  boolean followsRegionLoss(long nowNanos) {
    return regionLost && nowNanos - lastOutageNanos < timeoutNanos;
  }

  /**
   * Returns whether a new call must wait behind the queued ones. A queue that outlasts the outage's
   * own calls comes from an overload, and then gets only the capacity that new calls leave.
   */
  boolean holdsLaterCalls(long nowNanos) {
    return !calls.isEmpty() && nowNanos - lastOutageNanos < timeoutNanos;
  }

  /** A retry goes first, as it is older than the calls that have made no attempt. */
  void addCall(Call call) {
    if (call.attemptCount > 0) {
      calls.addFirst(call);
    } else {
      calls.addLast(call);
    }
  }

  /** Offers the calls to {@code sender}, oldest first, until it refuses one. */
  void releaseCalls(Predicate<Call> sender) {
    for (Call call = calls.pollFirst(); call != null; call = calls.pollFirst()) {
      if (!call.completed && !sender.test(call)) {
        calls.addFirst(call);
        return;
      }
    }
  }

  List<Call> removeCalls() {
    List<Call> removed = calls.stream().filter(call -> !call.completed).toList();
    calls.clear();
    return removed;
  }
}
