package io.sunlog.core.transfer;

import io.sunlog.core.model.log.FeedCoverage;
import io.sunlog.core.model.log.IndexSet;
import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.support.ReplicaSets;
import io.sunlog.core.model.support.Timeouts;
import io.sunlog.core.state.context.ReplicaContext;
import io.sunlog.core.state.peer.PeerView;
import java.util.Arrays;

/**
 * Computes the retention index that a leader may append: the lowest {@link
 * FeedCoverage#expiryIndex}, so no replica's limits or clock can shorten another's history.
 *
 * <p>A replica is stale while it does not serve, or lacks the oldest records that it would keep.
 * While at most {@code f} are stale, each protects only the records that it stores, for {@link
 * Timeouts#ABSENCE_TIMEOUT_NANOS}. A disconnected one protects none once the others have evicted
 * the records after the end of its log.
 */
final class RetentionPlanner {
  private final ReplicaContext context;
  private final PeerView peers;
  private final ReplicaContext.Stopwatch[] staleDurations;

  RetentionPlanner(ReplicaContext context, PeerView peers) {
    this.context = context;
    this.peers = peers;
    staleDurations = new ReplicaContext.Stopwatch[context.getReplicaCount()];
    Arrays.setAll(staleDurations, _ -> context.startStopwatch());
  }

  /** Every replica calls this periodically, so that a change of leader restarts no timeout. */
  long computeRetentionIndex(FeedCoverage own) {
    int staleReplicas = ReplicaSets.EMPTY;
    long currentIndex = Long.MAX_VALUE;
    for (int replica = 0; replica < staleDurations.length; replica++) {
      FeedCoverage feed = replica == context.getSelf() ? own : peers.getFeed(replica);
      if (isServing(replica) && !lacksOldestRecords(feed)) {
        currentIndex = Math.min(currentIndex, feed.expiryIndex());
      } else {
        staleReplicas |= ReplicaSets.of(replica);
      }
    }
    int staleCount = Integer.bitCount(staleReplicas);
    boolean tolerated = staleCount <= context.getMembership().getToleratedFailures();
    long index = currentIndex;
    long contiguousIndex = findContiguousIndex(own, currentIndex);
    for (int replica = 0; replica < staleDurations.length; replica++) {
      FeedCoverage feed = replica == context.getSelf() ? own : peers.getFeed(replica);
      boolean overridable = tolerated && ReplicaSets.contains(staleReplicas, replica);
      if (!overridable) {
        staleDurations[replica].restart();
      }
      if (!staleDurations[replica].hasElapsed(Timeouts.ABSENCE_TIMEOUT_NANOS)
          && !(staleCount < staleDurations.length && endsBefore(replica, contiguousIndex))) {
        index = Math.min(index, overridable ? findFirstKeptIndex(feed) : feed.expiryIndex());
      }
    }
    return index;
  }

  private boolean isServing(int replica) {
    return replica == context.getSelf() || peers.isConnected(replica, Message.Heartbeat::serving);
  }

  private static boolean lacksOldestRecords(FeedCoverage feed) {
    return feed.getMissing().containsIndex(feed.findNextIndex(feed.expiryIndex()));
  }

  private static long findFirstKeptIndex(FeedCoverage feed) {
    IndexSet kept = feed.stored().withoutIndexes(IndexSet.ofRange(1, feed.expiryIndex() - 1));
    return kept.isEmpty() ? feed.lastIndex() + 1 : kept.ranges().getFirst().first();
  }

  /** Returns the first index from which the feeds together have all records before {@code end}. */
  private long findContiguousIndex(FeedCoverage own, long end) {
    IndexSet unstored = IndexSet.ofRange(1, end - 1).withoutIndexes(own.absent());
    for (int replica = 0; replica < staleDurations.length; replica++) {
      FeedCoverage feed = replica == context.getSelf() ? own : peers.getFeed(replica);
      IndexSet unapplied = IndexSet.ofRange(feed.lastIndex() + 1, findLastIndex(replica));
      unstored = unstored.withoutIndexes(feed.stored()).withoutIndexes(unapplied);
    }
    return unstored.isEmpty() ? 1 : unstored.ranges().getLast().last() + 1;
  }

  /** Returns whether a disconnected replica's records are not contiguous with {@code index}. */
  private boolean endsBefore(int replica, long index) {
    if (replica == context.getSelf() || peers.isConnected(replica)) {
      return false;
    }
    return peers.getLastHeartbeat(replica) != null && findLastIndex(replica) + 1 < index;
  }

  /**
   * Returns the last index that a peer's feed has, or will compute from its log; 0 without a
   * heartbeat. A start cuts the feed at the snapshot, and heartbeats do not wait for the replay.
   */
  private long findLastIndex(int replica) {
    Message.Heartbeat heartbeat = peers.getLastHeartbeat(replica);
    return heartbeat == null ? 0 : Math.max(heartbeat.feed().lastIndex(), heartbeat.mark().index());
  }
}
