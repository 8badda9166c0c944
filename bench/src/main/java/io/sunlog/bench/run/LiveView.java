package io.sunlog.bench.run;

import io.sunlog.bench.monitor.StatusMonitor;
import io.sunlog.bench.report.Summary;
import io.sunlog.bench.statistics.LatencySet;
import io.sunlog.bench.statistics.RegionStatistics;
import io.sunlog.bench.workload.Schedule;
import io.sunlog.bench.workload.ScheduledPhase;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Prints the leader, the quorums and the busiest region's latency while the load runs. */
record LiveView(
    Schedule schedule,
    List<RegionStatistics> regions,
    StatusMonitor monitor,
    Consumer<String> output) {
  /** The time that the operations of a second get to complete before the second is shown. */
  private static final long DISPLAY_DELAY_NANOS = 600_000_000;

  /** Prints a line every {@code intervalSeconds} of each phase, and returns when the load ends. */
  void printUntilEnd(long clockStartNanoTime, int intervalSeconds) throws InterruptedException {
    for (ScheduledPhase phase : schedule.phases()) {
      long secondCount = (phase.endNanos() - phase.startNanos()) / Schedule.NANOS_PER_SECOND;
      for (int second = intervalSeconds - 1; second < secondCount; second += intervalSeconds) {
        long endNanos = phase.startNanos() + (second + 1) * Schedule.NANOS_PER_SECOND;
        if (endNanos + DISPLAY_DELAY_NANOS < schedule.getEndNanos()) {
          sleepUntil(clockStartNanoTime + endNanos + DISPLAY_DELAY_NANOS);
          output.accept(formatLine(phase, second, endNanos));
        }
      }
    }
    sleepUntil(clockStartNanoTime + schedule.getEndNanos());
  }

  private String formatLine(ScheduledPhase phase, int second, long endNanos) {
    RegionStatistics busiest =
        regions.stream()
            .filter(
                region ->
                    region.phases().get(phase.index()).copySecond(second).summarizeAll().count()
                        > 0)
            .max(
                Comparator.comparingDouble(region -> phase.phase().getRegionShare(region.region())))
            .orElse(regions.getFirst());
    LatencySet latency = busiest.phases().get(phase.index()).copySecond(second);
    long operationCount =
        regions.stream()
            .mapToLong(
                region ->
                    region.phases().get(phase.index()).copySecond(second).summarizeAll().count())
            .sum();
    String leadership =
        monitor
            .findLeaderStatus()
            .map(
                leader ->
                    "leader %-12s w=%d r=%d"
                        .formatted(
                            leader.getId(), leader.getReplicationQuorum(), leader.getReadQuorum()))
            .orElse("no leader");
    boolean saleOpen = latency.summarizeSaleWrites().count() > 0;
    return String.format(
        Locale.ROOT,
        "%6.1f s %7d ops/s  %-27s %10s p50/p99 ms: %s %-14s reads %s",
        endNanos / 1e9,
        operationCount,
        leadership,
        busiest.region(),
        saleOpen ? "sale writes" : "writes",
        Summary.formatPercentiles(
            saleOpen ? latency.summarizeSaleWrites() : latency.summarizeWrites()),
        Summary.formatPercentiles(latency.summarizeReads()));
  }

  private static void sleepUntil(long nanoTime) throws InterruptedException {
    TimeUnit.NANOSECONDS.sleep(nanoTime - System.nanoTime());
  }
}
