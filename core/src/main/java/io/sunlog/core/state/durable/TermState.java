package io.sunlog.core.state.durable;

import static io.sunlog.core.model.support.Invariants.checkInvariant;

import io.sunlog.core.model.log.Epoch;
import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.model.support.Timeouts;
import io.sunlog.core.state.context.ReplicaContext;

/** The current term, and what this replica knows of its leader. */
public final class TermState implements TermView {
  private final ReplicaContext context;
  private final Metadata metadata;
  private final ReplicaContext.Stopwatch sinceStart;
  private final ReplicaContext.Stopwatch sinceLeaderMessage;
  private final ReplicaContext.MinimumWait withholdingAfterStart;
  private final ReplicaContext.MinimumWait withholdingAfterLeaderMessage;
  private final ReplicaContext.Stopwatch sinceTermStart;
  private final ReplicaContext.Stopwatch sinceVote;
  private long leaseNanos = Timeouts.MAX_LEASE_NANOS;
  private long leaderMessageCount;
  private int lastMessageSender = Membership.NO_REPLICA;
  private long lastFastTerm = -1;
  private int leader = Membership.NO_REPLICA;
  private int suspect = Membership.NO_REPLICA;
  private int votedCandidate = Membership.NO_REPLICA;
  private long leaderTakeoverIndex;
  private long highestKnownCommitIndex;
  private long commitIndexObservationTerm;
  private int quorumReaders;
  private boolean promisesSuspended;

  public TermState(ReplicaContext context, Metadata metadata) {
    this.context = context;
    this.metadata = metadata;
    sinceStart = context.startStopwatch();
    sinceLeaderMessage = context.createStopwatch();
    sinceTermStart = context.createStopwatch();
    sinceVote = context.createStopwatch();
    withholdingAfterStart = context.startMinimumWait(Timeouts.MAX_LEASE_NANOS);
    withholdingAfterLeaderMessage = context.startMinimumWait(0);
  }

  @Override
  public long getTerm() {
    return metadata.getTerm();
  }

  /** Enters {@code term} if it is later than the current one. */
  public void observeTerm(long term) {
    if (term > getTerm()) {
      metadata.raiseTerm(term);
      sinceTermStart.restart();
      suspect = Membership.NO_REPLICA;
      votedCandidate = Membership.NO_REPLICA;
      leader = Membership.NO_REPLICA;
      leaderTakeoverIndex = 0;
    }
  }

  /** Like {@link #observeTerm}, for a {@code term} that a fast ballot began. */
  public void observeFastTerm(long term) {
    observeTerm(term);
    lastFastTerm = Math.max(lastFastTerm, term);
  }

  @Override
  public boolean isFastTerm() {
    return lastFastTerm == getTerm();
  }

  @Override
  public int getLeader() {
    return leader;
  }

  /**
   * Records that {@code replica} took over the current term at {@code takeoverIndex}. Returns
   * false, and changes nothing, if a later leader of the term is known.
   */
  public boolean observeLeader(int replica, long takeoverIndex) {
    if (takeoverIndex < leaderTakeoverIndex) {
      return false;
    }
    leader = replica;
    leaderTakeoverIndex = takeoverIndex;
    if (commitIndexObservationTerm < getTerm()) {
      // Only a lost commit is beyond a later leader's log, and this replica would wait for it.
      highestKnownCommitIndex = Math.min(highestKnownCommitIndex, takeoverIndex - 1);
    }
    return true;
  }

  @Override
  public int getSuspect() {
    return suspect;
  }

  public void setSuspect(int suspect) {
    this.suspect = suspect;
  }

  public void recordVote(int candidate) {
    checkInvariant(
        votedCandidate == Membership.NO_REPLICA,
        "a vote for replica %d follows one for replica %d in the same term",
        candidate,
        votedCandidate);
    votedCandidate = candidate;
    sinceVote.restart();
  }

  @Override
  public boolean isElectionInProgress() {
    return leaderTakeoverIndex == 0 && !sinceTermStart.hasElapsed(Timeouts.CONTACT_TIMEOUT_NANOS);
  }

