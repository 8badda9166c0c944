package io.sunlog.core.consensus.replication;

import io.sunlog.core.model.log.LogEntry;
import io.sunlog.core.model.message.CommitOffer;
import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.model.support.ReplicaSets;
import io.sunlog.core.model.support.Timeouts;
import io.sunlog.core.recovery.OwnEntries;
import io.sunlog.core.state.LocalState;
import io.sunlog.core.state.durable.LogView;
import java.util.List;

/**
 * The leader's side of conditional commit. From an offer on, the leader must assume that its
 * entries are committed. {@link ConditionalCommitter} is the gateway's side. See
 * journal/conditional-commit.md.
 */
final class CommitOfferer {
  private final LocalState local;
  private final LogView log;
  private final Pacing pacing;
  private final OwnEntries ownEntries;
  private final List<FollowerProgress> followers;

  /** For each gateway, the last offered index that one of its writes waits for. */
  private final long[] awaitedIndexes;

  private CommitOffer offer = CommitOffer.NONE;
  private long highestOfferedIndex;
  private long scannedIndex;

  CommitOfferer(
      LocalState local, Pacing pacing, OwnEntries ownEntries, List<FollowerProgress> followers) {
    this.local = local;
    this.pacing = pacing;
    this.ownEntries = ownEntries;
    this.followers = followers;
    log = local.log();
    awaitedIndexes = new long[followers.size() + 1];
  }

  /** Returns the offer that appends carry. */
  CommitOffer getOffer() {
    return offer;
  }

  long getHighestOfferedIndex() {
    return highestOfferedIndex;
  }

  long getAwaitedIndex(int gateway) {
    return awaitedIndexes[gateway];
  }

  /** Stops sending the last offer. A gateway that has it may still use it. */
  void suspendOffers() {
    offer = CommitOffer.NONE;
  }

  /** Offers the entries that this leader and a follower hold, if a third replica waits for one. */
  void advanceOffer() {
    FollowerProgress holder = followers.getFirst();
    for (FollowerProgress progress : followers) {
      holder = progress.votingIndex > holder.votingIndex ? progress : holder;
    }
    long index = Math.min(holder.votingIndex, local.disk().getDurableIndex());
    scannedIndex = Math.max(scannedIndex, log.getCommitIndex());
    if (index <= scannedIndex) {
      return;
    }
    int gateways = findCountedFollowers() & ~ReplicaSets.of(holder.follower);
    boolean awaited = false;
    for (LogEntry entry : pacing.getEntriesAfter(scannedIndex, index)) {
      int gateway = pacing.findGateway(entry);
      if (gateway != Membership.NO_REPLICA && ReplicaSets.contains(gateways, gateway)) {
        awaitedIndexes[gateway] = entry.getLastIndex();
        awaited = true;
      }
    }
    scannedIndex = index;
    if (awaited) {
      offer = new CommitOffer(index, gateways, holder.follower, holder.bootId);
      highestOfferedIndex = index;
      ownEntries.recordOffer(index);
    }
  }

  /** Returns the set of followers whose acknowledgements this leader counts at present. */
  private int findCountedFollowers() {
    int counted = ReplicaSets.EMPTY;
    for (FollowerProgress progress : followers) {
      if (progress.votingIndex > 0
          && !progress.sinceVoterReply.hasElapsed(Timeouts.CONTACT_TIMEOUT_NANOS)) {
        counted |= ReplicaSets.of(progress.follower);
      }
    }
    return counted;
  }
}
