package io.sunlog.core.consensus.replication;

import io.sunlog.core.model.disk.DiskEvent;
import io.sunlog.core.model.disk.DiskRequest;
import io.sunlog.core.model.log.LogEntry;
import io.sunlog.core.model.message.CommitOffer;
import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.support.Limits;
import io.sunlog.core.model.support.ReplicaSets;
import io.sunlog.core.model.support.Timeouts;
import io.sunlog.core.state.LocalState;
import io.sunlog.core.state.context.ReplicaContext;
import io.sunlog.core.state.durable.LogView;
import io.sunlog.core.state.peer.PeerView;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/**
 * Sends a leader's appends, from memory or from disk, when {@link Pacing} allows them.
 *
 * <p>Appends are pipelined within a window of bytes. Followers at the same index share one message,
 * so it is encoded once.
 */
final class AppendSender {
  /** A read of one batch that takes this long shows a failing disk. */
  private static final long SLOW_READ_NANOS = 200 * Timeouts.MILLISECOND;

  /** A larger first append follows an empty one, which makes the leader known at once. */
  private static final int MAX_FIRST_APPEND_BYTES = 16 << 10;

  private final ReplicaContext context;
  private final LocalState local;
  private final LogView log;
  private final Pacing pacing;
  private final CommitOfferer offerer;
  private final List<FollowerProgress> followers;
  private final RelaySelector relays;
  private final SlowStart slowStart;
  private final long term;
  private final long takeoverIndex;

  /** False after the handoff entry, from which on nothing is paced. */
  private final BooleanSupplier leading;

  private boolean lastReadSlow;
  private int contactedFollowers = ReplicaSets.EMPTY;

  /** The followers that get a read round's reply from the present flush. */
  private int readingGateways = ReplicaSets.EMPTY;

  /** The last entry that the present flush may send. */
  private long sendableIndex;

  AppendSender(
      ReplicaContext context,
      LocalState local,
      Pacing pacing,
      CommitOfferer offerer,
      List<FollowerProgress> followers,
      long takeoverIndex,
      BooleanSupplier leading) {
    this.context = context;
    this.local = local;
    this.pacing = pacing;
    this.offerer = offerer;
    this.followers = followers;
    this.takeoverIndex = takeoverIndex;
    this.leading = leading;
    log = local.log();
    relays = new RelaySelector(context, local, followers);
    term = local.terms().getTerm();
    slowStart = new SlowStart(log, term, takeoverIndex, context.getReplicaCount());
  }

  void sendAppends() {
    pacing.observeLog();
    relays.stopFailedRelays(leading.getAsBoolean());
    boolean heartbeatDue = false;
    for (FollowerProgress progress : followers) {
      heartbeatDue |= progress.heartbeatDue;
      if (progress.nextIndex <= log.getBase().index()) {
        progress.startProbing(log.getBase().index() + 1);
      }
      progress.entriesDue = areEntriesDue(progress);
    }
    int nearestQuorum = findNearestFollowers(log.getQuorums().replicationQuorum() - 1);
    includeNearestFollower(nearestQuorum);
    sendableIndex = findSendableIndex(nearestQuorum);
    for (FollowerProgress progress : followers) {
      while (needsCachedEntries(progress)) {
        sendAppend(
            findFollowersAt(progress.nextIndex, this::needsCachedEntries),
            progress.nextIndex,
            log.getEntries(
                progress.nextIndex,
                Math.min(sendableIndex, getReleasedIndex(progress)),
                Math.min(
                    context.getLimits().maxBatchBytes(), slowStart.getAvailableBytes(progress))));
      }
      readEntriesIfNeeded(progress);
    }
    for (FollowerProgress progress : followers) {
      if (progress.relay != null && progress.heartbeatDue) {
        sendDirectHeartbeat(progress);
      } else if (needsEmptyAppend(progress)) {
        sendAppend(
            findFollowersAt(progress.nextIndex, this::needsEmptyAppend),
            progress.nextIndex,
            List.of());
      }
    }
    if (heartbeatDue && leading.getAsBoolean()) {
      relays.selectRelays();
    }
    readingGateways = ReplicaSets.EMPTY;
  }

  void recordReadReply(int gateway) {
    readingGateways |= ReplicaSets.of(gateway);
  }

  void announceCommitIndex(int follower) {
    context.sendMessage(follower, createAppend(log.getCommitIndex() + 1, List.of(), false));
  }

  void completeRead(FollowerProgress progress, DiskEvent.EntriesRead event) {
    lastReadSlow =
        progress.readingDisk && context.getNowNanos() - progress.readStartNanos >= SLOW_READ_NANOS;
    progress.readingDisk = false;
    if (!event.entries().isEmpty()
        && !progress.probing
        && progress.relay == null
        && event.request().fromIndex() == progress.nextIndex
        && progress.nextIndex > log.getBase().index()) {
      sendInBatches(progress, event.entries());
    }
  }

  boolean isReadingSlowly() {
    return lastReadSlow && followers.stream().anyMatch(progress -> progress.readingDisk);
  }

