package io.sunlog.core.election;

import io.sunlog.core.disk.DiskWriter;
import io.sunlog.core.disk.Metadata;
import io.sunlog.core.host.LocalState;
import io.sunlog.core.host.ReplicaContext;
import io.sunlog.core.host.Timeouts;
import io.sunlog.core.log.ReplicatedLog;
import io.sunlog.core.message.Message;
import io.sunlog.core.quorum.Membership;
import io.sunlog.core.recovery.Recovery;

/** Decides whether to grant a vote or a pre-vote. */
public final class Voter {
  private static final long BACKOFF_STEP = 500 * Timeouts.MILLISECOND;
  private static final int MAX_BACKOFF_STEPS = 4;

  private final ReplicaContext context;
  private final TermState terms;
  private final ReplicatedLog log;
  private final Metadata metadata;
  private final DiskWriter disk;
  private final Recovery recovery;
  private final ReplicaContext.Stopwatch sinceElectionStart;
  private long observedTerm;
  private long votedTerm;
  private int votedFor = Membership.NO_REPLICA;

  /** The earlier terms in a row in which no leader was heard. */
  private int failedElectionCount;

  public Voter(ReplicaContext context, LocalState local, Recovery recovery) {
    this.context = context;
    this.terms = local.terms();
    this.log = local.log();
    this.metadata = local.metadata();
    this.disk = local.disk();
    this.recovery = recovery;
    sinceElectionStart = context.createStopwatch();
    // An earlier start may have voted in this term.
    votedTerm = terms.getTerm();
    observedTerm = votedTerm;
  }

  public void handleRequest(int candidate, long candidateBootId, Message.VoteRequest request) {
    if (!isAcceptable(request)) {
      return;
    }
    Runnable sendReply =
        () -> {
          // The disk can be flagged while the vote awaits its fsync.
          if (recovery.isVoter() || !request.bootIds().isEmpty()) {
            context.sendMessage(
                candidate,
                new Message.VoteReply(
                    request.term(), request.preVote(), candidateBootId, recovery.getMark()));
          }
        };
    if (request.preVote()) {
      if (request.term() > terms.getTerm()) {
        sendReply.run();
      }
    } else if (castVote(candidate, request)) {
      disk.runWhenDurable(sendReply);
    }
  }

  /** Votes for {@code candidate}, unless the term is another or its vote is spent. */
  boolean castVote(int candidate, Message.VoteRequest request) {
    if (request.term() != terms.getTerm()) {
      return false;
    }
    if (votedTerm == request.term()) {
      return votedFor == candidate;
    }
    votedTerm = request.term();
    votedFor = candidate;
    observeElectionStart();
    sinceElectionStart.restart();
    if (!request.bootIds().isEmpty()) {
      metadata.recordUnanimousVote();
    }
    return true;
  }

  /**
   * Starts the timeout of a new term's election. Heartbeats announce the term before its candidate
   * has finished its fsync and asks for votes, and another candidate must wait from then on.
   */
  void observeElectionStart() {
    if (observedTerm != terms.getTerm()) {
      observedTerm = terms.getTerm();
      failedElectionCount =
          terms.isLeaderSilentFor(sinceElectionStart.getElapsedNanos())
              ? failedElectionCount + 1
              : 0;
      sinceElectionStart.restart();
    }
  }

  /**
   * Returns whether the latest election may still succeed. The timeout grows with each failure, or
   * slow disks would never finish an election before the next one began.
   */
  boolean isAwaitingElection(long timeoutNanos) {
    return !sinceElectionStart.hasElapsed(
            timeoutNanos + Math.min(failedElectionCount, MAX_BACKOFF_STEPS) * BACKOFF_STEP)
        && terms.isLeaderSilentFor(sinceElectionStart.getElapsedNanos());
  }

  private boolean isAcceptable(Message.VoteRequest request) {
    return (request.preVote() ? terms.allowsPreVote() : terms.allowsVote())
        && !disk.isStalled()
        && !log.getLastPosition().isAfter(request.lastPosition())
        && (request.bootIds().isEmpty()
            ? recovery.mayVoteIn(request.term()) && recovery.mayElectLog(request.lastPosition())
            : mayVoteUnanimously(request));
  }

  /**
   * In an election by all replicas a learner votes too, since no disk is left out. Data that only
   * lost disks held would be lost, so a log with client entries needs the operator's consent.
   */
  private boolean mayVoteUnanimously(Message.VoteRequest request) {
    return request.bootIds().get(context.getSelf()) == context.getBootId()
        && (request.recovery() || !log.hasClientEntries() || log.hasOnlyRestoredState());
  }
}
