package io.sunlog.core.consensus.replication;

import static io.sunlog.core.model.support.Invariants.checkInvariant;

import io.sunlog.core.model.log.LogEntry;
import io.sunlog.core.model.support.ReplicaSets;
import io.sunlog.core.model.support.Timeouts;
import io.sunlog.core.state.context.ReplicaContext;
import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a leader knows of one follower's log, and what it has sent there. */
final class FollowerProgress {
  /** {@code queuedBytes} were unacknowledged once the batch was sent, its own included. */
  private record SentBatch(long lastIndex, long sizeBytes, long sentNanos, long queuedBytes) {}

  private final ArrayDeque<SentBatch> unacknowledged = new ArrayDeque<>();
  private long unacknowledgedBytes;

  // The first batch after the latest probe.
  private final ReplicaContext.Stopwatch sinceResumption;
  private long resumedIndex;
  private boolean resuming;

  final int follower;
  final ReplicaContext.Stopwatch sinceReply;
  final ReplicaContext.Stopwatch sinceVoterReply;
  final ReplicaContext.Stopwatch sinceCommitAnnouncement;
  final ReplicaContext.Stopwatch sinceEntries;
  final ReplicaContext.Stopwatch sinceCatchUp;
  final ReplicaContext.Stopwatch sinceRelayEnd;
  final BacklogRelease backlog;

  /** The start of the follower to which the indexes belong. */
  long bootId;

  /** The start of an entry, except while {@link #probing}. */
  long nextIndex;

  long matchedIndex;

  /** The last index that the follower has acknowledged as durable while it was a voter. */
  long votingIndex;

  /** Whether the boot id has changed, and no heartbeat from after that change has a reply yet. */
  boolean startUnconfirmed;

  long bootIdChangeNanos;

  long announcedCommitIndex;
  long announcedOfferIndex;

  /** While true, only empty appends go out, until one shows that the entry before them matches. */
  boolean probing;

  /** Where the follower's log ended when it was last told to catch up, until it next matches. */
  long catchUpIndex = Long.MAX_VALUE;

  boolean heartbeatDue = true;

  /** Whether the present flush sends the unsent entries, or {@link Pacing} holds them back. */
  boolean entriesDue;

  /** Whether the last batch had every entry that could be sent at that time. */
  boolean lastBatchEndedLog;

  /** The follower that passes its appends on to this one, or null if they are sent directly. */
  @Nullable FollowerProgress relay;

  /** The followers whose {@link #relay} is this one. */
  int relayRecipients = ReplicaSets.EMPTY;

  private long firstRelayedIndex;

  boolean readingDisk;
  long readStartNanos;

  FollowerProgress(ReplicaContext context, int follower, long bootId, long nextIndex) {
    this.follower = follower;
    this.bootId = bootId;
    this.nextIndex = nextIndex;
    sinceReply = context.startStopwatch();
    sinceVoterReply = context.startStopwatch();
    sinceCommitAnnouncement = context.createStopwatch();
    sinceEntries = context.createStopwatch();
    sinceCatchUp = context.createStopwatch();
    sinceResumption = context.createStopwatch();
    sinceRelayEnd = context.createStopwatch();
    backlog = new BacklogRelease(context);
  }

  /** Forgets the acknowledgements of another start, whose disk may be gone. */
  void observeBootId(long senderBootId) {
    if (bootId != senderBootId) {
      bootId = senderBootId;
      matchedIndex = 0;
      votingIndex = 0;
    }
  }

  void recordBatch(List<LogEntry> entries, long nowNanos) {
    long sizeBytes = 0;
    for (LogEntry entry : entries) {
      sizeBytes += entry.getEncoded().length;
    }
    long firstIndex = entries.getFirst().getFirstIndex();
    checkInvariant(
        firstIndex == nextIndex, "entry %d is sent in place of entry %d", firstIndex, nextIndex);
    if (resuming) {
      resuming = false;
      resumedIndex = Math.max(resumedIndex, nextIndex);
      sinceResumption.restart();
    }
    nextIndex = entries.getLast().getLastIndex() + 1;
    sinceEntries.restart();
    unacknowledgedBytes += sizeBytes;
    unacknowledged.addLast(new SentBatch(nextIndex - 1, sizeBytes, nowNanos, unacknowledgedBytes));
  }

