package io.sunlog.core.recovery;

import io.sunlog.core.model.disk.LostState;
import io.sunlog.core.model.disk.RecoveredState;
import io.sunlog.core.model.log.LogPosition;
import io.sunlog.core.model.message.DiskReport;
import io.sunlog.core.model.message.DurableWatermark;
import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.support.Timeouts;
import io.sunlog.core.state.LocalState;
import io.sunlog.core.state.context.ReplicaContext;
import io.sunlog.core.state.durable.Metadata;
import io.sunlog.core.state.durable.MetadataView;
import io.sunlog.core.state.peer.PeerView;
import io.sunlog.core.tuning.Observation;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Repairs a rolled-back disk without a leader, whose election may need its vote.
 *
 * <p>The lost state is only a lower bound: nothing shows whether the directory has since run
 * without updating this mark. So safety rests on {@code e} reliable peers, which include another
 * holder of each commit. docs/protocol.md#repairing-a-rollback has the argument.
 */
final class RollbackRepair {
  /** A starting peer reports its disk as reliable until another peer's reply flags it. */
  private static final long MIN_PEER_CONTACT_NANOS = 2000 * Timeouts.MILLISECOND;

  /** The last report of one start of a peer, and the time of that start's first. */
  private record PeerReport(long bootId, long firstReplyNanos, DiskReport disk) {}

  private final ReplicaContext context;
  private final LocalState local;
  private final MetadataView lostMetadata;
  private final LogPosition lostPosition;
  private final @Nullable PeerReport[] reports;

  private RollbackRepair(ReplicaContext context, LocalState local, LostState lost) {
    this.context = context;
    this.local = local;
    lostMetadata = new Metadata(lost.metadata(), context.getReplicaCount());
    lostPosition = lost.lastPosition();
    reports = new PeerReport[context.getReplicaCount()];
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

  private static boolean isReliable(MetadataView metadata) {
    return !metadata.isRejoinRequired() && !metadata.isCopied();
  }

  /** Returns false if a rejoin or an election by all replicas lies between the two states. */
  boolean isApplicable() {
    MetadataView metadata = local.metadata();
    return metadata.getEpoch().equals(lostMetadata.getEpoch())
        && metadata.getUnanimousVoteTerm() == lostMetadata.getUnanimousVoteTerm()
        && local.disk().getDurableMark().rejoin().equals(getLostMark().rejoin());
  }

  void recordReport(int peer, DiskReport report) {
    PeerReport earlier = reports[peer];
    long bootId = local.peers().getBootId(peer);
    long firstReplyNanos =
        earlier != null && earlier.bootId() == bootId
            ? earlier.firstReplyNanos()
            : context.getNowNanos();
    reports[peer] = new PeerReport(bootId, firstReplyNanos, report);
  }

  boolean isComplete() {
    LogPosition durable = local.log().getPosition(local.disk().getDurableIndex());
    PeerView peers = local.peers();
    return isApplicable()
        && local.terms().isLeaderSilentFor(Timeouts.MAX_LEASE_NANOS)
        && !lostPosition.isAfter(durable)
        && peers.countPeers(peer -> confirmsLog(peer, durable))
            >= context.getMembership().getElectionQuorum()
        && peers.countPeers(peer -> isReplying(peer) && isAhead(peer, durable)) == 0;
  }

  MetadataView getLostMetadata() {
    return lostMetadata;
  }

  /** Returns the mark with which the peers verify the repaired disk. */
  DurableWatermark getLostMark() {
    return Objects.requireNonNullElse(
        lostMetadata.getStartMark(), lostMetadata.getMark(lostPosition));
  }

  /**
   * Returns whether a log that ends at {@code position} has every commit that {@code peer} held.
   */
  private boolean confirmsLog(int peer, LogPosition position) {
    PeerReport report = reports[peer];
    return report != null
        && isReplying(peer)
        && report.disk().reliable()
        && context.getNowNanos() - report.firstReplyNanos() >= MIN_PEER_CONTACT_NANOS
        && !report.disk().lastPosition().isAfter(position);
  }

  private boolean isReplying(int peer) {
    return local.peers().getRoundTripMicros(peer) != Observation.UNREACHABLE;
  }

  private boolean isAhead(int peer, LogPosition position) {
    Message.Heartbeat heartbeat = local.peers().getLastHeartbeat(peer);
    return heartbeat == null || heartbeat.lastPosition().isAfter(position);
  }
}
