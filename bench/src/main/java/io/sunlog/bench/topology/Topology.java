package io.sunlog.bench.topology;

import com.fasterxml.jackson.annotation.JsonIgnore;
import io.sunlog.yaml.YamlValue;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * The replicas of a cluster and the network between their regions.
 *
 * @param replicas every replica, in file order
 * @param rttMs the round trip between every two regions, in both orders; the diagonal holds the
 *     round trip between replicas of one region
 * @param jitterPercent the upper bound of the random extra on each delay
 */
public record Topology(
    List<Replica> replicas, Map<String, Map<String, Double>> rttMs, double jitterPercent) {
  /** The fault targets that are neither a replica nor a region. No region may have such a name. */
  public static final List<String> SYMBOLIC_TARGETS =
      List.of("leader", "handoff_target", "leader_region", "nearest", "random");

  private static final String DEFAULT_RESOURCE = "/topologies/paired.yaml";

  /** A replica's id, such as {@code tokyo-1}, and its region. */
  public record Replica(String id, String region) {}

  public Topology {
    replicas = List.copyOf(replicas);
    rttMs = Map.copyOf(rttMs);
  }

  /** Reads a topology file. Invalid content throws {@link IllegalArgumentException}. */
  public static Topology load(Path file) throws IOException {
    return TopologyParser.parseTopology(YamlValue.read(file));
  }

  /** Returns the bundled {@code paired.yaml}. */
  public static Topology loadDefault() throws IOException {
    try (InputStream input = Topology.class.getResourceAsStream(DEFAULT_RESOURCE)) {
      return TopologyParser.parseTopology(
          YamlValue.read(Objects.requireNonNull(input, DEFAULT_RESOURCE), DEFAULT_RESOURCE));
    }
  }

  /** Returns the region names in file order. */
  @JsonIgnore
  public List<String> getRegions() {
    return replicas.stream().map(Replica::region).distinct().toList();
  }

  @JsonIgnore
  public List<String> getReplicaIds() {
    return replicas.stream().map(Replica::id).toList();
  }

  /** Returns the ids of a region's replicas; the list is empty for an unknown region. */
  public List<String> getReplicaIds(String region) {
    return replicas.stream()
        .filter(replica -> replica.region().equals(region))
        .map(Replica::id)
        .toList();
  }

  public String getRegion(String replicaId) {
    for (Replica replica : replicas) {
      if (replica.id().equals(replicaId)) {
        return replica.region();
      }
    }
    throw new IllegalArgumentException(
        "unknown replica '" + replicaId + "'; the replicas are " + getReplicaIds());
  }

  /** Returns the distinct {@code replicaIds} in order, or throws if one is unknown. */
  public Set<String> validateIds(Collection<String> replicaIds) {
    replicaIds.forEach(this::getRegion);
    return new LinkedHashSet<>(replicaIds);
  }

  /** Returns the round trip between replicas of two regions, or of one region, without jitter. */
  public double getRttMs(String sourceRegion, String targetRegion) {
    Double rtt = rttMs.getOrDefault(sourceRegion, Map.of()).get(targetRegion);
    if (rtt == null) {
      throw new IllegalArgumentException(
          "no round trip between '%s' and '%s'; the regions are %s"
              .formatted(sourceRegion, targetRegion, getRegions()));
    }
    return rtt;
  }
}
