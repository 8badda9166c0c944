package io.sunlog.core.recovery;

import io.sunlog.core.execution.Applier;
import io.sunlog.core.model.disk.DiskEvent;
import io.sunlog.core.model.disk.DiskRequest;
import io.sunlog.core.model.log.LogEntry;
import io.sunlog.core.model.log.Payload;
import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.support.Digests;
import io.sunlog.core.state.LocalState;
import io.sunlog.core.state.context.ProtocolEvent;
import io.sunlog.core.state.context.ReplicaContext;
import io.sunlog.core.state.durable.LogView;
import java.util.function.LongPredicate;

/**
 * Keeps the state from an anonymous epoch out of use until a majority of the replicas has the same.
 *
 * <p>A replica of such an epoch can have applied other entries than its peers, however long ago,
 * which {@link LogComparison} cannot see. So each one stops before the log's first {@link
 * Payload.StateCheck}, and reports the digest of its state there in its heartbeats. See
 * journal/comparing-anonymous-logs.md.
 */
public final class StateComparison {
  private final ReplicaContext context;
  private final LocalState local;
  private final Applier applier;

  /** No unapplied entry through this index is a state check. */
  private long scannedIndex;

  private boolean digestRequested;
  private long ownDigest = Digests.NONE;
  private boolean conflictReported;

  public StateComparison(ReplicaContext context, LocalState local, Applier applier) {
    this.context = context;
    this.local = local;
    this.applier = applier;
    flush();
  }

  /** Returns the digest at the first state check, or {@link Digests#NONE} before it. */
  public long getDigest() {
    long confirmedDigest = applier.getState().getConfirmedDigest();
    return confirmedDigest == Digests.NONE ? ownDigest : confirmedDigest;
  }

  public void completeDigest(DiskEvent.SnapshotDigested event) {
    ownDigest = event.digest();
  }

  /**
   * Limits the applier. Call it before that takes newly committed entries.
   *
   * @throws IllegalStateException if a majority of the replicas has another state
   */
  public void flush() {
    if (isPending() && ownDigest != Digests.NONE) {
      compareDigests();
    }
    if (!isPending()) {
      applier.setUnconfirmedLimit(Long.MAX_VALUE);
      return;
    }
    boolean checkFound = scanCommittedEntries();
    applier.setUnconfirmedLimit(scannedIndex);
    if (checkFound && applier.getAppliedIndex() == scannedIndex && !digestRequested) {
      digestRequested = true;
      applier.captureComparableState(
          snapshot -> context.submitDiskRequest(new DiskRequest.DigestSnapshot(snapshot)));
    }
  }

  private boolean isPending() {
    return local.metadata().getEpoch().hasAnonymousOrigin()
        && applier.getState().getConfirmedDigest() == Digests.NONE;
  }

  /** Returns whether a committed state check follows {@link #scannedIndex}. */
  private boolean scanCommittedEntries() {
    LogView log = local.log();
    scannedIndex = Math.max(scannedIndex, applier.getQueuedPosition().index());
    while (scannedIndex < log.getCommitIndex()) {
      LogEntry entry = log.getEntry(scannedIndex + 1);
      if (!entry.hasCommands() && entry.decodePayload() instanceof Payload.StateCheck) {
        return true;
      }
      scannedIndex = entry.getLastIndex();
    }
    return false;
  }

  private void compareDigests() {
    int majority = context.getReplicaCount() / 2 + 1;
    if (1 + countPeers(digest -> digest == ownDigest) >= majority) {
      applier.getState().confirmDigest(ownDigest);
      return;
    }
    int maxGroupSize = 0;
    for (int peer = 0; peer < context.getReplicaCount(); peer++) {
      long peerDigest = getPeerDigest(peer);
      if (peerDigest != Digests.NONE && peerDigest != ownDigest) {
        maxGroupSize = Math.max(maxGroupSize, countPeers(digest -> digest == peerDigest));
      }
    }
    if (maxGroupSize >= majority) {
      throw new IllegalStateException(
          ("this replica is fenced: its state at index %d differs from that of %d peers, as it"
                  + " applied other entries under an earlier release. This directory keeps its"
                  + " data. To join the peers, move it away and start the replica on an empty one")
              .formatted(scannedIndex, maxGroupSize));
    }
    if (maxGroupSize > 0 && !conflictReported) {
      conflictReported = true;
      context.reportEvent(
          ProtocolEvent.UNRELATED_EPOCH_DETECTED,
          ("the state at index %d has digest %016x, and a peer's has another. If this replica keeps"
                  + " waiting, start all replicas, or empty the directories of one digest")
              .formatted(scannedIndex, ownDigest));
    }
  }

  private int countPeers(LongPredicate condition) {
    return local.peers().countPeers(peer -> condition.test(getPeerDigest(peer)));
  }

  private long getPeerDigest(int peer) {
    Message.Heartbeat heartbeat = local.peers().getLastHeartbeat(peer);
    return heartbeat == null ? Digests.NONE : heartbeat.stateDigest();
  }
}
