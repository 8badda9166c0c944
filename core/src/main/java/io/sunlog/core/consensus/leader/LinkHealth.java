package io.sunlog.core.consensus.leader;

import io.sunlog.core.consensus.replication.LinkBacklogs;
import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.support.ReplicaSets;
import io.sunlog.core.model.support.Timeouts;
import io.sunlog.core.state.LocalState;
import io.sunlog.core.state.context.ReplicaContext;

/** Decides whether a leader waits for the queues on its links, or lets another replica lead. */
final class LinkHealth {
  /** A link's backlog of this age is late. A gateway that sheds load keeps it far shorter. */
  private static final long MAX_BACKLOG_AGE_NANOS = 2000 * Timeouts.MILLISECOND;

  /** A congested {@link AppendWindow} keeps at least this backlog on the links. */
  private static final long MIN_BACKLOG_AGE_NANOS = 150 * Timeouts.MILLISECOND;

  private final LocalState local;
  private final LinkBacklogs backlogs;
  private final UplinkComparison uplinks;
  private final DownlinkComparison downlinks;
  private final ReplicaContext.Stopwatch sinceTimelyCommits;
  private final ReplicaContext.Stopwatch sinceTimelyProposals;

  LinkHealth(ReplicaContext context, LocalState local, LinkBacklogs backlogs) {
    this.local = local;
    this.backlogs = backlogs;
    uplinks = new UplinkComparison(context, local, backlogs);
    downlinks = new DownlinkComparison(context, local);
    sinceTimelyCommits = context.startStopwatch();
    sinceTimelyProposals = context.startStopwatch();
  }

  void recordProposals(int sender, Message.Propose propose) {
    downlinks.recordProposals(sender, propose);
  }

  void recordReceipt(int recipient, long probeId) {
    uplinks.recordReceipt(recipient, probeId);
    downlinks.recordReceipt(recipient, probeId);
  }

  /** Returns whether commits wait for bytes in transit, which an election would only send again. */
  boolean isAwaitingTransfer() {
    return backlogs.delaysCommitsBy(Timeouts.CONTACT_TIMEOUT_NANOS)
        || (backlogs.isQuorumCatchingUp() && !local.peers().canElectWithoutThisReplica());
  }

  /**
   * Returns whether another replica should lead, because writes queue on this leader's links and a
   * {@link LinkProbe} has found faster ones. Call it at each tick.
   *
   * @param congested whether the {@link AppendWindow} keeps most of the backlog off the links
   */
  boolean checkBacklog(boolean congested) {
    boolean slowUplink = checkCommitBacklog(congested);
    boolean slowDownlink = checkProposalBacklog();
    return (slowUplink || slowDownlink) && local.peers().canElectWithoutThisReplica();
  }

  /** Returns whether a replication quorum receives its entries without a backlog. */
  boolean hasTimelyQuorum() {
    return backlogs.hasTimelyQuorum(Timeouts.CONTACT_TIMEOUT_NANOS);
  }

  /** Returns the set of peers that proposals are known to reach sooner than this leader. */
  int getFasterReceivers() {
    return downlinks.getFasterPeers();
  }

  /** Returns the set of peers that should leave the next election to a faster one. */
  int getSlowSenders() {
    return uplinks.getSlowSenders();
  }

  /** Returns whether queued appends would keep the followers from electing a successor. */
  boolean delaysElection() {
    return backlogs.hasAnyBacklog(MAX_BACKLOG_AGE_NANOS)
        && local.peers().canElectWithoutThisReplica();
  }

  private boolean checkCommitBacklog(boolean congested) {
    long ageNanos = congested ? MIN_BACKLOG_AGE_NANOS : MAX_BACKLOG_AGE_NANOS;
    if (!backlogs.delaysCommitsBy(ageNanos)) {
      if (!congested) {
        sinceTimelyCommits.restart();
        uplinks.resetResults();
      }
      return false;
    }
    // A backlog that is late for a shorter time may be that of a burst, or of one large entry.
    return (uplinks.checkFasterPeer(ageNanos) || isTooSlowToProbe())
        && (sinceTimelyCommits.hasElapsed(Timeouts.REQUEST_TIMEOUT_NANOS)
            || backlogs.delaysCommitsBy(Timeouts.REQUEST_TIMEOUT_NANOS));
  }

  /** Without fair queueing, a backlog delays every request, but shows in the response times. */
  private boolean isTooSlowToProbe() {
    return local.slowReplicas().hasSlowResponses()
        && local.peers().countPeers(peer -> LinkProbe.hasTimelyReplies(local, peer)) == 0;
  }

  private boolean checkProposalBacklog() {
    int lateSenders = backlogs.findLateRepliers(MAX_BACKLOG_AGE_NANOS);
    downlinks.advanceTime(lateSenders);
    if (lateSenders == ReplicaSets.EMPTY) {
      sinceTimelyProposals.restart();
      return false;
    }
    return downlinks.getFasterPeers() != ReplicaSets.EMPTY
        && (sinceTimelyProposals.hasElapsed(Timeouts.REQUEST_TIMEOUT_NANOS)
            || backlogs.findLateRepliers(Timeouts.REQUEST_TIMEOUT_NANOS) != ReplicaSets.EMPTY);
  }
}
