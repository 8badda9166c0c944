package io.sunlog.core.model.quorum;

import io.sunlog.core.model.support.ReplicaSets;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * The fixed replica set, and the quorum sizes that follow from its size. The protocol names a
 * replica by its index in {@code members}.
 */
public record Membership(List<Member> members) {
  public static final int MAX_REPLICA_COUNT = 31;

  /** Stands for a replica index that is unknown or absent. */
  public static final int NO_REPLICA = -1;

  private static final int MAX_TOLERATED_FAILURES = 2;

  /** One replica's id and region. */
  public record Member(String id, String region) {}

  public Membership {
    members = List.copyOf(members);
    if (members.isEmpty() || members.size() > MAX_REPLICA_COUNT) {
      throw new IllegalArgumentException(
          "a cluster has 1 to " + MAX_REPLICA_COUNT + " replicas, not " + members.size());
    }
    Set<String> ids = new HashSet<>();
    for (Member member : members) {
      if (!ids.add(member.id())) {
        throw new IllegalArgumentException("replica id " + member.id() + " is listed twice");
      }
    }
  }

  public int getReplicaCount() {
    return members.size();
  }

  public String getId(int replica) {
    return members.get(replica).id();
  }

  public String getRegion(int replica) {
    return members.get(replica).region();
  }

  /** Returns the index of the replica {@code id}, or {@link #NO_REPLICA}. */
  public int findReplica(String id) {
    return IntStream.range(0, members.size())
        .filter(replica -> getId(replica).equals(id))
        .findFirst()
        .orElse(NO_REPLICA);
  }

  /** Returns the set of replicas whose id or region is {@code name}. */
  public int findReplicas(String name) {
    return IntStream.range(0, members.size())
        .filter(replica -> getId(replica).equals(name) || getRegion(replica).equals(name))
        .map(ReplicaSets::of)
        .sum();
  }

  /** Returns {@code f}, the number of failures that every configuration tolerates. */
  public int getToleratedFailures() {
    return Math.min(MAX_TOLERATED_FAILURES, (members.size() - 1) / 2);
  }

  /** Returns {@code e}. It is constant, and intersects the smallest replication quorum. */
  public int getElectionQuorum() {
    return members.size() - getToleratedFailures();
  }

  public int getMinReplicationQuorum() {
    return getToleratedFailures() + 1;
  }

  public int getMaxReplicationQuorum() {
    return members.size() - getToleratedFailures();
  }

  /** Returns the size of the smallest set that intersects every election quorum. */
  public int getTermConfirmationQuorum() {
    return members.size() - getElectionQuorum() + 1;
  }

  /** Returns how many replicas confirm a lease, so that one stopped clock does no harm. */
  public int getLeaseConfirmationQuorum() {
    return Math.min(2, members.size());
  }

  /** Returns the number of votes that leaves too few replicas to confirm an earlier lease. */
  public int getFastElectionQuorum() {
    return Math.max(getElectionQuorum(), members.size() - getLeaseConfirmationQuorum() + 1);
  }

  /** Returns the configuration with {@code replicationQuorum} and the smallest safe read quorum. */
  public QuorumConfiguration getStableConfiguration(int replicationQuorum) {
    return new QuorumConfiguration(replicationQuorum, members.size() - replicationQuorum + 1);
  }

  /** Returns the configuration in force before the first configuration entry. */
  public QuorumConfiguration getInitialConfiguration() {
    return getStableConfiguration(getMinReplicationQuorum());
  }
}
