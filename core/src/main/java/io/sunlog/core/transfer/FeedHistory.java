package io.sunlog.core.transfer;

import io.sunlog.core.execution.machine.AppliedState;
import io.sunlog.core.model.disk.DiskEvent;
import io.sunlog.core.model.disk.DiskRequest;
import io.sunlog.core.model.disk.RecoveredState;
import io.sunlog.core.model.log.AppliedEntry;
import io.sunlog.core.model.log.FeedCoverage;
import io.sunlog.core.model.log.FeedDemand;
import io.sunlog.core.model.log.IndexSet;
import io.sunlog.core.model.log.LogPosition;
import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.message.TransferObject;
import io.sunlog.core.model.support.Timeouts;
import io.sunlog.core.recovery.CommitGuard;
import io.sunlog.core.state.LocalState;
import io.sunlog.core.state.context.ProtocolEvent;
import io.sunlog.core.state.context.ReplicaContext;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Tracks the coverage of this replica's change feed, and dispatches the work on its gaps. */
public final class FeedHistory {
  private static final long ATTACH_RETRY_NANOS = 1000 * Timeouts.MILLISECOND;
  private static final long FETCH_PROGRESS_TIMEOUT_NANOS = 5000 * Timeouts.MILLISECOND;
  private static final long ABSENT_RETRY_NANOS = 60_000 * Timeouts.MILLISECOND;

  private final ReplicaContext context;
  private final LocalState local;
  private final SnapshotOfferGate offerGate;
  private final BooleanSupplier isInSync;
  private final Supplier<AppliedState> appliedState;
  private final LongConsumer retentionProposer;
  private final RetentionPlanner retentionPlanner;
  private final DurableRetention retention;
  private final PeerFeeds peerFeeds;
  private final FeedFetcher fetcher;
  private final RemoteFeedReads remoteReads;
  private final TermEndFetcher termEndFetcher;
  private final FeedPins pins;
  private final UnconfirmedRecords unconfirmed;
  private final ReplicaContext.Stopwatch sincePeerCheck;
  private final ReplicaContext.Stopwatch sinceDisconnection;
  private final ReplicaContext.Stopwatch sinceFailedAttach;
  private final ReplicaContext.Stopwatch sinceAbsentRetry;
  private final ReplicaContext.Stopwatch sinceFetchProgress;
  private final long initialUnanimousVoteTerm;

  /** The indexes up to a rejoin of an earlier start, whose fetch this start continues. */
  private final IndexSet indexesBeforeRejoin;

  /** See {@link RecoveredState#deletedFeed}. */
  private final IndexSet deletedIndexes;

  private boolean restoringCopies;
  private FeedCoverage coverage = FeedCoverage.EMPTY;
  private IndexSet detachedIndexes;
  private List<FeedDemand> demands;

  /** The indexes that storage no longer offers to attach, possibly because of read errors. */
  private IndexSet attemptedIndexes = IndexSet.EMPTY;

  /** The indexes of the pending {@link DiskRequest.AttachFeed}. */
  private IndexSet attachingIndexes = IndexSet.EMPTY;

  /** The next {@link #detachedIndexes}, once the coverage includes what was attached. */
  private @Nullable IndexSet remainingDetachedIndexes;

  /** The gaps at the last {@link #advanceTime}. */
  private IndexSet previousGaps = IndexSet.EMPTY;

  private long installedIndex;
  private boolean savingAbsentIndexes;
  private boolean hasGaps;

