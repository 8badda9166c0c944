package io.sunlog.core.consensus.election;

import io.sunlog.core.model.log.LogPosition;
import io.sunlog.core.model.message.Candidacy;
import io.sunlog.core.model.message.LinkEvent;
import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.model.support.ReplicaSets;
import io.sunlog.core.model.support.Timeouts;
import io.sunlog.core.recovery.Recovery;
import io.sunlog.core.state.LocalState;
import io.sunlog.core.state.context.ReplicaContext;
import io.sunlog.core.state.durable.TermState;
import io.sunlog.core.state.peer.PeerTable;
import io.sunlog.core.tuning.Observation;
import java.util.Arrays;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Detects a failed leader, and finds the replicas that agree. This only starts elections, so a
 * wrong suspicion can cost time but not safety.
 */
public final class LeaderSuspicion {
  private static final long SILENCE_TIMEOUT_NANOS = 250 * Timeouts.MILLISECOND;

  /** A longer tick is a stall of this host, which may have stalled the leader too. */
  private static final long MAX_SILENCE_PER_TICK_NANOS = 20 * Timeouts.MILLISECOND;

  /** Gaps between a leader's messages lengthen the timeout until there is none for this long. */
  private static final long GAP_RETENTION_NANOS = 30_000 * Timeouts.MILLISECOND;

  /** The timeout is doubled for this long after a suspect has proved to have only stalled. */
  private static final long BACKOFF_DURATION_NANOS = 10_000 * Timeouts.MILLISECOND;

  /** The age at which a heartbeat no longer shows that its sender suspects the leader. */
  private static final long MAX_HEARTBEAT_AGE_NANOS = 250 * Timeouts.MILLISECOND;

  private final ReplicaContext context;
  private final LocalState local;
  private final TermState terms;
  private final PeerTable peers;
  private final Recovery recovery;
  private final IntSupplier handoffTarget;
  private final ReplicaContext.Stopwatch sinceTick;
  private final ReplicaContext.Stopwatch[] sinceHeartbeat;
  private final ReplicaContext.Stopwatch sinceGap;
  private final ReplicaContext.Stopwatch sinceFalseSuspicion;
  private final StallAllowance stallAllowance = new StallAllowance();
  private long longestGapNanos;
  private long previousGapNanos;
  private long lastSuspicionTerm = -1;

  /** The last suspect, until its next heartbeat. */
  private int unheardSuspect = Membership.NO_REPLICA;

  // The sets of peers with these link events since their last heartbeat, or message as the leader.
  private int closedStreams = ReplicaSets.EMPTY;
  private int failedConnects = ReplicaSets.EMPTY;

  // The evidence since the leader's message with this number.
  private long leaderMessageCount;
  private long messageTerm;
  private int messageSender = Membership.NO_REPLICA;
  private long silenceNanos;

  /** {@code handoffTarget} supplies the target of a handoff that ends the log, or no replica. */
  public LeaderSuspicion(
      ReplicaContext context, LocalState local, Recovery recovery, IntSupplier handoffTarget) {
    this.context = context;
    this.local = local;
    this.terms = local.terms();
    this.peers = local.peers();
    this.recovery = recovery;
    this.handoffTarget = handoffTarget;
    sinceTick = context.startStopwatch();
    sinceGap = context.createStopwatch();
    sinceFalseSuspicion = context.createStopwatch();
    sinceHeartbeat = new ReplicaContext.Stopwatch[context.getReplicaCount()];
    Arrays.setAll(sinceHeartbeat, _ -> context.createStopwatch());
  }

