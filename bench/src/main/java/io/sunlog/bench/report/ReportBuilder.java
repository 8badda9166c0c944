package io.sunlog.bench.report;

import io.sunlog.bench.fault.FaultRecord;
import io.sunlog.bench.fault.OutageCalculator;
import io.sunlog.bench.monitor.Timeline;
import io.sunlog.bench.relay.RelayStatistics;
import io.sunlog.bench.report.Report.FaultReport;
import io.sunlog.bench.report.Report.HandoffReport;
import io.sunlog.bench.report.Report.PhaseReport;
import io.sunlog.bench.report.Report.Second;
import io.sunlog.bench.report.Report.TimelineEntry;
import io.sunlog.bench.statistics.Latency;
import io.sunlog.bench.statistics.RegionStatistics;
import io.sunlog.bench.statistics.WriteGaps;
import io.sunlog.bench.topology.Topology;
import io.sunlog.bench.workload.Schedule;
import io.sunlog.bench.workload.ScheduledPhase;
import io.sunlog.bench.workload.Workload;
import io.sunlog.checker.CheckResult;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalDouble;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Combines the measurements of a run and the result of its history check. */
public final class ReportBuilder {
  /** A run is void if the p99 lateness of the generator or of the relay exceeds this. */
  static final double LATENESS_LIMIT_P99_MILLIS = 2;

  private static final long HANDOFF_WINDOW_NANOS = 2 * Schedule.NANOS_PER_SECOND;

  /** A handoff is dated when its commit is seen, which is less than this after the commit. */
  private static final long HANDOFF_TIME_TOLERANCE_NANOS = Schedule.toNanos(0.5);

  /** A leader can move ahead of the load, so a sale that opens this much later counts. */
  private static final long HANDOFF_LEAD_NANOS = 5 * Schedule.NANOS_PER_SECOND;

  private static final double IN_FLIGHT_SECONDS = 0.25;

  private final Workload workload;
  private final @Nullable Topology topology;
  private final Measurements measurements;

  /** {@code topology} is null if the cluster is not local. */
  public ReportBuilder(Workload workload, @Nullable Topology topology, Measurements measurements) {
    this.workload = workload;
    this.topology = topology;
    this.measurements = measurements;
  }

  /** {@code check} is null if the target's answers cannot be checked. */
  public Report buildReport(Report.Parameters parameters, @Nullable CheckResult check) {
    List<PhaseReport> phases = new ArrayList<>();
    List<Second> seconds = new ArrayList<>();
    for (ScheduledPhase phase : Schedule.create(workload).phases()) {
      PhaseReportBuilder builder = new PhaseReportBuilder(phase, measurements);
      phases.add(builder.buildReport(workload, topology));
      seconds.addAll(builder.getSeconds());
    }
    long operationCount = phases.stream().mapToLong(phase -> phase.all().count()).sum();
    long unknownCount = phases.stream().mapToLong(PhaseReport::unknown).sum();
    long failedCount = phases.stream().mapToLong(PhaseReport::failed).sum();
    List<String> errors = new ArrayList<>(measurements.errors());
    if (check != null) {
      check.violations().forEach(violation -> errors.add(violation.toString()));
    }
    if (failedCount > 0) {
      errors.add(failedCount + " valid operations were refused as invalid");
    }
    List<String> voidReasons = findVoidReasons();
    return new Report(
        Report.VERSION,
        parameters,
        check == null ? null : check.isLinearizable(),
        check == null ? null : check.getLostWriteCount(),
        check == null ? null : check.getDuplicateWriteCount(),
        check == null ? null : check.getFalseFailureCount(),
        measurements.clockOffset().toNanos() / 1e6,
        operationCount,
        unknownCount,
        failedCount,
        errors,
        !voidReasons.isEmpty(),
        voidReasons,
        LATENESS_LIMIT_P99_MILLIS,
        measurements.generatorLateness(),
        measurements.relayLateness(),
        phases.stream().mapToLong(PhaseReport::leaderMoves).sum(),
        phases.stream().mapToLong(PhaseReport::quorumChanges).sum(),
        getCpuSecondsPerMillion(operationCount - unknownCount - failedCount),
        divideBytesBetweenRegions(phases.stream().mapToDouble(PhaseReport::durationS).sum()),
        divideBytesBetweenRegions(
            phases.stream().mapToDouble(phase -> (double) phase.writes().count()).sum()),
        phases.stream().mapToDouble(PhaseReport::worstSecondP99Ms).max().orElse(0),
        buildHandoffs(),
        buildFaults(seconds),
        phases,
        buildTimeline(),
        seconds);
  }

  private List<String> findVoidReasons() {
    List<String> reasons = new ArrayList<>();
    checkLateness("generator", measurements.generatorLateness().p99Ms(), reasons);
    RelayStatistics.Lateness relay = measurements.relayLateness();
    if (relay != null) {
      checkLateness("relay", relay.p99Ms(), reasons);
    }
    return reasons;
  }

