package io.sunlog.core.leader;

import io.sunlog.core.context.ReplicaContext;
import io.sunlog.core.host.LocalState;
import io.sunlog.core.replication.LinkBacklogs;
import io.sunlog.core.support.Timeouts;

/** Decides whether a leader waits for the queues on its links, or lets another replica lead. */
final class LinkHealth {
  /** A link's backlog of this age is late. A gateway that sheds load keeps it far shorter. */
  private static final long MAX_BACKLOG_AGE_NANOS = 2000 * Timeouts.MILLISECOND;

  /** For this long a late backlog may be that of a burst, or of one large entry. */
  private static final long MAX_LATE_DURATION_NANOS = Timeouts.REQUEST_TIMEOUT_NANOS;

  /** A backlog that begins after this much of a leadership is not the predecessor's overload. */
  private static final long TRIAL_DURATION_NANOS = 10_000 * Timeouts.MILLISECOND;

  private final ReplicaContext context;
  private final LocalState local;
  private final LinkBacklogs backlogs;
  private final ReplicaContext.Stopwatch sinceStart;
  private final ReplicaContext.Stopwatch sinceTimelyLinks;

  LinkHealth(ReplicaContext context, LocalState local, LinkBacklogs backlogs) {
    this.context = context;
    this.local = local;
    this.backlogs = backlogs;
    sinceStart = context.startStopwatch();
    sinceTimelyLinks = context.startStopwatch();
  }

  /** Returns whether commits wait for bytes in transit, which an election would only send again. */
  boolean isAwaitingTransfer() {
    return backlogs.delaysCommitsBy(Timeouts.CONTACT_TIMEOUT_NANOS)
        || (backlogs.isQuorumCatchingUp() && !local.peers().canElectWithoutThisReplica());
  }

  /**
   * Returns whether another replica should lead, because writes queue on this leader's links. Call
   * it at each tick.
   *
   * <p>Only a successor's attempt shows whether its links are faster. Once {@code f} others have
   * failed under the same load, the load is the cause, and the leader stays.
   */
  boolean checkBacklog() {
    if (!delaysWritesBy(MAX_BACKLOG_AGE_NANOS)) {
      sinceTimelyLinks.restart();
      return false;
    }
    boolean carriedLoad =
        sinceStart.getElapsedNanos() - sinceTimelyLinks.getElapsedNanos() >= TRIAL_DURATION_NANOS;
    return (sinceTimelyLinks.hasElapsed(MAX_LATE_DURATION_NANOS)
            || delaysWritesBy(Timeouts.REQUEST_TIMEOUT_NANOS))
        && local.peers().canElectWithoutThisReplica()
        && (carriedLoad
            || local.slowReplicas().countPeersWithLinkBacklog()
                < context.getMembership().getToleratedFailures());
  }

  /** Returns whether queued appends would keep the followers from electing a successor. */
  boolean delaysElection() {
    return backlogs.hasAnyBacklog(MAX_BACKLOG_AGE_NANOS)
        && local.peers().canElectWithoutThisReplica();
  }

  private boolean delaysWritesBy(long ageNanos) {
    return backlogs.delaysCommitsBy(ageNanos) || backlogs.delaysProposalsBy(ageNanos);
  }
}
