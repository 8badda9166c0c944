package io.sunlog.core.state;

/** The verdicts of the {@link FailureDetector}. */
public sealed interface FailureDetectorView permits FailureDetector {
  /**
   * Returns whether a pre-vote may be asked for or granted. It changes no state, so it need not
   * wait for the leases to expire, and its round trip adds nothing to an outage.
   */
  boolean allowsPreVote();

  /** Returns whether every follower that has lost the leader should have reported that by now. */
  boolean areSuspicionsOverdue();

  /** Returns whether the data stream of {@code peer} has closed since it was last heard. */
  boolean hasClosedStream(int peer);

  /** Returns whether {@code peer} is a voter with no sign of a failure, stall or long delay. */
  boolean isPromptVoter(int peer);

  /** Returns whether {@code peer} is connected, or expected to answer after a stall. */
  boolean isResponsive(int peer);

  /**
   * Returns how long a request may wait for its voter's stall, and its reply for this replica's.
   */
  long computeReplyDelayNanos();

  /** Returns whether a stall of this replica has ended within {@code intervalNanos}. */
  boolean hasStalledWithin(long intervalNanos);

  /**
   * Returns {@code timeoutNanos}, plus this replica's last stall if that has ended within that
   * time. It sent nothing then that a peer could have answered.
   */
  long extendTimeout(long timeoutNanos);

  int getAllowanceMillis();
}
