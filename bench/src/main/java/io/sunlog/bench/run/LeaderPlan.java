package io.sunlog.bench.run;

import io.sunlog.bench.report.NetworkFloor;
import io.sunlog.bench.topology.Topology;
import io.sunlog.bench.workload.Phase;
import io.sunlog.bench.workload.Schedule;
import io.sunlog.bench.workload.ScheduledPhase;
import io.sunlog.bench.workload.Workload;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The region in which an operator keeps a baseline's leader at each time of a run. */
public final class LeaderPlan {
  /** The setting that the benchmark reads in place of a baseline's replicas. */
  public static final String SETTING = "leader";

  private static final String FOLLOW_SALES = "sale";
  private static final String BEST_FOR_SALES = "best";
  private static final long LEAD_NANOS = 3 * Schedule.NANOS_PER_SECOND;

  private final TreeMap<Long, String> regionsByStartNanos = new TreeMap<>();

  /** {@code setting} is one of {@code regions}, {@code sale} or {@code best}. */
  LeaderPlan(String setting, Workload workload, List<String> regions, @Nullable Topology topology) {
    if (regions.contains(setting)) {
      regionsByStartNanos.put(Long.MIN_VALUE, setting);
    } else if (setting.equals(FOLLOW_SALES)) {
      for (ScheduledPhase phase : Schedule.create(workload).phases()) {
        regionsByStartNanos.put(getMoveNanos(phase), selectRegion(workload, phase.phase()));
      }
    } else if (setting.equals(BEST_FOR_SALES)) {
      if (topology == null) {
        throw new IllegalArgumentException(SETTING + "=" + BEST_FOR_SALES + " needs --topology");
      }
      for (ScheduledPhase phase : Schedule.create(workload).phases()) {
        regionsByStartNanos.put(
            getMoveNanos(phase), selectBestRegion(workload, phase.phase(), topology));
      }
    } else {
      throw new IllegalArgumentException(
          "%s must be %s, %s or one of the regions %s, but is '%s'"
              .formatted(SETTING, FOLLOW_SALES, BEST_FOR_SALES, regions, setting));
    }
  }

  /** {@code timeNanos} counts from the start of the clock. */
  String getRegion(long timeNanos) {
    return Objects.requireNonNull(regionsByStartNanos.floorEntry(timeNanos)).getValue();
  }

  /** The leader does not leave an open sale early, which would raise that sale's p99. */
  private static long getMoveNanos(ScheduledPhase phase) {
    if (phase.index() == 0) {
      return Long.MIN_VALUE;
    }
    long previousNanos = Schedule.toNanos(phase.previous().durationSeconds());
    return phase.startNanos()
        - (phase.previous().sales().isEmpty() ? Math.min(LEAD_NANOS, previousNanos / 2) : 0);
  }

  /** Returns the region in which majority quorums give the slowest open sale the lowest floor. */
  private static String selectBestRegion(Workload workload, Phase phase, Topology topology) {
    List<String> saleRegions = listSaleRegions(workload, phase);
    return saleRegions.isEmpty()
        ? selectRegion(workload, phase)
        : topology.getRegion(
            NetworkFloor.findBestLeader(topology, saleRegions, topology.replicas().size() / 2 + 1));
  }

  private static List<String> listSaleRegions(Workload workload, Phase phase) {
    return workload.getOpenSales(phase).stream().map(Workload.EventGroup::region).toList();
  }

  private static String selectRegion(Workload workload, Phase phase) {
    List<String> saleRegions = listSaleRegions(workload, phase);
    return (saleRegions.isEmpty() ? workload.getRegions() : saleRegions)
        .stream().max(Comparator.comparingDouble(phase::getRegionShare)).orElseThrow();
  }
}
