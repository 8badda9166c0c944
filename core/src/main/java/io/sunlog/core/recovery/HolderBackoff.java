package io.sunlog.core.recovery;

import io.sunlog.core.model.log.LogPosition;
import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.message.VoterState;
import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.model.support.Timeouts;
import io.sunlog.core.state.LocalState;
import io.sunlog.core.state.context.ReplicaContext;
import io.sunlog.core.state.durable.LogView;
import io.sunlog.core.state.peer.PeerView;

/**
 * Keeps a leader that has stepped down before its first commit from campaigning while a restarted
 * voter fetches its long tail. On a slow uplink, each new leadership would interrupt that one
 * transfer with a copy for every follower, and then fail in the same way.
 *
 * <p>Any leader that has resigned lets the others campaign first until a successor commits, if they
 * are a quorum. Its uncommitted entries would otherwise make it the best candidate.
 */
final class HolderBackoff {
  private static final long MIN_TAIL_BYTES = 256 << 10;

  /** Covers the delay before a fetch and the appends queued before it, or the voter's election. */
  private static final long PROGRESS_TIMEOUT_NANOS = 6000 * Timeouts.MILLISECOND;

  private final ReplicaContext context;
  private final LocalState local;
  private final ReplicaContext.Stopwatch sinceProgress;
  private long resignationTerm = -1;
  private boolean ledWithoutCommit;
  private int blockedVoter = Membership.NO_REPLICA;
  private LogPosition voterPosition = LogPosition.ORIGIN;

  HolderBackoff(ReplicaContext context, LocalState local) {
    this.context = context;
    this.local = local;
    sinceProgress = context.createStopwatch();
  }

  void recordResignation() {
    resignationTerm = local.terms().getTerm();
  }

  boolean isActive() {
    PeerView peers = local.peers();
    return isAwaitingVoter()
        || (resignationTerm >= local.metadata().getWitnessedCommit().term()
            && !local.terms().isLeaderSilentFor(PROGRESS_TIMEOUT_NANOS)
            && peers.hasConnectedPeer(peers::reachesQuorumWithoutThisReplica));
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