  /**
   * {@code isInSync} tells whether the replica has caught up with the leader's log. {@code
   * retentionProposer} periodically gets the retention index that a leader may append.
   */
  public FeedHistory(
      ReplicaContext context,
      LocalState local,
      SnapshotOfferGate offerGate,
      CommitGuard commitGuard,
      Downloader downloader,
      BooleanSupplier isInSync,
      Supplier<AppliedState> appliedState,
      LongConsumer retentionProposer,
      RecoveredState recovered) {
    this.context = context;
    this.local = local;
    this.offerGate = offerGate;
    initialUnanimousVoteTerm = local.metadata().getUnanimousVoteTerm();
    LogPosition rejoin = local.metadata().getMark(local.log().getLastPosition()).rejoin();
    indexesBeforeRejoin =
        IndexSet.ofRange(1, rejoin.term() > initialUnanimousVoteTerm ? rejoin.index() : 0);
    this.isInSync = isInSync;
    this.appliedState = appliedState;
    this.retentionProposer = retentionProposer;
    deletedIndexes = recovered.deletedFeed();
    detachedIndexes = recovered.detachedFeed();
    retentionPlanner = new RetentionPlanner(context, local.peers());
    retention =
        new DurableRetention(appliedState.get(), recovered.entries(), local.log().getCommitIndex());
    peerFeeds = new PeerFeeds(context, local);
    demands = peerFeeds.listDemands();

    remoteReads = new RemoteFeedReads(peerFeeds, downloader);
    fetcher = new FeedFetcher(context, peerFeeds, downloader);
    termEndFetcher = new TermEndFetcher(context, local, commitGuard);
    pins = new FeedPins(context);
    unconfirmed = new UnconfirmedRecords(context, local.peers(), recovered.unconfirmedFeed());
    sinceFailedAttach = context.createStopwatch();
    sinceAbsentRetry = context.startStopwatch();
    sinceFetchProgress = context.startStopwatch();
    sincePeerCheck = context.createStopwatch();
    sinceDisconnection = context.createStopwatch();
  }

  public FeedPins getPins() {
    return pins;
  }

  /** See {@link io.sunlog.core.Replica#getRetentionIndex}. */
  public long getRetentionIndex() {
    return retention.getIndex();
  }

  /** See {@link io.sunlog.core.Replica#findFeedStartIndex}. */
  public long findStartIndex() {
    return peerFeeds.findStartIndex(getReportedCoverage(), deletedIndexes);
  }

  /** See {@link io.sunlog.core.Replica#getFeedDemands}. */
  public List<FeedDemand> getDemands() {
    return demands;
  }

  public void setCoverage(FeedCoverage coverage) {
    // Storage may have detached the records that it no longer reports.
    IndexSet removed =
        this.coverage
            .stored()
            .withoutIndexes(coverage.stored())
            .withoutIndexes(IndexSet.ofRange(1, coverage.expiryIndex() - 1));
    if (!removed.isEmpty()) {
      detachedIndexes = detachedIndexes.withIndexes(removed);
    }
    this.coverage = coverage;
    if (remainingDetachedIndexes != null) {
      if (attachingIndexes.withoutIndexes(remainingDetachedIndexes).isEmpty()) {
        sinceFailedAttach.restart();
      }
      detachedIndexes =
          detachedIndexes.withoutIndexes(attachingIndexes).withIndexes(remainingDetachedIndexes);
      attemptedIndexes =
          attemptedIndexes.withIndexes(attachingIndexes.withoutIndexes(remainingDetachedIndexes));
      remainingDetachedIndexes = null;
      attachingIndexes = IndexSet.EMPTY;
    }
  }

  /**
   * Returns the coverage for heartbeats. It has a snapshot's gap, and the indexes that are about to
   * be attached, before storage reports them.
   */
  public FeedCoverage getReportedCoverage() {
    long lastIndex = Math.max(installedIndex, coverage.lastIndex());
    IndexSet lastCopies =
        findLastCopies(lastIndex)
            .withIndexes(unconfirmed.findCandidates(lastIndex))
            .withoutIndexes(coverage.absent());
    return lastIndex == coverage.lastIndex() && lastCopies.isEmpty()
        ? coverage
        : new FeedCoverage(
            coverage.retentionIndex(),
            coverage.expiryIndex(),
            lastIndex,
            coverage.stored().withIndexes(lastCopies),
            coverage.absent(),
            coverage.sizeLimitBytes());
  }

