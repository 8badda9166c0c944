package io.sunlog.core.recovery;

import io.sunlog.core.model.support.ReplicaSets;
import io.sunlog.core.state.context.ReplicaContext;
import io.sunlog.core.state.durable.TermView;
import java.util.function.IntPredicate;

/**
 * Keeps a leader from using new connections until it knows that it was not reverted. A peer that
 * has heard nothing from it since its snapshot would pass every check.
 *
 * <p>No connection outlasts a revert, so one that still carries replies excludes it. Otherwise the
 * leader needs the checks of as many peers as an election does.
 */
final class LeaderContinuity {
  private final ReplicaContext context;
  private final TermView terms;

  /** For each peer, the time of its last new connection. */
  private final long[] connectionNanos;

  private int unconfirmedPeers = ReplicaSets.EMPTY;

  LeaderContinuity(ReplicaContext context, TermView terms) {
    this.context = context;
    this.terms = terms;
    connectionNanos = new long[context.getReplicaCount()];
  }

  void recordNewConnection(int peer) {
    if (isLeader()) {
      unconfirmedPeers |= ReplicaSets.of(peer);
      connectionNanos[peer] = context.getNowNanos();
    }
  }

  /**
   * Returns false while this replica leads, and may have been reverted before it met {@code peer}.
   */
  boolean isConfirmed(int peer) {
    if (!isLeader()) {
      unconfirmedPeers = ReplicaSets.EMPTY;
    }
    return !ReplicaSets.contains(unconfirmedPeers, peer);
  }

  /** Records the reply of {@code sender} to the heartbeat of {@code sentNanos}. */
  void recordReply(int sender, long sentNanos) {
    if (isConfirmed(sender)) {
      unconfirmedPeers &=
          ~ReplicaSets.filterMembers(
              unconfirmedPeers, peer -> sentNanos - connectionNanos[peer] > 0);
    }
  }

  /** Confirms the peers that meet {@code hasPassedCheck}, if they are enough. */
  void confirmCheckedPeers(IntPredicate hasPassedCheck) {
    int checkedPeers = ReplicaSets.filterMembers(unconfirmedPeers, hasPassedCheck);
    if (1 + ReplicaSets.countMembers(checkedPeers) >= context.getMembership().getElectionQuorum()) {
      unconfirmedPeers &= ~checkedPeers;
    }
  }

  private boolean isLeader() {
    return terms.getLeader() == context.getSelf();
  }
}
