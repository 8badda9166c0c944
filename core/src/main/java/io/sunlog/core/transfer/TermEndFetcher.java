package io.sunlog.core.transfer;

import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.support.ReplicaSets;
import io.sunlog.core.model.support.Timeouts;
import io.sunlog.core.recovery.CommitGuard;
import io.sunlog.core.state.LocalState;
import io.sunlog.core.state.context.ReplicaContext;
import io.sunlog.core.state.peer.PeerView;
import java.util.function.IntPredicate;

/**
 * Copies from the peers the ends of the terms that a snapshot has skipped. They then outlast the
 * replacement of every disk, for the {@link SnapshotOfferGate} of a replica that returns.
 */
final class TermEndFetcher {
  private final ReplicaContext context;
  private final LocalState local;
  private final CommitGuard commitGuard;
  private ReplicaContext.Stopwatch sinceRequest;
  private int awaitedPeers = ReplicaSets.EMPTY;

  TermEndFetcher(ReplicaContext context, LocalState local, CommitGuard commitGuard) {
    this.context = context;
    this.local = local;
    this.commitGuard = commitGuard;
    sinceRequest = context.createStopwatch();
  }

  /** Asks the connected peers that meet {@code condition}, and returns their set. */
  static int requestTermEnds(
      ReplicaContext context, PeerView peers, IntPredicate condition, long maxTerm) {
    int recipients = peers.findPeers(peer -> condition.test(peer) && peers.isConnected(peer));
    context.multicastMessage(recipients, new Message.TermEndsRequest(maxTerm));
    return recipients;
  }

  void startFetch() {
    awaitedPeers = context.getPeerSet();
    sinceRequest = context.createStopwatch();
  }

  void advanceTime() {
    long maxTerm = local.metadata().getLastCommittedTerm() - 1;
    if (awaitedPeers != ReplicaSets.EMPTY
        && maxTerm >= local.metadata().getEpoch().term()
        && sinceRequest.restartIfElapsed(Timeouts.RESEND_INTERVAL_NANOS)) {
      requestTermEnds(
          context, local.peers(), peer -> ReplicaSets.contains(awaitedPeers, peer), maxTerm);
    }
  }

  void handleReply(int peer, Message.TermEndsReply reply) {
    awaitedPeers &= ~ReplicaSets.of(peer);
    reply.termEnds().forEach(commitGuard::adoptTermEnd);
  }
}
