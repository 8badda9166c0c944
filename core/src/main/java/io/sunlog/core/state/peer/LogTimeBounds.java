package io.sunlog.core.state.peer;

import io.sunlog.core.model.log.LogPosition;
import io.sunlog.core.model.support.Timeouts;
import io.sunlog.core.state.context.ReplicaContext;
import io.sunlog.core.tuning.Observation;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the log time of every replica that could lead from above. A replica's own log time is no
 * such bound: it continues from the last entry received, however old that was on arrival.
 */
public final class LogTimeBounds {
  /** The local clock may be slow by this part, over the time between two replies. */
  private static final int RATE_ERROR_DIVISOR = 8;

  private static final long MAX_RATE_ERROR_NANOS = 50 * Timeouts.MILLISECOND;

  /** A replica's log time did not exceed {@code logTimeMillis} at the local time {@code nanos}. */
  private record Sample(long logTimeMillis, long nanos) {
    long extrapolateTo(long atNanos) {
      long elapsedNanos = atNanos - nanos;
      long errorNanos = Math.clamp(elapsedNanos / RATE_ERROR_DIVISOR, 0, MAX_RATE_ERROR_NANOS);
      return logTimeMillis + Math.ceilDiv(elapsedNanos + errorNanos, Timeouts.MILLISECOND);
    }
  }

  private final ReplicaContext context;
  private final @Nullable Sample[] samples;
  private final long[] replyNanos;
  private final boolean[] hasReplied;
  private final ReportedLogTimes reported;
  private long newestReplyNanos;

  /** Bounds a log time that continues from the entry at {@link #nextEntryIndex}, or a later one. */
  private @Nullable Sample nextEntrySample;

  private long nextEntryIndex;

  /** A leader's bound for the peers that this replica does not reach. */
  private @Nullable Sample leaderSample;

  private long leaderSampleNanos;

  LogTimeBounds(ReplicaContext context) {
    this.context = context;
    samples = new Sample[context.getReplicaCount()];
    replyNanos = new long[samples.length];
    hasReplied = new boolean[samples.length];
    Arrays.fill(replyNanos, context.getNowNanos());
    reported = new ReportedLogTimes(context);
  }

  ReportedLogTimes getReported() {
    return reported;
  }

  /**
   * Returns the latest log time that {@code f + 1} peers have reported with their logs at {@code
   * position}, or {@link ReportedLogTimes#UNKNOWN}.
   */
  public long findSharedLogTime(LogPosition position) {
    return reported.findSharedLogTime(position);
  }

  /** Records the log time at which {@code peer} answered a heartbeat sent at {@code sentNanos}. */
  void recordReply(int peer, long sentNanos, long logTimeMillis) {
    reported.recordReply(peer, sentNanos, logTimeMillis);
    long nowNanos = context.getNowNanos();
    replyNanos[peer] = nowNanos;
    newestReplyNanos = nowNanos;
    samples[peer] =
        chooseSample(hasReplied[peer] ? samples[peer] : null, new Sample(logTimeMillis, sentNanos));
    hasReplied[peer] = true;
  }

  /** Records a leader's {@link #computeUnreachableBound}, unless {@code boundMillis} is 0. */
  void recordLeaderBound(long sentNanos, long boundMillis) {
    if (boundMillis != 0) {
      leaderSample = chooseSample(leaderSample, new Sample(boundMillis, sentNanos));
      leaderSampleNanos = context.getNowNanos();
    }
  }

  /** Returns a bound for the replicas that are unreachable in {@code roundTripMicros}, or 0. */
  public long computeUnreachableBound(int[] roundTripMicros) {
    long boundMillis = 0;
    for (int peer = 0; peer < samples.length; peer++) {
      Sample sample = samples[peer];
      if (sample != null && roundTripMicros[peer] == Observation.UNREACHABLE) {
        boundMillis = Math.max(boundMillis, sample.extrapolateTo(context.getNowNanos()));
      }
    }
    return boundMillis;
  }

  /** A delayed reply gives a loose bound. The previous one stays unless the reply disproves it. */
  private Sample chooseSample(@Nullable Sample previous, Sample next) {
    long nowNanos = context.getNowNanos();
    return previous == null
            || next.extrapolateTo(nowNanos) <= previous.extrapolateTo(nowNanos)
            || next.logTimeMillis() > previous.extrapolateTo(nowNanos)
        ? next
        : previous;
  }

  /**
   * Renews the samples of silent peers. Such a peer may be elected with its own log time, until an
   * entry commits that it must first receive.
   */
  void observeLog(long lastIndex, long commitIndex, long ownLogTimeMillis) {
    boolean entryCommitted = nextEntrySample != null && commitIndex >= nextEntryIndex;
    boolean hasSilentPeer = false;
    for (int peer = 0; peer < samples.length; peer++) {
      if (peer != context.getSelf() && isSilent(peer)) {
        hasSilentPeer = true;
        if (entryCommitted) {
          samples[peer] = nextEntrySample;
        }
      }
    }
    if ((entryCommitted || !hasSilentPeer)
        && newestReplyNanos - leaderSampleNanos > Timeouts.FAILURE_TIMEOUT_NANOS) {
      leaderSample = null;
    }
    if (commitIndex >= nextEntryIndex || lastIndex < nextEntryIndex) {
      long nowNanos = context.getNowNanos();
      nextEntrySample = new Sample(computeBound(ownLogTimeMillis, nowNanos, false), nowNanos);
      nextEntryIndex = lastIndex + 1;
    }
  }

  /**
   * Returns a time T such that no log time reaches T + d before {@code atNanos} + d.
   *
   * @param ownLogTimeMillis this replica's present log time
   */
  public long getUpperBoundMillis(long ownLogTimeMillis, long atNanos) {
    return computeBound(ownLogTimeMillis, atNanos, true);
  }

  private boolean isSilent(int peer) {
    return !hasReplied[peer]
        || newestReplyNanos - replyNanos[peer] > Timeouts.FAILURE_TIMEOUT_NANOS;
  }

  private long computeBound(long ownLogTimeMillis, long atNanos, boolean includesSilentPeers) {
    long boundMillis = new Sample(ownLogTimeMillis, context.getNowNanos()).extrapolateTo(atNanos);
    if (includesSilentPeers && leaderSample != null) {
      boundMillis = Math.max(boundMillis, leaderSample.extrapolateTo(atNanos));
    }
    for (int peer = 0; peer < samples.length; peer++) {
      Sample sample = samples[peer];
      if (sample != null && (includesSilentPeers || !isSilent(peer))) {
        boundMillis = Math.max(boundMillis, sample.extrapolateTo(atNanos));
      }
    }
    return boundMillis;
  }
}
