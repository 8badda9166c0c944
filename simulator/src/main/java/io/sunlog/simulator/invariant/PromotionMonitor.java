package io.sunlog.simulator.invariant;

import io.sunlog.core.model.disk.DiskRequest;
import io.sunlog.core.model.disk.RecoveredState;
import io.sunlog.core.model.log.Epoch;
import io.sunlog.core.model.log.LogEntry;
import io.sunlog.core.model.log.LogPosition;
import io.sunlog.core.model.log.Payload;
import io.sunlog.core.model.message.DiskReport;
import io.sunlog.core.model.message.DurableWatermark;
import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.message.VoterState;
import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.model.support.ReplicaSets;
import io.sunlog.core.state.durable.Metadata;
import io.sunlog.simulator.invariant.InvariantViolation.Kind;
import java.util.Arrays;
import java.util.Objects;

/** Checks that one start of a replica acts as a voter only after a valid promotion. */
final class PromotionMonitor {
  private final DiskMonitor disk;
  private final Membership membership;
  private final Coverage coverage;
  private final RollbackAudit audit;
  private final long startNanos;
  private final int self;
  private final long bootId;
  private final boolean copied;
  private final long[] peerBootIds;
  private DurableWatermark startMark = DurableWatermark.NONE;
  private DurableWatermark reportedMark = DurableWatermark.NONE;

  /** The position of the last submitted reset. Its snapshot is durable before the submission. */
  private LogPosition resetPosition = LogPosition.ORIGIN;

  private final Epoch[] peerEpochs;
  private Epoch epoch;
  private int verifyingPeers;
  private int reliablePeers;
  private int refusingPeers;
  private boolean flagged;
  private boolean rejoinEntrySeen;
  private boolean promotionStarted;
  private boolean voter;

  PromotionMonitor(
      LogMonitor logs, DiskMonitor disk, int self, long bootId, RecoveredState recovered) {
    this.disk = disk;
    this.self = self;
    this.bootId = bootId;
    membership = logs.getMembership();
    coverage = logs.getCoverage();
    audit = logs.getRollbacks();
    startNanos = audit.getNowNanos();
    copied = disk.isCopied();
    epoch = new Metadata(recovered.metadata(), membership.getReplicaCount()).getEpoch();
    peerEpochs = new Epoch[membership.getReplicaCount()];
    Arrays.fill(peerEpochs, Epoch.NONE);
    peerBootIds = new long[membership.getReplicaCount()];
    // Taken from the disk, so that a core which overlooks damage does not also weaken the check.
    flagged = recovered.damage() != null || recovered.metadata() == null;
  }

  boolean isPromotionStarted() {
    return promotionStarted;
  }

  /** A disk without an epoch keeps no marks, as they may be of any history. */
  boolean hasEpoch() {
    return !epoch.isNone();
  }

  boolean isVoter() {
    return voter;
  }

  void observeReceivedMessage(int sender, long senderBootId, Message message) {
    switch (message) {
      case Message.Heartbeat heartbeat -> {
        peerEpochs[sender] = heartbeat.epoch();
        // A replica ignores the heartbeats of an earlier epoch.
        if (heartbeat.epoch().isNone() || heartbeat.epoch().term() >= epoch.term()) {
          peerBootIds[sender] = senderBootId;
        }
      }
      case Message.HeartbeatReply reply when isHandled(sender, senderBootId, reply) ->
          observeReport(sender, reply.disk());
      default -> {}
    }
  }

  /**
   * Returns whether {@code reply} is for this start, and from the known start of a sender in its
   * epoch.
   */
  boolean isHandled(int sender, long senderBootId, Message.HeartbeatReply reply) {
    return reply.requesterBootId() == bootId
        && peerBootIds[sender] == senderBootId
        && (peerEpochs[sender].isNone() || peerEpochs[sender].equals(epoch));
  }

  private void observeReport(int sender, DiskReport report) {
    if (voter) {
      reportedMark = report.knownMark().isAfter(reportedMark) ? report.knownMark() : reportedMark;
    } else if (report.knownMark().isAfter(startMark)) {
      refusingPeers |= ReplicaSets.of(sender);
    } else {
      verifyingPeers |= ReplicaSets.of(sender);
      reliablePeers |= report.reliable() ? ReplicaSets.of(sender) : ReplicaSets.EMPTY;
    }
  }

