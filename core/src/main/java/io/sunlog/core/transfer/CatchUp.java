package io.sunlog.core.transfer;

import io.sunlog.core.consensus.replication.Follower;
import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.message.TransferObject;
import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.model.support.ReplicaSets;
import io.sunlog.core.model.support.Timeouts;
import io.sunlog.core.state.LocalState;
import io.sunlog.core.state.context.ReplicaContext;
import io.sunlog.core.state.peer.PeerView;
import java.util.Objects;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Directs a follower's catch-up: selects a source, fetches its snapshot if it offers one and then
 * its committed entries, and replaces a source that fails. The leader sends what is left.
 */
public final class CatchUp {
  /** While commits wait, a source must send {@link #MIN_URGENT_CHUNKS} in this period. */
  private static final long URGENT_PERIOD_NANOS = 1500 * Timeouts.MILLISECOND;

  private static final int MIN_URGENT_CHUNKS = 8;

  private final ReplicaContext context;
  private final LocalState local;
  private final Follower follower;
  private final SnapshotReceiver snapshotReceiver;
  private final Downloader downloader;
  private final LagTrend lagTrend;
  private final ReplicaContext.Stopwatch sincePeriodStart;
  private final ReplicaContext.Stopwatch sinceStart;
  private final ReplicaContext.Stopwatch sinceRefusal;
  private final ReplicaContext.Stopwatch sinceLeaderConnected;
  private int source = Membership.NO_REPLICA;
  private int failedSources = ReplicaSets.EMPTY;

  /** The peer that has been asked for a snapshot to replace a damaged state. */
  private int replacementSource = Membership.NO_REPLICA;

  /** Null until the present source has offered a snapshot, and again after its install. */
  private ReplicaContext.@Nullable Stopwatch sinceFirstOffer;

  /** How far the last snapshot that the present source has refused was received. */
  private long refusedOffset;

  /** Null while no catch-up is in progress, or a snapshot is being fetched or installed. */
  private @Nullable LogReceiver logReceiver;

  private boolean requestedByLeader;
  private boolean snapshotInstalled;
  private boolean urgent;
  private int slowSourceCount;
  private int lagIncreaseCount;
  private long periodBytes;

  public CatchUp(
      ReplicaContext context,
      LocalState local,
      Follower follower,
      SnapshotReceiver snapshotReceiver,
      Downloader downloader) {
    this.context = context;
    this.local = local;
    this.follower = follower;
    this.snapshotReceiver = snapshotReceiver;
    this.downloader = downloader;
    sinceRefusal = context.createStopwatch();
    lagTrend = new LagTrend(context);
    sincePeriodStart = context.createStopwatch();
    sinceStart = context.startStopwatch();
    sinceLeaderConnected = context.startStopwatch();
  }

  /** Starts a catch-up, unless one is in progress. */
  public void handleRequest(Message.CatchUpRequest request) {
    requestedByLeader = true;
    if (source == Membership.NO_REPLICA) {
      failedSources = ReplicaSets.EMPTY;
      snapshotInstalled = false;
      slowSourceCount = 0;
      urgent = request.urgent();
      if (urgent || isEveryDistanceKnown() || findSource() != local.terms().getLeader()) {
        switchSource(findSource());
      }
    } else if (urgent != request.urgent()) {
      urgent = request.urgent();
      startPeriod();
    }
  }

  /**
   * Starts an urgent catch-up from the nearest peer that has committed more, unless one from a
   * connected source is in progress.
   */
  void startWithoutLeader() {
    IntPredicate hasMoreCommits =
        peer ->
            local
                .peers()
                .isConnected(
                    peer,
                    heartbeat ->
                        !heartbeat.diskStalled()
                            && heartbeat.commitIndex() > local.log().getCommitIndex());
    if (source == Membership.NO_REPLICA || !hasMoreCommits.test(source)) {
      snapshotInstalled = false;
      urgent = true;
      switchSource(TransferSources.findNearestSource(local, hasMoreCommits));
    }
  }

  /**
   * Starts a catch-up if a peer has later commits from a leader that this replica cannot reach.
   * Proxied writes would otherwise be missing from its change feed.
   */
  public void startIfCutOffFromLeader() {
    PeerView peers = local.peers();
    if (!peers.hasConnectedPeer(this::followsUnreachableLeader)) {
      sinceLeaderConnected.restart();
    } else if (source == Membership.NO_REPLICA
        && sinceLeaderConnected.hasElapsed(Timeouts.CONNECT_TIMEOUT_NANOS)) {
      if (findSource() == Membership.NO_REPLICA) {
        failedSources = ReplicaSets.EMPTY;
      }
      int nextSource = findSource();
      if (nextSource != Membership.NO_REPLICA
          && peers.isConnected(
              nextSource, heartbeat -> heartbeat.commitIndex() > local.log().getCommitIndex())) {
        requestedByLeader = false;
        snapshotInstalled = false;
        urgent = false;
        switchSource(nextSource);
      }
    }
  }

