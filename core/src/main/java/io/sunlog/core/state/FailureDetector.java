package io.sunlog.core.state;

import io.sunlog.core.model.message.LinkEvent;
import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.model.support.ReplicaSets;
import io.sunlog.core.model.support.Timeouts;
import io.sunlog.core.state.context.ReplicaContext;
import io.sunlog.core.state.durable.TermView;
import io.sunlog.core.state.peer.PeerTable;
import io.sunlog.core.state.peer.PeerView;
import io.sunlog.core.tuning.Observation;

/**
 * Tells a failed replica from a stalled one, by its link events, its silence and recent stalls. A
 * wrong verdict can cost time but not safety.
 *
 * <p>Replicas run the same load on similar machines, so the stalls of two of them predict the
 * leader's. See journal/failure-detector.md.
 */
public final class FailureDetector implements FailureDetectorView {
  private static final long PRE_VOTE_TIMEOUT_NANOS = 600 * Timeouts.MILLISECOND;

  /** A longer tick is a stall of this host, which may have stalled the leader too. */
  private static final long MAX_SILENCE_PER_TICK_NANOS = 20 * Timeouts.MILLISECOND;

  /** Ticks of this length occur on a healthy host. Only the excess lengthens the timeouts. */
  private static final long MAX_NORMAL_TICK_NANOS = 40 * Timeouts.MILLISECOND;

  private static final int ALLOWANCE_FACTOR = 5;
  private static final long MAX_ALLOWANCE_NANOS = 3000 * Timeouts.MILLISECOND;

  /** Gives the allowance a half-life of 5 s. */
  private static final double DECAY_TIME_CONSTANT_NANOS = 7200.0 * Timeouts.MILLISECOND;

  /** Gaps between a leader's messages lengthen the timeout until there is none for this long. */
  private static final long GAP_RETENTION_NANOS = 30_000 * Timeouts.MILLISECOND;

  /** The timeout is doubled for this long after a suspect has proved to have only stalled. */
  private static final long BACKOFF_DURATION_NANOS = 10_000 * Timeouts.MILLISECOND;

  /** An election waits for no stalled voter once a quorum has been in contact for this long. */
  private static final long STABLE_CONTACT_NANOS = 1000 * Timeouts.MILLISECOND;

  private final ReplicaContext context;
  private final TermView terms;
  private final PeerView peers;
  private final ReplicaContext.Stopwatch sinceTick;
  private final ReplicaContext.Stopwatch sinceOwnStall;
  private final ReplicaContext.Stopwatch sinceGap;
  private final ReplicaContext.Stopwatch sinceFalseSuspicion;
  private final ReplicaContext.Stopwatch sinceQuorumLoss;

  /** The last tick that exceeded the contact timeout, and was no outage. */
  private long ownStallNanos;

  /** The leader's silence that this replica tolerates because of its own long ticks. */
  private long allowanceNanos;

  private long longestGapNanos;
  private long previousGapNanos;
  private int handoffTarget = Membership.NO_REPLICA;

  /** The last suspect, until its next heartbeat. */
  private int unheardSuspect = Membership.NO_REPLICA;

  // The sets of peers with these link events since their last heartbeat, or message as the leader.
  private int closedStreams = ReplicaSets.EMPTY;
  private int failedConnects = ReplicaSets.EMPTY;

  // The leader's message with this number, and the silence that this replica has observed since.
  private long leaderMessageCount;
  private long messageTerm;
  private int messageSender = Membership.NO_REPLICA;
  private long silenceNanos;

  FailureDetector(ReplicaContext context, TermView terms, PeerView peers) {
    this.context = context;
    this.terms = terms;
    this.peers = peers;
    sinceTick = context.startStopwatch();
    sinceOwnStall = context.createStopwatch();
    sinceGap = context.createStopwatch();
    sinceFalseSuspicion = context.createStopwatch();
    sinceQuorumLoss = context.createStopwatch();
  }

  /** Call this before the peer table has {@code heartbeat}. */
  public void recordHeartbeat(int sender, long bootId, Message.Heartbeat heartbeat) {
    if (sender != findLeader()) {
      discardLinkEvents(sender);
    }
    if (sender == unheardSuspect) {
      unheardSuspect = Membership.NO_REPLICA;
      Message.Heartbeat previous = peers.getLastHeartbeat(sender);
      if (previous != null
          && peers.getBootId(sender) == bootId
          && heartbeat.sentNanos() - previous.sentNanos() >= Timeouts.SUSPICION_TIMEOUT_NANOS) {
        sinceFalseSuspicion.restart();
      }
    }
  }

