package io.sunlog.core.state.peer;

/** The verdicts of {@link SlowReplicas}. */
public sealed interface SlowReplicasView permits SlowReplicas {
  /** Returns whether {@code replica} has responded late repeatedly, and has not recovered. */
  boolean isSlow(int replica);

  /** Returns whether {@code replica} responded late in the last 2 s, if only in a single stall. */
  boolean hasLateResponses(int replica);

  /** Returns whether a peer reaches {@code leader} far sooner, or that excludes this replica. */
  boolean hasSlowLinkTo(int leader);

  /** Returns whether this replica counts as slow for its response times, and not for a backlog. */
  boolean hasSlowResponses();

  /**
   * Returns whether this replica, whose writes take {@code syncMicros}, should leave the next
   * election to an election quorum of better ones.
   */
  boolean shouldYieldElection(int syncMicros);

  int getSlowSet();

  /** Returns the set of replicas that should replace {@code leader}; empty unless it is slow. */
  int findSuccessors(int leader);
}
