package io.sunlog.core.recovery;

import io.sunlog.core.context.ReplicaContext;
import io.sunlog.core.disk.LostState;
import io.sunlog.core.disk.RecoveredState;
import io.sunlog.core.host.LocalState;
import io.sunlog.core.log.LogPosition;
import io.sunlog.core.message.DiskMark;
import io.sunlog.core.message.Message;
import io.sunlog.core.peer.PeerTable;
import io.sunlog.core.state.Metadata;
import io.sunlog.core.support.Timeouts;
import io.sunlog.core.tuning.Observation;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Repairs a rolled-back disk without a leader, whose election may need its vote. With the lost term
 * and a log that is as up to date as the lost one, the disk keeps every promise that it has made.
 */
final class RollbackRepair {
  private final ReplicaContext context;
  private final LocalState local;
  private final Metadata lostMetadata;
  private final LogPosition lostPosition;

  private RollbackRepair(ReplicaContext context, LocalState local, LostState lost) {
    this.context = context;
    this.local = local;
    lostMetadata = new Metadata(lost.metadata(), context.getReplicaCount());
    lostPosition = lost.lastPosition();
  }

  /** Returns null unless the rollback is the only defect. Call it before the disk is flagged. */
  static @Nullable RollbackRepair createIfPossible(
      ReplicaContext context, LocalState local, RecoveredState recovered) {
    LostState lost = recovered.lostState();
    if (lost == null || recovered.copyEvidence() != null) {
      return null;
    }
    RollbackRepair repair = new RollbackRepair(context, local, lost);
    return isReliable(local.metadata()) && isReliable(repair.lostMetadata) ? repair : null;
  }

  private static boolean isReliable(Metadata metadata) {
    return !metadata.isFlagged() && !metadata.isCopied();
  }

  /** Returns false if a rejoin or an election by all replicas lies between the two states. */
  boolean isApplicable() {
    Metadata metadata = local.metadata();
    return metadata.getGeneration() == lostMetadata.getGeneration()
        && metadata.getUnanimousVoteTerm() == lostMetadata.getUnanimousVoteTerm()
        && local.disk().getDurableMark().rejoin().equals(getLostMark().rejoin());
  }

  /**
   * The lost state is too old if the directory has since run without this mark. So the log must
   * also be as up to date as those of {@code e} peers, which include a holder of each commit.
   */
  boolean isComplete() {
    LogPosition durable = local.log().getPosition(local.disk().getDurableIndex());
    PeerTable peers = local.peers();
    return isApplicable()
        && local.terms().isLeaderSilentFor(Timeouts.MAX_LEASE_NANOS)
        && !lostPosition.isAfter(durable)
        && peers.countPeers(this::isReplying) >= context.getMembership().getElectionQuorum()
        && peers.countPeers(peer -> isReplying(peer) && isAhead(peer, durable)) == 0;
  }

  /** Restores the lost metadata, and returns the mark with which the peers verify the disk. */
  DiskMark restoreMetadata() {
    Metadata metadata = local.metadata();
    local.terms().observeTerm(lostMetadata.getTerm());
    metadata.raiseRequiredPosition(lostMetadata.getRequiredPosition());
    for (int peer = 0; peer < context.getReplicaCount(); peer++) {
      metadata.raisePeerMark(peer, lostMetadata.getPeerMark(peer));
    }
    metadata.recordRejoin(getLostMark().rejoin());
    return getLostMark();
  }

  private DiskMark getLostMark() {
    return Objects.requireNonNullElse(
        lostMetadata.getStartMark(), lostMetadata.getMark(lostPosition));
  }

  private boolean isReplying(int peer) {
    return local.peers().getRoundTripMicros(peer) != Observation.UNREACHABLE;
  }

  private boolean isAhead(int peer, LogPosition position) {
    Message.Heartbeat heartbeat = local.peers().getLastHeartbeat(peer);
    return heartbeat == null || heartbeat.lastPosition().isAfter(position);
  }
}
