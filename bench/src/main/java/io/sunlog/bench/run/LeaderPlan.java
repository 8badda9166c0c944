package io.sunlog.bench.run;

import io.sunlog.bench.workload.Phase;
import io.sunlog.bench.workload.Schedule;
import io.sunlog.bench.workload.ScheduledPhase;
import io.sunlog.bench.workload.Workload;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;

/** The region in which an operator keeps a baseline's leader at each time of a run. */
public final class LeaderPlan {
  /** The setting that the benchmark reads in place of a baseline's replicas. */
  public static final String SETTING = "leader";

  private static final String FOLLOW_SALES = "sale";
  private static final long LEAD_NANOS = 3 * Schedule.NANOS_PER_SECOND;

  private final TreeMap<Long, String> regionsByStartNanos = new TreeMap<>();

  /** {@code setting} is one of {@code regions}, or {@code sale}. */
  LeaderPlan(String setting, Workload workload, List<String> regions) {
    if (regions.contains(setting)) {
      regionsByStartNanos.put(Long.MIN_VALUE, setting);
    } else if (setting.equals(FOLLOW_SALES)) {
      for (ScheduledPhase phase : Schedule.create(workload).phases()) {
        regionsByStartNanos.put(getMoveNanos(phase), selectRegion(workload, phase.phase()));
      }
    } else {
      throw new IllegalArgumentException(
          "%s must be %s or one of the regions %s, but is '%s'"
              .formatted(SETTING, FOLLOW_SALES, regions, setting));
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

  private static String selectRegion(Workload workload, Phase phase) {
    List<String> saleRegions =
        workload.getOpenSales(phase).stream().map(Workload.EventGroup::region).toList();
    return (saleRegions.isEmpty() ? workload.getRegions() : saleRegions)
        .stream().max(Comparator.comparingDouble(phase::getRegionShare)).orElseThrow();
  }
}
