package io.sunlog.bench.report;

import io.sunlog.bench.monitor.ClusterState;
import io.sunlog.bench.monitor.Timeline.Change;
import io.sunlog.bench.monitor.Timeline.Kind;
import io.sunlog.bench.report.Report.PhaseReport;
import io.sunlog.bench.report.Report.RegionReport;
import io.sunlog.bench.report.Report.RegionSecond;
import io.sunlog.bench.report.Report.SaleReport;
import io.sunlog.bench.report.Report.Second;
import io.sunlog.bench.statistics.Completion;
import io.sunlog.bench.statistics.Latency;
import io.sunlog.bench.statistics.LatencyHistogram;
import io.sunlog.bench.statistics.LatencySet;
import io.sunlog.bench.statistics.OperationClass;
import io.sunlog.bench.statistics.PhaseStatistics;
import io.sunlog.bench.statistics.RegionStatistics;
import io.sunlog.bench.topology.Topology;
import io.sunlog.bench.workload.Schedule;
import io.sunlog.bench.workload.ScheduledPhase;
import io.sunlog.bench.workload.Workload;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Summarizes one execution of a phase. */
final class PhaseReportBuilder {
  private final ScheduledPhase phase;
  private final Measurements measurements;
  private final List<Second> seconds = new ArrayList<>();

  PhaseReportBuilder(ScheduledPhase phase, Measurements measurements) {
    this.phase = phase;
    this.measurements = measurements;
    for (long start = phase.startNanos();
        start < phase.endNanos();
        start += Schedule.NANOS_PER_SECOND) {
      seconds.add(buildSecond(seconds.size(), start));
    }
  }

  List<Second> getSeconds() {
    return seconds;
  }

  PhaseReport buildReport(Workload workload, @Nullable Topology topology) {
    LatencySet whole = new LatencySet(LatencyHistogram::createPrecise);
    LatencySet settled = new LatencySet(LatencyHistogram::createPrecise);
    Map<String, RegionReport> regions = new LinkedHashMap<>();
    for (RegionStatistics region : measurements.regions()) {
      whole.addAll(getStatistics(region).copyWholePhase());
      settled.addAll(getStatistics(region).copySettled());
      regions.put(region.region(), buildRegion(region));
    }
    List<Change> changes =
        measurements.timeline().getChanges(measurements.clockStartNanoTime()).stream()
            .filter(
                change ->
                    change.timeNanos() >= phase.startNanos()
                        && change.timeNanos() < phase.endNanos())
            .toList();
    List<Change> moves = changes.stream().filter(change -> change.kind().isLeaderMove()).toList();
    long settledNanos =
        changes.stream()
            .filter(change -> change.kind() != Kind.REELECTION)
            .mapToLong(Change::timeNanos)
            .reduce(phase.rampEndNanos(), Math::max);
    ClusterState state =
        measurements
            .timeline()
            .getStateAt(measurements.clockStartNanoTime() + phase.endNanos() - 1);
    long durationNanos = phase.endNanos() - phase.startNanos();
    Latency all = whole.summarizeAll();
    Latency reads = whole.summarizeReads();
    Latency writes = whole.summarizeWrites();
    List<String> saleRegions =
        workload.getOpenSales(phase.phase()).stream().map(Workload.EventGroup::region).toList();
    return new PhaseReport(
        phase.phase().name(),
        phase.repetition(),
        Schedule.toSeconds(phase.startNanos()),
        Schedule.toSeconds(durationNanos),
        getRate(all.count(), durationNanos),
        getRate(getCount(Completion.OK) + getCount(Completion.REJECTED), durationNanos),
        all,
        settled.summarizeAll(),
        reads,
        writes,
        reads.meanMs(),
        seconds.stream().mapToDouble(second -> second.all().p99Ms()).max().orElse(0),
        Schedule.toSeconds(settledNanos - phase.rampEndNanos()),
        moves.isEmpty()
            ? null
            : Schedule.toSeconds(moves.getLast().timeNanos() - phase.startNanos()),
        moves.size(),
        changes.stream().filter(change -> change.kind() == Kind.REPLICATION_QUORUM).count(),
        getShare(getCount(Completion.REJECTED), writes.count()),
        getCount(Completion.UNKNOWN),
        getCount(Completion.FAILED),
        state.leader(),
        state.replicationQuorum(),
        state.readQuorum(),
        topology == null || saleRegions.isEmpty()
            ? null
            : NetworkFloor.getSharedMillis(topology, saleRegions),
        workload.getOpenSales(phase.phase()).stream()
            .map(sale -> buildSale(sale, state, topology))
            .toList(),
        regions);
  }

