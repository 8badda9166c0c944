package io.sunlog.core;

import io.sunlog.core.consensus.election.FastElection;
import io.sunlog.core.consensus.leader.LeaderRole;
import io.sunlog.core.consensus.lease.LeaseDuration;
import io.sunlog.core.consensus.lease.Leases;
import io.sunlog.core.consensus.replication.Replicator;
import io.sunlog.core.execution.Applier;
import io.sunlog.core.model.clock.ClockSample;
import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.support.Timeouts;
import io.sunlog.core.recovery.CommitGuard;
import io.sunlog.core.recovery.PeerWatermarks;
import io.sunlog.core.recovery.Recovery;
import io.sunlog.core.recovery.RevertDetector;
import io.sunlog.core.state.LocalState;
import io.sunlog.core.state.context.ReplicaContext;
import io.sunlog.core.state.durable.ReplicatedLog;
import io.sunlog.core.state.durable.TermState;
import io.sunlog.core.state.peer.ReportedLogTimes;
import io.sunlog.core.transfer.SnapshotOfferGate;
import java.util.Objects;

/** Sends this replica's heartbeats, answers those of its peers, and acts on the replies. */
record HeartbeatExchange(
    ReplicaContext context,
    LocalState local,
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
    local.elections().advanceTime(leaderRole.isHandoffInProgress());
    if (sinceHeartbeat.hasElapsed(Timeouts.HEARTBEAT_INTERVAL_NANOS)) {
      sendHeartbeat();
    }
  }

  /**
   * Announces an epoch, a takeover, a suspicion or a fast ballot without waiting for the interval.
   */
  void announceElectionChange() {
    Message.Heartbeat lastHeartbeat = reporter.latest().getHeartbeat();
    if (lastHeartbeat != null
        && (fastElection.hasChangedSince(lastHeartbeat)
            || (leaderRole.isLeading() && lastHeartbeat.leaderLogTimeMillis() == 0)
            || !lastHeartbeat.epoch().equals(local.metadata().getEpoch()))) {
      sendHeartbeat();
    }
  }

  void handleHeartbeat(int sender, long senderBootId, Message.Heartbeat heartbeat) {
    if (!recovery.admitHeartbeat(sender, heartbeat)
        || !revertDetector.admitHeartbeat(sender, heartbeat)) {
      return;
    }
    TermState terms = local.terms();
    boolean newStart = local.peers().getBootId(sender) != senderBootId;
    peerWatermarks.recordHeartbeat(sender, senderBootId, heartbeat);
    if (peerWatermarks.acceptsMessage(sender, heartbeat)) {
      local.detector().recordHeartbeat(sender, senderBootId, heartbeat);
      local.peers().recordHeartbeat(sender, senderBootId, heartbeat);
      recovery.recordHeartbeat(sender);
      if (recovery.getEpochGuard().sharesHistoryWith(sender)) {
        if (heartbeat.election().fastTerm()) {
          terms.observeFastTerm(heartbeat.term());
        }
        terms.observeTerm(heartbeat.term());
        local.metadata().raiseWitnessedCommit(heartbeat.commitPosition());
        local.elections().recordHeartbeat(sender, heartbeat);
        synchronizeLogTime(sender, senderBootId, heartbeat);
      }
    }

    if (newStart && sender == terms.getLeader()) {
      // Leadership ends with the process, so this replica must not report that it serves.
      terms.forgetLeader();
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
            local.log().getLogTimeMillis(),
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
  }

  /** Only a leader has a bound for every replica, from the commit of its first entry on. */
  private long computeUnreachableLogTime(Message.Heartbeat heartbeat) {
    return leaderRole.isLeading()
        ? local.peers().getLogTimes().computeUnreachableBound(heartbeat.roundTripMicros())
        : 0;
  }

  void handleReply(int sender, long senderBootId, Message.HeartbeatReply reply) {
    if (reply.requesterBootId() == context.getBootId()) {
      local.peers().recordReply(sender, reply);
      ClockSample sample = new ClockSample(senderBootId, reply.replierNanos(), reply.sentNanos());
      context.getLogClock().recordReply(sender, sample, context.getNowNanos());
      context
          .getMedianWallClock()
          .recordReply(sender, reply.wallTimeMillis(), reply.sentNanos(), context.getTime());
      if (!recovery.getEpochGuard().sharesHistoryWith(sender)) {
        return;
      }
      reporter.versions().handleReport(sender, reply.versions());
      ReplicatedLog log = local.log();
      local
          .peers()
          .getLogTimes()
          .observeLog(log.getLastIndex(), log.getCommitIndex(), log.getLogTimeMillis());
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
        && heartbeat.term() == local.terms().getTerm()
        && !leaderRole.isLeading()) {
      local.log().recordLeaderLogTime(heartbeat.leaderLogTimeMillis());
    }
    long peerMillis =
        local
            .peers()
            .getLogTimes()
            .getReported()
            .recordHeartbeat(sender, senderBootId, heartbeat.lastPosition());
    boolean fromLeader = sender == local.terms().getLeader();
    if (peerMillis != ReportedLogTimes.UNKNOWN
        && heartbeat.lastPosition().equals(local.log().getLastPosition())
        && (fromLeader || !local.terms().hasRecentLeaderMessage())) {
      local.log().adoptLogTime(peerMillis, fromLeader);
    }
  }

  private void sendHeartbeat() {
    sinceHeartbeat.restart();
    local.terms().setLeaseNanos(computeLeaseNanos());
    Message.Heartbeat heartbeat = reporter.createHeartbeat();
    context.multicastMessage(context.getPeerSet(), heartbeat);
    recovery.getWitnesses().recordSentHeartbeat(heartbeat);
    local.peers().getRequestRates().recordLoad(context.getSelf(), heartbeat.load());
    leases.recordHeartbeat(leaderRole.renewGrants());
  }

  /**
   * Replicas need not agree on the setting, as a lease rests only on the promises that were sent.
   */
  private long computeLeaseNanos() {
    return applier.getPolicy().leasesEnabled()
        ? LeaseDuration.computeNanos(context, local.peers(), leaderRole.isLeading())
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
