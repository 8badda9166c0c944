package io.sunlog.core.recovery;

import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.support.ReplicaSets;
import io.sunlog.core.model.support.Timeouts;
import io.sunlog.core.state.LocalState;
import io.sunlog.core.state.context.ReplicaContext;
import io.sunlog.core.state.peer.PeerView;

/**
 * Tells restarted peers whose entries still arrive here. A holder that has filled its link's queue
 * with entries for this replica seems failed to them, and they would elect a shorter log.
 */
final class TransferReporter {
  /** An older heartbeat can precede the start of a peer whose wait for holders is about to end. */
  private static final long MAX_HEARTBEAT_AGE_NANOS =
      DiskVerification.HOLDER_TIMEOUT_NANOS - 1000 * Timeouts.MILLISECOND;

  private final ReplicaContext context;
  private final PeerView peers;
  private final LocalState local;
  private final ReplicaContext.Stopwatch sinceReport;

  /** The peers from which entries have arrived since the last report was due. */
  private int senders = ReplicaSets.EMPTY;

  TransferReporter(ReplicaContext context, LocalState local) {
    this.context = context;
    this.local = local;
    peers = local.peers();
    sinceReport = context.createStopwatch();
  }

  void recordTransfer(int sender) {
    senders |= ReplicaSets.of(sender);
  }

  void advanceTime() {
    if (senders == ReplicaSets.EMPTY
        || !sinceReport.restartIfElapsed(Timeouts.HEARTBEAT_INTERVAL_NANOS)) {
      return;
    }
    int delayedSenders =
        peers.findPeers(
            peer ->
                ReplicaSets.contains(senders, peer) && hasDelayedReplies(peer) && mayBeAhead(peer));
    senders = ReplicaSets.EMPTY;
    if (delayedSenders != ReplicaSets.EMPTY) {
      context.multicastMessage(
          peers.findPeers(this::mayWaitForHolder), new Message.TransferReport(delayedSenders));
    }
  }

  /** The bytes of an unfinished message may also be the writes of that peer's clients. */
  private boolean mayBeAhead(int peer) {
    Message.Heartbeat heartbeat = peers.getLastHeartbeat(peer);
    return heartbeat == null
        || heartbeat.lastPosition().isAfter(local.log().getLastPosition())
        || peer == local.terms().getLeader()
        || peers.isLastAnsweredHeartbeatOlderThan(peer, MAX_HEARTBEAT_AGE_NANOS);
  }

  private boolean hasDelayedReplies(int peer) {
    return !peers.isConnected(peer)
        || peers.getLastRoundTripMicros(peer) * 1000L >= Timeouts.CONTACT_TIMEOUT_NANOS;
  }

  private boolean mayWaitForHolder(int peer) {
    return peers.isConnected(peer, heartbeat -> !heartbeat.electable());
  }
}
