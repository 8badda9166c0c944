package io.sunlog.core.transfer;

import io.sunlog.core.consensus.replication.Follower;
import io.sunlog.core.model.log.AppliedEntry;
import io.sunlog.core.model.log.FeedCoverage;
import io.sunlog.core.model.log.FeedPageCodec;
import io.sunlog.core.model.log.IndexSet;
import io.sunlog.core.model.log.LogEntry;
import io.sunlog.core.model.log.LogPosition;
import io.sunlog.core.model.message.TransferObject.FeedPage;
import io.sunlog.core.model.support.Timeouts;
import io.sunlog.core.state.LocalState;
import io.sunlog.core.state.context.ProtocolEvent;
import io.sunlog.core.state.context.ReplicaContext;
import io.sunlog.core.state.durable.LogView;
import io.sunlog.core.state.peer.PeerView;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Commits the last entries of a former leader before a snapshot replaces them, as they can be a
 * record's last copy. Their positions prove nothing, because a reverted machine can have written
 * others there. So they are compared with a peer's change feed. A fork is a suffix of the log, and
 * the last records in common decide.
 */
public final class OwnTailComparison {
  private static final int MAX_COMPARED_RECORDS = 256;

  private final ReplicaContext context;
  private final LocalState local;
  private final LogView log;
  private final Follower follower;
  private final Downloader downloader;
  private final PeerFeeds peerFeeds;
  private final BooleanSupplier isCatchUpUrgent;
  private final ReplicaContext.Stopwatch sinceProgress;

  /** The latest position that is known to be committed. */
  private LogPosition committed = LogPosition.ORIGIN;

  private long matchedIndex;
  private boolean ended;
  private boolean differenceFound;
  private boolean waitReported;
  private long fromIndex;
  private @Nullable Download download;

  /** {@code isCatchUpUrgent} tells whether commits or an election wait for this replica. */
  public OwnTailComparison(
      ReplicaContext context,
      LocalState local,
      Follower follower,
      Downloader downloader,
      BooleanSupplier isCatchUpUrgent) {
    this.context = context;
    this.local = local;
    this.follower = follower;
    this.downloader = downloader;
    this.isCatchUpUrgent = isCatchUpUrgent;
    log = local.log();
    peerFeeds = new PeerFeeds(context, local);
    sinceProgress = context.createStopwatch();
  }

  /** Records that {@code position}, of the log's last term, is committed in the cluster. */
  void recordCommit(LogPosition position) {
    if (log.findProvenIndex(position) > log.findProvenIndex(committed)) {
      committed = position;
      matchedIndex = 0;
      ended = false;
      differenceFound = false;
      sinceProgress.restart();
    }
  }

  /** Continues the comparison, and returns whether a snapshot may now replace the log. */
  boolean advanceComparison() {
    long provenIndex = log.findProvenIndex(committed);
    if (!ended && provenIndex > log.getCommitIndex()) {
      receivePage(provenIndex);
      ended |= !continueAfter(Math.max(matchedIndex, log.getCommitIndex()), provenIndex);
    }
    boolean complete = ended || provenIndex <= log.getCommitIndex();
    if (complete) {
      cancelDownload();
    }
    return complete;
  }

  /**
   * Returns the entries through {@code maxIndex} whose positions are committed, but that the
   * comparison has neither committed nor refuted.
   */
  List<LogEntry> listUndecidedEntries(long maxIndex) {
    long lastIndex = Math.min(maxIndex, log.findProvenIndex(committed));
    return differenceFound || lastIndex <= log.getCommitIndex()
        ? List.of()
        : log.getEntries(
            log.getCommitIndex() + 1, log.findEntryStart(lastIndex + 1) - 1, Long.MAX_VALUE);
  }

  /** Returns false if the entries after {@code startIndex} cannot be decided. */
  private boolean continueAfter(long startIndex, long provenIndex) {
    IndexSet undecided = IndexSet.ofRange(startIndex + 1, provenIndex);
    IndexSet reachable = undecided.intersectWith(peerFeeds.getReachableIndexes());
    if (undecided.isEmpty()) {
      return false;
    } else if (!reachable.isEmpty()) {
      if (download == null) {
        requestPage(reachable.ranges().getLast());
      }
    } else if (countFeeds(feed -> feed.expiryIndex() > provenIndex) > 0) {
      return false;
    } else if (countFeeds(
            feed -> feed.lastIndex() >= provenIndex && feed.expiryIndex() <= startIndex + 1)
        == context.getReplicaCount() - 1) {
      // The other holders have lost their disks, so a revert here would be one failure too many.
      follower.commitProvenEntries(committed);
    } else if (!local.peers().areAllConnected()) {
      return waitForAbsentPeers(undecided);
    }
    return !sinceProgress.hasElapsed(
        isCatchUpUrgent.getAsBoolean()
            ? Timeouts.CONNECT_TIMEOUT_NANOS
            : Timeouts.LEADER_CHANGE_TIMEOUT_NANOS);
  }

  private boolean waitForAbsentPeers(IndexSet undecided) {
    if (isCatchUpUrgent.getAsBoolean()) {
      return false;
    }
    if (!waitReported) {
      waitReported = true;
      context.reportEvent(
          ProtocolEvent.FEED_GAP_FOUND,
          ("no connected peer has the indexes %s, so this replica keeps them and installs no"
                  + " snapshot until the absent replicas run, on their disks or on empty ones")
              .formatted(undecided));
    }
    sinceProgress.restart();
    return true;
  }

  private int countFeeds(Predicate<FeedCoverage> condition) {
    PeerView peers = local.peers();
    return peers.countPeers(peer -> peers.isConnected(peer) && condition.test(peers.getFeed(peer)));
  }

  private void requestPage(IndexSet.Range range) {
    fromIndex = Math.max(range.first(), range.last() - MAX_COMPARED_RECORDS + 1);
    download =
        downloader.startDownload(
            new FeedPage(fromIndex, (int) (range.last() - fromIndex + 1), FeedPage.MAX_BYTES),
            peerFeeds.selectSource(fromIndex),
            Download.Priority.URGENT);
  }

  private void receivePage(long provenIndex) {
    if (download == null) {
      return;
    }
    byte[] page = download.pollContent();
    if (page != null) {
      compareRecords(FeedPageCodec.decodePage(page, fromIndex), provenIndex);
    }
    if (page != null || download.isStalled()) {
      // The next request, if one is needed, goes to another source.
      peerFeeds.recordFailure(download.getSource());
      cancelDownload();
    }
  }

  private void compareRecords(List<AppliedEntry> records, long provenIndex) {
    for (AppliedEntry record : records) {
      long index = record.entry().getIndex();
      if (index > log.getCommitIndex() && index <= provenIndex) {
        LogEntry own = log.getEntry(index).expandCommands(index, index).getFirst();
        if (!removeWallTime(own).equals(removeWallTime(record.entry()))) {
          ended = true;
          differenceFound = true;
          return;
        }
        matchedIndex = Math.max(matchedIndex, index);
        sinceProgress.restart();
      }
    }
    if (matchedIndex > log.getCommitIndex()) {
      LogEntry last = log.getEntry(matchedIndex);
      long index = last.getLastIndex() == matchedIndex ? matchedIndex : last.getFirstIndex() - 1;
      follower.commitProvenEntries(log.getPosition(index));
    }
  }

  /** The feed has a wall time for entries that have none in the log. */
  private static LogEntry removeWallTime(LogEntry entry) {
    return entry.withWallTime(LogEntry.NO_WALL_TIME);
  }

  private void cancelDownload() {
    if (download != null) {
      download.cancel();
      download = null;
    }
  }
}
