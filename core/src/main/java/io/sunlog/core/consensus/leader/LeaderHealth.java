package io.sunlog.core.consensus.leader;

import io.sunlog.core.consensus.replication.Replicator;
import io.sunlog.core.execution.Applier;
import io.sunlog.core.model.log.Payload;
import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.model.support.ReplicaSets;
import io.sunlog.core.model.support.Timeouts;
import io.sunlog.core.recovery.Bootstrap;
import io.sunlog.core.recovery.CommitWitnesses;
import io.sunlog.core.state.FailureDetectorView;
import io.sunlog.core.state.LocalState;
import io.sunlog.core.state.context.ReplicaContext;
import io.sunlog.core.state.durable.LogView;
import io.sunlog.core.state.peer.PeerView;
import io.sunlog.core.state.peer.SlowReplicas;
import io.sunlog.core.tuning.Observation;
import org.jspecify.annotations.Nullable;

/** The conditions under which a leader cannot commit, and so steps down or hands off. */
final class LeaderHealth {
  /** With a round trip of 2 s to the leader and a proxy, a longer one nears the request timeout. */
  private static final long MAX_COMMIT_LATENCY_NANOS = 2000 * Timeouts.MILLISECOND;

  /** Peers that are as late have stopped serving by then, and so get no handoff. */
  private static final long MAX_EXECUTION_DELAY_NANOS = 3000 * Timeouts.MILLISECOND;

  /** How long a new leader's first append may fail to reach voters that reply promptly. */
  private static final long FIRST_APPEND_TIMEOUT_NANOS = 1000 * Timeouts.MILLISECOND;

  /** The timeout for replies, plus the round trip by which a heartbeat precedes its reply. */
  private static final long WITNESS_TIMEOUT_NANOS =
      Timeouts.FAILURE_TIMEOUT_NANOS + 250 * Timeouts.MILLISECOND;

  private final ReplicaContext context;
  private final LocalState local;
  private final SlowReplicas slowReplicas;
  private final LogView log;
  private final Applier applier;
  private final Replicator replicator;
  private final AppendWindow window;
  private final RejoinWait rejoinWait;
  private final LinkHealth links;
  private final FailureDetectorView detector;
  private final ReplicaContext.Stopwatch sinceCommitProgress;
  private final ReplicaContext.Stopwatch sinceCommit;
  private final ReplicaContext.Stopwatch sinceStart;
  private final ReplicaContext.Stopwatch sinceApplied;
  private final ReplicaContext.Stopwatch sinceSample;
  private final ReplicaContext.Stopwatch sinceCommitSample;
  private final ReplicaContext.Stopwatch sinceDiskProgress;
  private final ReplicaContext.Stopwatch sincePossibleDelivery;

  private boolean bootstrapComplete;
  private long observedCommitIndex;
  private long observedQuorumIndex;
  private long sampledLastIndex;
  private long sampledCommitIndex;

  LeaderHealth(
      ReplicaContext context,
      LocalState local,
      SlowReplicas slowReplicas,
      Applier applier,
      Replicator replicator,
      AppendWindow window,
      Payload firstEntry) {
    this.context = context;
    this.local = local;
    this.slowReplicas = slowReplicas;
    this.log = local.log();
    this.applier = applier;
    this.replicator = replicator;
    this.window = window;
    links = new LinkHealth(context, local, replicator.createLinkBacklogs());
    detector = local.detector();
    rejoinWait = new RejoinWait(context, local, replicator, firstEntry);
    sinceCommitProgress = context.startStopwatch();
    sinceCommit = context.startStopwatch();
    sinceStart = context.startStopwatch();
    sinceApplied = context.startStopwatch();
    sinceSample = context.startStopwatch();
    sinceCommitSample = context.startStopwatch();
    sinceDiskProgress = context.startStopwatch();
    sincePossibleDelivery = context.startStopwatch();
  }

  LinkHealth getLinks() {
    return links;
  }

  /** Returns the most severe reason to replace this leader, or null. Call it at each tick. */
  @Nullable Impairment findImpairment() {
    if (!local.disk().isStalled()) {
      sinceDiskProgress.restart();
    }
    String reason = findReasonToStepDown();
    if (reason != null) {
      return Impairment.ofLostQuorum(reason);
    } else if (links.checkBacklog(window.isLimitedByLinks())) {
      return reportSlowLinks();
    } else if (lacksOnlyWitnesses()) {
      return Impairment.ofOwnFault("slow leader", "too few peers reply to the leader", false);
    } else if (local.disk().isStalled() || isLimitedByOwnDisk()) {
      boolean resigns =
          sinceDiskProgress.hasElapsed(Timeouts.DISK_STALL_TIMEOUT_NANOS) && isElectionPossible();
      return Impairment.ofOwnFault(
          "slow disk", resigns ? "its disk has stalled" : "the leader's disk is too slow", resigns);
    } else if (isReplayingLog()) {
      return Impairment.ofOwnFault("log replay", "the leader is still replaying its log", false);
    } else if (isExecutionLate()) {
      return Impairment.ofOwnFault("slow leader", "the leader applies its commits late", false);
    }
    return findSlowness();
  }

