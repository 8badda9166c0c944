package io.sunlog.core.recovery;

import io.sunlog.core.context.ReplicaContext;
import io.sunlog.core.disk.RecoveredState;
import io.sunlog.core.host.LocalState;
import io.sunlog.core.message.Message;
import io.sunlog.core.peer.PeerTable;
import io.sunlog.core.state.ReplicatedLog;

/**
 * Keeps the durable fact that the cluster has formed, and so may have acknowledged a write. From
 * then on, only an operator's recovery allows another election by all replicas.
 */
public final class Formation {
  /** From this version on, a heartbeat's {@code hasClientEntries} reports the stored fact. */
  private static final int REPORTING_PROTOCOL = 3;

  private final ReplicaContext context;
  private final LocalState local;
  private boolean durable;

  Formation(ReplicaContext context, LocalState local, RecoveredState recovered) {
    this.context = context;
    this.local = local;
    durable = local.metadata().hasClusterFormed() || hasLostClientEntries(recovered);
    if (durable) {
      local.metadata().recordFormation();
    }
  }

  /** Returns whether {@code log} or its snapshot has a client's entry of this cluster. */
  public static boolean hasOwnClientEntries(ReplicatedLog log) {
    return log.hasClientEntries() && !log.hasOnlyRestoredState();
  }

  /** Returns whether {@code peer} has stored the fact, or runs a release that cannot. */
  public static boolean isStoredBy(PeerTable peers, int peer) {
    return peers.isConnected(
        peer,
        heartbeat ->
            heartbeat.hasClientEntries() || !peers.supportsProtocol(peer, REPORTING_PROTOCOL));
  }

  public boolean hasClusterFormed() {
    return local.metadata().hasClusterFormed() || hasOwnClientEntries(local.log());
  }

  /** Returns the value for heartbeats. */
  public boolean isStored() {
    return durable || hasOwnClientEntries(local.log());
  }

  void advanceTime(boolean voter) {
    // The log time of a backup continues only once the new cluster can take writes.
    ReplicatedLog log = local.log();
    context
        .getLogClock()
        .setPaused(
            log.hasOnlyRestoredState()
                && (log.getTerm(log.getCommitIndex()) == 0 || !hasClusterFormed()));
    if (!local.metadata().hasClusterFormed() && (hasClusterFormed() || isShownByPeers(voter))) {
      local.metadata().recordFormation();
      local.disk().runWhenDurable(() -> durable = true);
    }
  }

  /** Once an election quorum are voters, only lost disks can prevent an ordinary election. */
  private boolean isShownByPeers(boolean voter) {
    PeerTable peers = local.peers();
    return (voter ? 1 : 0) + peers.countPeers(peers::isConnectedVoter)
            >= context.getMembership().getElectionQuorum()
        || peers.countPeers(
                peer ->
                    peers.isConnected(peer, Message.Heartbeat::hasClientEntries)
                        && peers.supportsProtocol(peer, REPORTING_PROTOCOL))
            > 0;
  }

  /** The previous release stored term boundaries only with client entries or a restored state. */
  private boolean hasLostClientEntries(RecoveredState recovered) {
    return recovered.heldClientEntries()
        || (local.metadata().getLastCommittedTerm() > 0 && !local.log().hasOnlyRestoredState());
  }
}