  /**
   * Returns whether this replica has lost its disk, and has yet to fetch records that have too few
   * copies. It is not ready until then, because the next replaced disk could have the last copy.
   */
  public boolean isRestoringCopies() {
    return restoringCopies;
  }

  /** Takes the indexes that a {@link DiskRequest.SaveUnconfirmedFeed} has stored. */
  public void addUnconfirmedIndexes(IndexSet indexes) {
    unconfirmed.addIndexes(indexes);
  }

  /** Continues the feed after {@code snapshotIndex}, the index of an installed snapshot. */
  public void skipThrough(long snapshotIndex) {
    installedIndex = Math.max(installedIndex, snapshotIndex);
    context.submitDiskRequest(new DiskRequest.SkipFeed(snapshotIndex));
    termEndFetcher.startFetch();
  }

  /** See {@link io.sunlog.core.Replica#readFeedFromPeer}. */
  public void readFromPeer(
      long fromIndex, int maxCount, int maxBytes, Consumer<List<AppliedEntry>> callback) {
    remoteReads.startRead(fromIndex, maxCount, maxBytes, callback);
  }

  public void handleOffer(int peer, TransferObject.FeedPart part) {
    fetcher.handleOffer(peer, part);
  }

  public void handleMessage(int peer, Message.FeedMessage message) {
    switch (message) {
      case Message.TermEndsRequest request -> offerGate.handleRequest(peer, request);
      case Message.TermEndsReply reply -> {
        offerGate.handleReply(peer, reply);
        termEndFetcher.handleReply(peer, reply);
      }
      case Message.FeedPin pin -> pins.handlePin(peer, pin);
    }
  }

  public void completeDiskRequest(DiskEvent.HistoryEvent event) {
    switch (event) {
      case DiskEvent.FeedChunkWritten(int sizeBytes) -> fetcher.completeChunkWrite(sizeBytes);
      case DiskEvent.FeedExtentImported imported -> fetcher.completeImport(imported);
      case DiskEvent.FeedAttached(IndexSet remaining) -> remainingDetachedIndexes = remaining;
      case DiskEvent.FeedConfirmed confirmed -> {
        unconfirmed.completeConfirmation(confirmed);
        detachedIndexes = detachedIndexes.withIndexes(confirmed.detached());
      }
      case DiskEvent.AbsentIndexesSaved _ -> savingAbsentIndexes = false;
    }
  }

  public void advanceTime() {
    IndexSet missing = coverage.getMissing();
    reportGaps(missing);
    if (!missing.equals(previousGaps) || (hasGaps && !isInSync.getAsBoolean())) {
      previousGaps = missing;
      sinceFetchProgress.restart();
    }
    if (sinceAbsentRetry.restartIfElapsed(ABSENT_RETRY_NANOS)) {
      retryAbsentIndexes();
    }
    unconfirmed.advanceTime(coverage);
    attachLastCopies();
    updateRestoringCopies();
    retention.updateIndex(appliedState.get(), local.disk().getDurableIndex());
    if (sincePeerCheck.restartIfElapsed(Timeouts.HEARTBEAT_INTERVAL_NANOS)) {
      if (!local.peers().areAllConnected()) {
        sinceDisconnection.restart();
      }
      updateAbsentIndexes();
      demands = peerFeeds.listDemands();
      retentionProposer.accept(retentionPlanner.computeRetentionIndex(getReportedCoverage()));
    }
    remoteReads.advanceTime(coverage);
    pins.advanceTime(() -> getReportedCoverage().getGaps());
    termEndFetcher.advanceTime();
    fetcher.advanceTime();
    // Catching up with a leader's log has priority.
    if (hasGaps && (isInSync.getAsBoolean() || !local.terms().hasRecentLeaderMessage())) {
      fetcher.startTransferIfIdle(missing);
    }
  }

  public void flush() {
    fetcher.writeChunks();
    remoteReads.flush();
  }

