package io.sunlog.core.recovery;

import io.sunlog.core.model.support.ReplicaSets;
import io.sunlog.core.model.support.Timeouts;
import io.sunlog.core.state.LocalState;
import io.sunlog.core.state.context.ReplicaContext;
import io.sunlog.core.state.durable.TermState;

/**
 * Ends the withholding of a vote that stalls have prolonged, as the capped clock omits them. The
 * replica first stops making promises, and then outwaits them on a new {@link VerificationClock}.
 */
final class VoteLeaseTimeout {
  /** Jumps of a peer's clock and of both local ones can double that clock's rate. */
  private static final long TIMEOUT_NANOS = 3 * Timeouts.MAX_LEASE_NANOS;

  private final ReplicaContext context;
  private final LocalState local;
  private final TermState terms;
  private VerificationClock sinceLastPromise;
  private long startNanos;

  /** The set of peers that have answered a heartbeat sent after {@link #startNanos}. */
  private int repliedPeers = ReplicaSets.EMPTY;

  VoteLeaseTimeout(ReplicaContext context, LocalState local, TermState terms) {
    this.context = context;
    this.local = local;
    this.terms = terms;
    sinceLastPromise = new VerificationClock(context);
  }

  /** Records the reply of {@code peer} to the heartbeat that was sent at {@code sentNanos}. */
  void recordReply(int peer, long sentNanos) {
    // The leader's last messages may have been queued during a stall.
    boolean mayLackLeader =
        terms.isLeaderSilentFor(Timeouts.MAX_LEASE_NANOS)
            || local.detector().hasStalledWithin(Timeouts.HEARTBEAT_INTERVAL_NANOS);
    if (terms.allowsVote() || !mayLackLeader) {
      return;
    }
    if (!terms.arePromisesSuspended()) {
      terms.suspendPromises();
      sinceLastPromise = new VerificationClock(context);
      startNanos = context.getNowNanos();
      repliedPeers = ReplicaSets.EMPTY;
    } else if (sentNanos - startNanos >= 0) {
      // The heartbeats before an older reply may have been queued since before the last promise.
      repliedPeers |= ReplicaSets.of(peer);
      recordHeartbeat(peer);
    }
  }

  /**
   * Counts the last heartbeat of {@code peer}. During a stall, many are queued behind one reply.
   */
  void recordHeartbeat(int peer) {
    if (terms.arePromisesSuspended() && ReplicaSets.contains(repliedPeers, peer)) {
      sinceLastPromise.recordLastHeartbeat(local.peers(), peer);
      if (sinceLastPromise.getElapsedNanos() >= TIMEOUT_NANOS) {
        terms.endVoteLease();
      }
    }
  }
}
