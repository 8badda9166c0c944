package io.sunlog.core.recovery;

import io.sunlog.core.model.log.LogPosition;
import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.message.VoterState;
import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.model.support.Timeouts;
import io.sunlog.core.state.LocalState;
import io.sunlog.core.state.context.ReplicaContext;
import io.sunlog.core.state.durable.LogView;
import io.sunlog.core.state.durable.MetadataView;
import io.sunlog.core.state.peer.PeerView;

/**
 * Keeps a leader that has stepped down before its first commit from campaigning while a restarted
 * voter fetches its long tail. On a slow uplink, each new leadership would interrupt that one
 * transfer with a copy for every follower, and then fail in the same way.
 *
 * <p>Any leader that has resigned lets the others campaign first in the next elections, if they are
 * a quorum. Its uncommitted entries, or those of a neighbor behind the same link, would otherwise
 * make it the best candidate. A successor's commit shows no repair of that link.
 *
 * <p>An unreplicated handoff entry has the same effect, but only while the log ends in its term.
 */
final class HolderBackoff {
  private static final long MIN_TAIL_BYTES = 256 << 10;

  /** Covers the delay before a fetch and the appends queued before it, or the voter's election. */
  private static final long PROGRESS_TIMEOUT_NANOS = 6000 * Timeouts.MILLISECOND;

  /** Outlasts the leadership of one more replica that cannot replicate, and the next election. */
  private static final long RESIGNATION_BACKOFF_NANOS = 10_000 * Timeouts.MILLISECOND;

  private final ReplicaContext context;
  private final LocalState local;
  private final ReplicaContext.Stopwatch sinceProgress;
  private final ReplicaContext.Stopwatch sinceResignation;
  private final ReplicaContext.Stopwatch sinceUnreplicatedHandoff;
  private long handoffTerm;
  private boolean ledWithoutCommit;
  private int blockedVoter = Membership.NO_REPLICA;
  private LogPosition voterPosition = LogPosition.ORIGIN;

  HolderBackoff(ReplicaContext context, LocalState local) {
    this.context = context;
    this.local = local;
    sinceProgress = context.createStopwatch();
    sinceResignation = context.createStopwatch();
    sinceUnreplicatedHandoff = context.createStopwatch();
    MetadataView metadata = local.metadata();
    long lastTerm = local.log().getLastPosition().term();
    if (metadata.hasOwnTail() && lastTerm > metadata.getWitnessedCommit().term()) {
      // A leader that crashes before its first commit would otherwise win after each restart.
      recordResignation();
    }
  }

  void recordResignation() {
    sinceResignation.restart();
  }

  void recordUnreplicatedHandoff(long term) {
    handoffTerm = term;
    sinceUnreplicatedHandoff.restart();
  }

  boolean isActive() {
    PeerView peers = local.peers();
    return isAwaitingVoter()
        || ((!sinceResignation.hasElapsed(RESIGNATION_BACKOFF_NANOS) || hasUnreplicatedHandoff())
            && local.terms().isElectionDue()
            && !local.terms().isLeaderSilentFor(PROGRESS_TIMEOUT_NANOS)
            && peers.hasConnectedPeer(peers::reachesQuorumWithoutThisReplica));
  }

  private boolean hasUnreplicatedHandoff() {
    return !sinceUnreplicatedHandoff.hasElapsed(RESIGNATION_BACKOFF_NANOS)
        && local.log().getLastPosition().term() == handoffTerm;
  }

  private boolean isAwaitingVoter() {
    return blockedVoter != Membership.NO_REPLICA
        && !sinceProgress.hasElapsed(PROGRESS_TIMEOUT_NANOS);
  }

  void advanceTime() {
    int leader = local.terms().getLeader();
    if (leader != Membership.NO_REPLICA) {
      LogView log = local.log();
      ledWithoutCommit =
          leader == context.getSelf()
              && log.getTerm(log.getCommitIndex()) < local.terms().getTerm();
      blockedVoter = Membership.NO_REPLICA;
    } else if (blockedVoter != Membership.NO_REPLICA) {
      observeProgress();
    } else if (ledWithoutCommit) {
      blockedVoter = local.peers().findNearestPeer(this::needsLongTail);
      sinceProgress.restart();
    }
  }

  /** The timeout does not run while this replica's queue hides its peers. */
  private void observeProgress() {
    PeerView peers = local.peers();
    Message.Heartbeat heartbeat = peers.getLastHeartbeat(blockedVoter);
    if (heartbeat != null && heartbeat.lastPosition().isAfter(voterPosition)) {
      voterPosition = heartbeat.lastPosition();
      sinceProgress.restart();
    } else if (isAwaitingVoter() && !peers.hasHealthyElectionQuorum()) {
      sinceProgress.restart();
    }
  }

  private boolean needsLongTail(int peer) {
    LogView log = local.log();
    return local
        .peers()
        .isConnected(
            peer,
            heartbeat ->
                heartbeat.voterState() == VoterState.VOTER
                    && !heartbeat.electable()
                    && log.estimateBytes(
                            log.getLastIndex()
                                - log.findLastPossibleMatch(heartbeat.lastPosition()))
                        > MIN_TAIL_BYTES);
  }
}
