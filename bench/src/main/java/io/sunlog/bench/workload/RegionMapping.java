package io.sunlog.bench.workload;

import io.sunlog.bench.workload.Workload.EventGroup;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Renames the workload regions that a cluster lacks.
 *
 * @param renamedRegions the cluster region for each workload region that the cluster lacks
 */
public record RegionMapping(Map<String, String> renamedRegions) {
  private static final Pattern REPLICA_ID = Pattern.compile("(.+)(-[0-9]+)");

  /**
   * Maps the workload regions that the cluster lacks, in order, to the cluster regions that the
   * workload lacks. If those are too few they are reused in rotation, and if there are none, all
   * cluster regions are.
   */
  public static RegionMapping create(List<String> workloadRegions, List<String> clusterRegions) {
    List<String> unused =
        clusterRegions.stream().filter(region -> !workloadRegions.contains(region)).toList();
    List<String> candidates = unused.isEmpty() ? clusterRegions : unused;
    Map<String, String> renamed = new LinkedHashMap<>();
    for (String region : workloadRegions) {
      if (!clusterRegions.contains(region)) {
        renamed.put(region, candidates.get(renamed.size() % candidates.size()));
      }
    }
    return new RegionMapping(Collections.unmodifiableMap(renamed));
  }

  /** Returns {@code workload} with its regions, and the replica ids in its faults, renamed. */
  public Workload applyTo(Workload workload) {
    return new Workload(
        workload.seed(),
        workload.clientCount(),
        workload.repeatCount(),
        workload.eventGroups().stream().map(this::mapGroup).toList(),
        workload.catalog(),
        workload.orders(),
        workload.phases().stream().map(this::mapPhase).toList(),
        workload.faults().stream().map(this::mapFault).toList());
  }

  private String mapRegion(String region) {
    return renamedRegions.getOrDefault(region, region);
  }

  private EventGroup mapGroup(EventGroup group) {
    return new EventGroup(
        group.name(),
        mapRegion(group.region()),
        group.eventCount(),
        group.seatCount(),
        group.layout(),
        group.maxSeatsPerBuyer());
  }

  private Phase mapPhase(Phase phase) {
    Map<String, Double> shares = new LinkedHashMap<>();
    phase
        .regionShares()
        .forEach((region, share) -> shares.merge(mapRegion(region), share, Double::sum));
    return phase.withRegionShares(Collections.unmodifiableMap(shares));
  }

  private Fault mapFault(Fault fault) {
    return fault.withTargets(
        fault.targets().stream().map(this::mapTarget).toList(),
        fault.peers().stream().map(this::mapTarget).toList());
  }

  private String mapTarget(String target) {
    Matcher replicaId = REPLICA_ID.matcher(target);
    if (!renamedRegions.containsKey(target) && replicaId.matches()) {
      return mapRegion(replicaId.group(1)) + replicaId.group(2);
    }
    return mapRegion(target);
  }
}
