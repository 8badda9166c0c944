package io.sunlog.core;

import io.sunlog.core.admin.Tuner;
import io.sunlog.core.admin.VersionGuard;
import io.sunlog.core.consensus.election.Candidate;
import io.sunlog.core.consensus.election.FastElection;
import io.sunlog.core.consensus.leader.LeaderRole;
import io.sunlog.core.consensus.lease.Leases;
import io.sunlog.core.execution.Applier;
import io.sunlog.core.execution.Snapshotter;
import io.sunlog.core.gateway.Router;
import io.sunlog.core.model.log.SnapshotDescriptor;
import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.message.Telemetry;
import io.sunlog.core.model.message.VoterState;
import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.model.support.Timeouts;
import io.sunlog.core.read.ReadCoordinator;
import io.sunlog.core.recovery.Recovery;
import io.sunlog.core.recovery.StateComparison;
import io.sunlog.core.state.LocalState;
import io.sunlog.core.state.ReplicaStatus;
import io.sunlog.core.state.context.LatencyHistogram;
import io.sunlog.core.state.context.LatestReport;
import io.sunlog.core.state.context.LoadMeter;
import io.sunlog.core.state.context.Measurements;
import io.sunlog.core.state.context.ReplicaContext;
import io.sunlog.core.state.durable.LogView;
import io.sunlog.core.state.peer.PeerView;
import io.sunlog.core.transfer.FeedHistory;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Describes a replica to its peers, in heartbeats, and to its host, in a status. */
record Reporter(
    ReplicaContext context,
    LocalState local,
    Recovery recovery,
    Applier applier,
    Snapshotter snapshotter,
    Candidate candidate,
    FastElection fastElection,
    LeaderRole leaderRole,
    ReadCoordinator reads,
    Router router,
    Leases leases,
    LoadMeter loadMeter,
    FeedHistory feedHistory,
    VersionGuard versions,
    StateComparison stateComparison,
    Tuner tuner,
    Supplier<LatencyHistogram.Sample> writeLatencies,
    LatestReport latest) {

  Message.Heartbeat createHeartbeat() {
    Measurements measurements = new Measurements(loadMeter.sampleLatencies(), writeLatencies.get());
    Message.Heartbeat heartbeat = describeReplica(measurements);
    latest.recordReport(heartbeat, measurements);
    return heartbeat;
  }

  private Message.Heartbeat describeReplica(Measurements measurements) {
    return new Message.Heartbeat(
        local.metadata().getEpoch(),
        local.terms().getTerm(),
        context.getNowNanos(),
        local.terms().hasRecentLeaderMessage() ? local.terms().getLeader() : Membership.NO_REPLICA,
        leaderRole.isLeading() ? Math.max(1, local.log().getCorrectedLogTimeMillis()) : 0,
        recovery.getVoterState(),
        recovery.getMark(),
        local.log().getLastPosition(),
        local.log().getCommitIndex(),
        recovery.getWitnesses().updateCommitPosition(),
        recovery.getBootstrap().isDurablyPermitted(),
        local.disk().isStalled(),
        candidate.isElectable(),
        isOfferingService() && !router.avoidsLeaderLink(),
        local.slowReplicas().isSlow(context.getSelf()),
        candidate.getCandidacy().leaderDistanceMillis(),
        local.peers().findBestCandidacy(Message.Heartbeat::electable),
        fastElection.getState(),
        local.peers().getAllRoundTripsMicros(),
        local.peers().getAllJittersMillis(),
        local.peers().getStreamsId(),
        local.disk().getSyncMicros(),
        feedHistory.getReportedCoverage(),
        stateComparison.getDigest(),
        createTelemetry(measurements));
  }

  private Telemetry createTelemetry(Measurements measurements) {
    return new Telemetry(
        loadMeter.sampleLoad(),
        leases.holdsTermLease(),
        measurements.requests().countReads(),
        loadMeter.getFailedCount(),
        local.disk().getMinWriteMicros(),
        local.elections().getLeaderLoss(),
        local.elections().getElectionsToReport());
  }

  ReplicaStatus createStatus(int pendingRequestCount) {
    LogView log = local.log();
    SnapshotDescriptor snapshot = snapshotter.getLatestSnapshot();
    int electionQuorum = context.getMembership().getElectionQuorum();
    long highestCommitIndex = findHighestCommitIndex();
    return new ReplicaStatus(
        context.getSelf(),
        getRole(),
        recovery.getVoterState(),
        local.terms().getTerm(),
        local.terms().isLeaderSilentFor(Timeouts.MAX_LEASE_NANOS)
                && !local.terms().hasRecentLeaderMessage()
            ? Membership.NO_REPLICA
            : local.terms().getLeader(),
        leaderRole.getHandoffTarget(),
        router.getProxy(),
        router.isLeaderLinkLossy(),
        stateComparison.isAwaitingConfirmation(),
        isOfferingService()
            && applier.getState().getTerm() == local.terms().getTerm()
            && !feedHistory.isRestoringCopies()
            && (!log.hasOnlyRestoredState() || !recovery.getBootstrap().isPermitted())
            && versions.isStartComplete(),
        local.drain().getPhase(),
        log.getQuorums(),
        electionQuorum,
        log.getLastIndex(),
        log.getCommitIndex(),
        applier.getAppliedIndex(),
        snapshot == null ? 0 : snapshot.position().index(),
        applier.getState().getLostIndexes(),
        applier.getState().findFormerClusterId(),
        reads.getQuorumReaders(),
        leases.holdsTermLease(),
        log.getGrants().getSummary(local.terms().getTerm()),
        applier.getPolicy(),
        tuner.getLatestState(),
        countToleratedFailures(),
        pendingRequestCount,
        context.getNowNanos(),
        latest.getMeasurements(),
        applier.getMemoryUse(),
        local.elections().getElections(),
        versions.listReports(),
        IntStream.range(0, context.getReplicaCount())
            .mapToObj(replica -> createPeerStatus(replica, highestCommitIndex))
            .toList());
  }

  /** An electable peer reaches an election quorum, even if this replica does not. */
  private int countToleratedFailures() {
    PeerView peers = local.peers();
    int neededPeerCount =
        context.getMembership().getElectionQuorum()
            - (recovery.isVoter() && !local.disk().isStalled() ? 1 : 0);
    int count = peers.countPeers(peers::isHealthy) - neededPeerCount;
    return count < 0
            && peers.hasConnectedPeer(
                peer -> peer.electable() && peers.countHealthyPeersOf(peer) >= neededPeerCount)
        ? 0
        : count;
  }

  private boolean isOfferingService() {
    return router.isServing() && !local.drain().isStarted();
  }

  private ReplicaStatus.Role getRole() {
    if (leaderRole.isLeading()) {
      return ReplicaStatus.Role.LEADER;
    }
    if (!recovery.isVoter()) {
      return ReplicaStatus.Role.LEARNER;
    }
    return candidate.isCampaigning() ? ReplicaStatus.Role.CANDIDATE : ReplicaStatus.Role.FOLLOWER;
  }

  /** A replica that is cut from the leader learns of later commits only from its peers. */
  private long findHighestCommitIndex() {
    long highest =
        Math.max(local.log().getCommitIndex(), local.terms().getHighestKnownCommitIndex());
    for (int peer = 0; peer < context.getReplicaCount(); peer++) {
      Message.Heartbeat heartbeat = local.peers().getLastHeartbeat(peer);
      if (heartbeat != null && local.peers().isConnected(peer)) {
        highest = Math.max(highest, heartbeat.commitIndex());
      }
    }
    return highest;
  }

  private ReplicaStatus.PeerStatus createPeerStatus(int replica, long highestCommitIndex) {
    if (replica == context.getSelf()) {
      return new ReplicaStatus.PeerStatus(
          true,
          local.peers().hasFailedLink(replica),
          recovery.isVoter(),
          0,
          0,
          Math.max(0, highestCommitIndex - local.log().getLastIndex()),
          latest.getHeartbeat());
    }
    PeerView peers = local.peers();
    Message.Heartbeat heartbeat = peers.getLastHeartbeat(replica);
    long reportedIndex = heartbeat == null ? 0 : heartbeat.lastPosition().index();
    return new ReplicaStatus.PeerStatus(
        peers.isConnected(replica),
        peers.hasFailedLink(replica),
        heartbeat != null && heartbeat.voterState() == VoterState.VOTER,
        peers.getRoundTripMicros(replica),
        peers.getLastRoundTripMicros(replica),
        Math.max(0, highestCommitIndex - reportedIndex),
        heartbeat);
  }
}
