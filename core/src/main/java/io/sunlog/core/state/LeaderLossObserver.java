package io.sunlog.core.state;

import io.sunlog.core.model.message.LeaderLoss;
import io.sunlog.core.model.message.LinkEvent;
import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.model.support.Timeouts;
import io.sunlog.core.state.context.ReplicaContext;
import io.sunlog.core.state.durable.DiskView;
import io.sunlog.core.state.durable.TermView;
import io.sunlog.core.state.peer.PeerView;
import org.jspecify.annotations.Nullable;

/** Classifies, for operators, the end of the last leader's messages. */
final class LeaderLossObserver {
  private final ReplicaContext context;
  private final DiskView disk;
  private final TermView terms;
  private final PeerView peers;

  // The evidence since the leader's message with this number.
  private long leaderMessageCount;
  private boolean streamClosed;
  private boolean excluded;
  private boolean handoffPending;
  private LeaderLoss.@Nullable Cause finalCause;

  LeaderLossObserver(ReplicaContext context, DiskView disk, TermView terms, PeerView peers) {
    this.context = context;
    this.disk = disk;
    this.terms = terms;
    this.peers = peers;
  }

  void recordLinkEvent(int peer, LinkEvent event) {
    updateEvidence();
    streamClosed |= peer == terms.getLastMessageSender() && event == LinkEvent.DATA_STREAM_CLOSED;
  }

  void advanceTime(boolean handoffInProgress) {
    updateEvidence();
    handoffPending |= handoffInProgress;
  }

  /** The cause is final after a second, as later events are effects of the loss or its repair. */
  private void updateEvidence() {
    if (leaderMessageCount != terms.getLeaderMessageCount()) {
      leaderMessageCount = terms.getLeaderMessageCount();
      streamClosed = false;
      excluded = false;
      handoffPending = false;
      finalCause = null;
    }
    int leader = terms.getLastMessageSender();
    if (leader != Membership.NO_REPLICA && finalCause == null) {
      excluded |= peers.isExcluded(leader);
      if (terms.getLeaderSilenceNanos() >= Timeouts.MAX_LEASE_NANOS) {
        finalCause = findCause(leader);
      }
    }
  }

  /** Returns null while a leader's messages arrive, and before the first of them. */
  @Nullable LeaderLoss describeLoss() {
    updateEvidence();
    int leader = terms.getLastMessageSender();
    long silenceNanos = terms.getLeaderSilenceNanos();
    if (leader == Membership.NO_REPLICA
        || (silenceNanos < Timeouts.MAX_HEARTBEAT_INTERVAL_NANOS && !streamClosed)) {
      return null;
    }
    return new LeaderLoss(
        leader,
        finalCause == null ? findCause(leader) : finalCause,
        silenceNanos / Timeouts.MILLISECOND);
  }

  /** Like {@link #describeLoss}, at a replica that has just won an election. */
  LeaderLoss describeLossAtWin() {
    LeaderLoss loss = describeLoss();
    if (loss != null) {
      return loss;
    }
    int leader = terms.getLastMessageSender();
    // A leader whose messages resume during the ballot is deposed for its earlier silence.
    return leader == Membership.NO_REPLICA
        ? LeaderLoss.STARTUP
        : new LeaderLoss(
            leader,
            LeaderLoss.Cause.LEADER_UNREACHABLE,
            terms.getLeaderSilenceNanos() / Timeouts.MILLISECOND);
  }

  private LeaderLoss.Cause findCause(int leader) {
    boolean isSelf = leader == context.getSelf();
    if (streamClosed) {
      return LeaderLoss.Cause.LEADER_STOPPED;
    } else if (excluded) {
      return LeaderLoss.Cause.LEADER_SLOW;
    } else if (!isSelf && peers.getHeartbeatAgeNanos(leader) >= terms.getLeaderSilenceNanos() / 2) {
      return LeaderLoss.Cause.LEADER_UNREACHABLE;
    } else if (handoffPending) {
      return LeaderLoss.Cause.HANDOFF_FAILED;
    }
    Message.Heartbeat heartbeat = peers.getLastHeartbeat(leader);
    boolean diskStalled = isSelf ? disk.isStalled() : heartbeat != null && heartbeat.diskStalled();
    return diskStalled
        ? LeaderLoss.Cause.LEADER_DISK_STALLED
        : LeaderLoss.Cause.LEADER_STEPPED_DOWN;
  }
}
