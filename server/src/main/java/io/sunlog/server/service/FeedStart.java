package io.sunlog.server.service;

import io.sunlog.core.host.ReplicaStatus;
import io.sunlog.core.log.AppliedEntry;
import io.sunlog.core.log.IndexSet;
import io.sunlog.core.message.Message;
import io.sunlog.node.SunlogNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Finds the index at which a read of the change feed starts if its request names none. */
final class FeedStart {
  /** This many replicas commit entries, and later delete them, while all others are down. */
  private static final int MIN_COMMIT_REPLICA_COUNT = 3;

  private FeedStart() {}

  /**
   * Returns the last index of the last absent range that enough peers' retention has passed, or 0.
   * A replica that was down for longer than the retention still stores records before that range.
   */
  static long findLastExpiredIndex(SunlogNode node) throws IOException {
    ReplicaStatus status = node.getStatus();
    IndexSet absentIndexes = IndexSet.EMPTY;
    List<Long> peerRetainedIndexes = new ArrayList<>();
    for (int replica = 0; replica < status.peers().size(); replica++) {
      Message.Heartbeat heartbeat = status.peers().get(replica).heartbeat();
      if (heartbeat != null && replica == status.self()) {
        absentIndexes = heartbeat.feed().absent();
      } else if (heartbeat != null) {
        peerRetainedIndexes.add(heartbeat.feed().retainedIndex());
      }
    }
    long retainedIndex = findMajorityRetainedIndex(peerRetainedIndexes);
    for (IndexSet.Range gap : absentIndexes.ranges().reversed()) {
      if (gap.first() > node.getFirstFeedIndex()
          && gap.first() < retainedIndex
          && !isSkippedByRecovery(gap, node)) {
        return gap.last();
      }
    }
    return 0;
  }

  /**
   * Returns the highest index that more than half of {@code retainedIndexes} reach, or {@link
   * #MIN_COMMIT_REPLICA_COUNT} of them; otherwise 1.
   */
  static long findMajorityRetainedIndex(List<Long> retainedIndexes) {
    return retainedIndexes.stream()
        .sorted(Comparator.reverseOrder())
        .skip(Math.min(retainedIndexes.size() / 2, MIN_COMMIT_REPLICA_COUNT - 1))
        .findFirst()
        .orElse(1L);
  }

  private static boolean isSkippedByRecovery(IndexSet.Range gap, SunlogNode node)
      throws IOException {
    List<AppliedEntry> next = node.readFeed(gap.last() + 1, 1, 1).records();
    return !next.isEmpty() && next.getFirst().entry().getPreviousIndex() < gap.first();
  }
}
