package io.sunlog.core.tuning;

/** A rule that lets a replica answer a read. */
public enum ReadStrategy {
  /** The leader's commit index, with its term confirmed by enough replicas. */
  LEADER,
  /** The last entries of a read quorum. */
  QUORUM,
  /** The leader's commit index, with a lease on its term confirmed by two replicas. */
  LEASE,
  /** The state of the scope's holder, with its grant confirmed by its witnesses or a lease. */
  REGIONAL
}
