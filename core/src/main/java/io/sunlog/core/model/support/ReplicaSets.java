package io.sunlog.core.model.support;

import java.util.function.IntPredicate;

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

  /** Returns the members of the set {@code replicas} that meet {@code condition}. */
  public static int filterMembers(int replicas, IntPredicate condition) {
    int found = EMPTY;
    for (int remaining = replicas; remaining != 0; remaining &= remaining - 1) {
      int replica = Integer.numberOfTrailingZeros(remaining);
      found |= condition.test(replica) ? of(replica) : EMPTY;
    }
    return found;
  }

  public static boolean contains(int replicas, int replica) {
    return (replicas & of(replica)) != 0;
  }

  public static int countMembers(int replicas) {
    return Integer.bitCount(replicas);
  }
}
