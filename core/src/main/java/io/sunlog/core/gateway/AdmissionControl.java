package io.sunlog.core.gateway;

import io.sunlog.core.host.Limits;
import io.sunlog.core.host.ReplicaContext;
import io.sunlog.core.host.Timeouts;
import io.sunlog.core.peer.PeerTable;
import io.sunlog.core.request.Outcome;
import io.sunlog.core.request.Request;

/**
 * Bounds a gateway's pending requests by count, by size and by the time that they take.
 *
 * <p>A queue that outlasts its clients' timeouts does only wasted work. Once requests take too
 * long, the gateway therefore holds no more than it has just shown that it can answer within a
 * latency target.
 */
final class AdmissionControl {
  /** Clients fill the bounds during an outage, which an operator's request may have to end. */
  private static final int OPERATOR_RESERVE = 16;

  /** The allowance for queueing, beyond two round trips to the farthest peer. */
  private static final long QUEUEING_ALLOWANCE = 250 * Timeouts.MILLISECOND;

  /** The queue that starts the limit. */
  private static final long CONGESTION_ONSET = 2000 * Timeouts.MILLISECOND;

  /**
   * How long the limit outlasts the last late or refused request, so that it does not oscillate.
   */
  private static final long CONGESTION_HOLD = 2000 * Timeouts.MILLISECOND;

  /** How long a change of leader explains a queue. New connections and cold code prolong one. */
  private static final long LEADER_CHANGE_GRACE = 5000 * Timeouts.MILLISECOND;

  /** How long the smoothed answer rate needs to recover from an outage. */
  private static final long RATE_RECOVERY = 1000 * Timeouts.MILLISECOND;

  /**
   * How long no limit applies after a long outage or a start. The rate before it shows the demand,
   * and only the backlog shows the capacity.
   */
  private static final long CAPACITY_PROBE = 2000 * Timeouts.MILLISECOND;

  /** Longer than the silence of a leader that is only overloaded, as an election would end it. */
  private static final long LONG_OUTAGE = 3000 * Timeouts.MILLISECOND;

  private static final int MIN_PENDING_LIMIT = 1024;

  /** The weight of the latest interval in the smoothed answer rate. */
  private static final double RATE_SMOOTHING = 0.25;

  /** The share of the peak answer rate that remains after each interval. */
  private static final double PEAK_RETENTION = 0.98;

  private final ReplicaContext context;
  private final PeerTable peers;
  private final ReplicaContext.Stopwatch sinceCongestion;
  private final ReplicaContext.Stopwatch sinceLeaderChange;
  private final ReplicaContext.Stopwatch sinceOutage;
  private final ReplicaContext.Stopwatch sinceLeaderReachable;
  private final ReplicaContext.Stopwatch sinceLongOutage;
  private int pendingCount;
  private long pendingBytes;
  private int pendingLimit;
  private long latencyTargetNanos = QUEUEING_ALLOWANCE;
  private int answerCount;
  private long intervalStartNanos;
  private double answersPerNano;
  private double peakAnswersPerNano;

  AdmissionControl(ReplicaContext context, PeerTable peers) {
    this.context = context;
    this.peers = peers;
    sinceCongestion = context.createStopwatch();
    sinceLeaderChange = context.createStopwatch();
    sinceOutage = context.createStopwatch();
    sinceLeaderReachable = context.createStopwatch();
    sinceLongOutage = context.createStopwatch();
    pendingLimit = context.getLimits().maxPendingRequests();
    intervalStartNanos = context.getNowNanos();
  }

  /** Returns the time after which a request is more likely lost than queued. */
  long getResendIntervalNanos() {
    return Math.clamp(
        2 * latencyTargetNanos, Timeouts.RESEND_INTERVAL, 2 * Timeouts.RESEND_INTERVAL);
  }

  /** Counts {@code request} as pending, or returns false. Operators' requests skip the limit. */
  boolean tryAdmit(Request request) {
    Limits limits = context.getLimits();
    if (request instanceof Request.Administration
        ? pendingCount >= limits.maxPendingRequests() + OPERATOR_RESERVE
        : pendingCount >= pendingLimit || pendingBytes >= limits.maxBacklogBytes()) {
      // Latency is within the target only because of the limit, so the overload has not ended.
      if (pendingLimit < limits.maxPendingRequests()) {
        sinceCongestion.restart();
      }
      return false;
    }
    pendingCount++;
    pendingBytes += PendingRequest.getSizeBytes(request);
    return true;
  }

  void recordLeaderChange() {
    sinceLeaderChange.restart();
  }

  void recordCompletion(Request request, Outcome outcome) {
    pendingCount--;
    pendingBytes -= PendingRequest.getSizeBytes(request);
    answerCount += outcome instanceof Outcome.Unknown ? 0 : 1;
  }

  /** Sets the limit for the next interval. */
  void updateLimit(int ownPendingCount, long oldestRequestAgeNanos, boolean leaderReachable) {
    long nowNanos = context.getNowNanos();
    double intervalRate = (double) answerCount / Math.max(1, nowNanos - intervalStartNanos);
    answersPerNano += RATE_SMOOTHING * (intervalRate - answersPerNano);
    peakAnswersPerNano =
        Math.max(answersPerNano, (leaderReachable ? PEAK_RETENTION : 1) * peakAnswersPerNano);
    answerCount = 0;
    intervalStartNanos = nowNanos;
    latencyTargetNanos =
        QUEUEING_ALLOWANCE + 2 * peers.getLongestRoundTripNanos(context.getPeerSet());
    observeOutage(leaderReachable);
    pendingLimit = context.getLimits().maxPendingRequests();
    if (!sinceLongOutage.hasElapsed(CAPACITY_PROBE)) {
      return;
    }
    if (oldestRequestAgeNanos > latencyTargetNanos
        && ((leaderReachable && isCongested())
            || isQueueTooLong(ownPendingCount, leaderReachable))) {
      sinceCongestion.restart();
    }
    double expectedRate =
        sinceOutage.hasElapsed(RATE_RECOVERY) ? answersPerNano : peakAnswersPerNano;
    // An overloaded leader falls silent too, and a lifted limit would keep it so.
    if (isCongested()) {
      pendingLimit =
          Math.min(
              pendingLimit, Math.max(MIN_PENDING_LIMIT, (int) (expectedRate * latencyTargetNanos)));
    }
  }

  private void observeOutage(boolean leaderReachable) {
    if (!leaderReachable) {
      sinceOutage.restart();
      return;
    }
    if (sinceLeaderReachable.hasElapsed(LONG_OUTAGE)) {
      sinceLongOutage.restart();
    }
    sinceLeaderReachable.restart();
  }

  private boolean isCongested() {
    return !sinceCongestion.hasElapsed(CONGESTION_HOLD);
  }

  /**
   * A late request alone may come from a pause, so the queue must also be too long for the rate at
   * which requests were answered before. A peer's backlog does not count, as that peer limits it.
   * Requests are held for a missing or new leader, unless an unchanged load could not have left so
   * many.
   */
  private boolean isQueueTooLong(int ownPendingCount, boolean leaderReachable) {
    boolean steady = leaderReachable && sinceLeaderChange.hasElapsed(LEADER_CHANGE_GRACE);
    return ownPendingCount
        > peakAnswersPerNano * (steady ? CONGESTION_ONSET : Timeouts.REQUEST + CONGESTION_ONSET);
  }
}
