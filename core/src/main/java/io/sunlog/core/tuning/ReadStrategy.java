package io.sunlog.core.tuning;

/** A rule that completes a read round. */
public enum ReadStrategy {
  /** The leader's commit index, with its term confirmed by enough replicas. */
  LEADER,
  /** The last entries of a read quorum. */
  QUORUM
}
