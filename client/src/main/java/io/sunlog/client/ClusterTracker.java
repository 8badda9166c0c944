package io.sunlog.client;

import io.sunlog.api.ClusterHeader;
import io.sunlog.api.v1.ReplicaStatus;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides which cluster a client uses, since another one can take over an endpoint's address. Owned
 * by the event loop. See journal/cluster-identity-in-clients.md.
 */
final class ClusterTracker {
  private static final Logger LOGGER = LoggerFactory.getLogger(ClusterTracker.class);

  /** Only a restore or a recovery reaches this index, which shows one at a server of 0.1.0. */
  private static final long MIN_RESTORED_INDEX = 1L << 38;

  /** The longest wait of a new client for its silent endpoints, from the first status. */
  private static final long MAX_COMPARISON_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final int endpointCount;
  private final boolean configured;
  private final Map<Endpoint, String> reportedIds = new HashMap<>();

  /** The endpoints that have ever reported {@link #clusterId}. */
  private final Set<Endpoint> members = new HashSet<>();

  private String clusterId = "";

  /** The cluster that the first restore has replaced, to which an operator may return. */
  private @Nullable String originalId;

  private boolean comparisonEnded;
  private @Nullable Long comparisonStartNanos;

  private volatile String headerValue = "";
  private volatile @Nullable String replacingId;

  /** Without {@code configuredId}, the first status gives the id, until most report another. */
  ClusterTracker(int endpointCount, @Nullable String configuredId) {
    this.endpointCount = endpointCount;
    configured = configuredId != null;
    if (configuredId != null) {
      adoptId(configuredId);
    }
  }

  /** Returns the value of the {@link ClusterHeader}, or an empty one. Any thread may call it. */
  String getHeaderValue() {
    return headerValue;
  }

  /** Returns the id of an ignored cluster at most endpoints, or null. Any thread may call it. */
  @Nullable String findReplacingId() {
    return replacingId;
  }

  /** Returns whether {@code status} makes the open connections to all endpoints unusable. */
  boolean recordStatus(Endpoint endpoint, ReplicaStatus status) {
    String id = status.getClusterId();
    if (id.isEmpty()) {
      return false;
    }
    boolean wasAmbiguous = isAmbiguous();
    reportedIds.put(endpoint, id);
    if (replacingId != null && !hasMajority(replacingId)) {
      replacingId = null;
    }
    if (clusterId.isEmpty()) {
      adoptId(id);
    }
    if (id.equals(clusterId)) {
      members.add(endpoint);
      return false;
    }
    if (hasMajority(id)) {
      // A restore changes the id, and the first status may have come from another cluster.
      boolean isConfirmed = isMajority(members.size());
      if (!configured && (!isConfirmed || isRestored(status) || id.equals(originalId))) {
        LOGGER.warn("Leaving the cluster '{}' for '{}', which most endpoints serve", clusterId, id);
        originalId = originalId == null && isConfirmed ? clusterId : originalId;
        adoptId(id);
        return true;
      }
      replacingId = id;
    }
    return isAmbiguous() && !wasAmbiguous;
  }

  /** Lets a client without an id use the first status, as TLS excludes another cluster. */
  void skipComparison() {
    comparisonEnded = true;
  }

  /** Returns whether {@link #advanceComparison} has last returned false. */
  boolean isComparing() {
    return !comparisonEnded && comparisonStartNanos != null;
  }

  /**
   * Returns false while the first status may be that of another cluster, so that no request may be
   * sent. That ends once most endpoints agree, or most of those that have not failed.
   */
  boolean advanceComparison(List<Gateway> gateways, long nowNanos) {
    if (comparisonEnded || configured || clusterId.isEmpty()) {
      return true;
    }
    if (comparisonStartNanos == null) {
      comparisonStartNanos = nowNanos;
    }
    // A disagreement closes all connections, which then count as failed.
    long failedCount =
        members.size() < reportedIds.size()
            ? 0
            : gateways.stream()
                .filter(each -> each.getLastFailure() != null && !members.contains(each.endpoint))
                .count();
    comparisonEnded =
        2L * members.size() > endpointCount - failedCount
            || nowNanos - comparisonStartNanos >= MAX_COMPARISON_NANOS;
    return comparisonEnded;
  }

  void removeEndpoint(Endpoint endpoint) {
    reportedIds.remove(endpoint);
    members.remove(endpoint);
  }

  /** Returns why the client must not use {@code endpoint}, or null. */
  @Nullable String findMismatch(Endpoint endpoint) {
    if (isAmbiguous()) {
      return "the endpoints serve different clusters, and no cluster id is set: " + reportedIds;
    }
    String id = reportedIds.getOrDefault(endpoint, clusterId);
    return id.equals(clusterId)
        ? null
        : "it serves the cluster '%s', expected '%s'".formatted(id, clusterId);
  }

  /** Returns whether as many endpoints have served only other clusters as have served this one. */
  private boolean isAmbiguous() {
    return !configured && !members.isEmpty() && reportedIds.size() >= 2 * members.size();
  }

  private static boolean isRestored(ReplicaStatus status) {
    return status.getRestored() || status.getLastIndex() >= MIN_RESTORED_INDEX;
  }

  private boolean hasMajority(String id) {
    return isMajority(Collections.frequency(reportedIds.values(), id));
  }

  private boolean isMajority(int count) {
    return 2 * count > endpointCount;
  }

  private void adoptId(String id) {
    clusterId = id;
    replacingId = null;
    headerValue = ClusterHeader.encodeValue(id);
    members.clear();
    reportedIds.keySet().stream()
        .filter(endpoint -> id.equals(reportedIds.get(endpoint)))
        .forEach(members::add);
  }
}