  boolean isWindowOpen(FollowerProgress progress) {
    return progress.isWindowOpen(context.getLimits().getMaxUnacknowledgedBytes());
  }

  boolean isHeldOnlyByPacing(FollowerProgress progress) {
    return progress.lastBatchEndedLog && needsEntries(progress);
  }

  private boolean needsEntries(FollowerProgress progress) {
    return progress.nextIndex <= getReleasedIndex(progress)
        && isWindowOpen(progress)
        && slowStart.getAvailableBytes(progress) > 0;
  }

  private long getReleasedIndex(FollowerProgress progress) {
    return log.getLastIndex() - progress.backlog.getHeldEntryCount();
  }

  private boolean needsCachedEntries(FollowerProgress progress) {
    return progress.entriesDue
        && needsEntries(progress)
        && progress.nextIndex >= log.getFirstCachedIndex()
        && progress.nextIndex <= sendableIndex;
  }

  private int findNearestFollowers(int count) {
    PeerView peers = local.peers();
    return peers.findNearestPeers(count, peers::isHealthy);
  }

  /**
   * Adds the nearest follower, if it is in this region, to each batch for a member of the set
   * {@code nearestQuorum}. It then wins the election if this leader fails, and its first commit is
   * as fast as this leader's.
   */
  private void includeNearestFollower(int nearestQuorum) {
    boolean batchDue = false;
    for (FollowerProgress progress : followers) {
      batchDue |= progress.entriesDue && ReplicaSets.contains(nearestQuorum, progress.follower);
    }
    int nearest = batchDue ? findNearestFollowers(1) : ReplicaSets.EMPTY;
    for (FollowerProgress progress : followers) {
      if (ReplicaSets.contains(nearest, progress.follower)
          && Pacing.isInOwnRegion(context, progress.follower)) {
        progress.entriesDue = progress.relay == null && needsEntries(progress);
      }
    }
  }

  /**
   * Returns the last entry that pacing does not hold back from all of the nearest quorum. A distant
   * follower with a later one would win the election if this leader failed.
   */
  private long findSendableIndex(int nearest) {
    long index = 0;
    for (FollowerProgress progress : followers) {
      if (ReplicaSets.contains(nearest, progress.follower)) {
        boolean held = !progress.entriesDue && isHeldOnlyByPacing(progress);
        index = Math.max(index, held ? progress.nextIndex - 1 : log.getLastIndex());
      }
    }
    return nearest == ReplicaSets.EMPTY ? log.getLastIndex() : index;
  }

  private boolean needsEmptyAppend(FollowerProgress progress) {
    if (progress.relay != null) {
      return false;
    }
    return progress.heartbeatDue
        || isOfferDue(progress, progress.nextIndex - 1)
        || (!progress.probing
            && progress.announcedCommitIndex
                < Math.min(log.getCommitIndex(), progress.nextIndex - 1)
            && isCommitIntervalOver(progress));
  }

  /** Returns whether the follower's unsent entries have waited for long enough. */
  private boolean areEntriesDue(FollowerProgress progress) {
    if (progress.relay != null || !needsEntries(progress)) {
      return false;
    }
    long intervalNanos = pacing.getEntryIntervalNanos(progress.follower);
    return progress.heartbeatDue
        || !leading.getAsBoolean()
        || progress.sinceEntries.hasElapsedOrRequestFlush(intervalNanos)
        || (progress.nextIndex <= offerer.getOffer().index()
            && isOfferDue(progress, Long.MAX_VALUE))
        // An announcement takes the entries along if it covers some, or if they are nearly due.
        || (progress.announcedCommitIndex < log.getCommitIndex()
            && (progress.nextIndex <= log.getCommitIndex()
                || progress.sinceEntries.hasElapsed(
                    intervalNanos
                        - pacing.getCommitIntervalNanos(
                            progress.follower, progress.announcedCommitIndex)))
            && isCommitIntervalOver(progress));
  }

  /** Returns whether a request of the follower waits for the offer, up to {@code maxIndex}. */
  private boolean isOfferDue(FollowerProgress progress, long maxIndex) {
    CommitOffer offer = offerer.getOffer();
    long knownIndex = Math.max(progress.announcedOfferIndex, log.getCommitIndex());
    if (progress.probing
        || !offer.isAddressedTo(progress.follower)
        || Math.min(offer.index(), maxIndex) <= knownIndex) {
      return false;
    }
    return ReplicaSets.contains(readingGateways, progress.follower)
        || (knownIndex < offerer.getAwaitedIndex(progress.follower)
            && progress.sinceCommitAnnouncement.hasElapsedOrRequestFlush(
                pacing.getAwaitedIntervalNanos(progress.follower)));
  }

  private boolean isCommitIntervalOver(FollowerProgress progress) {
    return !leading.getAsBoolean()
        || ReplicaSets.contains(readingGateways, progress.follower)
        || progress.sinceCommitAnnouncement.hasElapsedOrRequestFlush(
            pacing.getCommitIntervalNanos(progress.follower, progress.announcedCommitIndex));
  }

