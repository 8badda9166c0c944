package io.sunlog.core.recovery;

import io.sunlog.core.execution.Applier;
import io.sunlog.core.model.disk.DiskEvent;
import io.sunlog.core.model.disk.DiskRequest;
import io.sunlog.core.model.log.LogEntry;
import io.sunlog.core.model.log.LogPosition;
import io.sunlog.core.model.log.OriginalLog;
import io.sunlog.core.model.log.Payload;
import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.support.Digests;
import io.sunlog.core.model.support.Timeouts;
import io.sunlog.core.state.LocalState;
import io.sunlog.core.state.context.ProtocolEvent;
import io.sunlog.core.state.context.ReplicaContext;
import io.sunlog.core.state.durable.LogListener;
import io.sunlog.core.state.durable.LogView;
import io.sunlog.core.state.durable.Metadata;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the state from an anonymous epoch out of use until a majority of the replicas has the same.
 *
 * <p>A replica of such an epoch can have applied other entries than its peers, however long ago,
 * which {@link LogComparison} cannot see. So each one stops before the log's first {@link
 * Payload.StateCheck}, and reports the digest of its state there in its heartbeats. A state that
 * came from a peer says nothing about that peer, so its replica abstains, and one that has fetched
 * entries votes only on the others. See journal/comparing-anonymous-logs.md and
 * journal/loss-313-a-copied-state-votes.md.
 */
public final class StateComparison implements LogListener {
  /** Reported instead of the unconfirmed digest of a state that came from a peer. */
  private static final long ABSTENTION = 1;

  private final ReplicaContext context;
  private final LocalState local;
  private final Metadata metadata;
  private final Applier applier;
  private final Message.@Nullable StateOrigin[] origins;
  private final ReplicaContext.Stopwatch sinceOriginReport;
  private final TailDigests tailDigests;

  /** No unapplied entry through this index is a state check. */
  private long scannedIndex;

  private boolean digestRequested;
  private long ownDigest = Digests.NONE;
  private boolean conflictReported;

  public StateComparison(
      ReplicaContext context, LocalState local, Metadata metadata, Applier applier) {
    this.metadata = metadata;
    this.context = context;
    this.local = local;
    this.applier = applier;
    origins = new Message.StateOrigin[context.getReplicaCount()];
    sinceOriginReport = context.createStopwatch();
    LogView log = local.log();
    tailDigests = new TailDigests(log);
    if (!isPending()) {
      metadata.setOriginalLog(null);
    } else if (metadata.getOriginalLog() == null) {
      metadata.setOriginalLog(new OriginalLog(log.getLastIndex(), log.getCommitIndex()));
    }
    log.addListener(this);
    flush();
  }

  @Override
  public void onTruncated(long fromIndex) {
    tailDigests.clearDigests();
    OriginalLog original = metadata.getOriginalLog();
    if (original != null && fromIndex <= original.lastIndex()) {
      metadata.setOriginalLog(new OriginalLog(fromIndex - 1, original.commitIndex()));
    }
  }

  @Override
  public void onReset(LogPosition base) {
    tailDigests.clearDigests();
  }

  public void recordOrigin(int peer, Message.StateOrigin origin) {
    origins[peer] = origin;
  }

  /** Returns the digest at the first state check, or {@link Digests#NONE} before it. */
  public long getDigest() {
    long confirmedDigest = applier.getState().getConfirmedDigest();
    if (confirmedDigest != Digests.NONE) {
      return confirmedDigest;
    }
    return ownDigest != Digests.NONE && metadata.isStateFromPeer() ? ABSTENTION : ownDigest;
  }

  /** Returns whether the applier has stopped at the state check, and waits for peers' digests. */
  public boolean isAwaitingConfirmation() {
    return isPending() && ownDigest != Digests.NONE;
  }

  /** Records that a peer's snapshot will replace the state. That must be durable before it does. */
  public void recordSnapshotInstall() {
    metadata.setStateFromPeer(isPending());
  }

  public void completeDigest(DiskEvent.SnapshotDigested event) {
    ownDigest = event.digest();
  }

