package io.sunlog.bench.report;

import io.sunlog.bench.relay.RelayStatistics;
import io.sunlog.bench.report.Report.FaultReport;
import io.sunlog.bench.report.Report.PhaseReport;
import io.sunlog.bench.report.Report.RegionReport;
import io.sunlog.bench.report.Report.SaleReport;
import io.sunlog.bench.statistics.Latency;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The tables and verdict lines that the terminal and the HTML report share. */
public final class Summary {
  private static final String ABSENT = "-";

  private Summary() {}

  /** Returns the summary for a terminal. */
  public static String formatText(Report report) {
    return formatTables(report, createVerdict(report));
  }

  /** Like {@link #formatText}, for a run that is not a measurement, and so is not called void. */
  public static String formatDemoText(Report report) {
    List<String> timingLines =
        report.voided()
            ? List.of("this machine was busy, so the latencies include waits for its processors")
            : List.of();
    return formatTables(report, createVerdict(report, timingLines));
  }

  private static String formatTables(Report report, List<String> verdict) {
    StringBuilder text = new StringBuilder();
    for (Table table :
        List.of(
            createPhaseTable(report),
            createSaleTable(report),
            createHandoffTable(report),
            createFaultTable(report))) {
      if (!table.rows().isEmpty()) {
        text.append(table.formatText()).append('\n');
      }
    }
    return text
        + verdict.stream().map(Markup::removeControlCharacters).collect(Collectors.joining("\n"));
  }

  /** Formats a latency with one decimal, or a dash for null. */
  public static String formatNumber(@Nullable Double value) {
    return value == null ? ABSENT : String.format(Locale.ROOT, "%.1f", value);
  }

  /** Formats the median and p99 of a latency, or a dash if it is empty. */
  public static String formatPercentiles(Latency latency) {
    return latency.count() == 0
        ? ABSENT
        : formatNumber(latency.p50Ms()) + " / " + formatNumber(latency.p99Ms());
  }

  static List<String> createVerdict(Report report) {
    return createVerdict(report, describeTiming(report));
  }

  private static List<String> createVerdict(Report report, List<String> timingLines) {
    List<String> lines = new ArrayList<>();
    lines.add(
        String.format(
            Locale.ROOT,
            "%,d operations: %s, %d unknown, %d failed",
            report.operations(),
            describeCheck(report),
            report.unknown(),
            report.failed()));
    lines.add(
        "leader moves: %d; quorum changes: %d; server CPU seconds per million operations: %s"
            .formatted(
                report.leaderMoves(),
                report.quorumChanges(),
                formatNumber(report.serverCpuSecondsPerMillionOps())));
    lines.addAll(timingLines);
    report.errors().forEach(error -> lines.add("ERROR: " + error));
    return lines;
  }

  private static List<String> describeTiming(Report report) {
    List<String> lines = new ArrayList<>();
    RelayStatistics.Lateness relay = report.relayLateness();
    lines.add(
        String.format(
            Locale.ROOT,
            "p99 lateness: generator %.2f ms, relay %s (void above %.0f ms); unmeasured warm-up:"
                + " %.1f s",
            report.generatorLateness().p99Ms(),
            relay == null ? ABSENT : String.format(Locale.ROOT, "%.2f ms", relay.p99Ms()),
            report.latenessLimitP99Ms(),
            report.parameters().warmUpS()));
    if (report.clockOffsetMs() > 0) {
      lines.add(
          "the check allowed for a clock offset of "
              + formatNumber(report.clockOffsetMs())
              + " ms");
    }
    report.voidReasons().forEach(reason -> lines.add("VOID as a latency measurement: " + reason));
    return lines;
  }

  private static String describeCheck(Report report) {
    Boolean linearizable = report.linearizable();
    return linearizable == null
        ? "answers not checked"
        : "%s; %d lost, %d duplicated"
            .formatted(
                linearizable ? "linearizable" : "NOT LINEARIZABLE",
                report.lostWrites(),
                report.duplicateWrites());
  }

  static Table createPhaseTable(Report report) {
    List<List<String>> rows = new ArrayList<>();
    for (PhaseReport phase : report.phases()) {
      rows.add(
          List.of(
              formatPhaseName(phase),
              Long.toString(Math.round(phase.achievedRate())),
              formatPercentiles(phase.writes()),
              formatPercentiles(phase.reads()),
              formatNumber(phase.meanReadMs()),
              formatNumber(phase.worstSecondP99Ms()),
              formatNumber(phase.settleS()),
              phase.leader(),
              phase.replicationQuorum() + "/" + phase.readQuorum(),
              formatNumber(100 * phase.rejectedShare()) + "%",
              Long.toString(phase.unknown())));
    }
    return new Table(
        List.of(
            "phase",
            "ops/s",
            "write p50/p99",
            "read p50/p99",
            "read mean",
            "worst s p99",
            "settle s",
            "leader",
            "w/r",
            "rejected",
            "unknown"),
        rows);
  }

