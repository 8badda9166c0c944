package io.sunlog.core.recovery;

import io.sunlog.core.disk.Metadata;
import io.sunlog.core.disk.RecoveredState;
import io.sunlog.core.host.LocalState;
import io.sunlog.core.host.ProtocolEvent;
import io.sunlog.core.host.ReplicaContext;
import io.sunlog.core.host.Timeouts;
import io.sunlog.core.log.LogEntry;
import io.sunlog.core.log.LogListener;
import io.sunlog.core.log.LogPosition;
import io.sunlog.core.log.Payload;
import io.sunlog.core.log.ReplicatedLog;
import io.sunlog.core.message.DiskMark;
import io.sunlog.core.message.Message;
import io.sunlog.core.message.Standing;
import io.sunlog.core.peer.PeerTable;
import io.sunlog.core.support.ReplicaSets;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a starting replica a learner until its disk is known to hold all that it ever promised.
 *
 * <p>There are three ways to become a voter: the peers vouch for the disk, a leader commits a
 * rejoin entry for this start, or all replicas elect a leader together.
 */
public final class Recovery implements LogListener {
  private static final long VOUCH_WAIT = 1000 * Timeouts.MILLISECOND;
  private static final long METADATA_SAVE_INTERVAL = 1000 * Timeouts.MILLISECOND;

  private final ReplicaContext context;
  private final LocalState local;
  private final Metadata metadata;
  private final DiskMark startMark;
  private final ReplicaContext.Stopwatch sinceStart;
  private final ReplicaContext.Stopwatch sinceMetadataSave;
  private int vouchingPeers = ReplicaSets.EMPTY;
  private @Nullable LogPosition rejoinEntry;
  private boolean promotionStarted;
  private boolean voter;
  private long lastUnvotableTerm;

  /** {@code damage} is that of the {@link RecoveredState}. */
  public Recovery(ReplicaContext context, LocalState local, @Nullable String damage) {
    this.context = context;
    this.local = local;
    this.metadata = local.metadata();
    sinceStart = context.startStopwatch();
    sinceMetadataSave = context.startStopwatch();
    // A learner replicates, which advances its mark. The first mark must outlast restarts, or an
    // old disk could pass as current.
    startMark = Objects.requireNonNullElse(metadata.getStartMark(), local.disk().getDurableMark());
    metadata.setStartMark(startMark);
    if (damage != null) {
      flagDisk(damage);
    } else if (metadata.isFlagged() && local.terms().getTerm() == 0) {
      context.reportEvent(ProtocolEvent.EMPTY_DISK_FLAGGED, "the data directory is new");
    } else if (metadata.isFlagged()) {
      flagDisk("the data directory has not rejoined since it was flagged");
    }
  }

  public boolean isVoter() {
    return voter;
  }

  public boolean mayVoteIn(long term) {
    return voter && term > lastUnvotableTerm;
  }

  public Standing getStanding() {
    if (voter) {
      return Standing.VOTER;
    }
    if (metadata.isFlagged()) {
      return Standing.FLAGGED;
    }
    return sinceStart.hasElapsed(VOUCH_WAIT) && !promotionStarted
        ? Standing.UNVERIFIED
        : Standing.VERIFYING;
  }

  /** Returns the mark to tell peers. */
  public DiskMark getMark() {
    return voter ? local.disk().getDurableMark() : startMark;
  }

  /** Returns whether all replicas are connected, and too many are flagged for a normal election. */
  public boolean needsUnanimousElection() {
    PeerTable peers = local.peers();
    return peers.countPeers(peers::isConnected) == context.getReplicaCount() - 1
        && ReplicaSets.countMembers(findFlaggedReplicas())
            > context.getMembership().getToleratedFailures();
  }

  /** Returns the set of the flagged replicas among this one and its connected peers. */
  public int findFlaggedReplicas() {
    PeerTable peers = local.peers();
    return (metadata.isFlagged() ? ReplicaSets.of(context.getSelf()) : ReplicaSets.EMPTY)
        | peers.findNearestPeers(
            context.getReplicaCount(),
            peer -> peers.isConnected(peer, heartbeat -> heartbeat.standing() == Standing.FLAGGED));
  }