  /** Call this before the peer table has {@code heartbeat}. */
  public void recordHeartbeat(int sender, long bootId, Message.Heartbeat heartbeat) {
    sinceHeartbeat[sender].restart();
    if (sender != findLeader()) {
      discardLinkEvents(sender);
    }
    if (sender == unheardSuspect) {
      unheardSuspect = Membership.NO_REPLICA;
      Message.Heartbeat previous = peers.getLastHeartbeat(sender);
      if (previous != null
          && peers.getBootId(sender) == bootId
          && heartbeat.sentNanos() - previous.sentNanos() >= SILENCE_TIMEOUT_NANOS) {
        sinceFalseSuspicion.restart();
      }
    }
  }

  private void discardLinkEvents(int peer) {
    closedStreams &= ~ReplicaSets.of(peer);
    failedConnects &= ~ReplicaSets.of(peer);
  }

  /**
   * Counts a part of a message from {@code sender} as a leader's message, and returns true, if its
   * heartbeat says that it still leads. On a slow link one entry can take longer than every
   * timeout.
   */
  public boolean recordPartialMessage(int sender) {
    boolean leading =
        sender == terms.getLeader()
            && peers.isConnected(
                sender,
                heartbeat ->
                    heartbeat.term() == terms.getTerm()
                        && heartbeat.monitoring().leader() == sender);
    if (leading) {
      terms.recordLeaderMessage();
    }
    return leading;
  }

  public void recordLinkEvent(int peer, LinkEvent event) {
    local.elections().recordLinkEvent(peer, event);
    discardObsoleteEvidence();
    if (event == LinkEvent.DATA_STREAM_CLOSED) {
      closedStreams |= ReplicaSets.of(peer);
    } else if (event == LinkEvent.CONNECT_FAILED) {
      failedConnects |= ReplicaSets.of(peer);
    }
  }

  public void advanceTime() {
    discardObsoleteEvidence();
    long stepNanos = Math.min(sinceTick.getElapsedNanos(), terms.getLeaderSilenceNanos());
    silenceNanos += Math.clamp(stepNanos, 0, MAX_SILENCE_PER_TICK_NANOS);
    stallAllowance.recordTick(sinceTick.getElapsedNanos());
    sinceTick.restart();
    int leader = findLeader();
    boolean mayBeStalled = leader != Membership.NO_REPLICA && !hasProcessEnded(leader);
    terms.setStallAllowanceNanos(mayBeStalled ? stallAllowance.getNanos() : 0);
  }

  /** Returns whether a fast ballot for the next term may rest on this replica's suspicion. */
  boolean hasSuspectedInCurrentTerm() {
    return lastSuspicionTerm == terms.getTerm();
  }

  /** Returns whether enough voters answer promptly for a ballot that needs no lease to end. */
  boolean isFastQuorumAvailable() {
    return 1 + peers.countPeers(peer -> peer != terms.getSuspect() && isPromptVoter(peer))
        >= context.getMembership().getFastElectionQuorum();
  }

  private boolean isPromptVoter(int peer) {
    return peers.isHealthy(peer)
        && !ReplicaSets.contains(closedStreams | failedConnects, peer)
        && peers.hasRepliedWithin(peer, SILENCE_TIMEOUT_NANOS)
        && peers.getRoundTripMicros(peer) * 1000L < Timeouts.CONTACT_TIMEOUT_NANOS;
  }

  /** One follower that still hears the leader delays a ballot until its suspicion is overdue. */
  private boolean isAwaitingSuspicion() {
    long arrivalNanos =
        SILENCE_TIMEOUT_NANOS
            + computeTakeoverNanos()
            + peers.getLongestRoundTripNanos(context.getPeerSet())
            + Timeouts.HEARTBEAT_INTERVAL_NANOS;
    return isFastQuorumAvailable()
        && terms.getLeaderSilenceNanos() < Math.max(Timeouts.CONTACT_TIMEOUT_NANOS, arrivalNanos);
  }

