package io.sunlog.core.transfer;

import io.sunlog.core.model.log.FeedCoverage;
import io.sunlog.core.model.log.FeedDemand;
import io.sunlog.core.model.log.IndexSet;
import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.model.support.ReplicaSets;
import io.sunlog.core.state.LocalState;
import io.sunlog.core.state.context.ReplicaContext;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** Answers which peers store an index, from the {@link FeedCoverage} in their last heartbeats. */
final class PeerFeeds {
  private final ReplicaContext context;
  private final LocalState local;
  private int failedSources = ReplicaSets.EMPTY;

  PeerFeeds(ReplicaContext context, LocalState local) {
    this.context = context;
    this.local = local;
  }

  /** Returns the indexes that a connected peer stores. */
  IndexSet getReachableIndexes() {
    return collectStoredIndexes(local.peers()::isConnected);
  }

  /**
   * Returns the index at which a reader of the whole feed starts. It skips the {@code deleted}
   * indexes, as their earlier release did, unless a replica has reported one or too few have
   * reported.
   */
  long findStartIndex(FeedCoverage own, IndexSet deleted) {
    if (deleted.isEmpty()
        || 1 + local.peers().countPeers(local.peers()::isConnected)
            < context.getMembership().getElectionQuorum()) {
      return own.getFirstIndex();
    }
    return deleted
        .withoutIndexes(own.stored())
        .withoutIndexes(collectStoredIndexes(_ -> true))
        .findNextExcluded(own.getFirstIndex());
  }

  /**
   * Returns those of {@code indexes} that a connected peer stores, but that the tolerated failures
   * could destroy. A peer whose limits exclude an index will not fetch it, and so does not lack it.
   */
  IndexSet findUnderReplicated(IndexSet indexes) {
    // Element i has the indexes with at least i copies.
    IndexSet[] byCopyCount = new IndexSet[context.getMembership().getToleratedFailures() + 2];
    Arrays.fill(byCopyCount, IndexSet.EMPTY);
    byCopyCount[0] = indexes.intersectWith(getReachableIndexes());
    for (int peer = 0; peer < context.getReplicaCount(); peer++) {
      if (peer != context.getSelf() && local.peers().isConnected(peer)) {
        FeedCoverage coverage = local.peers().getFeed(peer);
        IndexSet copies =
            coverage.stored().withIndexes(IndexSet.ofRange(1, coverage.expiryIndex() - 1));
        for (int count = byCopyCount.length - 1; count > 0; count--) {
          byCopyCount[count] =
              byCopyCount[count].withIndexes(byCopyCount[count - 1].intersectWith(copies));
        }
      }
    }
    return byCopyCount[0].withoutIndexes(byCopyCount[byCopyCount.length - 1]);
  }

  /** Returns each peer's demand as of its last heartbeat, whether or not it is connected. */
  List<FeedDemand> listDemands() {
    return IntStream.range(0, context.getReplicaCount())
        .filter(peer -> peer != context.getSelf())
        .mapToObj(
            peer -> {
              Message.Heartbeat heartbeat = local.peers().getLastHeartbeat(peer);
              return heartbeat == null
                  ? FeedDemand.UNKNOWN
                  : FeedDemand.createFrom(heartbeat.feed(), heartbeat.mark().index());
            })
        .toList();
  }

  /** Returns the nearest peer that stores {@code index}, or {@link Membership#NO_REPLICA}. */
  int selectSource(long index) {
    IntPredicate isHolder = peer -> local.peers().getFeed(peer).stored().containsIndex(index);
    int source =
        TransferSources.findNearestSource(
            local, isHolder.and(peer -> !ReplicaSets.contains(failedSources, peer)));
    if (source != Membership.NO_REPLICA) {
      return source;
    }
    clearFailures();
    return TransferSources.findNearestSource(local, isHolder);
  }

  /** Excludes {@code source} from the selection until every other holder has failed too. */
  void recordFailure(int source) {
    failedSources |= ReplicaSets.of(source);
  }

  void clearFailures() {
    failedSources = ReplicaSets.EMPTY;
  }

  /**
   * Returns the new value of {@code own.absent()}. An index that no replica reports as stored
   * becomes absent once all replicas are connected and have passed it, or a majority is connected
   * and one of them has it as absent. Otherwise an unreachable peer may store it.
   *
   * @param settled whether all replicas have been connected for long enough that each has reported
   *     its {@link UnconfirmedRecords}
   */
  IndexSet computeAbsentIndexes(FeedCoverage own, boolean settled) {
    int connectedCount = 1;
    long passedIndex = own.lastIndex();
    IndexSet reportedAbsent = own.absent();
    for (int peer = 0; peer < context.getReplicaCount(); peer++) {
      if (peer != context.getSelf() && local.peers().isConnected(peer)) {
        connectedCount++;
        passedIndex = Math.min(passedIndex, local.peers().getFeed(peer).lastIndex());
        reportedAbsent = reportedAbsent.withIndexes(local.peers().getFeed(peer).absent());
      }
    }
    IndexSet absent =
        connectedCount > context.getReplicaCount() / 2 ? reportedAbsent : own.absent();
    if (settled && connectedCount == context.getReplicaCount()) {
      absent = absent.withIndexes(IndexSet.ofRange(1, passedIndex));
    }
    return absent
        .intersectWith(IndexSet.ofRange(own.retentionIndex(), own.lastIndex()))
        .withoutIndexes(own.stored())
        .withoutIndexes(collectStoredIndexes(_ -> true));
  }

  private IndexSet collectStoredIndexes(IntPredicate condition) {
    IndexSet stored = IndexSet.EMPTY;
    for (int peer = 0; peer < context.getReplicaCount(); peer++) {
      if (peer != context.getSelf() && condition.test(peer)) {
        stored = stored.withIndexes(local.peers().getFeed(peer).stored());
      }
    }
    return stored;
  }
}
