package io.sunlog.core.consensus.election;

import io.sunlog.core.model.support.Timeouts;
import io.sunlog.core.state.LocalState;
import io.sunlog.core.state.context.ReplicaContext;
import io.sunlog.core.state.durable.TermState;
import io.sunlog.core.state.peer.PeerTable;

/**
 * Lets an election wait for needed voters whose stalls exceed the contact timeout. It has no effect
 * while there is a leader, or once an election quorum has been in contact for 1 s.
 */
final class VoterStalls {
  private static final long STABLE_CONTACT_NANOS = 1000 * Timeouts.MILLISECOND;
  private static final long OWN_STALL_RETENTION_NANOS = 3000 * Timeouts.MILLISECOND;

  private final ReplicaContext context;
  private final TermState terms;
  private final PeerTable peers;
  private final ReplicaContext.Stopwatch sinceTick;
  private final ReplicaContext.Stopwatch sinceOwnStall;
  private final ReplicaContext.Stopwatch sinceQuorumLoss;

  VoterStalls(ReplicaContext context, LocalState local) {
    this.context = context;
    terms = local.terms();
    peers = local.peers();
    sinceTick = context.createStopwatch();
    sinceOwnStall = context.createStopwatch();
    sinceQuorumLoss = context.createStopwatch();
  }

  void recordTick() {
    if (sinceTick.hasElapsed(Timeouts.CONTACT_TIMEOUT_NANOS)
        && !sinceTick.hasElapsed(PeerTable.MAX_STALL_NANOS)) {
      sinceOwnStall.restart();
      sinceQuorumLoss.restart();
    }
    sinceTick.restart();
    if (!peers.hasHealthyElectionQuorum()) {
      sinceQuorumLoss.restart();
    }
  }

  boolean hasRecentOwnStall() {
    return !sinceOwnStall.hasElapsed(OWN_STALL_RETENTION_NANOS);
  }

  /** Returns whether {@code peer} is connected, or expected to answer after a stall. */
  boolean isResponsive(int peer) {
    return peers.isConnected(peer) || getStallNanos(peer) > 0;
  }

  /**
   * Returns how long a request may wait for its voter's stall, and its reply for this replica's.
   */
  long computeReplyDelayNanos() {
    long longestNanos = 0;
    for (int peer = 0; peer < context.getReplicaCount(); peer++) {
      longestNanos = Math.max(longestNanos, getStallNanos(peer));
    }
    return 2 * longestNanos;
  }

  private long getStallNanos(int peer) {
    return !sinceQuorumLoss.hasElapsed(STABLE_CONTACT_NANOS)
            && !terms.hasRecentLeaderMessage()
            && !peers.isExcluded(peer)
        ? peers.getRecentStallNanos(peer)
        : 0;
  }
}