  @Override
  public int getExpectedLeader() {
    return leaderTakeoverIndex == 0 && !sinceVote.hasElapsed(Timeouts.CONTACT_TIMEOUT_NANOS)
        ? votedCandidate
        : leader;
  }

  @Override
  public boolean holdsProposals() {
    if (votedCandidate == context.getSelf() && leaderTakeoverIndex == 0) {
      return !sinceVote.hasElapsed(Timeouts.REQUEST_TIMEOUT_NANOS);
    }
    return suspect != Membership.NO_REPLICA
        || (isElectionInProgress() && votedCandidate == Membership.NO_REPLICA);
  }

  public void forgetLeader() {
    leader = Membership.NO_REPLICA;
  }

  /** Records that a message was sent in the leader role, by or to this replica. */
  public void recordLeaderMessage() {
    sinceLeaderMessage.restart();
    leaderMessageCount++;
    promisesSuspended = false;
    lastMessageSender = leader;
    withholdingAfterLeaderMessage.extendTo(leaseNanos);
  }

  @Override
  public int getLastMessageSender() {
    return lastMessageSender;
  }

  @Override
  public long getLeaderMessageCount() {
    return leaderMessageCount;
  }

  @Override
  public long getLeaseNanos() {
    return leaseNanos;
  }

  public void setLeaseNanos(long leaseNanos) {
    checkInvariant(
        leaseNanos <= Timeouts.MAX_LEASE_NANOS,
        "a lease of %d ns exceeds the %d ns for which a restart withholds its vote",
        leaseNanos,
        Timeouts.MAX_LEASE_NANOS);
    this.leaseNanos = leaseNanos;
  }

  @Override
  public long getLeaderSilenceNanos() {
    return sinceLeaderMessage.getElapsedNanos();
  }

  @Override
  public boolean hasRecentLeaderMessage() {
    return leader != Membership.NO_REPLICA
        && !sinceLeaderMessage.hasElapsed(Timeouts.CONTACT_TIMEOUT_NANOS);
  }

  @Override
  public boolean isLeaderSilentFor(long timeoutNanos) {
    return sinceLeaderMessage.hasElapsed(timeoutNanos) && hasRunFor(timeoutNanos);
  }

  @Override
  public boolean hasRunFor(long timeoutNanos) {
    return sinceStart.hasElapsed(timeoutNanos);
  }

  @Override
  public boolean allowsVote() {
    return withholdingAfterLeaderMessage.hasEnded() && withholdingAfterStart.hasEnded();
  }

  @Override
  public boolean allowsVoteOrRequestsFlush() {
    if (getVoteLeaseNanos() > 0) {
      context.requestFlushBy(context.getNowNanos() + getVoteLeaseNanos());
    }
    return allowsVote();
  }

  @Override
  public long getVoteLeaseNanos() {
    return promisesSuspended ? 0 : withholdingAfterLeaderMessage.getRemainingNanos();
  }

  /** Makes {@link #getVoteLeaseNanos} return 0 until a leader's next message. */
  public void suspendPromises() {
    promisesSuspended = true;
  }

  @Override
  public boolean arePromisesSuspended() {
    return promisesSuspended;
  }

  /** Call it only once promises have been suspended for longer than any of them lasts. */
  public void endVoteLease() {
    checkInvariant(promisesSuspended, "a vote lease ends although promises are not suspended");
    withholdingAfterStart.restart(0);
    withholdingAfterLeaderMessage.restart(0);
  }

  @Override
  public long getHighestKnownCommitIndex() {
    return highestKnownCommitIndex;
  }

  /** Enters another epoch, whose log may end before {@link #highestKnownCommitIndex}. */
  public void enterEpoch(Epoch epoch) {
    if (epoch.term() != metadata.getEpoch().term()) {
      highestKnownCommitIndex = 0;
    }
    metadata.enterEpoch(epoch);
  }

  public void observeCommitIndex(long commitIndex) {
    commitIndexObservationTerm = getTerm();
    highestKnownCommitIndex = Math.max(highestKnownCommitIndex, commitIndex);
  }

  @Override
  public int getQuorumReaders() {
    return quorumReaders;
  }

  public void setQuorumReaders(int quorumReaders) {
    this.quorumReaders = quorumReaders;
  }
}
