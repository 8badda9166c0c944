package io.sunlog.core.state.peer;

import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.model.support.ReplicaSets;
import io.sunlog.core.model.support.Timeouts;
import io.sunlog.core.state.context.ProtocolEvent;
import io.sunlog.core.state.context.ReplicaContext;
import java.util.Arrays;
import java.util.function.IntPredicate;

/**
 * Tracks which replicas respond much more slowly than their alternatives. Every replica derives
 * this from the same heartbeats, so a new leader needs no state from its predecessor.
 */
public final class SlowReplicas implements SlowReplicasView {
  /** A single stall cannot raise the minimum round trips, so those need less time as evidence. */
  private static final int DISTANT_EVIDENCE_FACTOR = 4;

  /** How long a severely slow leader has for its handoff. */
  private static final long HANDOFF_TIMEOUT_NANOS = 2000 * Timeouts.MILLISECOND;

  private static final long MIN_EXCLUSION_INTERVAL_NANOS = 20_000 * Timeouts.MILLISECOND;

  /** Without a leader, distant peers are excluded for this long, and then included for as long. */
  private static final long ELECTION_EXCLUSION_DURATION_NANOS = 5000 * Timeouts.MILLISECOND;

  /** A disk is slow if its writes take this much longer than twice another's. */
  private static final long SLOW_DISK_MARGIN_MICROS = 100_000;

  private final ReplicaContext context;
  private final PeerTable peers;
  private final int[] regionSets;
  private final SlownessHistory[] histories;

  /** For each replica, the set of those that were much better in the latest comparison. */
  private final int[] betterReplicas;

  private final ReplicaContext.Stopwatch sinceComparison;
  private final ReplicaContext.Stopwatch sinceAcceptableLeader;
  private final ReplicaContext.Stopwatch sinceExclusion;
  private final ReplicaContext.Stopwatch sinceElectionExclusion;
  private int excludedWithLeader = ReplicaSets.EMPTY;

  /** The leader, if {@link #hasSlowLinkTo} it; otherwise no replica. */
  private int leaderBehindSlowLink = Membership.NO_REPLICA;

  /** Whether this replica has stepped down, and no leader has followed it yet. */
  private boolean awaitingSuccessor;

  /**
   * Whether this replica counts as slow because of its links, which may still have their queues.
   */
  private boolean hadLinkBacklog;

  public SlowReplicas(ReplicaContext context, PeerTable peers) {
    this.context = context;
    this.peers = peers;
    Membership membership = context.getMembership();
    regionSets = new int[context.getReplicaCount()];
    Arrays.setAll(regionSets, replica -> membership.findReplicas(membership.getRegion(replica)));
    histories = new SlownessHistory[regionSets.length];
    Arrays.setAll(histories, _ -> new SlownessHistory());
    betterReplicas = new int[regionSets.length];
    sinceComparison = context.startStopwatch();
    sinceAcceptableLeader = context.startStopwatch();
    sinceExclusion = context.createStopwatch();
    sinceElectionExclusion = context.startStopwatch();
  }

  @Override
  public boolean isSlow(int replica) {
    return histories[replica].isSlow();
  }

  @Override
  public boolean hasLateResponses(int replica) {
    return betterReplicas[replica] != ReplicaSets.EMPTY;
  }

  @Override
  public boolean hasSlowLinkTo(int leader) {
    return leader == leaderBehindSlowLink;
  }

  /** Makes this replica count as slow, because its links cannot carry a leader's load. */
  public void recordLinkBacklog() {
    if (!isSlow(context.getSelf())) {
      context.reportEvent(ProtocolEvent.SLOWNESS_DETECTED, "writes queue on its links");
    }
    histories[context.getSelf()].recordLinkBacklog();
    hadLinkBacklog = true;
  }

  @Override
  public boolean hasSlowResponses() {
    return isSlow(context.getSelf()) && !hadLinkBacklog;
  }

  /** Records that this replica has stepped down because it could not commit in time. */
  public void recordStepDown() {
    awaitingSuccessor = true;
  }

