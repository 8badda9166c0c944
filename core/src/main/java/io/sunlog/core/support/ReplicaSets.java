package io.sunlog.core.support;

/** Sets of replicas as bit masks: bit {@code i} stands for the replica with index {@code i}. */
public final class ReplicaSets {
  public static final int EMPTY = 0;

  private ReplicaSets() {}

  public static int of(int replica) {
    return 1 << replica;
  }

  /** Returns the set of the replicas 0 to {@code replicaCount - 1}. */
  public static int ofAll(int replicaCount) {
    return (int) ((1L << replicaCount) - 1);
  }

  public static boolean contains(int replicas, int replica) {
    return (replicas & of(replica)) != 0;
  }

  public static int countMembers(int replicas) {
    return Integer.bitCount(replicas);
  }
}