  void acknowledgeThrough(long durableIndex) {
    while (!unacknowledged.isEmpty() && unacknowledged.getFirst().lastIndex() <= durableIndex) {
      unacknowledgedBytes -= unacknowledged.removeFirst().sizeBytes();
    }
  }

  void startRelay(FollowerProgress newRelay) {
    checkInvariant(
        nextIndex == newRelay.nextIndex,
        "a follower at %d has a relay at %d",
        nextIndex,
        newRelay.nextIndex);
    relay = newRelay;
    relay.relayRecipients |= ReplicaSets.of(follower);
    firstRelayedIndex = nextIndex;
  }

  /** Returns to direct appends, which repeat the relayed entries that are not acknowledged. */
  void stopRelay() {
    if (relay == null) {
      return;
    }
    nextIndex = getDirectNextIndex();
    relay.relayRecipients &= ~ReplicaSets.of(follower);
    relay = null;
    announcedCommitIndex = 0;
    announcedOfferIndex = 0;
    sinceRelayEnd.restart();
    while (!unacknowledged.isEmpty() && unacknowledged.getLast().lastIndex() >= nextIndex) {
      unacknowledgedBytes -= unacknowledged.removeLast().sizeBytes();
    }
  }

  /** Returns the index at which a direct append matches, even if it overtakes the relayed ones. */
  long getDirectNextIndex() {
    return relay == null ? nextIndex : Math.max(firstRelayedIndex, matchedIndex + 1);
  }

  boolean getsNewEntries() {
    return !probing && backlog.getHeldEntryCount() == 0;
  }

  long getUnacknowledgedBytes() {
    return unacknowledgedBytes;
  }

  void startProbing(long newNextIndex) {
    stopRelay();
    probing = true;
    resuming = true;
    lastBatchEndedLog = false;
    nextIndex = newNextIndex;
    unacknowledged.clear();
    unacknowledgedBytes = 0;
  }

  /** The same entries are sent again at most once in each heartbeat interval. */
  boolean isWindowOpen(long maxBytes) {
    boolean repeatsTooSoon =
        resuming
            && nextIndex <= resumedIndex
            && !sinceResumption.hasElapsed(Timeouts.HEARTBEAT_INTERVAL_NANOS);
    return !probing && !repeatsTooSoon && unacknowledgedBytes < maxBytes;
  }

  /**
   * Returns whether the receipt, durable or not, of a batch sent by {@code sentNanos} is
   * unconfirmed.
   */
  boolean hasUnconfirmedBatchSentBy(long sentNanos) {
    return hasBatchAfter(matchedIndex, sentNanos);
  }

  /** Returns whether an unacknowledged batch sent by {@code sentNanos} ends after {@code index}. */
  boolean hasBatchAfter(long index, long sentNanos) {
    for (SentBatch batch : unacknowledged) {
      if (batch.sentNanos() - sentNanos > 0) {
        break;
      }
      if (batch.lastIndex() > index) {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns an upper bound on the link's rate, which has not sufficed for the oldest unconfirmed
   * batch and the bytes before it. It is infinite without such a batch.
   */
  double estimateBytesPerNano(long nowNanos) {
    for (SentBatch batch : unacknowledged) {
      if (batch.lastIndex() > matchedIndex) {
        return (double) batch.queuedBytes() / (nowNanos - batch.sentNanos());
      }
    }
    return Double.POSITIVE_INFINITY;
  }

  long getOldestUnacknowledgedAgeNanos(long nowNanos) {
    return unacknowledged.isEmpty() ? 0 : nowNanos - unacknowledged.getFirst().sentNanos();
  }
}