  private static void checkLateness(String component, double p99Millis, List<String> reasons) {
    if (p99Millis > LATENESS_LIMIT_P99_MILLIS) {
      reasons.add(
          String.format(
              Locale.ROOT,
              "the %s's p99 lateness of %.2f ms exceeds %.0f ms",
              component,
              p99Millis,
              LATENESS_LIMIT_P99_MILLIS));
    }
  }

  private @Nullable Double getCpuSecondsPerMillion(long answeredCount) {
    Duration cpuTime = measurements.serverCpuTime();
    if (cpuTime == null || answeredCount == 0) {
      return null;
    }
    return Math.round(cpuTime.toMillis() * 1e4 / (double) answeredCount) / 10.0;
  }

  private @Nullable Long divideBytesBetweenRegions(double divisor) {
    Long byteCount = measurements.bytesBetweenRegions();
    return byteCount == null || divisor == 0 ? null : Math.round(byteCount.doubleValue() / divisor);
  }

  private List<FaultReport> buildFaults(List<Second> seconds) {
    Map<String, String> regionByReplica = new LinkedHashMap<>();
    if (topology != null) {
      topology.replicas().forEach(replica -> regionByReplica.put(replica.id(), replica.region()));
    }
    Map<String, WriteGaps> gapsByRegion = new LinkedHashMap<>();
    measurements.regions().forEach(region -> gapsByRegion.put(region.region(), region.writeGaps()));
    OutageCalculator calculator =
        new OutageCalculator(regionByReplica, measurements.faults(), gapsByRegion);
    return measurements.faults().stream()
        .map(fault -> buildFault(fault, calculator.computeOutage(fault), seconds))
        .toList();
  }

  private List<HandoffReport> buildHandoffs() {
    return measurements.timeline().getChanges(measurements.clockStartNanoTime()).stream()
        .filter(change -> change.kind() == Timeline.Kind.HANDOFF && change.timeNanos() >= 0)
        .map(this::buildHandoff)
        .toList();
  }

  private HandoffReport buildHandoff(Timeline.Change handoff) {
    long timeNanos = handoff.timeNanos();
    Map<String, Double> gapMillis = new LinkedHashMap<>();
    for (RegionStatistics region : measurements.regions()) {
      long gapNanos = findHandoffGapNanos(region.writeGaps(), timeNanos);
      gapMillis.put(region.region(), Math.round(gapNanos / 1e5) / 10.0);
    }
    String hotRegion = findSaleRegion(handoff.state().leader(), timeNanos);
    return new HandoffReport(
        Schedule.toSeconds(timeNanos),
        handoff.state().leader(),
        hotRegion,
        hotRegion == null ? null : gapMillis.getOrDefault(hotRegion, 0.0),
        gapMillis);
  }

  /** Returns the region of {@code leader} if its sale is open or about to open, or else null. */
  private @Nullable String findSaleRegion(String leader, long timeNanos) {
    if (topology == null) {
      return null;
    }
    String region = topology.getRegion(leader);
    boolean hasSale =
        Schedule.create(workload).phases().stream()
            .filter(
                phase ->
                    phase.startNanos() <= timeNanos + HANDOFF_LEAD_NANOS
                        && phase.endNanos() > timeNanos)
            .flatMap(phase -> workload.getOpenSales(phase.phase()).stream())
            .anyMatch(sale -> sale.region().equals(region));
    return hasSale ? region : null;
  }

  /** The wait for a run's first acknowledgement is left out if it ended before the handoff. */
  private static long findHandoffGapNanos(WriteGaps gaps, long handoffNanos) {
    long fromNanos = handoffNanos - HANDOFF_WINDOW_NANOS;
    if (gaps.getFirstAcknowledgementNanos() < handoffNanos - HANDOFF_TIME_TOLERANCE_NANOS) {
      fromNanos = Math.max(fromNanos, gaps.getFirstAcknowledgementNanos());
    }
    return gaps.getLongestNanos(fromNanos, handoffNanos + HANDOFF_WINDOW_NANOS);
  }

  /** Returns the region with the largest share in the phase that runs, or ran last, at a time. */
  private String findHotRegion(long timeNanos) {
    ScheduledPhase phase =
        Schedule.create(workload).phases().reversed().stream()
            .filter(each -> each.startNanos() <= timeNanos || each.index() == 0)
            .findFirst()
            .orElseThrow();
    return workload.getRegions().stream()
        .max(Comparator.comparingDouble(phase.phase()::getRegionShare))
        .orElseThrow();
  }