  void observeSentHeartbeat(Message.Heartbeat heartbeat) {
    epoch = heartbeat.epoch();
    if (voter
        && heartbeat.voterState() == VoterState.VOTER
        && reportedMark.isAfter(heartbeat.mark())) {
      throw new InvariantViolation(
          Kind.LATER_MARK_IGNORED,
          "%s is a voter at %s, although a peer has reported %s"
              .formatted(membership.getId(self), heartbeat.mark(), reportedMark));
    }
    startMark = voter ? startMark : heartbeat.mark();
  }

  void observeAppliedEntry(LogEntry entry) {
    rejoinEntrySeen |= !voter && entry.decodePayload().equals(new Payload.Rejoin(self, bootId));
  }

  void observeRejoinAllEntry(Payload.RejoinAll all) {
    rejoinEntrySeen |= all.bootIds().get(self) == bootId;
  }

  void observeWrite(DiskRequest.Write write) {
    resetPosition = Objects.requireNonNullElse(write.resetTo(), resetPosition);
    if (write.metadata() == null) {
      return;
    }
    Metadata metadata = new Metadata(write.metadata(), membership.getReplicaCount());
    epoch = metadata.getEpoch();
    if (!promotionStarted) {
      observeLearnerMetadata(metadata);
    }
  }

  void observeRevert(PromotionMonitor snapshot) {
    reportedMark = snapshot.reportedMark;
  }

  void observeFlag(String detail) {
    flagged = true;
    voter = false;
    promotionStarted = false;
    disk.observeFlag(detail);
    if (refusingPeers != ReplicaSets.EMPTY) {
      coverage.countState(RareState.OLD_DISK_REFUSED);
    }
  }

  void observeVerification() {
    voter = true;
    coverage.countState(RareState.DISK_VERIFIED);
    disk.observeVerification(startMark);
  }

  void observeRejoin() {
    if (!rejoinEntrySeen) {
      throw new InvariantViolation(
          Kind.INVALID_PROMOTION, membership.getId(self) + " rejoined without a rejoin entry");
    }
    voter = true;
    disk.observeRejoin();
  }

  /** A promotion begins with the write that clears the start mark. */
  private void observeLearnerMetadata(Metadata metadata) {
    DurableWatermark storedMark = metadata.getStartMark();
    if (flagged
        && !metadata.isRejoinRequired()
        && storedMark != null
        && disk.isRepaired(metadata, resetPosition)) {
      // The repaired disk is verified like any other, by the replies from now on.
      flagged = false;
      startMark = storedMark;
      verifyingPeers = ReplicaSets.EMPTY;
      reliablePeers = ReplicaSets.EMPTY;
      refusingPeers = ReplicaSets.EMPTY;
    }
    if (storedMark != null) {
      return;
    }
    promotionStarted = true;
    boolean verified = !flagged && refusingPeers == ReplicaSets.EMPTY && hasEnoughVerifyingPeers();
    if (!rejoinEntrySeen && !verified) {
      throw new InvariantViolation(
          Kind.INVALID_PROMOTION,
          "%s has no rejoin entry; flagged %b, verifying peer set %d, refusing peer set %d"
              .formatted(membership.getId(self), flagged, verifyingPeers, refusingPeers));
    }
  }

  private boolean hasEnoughVerifyingPeers() {
    boolean waited = audit.getNowNanos() - startNanos >= RollbackAudit.MIN_HOLDER_WAIT_NANOS;
    return ReplicaSets.countMembers(verifyingPeers) == membership.getReplicaCount() - 1
        || (!copied
            && ReplicaSets.countMembers(reliablePeers)
                >= membership.getElectionQuorum() - (waited ? 1 : 0));
  }

  void requireVoter(String action) {
    if (!voter) {
      throw new InvariantViolation(
          Kind.LEARNER_COUNTED, "the learner " + membership.getId(self) + " " + action);
    }
  }
}