  /** Returns the detached indexes through {@code lastIndex} that no reachable feed stores. */
  private IndexSet findLastCopies(long lastIndex) {
    return detachedIndexes.isEmpty()
        ? IndexSet.EMPTY
        : findDetachedGaps(lastIndex).withoutIndexes(peerFeeds.getReachableIndexes());
  }

  private IndexSet findDetachedGaps(long lastIndex) {
    return detachedIndexes
        .intersectWith(IndexSet.ofRange(coverage.expiryIndex(), lastIndex))
        .withoutIndexes(coverage.stored());
  }

  /**
   * A recovery may have discarded the entries of an earlier epoch. Only a replica that is in sync
   * knows the present one.
   */
  private void attachLastCopies() {
    // A peer also reports the indexes of a detached file that it turns out to be unable to read.
    IndexSet indexes =
        hasGaps && sinceFetchProgress.hasElapsed(FETCH_PROGRESS_TIMEOUT_NANOS)
            ? findDetachedGaps(coverage.lastIndex())
            : findLastCopies(coverage.lastIndex());
    if (attachingIndexes.isEmpty()
        && sinceFailedAttach.hasElapsed(ATTACH_RETRY_NANOS)
        && !indexes.isEmpty()
        && isInSync.getAsBoolean()) {
      attachingIndexes = indexes;
      context.submitDiskRequest(
          new DiskRequest.AttachFeed(
              indexes, local.metadata().getEpoch().term(), appliedState.get().getLostIndexes()));
    }
  }

  /** A read error can end at any time, so records that count as lost are tried again. */
  private void retryAbsentIndexes() {
    attemptedIndexes =
        attemptedIndexes
            .withoutIndexes(coverage.stored())
            .withoutIndexes(IndexSet.ofRange(1, coverage.expiryIndex() - 1));
    detachedIndexes =
        detachedIndexes.withIndexes(attemptedIndexes.intersectWith(coverage.absent()));
  }

  /** After an election by all replicas, too few others could take the clients in the meantime. */
  private void updateRestoringCopies() {
    if (local.metadata().getUnanimousVoteTerm() != initialUnanimousVoteTerm) {
      restoringCopies = false;
    } else if (local.metadata().isRejoinRequired()) {
      restoringCopies = true;
    } else if (restoringCopies) {
      restoringCopies =
          !peerFeeds.findUnderReplicated(getReportedCoverage().getMissing()).isEmpty();
    } else if (hasGaps && !indexesBeforeRejoin.isEmpty()) {
      restoringCopies =
          !peerFeeds
              .findUnderReplicated(coverage.getMissing().intersectWith(indexesBeforeRejoin))
              .isEmpty();
    }
  }

  private void reportGaps(IndexSet missing) {
    if (!hasGaps && !missing.isEmpty()) {
      context.reportEvent(ProtocolEvent.FEED_GAP_FOUND, "indexes " + missing);
    } else if (hasGaps && missing.isEmpty()) {
      context.reportEvent(ProtocolEvent.FEED_COMPLETED, "indexes " + coverage.stored());
      peerFeeds.clearFailures();
    }
    hasGaps = !missing.isEmpty();
  }

  private void updateAbsentIndexes() {
    if (savingAbsentIndexes || (coverage.absent().isEmpty() && coverage.getGaps().isEmpty())) {
      return;
    }
    IndexSet absent =
        peerFeeds
            .computeAbsentIndexes(
                coverage, sinceDisconnection.hasElapsed(Timeouts.FAILURE_TIMEOUT_NANOS))
            .withoutIndexes(
                detachedIndexes
                    .withIndexes(unconfirmed.findCandidates(coverage.lastIndex()))
                    .intersectWith(coverage.getMissing()));
    if (!absent.equals(coverage.absent())) {
      savingAbsentIndexes = true;
      context.submitDiskRequest(new DiskRequest.SaveAbsentIndexes(absent));
    }
  }
}