  public void recordLinkEvent(int peer, LinkEvent event) {
    observeLeaderMessage();
    if (event == LinkEvent.DATA_STREAM_CLOSED) {
      closedStreams |= ReplicaSets.of(peer);
    } else if (event == LinkEvent.CONNECT_FAILED) {
      failedConnects |= ReplicaSets.of(peer);
    }
  }

  public void recordSuspicion(int suspect) {
    unheardSuspect = suspect;
  }

  /** {@code handoffTarget} is the target of a handoff that ends the log, or no replica. */
  public void advanceTime(int handoffTarget) {
    this.handoffTarget = handoffTarget;
    observeLeaderMessage();
    long tickNanos = sinceTick.getElapsedNanos();
    sinceTick.restart();
    silenceNanos +=
        Math.clamp(
            Math.min(tickNanos, terms.getLeaderSilenceNanos()), 0, MAX_SILENCE_PER_TICK_NANOS);
    updateAllowance(tickNanos);
    if (tickNanos >= Timeouts.CONTACT_TIMEOUT_NANOS && tickNanos < PeerTable.MAX_STALL_NANOS) {
      ownStallNanos = tickNanos;
      sinceOwnStall.restart();
      sinceQuorumLoss.restart();
    }
    if (!peers.hasHealthyElectionQuorum()) {
      sinceQuorumLoss.restart();
    }
  }

  /** Returns the leader of the current term if it seems to have failed, or else no replica. */
  public int findFailedLeader() {
    observeLeaderMessage();
    int leader = findLeader();
    return leader != Membership.NO_REPLICA
            && leader != context.getSelf()
            && messageTerm == terms.getTerm()
            && silenceNanos < Timeouts.MAX_LEASE_NANOS
            && (hasProcessEnded(leader)
                || (silenceNanos >= Timeouts.SUSPICION_TIMEOUT_NANOS && isSilenceTooLong()))
        ? leader
        : Membership.NO_REPLICA;
  }

  @Override
  public boolean allowsPreVote() {
    int leader = findLeader();
    return terms.isLeaderSilentFor(PRE_VOTE_TIMEOUT_NANOS)
        && terms.hasRunFor(Timeouts.MAX_LEASE_NANOS)
        && (leader == Membership.NO_REPLICA
            || hasProcessEnded(leader)
            || terms.getLeaderSilenceNanos() >= computeSharedAllowanceNanos());
  }

  @Override
  public boolean areSuspicionsOverdue() {
    long arrivalNanos =
        Timeouts.SUSPICION_TIMEOUT_NANOS
            + computeTakeoverNanos()
            + peers.getLongestRoundTripNanos(context.getPeerSet())
            + Timeouts.HEARTBEAT_INTERVAL_NANOS;
    return terms.getLeaderSilenceNanos() >= Math.max(Timeouts.CONTACT_TIMEOUT_NANOS, arrivalNanos);
  }

  @Override
  public boolean hasClosedStream(int peer) {
    return ReplicaSets.contains(closedStreams, peer);
  }

  @Override
  public boolean isPromptVoter(int peer) {
    return peers.isHealthy(peer)
        && !ReplicaSets.contains(closedStreams | failedConnects, peer)
        && peers.hasRepliedWithin(peer, Timeouts.SUSPICION_TIMEOUT_NANOS)
        && peers.getRoundTripMicros(peer) * 1000L < Timeouts.CONTACT_TIMEOUT_NANOS;
  }

  @Override
  public boolean isResponsive(int peer) {
    return peers.isConnected(peer)
        || getAwaitedStallNanos(peer) > 0
        || (!peers.isExcluded(peer)
            && !hasClosedStream(peer)
            && peers.hasRepliedWithin(peer, computeSharedAllowanceNanos()));
  }

  @Override
  public long computeReplyDelayNanos() {
    long longestNanos = 0;
    for (int peer = 0; peer < context.getReplicaCount(); peer++) {
      longestNanos = Math.max(longestNanos, getAwaitedStallNanos(peer));
    }
    return 2 * longestNanos;
  }

  @Override
  public boolean hasStalledWithin(long intervalNanos) {
    return !sinceOwnStall.hasElapsed(intervalNanos);
  }

  @Override
  public long extendTimeout(long timeoutNanos) {
    return timeoutNanos + (hasStalledWithin(timeoutNanos) ? ownStallNanos : 0);
  }

  @Override
  public int getAllowanceMillis() {
    return (int) (allowanceNanos / Timeouts.MILLISECOND);
  }

  /** Stalls that no peer shares, such as those of a process that has just started, predict none. */
  private long computeSharedAllowanceNanos() {
    long peerMillis = 0;
    for (int peer = 0; peer < context.getReplicaCount(); peer++) {
      Message.Heartbeat heartbeat = peers.getLastHeartbeat(peer);
      if (heartbeat != null && peers.getHeartbeatAgeNanos(peer) < PeerTable.MAX_STALL_NANOS) {
        peerMillis = Math.max(peerMillis, heartbeat.election().allowanceMillis());
      }
    }
    return Math.min(allowanceNanos, peerMillis * Timeouts.MILLISECOND);
  }

