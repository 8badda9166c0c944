package io.sunlog.core.consensus.election;

import io.sunlog.core.model.log.LogPosition;
import io.sunlog.core.model.message.FastBallot;
import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.model.support.Timeouts;
import io.sunlog.core.recovery.Recovery;
import io.sunlog.core.recovery.RecoveryTakeover;
import io.sunlog.core.state.FailureDetectorView;
import io.sunlog.core.state.LocalState;
import io.sunlog.core.state.context.ReplicaContext;
import io.sunlog.core.state.durable.DiskView;
import io.sunlog.core.state.durable.LogView;
import io.sunlog.core.state.durable.MetadataView;
import io.sunlog.core.state.durable.TermState;
import io.sunlog.core.state.peer.PeerView;
import org.jspecify.annotations.Nullable;

/** Decides whether to grant a vote or a pre-vote. */
public final class Voter {
  private static final long BACKOFF_STEP_NANOS = 500 * Timeouts.MILLISECOND;
  private static final int MAX_BACKOFF_STEPS = 4;

  private record DeferredRequest(
      int candidate, long candidateBootId, Message.VoteRequest request) {}

  private final ReplicaContext context;
  private final TermState terms;
  private final FailureDetectorView detector;
  private final PeerView peers;
  private final LogView log;
  private final MetadataView metadata;
  private final DiskView disk;
  private final Recovery recovery;
  private final RecoveryTakeover takeover;
  private final ReplicaContext.Stopwatch sinceElectionStart;
  private final ReplicaContext.Stopwatch sinceDurableVote;
  private long observedTerm;
  private long votedTerm;
  private int votedFor = Membership.NO_REPLICA;

  /** The earlier terms in a row without a leader's message. */
  private int failedElectionCount;

  /** The term of the last ordinary vote until that is durable, and otherwise a negative number. */
  private long unsyncedVoteTerm = -1;

  /** The last vote request that arrived while this replica withheld its vote. */
  private @Nullable DeferredRequest deferred;

  public Voter(
      ReplicaContext context,
      LocalState local,
      TermState terms,
      Recovery recovery,
      RecoveryTakeover takeover) {
    this.context = context;
    this.terms = terms;
    this.detector = local.detector();
    this.peers = local.peers();
    this.log = local.log();
    this.metadata = local.metadata();
    this.disk = local.disk();
    this.recovery = recovery;
    this.takeover = takeover;
    sinceElectionStart = context.createStopwatch();
    sinceDurableVote = context.createStopwatch();
    // An earlier start may have voted in this term.
    votedTerm = terms.getTerm();
    observedTerm = votedTerm;
  }