  /** This leader, and the peers that have failed a probe, leave the next election to others. */
  private Impairment reportSlowLinks() {
    slowReplicas.recordLinkBacklog();
    context.multicastMessage(links.getSlowSenders(), new Message.LinkProbeFailure());
    return new Impairment(
        "slow leader",
        "writes queue on the leader's links",
        links.getFasterReceivers(),
        ~links.getSlowSenders(),
        true);
  }

  /** If the faster neighbors are excluded from leading, they only show that this leader is slow. */
  private @Nullable Impairment findSlowness() {
    int faster = slowReplicas.findSuccessors(context.getSelf());
    if (faster == ReplicaSets.EMPTY) {
      return null;
    }
    int excluded = applier.getPolicy().excludedLeaders();
    int punctual = local.peers().findPeers(peer -> !slowReplicas.hasLateResponses(peer));
    int acceptable = (faster & excluded) == ReplicaSets.EMPTY ? ReplicaSets.EMPTY : punctual;
    return new Impairment(
        "slow leader",
        "the leader responds slowly",
        faster,
        ReplicaSets.contains(excluded, context.getSelf()) ? acceptable : acceptable & ~excluded,
        false);
  }

  /** Returns why this leader cannot commit, or null if it can. */
  private @Nullable String findReasonToStepDown() {
    sampleLastIndex();
    boolean committing =
        log.getCommitIndex() != observedCommitIndex || log.getCommitIndex() == log.getLastIndex();
    if (committing) {
      sinceCommit.restart();
    }
    // Followers that are catching up are progress too.
    long quorumIndex = replicator.getIndexHeldByResponsiveQuorum();
    if (committing
        || quorumIndex != observedQuorumIndex
        || links.isAwaitingTransfer()
        || !isElectionPossible()) {
      observedQuorumIndex = quorumIndex;
      observedCommitIndex = log.getCommitIndex();
      sinceCommitProgress.restart();
    }
    if (!(replicator.isEstablished() && isBootstrapComplete()) && rejoinWait.checkWaiting()) {
      return null;
    }
    if (!replicator.hasQuorumContact(getReplyTimeoutNanos()) && !links.isAwaitingTransfer()) {
      return "fewer than " + log.getQuorums().replicationQuorum() + " voters reply";
    }
    if (isFirstAppendLost()) {
      return "its appends do not reach an election quorum that answers its heartbeats";
    }
    if (hasLostWitnesses(WITNESS_TIMEOUT_NANOS)) {
      return "too few peers reply for its commits to survive a rollback";
    }
    if (sinceCommitProgress.hasElapsed(
        detector.extendTimeout(Timeouts.COMMIT_STALL_TIMEOUT_NANOS))) {
      return "the commit index has stopped at " + observedCommitIndex;
    }
    if (sinceSample.hasElapsed(detector.extendTimeout(MAX_COMMIT_LATENCY_NANOS))) {
      return "the commit of index %d is late, and only its peers reach an election quorum"
          .formatted(sampledLastIndex);
    }
    if (!isBootstrapComplete() && sinceStart.hasElapsed(Timeouts.COMMIT_STALL_TIMEOUT_NANOS)) {
      return "an election quorum does not hold the first entry of a new cluster's leader";
    }
    return null;
  }

  /**
   * A first append is small, so no slow link explains its absence. A stall or a late reply of one
   * of those voters restarts the timeout.
   */
  private boolean isFirstAppendLost() {
    PeerView peers = local.peers();
    if (replicator.isEstablished()
        || peers.countPeers(this::isPromptAndLeaderless)
            < context.getMembership().getElectionQuorum()
        || !peers.hasConnectedPeer(peers::reachesQuorumWithoutThisReplica)) {
      sincePossibleDelivery.restart();
    }
    return sincePossibleDelivery.hasElapsed(detector.extendTimeout(FIRST_APPEND_TIMEOUT_NANOS));
  }

  private boolean isPromptAndLeaderless(int peer) {
    return detector.isPromptVoter(peer)
        && local
            .peers()
            .isConnected(peer, heartbeat -> heartbeat.leader() == Membership.NO_REPLICA);
  }