  /** An election waits for a stalled voter only while it lacks a quorum without such voters. */
  private long getAwaitedStallNanos(int peer) {
    return !sinceQuorumLoss.hasElapsed(STABLE_CONTACT_NANOS)
            && !terms.hasRecentLeaderMessage()
            && !peers.isExcluded(peer)
        ? peers.getRecentStallNanos(peer)
        : 0;
  }

  /** A tick longer than the greatest allowance is an outage, which predicts no further stall. */
  private void updateAllowance(long tickNanos) {
    double decay = StrictMath.exp((double) -tickNanos / DECAY_TIME_CONSTANT_NANOS);
    allowanceNanos = (long) ((double) allowanceNanos * decay);
    if (tickNanos < MAX_ALLOWANCE_NANOS) {
      long excessNanos = ALLOWANCE_FACTOR * (tickNanos - MAX_NORMAL_TICK_NANOS);
      allowanceNanos = Math.min(MAX_ALLOWANCE_NANOS, Math.max(allowanceNanos, excessNanos));
    }
  }

  private int findLeader() {
    return handoffTarget == Membership.NO_REPLICA ? messageSender : handoffTarget;
  }

  private void observeLeaderMessage() {
    if (leaderMessageCount != terms.getLeaderMessageCount()) {
      recordGap();
      leaderMessageCount = terms.getLeaderMessageCount();
      messageTerm = terms.getTerm();
      messageSender = terms.getLastMessageSender();
      silenceNanos = 0;
      if (messageSender != Membership.NO_REPLICA) {
        discardLinkEvents(messageSender);
      }
    }
  }

  private void discardLinkEvents(int peer) {
    closedStreams &= ~ReplicaSets.of(peer);
    failedConnects &= ~ReplicaSets.of(peer);
  }

  /** A leader on a busy host stalls repeatedly, and an election would only add to each stall. */
  private void recordGap() {
    if (messageSender != terms.getLastMessageSender()) {
      longestGapNanos = 0;
    } else if (silenceNanos > Timeouts.SUSPICION_TIMEOUT_NANOS / 2
        && silenceNanos < Timeouts.MAX_LEASE_NANOS) {
      // The timeout is twice this gap, and must include the usual interval only once.
      long intervalNanos = Math.min(previousGapNanos, Timeouts.HEARTBEAT_INTERVAL_NANOS);
      longestGapNanos = Math.max(silenceNanos - intervalNanos / 2, getLongestRecentGapNanos());
      sinceGap.restart();
    }
    previousGapNanos = silenceNanos;
  }

  private long getLongestRecentGapNanos() {
    return sinceGap.hasElapsed(GAP_RETENTION_NANOS) ? 0 : longestGapNanos;
  }

  /**
   * A reset of all connections closes a live leader's streams too. One follower that reconnects
   * prevents a fast ballot, and the nearest one does so without delaying it.
   */
  private boolean hasProcessEnded(int leader) {
    return ReplicaSets.contains(closedStreams, leader)
        && (ReplicaSets.contains(failedConnects, leader) || !isNearestFollowerOf(leader));
  }

  /** The leader's last heartbeat gives all followers the same distances. */
  private boolean isNearestFollowerOf(int leader) {
    Message.Heartbeat heartbeat = peers.getLastHeartbeat(leader);
    if (heartbeat == null) {
      return true;
    }
    int[] roundTrips = heartbeat.roundTripMicros();
    for (int follower = 0; follower < roundTrips.length; follower++) {
      if (follower != leader
          && roundTrips[follower] != Observation.UNREACHABLE
          && roundTrips[follower] < roundTrips[context.getSelf()]) {
        return false;
      }
    }
    return true;
  }

  private boolean isSilenceTooLong() {
    long stallNanos = Math.max(computeSharedAllowanceNanos(), 2 * getLongestRecentGapNanos());
    int backoffFactor = sinceFalseSuspicion.hasElapsed(BACKOFF_DURATION_NANOS) ? 1 : 2;
    long timeoutNanos = Math.max(backoffFactor * Timeouts.SUSPICION_TIMEOUT_NANOS, stallNanos);
    return silenceNanos >= timeoutNanos + computeTakeoverNanos();
  }

  /** Returns by how much a pending handoff may delay the next leader's message. */
  private long computeTakeoverNanos() {
    return handoffTarget == Membership.NO_REPLICA
        ? 0
        : peers.getLongestRoundTripNanos(context.getPeerSet());
  }
}