  private FaultReport buildFault(
      FaultRecord fault, OutageCalculator.Outage outage, List<Second> seconds) {
    double startSeconds = Schedule.toSeconds(fault.startNanos());
    double nextFaultSeconds =
        measurements.faults().stream()
            .filter(other -> other.startNanos() >= fault.endNanos() && !other.equals(fault))
            .mapToDouble(other -> Schedule.toSeconds(other.startNanos()))
            .min()
            .orElse(Double.POSITIVE_INFINITY);
    String hotRegion = findHotRegion(fault.startNanos());
    Map<String, Double> gapSeconds = new LinkedHashMap<>();
    outage
        .gapNanosByRegion()
        .forEach((region, nanos) -> gapSeconds.put(region, Schedule.toSeconds(nanos)));
    Function<Second, Latency> getHotWrites =
        second -> Objects.requireNonNull(second.regions().get(hotRegion)).writes();
    double endSeconds =
        Math.min(
            nextFaultSeconds,
            Schedule.toSeconds(fault.endNanos() + OutageCalculator.RECOVERY_NANOS));
    List<Report.RegionSecond> hotSeconds =
        seconds.stream()
            .filter(second -> isAttributedToFault(second, startSeconds, endSeconds))
            .map(second -> Objects.requireNonNull(second.regions().get(hotRegion)))
            .toList();
    OptionalDouble survivorFloorMillis =
        topology == null
            ? OptionalDouble.empty()
            : NetworkFloor.findBestMillis(topology, hotRegion, fault.targets());
    return new FaultReport(
        startSeconds,
        Schedule.toSeconds(Schedule.toNanos(fault.fault().atSeconds())),
        Schedule.toSeconds(fault.endNanos()),
        formatConstant(fault.fault().action()),
        fault.targets(),
        fault.peers(),
        formatConstant(fault.cause()),
        Schedule.toSeconds(outage.outageNanos()),
        hotRegion,
        hotSeconds.stream().mapToDouble(second -> second.writes().p99Ms()).max().orElse(0),
        hotSeconds.stream().mapToDouble(second -> second.reads().p99Ms()).max().orElse(0),
        RecoveryTime.computeSeconds(seconds, Second::all, startSeconds, nextFaultSeconds),
        RecoveryTime.computeSeconds(seconds, getHotWrites, startSeconds, nextFaultSeconds),
        survivorFloorMillis.isEmpty()
            ? null
            : RecoveryTime.computeSeconds(
                seconds,
                getHotWrites,
                _ -> survivorFloorMillis.getAsDouble(),
                startSeconds,
                nextFaultSeconds),
        ReturnTimes.computeStartToVotingSeconds(fault),
        computeLeaderReturnSeconds(fault, hotRegion, nextFaultSeconds),
        outage.connectedRegions(),
        gapSeconds);
  }

  private @Nullable Double computeLeaderReturnSeconds(
      FaultRecord fault, String hotRegion, double nextFaultSeconds) {
    if (topology == null) {
      return null;
    }
    List<String> homeReplicas =
        topology.replicas().stream()
            .filter(replica -> replica.region().equals(hotRegion))
            .map(replica -> replica.id())
            .toList();
    long clockStartNanoTime = measurements.clockStartNanoTime();
    Timeline timeline = measurements.timeline();
    if (!homeReplicas.contains(
        timeline.getStateAt(clockStartNanoTime + fault.startNanos()).leader())) {
      return null;
    }
    List<Timeline.Change> changes =
        timeline.getChanges(clockStartNanoTime).stream()
            .filter(change -> change.timeNanos() > fault.startNanos())
            .takeWhile(
                change ->
                    Schedule.toSeconds(change.timeNanos()) < nextFaultSeconds
                        && findHotRegion(change.timeNanos()).equals(hotRegion))
            .toList();
    return ReturnTimes.computeLeaderReturnSeconds(fault, homeReplicas, changes);
  }

  /**
   * A fault also delays the operations in flight, which may belong to the second before it. So the
   * seconds that end shortly before {@code endSeconds} are left to the next fault.
   */
  private static boolean isAttributedToFault(
      Second second, double startSeconds, double endSeconds) {
    double inFlightUntilSeconds = second.atS() + second.durationS() + IN_FLIGHT_SECONDS;
    return inFlightUntilSeconds > startSeconds
        && (inFlightUntilSeconds <= endSeconds || second.atS() <= startSeconds);
  }

  private List<TimelineEntry> buildTimeline() {
    return measurements.timeline().getChanges(measurements.clockStartNanoTime()).stream()
        .map(
            change ->
                new TimelineEntry(
                    Schedule.toSeconds(change.timeNanos()),
                    formatConstant(change.kind()),
                    change.index(),
                    change.state().leader(),
                    change.state().replicationQuorum(),
                    change.state().readQuorum()))
        .toList();
  }

  private static String formatConstant(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }
}
