package io.sunlog.node;

import io.sunlog.core.model.log.LogId;
import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.model.support.Limits;
import io.sunlog.core.tuning.TuningPolicy;
import io.sunlog.node.storage.FeedRetention;
import io.sunlog.node.tls.ReplicaTls;
import io.sunlog.node.transport.HostNameCache;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Builds the {@link NodeConfiguration} of an embedded replica, with defaults. */
public final class NodeBuilder {
  private final String clusterId;
  private final String replicaId;
  private final Path dataDirectory;
  private final List<Membership.Member> members = new ArrayList<>();
  private final List<InetSocketAddress> addresses = new ArrayList<>();
  private @Nullable InetSocketAddress listenAddress;
  private TuningPolicy policy = TuningPolicy.AUTOMATIC;
  private FeedRetention feedRetention = FeedRetention.DEFAULT;
  private @Nullable ReplicaTls tls;
  private boolean plaintextAllowed;
  private boolean strictRestart;
  private LogId logId;

  /** Starts the configuration of the replica {@code replicaId}. */
  @StableApi
  public NodeBuilder(String clusterId, String replicaId, Path dataDirectory) {
    HostNameCache.limitTimeToLive();
    this.clusterId = clusterId;
    this.replicaId = replicaId;
    this.dataDirectory = dataDirectory;
    logId = LogId.deriveFrom(clusterId);
  }

  /** Adds a replica. Every replica adds all of them, itself included, in the same order. */
  @StableApi
  public NodeBuilder addReplica(String id, String region, String host, int port) {
    members.add(new Membership.Member(id, region));
    addresses.add(InetSocketAddress.createUnresolved(host, port));
    return this;
  }

  /**
   * Names the log by a random {@code logId}, the same on all replicas and for the life of the data.
   * Empty directories then form a cluster only after {@link SunlogNode#permitBootstrap}.
   */
  @StableApi
  public NodeBuilder setLogId(UUID logId) {
    this.logId = new LogId(logId);
    return this;
  }

  /** Sets where this replica listens. The default is its address in {@link #addReplica}. */
  @StableApi
  public NodeBuilder setListenAddress(InetSocketAddress address) {
    listenAddress = address;
    return this;
  }

  /** Sets the limits on the controller. The default is {@link TuningPolicy#AUTOMATIC}. */
  public NodeBuilder setPolicy(TuningPolicy policy) {
    this.policy = policy;
    return this;
  }

  /** Sets the size and age beyond which the change feed's oldest records are deleted. */
  @StableApi
  public NodeBuilder setFeedRetention(long sizeBytes, Duration age) {
    feedRetention = new FeedRetention(sizeBytes, 1, age);
    return this;
  }

  /** Sets the setting {@code strict_restart}. The default is false. */
  public NodeBuilder setStrictRestart(boolean strictRestart) {
    this.strictRestart = strictRestart;
    return this;
  }

  /** Uses mutual TLS with the peers. */
  @StableApi
  public NodeBuilder setTls(ReplicaTls tls) {
    this.tls = tls;
    return this;
  }

  /** Allows listening beyond loopback without TLS. Any host that reaches the port is trusted. */
  @StableApi
  public NodeBuilder allowPlaintext() {
    plaintextAllowed = true;
    return this;
  }

  /** Throws {@link IllegalArgumentException} with the name and value of an invalid setting. */
  @StableApi
  public NodeConfiguration buildConfiguration() {
    Membership membership = new Membership(members);
    int self = membership.findReplica(replicaId);
    if (self == Membership.NO_REPLICA) {
      throw new IllegalArgumentException(
          "replicaId %s is not one of the added replicas %s"
              .formatted(replicaId, members.stream().map(Membership.Member::id).toList()));
    }
    return new NodeConfiguration(
        clusterId,
        membership,
        self,
        dataDirectory,
        resolveListenAddress(listenAddress == null ? addresses.get(self) : listenAddress),
        addresses,
        policy,
        feedRetention,
        Limits.DEFAULT.withHeapBytes(Runtime.getRuntime().maxMemory()),
        strictRestart,
        tls,
        logId);
  }

  private InetSocketAddress resolveListenAddress(InetSocketAddress address) {
    String host = address.getHostString();
    InetSocketAddress resolved =
        address.isUnresolved() ? new InetSocketAddress(host, address.getPort()) : address;
    if (resolved.isUnresolved()) {
      throw new IllegalArgumentException("cannot resolve the listen host " + host);
    }
    if (tls == null && !plaintextAllowed && !resolved.getAddress().isLoopbackAddress()) {
      throw new IllegalArgumentException(
          "the listen host " + host + " is not loopback: call setTls or allowPlaintext");
    }
    return resolved;
  }
}