  /**
   * Returns whether this replica or a connected peer may reach an election quorum with working
   * disks. Otherwise a resignation would end the writes that resume when the disks do.
   */
  private boolean isElectionPossible() {
    PeerView peers = local.peers();
    return (!local.disk().isStalled() && peers.hasHealthyElectionQuorum())
        || peers.hasConnectedPeer(peers::reachesQuorumWithoutThisReplica);
  }

  /** Returns whether a replication quorum replies in time, but too few other replicas do. */
  private boolean lacksOnlyWitnesses() {
    PeerView peers = local.peers();
    // The predecessor's last heartbeat can be from before it lost its own witnesses.
    return hasLostWitnesses(CommitWitnesses.WINDOW_NANOS)
        && sinceStart.hasElapsed(2 * Timeouts.HEARTBEAT_INTERVAL_NANOS)
        && isBootstrapComplete()
        && 1
                + peers.countPeers(
                    peer -> peers.isConnected(peer) && replicator.getWitnesses().isWitness(peer))
            >= log.getQuorums().replicationQuorum();
  }

  /** Witnesses that reply late, or whose disks are slow, only delay commits. */
  private boolean hasLostWitnesses(long timeoutNanos) {
    CommitWitnesses witnesses = replicator.getWitnesses();
    PeerView peers = local.peers();
    return witnesses.getAgeNanos() >= detector.extendTimeout(timeoutNanos)
        && 1 + peers.countPeers(peer -> peers.getRoundTripMicros(peer) != Observation.UNREACHABLE)
            < witnesses.getQuorum();
  }

  /**
   * Times the commit of one entry, but only while the peers alone have an election quorum. Late
   * commits of a connected leader may come from the load, which a successor would have too.
   */
  private void sampleLastIndex() {
    if (log.getCommitIndex() >= sampledLastIndex
        || !hasBetterConnectedPeer()
        || !local.peers().canElectWithoutThisReplica()) {
      sampledLastIndex = log.getLastIndex();
      sinceSample.restart();
    }
  }

  private long getReplyTimeoutNanos() {
    return detector.extendTimeout(Timeouts.FAILURE_TIMEOUT_NANOS);
  }

  /**
   * Returns whether only a peer reaches an election quorum, and so has followers to choose from.
   */
  private boolean hasBetterConnectedPeer() {
    PeerView peers = local.peers();
    return !peers.hasHealthyElectionQuorum()
        && peers.hasConnectedPeer(Message.Heartbeat::electable);
  }

  /** Returns whether commits wait for followers that another leader could feed faster. */
  private boolean isLimitedByOwnDisk() {
    return sinceCommit.hasElapsed(Timeouts.DISK_STALL_TIMEOUT_NANOS)
        && replicator.isReadingSlowly();
  }

  /**
   * Returns whether this leader has long been unable to append, because it has yet to apply many
   * committed entries. The longest log wins an election after a restart, however old its snapshot.
   */
  private boolean isReplayingLog() {
    if (log.getBytesAfter(applier.getAppliedIndex()) - log.getBytesAfter(log.getCommitIndex())
        < context.getLimits().maxBacklogBytes()) {
      sinceApplied.restart();
    }
    return sinceApplied.hasElapsed(Timeouts.CONTACT_TIMEOUT_NANOS);
  }

  /**
   * A follower would send its requests to a proxy, but a leader's own clients have none, and a full
   * window holds back every replica's writes.
   */
  private boolean isExecutionLate() {
    if (applier.getAppliedIndex() >= sampledCommitIndex) {
      sampledCommitIndex = log.getCommitIndex();
      sinceCommitSample.restart();
    }
    return sinceCommitSample.hasElapsed(detector.extendTimeout(MAX_EXECUTION_DELAY_NANOS))
        && (window.isFull() || local.peers().getRequestRates().computeShare(context.getSelf()) > 0);
  }

  /**
   * The first client entry waits until an election quorum are voters. Before that, a crash could
   * leave a cluster that can neither elect a leader nor bootstrap again. They must also have
   * consumed their permissions, or the survivors of lost disks could bootstrap an empty cluster.
   */
  boolean isBootstrapComplete() {
    int electionQuorum = context.getMembership().getElectionQuorum();
    PeerView peers = local.peers();
    bootstrapComplete =
        bootstrapComplete
            || Bootstrap.hasOwnClientEntries(log)
            || (replicator.getIndexHeldBy(electionQuorum) >= replicator.getTakeoverIndex()
                && 1 + peers.countConnectedPeers(heartbeat -> !heartbeat.bootstrapPermitted())
                    >= electionQuorum);
    return bootstrapComplete;
  }
}