  private void readEntriesIfNeeded(FollowerProgress progress) {
    if (needsEntries(progress)
        && progress.nextIndex < log.getFirstCachedIndex()
        && !progress.readingDisk) {
      progress.readingDisk = true;
      progress.readStartNanos = context.getNowNanos();
      // Commits may wait for this follower, and the disk may be slow, so a read fills the window.
      Limits limits = context.getLimits();
      int maxBytes = Math.max(limits.maxBatchBytes(), limits.getMaxUnacknowledgedBytes());
      context.submitDiskRequest(
          new DiskRequest.ReadEntries(
              progress.follower,
              progress.nextIndex,
              Math.min(log.getFirstCachedIndex() - 1, getReleasedIndex(progress)),
              maxBytes));
    }
  }

  private int findFollowersAt(long nextIndex, Predicate<FollowerProgress> condition) {
    int found = ReplicaSets.EMPTY;
    for (FollowerProgress progress : followers) {
      if (progress.nextIndex == nextIndex && condition.test(progress)) {
        found |= ReplicaSets.of(progress.follower);
      }
    }
    return found;
  }

  private void sendInBatches(FollowerProgress progress, List<LogEntry> entries) {
    int start = 0;
    long sizeBytes = 0;
    for (int end = 1; end <= entries.size(); end++) {
      sizeBytes += entries.get(end - 1).getEncoded().length;
      if (sizeBytes >= context.getLimits().maxBatchBytes() || end == entries.size()) {
        sendAppend(
            ReplicaSets.of(progress.follower), progress.nextIndex, entries.subList(start, end));
        start = end;
        sizeBytes = 0;
      }
    }
  }

  private void sendDirectHeartbeat(FollowerProgress progress) {
    progress.heartbeatDue = false;
    context.sendMessage(
        progress.follower, createAppend(progress.getDirectNextIndex(), List.of(), true));
  }

  private void sendAppend(int recipients, long nextIndex, List<LogEntry> entries) {
    int newFollowers = recipients & ~contactedFollowers;
    contactedFollowers |= recipients;
    if (newFollowers != ReplicaSets.EMPTY
        && entries.stream().mapToLong(entry -> entry.getEncoded().length).sum()
            > MAX_FIRST_APPEND_BYTES) {
      // A partial message counts as contact only if it is from the known leader.
      context.multicastMessage(newFollowers, createAppend(nextIndex, List.of(), false));
    }
    boolean replyRequested = false;
    for (FollowerProgress progress : followers) {
      if (ReplicaSets.contains(recipients, progress.follower)) {
        replyRequested |= progress.heartbeatDue;
        recordAppend(progress, entries);
        progress.heartbeatDue = false;
      } else if (progress.relay != null
          && ReplicaSets.contains(recipients, progress.relay.follower)
          && progress.nextIndex == nextIndex) {
        recordAppend(progress, entries);
      }
    }
    Message.Append append = createAppend(nextIndex, entries, replyRequested);
    int remainingRecipients = recipients;
    for (FollowerProgress progress : followers) {
      if (ReplicaSets.contains(recipients, progress.follower)
          && progress.relayRecipients != ReplicaSets.EMPTY) {
        remainingRecipients &= ~ReplicaSets.of(progress.follower);
        context.sendMessage(
            progress.follower, append.withRelayRecipients(progress.relayRecipients));
      }
    }
    if (remainingRecipients != ReplicaSets.EMPTY) {
      context.multicastMessage(remainingRecipients, append);
    }
  }

  private void recordAppend(FollowerProgress progress, List<LogEntry> entries) {
    if (!entries.isEmpty()) {
      long earlierBytes = progress.getUnacknowledgedBytes();
      progress.recordBatch(entries, context.getNowNanos());
      slowStart.recordSentBytes(
          progress.follower, progress.getUnacknowledgedBytes() - earlierBytes);
      progress.lastBatchEndedLog = progress.nextIndex > sendableIndex;
    }
    long commitIndex = Math.min(log.getCommitIndex(), progress.nextIndex - 1);
    CommitOffer offer = offerer.getOffer();
    long offerIndex =
        offer.isAddressedTo(progress.follower)
            ? Math.min(offer.index(), progress.nextIndex - 1)
            : 0;
    if (commitIndex > progress.announcedCommitIndex
        || offerIndex > Math.max(commitIndex, progress.announcedOfferIndex)) {
      progress.sinceCommitAnnouncement.restart();
      if (!progress.heartbeatDue) {
        pacing.recordAnnouncement(
            progress.follower, ReplicaSets.contains(readingGateways, progress.follower));
      }
    }
    progress.announcedCommitIndex = commitIndex;
    progress.announcedOfferIndex = offerIndex;
  }

  private Message.Append createAppend(
      long nextIndex, List<LogEntry> entries, boolean replyRequested) {
    return new Message.Append(
        term,
        takeoverIndex,
        leading.getAsBoolean(),
        replyRequested,
        log.getPosition(nextIndex - 1),
        entries,
        log.getCommitIndex(),
        local.terms().getQuorumReaders(),
        ReplicaSets.EMPTY,
        offerer.getOffer());
  }
}
