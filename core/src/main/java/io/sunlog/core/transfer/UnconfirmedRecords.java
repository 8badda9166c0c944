package io.sunlog.core.transfer;

import io.sunlog.core.model.disk.DiskEvent;
import io.sunlog.core.model.disk.DiskRequest;
import io.sunlog.core.model.log.FeedCoverage;
import io.sunlog.core.model.log.IndexSet;
import io.sunlog.core.state.context.ReplicaContext;
import io.sunlog.core.state.peer.PeerView;
import io.sunlog.core.tuning.Observation;
import java.util.Arrays;

/**
 * The feed records of the entries that {@link OwnTailComparison} had no time to decide. They are
 * confirmed by its rule: all peers have passed one of them, and none stores it.
 */
final class UnconfirmedRecords {
  private final ReplicaContext context;
  private final PeerView peers;
  private IndexSet indexes;

  /** The indexes of the pending {@link DiskRequest.ConfirmFeed}. */
  private IndexSet confirmingIndexes = IndexSet.EMPTY;

  UnconfirmedRecords(ReplicaContext context, PeerView peers, IndexSet indexes) {
    this.context = context;
    this.peers = peers;
    this.indexes = indexes;
  }

  void addIndexes(IndexSet added) {
    indexes = indexes.withIndexes(added);
  }

  /**
   * Returns the indexes through {@code maxIndex} that will be confirmed unless a peer turns out to
   * store them. Heartbeats must report these as stored before the last peer passes them, or they
   * would become absent.
   */
  IndexSet findCandidates(long maxIndex) {
    return indexes.isEmpty() || !mayBecomeAbsent() ? confirmingIndexes : findUnstored(maxIndex);
  }

  /** Only a replica that reaches all others declares an index absent. */
  private boolean mayBecomeAbsent() {
    return peers.areAllConnected()
        || peers.hasConnectedPeer(
            heartbeat ->
                Arrays.stream(heartbeat.roundTripMicros())
                    .allMatch(micros -> micros != Observation.UNREACHABLE));
  }

  private IndexSet findUnstored(long maxIndex) {
    IndexSet candidates = indexes.intersectWith(IndexSet.ofRange(1, maxIndex));
    for (int peer = 0; peer < context.getReplicaCount(); peer++) {
      if (peer != context.getSelf() && peers.isConnected(peer)) {
        FeedCoverage feed = peers.getFeed(peer);
        candidates =
            candidates
                .withoutIndexes(feed.stored())
                .withoutIndexes(IndexSet.ofRange(1, feed.expiryIndex() - 1));
      }
    }
    return candidates;
  }

  /** {@code coverage} is that of this replica's feed. */
  void advanceTime(FeedCoverage coverage) {
    if (indexes.isEmpty() || !confirmingIndexes.isEmpty()) {
      return;
    }
    indexes =
        indexes
            .withoutIndexes(coverage.stored())
            .withoutIndexes(IndexSet.ofRange(1, coverage.expiryIndex() - 1));
    if (indexes.isEmpty() || !peers.areAllConnected()) {
      return;
    }
    long passedIndex = coverage.lastIndex();
    for (int peer = 0; peer < context.getReplicaCount(); peer++) {
      if (peer != context.getSelf()) {
        passedIndex = Math.min(passedIndex, peers.getFeed(peer).lastIndex());
      }
    }
    confirmingIndexes = findUnstored(passedIndex);
    if (!confirmingIndexes.isEmpty()) {
      context.submitDiskRequest(new DiskRequest.ConfirmFeed(confirmingIndexes));
    }
  }

  void completeConfirmation(DiskEvent.FeedConfirmed event) {
    indexes = indexes.withoutIndexes(confirmingIndexes).withoutIndexes(event.detached());
    confirmingIndexes = IndexSet.EMPTY;
  }
}
