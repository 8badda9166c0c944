package io.sunlog.core.recovery;

import io.sunlog.core.model.log.FeedPageCodec;
import io.sunlog.core.model.log.LogEntry;
import io.sunlog.core.model.log.LogPosition;
import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.message.TransferObject;
import io.sunlog.core.model.support.ReplicaSets;
import io.sunlog.core.model.support.Timeouts;
import io.sunlog.core.state.LocalState;
import io.sunlog.core.state.context.ReplicaContext;
import io.sunlog.core.state.durable.LogView;
import io.sunlog.core.state.durable.Metadata;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Stops a replica whose leader lacks an entry that the replica knows to be committed. The cluster
 * has then lost that entry, and this disk may hold its last copy.
 */
public final class CommitGuard {
  /** How long a snapshot waits for its sender's feed record. */
  private static final long FEED_COMPARISON_TIMEOUT_NANOS = 3000 * Timeouts.MILLISECOND;

  private final ReplicaContext context;
  private final LocalState local;
  private final Metadata metadata;
  private final Recovery recovery;

  /** The term of each peer's last heartbeat reply. */
  private final long[] comparedTerms;

  /** For each peer, the time since the first request for its feed record, or null. */
  private final ReplicaContext.@Nullable Stopwatch[] sinceFeedRequests;

  private int peersWithComparedFeed = ReplicaSets.EMPTY;

  public CommitGuard(
      ReplicaContext context, LocalState local, Metadata metadata, Recovery recovery) {
    this.context = context;
    this.local = local;
    this.metadata = metadata;
    this.recovery = recovery;
    comparedTerms = new long[context.getReplicaCount()];
    sinceFeedRequests = new ReplicaContext.Stopwatch[comparedTerms.length];
  }

  /** Records where committed terms start and end, for peers that return after a compaction. */
  public void recordTermBoundaries() {
    LogView log = local.log();
    // The saved commit index must be in the last recorded term.
    for (long startIndex = findUnrecordedTermStart();
        startIndex <= log.getCommitIndex() && log.hasClientEntriesThrough(log.getCommitIndex());
        startIndex = findUnrecordedTermStart()) {
      if (startIndex > log.getBase().index() && local.metadata().getLastCommittedTerm() > 0) {
        metadata.addTermBoundary(log.getPosition(startIndex - 1));
      }
      metadata.addTermBoundary(log.getPosition(startIndex));
    }
  }

  /**
   * Records {@code termEnd}, a peer's last committed entry of a term that a snapshot has skipped.
   */
  public void adoptTermEnd(LogPosition termEnd) {
    // A recovery may have discarded committed entries of an earlier epoch.
    if (termEnd.term() >= metadata.getEpoch().term()) {
      metadata.adoptTermEnd(termEnd);
    }
  }

  private long findUnrecordedTermStart() {
    return 1
        + local
            .log()
            .findLastPossibleMatch(
                new LogPosition(local.metadata().getLastCommittedTerm(), Long.MAX_VALUE));
  }

  /** Compares the committed entries with those of {@code sender}. */
  public void handleReply(int sender, Message.HeartbeatReply reply) {
    LogPosition start = reply.disk().nextTermStart();
    if (start.index() > 0 && start.term() >= local.metadata().getEpoch().term()) {
      admitPosition(sender, start);
    }
    // The peer no longer knows where this log's last term ended, but its feed may.
    // It may report the end of an earlier term instead, which it keeps for another replica.
    LogPosition termEnd = reply.disk().termEnd();
    boolean termEndKnown = termEnd.index() > 0 && termEnd.index() + 1 == start.index();
    if (start.index() > 0 && !termEndKnown && needsFeedComparison(sender)) {
      TransferObject page = new TransferObject.FeedPage(local.log().getCommitIndex(), 1, 1);
      int length = FeedPageCodec.TERM_BYTES;
      context.sendMessage(sender, new Message.Fetch(page, 0, length, length, 0));
    } else {
      comparedTerms[sender] = reply.term();
    }
  }

