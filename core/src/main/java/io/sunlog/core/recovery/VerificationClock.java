package io.sunlog.core.recovery;

import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.support.Timeouts;
import io.sunlog.core.state.context.ReplicaContext;
import io.sunlog.core.state.peer.PeerView;

/**
 * Measures for how long this replica could hear its peers since the clock's creation. That is the
 * capped clock's time, plus the stalls that it omits if both monotonic clocks and a peer's
 * heartbeats show them. So no jump of one machine's clocks counts.
 */
final class VerificationClock {
  /** A longer interval between two heartbeats of a peer was a loss of contact. */
  private static final long MAX_HEARTBEAT_GAP_NANOS = 1000 * Timeouts.MILLISECOND;

  private final ReplicaContext context;
  private final ReplicaContext.Stopwatch sinceStart;
  private final long startRawNanos;
  private final long startCappedNanos;
  private final long[] bootIds;
  private final long[] lastSentNanos;
  private final long[] heartbeatCounts;

  /** For each peer, the sum of its heartbeat intervals. Arrival times count a queue twice. */
  private final long[] peerNanos;

  private long stallNanos;

  VerificationClock(ReplicaContext context) {
    this.context = context;
    sinceStart = context.startStopwatch();
    startRawNanos = context.getTime().rawNanos();
    startCappedNanos = context.getTime().cappedNanos();
    bootIds = new long[context.getReplicaCount()];
    lastSentNanos = new long[bootIds.length];
    heartbeatCounts = new long[bootIds.length];
    peerNanos = new long[bootIds.length];
  }

  long getElapsedNanos() {
    return context.getTime().cappedNanos() + stallNanos - startCappedNanos;
  }

  void recordLastHeartbeat(PeerView peers, int peer) {
    Message.Heartbeat heartbeat = peers.getLastHeartbeat(peer);
    if (heartbeat != null) {
      recordHeartbeat(
          peer, peers.getBootId(peer), heartbeat.sentNanos(), peers.getHeartbeatCount(peer));
    }
  }

  /** Records the latest of the {@code heartbeatCount} heartbeats that {@code peer} has sent. */
  void recordHeartbeat(int peer, long bootId, long sentNanos, long heartbeatCount) {
    // The bound for each heartbeat keeps a jump of its sender's clock from adding much.
    long maxGapNanos =
        (heartbeatCount - heartbeatCounts[peer]) * Timeouts.MAX_HEARTBEAT_INTERVAL_NANOS;
    heartbeatCounts[peer] = heartbeatCount;
    long gapNanos = sentNanos - lastSentNanos[peer];
    lastSentNanos[peer] = sentNanos;
    if (bootIds[peer] != bootId || gapNanos < 0 || gapNanos > MAX_HEARTBEAT_GAP_NANOS) {
      bootIds[peer] = bootId;
      return;
    }
    peerNanos[peer] += Math.min(gapNanos, maxGapNanos);
    long localNanos =
        Math.min(sinceStart.getElapsedNanos(), context.getTime().rawNanos() - startRawNanos);
    long confirmedNanos = Math.min(peerNanos[peer], localNanos);
    stallNanos += Math.max(0, confirmedNanos - getElapsedNanos());
  }
}
