package io.sunlog.core.consensus.replication;

import io.sunlog.core.model.support.ReplicaSets;
import io.sunlog.core.state.context.ReplicaContext;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * Finds the followers whose acknowledgements must not count together. A follower that reports
 * another boot id of a peer than the leader knows may have verified that peer's rolled-back disk
 * before it received an entry, which the peer's earlier start had acknowledged.
 */
final class BootIdConflicts {
  private final ReplicaContext context;
  private final List<FollowerProgress> followers;
  private final List<List<Long>> lastReports;

  /** For each follower, the set of those that have reported another boot id of it, or none. */
  private final int[] reporters;

  /** For each follower, when the last such report arrived. */
  private final long[] reportNanos;

  BootIdConflicts(ReplicaContext context, List<FollowerProgress> followers) {
    this.context = context;
    this.followers = followers;
    lastReports = new ArrayList<>(Collections.nCopies(context.getReplicaCount(), List.of()));
    reporters = new int[context.getReplicaCount()];
    reportNanos = new long[reporters.length];
  }

  void recordReport(int sender, List<Long> bootIds) {
    List<Long> earlierIds = lastReports.get(sender);
    if (bootIds.isEmpty() || bootIds.equals(earlierIds)) {
      return;
    }
    lastReports.set(sender, bootIds);
    // An earlier start of the sender may have known boot ids that it never reported.
    boolean newStart = earlierIds.isEmpty() || !earlierIds.get(sender).equals(bootIds.get(sender));
    for (FollowerProgress progress : followers) {
      long bootId = bootIds.get(progress.follower);
      if (bootId != progress.bootId && (newStart || bootId != earlierIds.get(progress.follower))) {
        reporters[progress.follower] |= ReplicaSets.of(sender);
        reportNanos[progress.follower] = context.getNowNanos();
      }
    }
  }

  /** A start that answers a heartbeat from after the reports shows that they were outdated. */
  void recordHeartbeatReply(FollowerProgress progress, long bootId, long sentNanos) {
    if (bootId == progress.bootId && sentNanos - reportNanos[progress.follower] > 0) {
      reporters[progress.follower] = ReplicaSets.EMPTY;
    }
  }

  /** Returns the set of followers with a disputed acknowledgement beyond {@code commitIndex}. */
  int findDisputedFollowers(long commitIndex) {
    int disputed = ReplicaSets.EMPTY;
    for (FollowerProgress progress : followers) {
      if (reporters[progress.follower] != ReplicaSets.EMPTY && progress.votingIndex > commitIndex) {
        disputed |= ReplicaSets.of(progress.follower);
      }
    }
    return disputed;
  }

  /** Returns the set of followers that dispute a member of the set {@code disputed}. */
  int findReporters(int disputed) {
    int found = ReplicaSets.EMPTY;
    for (int follower = 0; follower < reporters.length; follower++) {
      found |= ReplicaSets.contains(disputed, follower) ? reporters[follower] : ReplicaSets.EMPTY;
    }
    return found;
  }
}
