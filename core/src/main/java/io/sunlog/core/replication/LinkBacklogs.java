package io.sunlog.core.replication;

import io.sunlog.core.context.ReplicaContext;
import io.sunlog.core.host.LocalState;
import io.sunlog.core.message.Message;
import io.sunlog.core.message.VoterState;
import io.sunlog.core.support.Timeouts;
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
   * Returns whether a follower is in sync, but its replies have a backlog of {@code ageNanos}. Its
   * clients' writes are in the same queue.
   */
  public boolean delaysProposalsBy(long ageNanos) {
    return followers.stream()
        .anyMatch(
            progress ->
                hasBacklog(progress, ageNanos)
                    && isResponsive(progress)
                    && local.peers().isConnected(progress.follower, Message.Heartbeat::serving));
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
    return !progress.sinceReply.hasElapsed(Timeouts.CHECK_QUORUM_TIMEOUT_NANOS)
        && (local.peers().isHealthy(progress.follower)
            || local
                .peers()
                .isConnected(
                    progress.follower,
                    heartbeat -> heartbeat.voterState() == VoterState.UNVERIFIED));
  }
}
