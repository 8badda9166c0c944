package io.sunlog.core.recovery;

import io.sunlog.core.model.log.LogPosition;
import io.sunlog.core.model.message.Message;
import io.sunlog.core.state.LocalState;
import io.sunlog.core.state.context.ReplicaContext;
import io.sunlog.core.state.durable.LogView;
import io.sunlog.core.state.durable.Metadata;
import io.sunlog.core.state.peer.PeerView;

/**
 * This disk's permission to start a new log, in an election by all replicas. It lasts until the
 * cluster can hold an ordinary election, so that an interrupted bootstrap is repeated.
 */
public final class Bootstrap {
  private final ReplicaContext context;
  private final LocalState local;
  private final Metadata metadata;

  /** Whether a restart would find the permission. */
  private boolean durablyPermitted;

  Bootstrap(ReplicaContext context, LocalState local, Metadata metadata, boolean granted) {
    this.context = context;
    this.local = local;
    this.metadata = metadata;
    durablyPermitted = granted && !metadata.isBootstrapConsumed();
  }

  /** Returns whether {@code log} or its snapshot has a client's entry of this cluster. */
  public static boolean hasOwnClientEntries(LogView log) {
    return log.hasClientEntries() && !log.hasOnlyRestoredState();
  }

  /** Returns whether this replica may vote in a bootstrap. */
  public boolean isPermitted() {
    return isDurablyPermitted() && !metadata.isBootstrapConsumed();
  }

  /** Returns the value for heartbeats. */
  public boolean isDurablyPermitted() {
    return durablyPermitted && !hasOwnClientEntries(local.log());
  }

  /** Returns whether this replica and all its peers have the permission. */
  public boolean isPermittedByAll() {
    PeerView peers = local.peers();
    return isPermitted()
        && peers.countConnectedPeers(Message.Heartbeat::bootstrapPermitted)
            == context.getReplicaCount() - 1;
  }

  /**
   * Stops a restored directory that has not voted yet, if {@code sender} has other data. An
   * election would keep whichever log has the higher random index.
   */
  void checkRestoredState(int sender, Message.Heartbeat heartbeat) {
    LogPosition own = local.log().getLastPosition();
    LogPosition other = heartbeat.lastPosition();
    if (own.term() == 0
        && own.index() > 0
        && isPermitted()
        && metadata.getEpoch().isNone()
        && metadata.getUnanimousVoteTerm() == 0
        && !other.equals(own)
        && other.index() > 0) {
      throw new IllegalStateException(
          ("this data directory was restored to index %d, but %s has other data, at index %d;"
                  + " restore a backup on one replica only, and start the others on empty"
                  + " directories")
              .formatted(own.index(), context.getReplicaId(sender), other.index()));
    }
  }

  void advanceTime(boolean voter) {
    // The log time of a backup continues only once the new cluster can take writes.
    LogView log = local.log();
    context
        .getLogClock()
        .setPaused(
            log.hasOnlyRestoredState()
                && (log.getTerm(log.getCommitIndex()) == 0 || isPermitted()));
    if (!metadata.isBootstrapConsumed()
        && (hasOwnClientEntries(log) || isShownCompleteByPeers(voter))) {
      metadata.consumeBootstrap();
      local.disk().runWhenDurable(() -> durablyPermitted = false);
    }
  }

  /** Once an election quorum are voters, only lost disks can prevent an ordinary election. */
  private boolean isShownCompleteByPeers(boolean voter) {
    PeerView peers = local.peers();
    return (voter ? 1 : 0) + peers.countPeers(peers::isConnectedVoter)
            >= context.getMembership().getElectionQuorum()
        || peers.hasConnectedPeer(
            heartbeat -> !heartbeat.epoch().isNone() && !heartbeat.bootstrapPermitted());
  }
}
