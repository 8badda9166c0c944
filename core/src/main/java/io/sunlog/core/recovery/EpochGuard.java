package io.sunlog.core.recovery;

import io.sunlog.core.model.disk.RecoveredState;
import io.sunlog.core.model.log.Epoch;
import io.sunlog.core.model.message.Lane;
import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.model.support.Timeouts;
import io.sunlog.core.state.LocalState;
import io.sunlog.core.state.context.ProtocolEvent;
import io.sunlog.core.state.context.ReplicaContext;
import io.sunlog.core.state.durable.LogView;
import io.sunlog.core.state.durable.Metadata;
import io.sunlog.core.state.durable.TermState;
import io.sunlog.core.state.peer.PeerView;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntConsumer;

/**
 * Decides which epoch this disk belongs to, and admits only that epoch's messages.
 *
 * <p>A disk enters an epoch for which it has voted. A disk without data also enters a later one
 * that has a leader, since an election quorum then belongs to it. An empty disk has no epoch until
 * then, and takes part only in elections by all replicas.
 */
public final class EpochGuard {
  private final ReplicaContext context;
  private final LocalState local;
  private final TermState terms;
  private final IntConsumer forgetPeer;
  private final Metadata metadata;
  private final boolean hasDetachedFeed;

  /** The epoch in each peer's last heartbeat. */
  private final Epoch[] peerEpochs;

  private final ReplicaContext.Stopwatch sinceIdentificationStart;
  private boolean identificationStarted;
  private Epoch durableEpoch;

  EpochGuard(
      ReplicaContext context,
      LocalState local,
      Metadata metadata,
      TermState terms,
      IntConsumer forgetPeer,
      RecoveredState recovered) {
    this.context = context;
    this.local = local;
    this.terms = terms;
    this.forgetPeer = forgetPeer;
    this.metadata = metadata;
    hasDetachedFeed = !recovered.detachedFeed().isEmpty() || !recovered.unconfirmedFeed().isEmpty();
    peerEpochs = new Epoch[context.getReplicaCount()];
    Arrays.fill(peerEpochs, Epoch.NONE);
    sinceIdentificationStart = context.createStopwatch();
    if (recovered.epoch().term() > metadata.getEpoch().term()) {
      terms.enterEpoch(recovered.epoch());
    } else if (metadata.getEpoch().isNone() && hasData()) {
      // The data may be of any history, so only a recovery can continue it.
      terms.enterEpoch(Epoch.createRoot(context.getRandom().nextLong() | 1, 0));
    }
    durableEpoch = metadata.getEpoch();
  }

  /** Returns whether the terms, positions and versions that {@code peer} reports apply here. */
  public boolean sharesHistoryWith(int peer) {
    return peerEpochs[peer].isNone() || isOwnEpoch(peerEpochs[peer]);
  }

  /** Returns whether to handle {@code message}, which is no heartbeat. */
  public boolean admitsMessage(int sender, Message message) {
    if (!peerEpochs[sender].isNone() && !metadata.getEpoch().isNone()) {
      // A snapshot or a feed must not become durable before its epoch.
      return isOwnEpoch(peerEpochs[sender])
          && (message.getLane() != Lane.BULK || isOwnEpoch(durableEpoch));
    }
    return switch (message) {
      case Message.VoteRequest request -> !request.bootIds().isEmpty();
      case Message.HeartbeatReply _,
          Message.ContinuityCheck _,
          Message.VoteReply _,
          Message.ProxyRequest _,
          Message.ProxyReply _ ->
          true;
      default -> false;
    };
  }

