package io.sunlog.node;

import io.sunlog.core.model.log.LogId;
import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.model.support.Limits;
import io.sunlog.core.tuning.TuningPolicy;
import io.sunlog.node.storage.FeedRetention;
import io.sunlog.node.storage.StorageIdentity;
import io.sunlog.node.tls.ReplicaTls;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The configuration of one replica.
 *
 * @param clusterId 1 to 64 characters, equal on all replicas
 * @param membership all replicas, in the same order on each of them
 * @param self this replica's index in {@code membership}
 * @param listenAddress where this replica accepts connections from its peers
 * @param peerAddresses the address at which this replica reaches each replica, by index. The
 *     element {@code self} is not used. A host name is resolved at each connection attempt
 * @param strictRestart see {@link io.sunlog.core.state.context.ReplicaOptions#strictRestart}
 * @param tls the credentials for mutual TLS with the peers, or null to use no TLS
 * @param logId equal on all replicas. Unless it is derived from {@code clusterId}, a new cluster
 *     needs {@link SunlogNode#permitBootstrap}
 */
public record NodeConfiguration(
    String clusterId,
    Membership membership,
    int self,
    Path dataDirectory,
    InetSocketAddress listenAddress,
    List<InetSocketAddress> peerAddresses,
    TuningPolicy policy,
    FeedRetention feedRetention,
    Limits limits,
    boolean strictRestart,
    @Nullable ReplicaTls tls,
    LogId logId) {
  public static final int MAX_CLUSTER_ID_LENGTH = 64;
  public static final int MAX_REPLICA_ID_LENGTH = 255;

  /** A batch of this size and the largest entry fit into one frame together. */
  private static final int MAX_BATCH_BYTES = 1 << 20;

  /** Throws {@link IllegalArgumentException} with the name and value of an invalid component. */
  public NodeConfiguration {
    peerAddresses = List.copyOf(peerAddresses);
    int replicaCount = membership.getReplicaCount();
    int clusterIdLength = clusterId.codePointCount(0, clusterId.length());
    if (clusterIdLength < 1 || clusterIdLength > MAX_CLUSTER_ID_LENGTH) {
      throw new IllegalArgumentException(
          "clusterId must have 1 to %d characters, not %d"
              .formatted(MAX_CLUSTER_ID_LENGTH, clusterIdLength));
    }
    if (self < 0 || self >= replicaCount) {
      throw new IllegalArgumentException(
          "self must be from 0 to %d, not %d".formatted(replicaCount - 1, self));
    }
    if (peerAddresses.size() != replicaCount) {
      throw new IllegalArgumentException(
          "peerAddresses must have %d elements, not %d"
              .formatted(replicaCount, peerAddresses.size()));
    }
    policy.validateFor(membership);
    for (Membership.Member member : membership.members()) {
      checkMaximum("the length of a replica id", member.id().length(), MAX_REPLICA_ID_LENGTH);
    }
    checkMaximum("limits.maxBatchBytes", limits.maxBatchBytes(), MAX_BATCH_BYTES);
    checkMaximum("limits.snapshotChunkBytes", limits.snapshotChunkBytes(), MAX_BATCH_BYTES);
  }

  public StorageIdentity getStorageIdentity() {
    return new StorageIdentity(clusterId, getReplicaId(), logId);
  }

  /** Returns the id of the replica {@code self}. */
  public String getReplicaId() {
    return membership.getId(self);
  }

  private static void checkMaximum(String name, int value, int maximum) {
    if (value > maximum) {
      throw new IllegalArgumentException(name + " must be at most " + maximum + ", not " + value);
    }
  }
}
