package io.sunlog.core;

import io.sunlog.core.consensus.election.FastElection;
import io.sunlog.core.consensus.leader.LeaderRole;
import io.sunlog.core.consensus.lease.LeaseDuration;
import io.sunlog.core.consensus.lease.Leases;
import io.sunlog.core.consensus.replication.Replicator;
import io.sunlog.core.execution.Applier;
import io.sunlog.core.model.clock.ClockSample;
import io.sunlog.core.model.log.IdleLogTime;
import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.message.VoterState;
import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.model.support.Timeouts;
import io.sunlog.core.recovery.CommitGuard;
import io.sunlog.core.recovery.PeerWatermarks;
import io.sunlog.core.recovery.Recovery;
import io.sunlog.core.recovery.RevertDetector;
import io.sunlog.core.state.ElectionHistory;
import io.sunlog.core.state.FailureDetector;
import io.sunlog.core.state.LocalState;
import io.sunlog.core.state.context.ReplicaContext;
import io.sunlog.core.state.durable.ReplicatedLog;
import io.sunlog.core.state.durable.TermState;
import io.sunlog.core.state.peer.PeerTable;
import io.sunlog.core.state.peer.ReportedLogTimes;
import io.sunlog.core.transfer.SnapshotOfferGate;
import io.sunlog.core.tuning.Observation;
import java.util.Objects;