  /** Asks one of {@code peers} for a snapshot from {@code minIndex} on, which the log may have. */
  void requestSnapshot(int peers, long minIndex) {
    if (isReceivingSnapshot()) {
      return;
    }
    if ((peers & ~failedSources) == ReplicaSets.EMPTY) {
      failedSources = ReplicaSets.EMPTY;
    }
    replacementSource = findSource(peer -> ReplicaSets.contains(peers, peer));
    if (replacementSource != Membership.NO_REPLICA) {
      // No log has index 0, so the answer is an offer.
      context.sendMessage(
          replacementSource,
          new Message.Fetch(new TransferObject.CommittedLog(0), 0, 1, 1, minIndex));
    }
  }

  /** Ends a transfer of entries that the leader has begun to send itself. */
  public void observeAppend(Message.Append append) {
    if (logReceiver != null
        && !append.entries().isEmpty()
        && append.previous().index() <= local.log().getCommitIndex()) {
      switchSource(Membership.NO_REPLICA);
    }
  }

  public void handleOffer(int sender, TransferObject.SnapshotFile offer) {
    boolean replacesState =
        sender == replacementSource
            && !isReceivingSnapshot()
            && snapshotReceiver.isUseful(offer.snapshot());
    if (replacesState) {
      replacementSource = Membership.NO_REPLICA;
      switchSource(sender);
    }
    if (replacesState || (sender == source && logReceiver != null)) {
      startTransfer();
      snapshotReceiver.startTransfer(source, offer);
      sinceFirstOffer = Objects.requireNonNullElseGet(sinceFirstOffer, context::startStopwatch);
    }
  }

  public void advanceTime() {
    Download download = logReceiver != null ? logReceiver.download : snapshotReceiver.getDownload();
    if (download == null) {
      startPeriod();
    } else if (download.getRefusal() != null) {
      restartRefusedSnapshot(download);
    } else if ((download.hasFailed() && !isWorthWaiting(download))
        || checkUrgentPeriod()
        || checkLagTrend()) {
      replaceSource();
    }
  }

  /** Consumes what has arrived, and starts the next step. */
  public void flush() {
    if (source == Membership.NO_REPLICA) {
      return;
    }
    if (isLeader() && !snapshotReceiver.isReplacingDamage()) {
      switchSource(Membership.NO_REPLICA);
    } else if (snapshotReceiver.getDownload() != null) {
      periodBytes += snapshotReceiver.writeChunks(getPriority());
    } else if (!snapshotReceiver.isInstalling()) {
      fetchLog();
    }
    if (snapshotReceiver.isInstalling()) {
      snapshotInstalled = true;
      sinceFirstOffer = null;
    }
  }

  /** Returns whether commits or an election wait for the present catch-up. */
  public boolean isUrgent() {
    return urgent;
  }

  private boolean isReceivingSnapshot() {
    return snapshotReceiver.getDownload() != null || snapshotReceiver.isInstalling();
  }

  private Download.Priority getPriority() {
    return urgent ? Download.Priority.URGENT : Download.Priority.CATCH_UP;
  }

  /**
   * Only its source can resume a snapshot. Waiting as long as the transfer has run costs at most as
   * much as repeating it.
   */
  private boolean isWorthWaiting(Download download) {
    return !urgent
        && sinceFirstOffer != null
        && sinceFirstOffer.getElapsedNanos() > 2 * download.getIdleNanos();
  }

  /**
   * Asks for the source's latest snapshot as long as each attempt gets further. A source that is
   * repairing its snapshot refuses every attempt, so they are a timeout apart.
   */
  private void restartRefusedSnapshot(Download download) {
    if (sinceRefusal.restartIfElapsed(Download.TIMEOUT_NANOS)) {
      boolean advanced = download.getNextOffset() > refusedOffset;
      refusedOffset = download.getNextOffset();
      startTransfer();
      if (!advanced) {
        replaceSource();
      }
    }
  }