  /**
   * Limits the applier. Call it before that takes newly committed entries.
   *
   * @throws IllegalStateException if the peers have confirmed another state
   */
  public void flush() {
    if (isAwaitingConfirmation()) {
      compareDigests();
    }
    if (!isPending()) {
      applier.setUnconfirmedLimit(Long.MAX_VALUE);
      return;
    }
    reportOrigin();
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

  private void reportOrigin() {
    if (sinceOriginReport.restartIfElapsed(Timeouts.HEARTBEAT_INTERVAL_NANOS)) {
      for (int peer = 0; peer < origins.length; peer++) {
        if (peer != context.getSelf() && hasReportedVersions(peer) && !isOfEarlierProtocol(peer)) {
          context.sendMessage(peer, createOrigin(origins[peer]));
        }
      }
    }
  }

  /** After a conflict, the tail also has the committed entries that the recipient has fetched. */
  private Message.StateOrigin createOrigin(Message.@Nullable StateOrigin recipient) {
    OriginalLog original = getOriginalLog();
    long startIndex = original.commitIndex();
    if (conflictReported && recipient != null) {
      long fetchedAfterIndex =
          Math.max(recipient.log().lastIndex(), local.log().getFirstCachedIndex() - 1);
      startIndex = Math.min(startIndex, fetchedAfterIndex);
    }
    return new Message.StateOrigin(
        ownDigest, original, startIndex, tailDigests.findDigest(startIndex, original.lastIndex()));
  }

  private OriginalLog getOriginalLog() {
    return Objects.requireNonNullElse(metadata.getOriginalLog(), OriginalLog.UNKNOWN);
  }

  /**
   * A replica that opposes {@link #ownDigest} is no evidence against the entries that it shares.
   */
  private OriginalLog findOpposingLog(Message.StateOrigin origin, long digest) {
    OriginalLog log = origin.log();
    boolean sharesTail =
        digest == ownDigest
            && origin.tailDigest() != Digests.NONE
            && log.lastIndex() <= scannedIndex
            && origin.tailDigest()
                == tailDigests.findDigest(origin.tailStartIndex(), log.lastIndex());
    return sharesTail ? new OriginalLog(origin.tailStartIndex(), log.commitIndex()) : log;
  }

  private boolean hasReportedVersions(int peer) {
    return local.peers().hasConfirmedStart(peer, local.peers().getBootId(peer));
  }

  private boolean isOfEarlierProtocol(int peer) {
    return hasReportedVersions(peer)
        && local.peers().getVersions(peer).supported().protocol()
            < Message.StateOrigin.FIRST_PROTOCOL;
  }

  private void compareDigests() {
    int voterCount = context.getReplicaCount() - countReplicas(ABSTENTION);
    if (voterCount == 0 && context.getSelf() == 0) {
      // No original is left, so any one state will do.
      metadata.setStateFromPeer(false);
      voterCount = 1;
    }
    if (isDecided(ownDigest, voterCount)) {
      applier.getState().confirmDigest(ownDigest);
      metadata.setStateFromPeer(false);
      metadata.setOriginalLog(null);
      return;
    }
    boolean conflict = false;
    for (int peer = 0; peer < context.getReplicaCount(); peer++) {
      long peerDigest = getPeerDigest(peer);
      if (!isVote(peerDigest) || peerDigest == ownDigest) {
        continue;
      }
      if (isDecided(peerDigest, voterCount)) {
        throw new IllegalStateException(
            ("this replica is fenced: its state at index %d differs from that of %d peers, as it"
                 + " applied other entries under an earlier release. This directory keeps its data."
                 + " To join the peers, move it away and start the replica on an empty one")
                .formatted(scannedIndex, countReplicas(peerDigest)));
      }
      conflict = true;
    }
    if (conflict && !conflictReported) {
      conflictReported = true;
      context.reportEvent(
          ProtocolEvent.UNRELATED_EPOCH_DETECTED,
          ("the state at index %d has digest %016x, and a peer's has another. If this replica keeps"
                  + " waiting, start all replicas, or empty the directories of one digest")
              .formatted(scannedIndex, ownDigest));
    }
  }

  /**
   * Only a replica that has confirmed its digest applies the check. Its result must prevail,
   * because the replicas that outvoted another state can have lost their disks since.
   */
  private boolean isDecided(long digest, int voterCount) {
    for (int peer = 0; peer < context.getReplicaCount(); peer++) {
      if (isVote(getPeerDigest(peer)) && local.peers().getFeed(peer).lastIndex() > scannedIndex) {
        return getPeerDigest(peer) == digest;
      }
    }
    return 2 * countReplicas(digest) > voterCount && hasMajorityOfOriginals(digest);
  }

  /**
   * A replica that has not reported {@code digest} counts against it. The reports of an election
   * quorum include a holder of each committed entry.
   */
  private boolean hasMajorityOfOriginals(long digest) {
    OriginalVotes votes = new OriginalVotes();
    int silentCount = 0;
    for (int replica = 0; replica < origins.length; replica++) {
      long vote = replica == context.getSelf() ? getDigest() : getPeerDigest(replica);
      Message.StateOrigin origin =
          replica == context.getSelf()
              ? new Message.StateOrigin(ownDigest, getOriginalLog(), 0, Digests.NONE)
              : origins[replica];
      if (vote == ABSTENTION) {
        continue;
      }
      if (origin != null) {
        if (vote == digest && origin.stateDigest() == digest) {
          votes.addVote(origin.log(), true);
        } else if (isVote(vote) || isRunning(replica)) {
          votes.addPresentOpponent(findOpposingLog(origin, digest));
        } else {
          votes.addVote(findOpposingLog(origin, digest), false);
        }
      } else if (isOfEarlierProtocol(replica)) {
        votes.addVote(OriginalLog.UNKNOWN, vote == digest);
      } else {
        votes.addVote(OriginalLog.UNKNOWN, false);
        silentCount++;
      }
    }
    return origins.length - silentCount >= context.getMembership().getElectionQuorum()
        && votes.hasMajorityThrough(scannedIndex);
  }

  private boolean isRunning(int replica) {
    return replica == context.getSelf() || local.peers().isConnected(replica);
  }

  private static boolean isVote(long digest) {
    return digest != Digests.NONE && digest != ABSTENTION;
  }

  private int countReplicas(long digest) {
    return (getDigest() == digest ? 1 : 0)
        + local.peers().countPeers(peer -> getPeerDigest(peer) == digest);
  }

  private long getPeerDigest(int peer) {
    Message.Heartbeat heartbeat = local.peers().getLastHeartbeat(peer);
    return heartbeat == null ? Digests.NONE : heartbeat.stateDigest();
  }
}
