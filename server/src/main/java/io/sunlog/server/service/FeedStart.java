package io.sunlog.server.service;

import io.sunlog.core.host.ReplicaStatus;
import io.sunlog.core.log.AppliedEntry;
import io.sunlog.core.log.FeedCoverage;
import io.sunlog.core.log.IndexSet;
import io.sunlog.core.message.Message;
import io.sunlog.node.SunlogNode;
import java.io.IOException;
import java.util.List;

/** Finds the index at which a read of the change feed starts if its request names none. */
final class FeedStart {
  private FeedStart() {}

  /**
   * Returns the last index of the last absent range that a replica's retention has passed, or 0. A
   * replica that was down for longer than the retention still stores records before that range.
   */
  static long findLastExpiredIndex(SunlogNode node) throws IOException {
    ReplicaStatus status = node.getStatus();
    List<FeedCoverage> coverages = status.peers().stream().map(FeedStart::getCoverage).toList();
    long retainedIndex = coverages.stream().mapToLong(FeedCoverage::retainedIndex).max().orElse(1);
    for (IndexSet.Range gap : coverages.get(status.self()).absent().ranges().reversed()) {
      if (gap.first() > node.getFirstFeedIndex()
          && gap.first() < retainedIndex
          && !isSkippedByRecovery(gap, node)) {
        return gap.last();
      }
    }
    return 0;
  }

  private static boolean isSkippedByRecovery(IndexSet.Range gap, SunlogNode node)
      throws IOException {
    List<AppliedEntry> next = node.readFeed(gap.last() + 1, 1, 1).records();
    return !next.isEmpty() && next.getFirst().entry().getPreviousIndex() < gap.first();
  }

  private static FeedCoverage getCoverage(ReplicaStatus.PeerStatus peer) {
    Message.Heartbeat heartbeat = peer.heartbeat();
    return heartbeat == null ? FeedCoverage.EMPTY : heartbeat.feed();
  }
}
