package io.sunlog.core.election;

import io.sunlog.core.disk.Metadata;
import io.sunlog.core.host.ReplicaContext;
import io.sunlog.core.host.Timeouts;
import io.sunlog.core.quorum.Membership;
import io.sunlog.core.tuning.Plan;

/** The current term, and what this replica knows of its leader. */
public final class TermState {
  private static final long PRE_VOTE_TIMEOUT = 600 * Timeouts.MILLISECOND;

  private final Metadata metadata;
  private final ReplicaContext.Stopwatch sinceStart;
  private final ReplicaContext.Stopwatch sinceLeaderMessage;
  private final ReplicaContext.MinimumWait withholdingAfterStart;
  private final ReplicaContext.MinimumWait withholdingAfterLeaderMessage;
  private int leader = Membership.NO_REPLICA;
  private long leaderTakeoverIndex;
  private long heardCommitIndex;
  private int quorumReaders;

  public TermState(ReplicaContext context, Metadata metadata) {
    this.metadata = metadata;
    sinceStart = context.startStopwatch();
    sinceLeaderMessage = context.createStopwatch();
    withholdingAfterStart = context.startMinimumWait(Timeouts.VOTE_WITHHOLDING);
    withholdingAfterLeaderMessage = context.startMinimumWait(0);
  }

  public long getTerm() {
    return metadata.getTerm();
  }

  /** Enters {@code term} if it is later than the current one. */
  public void observeTerm(long term) {
    if (term > getTerm()) {
      metadata.raiseTerm(term);
      leader = Membership.NO_REPLICA;
      leaderTakeoverIndex = 0;
    }
  }

  /** Returns where requests for the leader should go, or {@link Membership#NO_REPLICA}. */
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
    return true;
  }

  public void forgetLeader() {
    leader = Membership.NO_REPLICA;
  }

  /** Records that a message was sent in the leader role, by or to this replica. */
  public void recordLeaderMessage() {
    sinceLeaderMessage.restart();
    withholdingAfterLeaderMessage.restart(Timeouts.VOTE_WITHHOLDING);
  }

  /** Returns the time since a leader's message, or {@link Long#MAX_VALUE} if there was none. */
  public long getLeaderSilenceNanos() {
    return sinceLeaderMessage.getElapsedNanos();
  }

  public boolean hasRecentLeaderMessage() {
    return leader != Membership.NO_REPLICA && !sinceLeaderMessage.hasElapsed(Timeouts.CONTACT);
  }

  /** Returns whether there was neither a leader's message nor a start for {@code timeoutNanos}. */
  public boolean isLeaderSilentFor(long timeoutNanos) {
    return sinceLeaderMessage.hasElapsed(timeoutNanos) && hasRunFor(timeoutNanos);
  }

  /**
   * Returns whether a pre-vote may be asked for or granted. It changes no state, so it need not
   * wait for the leases to expire, and its round trip adds nothing to an outage.
   */
  public boolean allowsPreVote() {
    return sinceLeaderMessage.hasElapsed(PRE_VOTE_TIMEOUT) && hasRunFor(Timeouts.VOTE_WITHHOLDING);
  }

  private boolean hasRunFor(long timeoutNanos) {
    return sinceStart.hasElapsed(timeoutNanos);
  }

  /** Returns whether the promises of this start of the replica, and of earlier ones, have ended. */
  public boolean allowsVote() {
    return withholdingAfterLeaderMessage.hasEnded() && withholdingAfterStart.hasEnded();
  }

  /** Returns how much longer a leader's last message makes this replica withhold its vote. */
  public long getWithholdingNanos() {
    return withholdingAfterLeaderMessage.getRemainingNanos();
  }

  /** Returns the highest commit index that a leader has announced; the log may end before it. */
  public long getHeardCommitIndex() {
    return heardCommitIndex;
  }

  /** Enters a later generation, whose log may end before the commit indexes heard so far. */
  public void enterGeneration(long generation) {
    metadata.setGeneration(generation);
    heardCommitIndex = 0;
  }

  public void observeCommitIndex(long commitIndex) {
    heardCommitIndex = Math.max(heardCommitIndex, commitIndex);
  }

  /** Returns the latest known {@link Plan#quorumReaders}. */
  public int getQuorumReaders() {
    return quorumReaders;
  }

  public void setQuorumReaders(int quorumReaders) {
    this.quorumReaders = quorumReaders;
  }
}