  @Override
  public boolean shouldYieldElection(int syncMicros) {
    if ((awaitingSuccessor || hadLinkBacklog) && peers.canElectWithoutThisReplica()) {
      return true;
    }
    int fasterCount =
        peers.countPeers(
            peer ->
                peers.isHealthy(peer)
                    && peers.isConnected(
                        peer,
                        heartbeat ->
                            2L * heartbeat.syncMicros() + SLOW_DISK_MARGIN_MICROS < syncMicros));
    return fasterCount >= context.getMembership().getElectionQuorum();
  }

  @Override
  public int getSlowSet() {
    return findReplicas(this::isSlow);
  }

  @Override
  public int findSuccessors(int leader) {
    return isSlow(leader) ? betterReplicas[leader] & ~getSlowSet() : ReplicaSets.EMPTY;
  }

  /**
   * Repeats the comparison if it is due.
   *
   * @param leader the known leader, or {@link Membership#NO_REPLICA}
   * @param hasLeaderContact whether a leader's message has arrived recently
   * @param healthy whether this replica is a voter with a working disk
   */
  public void advanceTime(
      int leader, boolean hasLeaderContact, boolean healthy, int replicationQuorum) {
    awaitingSuccessor &= !hasLeaderContact;
    hadLinkBacklog &= isSlow(context.getSelf());
    // A pause of this replica counts as evidence only up to this bound.
    long elapsedNanos = Math.min(sinceComparison.getElapsedNanos(), Timeouts.CONTACT_TIMEOUT_NANOS);
    if (!sinceComparison.restartIfElapsed(Timeouts.HEARTBEAT_INTERVAL_NANOS)) {
      return;
    }
    int healthyReplicas =
        findReplicas(replica -> replica == context.getSelf() ? healthy : peers.isHealthy(replica));
    ResponseComparison comparison = compareResponses(healthyReplicas, replicationQuorum);
    int slowReplicas = getSlowSet();
    for (int replica = 0; replica < histories.length; replica++) {
      betterReplicas[replica] = comparison.findBetterReplicas(replica, slowReplicas);
      if (ReplicaSets.contains(healthyReplicas, replica)) {
        updateHistory(replica, comparison, elapsedNanos);
      }
    }
    leaderBehindSlowLink =
        leader != Membership.NO_REPLICA
                && (comparison.hasFasterDetour(context.getSelf(), leader)
                    || (isUnusable(leader) && peers.canElectWithoutThisReplica()))
            ? leader
            : Membership.NO_REPLICA;
    updateLeaderExclusion(leader, comparison, healthyReplicas);
    int excluded =
        excludedWithLeader
            | updateElectionExclusion(hasLeaderContact, comparison, healthyReplicas)
            | findUnusablePeers(healthyReplicas);
    peers.setExcludedPeers(excluded & context.getPeerSet());
  }

  private ResponseComparison compareResponses(int healthyReplicas, int replicationQuorum) {
    int[][] roundTripMicros = new int[histories.length][];
    int[][] jitterMillis = new int[histories.length][];
    for (int peer = 0; peer < histories.length; peer++) {
      Message.Heartbeat heartbeat = peers.getLastHeartbeat(peer);
      if (heartbeat != null) {
        roundTripMicros[peer] = heartbeat.roundTripMicros();
        jitterMillis[peer] = heartbeat.jitterMillis();
      }
    }
    roundTripMicros[context.getSelf()] = peers.getAllRoundTripsMicros();
    jitterMillis[context.getSelf()] = peers.getAllJittersMillis();
    return new ResponseComparison(
        context.getMembership(),
        regionSets,
        healthyReplicas,
        replicationQuorum,
        roundTripMicros,
        jitterMillis);
  }

