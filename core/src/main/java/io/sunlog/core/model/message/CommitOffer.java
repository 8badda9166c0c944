package io.sunlog.core.model.message;

import io.sunlog.core.model.support.ReplicaSets;

/**
 * A leader's statement that it and one follower hold its log durably through {@code index}. A third
 * voter's fsync then commits those entries, without another round trip to the leader.
 *
 * @param gateways the set of replicas that may count their own fsync as the third
 * @param followerBootId the start of {@code follower} that has acknowledged {@code index}
 */
public record CommitOffer(long index, int gateways, int follower, long followerBootId) {
  /** The only {@code w} under which a leader makes offers. */
  public static final int REPLICATION_QUORUM = 3;

  /** A smaller gain is not worth the fsyncs, or the time for which reads wait for them. */
  public static final int MIN_GAIN_MICROS = 3000;

  public static final CommitOffer NONE = new CommitOffer(0, ReplicaSets.EMPTY, 0, 0);

  public boolean isAddressedTo(int replica) {
    return ReplicaSets.contains(gateways, replica);
  }
}