  /** Compares a feed record of {@code sender} that this guard has requested. */
  public void handleTransferMessage(int sender, Message.TransferMessage message) {
    if (!(message.object() instanceof TransferObject.FeedPage(long index, _, _))) {
      return;
    }
    if (message instanceof Message.Refusal) {
      comparePositions(sender, index, List.of());
    } else if (message instanceof Message.Chunk chunk && chunk.offset() == 0) {
      long term = FeedPageCodec.decodeFirstTerm(chunk.data());
      comparePositions(sender, index, List.of(new LogPosition(term, index)));
    }
  }

  private void comparePositions(int sender, long fromIndex, List<LogPosition> positions) {
    LogView log = local.log();
    if (sinceFeedRequests[sender] == null || fromIndex != log.getCommitIndex()) {
      return;
    }
    peersWithComparedFeed |= ReplicaSets.of(sender);
    for (LogPosition position : positions) {
      // Of two entries at one index, the cluster has lost the earlier term's.
      if (position.term() > log.getTerm(log.getCommitIndex())
          && position.term() >= local.metadata().getEpoch().term()) {
        admitPosition(sender, position);
      }
    }
  }

  private boolean needsFeedComparison(int peer) {
    LogView log = local.log();
    if (ReplicaSets.contains(peersWithComparedFeed, peer)
        || log.hasOnlyRestoredState()
        || !log.hasClientEntriesThrough(log.getCommitIndex())) {
      return false;
    }
    ReplicaContext.Stopwatch sinceRequest =
        Objects.requireNonNullElseGet(sinceFeedRequests[peer], context::startStopwatch);
    sinceFeedRequests[peer] = sinceRequest;
    return !sinceRequest.hasElapsed(FEED_COMPARISON_TIMEOUT_NANOS);
  }

  /**
   * A snapshot replaces the log unseen, so a reply of its sender in {@code term} must precede it.
   */
  public boolean admitsSnapshot(int sender, long term) {
    return comparedTerms[sender] >= term;
  }

  /**
   * Returns whether {@code append} agrees with the committed entries, and starts the stop if not.
   */
  public boolean admitAppend(int sender, Message.Append append) {
    // The positions are tested in ascending order, so that the message names the lowest index.
    LogPosition takeover = new LogPosition(append.term(), append.takeoverIndex());
    if ((takeover.index() <= append.previous().index() && !admitPosition(sender, takeover))
        || !admitPosition(sender, append.previous())) {
      return false;
    }
    for (LogEntry entry : append.entries()) {
      long lastIndex = Math.min(entry.getLastIndex(), local.log().getCommitIndex());
      if (entry.getFirstIndex() > lastIndex) {
        break;
      }
      if (!admitPosition(sender, new LogPosition(entry.getTerm(), entry.getFirstIndex()))
          || !admitPosition(sender, new LogPosition(entry.getTerm(), lastIndex))) {
        return false;
      }
    }
    return admitPosition(sender, takeover);
  }

  /** As {@link #admitAppend}, for one {@code position} in the log of {@code sender}. */
  private boolean admitPosition(int sender, LogPosition position) {
    LogView log = local.log();
    boolean agrees =
        position.index() > log.getCommitIndex()
            || log.contains(position)
            || (position.index() < log.getBase().index()
                && position.term() <= log.getBase().term());
    if (!agrees) {
      recovery.stopWhenDurable(describeConflict(sender, position));
    }
    return agrees;
  }

  private String describeConflict(int sender, LogPosition position) {
    return ("the cluster has lost committed entries, at least the indexes %d to %d: %s has another"
            + " entry, of term %d, at index %d. This data directory may hold their last copy and"
            + " keeps them; move it away, read them with `sunlog log`, and start the replica on an"
            + " empty directory")
        .formatted(
            position.index(),
            local.log().getCommitIndex(),
            context.getReplicaId(sender),
            position.term(),
            position.index());
  }
}