  /** Returns whether neither this replica nor a connected peer holds a client's entry. */
  public boolean isClusterEmpty() {
    PeerTable peers = local.peers();
    return !local.log().hasClientEntries()
        && peers.countPeers(peer -> peers.isConnected(peer, Message.Heartbeat::hasClientEntries))
            == 0;
  }

  /**
   * Adopts a peer's later generation, and returns false if the peer's is earlier.
   *
   * @throws IllegalStateException if this disk holds data from before a recovery that replaced it
   */
  public boolean admitGeneration(long generation) {
    if (generation > metadata.getGeneration()) {
      ReplicatedLog log = local.log();
      if (log.hasClientEntries()
          && metadata.getUnanimousVoteTerm() < generation
          && log.getLastPosition().term() < generation) {
        throw new IllegalStateException(
            "this replica is fenced: its data directory predates the cluster's recovery in term "
                + generation
                + "; move the directory away and start the replica on an empty one");
      }
      local.terms().enterGeneration(generation);
    }
    return generation == metadata.getGeneration();
  }

  /** Validates the disk against the latest mark that {@code peer} knows of it. */
  public void handleKnownMark(int peer, DiskMark knownMark) {
    if (promotionStarted || metadata.isFlagged()) {
      return;
    }
    if (knownMark.isAfter(startMark)) {
      flagDisk(
          "the data directory is at "
              + startMark
              + ", but "
              + context.getReplicaId(peer)
              + " has seen "
              + knownMark);
    } else {
      vouchingPeers |= ReplicaSets.of(peer);
    }
  }

  @Override
  public void onProtocolEntryAppended(LogPosition position, Payload payload) {
    if (payload instanceof Payload.RejoinAll all
        && all.bootIds().get(context.getSelf()) == context.getBootId()) {
      rejoinEntry = position;
    }
  }

  /** Observes a committed entry, which was committed without this learner's acknowledgement. */
  public void handleCommittedEntry(LogEntry entry, Payload payload) {
    if (payload instanceof Payload.Rejoin(int replica, long bootId)
        && replica == context.getSelf()
        && bootId == context.getBootId()) {
      rejoinEntry = entry.getPosition();
    }
  }

  public void advanceTime() {
    if (!local.disk().isStalled() && sinceMetadataSave.restartIfElapsed(METADATA_SAVE_INTERVAL)) {
      metadata.savePeerMarks();
      long commitIndex = Math.min(local.log().getCommitIndex(), local.disk().getDurableIndex());
      // A log without client entries counts as empty, and a new first leader may replace it.
      if (local.log().hasClientEntriesThrough(commitIndex)) {
        metadata.setCommitIndex(commitIndex);
      }
    }
  }

  /** Starts the promotion to voter if one of the three conditions holds. */
  public void promoteIfEligible() {
    if (promotionStarted) {
      return;
    }
    if (rejoinEntry != null
        && local.log().contains(rejoinEntry)
        && local.disk().getDurableIndex() >= rejoinEntry.index()) {
      metadata.recordRejoin(rejoinEntry);
      // The lost disk may have voted in the rejoin entry's term.
      lastUnvotableTerm = rejoinEntry.term();
      startPromotion(ProtocolEvent.REJOINED, "at index " + rejoinEntry.index());
    } else if (isVouchedFor()) {
      startPromotion(
          ProtocolEvent.DISK_VOUCHED_FOR,
          "by " + ReplicaSets.countMembers(vouchingPeers) + " peers");
    }
  }

  private boolean isVouchedFor() {
    return !metadata.isFlagged()
        && (vouchingPeers == context.getPeerSet() || sinceStart.hasElapsed(VOUCH_WAIT))
        && ReplicaSets.countMembers(vouchingPeers)
            >= context.getMembership().getElectionQuorum() - 1;
  }

  private void startPromotion(ProtocolEvent event, String detail) {
    promotionStarted = true;
    metadata.setStartMark(null);
    local
        .disk()
        .runWhenDurable(
            () -> {
              voter = true;
              context.reportEvent(event, detail);
            });
  }

  private void flagDisk(String reason) {
    metadata.flagDisk();
    context.reportEvent(ProtocolEvent.DISK_FLAGGED, reason);
  }
}
