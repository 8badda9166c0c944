package io.sunlog.bench.report;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.sunlog.bench.relay.RelayStatistics;
import io.sunlog.bench.statistics.Latency;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The content of {@code report.json}, with names in snake case. docs/reference/benchmark.md defines
 * them.
 */
public record Report(
    int version,
    Parameters parameters,
    @Nullable Boolean linearizable,
    @Nullable Long lostWrites,
    @Nullable Long duplicateWrites,
    @Nullable Long falseFailures,
    double clockOffsetMs,
    long operations,
    long unknown,
    long failed,
    List<String> errors,
    @JsonProperty("void") boolean voided,
    List<String> voidReasons,
    double latenessLimitP99Ms,
    Latency generatorLateness,
    RelayStatistics.@Nullable Lateness relayLateness,
    long leaderMoves,
    long quorumChanges,
    @JsonProperty("server_cpu_s_per_million_ops") @Nullable Double serverCpuSecondsPerMillionOps,
    @Nullable Long bytesBetweenRegionsPerS,
    @Nullable Long bytesBetweenRegionsPerWrite,
    double worstSecondP99Ms,
    List<HandoffReport> handoffs,
    List<FaultReport> faults,
    List<PhaseReport> phases,
    List<TimelineEntry> timeline,
    List<Second> seconds) {
  static final int VERSION = 1;

  /** What was run. */
  public record Parameters(
      String target,
      String workload,
      String cluster,
      String api,
      boolean withoutClockTokens,
      long seed,
      double timeScale,
      double rateScale,
      int clients,
      int connections,
      double warmUpS,
      Map<String, String> settings,
      Map<String, String> regionMapping,
      String eventPrefix) {}

  /**
   * One planned move of the leader, with the longest write gaps around it. {@code hotRegion} and
   * its gap are null unless the move is into a sale's region.
   */
  public record HandoffReport(
      double atS,
      String leader,
      @Nullable String hotRegion,
      @Nullable Double hotWriteGapMs,
      Map<String, Double> writeGapMsByRegion) {}

  /** One injected fault. */
  public record FaultReport(
      double atS,
      double scheduledAtS,
      double endS,
      String action,
      List<String> targets,
      List<String> peers,
      String firedBy,
      double writeOutageS,
      String homeRegion,
      double worstSecondWriteP99Ms,
      double worstSecondReadP99Ms,
      @Nullable Double p99RecoveryS,
      @Nullable Double hotWriteP99RecoveryS,
      @Nullable Double survivorFloorRecoveryS,
      @Nullable Double startToVotingS,
      @Nullable Double leaderReturnS,
      List<String> connectedRegions,
      @JsonProperty("write_gap_s_by_region") Map<String, Double> writeGapSecondsByRegion) {}

  /** One execution of a phase. */
  public record PhaseReport(
      String name,
      int repetition,
      double startS,
      double durationS,
      double offeredRate,
      double achievedRate,
      Latency all,
      Latency settledAll,
      Latency reads,
      Latency writes,
      double meanReadMs,
      double worstSecondP99Ms,
      double settleS,
      @Nullable Double lastLeaderMoveS,
      long leaderMoves,
      long quorumChanges,
      double rejectedShare,
      long unknown,
      long failed,
      String leader,
      int replicationQuorum,
      int readQuorum,
      @Nullable Double sharedFloorMs,
      List<SaleReport> sales,
      Map<String, RegionReport> regions) {}

  /** A sale that was open during a phase, with the network floor of its home region's writes. */
  public record SaleReport(
      String name,
      String region,
      @Nullable Double floorMs,
      @Nullable Double finalPlacementFloorMs) {}

  /** The operations that started in one region during one phase. */
  public record RegionReport(
      Latency writes,
      Latency reads,
      Latency settledWrites,
      Latency settledReads,
      Latency saleWrites,
      Latency settledSaleWrites,
      Latency settledSaleBaskets,
      Latency settledOtherBaskets,
      Map<String, Double> readStrategyShares,
      double longestWriteGapMs,
      long unknown,
      long failed) {}

  /** A change of the leader or of a quorum, and the state after it. */
  public record TimelineEntry(
      double atS, String kind, long index, String leader, int replicationQuorum, int readQuorum) {}

  /** The operations scheduled in one second of a phase; a phase's last second can be shorter. */
  public record Second(
      double atS,
      double durationS,
      int phaseIndex,
      Latency all,
      Map<String, RegionSecond> regions) {}

  /** One region's part of a {@link Second}. */
  public record RegionSecond(Latency writes, Latency reads, Latency saleWrites) {}
}
