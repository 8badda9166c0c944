package io.sunlog.core.recovery;

import io.sunlog.core.model.log.LogPosition;
import io.sunlog.core.model.message.DiskReport;
import io.sunlog.core.model.support.ReplicaSets;
import io.sunlog.core.model.support.Timeouts;
import io.sunlog.core.state.LocalState;
import io.sunlog.core.state.context.ReplicaContext;
import io.sunlog.core.state.durable.Metadata;
import java.util.Arrays;

/**
 * Counts the peers that know no later mark of this disk, and keeps the required position: the most
 * up-to-date position that they report. A rollback can have lost any entry up to there.
 */
final class DiskVerification {
  /** How long after its start a replica waits for the holders of the entries that it may lack. */
  static final long HOLDER_TIMEOUT_NANOS = 4000 * Timeouts.MILLISECOND;

  private final ReplicaContext context;
  private final LocalState local;
  private final Metadata metadata;
  private final VerificationClock clock;

  /** Whether the wait for holders ends only while {@code e} peers with reliable disks reply. */
  private final boolean strict;

  /** For each peer, the time of its last reply or transfer progress on {@link #clock}. */
  private final long[] replyNanos;

  /** After a pause of this process, a peer's replies may still wait behind other input. */
  private final ReplicaContext.MinimumWait[] replyWaits;

  private final LogPosition[] peerPositions;
  private int repliedPeers = ReplicaSets.EMPTY;
  private int reliablePeers = ReplicaSets.EMPTY;

  /** The peers whose entries have been reported to arrive at other peers. */
  private int reportedSenders = ReplicaSets.EMPTY;

  DiskVerification(ReplicaContext context, LocalState local, Metadata metadata) {
    this.context = context;
    this.local = local;
    this.metadata = metadata;
    strict = context.isStrictRestart();
    clock = new VerificationClock(context);
    replyNanos = new long[context.getReplicaCount()];
    replyWaits = new ReplicaContext.MinimumWait[context.getReplicaCount()];
    Arrays.setAll(replyWaits, _ -> context.startMinimumWait(0));
    peerPositions = new LogPosition[context.getReplicaCount()];
    Arrays.fill(peerPositions, LogPosition.ORIGIN);
  }

  /**
   * Records {@code report}, and returns whether it binds this replica. Once it is {@code promoted},
   * only a peer's first report does.
   */
  boolean recordReport(int peer, DiskReport report, boolean promoted) {
    LogPosition position = report.lastPosition();
    peerPositions[peer] = position;
    recordContact(peer);
    boolean first = !ReplicaSets.contains(repliedPeers, peer);
    if (promoted && !first) {
      return false;
    }
    repliedPeers |= ReplicaSets.of(peer);
    if (report.reliable()) {
      reliablePeers |= ReplicaSets.of(peer);
    }
    // The peer's heartbeat precedes its reply, and can name a commit whose holders are absent.
    LogPosition commit = metadata.getWitnessedCommit();
    LogPosition required = commit.isAfter(position) ? commit : position;
    if (required.isAfter(local.log().getLastPosition())) {
      metadata.raiseRequiredPosition(required);
    }
    return true;
  }

  int countRepliedPeers() {
    return ReplicaSets.countMembers(repliedPeers);
  }

  /**
   * Any {@code e} peers include another holder of each committed entry, and {@code e - 1} may
   * include none. A copy needs all, as an absent leader may still count its lost acknowledgements.
   */
  boolean isSufficient() {
    if (areAllPeersReplying()) {
      return true;
    }
    int requiredCount =
        context.getMembership().getElectionQuorum() - (!strict && hasHolderWaitEnded() ? 1 : 0);
    return !metadata.isCopied()
        && clock.getElapsedNanos() >= Timeouts.CONNECT_TIMEOUT_NANOS
        && ReplicaSets.countMembers(reliablePeers) >= requiredCount;
  }

  /**
   * A log below the required position is accepted only once no peer with a better one replies. A
   * copy needs the replies of all peers for that.
   */
  boolean mayElectLog(LogPosition lastPosition) {
    if (!metadata.getRequiredPosition().isAfter(lastPosition)) {
      // A lost entry can reach a peer after that peer's binding reports.
      return local.terms().getLeaderMessageCount() > 0 || !hasReplyingPeerAfter(lastPosition);
    }
    return hasHolderWaitEnded()
        && !hasReplyingPeerAfter(lastPosition)
        && (!metadata.isCopied() || isMostUpToDateOfAll(lastPosition));
  }

  /** Ends the restrictions of a promoted replica once its durable log has the required position. */
  void completeCatchUpIfDurable() {
    LogPosition required = metadata.getRequiredPosition();
    if ((metadata.isCopied() || required.isAfter(LogPosition.ORIGIN))
        && !required.isAfter(local.log().getPosition(local.disk().getDurableIndex()))) {
      metadata.recordCatchUp();
    }
  }

  /** A rejoin entry follows everything that the disk can have lost, so no report binds after it. */
  void recordRejoin() {
    repliedPeers = context.getPeerSet();
    metadata.recordCatchUp();
  }

  /** A heartbeat that precedes the first reply of {@code peer} can be older than this start. */
  void recordHeartbeat(int peer) {
    if (ReplicaSets.contains(repliedPeers, peer)) {
      clock.recordLastHeartbeat(local.peers(), peer);
    }
  }

  void recordContact(int peer) {
    replyNanos[peer] = clock.getElapsedNanos();
    replyWaits[peer].restart(Timeouts.CONTACT_TIMEOUT_NANOS);
  }

  /** The replies of the set {@code senders} may be queued behind their entries for other peers. */
  void recordReportedTransfers(int senders) {
    for (int peer = 0; peer < peerPositions.length; peer++) {
      if (ReplicaSets.contains(senders & context.getPeerSet(), peer)) {
        reportedSenders |= ReplicaSets.of(peer);
        recordContact(peer);
      }
    }
  }

  private boolean hasReplyingPeerAfter(LogPosition position) {
    return local.peers().countPeers(peer -> mayBeAfter(peer, position) && isReplying(peer)) > 0;
  }

  private boolean mayBeAfter(int peer, LogPosition position) {
    return peerPositions[peer].isAfter(position)
        || ReplicaSets.contains(reportedSenders & ~repliedPeers, peer);
  }

  private boolean isReplying(int peer) {
    return clock.getElapsedNanos() - replyNanos[peer] < Timeouts.FAILURE_TIMEOUT_NANOS
        || !replyWaits[peer].hasEnded();
  }

  private boolean hasHolderWaitEnded() {
    int reliableCount =
        local.peers().countPeers(peer -> local.peers().hasReliableDisk(peer) && isReplying(peer));
    return clock.getElapsedNanos() >= HOLDER_TIMEOUT_NANOS
        && (!strict || reliableCount >= context.getMembership().getElectionQuorum());
  }

  private boolean areAllPeersReplying() {
    return repliedPeers == context.getPeerSet() && local.peers().areAllConnected();
  }

  private boolean isMostUpToDateOfAll(LogPosition position) {
    return areAllPeersReplying()
        && Arrays.stream(peerPositions).noneMatch(other -> other.isAfter(position));
  }
}
