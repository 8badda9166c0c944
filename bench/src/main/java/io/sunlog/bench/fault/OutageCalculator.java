package io.sunlog.bench.fault;

import io.sunlog.bench.statistics.WriteGaps;
import io.sunlog.bench.workload.Schedule;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * Attributes gaps in acknowledged writes to faults. A region is <em>connected</em> while one of its
 * replicas belongs to a set of N - f replicas that all reach each other both ways.
 */
public final class OutageCalculator {
  /** How long after a fault's end gaps are still attributed to it, unless another one starts. */
  public static final long RECOVERY_NANOS = 15 * Schedule.NANOS_PER_SECOND;

  private static final int MAX_TOLERATED_FAILURES = 2;

  /**
   * The effect of one fault on writes.
   *
   * @param outageNanos the longest gap of a region in {@code connectedRegions}; if there is none,
   *     the longest gap of any region while it was connected
   * @param connectedRegions the regions that stayed connected for as long as the fault lasted
   * @param gapNanosByRegion the longest gap of each region, connected or not
   */
  public record Outage(
      long outageNanos, List<String> connectedRegions, Map<String, Long> gapNanosByRegion) {}

  private record Segment(long startNanos, long endNanos, Set<String> connectedRegions) {}

  private final Map<String, String> regionByReplica;
  private final List<FaultRecord> faults;
  private final Map<String, WriteGaps> gapsByRegion;

  public OutageCalculator(
      Map<String, String> regionByReplica,
      List<FaultRecord> faults,
      Map<String, WriteGaps> gapsByRegion) {
    this.regionByReplica = regionByReplica;
    this.faults = faults;
    this.gapsByRegion = gapsByRegion;
  }

  /** Returns f, the number of failures that a cluster of {@code replicaCount} tolerates. */
  public static int getToleratedFailureCount(int replicaCount) {
    return Math.min(MAX_TOLERATED_FAILURES, (replicaCount - 1) / 2);
  }

  public Outage computeOutage(FaultRecord fault) {
    long windowEndNanos =
        faults.stream()
            .mapToLong(FaultRecord::startNanos)
            .filter(start -> start >= fault.endNanos())
            .reduce(fault.endNanos() + RECOVERY_NANOS, Math::min);
    List<Segment> segments = splitWindow(fault.startNanos(), windowEndNanos);
    List<String> connectedRegions = new ArrayList<>(gapsByRegion.keySet());
    for (Segment segment : segments) {
      if (segment.startNanos() < fault.endNanos()) {
        connectedRegions.retainAll(segment.connectedRegions());
      }
    }
    long outageNanos = 0;
    Map<String, Long> gapNanosByRegion = new LinkedHashMap<>();
    for (Map.Entry<String, WriteGaps> entry : gapsByRegion.entrySet()) {
      String region = entry.getKey();
      WriteGaps gaps = entry.getValue();
      gapNanosByRegion.put(region, gaps.getLongestNanos(fault.startNanos(), windowEndNanos));
      if (connectedRegions.isEmpty() || connectedRegions.contains(region)) {
        outageNanos = Math.max(outageNanos, getLongestConnectedGap(region, gaps, segments));
      }
    }
    return new Outage(outageNanos, List.copyOf(connectedRegions), gapNanosByRegion);
  }

  private static long getLongestConnectedGap(
      String region, WriteGaps gaps, List<Segment> segments) {
    long longest = 0;
    long connectedSinceNanos = Long.MAX_VALUE;
    for (Segment segment : segments) {
      if (segment.connectedRegions().contains(region)) {
        connectedSinceNanos = Math.min(connectedSinceNanos, segment.startNanos());
        longest = Math.max(longest, gaps.getLongestNanos(connectedSinceNanos, segment.endNanos()));
      } else {
        connectedSinceNanos = Long.MAX_VALUE;
      }
    }
    return longest;
  }

  /** Splits a window into segments in which the set of active faults is constant. */
  private List<Segment> splitWindow(long fromNanos, long toNanos) {
    TreeSet<Long> boundaries = new TreeSet<>(List.of(toNanos));
    for (FaultRecord fault : faults) {
      boundaries.add(fault.startNanos());
      boundaries.add(fault.endNanos());
    }
    List<Segment> segments = new ArrayList<>();
    long startNanos = fromNanos;
    for (long endNanos : boundaries.subSet(fromNanos, false, toNanos, true)) {
      segments.add(new Segment(startNanos, endNanos, findConnectedRegions(startNanos)));
      startNanos = endNanos;
    }
    return segments;
  }

  private Set<String> findConnectedRegions(long timeNanos) {
    List<FaultRecord> active =
        faults.stream().filter(fault -> fault.isActiveAt(timeNanos)).toList();
    Set<String> regions = new HashSet<>();
    collectConnectedRegions(
        List.copyOf(regionByReplica.keySet()),
        getToleratedFailureCount(regionByReplica.size()),
        active,
        regions);
    return regions;
  }

  /** Finds a separated pair and tries without either member, until none remains. */
  private void collectConnectedRegions(
      List<String> replicas, int removableCount, List<FaultRecord> active, Set<String> regions) {
    for (String first : replicas) {
      for (String second : replicas) {
        if (first.equals(second)
            || active.stream().noneMatch(fault -> fault.separates(first, second))) {
          continue;
        }
        if (removableCount > 0) {
          for (String removed : List.of(first, second)) {
            List<String> rest = replicas.stream().filter(id -> !id.equals(removed)).toList();
            collectConnectedRegions(rest, removableCount - 1, active, regions);
          }
        }
        return;
      }
    }
    regionByReplica.forEach(
        (replica, region) -> {
          if (replicas.contains(replica)) {
            regions.add(region);
          }
        });
  }
}
