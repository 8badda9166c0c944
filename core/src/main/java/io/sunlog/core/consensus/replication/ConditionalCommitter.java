package io.sunlog.core.consensus.replication;

import io.sunlog.core.model.message.CommitOffer;
import io.sunlog.core.recovery.Recovery;
import io.sunlog.core.state.LocalState;
import io.sunlog.core.state.context.ReplicaContext;

/**
 * The gateway's side of conditional commit: adds its own fsync to those of a {@link CommitOffer}.
 */
final class ConditionalCommitter {
  private final ReplicaContext context;
  private final LocalState local;
  private final Recovery recovery;

  // The last append's offer, and the start that has made it.
  private CommitOffer offer = CommitOffer.NONE;
  private int leader;
  private long leaderBootId;

  /** Bounds the interval between fsyncs while this replica is the follower that offers count. */
  private long offerIntervalNanos = Long.MAX_VALUE;

  ConditionalCommitter(ReplicaContext context, LocalState local, Recovery recovery) {
    this.context = context;
    this.local = local;
    this.recovery = recovery;
  }

  /** Records the offer of an append from the known start of {@code sender}. */
  void recordOffer(int sender, CommitOffer newOffer) {
    offer = newOffer;
    leader = sender;
    leaderBootId = local.peers().getBootId(sender);
  }

  /**
   * Returns the last offered index that this replica may commit, or 0. Through {@code
   * durableIndex}, the log must be fsynced and match that of the current term.
   */
  long findCommittableIndex(long durableIndex) {
    long index = Math.min(offer.index(), durableIndex);
    if (index > local.log().getCommitIndex()
        && offer.isAddressedTo(context.getSelf())
        && recovery.isVoter()
        && !recovery.isStopping()
        // The leader's witnesses know nothing of this replica's commits.
        && recovery.getWitnesses().allowsCommit()
        // This replica may have verified a later start's rolled-back disk before it had the
        // entries.
        && local.peers().hasConfirmedStart(leader, leaderBootId)
        && local.peers().hasConfirmedStart(offer.follower(), offer.followerBootId())) {
      return index;
    }
    return 0;
  }

  void updateInterval() {
    offerIntervalNanos = Pacing.computeOfferIntervalNanos(local.peers(), offer);
  }

  /** Returns the longest interval between this replica's fsyncs that the offers allow. */
  long computeMaxWriteIntervalNanos() {
    if (offer.isAddressedTo(context.getSelf())) {
      long heldIndex = Math.max(local.disk().getSubmittedIndex(), local.log().getCommitIndex());
      return offer.index() > heldIndex ? 0 : Long.MAX_VALUE;
    }
    return offer.follower() == context.getSelf() ? offerIntervalNanos : Long.MAX_VALUE;
  }
}
