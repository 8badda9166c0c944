package io.sunlog.core.model.quorum;

/** The tunable quorum sizes, {@code w} and {@code r}. */
public record QuorumConfiguration(int replicationQuorum, int readQuorum) {
  /** Returns whether each one's read quorums intersect the other's replication quorums. */
  public boolean crossIntersects(QuorumConfiguration other, int replicaCount) {
    return replicationQuorum + other.readQuorum > replicaCount
        && other.replicationQuorum + readQuorum > replicaCount;
  }

  /**
   * Returns the next configuration on the way to {@code target}: the first step raises the size
   * that must rise, and the second lowers the other.
   */
  public QuorumConfiguration getNextStep(QuorumConfiguration target, int replicaCount) {
    if (crossIntersects(target, replicaCount)) {
      return target;
    }
    return new QuorumConfiguration(
        Math.max(replicationQuorum, target.replicationQuorum),
        Math.max(readQuorum, target.readQuorum));
  }
}
