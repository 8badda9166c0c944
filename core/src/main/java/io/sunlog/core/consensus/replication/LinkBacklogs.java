package io.sunlog.core.consensus.replication;

import io.sunlog.core.model.message.VoterState;
import io.sunlog.core.model.support.ReplicaSets;
import io.sunlog.core.model.support.Timeouts;
import io.sunlog.core.state.LocalState;
import io.sunlog.core.state.context.ReplicaContext;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;

/**
 * Finds the queues on the data links between a leader and its followers. Heartbeats have their own
 * connections, so with fair queueing they show none of them. The time of an fsync does not count.
 */
public final class LinkBacklogs {
  private final ReplicaContext context;
  private final LocalState local;
  private final List<FollowerProgress> followers;

  LinkBacklogs(ReplicaContext context, LocalState local, List<FollowerProgress> followers) {
    this.context = context;
    this.local = local;
    this.followers = followers;
  }

  /**
   * Returns whether every replication quorum includes a link with a backlog of {@code ageNanos}.
   */
  public boolean delaysCommitsBy(long ageNanos) {
    return needsAnyFollower(progress -> hasBacklog(progress, ageNanos));
  }

  /** Returns whether every replication quorum includes a follower that was told to catch up. */
  public boolean isQuorumCatchingUp() {
    return needsAnyFollower(progress -> progress.catchUpIndex != Long.MAX_VALUE);
  }

  /**
   * Returns the set of followers that are in sync, but whose replies have a backlog of {@code
   * ageNanos}. Their clients' writes are in the same queue.
   */
  public int findLateRepliers(long ageNanos) {
    int found = ReplicaSets.EMPTY;
    for (FollowerProgress progress : followers) {
      if (hasBacklog(progress, ageNanos)
          && isResponsive(progress)
          && local
              .peers()
              .isConnected(
                  progress.follower,
                  heartbeat ->
                      heartbeat.serving()
                          && !progress.hasBatchAfter(
                              heartbeat.lastPosition().index(),
                              context.getNowNanos() - ageNanos / 2))) {
        found |= ReplicaSets.of(progress.follower);
      }
    }
    return found;
  }

  /**
   * Returns the set of followers that still receive committed entries behind a backlog, while
   * another link has none of {@code ageNanos}. Any other leader would wait for them too.
   */
  public int findLaggingReceivers(long ageNanos) {
    int found = ReplicaSets.EMPTY;
    boolean anyTimely = false;
    for (FollowerProgress progress : followers) {
      if (progress.matchedIndex < local.log().getCommitIndex()
          && hasBacklog(progress, Timeouts.CONTACT_TIMEOUT_NANOS)) {
        found |= ReplicaSets.of(progress.follower);
      } else if (!hasBacklog(progress, ageNanos)) {
        anyTimely |= isResponsive(progress) && !progress.probing;
      }
    }
    return anyTimely ? found : ReplicaSets.EMPTY;
  }

  /**
   * Returns an upper bound on the rate of the slowest link of the fastest replication quorum, or 0
   * without such a quorum. A link without a backlog of {@code ageNanos} counts as the fastest.
   */
  public double estimateCommitBytesPerNano(long ageNanos) {
    return followers.stream()
        .filter(progress -> isResponsive(progress) && !progress.probing)
        .map(
            progress ->
                hasBacklog(progress, ageNanos)
                    ? progress.estimateBytesPerNano(context.getNowNanos())
                    : Double.POSITIVE_INFINITY)
        .sorted(Comparator.reverseOrder())
        .skip(Math.max(0, local.log().getQuorums().replicationQuorum() - 2))
        .findFirst()
        .orElse(0.0);
  }

  /** Returns whether a replication quorum has links without a backlog of {@code ageNanos}. */
  public boolean hasTimelyQuorum(long ageNanos) {
    return 1
            + followers.stream()
                .filter(progress -> isResponsive(progress) && !progress.probing)
                .filter(progress -> !hasBacklog(progress, ageNanos))
                .count()
        >= local.log().getQuorums().replicationQuorum();
  }

  /** Returns whether any link has a backlog of {@code ageNanos}. */
  public boolean hasAnyBacklog(long ageNanos) {
    return followers.stream().anyMatch(progress -> hasBacklog(progress, ageNanos));
  }

  /**
   * Returns whether some followers meet {@code isDelayed}, and the others are too few for a commit.
   */
  private boolean needsAnyFollower(Predicate<FollowerProgress> isDelayed) {
    int responsiveCount = 1;
    int timelyCount = 1;
    boolean anyDelayed = false;
    for (FollowerProgress progress : followers) {
      if (isResponsive(progress)) {
        boolean delayed = isDelayed.test(progress);
        anyDelayed |= delayed;
        responsiveCount++;
        timelyCount += delayed || progress.probing ? 0 : 1;
      }
    }
    int quorum = local.log().getQuorums().replicationQuorum();
    return anyDelayed && timelyCount < quorum && responsiveCount >= quorum;
  }

  private boolean hasBacklog(FollowerProgress progress, long ageNanos) {
    return progress.hasUnconfirmedBatchSentBy(context.getNowNanos() - ageNanos);
  }

  /** A restarted follower counts too, as it becomes a voter without a commit. */
  private boolean isResponsive(FollowerProgress progress) {
    return !progress.sinceReply.hasElapsed(Timeouts.FAILURE_TIMEOUT_NANOS)
        && (local.peers().isHealthy(progress.follower)
            || local
                .peers()
                .isConnected(
                    progress.follower,
                    heartbeat -> heartbeat.voterState() == VoterState.UNVERIFIED));
  }
}
