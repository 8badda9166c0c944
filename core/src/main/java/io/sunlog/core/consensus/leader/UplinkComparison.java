package io.sunlog.core.consensus.leader;

import io.sunlog.core.consensus.replication.LinkBacklogs;
import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.model.support.ReplicaSets;
import io.sunlog.core.model.support.Timeouts;
import io.sunlog.core.state.LocalState;
import io.sunlog.core.state.context.ReplicaContext;
import io.sunlog.core.state.peer.PeerView;
import org.jspecify.annotations.Nullable;

/**
 * Searches, during one backlog of commits, for a follower that sends to a replication quorum faster
 * than this leader does. It probes one follower at a time, the nearest first.
 */
final class UplinkComparison {
  /** Exceeds the gain of a sender with the same bandwidth that has fewer recipients. */
  private static final double MIN_RATE_FACTOR = 1.5;

  /** Long enough for TCP's slow start between regions. */
  private static final long TRANSFER_DURATION_NANOS = 1500 * Timeouts.MILLISECOND;

  private static final int MIN_PADDING_BYTES = 32 << 10;

  private final ReplicaContext context;
  private final LocalState local;
  private final LinkBacklogs backlogs;
  private final ReplicaContext.Stopwatch sinceProbe;
  private final ReplicaContext.Stopwatch sinceTimelyCommits;
  private @Nullable LinkProbe probe;
  private long maxTransferNanos;
  private long probeCount;
  private int probedSenders = ReplicaSets.EMPTY;

  /** The part of {@link #probedSenders} that has failed before the latest probe. */
  private int earlierSenders = ReplicaSets.EMPTY;

  /** The least upper bound on the rate since the last probe. A young backlog gives a loose one. */
  private double commitBytesPerNano = Double.POSITIVE_INFINITY;

  private boolean fasterPeerFound;

  UplinkComparison(ReplicaContext context, LocalState local, LinkBacklogs backlogs) {
    this.context = context;
    this.local = local;
    this.backlogs = backlogs;
    sinceProbe = context.createStopwatch();
    sinceTimelyCommits = context.startStopwatch();
  }

  /** Discards the results, because the backlog has ended. */
  void resetResults() {
    probe = null;
    probeCount = 0;
    commitBytesPerNano = Double.POSITIVE_INFINITY;
    sinceTimelyCommits.restart();
    probedSenders = ReplicaSets.EMPTY;
    fasterPeerFound = false;
  }

  void recordReceipt(int recipient, long probeId) {
    if (probe != null) {
      probe.recordReceipt(recipient, probeId);
    }
  }

  /**
   * Returns the set of followers that have failed before another has passed. It is empty if the
   * remaining ones could not elect a leader without their votes.
   */
  int getSlowSenders() {
    return fasterPeerFound
            && ReplicaSets.countMembers(earlierSenders)
                < context.getMembership().getToleratedFailures()
        ? earlierSenders
        : ReplicaSets.EMPTY;
  }

  /**
   * Returns whether a faster follower is known. Call it at each tick while commits wait for a
   * backlog of {@code ageNanos}.
   */
  boolean checkFasterPeer(long ageNanos) {
    commitBytesPerNano =
        Math.min(commitBytesPerNano, backlogs.estimateCommitBytesPerNano(ageNanos));
    if (probe != null) {
      // A successor would wait for the same late replies.
      int recipients =
          probe.findRecipientsWithin(maxTransferNanos) & ~backlogs.findLateRepliers(ageNanos);
      fasterPeerFound = ReplicaSets.countMembers(recipients) >= getRequiredRecipientCount();
      if (fasterPeerFound || probe.hasTimedOut(maxTransferNanos)) {
        probe = null;
      }
    } else if (!fasterPeerFound
        && sinceTimelyCommits.hasElapsed(TRANSFER_DURATION_NANOS - ageNanos)
        && (probeCount <= context.getMembership().getToleratedFailures()
            || sinceProbe.hasElapsed(LinkProbe.MIN_INTERVAL_NANOS))) {
      startProbe(ageNanos);
    }
    return fasterPeerFound;
  }

  /** The quorum includes the sender, and this replica, whose congested link gets no padding. */
  private int getRequiredRecipientCount() {
    return Math.max(1, local.log().getQuorums().replicationQuorum() - 2);
  }

  private void startProbe(long ageNanos) {
    PeerView peers = local.peers();
    int unprobed = peers.findPeers(peers::isHealthy) & ~probedSenders;
    int sender =
        peers.findNearestPeer(
            peer ->
                ReplicaSets.contains(unprobed, peer)
                    && peers.isConnected(peer, Message.Heartbeat::electable));
    if (sender == Membership.NO_REPLICA) {
      probedSenders = ReplicaSets.EMPTY;
      return;
    }
    // Padding would delay the entries for which commits wait, so the others get that share.
    int omitted = backlogs.findLaggingReceivers(ageNanos) | ReplicaSets.of(sender);
    int recipients = context.getPeerSet() & ~omitted;
    double requiredBytesPerNano =
        MIN_RATE_FACTOR
            * commitBytesPerNano
            * (context.getReplicaCount() - 1)
            / Math.max(1, ReplicaSets.countMembers(recipients));
    int sizeBytes =
        Math.clamp(
            (long) (requiredBytesPerNano * TRANSFER_DURATION_NANOS),
            MIN_PADDING_BYTES,
            Message.LinkProbePadding.MAX_BYTES);
    maxTransferNanos = Math.min(TRANSFER_DURATION_NANOS, (long) (sizeBytes / requiredBytesPerNano));
    probe = new LinkProbe(context, local, sender, recipients, sizeBytes);
    earlierSenders = probedSenders;
    probedSenders |= ReplicaSets.of(sender);
    probeCount++;
    commitBytesPerNano = Double.POSITIVE_INFINITY;
    sinceProbe.restart();
  }
}