  private static SaleReport buildSale(
      Workload.EventGroup sale, ClusterState state, @Nullable Topology topology) {
    if (topology == null) {
      return new SaleReport(sale.name(), sale.region(), null, null);
    }
    return new SaleReport(
        sale.name(),
        sale.region(),
        NetworkFloor.getBestMillis(topology, sale.region()),
        NetworkFloor.getMillis(topology, sale.region(), state.leader(), state.replicationQuorum()));
  }

  private RegionReport buildRegion(RegionStatistics region) {
    PhaseStatistics statistics = getStatistics(region);
    LatencySet whole = statistics.copyWholePhase();
    LatencySet settled = statistics.copySettled();
    Map<String, Long> strategyCounts = statistics.getReadStrategyCounts();
    long answeredReadCount = strategyCounts.values().stream().mapToLong(Long::longValue).sum();
    Map<String, Double> strategyShares = new LinkedHashMap<>();
    strategyCounts.forEach(
        (strategy, count) -> strategyShares.put(strategy, getShare(count, answeredReadCount)));
    long gapNanos = region.writeGaps().getLongestNanos(phase.startNanos(), phase.endNanos());
    return new RegionReport(
        whole.summarizeWrites(),
        whole.summarizeReads(),
        settled.summarizeWrites(),
        settled.summarizeReads(),
        whole.summarizeSaleWrites(),
        settled.summarizeSaleWrites(),
        settled.summarizeClasses(OperationClass.SALE_BASKET),
        settled.summarizeClasses(OperationClass.OTHER_BASKET),
        strategyShares,
        Math.round(gapNanos / 1e5) / 10.0,
        statistics.getCount(Completion.UNKNOWN),
        statistics.getCount(Completion.FAILED));
  }

  private Second buildSecond(int second, long startNanos) {
    LatencySet total = new LatencySet(LatencyHistogram::createCoarse);
    Map<String, RegionSecond> regions = new LinkedHashMap<>();
    for (RegionStatistics region : measurements.regions()) {
      LatencySet set = getStatistics(region).copySecond(second);
      total.addAll(set);
      regions.put(
          region.region(),
          new RegionSecond(set.summarizeWrites(), set.summarizeReads(), set.summarizeSaleWrites()));
    }
    long durationNanos = Math.min(Schedule.NANOS_PER_SECOND, phase.endNanos() - startNanos);
    return new Second(
        Schedule.toSeconds(startNanos),
        Schedule.toSeconds(durationNanos),
        phase.index(),
        total.summarizeAll(),
        regions);
  }

  private PhaseStatistics getStatistics(RegionStatistics region) {
    return region.phases().get(phase.index());
  }

  private long getCount(Completion completion) {
    return measurements.regions().stream()
        .mapToLong(region -> getStatistics(region).getCount(completion))
        .sum();
  }

  private static double getRate(long count, long durationNanos) {
    return Math.round(count * 1e10 / (double) durationNanos) / 10.0;
  }

  private static double getShare(long count, long totalCount) {
    return totalCount == 0 ? 0 : Math.round(count * 1e6 / (double) totalCount) / 1e6;
  }
}