  public void handleRequest(int candidate, long candidateBootId, Message.VoteRequest request) {
    if (takeover.isReplacingLog()) {
      return;
    }
    if (!request.preVote() && request.term() == terms.getTerm() && !terms.allowsVote()) {
      deferred = new DeferredRequest(candidate, candidateBootId, request);
    }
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
      if (request.term() > terms.getTerm() && !isVoteInFlight()) {
        sendReply.run();
      }
    } else if (request.term() != votedTerm) {
      if (castVote(candidate, request)) {
        disk.runWhenDurable(sendReply);
      }
    } else if (unsyncedVoteTerm < 0 && castVote(candidate, request)) {
      // A repeated request must not queue behind a disk that has hung since the vote.
      sendReply.run();
    }
  }

  /**
   * Returns whether this replica's last vote may not have had its effect yet. A new term would
   * discard that vote, and its own would take as long, so an election that needs a slow disk waits
   * for it here, however slow it is.
   */
  boolean isVoteInFlight() {
    return unsyncedVoteTerm >= 0 || !sinceDurableVote.hasElapsed(Timeouts.CONTACT_TIMEOUT_NANOS);
  }

  /** Returns whether this start has cast an ordinary vote. */
  boolean hasVoted() {
    return votedFor != Membership.NO_REPLICA;
  }

  /** Answers a request when the withholding ends, which may be later than at its candidate. */
  public void flush() {
    DeferredRequest due = deferred;
    if (due == null || takeover.isReplacingLog()) {
      return;
    }
    if (due.request().term() != terms.getTerm() || terms.getLeader() != Membership.NO_REPLICA) {
      deferred = null;
    } else if (terms.allowsVoteOrRequestsFlush()) {
      deferred = null;
      handleRequest(due.candidate(), due.candidateBootId(), due.request());
    }
  }

  /**
   * Spends the vote in the current term on {@code ballot}, if it meets every condition of an
   * ordinary vote but the end of the withholding.
   */
  boolean castFastVote(FastBallot ballot) {
    if (votedTerm >= ballot.term()
        || disk.isStalled()
        || !acceptsLog(ballot.lastPosition())
        || !mayVoteAsVoter(ballot.term(), ballot.lastPosition())) {
      return false;
    }
    votedTerm = ballot.term();
    terms.recordVote(ballot.candidate());
    votedFor = Membership.NO_REPLICA;
    return true;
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
    terms.recordVote(candidate);
    observeElectionStart();
    sinceElectionStart.restart();
    if (!request.bootIds().isEmpty()) {
      recovery.getEpochGuard().recordUnanimousVote(request);
    }
    if (request.recovery()) {
      recovery.observeRecoveryVote(request.lastPosition());
    }
    unsyncedVoteTerm = request.term();
    disk.runWhenDurable(() -> recordDurableVote(request.term()));
    return true;
  }

  private void recordDurableVote(long term) {
    if (term == unsyncedVoteTerm) {
      unsyncedVoteTerm = -1;
      sinceDurableVote.restart();
    }
  }

  /**
   * Starts the timeout of a new term's election. Heartbeats announce the term before its candidate
   * has finished its fsync and asks for votes, and another candidate must wait from then on. A fast
   * ballot delays no other election.
   */
  void observeElectionStart() {
    if (failedElectionCount > 0 && peers.hasConnectedPeer(this::leadsCurrentTerm)) {
      // The election has succeeded, even if none of its winner's appends arrives.
      failedElectionCount = 0;
    }
    if (observedTerm != terms.getTerm() && !terms.isFastTerm()) {
      observedTerm = terms.getTerm();
      failedElectionCount =
          terms.isLeaderSilentFor(sinceElectionStart.getElapsedNanos())
              ? failedElectionCount + 1
              : 0;
      sinceElectionStart.restart();
    }
  }

  private boolean leadsCurrentTerm(Message.Heartbeat heartbeat) {
    return heartbeat.leaderLogTimeMillis() != 0 && heartbeat.term() == terms.getTerm();
  }

  /**
   * Returns whether the latest election may still succeed. The timeout grows with each failure, or
   * slow disks would never finish an election before the next one began.
   */
  boolean isAwaitingElection(long timeoutNanos) {
    return !sinceElectionStart.hasElapsed(
            timeoutNanos + Math.min(failedElectionCount, MAX_BACKOFF_STEPS) * BACKOFF_STEP_NANOS)
        && terms.isLeaderSilentFor(sinceElectionStart.getElapsedNanos());
  }

  private boolean isAcceptable(Message.VoteRequest request) {
    return (request.preVote() ? detector.allowsPreVote() : terms.allowsVote())
        && acceptsLog(request.lastPosition())
        && (request.bootIds().isEmpty()
            ? mayVoteAsVoter(request.term(), request.lastPosition())
            : mayVoteUnanimously(request));
  }

  private boolean acceptsLog(LogPosition lastPosition) {
    return !log.getLastPosition().isAfter(lastPosition);
  }

  private boolean mayVoteAsVoter(long term, LogPosition lastPosition) {
    return recovery.mayVoteIn(term) && recovery.mayVoteForLog(lastPosition);
  }

  /**
   * In an election by all replicas a learner votes too, since no disk is left out. Data that only
   * lost disks held would be lost, so that needs a bootstrap's permission or a recovery's
   * confirmation. The election that gives an anonymous epoch its id takes only ordinary votes.
   */
  private boolean mayVoteUnanimously(Message.VoteRequest request) {
    return request.bootIds().get(context.getSelf()) == context.getBootId()
        && (request.recovery()
            || recovery.getBootstrap().isPermitted()
            || (metadata.getEpoch().isAnonymous()
                && mayVoteAsVoter(request.term(), request.lastPosition())));
  }
}