  /**
   * Enters the sender's epoch if this disk may, and returns false if the two stay in different
   * ones. A {@code voter} is never stopped by an unrelated epoch.
   *
   * @throws IllegalStateException if a recovery has replaced this disk's epoch, or the cluster runs
   *     in an unrelated one
   */
  boolean admitHeartbeat(int sender, Message.Heartbeat heartbeat, boolean voter) {
    Epoch epoch = heartbeat.epoch();
    boolean isRepeated = epoch.equals(peerEpochs[sender]);
    peerEpochs[sender] = epoch;
    if (sharesHistoryWith(sender)) {
      return true;
    }
    Epoch.Relation relation = epoch.getRelationTo(metadata.getEpoch());
    boolean hasLeader = heartbeat.leader() != Membership.NO_REPLICA;
    if (metadata.hasVotedForEpoch(epoch.getDerivedId())
        || (!hasData()
            && (hasLeader || relation == Epoch.Relation.DESCENDANT)
            && epoch.term()
                > Math.max(metadata.getEpoch().term(), local.log().getLastPosition().term()))) {
      enterEpoch(epoch);
      return true;
    }
    if (metadata.getEpoch().isNone()) {
      return true;
    }
    if (relation == Epoch.Relation.DESCENDANT) {
      throw new IllegalStateException(
          "this replica is fenced: its data directory predates the cluster's recovery in term "
              + epoch.term()
              + "; move the directory away and start the replica on an empty one");
    }
    if (relation == Epoch.Relation.ANCESTOR) {
      return false;
    }
    boolean isLeftOut = heartbeat.serving() && !voter && !local.terms().hasRecentLeaderMessage();
    // Such a peer may have voted for this epoch, and then enters it with the next heartbeat.
    long ownTerm = metadata.getEpoch().term();
    boolean mayFollow =
        (epoch.isAnonymous() && epoch.term() == ownTerm)
            || (epoch.term() < ownTerm && heartbeat.term() == ownTerm && !hasData());
    if (isLeftOut && !mayFollow) {
      throw new IllegalStateException(
          "this replica is fenced: "
              + describeConflict(sender)
              + ". This directory keeps its data. To join the peers, move it away and start the"
              + " replica on an empty one. To return to this directory's history, stop all"
              + " replicas, and start them on their directories of its epoch");
    }
    if (!isRepeated) {
      context.reportEvent(ProtocolEvent.UNRELATED_EPOCH_DETECTED, describeConflict(sender));
    }
    return false;
  }

  /** Records this disk's vote for {@code request}, of an election by all replicas. */
  public void recordUnanimousVote(Message.VoteRequest request) {
    metadata.recordUnanimousVote(Epoch.deriveId(request.term(), request.bootIds()));
  }

  /** Starts the epoch of the election by all replicas that this replica has won. */
  public void startEpoch(Message.VoteRequest request, boolean isIdentification) {
    long id = Epoch.deriveId(request.term(), request.bootIds());
    if (request.recovery()) {
      enterEpoch(findRecoveredEpoch().createDescendant(id, request.term()));
    } else {
      enterEpoch(
          isIdentification
              ? metadata.getEpoch().createIdentified(id)
              : Epoch.createRoot(id, request.term()));
    }
  }

  /** An empty disk wins a recovery if no log has survived. */
  private Epoch findRecoveredEpoch() {
    return metadata.getEpoch().isNone()
        ? Arrays.stream(peerEpochs).filter(epoch -> !epoch.isNone()).findFirst().orElse(Epoch.NONE)
        : metadata.getEpoch();
  }

  /**
   * Returns whether an anonymous epoch should now get its random id, from an election by all
   * replicas. Each start tries that once, when all are healthy voters, so a failure blocks no
   * ordinary election.
   */
  public boolean isIdentificationDue() {
    PeerView peers = local.peers();
    if (!metadata.getEpoch().isAnonymous()
        || metadata.getStartMark() != null
        || peers.countPeers(peers::isHealthy) < context.getReplicaCount() - 1) {
      return false;
    }
    if (!identificationStarted) {
      identificationStarted = true;
      sinceIdentificationStart.restart();
    }
    return !sinceIdentificationStart.hasElapsed(Timeouts.LEADER_CHANGE_TIMEOUT_NANOS);
  }

  private void enterEpoch(Epoch epoch) {
    if (metadata.getEpoch().isNone()) {
      for (int peer = 0; peer < peerEpochs.length; peer++) {
        if (!List.of(Epoch.NONE, epoch).contains(peerEpochs[peer])) {
          forgetPeer.accept(peer);
        }
      }
    }
    terms.enterEpoch(epoch);
    local.disk().runWhenDurable(() -> durableEpoch = epoch);
  }

  private boolean isOwnEpoch(Epoch epoch) {
    return epoch.getRelationTo(metadata.getEpoch()) == Epoch.Relation.SAME;
  }

  /** A restored snapshot has term 0, and is a prefix of the log that starts from it. */
  private boolean hasData() {
    LogView log = local.log();
    return (log.hasClientEntries() && log.getLastPosition().term() > 0)
        || metadata.getLastCommittedTerm() > 0
        || hasDetachedFeed;
  }

  private String describeConflict(int sender) {
    return ("its data directory belongs to epoch %s, which is unrelated to epoch %s of %s: they"
            + " hold different histories, or this directory has lost the record of its epoch")
        .formatted(metadata.getEpoch(), peerEpochs[sender], context.getReplicaId(sender));
  }
}