/** Sends this replica's heartbeats, answers those of its peers, and records what they report. */
record HeartbeatExchange(
    ReplicaContext context,
    LocalState local,
    ReplicatedLog log,
    TermState terms,
    PeerTable peers,
    FailureDetector detector,
    ElectionHistory elections,
    Recovery recovery,
    Applier applier,
    PeerWatermarks peerWatermarks,
    RevertDetector revertDetector,
    CommitGuard commitGuard,
    SnapshotOfferGate offerGate,
    FastElection fastElection,
    LeaderRole leaderRole,
    Leases leases,
    Reporter reporter,
    ReplicaContext.Stopwatch sinceHeartbeat) {

  void advanceTime() {
    elections.advanceTime(leaderRole.isHandoffInProgress());
    if (sinceHeartbeat.hasElapsed(Timeouts.HEARTBEAT_INTERVAL_NANOS)) {
      sendHeartbeat();
    }
  }

  /**
   * Announces an epoch, a promotion, a takeover, a suspicion or a fast ballot without waiting for
   * the interval.
   */
  void announceElectionChange() {
    Message.Heartbeat lastHeartbeat = reporter.latest().getHeartbeat();
    if (lastHeartbeat != null
        && (fastElection.hasChangedSince(lastHeartbeat)
            || (leaderRole.isLeading() && lastHeartbeat.leaderLogTimeMillis() == 0)
            || isPromotionAwaited(lastHeartbeat)
            || !lastHeartbeat.epoch().equals(local.metadata().getEpoch()))) {
      sendHeartbeat();
    }
  }

  /** Returns whether {@code last} omits a promotion, and this start has had no leader. */
  private boolean isPromotionAwaited(Message.Heartbeat last) {
    return recovery.isVoter()
        && last.voterState() != VoterState.VOTER
        && terms.getLeaderMessageCount() == 0;
  }

  void handleHeartbeat(int sender, long senderBootId, Message.Heartbeat heartbeat) {
    if (!recovery.admitHeartbeat(sender, heartbeat)
        || !revertDetector.admitHeartbeat(sender, heartbeat)) {
      return;
    }

    boolean newStart = peers.getBootId(sender) != senderBootId;
    peerWatermarks.recordHeartbeat(sender, senderBootId, heartbeat);
    if (peerWatermarks.acceptsMessage(sender, heartbeat)) {
      detector.recordHeartbeat(sender, senderBootId, heartbeat);
      peers.recordHeartbeat(sender, senderBootId, heartbeat);
      recovery.recordHeartbeat(sender);
      if (recovery.getEpochGuard().sharesHistoryWith(sender)) {
        if (heartbeat.election().fastTerm()) {
          terms.observeFastTerm(heartbeat.term());
        }
        terms.observeTerm(heartbeat.term());
        recovery.getWitnesses().recordReportedCommit(heartbeat.commitPosition());
        elections.recordHeartbeat(sender, heartbeat);
        synchronizeLogTime(sender, senderBootId, heartbeat);
      }
    }

    if (newStart) {
      leaderRole.recordNewStart(sender);
      // The peer accepts the reply only after a heartbeat.
      context.sendMessage(sender, reporter.createHeartbeat());
    }
    revertDetector.recordHeartbeat(sender, senderBootId, heartbeat);
    context.sendMessage(
        sender,
        new Message.HeartbeatReply(
            senderBootId,
            heartbeat.sentNanos(),
            context.getNowNanos(),
            log.getLogTimeMillis(),
            context.getLimits().heapBytes(),
            context.getLimits().volumeBytes(),
            reporter.versions().createOwnReport(),
            peerWatermarks.createReport(sender, heartbeat),
            terms.getTerm(),
            Math.clamp(terms.getLeaderSilenceNanos(), 0, Timeouts.MAX_LEASE_NANOS),
            leases.getVoteLeaseNanos(),
            terms.getLeaseNanos(),
            leaderRole.renewGrants(),
            computeUnreachableLogTime(heartbeat),
            context.getWallTimeMillis()));
    if (heartbeat.leaderLogTimeMillis() != 0
        && peers.getVersions(sender).supported().protocol()
            >= Message.RelayedReport.FIRST_PROTOCOL) {
      relayReports(sender, senderBootId, heartbeat);
    }
  }

  /** Gives {@code leader} the wall clocks and the demand of the peers that it does not reach. */
  private void relayReports(int leader, long leaderBootId, Message.Heartbeat heartbeat) {
    for (int peer = 0; peer < context.getReplicaCount(); peer++) {
      Message.Heartbeat report = peers.getLastHeartbeat(peer);
      if (heartbeat.roundTripMicros()[peer] == Observation.UNREACHABLE
          && report != null
          && peers.isConnected(peer)) {
        context.sendMessage(
            leader,
            new Message.RelayedReport(
                leaderBootId,
                heartbeat.sentNanos() - 1000L * peers.getRoundTripMicros(peer),
                peer,
                peers.getBootId(peer),
                context
                    .getMedianWallClock()
                    .readLowerBound(peer, context.getWallTimeMillis(), context.getTime()),
                report.telemetry().load()));
      }
    }
  }

  void handleRelayedReport(Message.RelayedReport report) {
    if (report.requesterBootId() == context.getBootId()) {
      recordWallTime(report.replica(), report.wallTimeMillis(), report.sentNanos());
      reporter.tuner().receiveRelayedReport(report);
    }
  }

  private void recordWallTime(int peer, long wallTimeMillis, long sentNanos) {
    context
        .getMedianWallClock()
        .recordReply(
            peer, wallTimeMillis, sentNanos, context.getWallTimeMillis(), context.getTime());
  }

  /** Only a leader has a bound for every replica, from the commit of its first entry on. */
  private long computeUnreachableLogTime(Message.Heartbeat heartbeat) {
    return leaderRole.isLeading()
        ? peers.getLogTimes().computeUnreachableBound(heartbeat.roundTripMicros())
        : 0;
  }

  void handleReply(int sender, long senderBootId, Message.HeartbeatReply reply) {
    if (reply.requesterBootId() == context.getBootId()) {
      peers.recordReply(sender, reply);
      ClockSample sample = new ClockSample(senderBootId, reply.replierNanos(), reply.sentNanos());
      context.getLogClock().recordReply(sender, sample, context.getNowNanos());
      recordWallTime(sender, reply.wallTimeMillis(), reply.sentNanos());
      if (!recovery.getEpochGuard().sharesHistoryWith(sender)) {
        return;
      }
      reporter.versions().handleReport(sender, reply.versions());
      forwardLeaderLogTime(sender, reply);

      peers.observeOwnLog(log.getLastIndex(), log.getCommitIndex(), log.getLogTimeMillis());
      revertDetector.recordReply(sender, reply);
      validateOwnState(sender, reply);
      offerGate.recordTermEnd(sender, reply.disk().termEnd());
      if (revertDetector.isConfirmed(sender)) {
        leases.handleReply(sender, reply);
        recovery
            .getWitnesses()
            .recordWitness(sender, reply.sentNanos(), reply.disk().durablePosition());
      }
      Replicator replicator = leaderRole.getReplicator();
      if (replicator != null) {
        replicator.recordHeartbeatReply(sender, reply.sentNanos());
      }
    }
  }

  private void synchronizeLogTime(int sender, long senderBootId, Message.Heartbeat heartbeat) {
    if (heartbeat.leaderLogTimeMillis() != 0
        && heartbeat.term() == terms.getTerm()
        && !leaderRole.isLeading()) {
      log.recordLeaderLogTime(heartbeat.leaderLogTimeMillis());
      log.recordLeaderTimeAt(heartbeat.lastPosition(), heartbeat.leaderLogTimeMillis());
    }
    long peerMillis = peers.recordLastPosition(sender, senderBootId, heartbeat.lastPosition());
    boolean fromLeader = sender == terms.getLeader();
    if (peerMillis != ReportedLogTimes.UNKNOWN
        && heartbeat.lastPosition().equals(log.getLastPosition())
        && (fromLeader || !terms.hasRecentLeaderMessage())) {
      // A follower's clock may be fast, so its time counts only as far as f + 1 peers report it.
      log.adoptLogTime(
          fromLeader ? peerMillis : peers.getLogTimes().findSharedLogTime(log.getLastPosition()),
          fromLeader);
    }
  }

  /** On an idle log, a restarted {@code peer} without a leader has no other source of log time. */
  private void forwardLeaderLogTime(int peer, Message.HeartbeatReply reply) {
    Message.Heartbeat heartbeat = peers.getLastHeartbeat(peer);
    IdleLogTime time = log.findLeaderTime();
    if (time != null
        && heartbeat != null
        && heartbeat.leader() == Membership.NO_REPLICA
        && heartbeat.lastPosition().equals(time.lastPosition())
        && reply.versions().supported().protocol() >= Message.LeaderLogTime.FIRST_PROTOCOL) {
      context.sendMessage(
          peer, new Message.LeaderLogTime(time.lastPosition(), time.logTimeMillis()));
    }
  }

  void handleLeaderLogTime(int sender, Message.LeaderLogTime time) {
    if (recovery.getEpochGuard().sharesHistoryWith(sender)
        && time.lastPosition().equals(log.getLastPosition())) {
      log.recordLeaderTimeAt(time.lastPosition(), time.logTimeMillis());
      log.adoptLogTime(time.logTimeMillis(), false);
    }
  }

  private void sendHeartbeat() {
    sinceHeartbeat.restart();
    terms.setLeaseNanos(computeLeaseNanos());
    Message.Heartbeat heartbeat = reporter.createHeartbeat();
    context.multicastMessage(context.getPeerSet(), heartbeat);
    if (leaderRole.isLeading()) {
      log.recordLeaderTimeAt(log.getLastPosition(), log.getConfirmedLogTimeMillis());
    }
    recovery.getWitnesses().recordSentHeartbeat(heartbeat);
    peers.compareLinkReports(terms.getLeader());
    peers.recordOwnLoad(heartbeat.telemetry().load());
    leases.recordHeartbeat(leaderRole.renewGrants());
  }

  /**
   * Replicas need not agree on the setting, as a lease rests only on the promises that were sent.
   */
  private long computeLeaseNanos() {
    return applier.getPolicy().leasesEnabled()
        ? LeaseDuration.computeNanos(context, peers, leaderRole.isLeading())
        : 0;
  }

  private void validateOwnState(int peer, Message.HeartbeatReply reply) {
    boolean wasVoter = recovery.isVoter();
    recovery.handleReply(
        peer, reply, Objects.requireNonNull(reporter.latest().getHeartbeat()).sentNanos());
    commitGuard.handleReply(peer, reply);
    if (wasVoter && !recovery.isVoter()) {
      leaderRole.stepDownAsLearner();
    }
  }
}