  private void updateHistory(int replica, ResponseComparison comparison, long elapsedNanos) {
    boolean wasSlow = isSlow(replica);
    if (hasLateResponses(replica)) {
      histories[replica].recordLatePeriod(
          comparison.isDistant(replica) ? DISTANT_EVIDENCE_FACTOR * elapsedNanos : elapsedNanos);
    } else if (!wasSlow && comparison.isReportedLate(replica, getSlowSet())) {
      histories[replica].recordReportedPeriod(elapsedNanos);
    } else {
      histories[replica].recordNormalPeriod(elapsedNanos);
    }
    if (replica == context.getSelf() && isSlow(replica) != wasSlow) {
      context.reportEvent(
          wasSlow ? ProtocolEvent.SLOWNESS_ENDED : ProtocolEvent.SLOWNESS_DETECTED,
          "its peers measure a response delay of "
              + comparison.getDelayMicros(replica) / 1000
              + " ms");
    }
  }

  /**
   * Treats a severely slow leader that does not hand off as disconnected, which causes an election.
   * To the protocol this is message loss, so it cannot affect safety.
   */
  private void updateLeaderExclusion(
      int leader, ResponseComparison comparison, int healthyReplicas) {
    if (sinceExclusion.hasElapsed(Timeouts.LEADER_CHANGE_TIMEOUT_NANOS)
        || (leader != Membership.NO_REPLICA && !peers.isExcluded(leader))) {
      excludedWithLeader = ReplicaSets.EMPTY;
    }
    // A slow follower with the longest log would delay the election, and might win it.
    int excluded = findReplicas(peer -> isSlow(peer) && comparison.isSeverelyDelayed(peer));
    if (leader == Membership.NO_REPLICA
        || !ReplicaSets.contains(excluded & context.getPeerSet(), leader)
        || findSuccessors(leader) == ReplicaSets.EMPTY
        || !isElectionQuorum(healthyReplicas & ~excluded)) {
      sinceAcceptableLeader.restart();
      return;
    }
    // A distant leader's handoff would take longer than an election.
    if ((comparison.isDistant(leader) || sinceAcceptableLeader.hasElapsed(HANDOFF_TIMEOUT_NANOS))
        && sinceExclusion.restartIfElapsed(MIN_EXCLUSION_INTERVAL_NANOS)) {
      excludedWithLeader = excluded;
      context.reportEvent(
          ProtocolEvent.SLOW_LEADER_EXCLUDED,
          context.getReplicaId(leader) + " responds slowly and has not handed off");
    }
  }

  /**
   * Returns the set of replicas to leave out of an election. A distant one would outrank the
   * candidates that can win, and grant pre-votes whose votes arrive too late.
   */
  private int updateElectionExclusion(
      boolean hasLeaderContact, ResponseComparison comparison, int healthyReplicas) {
    int distant =
        hasLeaderContact
            ? ReplicaSets.EMPTY
            : findReplicas(
                replica ->
                    comparison.isDistant(replica)
                        || comparison.hasFasterDetour(context.getSelf(), replica));
    if (distant == ReplicaSets.EMPTY || !isElectionQuorum(healthyReplicas & ~distant)) {
      sinceElectionExclusion.restart();
      return ReplicaSets.EMPTY;
    }
    sinceElectionExclusion.restartIfElapsed(2 * ELECTION_EXCLUSION_DURATION_NANOS);
    return sinceElectionExclusion.hasElapsed(ELECTION_EXCLUSION_DURATION_NANOS)
        ? ReplicaSets.EMPTY
        : distant;
  }

  /**
   * Returns the set of peers so distant that as leaders they would step down before their first
   * reply, if an election quorum remains without them. The comparison needs recent reports of most
   * replicas, which several such peers deny it, so this uses only this replica's own measurements.
   */
  private int findUnusablePeers(int healthyReplicas) {
    int unusable = findReplicas(this::isUnusable);
    return isElectionQuorum(healthyReplicas & ~unusable) ? unusable : ReplicaSets.EMPTY;
  }

  private boolean isUnusable(int peer) {
    return 1000L * peers.getRoundTripMicros(peer) >= Timeouts.FAILURE_TIMEOUT_NANOS;
  }

  private boolean isElectionQuorum(int replicas) {
    return ReplicaSets.countMembers(replicas) >= context.getMembership().getElectionQuorum();
  }

  private int findReplicas(IntPredicate condition) {
    return ReplicaSets.filterMembers(ReplicaSets.ofAll(histories.length), condition);
  }
}
