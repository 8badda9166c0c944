package io.sunlog.bench.report;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.sunlog.bench.relay.RelayStatistics;
import io.sunlog.bench.statistics.Latency;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The content of {@code report.json}, with names in snake case. docs/reference/benchmark.md has the
 * method. Times count from the start of the first phase, and a value that cannot be measured is
 * null. An operation belongs to the phase and the second in which it was scheduled. Percentiles are
 * accurate to 0.1%, and to 1% for single seconds.
 *
 * <p>A <em>write gap</em> is a time of 10 ms or more in which a region's clients had unacknowledged
 * writes and none was acknowledged.
 *
 * @param linearizable the checker's result, like the next three; null for etcd
 * @param clockOffsetMs what the check allowed for; 0 with one load process
 * @param unknown the operations without a definite answer
 * @param failed the operations that were refused as invalid
 * @param errors the first violations, and every other failure
 * @param leaderMoves the handoffs and elections that changed the leader during the phases
 * @param quorumChanges the changes of the replication quorum, each counted once
 * @param serverCpuSecondsPerMillionOps the CPU time of all replicas during the load, for each
 *     million answered operations. It includes serving the change feed to the history
 * @param bytesBetweenRegionsPerS the TCP payload between replicas of different regions, heartbeats
 *     and read rounds included
 * @param worstSecondP99Ms the highest p99 over all operations of one second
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
   * One planned move of the leader, with the longest write gaps within 2 s of it. {@code hotRegion}
   * and its gap are null unless the move is into the region of a sale that is open or opens within
   * 5 s. The wait for a run's first acknowledgement is left out if it ended over 0.5 s before the
   * move.
   */
  public record HandoffReport(
      double atS,
      String leader,
      @Nullable String hotRegion,
      @Nullable Double hotWriteGapMs,
      Map<String, Double> writeGapMsByRegion) {}

  /**
   * One injected fault. It is charged with the write gaps from when it fires until 15 s after its
   * end, or until the next fault after its end fires.
   *
   * @param firedBy time, handoff, quorum_change or timeout
   * @param writeOutageS the longest write gap of {@code connectedRegions}. If there are none, the
   *     longest of any region while it was connected: usually the time from the heal until writes
   *     resume
   * @param homeRegion the busiest region
   * @param worstSecondWriteP99Ms the highest p99 of one second in {@code homeRegion}, over the
   *     writes in flight when the fault fires and those of the period of its write gaps
   * @param p99RecoveryS from the fault to the first of three consecutive seconds whose p99 over all
   *     operations is at most 1.25 times the phase's lower quartile, plus 5 ms; null if the next
   *     fault or the end comes first
   * @param hotWriteP99RecoveryS the same for the writes of {@code homeRegion}
   * @param survivorFloorRecoveryS the same again, with that region's network floor without the
   *     targets in place of the quartile
   * @param startToVotingS after kill, wipe or rollback: from the restart until every target's
   *     status has shown it as a voter, up to 0.1 s late
   * @param leaderReturnS from when {@code homeRegion} had a ready replica until the leader was
   *     there again; 0 if it never left; null if it was elsewhere before, or did not return before
   *     the next fault or sale
   * @param connectedRegions the regions that, throughout the fault, had a replica in a set of N - f
   *     (7 of 9) that all reach each other
   */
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

  /**
   * One execution of a phase, with the leader and the quorums at its end.
   *
   * @param offeredRate the scheduled operations a second
   * @param achievedRate the answered operations a second
   * @param settledAll without the phase's first 10 s, like every settled figure
   * @param settleS from the end of the ramp to the phase's last leader move or quorum change; 0 if
   *     there is none after the ramp
   * @param lastLeaderMoveS from the start of the phase
   * @param rejectedShare the share of writes that were rejected, as when an event sells out
   * @param sharedFloorMs the lowest floor that any one leader gives the slowest open sale, with
   *     conditional commit, which the other floors omit; null without a sale
   */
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

  /**
   * A sale that was open during a phase, with the network floor of its home region's writes.
   *
   * @param floorMs the region's round trip to the best leader, plus that leader's to its smallest
   *     quorum
   * @param finalPlacementFloorMs the same for the phase's final leader and replication quorum
   */
  public record SaleReport(
      String name,
      String region,
      @Nullable Double floorMs,
      @Nullable Double finalPlacementFloorMs) {}

  /**
   * The operations that started in one region during one phase.
   *
   * @param saleWrites the home region's writes to its open sale
   * @param settledSaleBaskets the transactions within that sale
   */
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

  /**
   * A change of the leader or of a quorum, and the state after it.
   *
   * @param atS when it was seen committed, to about 0.1 s; negative during the warm-up
   * @param kind handoff, election, reelection, replication_quorum or read_quorum
   */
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
