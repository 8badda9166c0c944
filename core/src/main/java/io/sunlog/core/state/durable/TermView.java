package io.sunlog.core.state.durable;

import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.tuning.Plan;

/** The queries of the {@link TermState}. */
public sealed interface TermView permits TermState {
  long getTerm();

  boolean isFastTerm();

  /** Returns where requests for the leader should go, or {@link Membership#NO_REPLICA}. */
  int getLeader();

  /** Returns the leader of the current term that this replica considers failed, or no replica. */
  int getSuspect();

  /** Returns whether the current term is new, and its leader's first message may be on its way. */
  boolean isElectionInProgress();

  /**
   * Returns the leader, or the candidate that this replica has just voted for, or no replica.
   * Writes that wait at the winner are committed with its first entry.
   */
  int getExpectedLeader();

  /** Returns whether this replica keeps proposals, because it may be about to win an election. */
  boolean holdsProposals();

  int getLastMessageSender();

  long getLeaderMessageCount();

  /** Returns the duration of this replica's new promises and renewals: 0 while leases are off. */
  long getLeaseNanos();

  /** Returns the time since a leader's message, or {@link Long#MAX_VALUE} if there was none. */
  long getLeaderSilenceNanos();

  boolean hasRecentLeaderMessage();

  /** Returns whether this replica has no contact with a leader, or suspects it. */
  default boolean isElectionDue() {
    return !hasRecentLeaderMessage() || getSuspect() != Membership.NO_REPLICA;
  }

  /** Returns whether there was neither a leader's message nor a start for {@code timeoutNanos}. */
  boolean isLeaderSilentFor(long timeoutNanos);

  boolean hasRunFor(long timeoutNanos);

  /** Returns whether the promises of this start of the replica, and of earlier ones, have ended. */
  boolean allowsVote();

  /** Like {@link #allowsVote}, and otherwise requests a flush for the end of the withholding. */
  boolean allowsVoteOrRequestsFlush();

  /** Returns how much longer a leader's last message is certain to prevent this replica's vote. */
  long getVoteLeaseNanos();

  boolean arePromisesSuspended();

  /** Returns the highest commit index that a leader has announced; the log may end before it. */
  long getHighestKnownCommitIndex();

  /** Returns the latest known {@link Plan#quorumReaders}. */
  int getQuorumReaders();
}
