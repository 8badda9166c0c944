package io.sunlog.core.consensus.replication;

import io.sunlog.core.model.log.LogPosition;
import io.sunlog.core.model.log.Payload;
import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.model.support.Timeouts;
import io.sunlog.core.state.LocalState;
import io.sunlog.core.state.context.ProtocolEvent;
import io.sunlog.core.state.context.ReplicaContext;
import io.sunlog.core.state.durable.LogListener;
import io.sunlog.core.state.peer.PeerView;
import org.jspecify.annotations.Nullable;

/** The rules for both sides of a handoff. */
public final class Handoff implements LogListener {
  private final ReplicaContext context;
  private final LocalState local;
  private final ReplicaContext.Stopwatch sinceLastEntry;
  private LogPosition lastEntryPosition = LogPosition.ORIGIN;
  private Payload.@Nullable Handoff lastEntry;

  public Handoff(ReplicaContext context, LocalState local) {
    this.context = context;
    this.local = local;
    sinceLastEntry = context.createStopwatch();
  }

  /** Returns why {@code target} must not be handed the leadership now, or null if it may. */
  public @Nullable String findRefusalReason(Replicator replicator, int target) {
    PeerView peers = local.peers();
    if (!peers.isConnected(target)) {
      return "is not connected to the leader";
    }
    if (!peers.isHealthy(target)) {
      return "is a learner or has a stalled disk";
    }
    // The two comparisons can differ, and a target that counts itself as slow would hand back.
    if (local.slowReplicas().isSlow(target) || peers.isConnected(target, Message.Heartbeat::slow)) {
      return "responds much more slowly than its peers";
    }
    if (!peers.isConnected(target, Message.Heartbeat::electable)) {
      return "does not reach an election quorum";
    }
    if (!peers.isConnected(target, Message.Heartbeat::serving) || !replicator.isCaughtUp(target)) {
      return "has not caught up with the leader";
    }
    return null;
  }

  /** Appends the leader's last entry. Requests then follow that entry to {@code target}. */
  public void appendHandoff(Replicator replicator, int target, String reason) {
    long index = replicator.appendHandoff(target);
    context.reportEvent(
        ProtocolEvent.HANDOFF_STARTED,
        "to " + context.getReplicaId(target) + " at index " + index + ", as " + reason);
    // The entry must be on the link before any request that is forwarded to the target.
    replicator.sendAppends();
  }

  /** Returns the target of a handoff that ends the current term's log, or no replica. */
  public int getPendingTarget() {
    return lastEntry != null
            && lastEntryPosition.term() == local.terms().getTerm()
            && lastEntryPosition.equals(local.log().getLastPosition())
        ? lastEntry.target()
        : Membership.NO_REPLICA;
  }

  /**
   * Returns whether the log ends with a handoff whose target may still be on time. A later commit
   * shows the takeover to a replica whose full backlog keeps it from appending the target's entry.
   */
  public boolean isInProgress() {
    return getPendingTarget() != Membership.NO_REPLICA
        && local.terms().getHighestKnownCommitIndex() <= lastEntryPosition.index()
        && !sinceLastEntry.hasElapsed(Timeouts.MAX_LEASE_NANOS);
  }

  /**
   * Returns whether the log ends with a handoff to this start of this replica. An earlier start may
   * have taken over already and lost its entries, and a term must never have two writers.
   */
  public boolean isAddressedToThisStart() {
    return lastEntry != null
        && getPendingTarget() == context.getSelf()
        && lastEntry.targetBootId() == context.getBootId();
  }

  @Override
  public void onProtocolEntryAppended(LogPosition position, Payload payload) {
    if (payload instanceof Payload.Handoff handoff) {
      lastEntryPosition = position;
      lastEntry = handoff;
      sinceLastEntry.restart();
    }
  }
}