  static Table createSaleTable(Report report) {
    List<List<String>> rows = new ArrayList<>();
    for (PhaseReport phase : report.phases()) {
      for (SaleReport sale : phase.sales()) {
        RegionReport home = Objects.requireNonNull(phase.regions().get(sale.region()));
        String otherRegions =
            phase.regions().entrySet().stream()
                .filter(
                    entry ->
                        !entry.getKey().equals(sale.region())
                            && entry.getValue().writes().count() > 0)
                .map(entry -> entry.getKey() + " " + Math.round(entry.getValue().writes().p99Ms()))
                .collect(Collectors.joining(", "));
        rows.add(
            List.of(
                formatPhaseName(phase),
                sale.name(),
                formatNumber(sale.floorMs()),
                formatNumber(phase.sharedFloorMs()),
                formatPercentiles(home.settledSaleWrites()),
                formatNumber(
                    home.settledSaleWrites().count() == 0
                        ? null
                        : home.settledSaleWrites().p999Ms()),
                formatPercentiles(home.saleWrites()),
                formatNumber(phase.lastLeaderMoveS()),
                otherRegions));
      }
    }
    return new Table(
        List.of(
            "phase",
            "sale",
            "floor ms",
            "shared floor",
            "settled p50/p99",
            "settled p99.9",
            "whole p50/p99",
            "moved at s",
            "other regions' write p99"),
        rows);
  }

  static Table createHandoffTable(Report report) {
    return new Table(
        List.of("handoff to", "at s", "sale in", "its write gap ms"),
        report.handoffs().stream()
            .map(
                handoff ->
                    List.of(
                        handoff.leader(),
                        formatNumber(handoff.atS()),
                        Objects.requireNonNullElse(handoff.hotRegion(), ABSENT),
                        formatNumber(handoff.hotWriteGapMs())))
            .toList());
  }

  static Table createFaultTable(Report report) {
    List<List<String>> rows = new ArrayList<>();
    for (FaultReport fault : report.faults()) {
      rows.add(
          List.of(
              fault.action(),
              formatNumber(fault.atS()),
              formatNumber(fault.endS()),
              String.join(",", fault.targets()),
              fault.firedBy(),
              String.format(Locale.ROOT, "%.2f", fault.writeOutageS())
                  + (fault.connectedRegions().isEmpty()
                      ? " (only while a quorum was connected)"
                      : ""),
              formatNumber(fault.worstSecondWriteP99Ms())
                  + " / "
                  + formatNumber(fault.worstSecondReadP99Ms()),
              formatNumber(fault.p99RecoveryS()),
              formatNumber(fault.hotWriteP99RecoveryS()),
              formatNumber(fault.survivorFloorRecoveryS()),
              formatNumber(fault.startToVotingS()),
              formatNumber(fault.leaderReturnS())));
    }
    return new Table(
        List.of(
            "fault",
            "at s",
            "until s",
            "targets",
            "fired by",
            "write outage s",
            "worst s p99 write/read",
            "p99 normal after s",
            "hot writes normal after s",
            "at survivors' floor after s",
            "start to voting s",
            "leader back after s"),
        rows);
  }

  static Table createRegionTable(Report report) {
    List<List<String>> rows = new ArrayList<>();
    for (PhaseReport phase : report.phases()) {
      phase
          .regions()
          .forEach(
              (name, region) ->
                  rows.add(
                      List.of(
                          formatPhaseName(phase),
                          name,
                          formatPercentiles(region.writes()),
                          formatPercentiles(region.settledWrites()),
                          formatPercentiles(region.reads()),
                          formatPercentiles(region.settledReads()),
                          region.readStrategyShares().entrySet().stream()
                              .map(
                                  entry ->
                                      entry.getKey()
                                          + " "
                                          + Math.round(100 * entry.getValue())
                                          + "%")
                              .collect(Collectors.joining(", ")))));
    }
    return new Table(
        List.of(
            "phase",
            "region",
            "write p50/p99",
            "settled",
            "read p50/p99",
            "settled",
            "read strategies"),
        rows);
  }

  static Table createTimelineTable(Report report) {
    return new Table(
        List.of("at s", "change", "log index", "leader", "w/r"),
        report.timeline().stream()
            .map(
                entry ->
                    List.of(
                        String.format(Locale.ROOT, "%.2f", entry.atS()),
                        entry.kind(),
                        Long.toString(entry.index()),
                        entry.leader(),
                        entry.replicationQuorum() + "/" + entry.readQuorum()))
            .toList());
  }

  private static String formatPhaseName(PhaseReport phase) {
    return phase.repetition() == 1 ? phase.name() : phase.name() + " #" + phase.repetition();
  }
}
