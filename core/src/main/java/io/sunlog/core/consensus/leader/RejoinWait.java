package io.sunlog.core.consensus.leader;

import io.sunlog.core.consensus.replication.Replicator;
import io.sunlog.core.model.log.Payload;
import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.message.VoterState;
import io.sunlog.core.model.support.Timeouts;
import io.sunlog.core.state.LocalState;
import io.sunlog.core.state.context.ReplicaContext;
import io.sunlog.core.state.peer.PeerView;
import java.util.List;

/**
 * Suspends the timeouts of the first leader after a recovery or a restore. Its followers must
 * install a snapshot of any size before they vote, and no ordinary election could replace it.
 */
final class RejoinWait {
  private final LocalState local;
  private final PeerView peers;
  private final Replicator replicator;
  private final ReplicaContext.Stopwatch sinceRejoinsPending;

  /** The starts that the first entry promotes, or none if this leader does not wait. */
  private final List<Long> bootIds;

  RejoinWait(ReplicaContext context, LocalState local, Replicator replicator, Payload firstEntry) {
    this.local = local;
    this.peers = local.peers();
    this.replicator = replicator;
    sinceRejoinsPending = context.createStopwatch();
    bootIds =
        firstEntry instanceof Payload.RejoinAll all && local.log().hasClientEntries()
            ? all.bootIds()
            : List.of();
  }

  /**
   * Returns whether the leader should stay. Call it at each tick until the leader can commit
   * clients' entries. The wait outlasts its condition by one timeout, for the followers' fsyncs.
   */
  boolean checkWaiting() {
    if (!bootIds.isEmpty() && !isElectionPossible() && canRejoinsSucceed()) {
      sinceRejoinsPending.restart();
    }
    return !sinceRejoinsPending.hasElapsed(Timeouts.COMMIT_STALL_TIMEOUT_NANOS);
  }

  private boolean isElectionPossible() {
    return peers.hasHealthyElectionQuorum() || peers.hasConnectedPeer(Message.Heartbeat::electable);
  }

  private boolean canRejoinsSucceed() {
    return peers.countPeers(this::lacksFirstEntry) > 0
        && 1 + peers.countPeers(this::canBecomeVoter)
            >= local.log().getQuorums().replicationQuorum();
  }

  private boolean lacksFirstEntry(int peer) {
    return peers.isConnected(
        peer,
        heartbeat ->
            heartbeat.lastPosition().term() < replicator.getTerm()
                || heartbeat.lastPosition().index() < replicator.getTakeoverIndex());
  }

  /** A flagged replica that has restarted needs a rejoin entry, which only other voters commit. */
  private boolean canBecomeVoter(int peer) {
    return peers.isConnected(
            peer, heartbeat -> heartbeat.voterState() != VoterState.REJOIN_REQUIRED)
        || (lacksFirstEntry(peer) && bootIds.get(peer) == peers.getBootId(peer));
  }
}
