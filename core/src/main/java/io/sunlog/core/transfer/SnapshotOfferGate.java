package io.sunlog.core.transfer;

import io.sunlog.core.consensus.replication.Follower;
import io.sunlog.core.execution.Applier;
import io.sunlog.core.model.log.LogPosition;
import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.support.ReplicaSets;
import io.sunlog.core.model.support.Timeouts;
import io.sunlog.core.recovery.RevertDetector;
import io.sunlog.core.state.LocalState;
import io.sunlog.core.state.context.ReplicaContext;
import io.sunlog.core.state.durable.LogView;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Defers a snapshot offer until the log's applicable entries are in the change feed. The install
 * discards the log, which may be one of an entry's few copies.
 */
public final class SnapshotOfferGate {
  private final ReplicaContext context;
  private final LocalState local;
  private final Follower follower;
  private final RevertDetector revertDetector;
  private final OwnTailComparison ownTail;
  private final Applier applier;

  /** For each peer, a committed position from its last heartbeat reply. */
  private final LogPosition[] termEnds;

  private @Nullable Runnable pendingHandler;
  private LogPosition pendingSnapshot = LogPosition.ORIGIN;

  /** The set of the peers that have not answered the {@link Message.TermEndsRequest}. */
  private int awaitedPeers = ReplicaSets.EMPTY;

  private final ReplicaContext.Stopwatch sinceRequest;

  public SnapshotOfferGate(
      ReplicaContext context,
      LocalState local,
      Follower follower,
      RevertDetector revertDetector,
      OwnTailComparison ownTail,
      Applier applier) {
    this.context = context;
    sinceRequest = context.createStopwatch();
    this.local = local;
    this.follower = follower;
    this.revertDetector = revertDetector;
    this.ownTail = ownTail;
    this.applier = applier;
    termEnds = new LogPosition[local.metadata().getReplicaCount()];
    Arrays.fill(termEnds, LogPosition.ORIGIN);
  }

  public void recordTermEnd(int peer, LogPosition termEnd) {
    termEnds[peer] = termEnd;
  }

  /** Runs {@code handler} now or in a later flush, unless another offer replaces it first. */
  public void deferOffer(LogPosition snapshot, Runnable handler) {
    commitCommonPrefix(snapshot);
    pendingSnapshot = snapshot;
    for (LogPosition termEnd : termEnds) {
      commitThroughTermEnd(termEnd);
    }
    if (pendingHandler == null && hasSeveralUncommittedTerms()) {
      requestTermEnds();
    }
    pendingHandler = handler;
    flush();
  }

  public void flush() {
    if (pendingHandler != null
        && ownTail.advanceComparison()
        && !isAwaitingTermEnds()
        && applier.getAppliedIndex() >= applier.getApplicableIndex()
        && local.disk().getFeed().isWrittenThrough(applier.getApplicableIndex())) {
      Runnable handler = pendingHandler;
      pendingHandler = null;
      if (revertDetector.admitSnapshot(pendingSnapshot)) {
        follower.prepareForSnapshot(pendingSnapshot);
        handler.run();
      }
    }
  }

  /** Heartbeat replies report the end of the log's last term only. */
  private boolean hasSeveralUncommittedTerms() {
    LogView log = local.log();
    return log.getCommitIndex() < log.getLastIndex()
        && log.getTerm(log.getCommitIndex() + 1) < log.getLastPosition().term();
  }

  private boolean isAwaitingTermEnds() {
    return awaitedPeers != ReplicaSets.EMPTY
        && !sinceRequest.hasElapsed(Timeouts.RESEND_INTERVAL_NANOS)
        && hasSeveralUncommittedTerms();
  }

  private void requestTermEnds() {
    awaitedPeers =
        TermEndFetcher.requestTermEnds(
            context, local.peers(), _ -> true, local.log().getLastPosition().term());
    sinceRequest.restart();
  }

  void handleRequest(int peer, Message.TermEndsRequest request) {
    List<LogPosition> ends = new ArrayList<>();
    LogPosition end = local.metadata().findTermEnd(request.maxTerm());
    while (end.term() > 0 && !local.metadata().isRejoinRequired()) {
      ends.add(end);
      end = local.metadata().findTermEnd(end.term() - 1);
    }
    context.sendMessage(peer, new Message.TermEndsReply(ends));
  }

  void handleReply(int peer, Message.TermEndsReply reply) {
    if (pendingHandler != null) {
      awaitedPeers &= ~ReplicaSets.of(peer);
      reply.termEnds().forEach(this::commitThroughTermEnd);
    }
  }

  private void commitThroughTermEnd(LogPosition termEnd) {
    // A recovery may have discarded committed entries of an earlier epoch.
    if (termEnd.term() >= local.metadata().getEpoch().term() && pendingSnapshot.isAfter(termEnd)) {
      commitCommonPrefix(termEnd);
    }
  }

  /** A position proves nothing about an entry that a reverted leader may have written again. */
  private void commitCommonPrefix(LogPosition committed) {
    if (revertDetector.mayHaveForkedIn(committed.term())) {
      ownTail.recordCommit(committed);
    } else {
      follower.commitProvenEntries(committed);
    }
  }
}