  void updateSuspect() {
    discardObsoleteEvidence();
    terms.setSuspect(Membership.NO_REPLICA);
    if (closedStreams == ReplicaSets.EMPTY && silenceNanos < SILENCE_TIMEOUT_NANOS) {
      return;
    }
    int leader = findLeader();
    if (leader != Membership.NO_REPLICA
        && leader != context.getSelf()
        && messageTerm == terms.getTerm()
        && terms.getLeaderSilenceNanos() < Timeouts.MAX_LEASE_NANOS
        && isAbleToVote()
        && !recovery.getEpochGuard().isIdentificationDue()
        && (hasProcessEnded(leader) || isSilenceTooLong())) {
      terms.setSuspect(leader);
      lastSuspicionTerm = terms.getTerm();
      unheardSuspect = leader;
    }
  }

  /**
   * Returns the best electable one of the replicas that share this one's suspicion. Returns null if
   * they are too few for a ballot, or if one of them would refuse that candidate's log.
   */
  @Nullable Candidacy findAgreedCandidacy(Candidate self) {
    int suspect = terms.getSuspect();
    if (suspect == Membership.NO_REPLICA) {
      return null;
    }
    Candidacy best = self.isElectable() ? self.getCandidacy() : Candidacy.NONE;
    LogPosition latestPosition = local.log().getLastPosition();
    int count = 1;
    for (int peer = 0; peer < context.getReplicaCount(); peer++) {
      Message.Heartbeat heartbeat = peers.getLastHeartbeat(peer);
      if (heartbeat != null
          && heartbeat.term() == terms.getTerm()
          && heartbeat.election().suspect() == suspect
          && !sinceHeartbeat[peer].hasElapsed(MAX_HEARTBEAT_AGE_NANOS)
          && peers.isConnected(peer)) {
        count++;
        if (heartbeat.electable() && heartbeat.getCandidacy(peer).isBetterThan(best)) {
          best = heartbeat.getCandidacy(peer);
        }
        if (heartbeat.lastPosition().isAfter(latestPosition)) {
          latestPosition = heartbeat.lastPosition();
        }
      }
    }
    return isEnoughForBallot(count)
            && best.replica() != Candidacy.NONE.replica()
            && !latestPosition.isAfter(best.lastPosition())
        ? best
        : null;
  }

  private boolean isEnoughForBallot(int suspicionCount) {
    Membership membership = context.getMembership();
    return suspicionCount >= membership.getFastElectionQuorum()
        || (suspicionCount >= membership.getElectionQuorum() && !isAwaitingSuspicion());
  }

  private int findLeader() {
    int target = handoffTarget.getAsInt();
    return target == Membership.NO_REPLICA ? messageSender : target;
  }

  private void discardObsoleteEvidence() {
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

  /** A leader on a busy host stalls repeatedly, and an election would only add to each stall. */
  private void recordGap() {
    if (messageSender != terms.getLastMessageSender()) {
      longestGapNanos = 0;
    } else if (silenceNanos > SILENCE_TIMEOUT_NANOS / 2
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

  /** A ballot deposes the leader, so it must not start if this replica would refuse it. */
  private boolean isAbleToVote() {
    return recovery.mayVoteIn(terms.getTerm() + 1)
        && recovery.mayElectLog(local.log().getLastPosition())
        && !local.disk().isStalled();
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
    long stallNanos = Math.max(stallAllowance.getNanos(), 2 * getLongestRecentGapNanos());
    int backoffFactor = sinceFalseSuspicion.hasElapsed(BACKOFF_DURATION_NANOS) ? 1 : 2;
    long timeoutNanos = Math.max(backoffFactor * SILENCE_TIMEOUT_NANOS, stallNanos);
    return silenceNanos >= timeoutNanos + computeTakeoverNanos();
  }

  /** Returns by how much a pending handoff may delay the next leader's message. */
  private long computeTakeoverNanos() {
    boolean handoffPending = handoffTarget.getAsInt() != Membership.NO_REPLICA;
    return handoffPending ? peers.getLongestRoundTripNanos(context.getPeerSet()) : 0;
  }
}