  private void fetchLog() {
    if (logReceiver == null) {
      startTransfer();
      TransferObject log =
          new TransferObject.CommittedLog(snapshotInstalled ? 0 : local.log().getCommitIndex() + 1);
      logReceiver =
          new LogReceiver(
              context, local, follower, downloader.startDownload(log, source, getPriority()));
    }
    logReceiver.download.priority = getPriority();
    periodBytes += logReceiver.appendEntries();
    if (!logReceiver.download.isComplete()) {
      return;
    }

    switchSource(Membership.NO_REPLICA);
    int leader = local.terms().getLeader();
    if (requestedByLeader && leader != Membership.NO_REPLICA) {
      context.sendMessage(
          leader, new Message.CatchUpReply(local.terms().getTerm(), local.log().getCommitIndex()));
    }
  }

  /** Just after a start, the nearest follower may not have answered a heartbeat yet. */
  private boolean isEveryDistanceKnown() {
    return sinceStart.hasElapsed(Timeouts.CONNECT_TIMEOUT_NANOS) || local.peers().areAllConnected();
  }

  private boolean isLeader() {
    return local.terms().getLeader() == context.getSelf();
  }

  private int findSource() {
    int leader = local.terms().getLeader();
    int preferredSource =
        findSource(peer -> peer == leader || local.peers().isConnected(peer, this::isAhead));
    return preferredSource != Membership.NO_REPLICA
        ? preferredSource
        : findSource(peer -> local.peers().isConnected(peer, this::isLastResortSource));
  }

  private int findSource(IntPredicate isEligible) {
    return TransferSources.findNearestSource(local, isEligible.and(peer -> !hasFailed(peer)));
  }

  /** No peer is serving if there is no leader, or all that reach it have slow links to it. */
  private boolean isLastResortSource(Message.Heartbeat heartbeat) {
    return (followsUnreachableLeader(heartbeat)
            || (urgent && local.terms().isLeaderSilentFor(Timeouts.MAX_LEASE_NANOS)))
        && !heartbeat.diskStalled()
        && heartbeat.commitIndex() > local.log().getCommitIndex();
  }

  private boolean isAhead(Message.Heartbeat heartbeat) {
    return heartbeat.serving()
        && !heartbeat.diskStalled()
        && heartbeat.lastPosition().index() > local.log().getCommitIndex();
  }

  private boolean followsUnreachableLeader(Message.Heartbeat heartbeat) {
    int leader = heartbeat.leader();
    return (heartbeat.serving() || heartbeat.electable())
        && heartbeat.term() == local.terms().getTerm()
        && leader != Membership.NO_REPLICA
        && leader != context.getSelf()
        && !local.peers().isConnected(leader);
  }

  private boolean hasFailed(int peer) {
    return ReplicaSets.contains(failedSources, peer);
  }

  private void replaceSource() {
    failedSources |= ReplicaSets.of(source);
    if (findSource() == Membership.NO_REPLICA) {
      failedSources = ReplicaSets.of(source);
    }
    int nextSource = findSource();
    if (nextSource != Membership.NO_REPLICA) {
      switchSource(nextSource);
    }
  }

  private void switchSource(int nextSource) {
    if (source == Membership.NO_REPLICA) {
      lagIncreaseCount = 0;
    }
    source = nextSource;
    sinceFirstOffer = null;
    refusedOffset = 0;
    startTransfer();
  }

  /** Ends the present transfer, of a snapshot or of entries, and resets the timers. */
  private void startTransfer() {
    snapshotReceiver.cancelTransfer();
    if (logReceiver != null) {
      logReceiver.download.cancel();
      logReceiver = null;
    }
    lagTrend.discardSample();
    startPeriod();
  }

  private void startPeriod() {
    sincePeriodStart.restart();
    periodBytes = 0;
  }

  /** Returns whether a period has just ended in which commits waited for a slow source. */
  private boolean checkUrgentPeriod() {
    if (!urgent || !sincePeriodStart.hasElapsed(URGENT_PERIOD_NANOS)) {
      return false;
    }
    boolean slow =
        periodBytes < (long) MIN_URGENT_CHUNKS * context.getLimits().snapshotChunkBytes();
    startPeriod();
    // If more sources are slow than can be faulty, another would only restart the transfer.
    return slow && slowSourceCount++ < context.getMembership().getToleratedFailures();
  }

  /** Returns whether the source has just been found to send its entries slower than it commits. */
  private boolean checkLagTrend() {
    Message.Heartbeat heartbeat = local.peers().getLastHeartbeat(source);
    if (urgent || logReceiver == null || heartbeat == null || follower.isBacklogFull()) {
      lagTrend.discardSample();
      return false;
    }
    // If more sources are slow than can be faulty, this replica's own link is the limit.
    return lagTrend.checkIncrease(heartbeat.commitIndex() - local.log().getCommitIndex())
        && lagIncreaseCount++ < context.getMembership().getToleratedFailures();
  }
}
