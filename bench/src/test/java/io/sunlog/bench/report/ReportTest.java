package io.sunlog.bench.report;

import static io.sunlog.bench.workload.Schedule.toNanos;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.sunlog.api.v1.ConfigurationEntry;
import io.sunlog.api.v1.HandoffEntry;
import io.sunlog.api.v1.LogEntry;
import io.sunlog.api.v1.NoOpEntry;
import io.sunlog.bench.fault.FaultRecord;
import io.sunlog.bench.fault.ReplicaReturns;
import io.sunlog.bench.monitor.ClusterState;
import io.sunlog.bench.monitor.Timeline;
import io.sunlog.bench.report.Report.PhaseReport;
import io.sunlog.bench.statistics.Completion;
import io.sunlog.bench.statistics.Latency;
import io.sunlog.bench.statistics.OperationClass;
import io.sunlog.bench.statistics.PhaseStatistics;
import io.sunlog.bench.statistics.RegionStatistics;
import io.sunlog.bench.topology.Topology;
import io.sunlog.bench.workload.Fault;
import io.sunlog.bench.workload.Schedule;
import io.sunlog.bench.workload.Workload;
import io.sunlog.bench.workload.WorkloadReader;
import io.sunlog.checker.CheckResult;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The Tokyo sale of follow-the-sun.yaml runs from 20 s to 200 s, and its ramp ends at 22 s. */
class ReportTest {
  private final Timeline timeline = new Timeline(new ClusterState("virginia-1", 7, 3), 1);
  private Workload workload;
  private List<RegionStatistics> regions;
  private PhaseStatistics tokyoSale;

  @BeforeEach
  void createStatistics() throws IOException {
    workload = WorkloadReader.readFile(Path.of("../workloads/follow-the-sun.yaml"));
    Schedule schedule = Schedule.create(workload);
    regions =
        workload.getRegions().stream()
            .map(region -> RegionStatistics.create(region, schedule))
            .toList();
    tokyoSale = regions.getFirst().phases().get(1);
  }

  @Test
  void separatesSettledOperationsAndCountsUnknownAsTimeout() throws IOException {
    recordOperation(OperationClass.SALE_WRITE, 29.9, 1, Completion.UNKNOWN);
    for (int millis = 1; millis <= 100; millis++) {
      recordOperation(OperationClass.SALE_WRITE, 29 + millis, millis, Completion.OK);
    }
    recordOperation(OperationClass.OTHER_WRITE, 31, 500, Completion.REJECTED);
    recordOperation(OperationClass.READ, 31, 2, Completion.OK);

    PhaseReport phase = buildReport(0.1).phases().get(1);

    Report.RegionReport tokyo = phase.regions().get("tokyo");
    Latency settled = tokyo.settledSaleWrites();
    assertThat(settled.count()).isEqualTo(100);
    assertThat(settled.meanMs()).isEqualTo(50.5);
    assertThat(settled.p50Ms()).isCloseTo(50, within(0.05));
    assertThat(settled.p99Ms()).isCloseTo(99, within(0.1));
    assertThat(tokyo.saleWrites().maxMs()).isEqualTo(15_000);
    assertThat(tokyo.writes().count()).isEqualTo(102);
    assertThat(tokyo.readStrategyShares()).isEqualTo(Map.of("leader", 1.0));
    assertThat(phase.worstSecondP99Ms()).isEqualTo(15_000);
    assertThat(phase.unknown()).isEqualTo(1);
    assertThat(phase.rejectedShare()).isCloseTo(1 / 102.0, within(1e-6));
  }

  @Test
  void countsEachChangeOnceAtItsCommitTime() throws IOException {
    timeline.recordCommitIndex(3, toNanos(21.5));
    timeline.recordCommitIndex(5, toNanos(23));
    timeline.recordEntries(
        List.of(
            createEntry(1).setNoOp(NoOpEntry.newBuilder().setLeader("virginia-1")).build(),
            createEntry(2).setHandoff(HandoffEntry.newBuilder().setTarget("tokyo-1")).build(),
            createEntry(3).setNoOp(NoOpEntry.newBuilder().setLeader("tokyo-1")).build(),
            createConfiguration(4, 7, 7),
            createConfiguration(5, 3, 7)),
        toNanos(30));

    Report report = buildReport(0.1);

    assertThat(report.leaderMoves()).isEqualTo(1);
    assertThat(report.quorumChanges()).isEqualTo(1);
    assertThat(report.timeline())
        .map(Report.TimelineEntry::kind)
        .containsExactly("handoff", "read_quorum", "replication_quorum");
    assertThat(report.phases())
        .map(PhaseReport::leader)
        .containsExactly("virginia-1", "tokyo-1", "tokyo-1", "tokyo-1");
    assertThat(report.phases().get(1).lastLeaderMoveS()).isEqualTo(1.5);
    assertThat(report.phases().get(1).settleS()).isEqualTo(1);
    assertThat(report.phases().get(1).replicationQuorum()).isEqualTo(3);
  }

  @Test
  void reportsWriteGapOfHotRegionAroundHandoff() throws IOException {
    timeline.recordEntries(
        List.of(
            createEntry(2).setHandoff(HandoffEntry.newBuilder().setTarget("tokyo-1")).build(),
            createEntry(3).setNoOp(NoOpEntry.newBuilder().setLeader("tokyo-1")).build()),
        toNanos(21));
    for (double[] gap : new double[][] {{20.5, 20.75}, {40, 41}}) {
      regions.getFirst().writeGaps().recordSend(toNanos(gap[0]));
      regions.getFirst().writeGaps().recordCompletion(toNanos(gap[1]), true);
    }

    Report.HandoffReport handoff = buildReport(0.1).handoffs().getFirst();

    assertThat(handoff.hotRegion()).isEqualTo("tokyo");
    assertThat(handoff.hotWriteGapMs()).isEqualTo(250);
  }

  @Test
  void chargesNoSaleForMoveElsewhereBeforeItOpens() throws IOException {
    timeline.recordEntries(
        List.of(
            createEntry(2).setHandoff(HandoffEntry.newBuilder().setTarget("london-1")).build(),
            createEntry(3).setNoOp(NoOpEntry.newBuilder().setLeader("london-1")).build()),
        toNanos(18));

    Report report = buildReport(0.1);

    assertThat(report.handoffs().getFirst().hotRegion()).isNull();
    assertThat(report.handoffs().getFirst().hotWriteGapMs()).isNull();
    assertThat(Summary.createHandoffTable(report).rows())
        .containsExactly(List.of("london-1", "18.0", "-", "-"));
  }

  @Test
  void sharedFloorIsThatOfTheSlowestSaleUnderTheBestLeader() throws IOException {
    assertThat(buildReport(0.1).phases())
        .map(PhaseReport::sharedFloorMs)
        .containsExactly(null, 33.0, 21.0, 77.0);
    Topology topology = Topology.load(Path.of("../topologies/paired.yaml"));
    List<String> saleRegions = List.of("tokyo", "frankfurt");
    assertThat(NetworkFloor.getSharedMillis(topology, saleRegions)).isEqualTo(148 + 1);
    assertThat(NetworkFloor.findBestLeader(topology, List.of("frankfurt"), 5))
        .startsWith("frankfurt");
  }

  @Test
  void doesNotChargeFirstWritesLatencyToLaterHandoff() throws IOException {
    timeline.recordEntries(
        List.of(
            createEntry(2).setHandoff(HandoffEntry.newBuilder().setTarget("seoul-1")).build(),
            createEntry(3).setNoOp(NoOpEntry.newBuilder().setLeader("seoul-1")).build()),
        toNanos(1.3));
    for (double[] gap : new double[][] {{0, 0.24}, {1.2, 1.23}}) {
      regions.getFirst().writeGaps().recordSend(toNanos(gap[0]));
      regions.getFirst().writeGaps().recordCompletion(toNanos(gap[1]), true);
    }

    Report.HandoffReport handoff = buildReport(0.1).handoffs().getFirst();

    assertThat(handoff.writeGapMsByRegion()).containsEntry("tokyo", 30.0);
  }

  @Test
  void recoveryEndsAtFirstOfThreeNormalSeconds() throws IOException {
    tokyoSale = regions.getFirst().phases().getFirst();
    for (int second = 0; second < 20; second++) {
      int millis = List.of(5, 6, 8).contains(second) ? 900 : 100 + second;
      recordOperation(OperationClass.READ, second, millis, Completion.OK);
    }

    Report.FaultReport kill = buildReport(0.1).faults().getFirst();

    assertThat(kill.p99RecoveryS()).isEqualTo(4);
    assertThat(RecoveryTime.computeSeconds(buildReport(0.1).seconds(), Report.Second::all, 5, 9))
        .isNull();
  }

  @Test
  void faultHasTheWorstSecondsOfTheHomeRegion() throws IOException {
    tokyoSale = regions.getFirst().phases().getFirst();
    recordOperation(OperationClass.SALE_WRITE, 6, 1200, Completion.OK);
    // Virginia is the busiest region of the first phase.
    tokyoSale =
        regions.stream()
            .filter(region -> region.region().equals("virginia"))
            .findFirst()
            .orElseThrow()
            .phases()
            .getFirst();
    recordOperation(OperationClass.READ, 2, 900, Completion.OK);
    recordOperation(OperationClass.READ, 7, 300, Completion.OK);
    recordOperation(OperationClass.SALE_WRITE, 4, 600, Completion.OK);
    recordOperation(OperationClass.SALE_WRITE, 8, 200, Completion.OK);

    Report.FaultReport kill = buildReport(0.1).faults().getFirst();

    assertThat(kill.homeRegion()).isEqualTo("virginia");
    assertThat(kill.worstSecondWriteP99Ms()).isEqualTo(600);
    assertThat(kill.worstSecondReadP99Ms()).isEqualTo(300);
  }

  @Test
  void dividesTheBytesBetweenRegionsByTheWrites() throws IOException {
    recordOperation(OperationClass.READ, 40, 1, Completion.OK);
    assertThat(buildReport(0.1).bytesBetweenRegionsPerWrite()).isNull();

    recordOperation(OperationClass.SALE_WRITE, 40, 33, Completion.OK);
    recordOperation(OperationClass.OTHER_WRITE, 40, 33, Completion.OK);

    assertThat(buildReport(0.1).bytesBetweenRegionsPerWrite()).isEqualTo(2500);
  }

  @Test
  void separatesP999FromP99AndTheMaximum() throws IOException {
    for (int count = 0; count < 2000; count++) {
      int millis = count == 0 ? 900 : count < 10 ? 500 : 100;
      recordOperation(OperationClass.SALE_WRITE, 40, millis, Completion.OK);
    }

    Latency writes = buildReport(0.1).phases().get(1).writes();

    assertThat(writes.p99Ms()).isBetween(100.0, 101.0);
    assertThat(writes.p999Ms()).isBetween(500.0, 501.0);
  }

  @Test
  void survivorFloorLeavesOutTheTargetsOfTheFault() throws IOException {
    tokyoSale = regions.getFirst().phases().getFirst();
    Topology topology = Topology.loadDefault();
    // Without seoul-1, a write in Tokyo takes 149 ms.
    assertThat(NetworkFloor.findBestMillis(topology, "tokyo", List.of("seoul-1"))).hasValue(149);
    assertThat(NetworkFloor.findBestMillis(topology, "tokyo", topology.getReplicaIds())).isEmpty();
    for (int second = 0; second < 20; second++) {
      recordOperation(OperationClass.READ, second, second < 7 ? 216 : 155, Completion.OK);
    }

    assertThat(
            RecoveryTime.computeSeconds(
                buildReport(0.1).seconds(), Report.Second::all, _ -> 149, 5, 20))
        .isEqualTo(2);
  }

  @Test
  void reportsNetworkFloorOfEachSale() throws IOException {
    assertThat(buildReport(0.1).phases())
        .flatMap(PhaseReport::sales)
        .map(Report.SaleReport::floorMs)
        .containsExactly(33.0, 21.0, 77.0);
  }

  @Test
  void voidsRunWithLateGenerator() throws IOException {
    assertThat(buildReport(1.9).voided()).isFalse();
    assertThat(buildReport(2.1).voidReasons()).singleElement().asString().contains("generator");
  }

  @Test
  void demoExplainsLatenessThatVoidsAMeasurement() throws IOException {
    assertThat(Summary.formatText(buildReport(2.1))).contains("VOID");
    assertThat(Summary.formatDemoText(buildReport(2.1)))
        .contains("was busy")
        .doesNotContainIgnoringCase("void");
    assertThat(Summary.formatDemoText(buildReport(1.9))).doesNotContain("was busy");
  }

  @Test
  void writesDocumentedNamesAndEscapesText(@TempDir Path directory) throws IOException {
    recordOperation(OperationClass.SALE_WRITE, 40, 33, Completion.OK);
    ReportFiles.writeFiles(buildReport(0.1), directory);

    JsonNode json = new ObjectMapper().readTree(directory.resolve("report.json").toFile());
    assertThat(json.fieldNames())
        .toIterable()
        .contains(
            "linearizable",
            "lost_writes",
            "duplicate_writes",
            "unknown",
            "leader_moves",
            "quorum_changes",
            "server_cpu_s_per_million_ops",
            "void");
    assertThat(json.at("/faults/0").fieldNames())
        .toIterable()
        .contains("at_s", "action", "write_outage_s");
    assertThat(json.at("/phases/1").fieldNames())
        .toIterable()
        .contains(
            "name",
            "achieved_rate",
            "all",
            "settled_all",
            "worst_second_p99_ms",
            "settle_s",
            "rejected_share",
            "leader",
            "replication_quorum");
    assertThat(json.at("/phases/1/regions/tokyo/settled_sale_writes").fieldNames())
        .toIterable()
        .containsExactly("count", "mean_ms", "p50_ms", "p99_ms", "p999_ms", "max_ms");
    assertThat(Files.readString(directory.resolve("report.html")))
        .contains("<svg", "&lt;script&gt;")
        .doesNotContain("<script>");
  }

  @Test
  void pageHasChartsThatFitAPhoneAndTablesThatScroll(@TempDir Path directory) throws IOException {
    ReportFiles.writeFiles(buildReport(0.1), directory);
    String html = Files.readString(directory.resolve("report.html"));

    int contentWidth = 390 - 2 * 15;
    List<MatchResult> charts =
        Pattern.compile("class=\"narrow\"><svg [^>]*viewBox=\"0 0 (\\d+).*?</svg>")
            .matcher(html)
            .results()
            .toList();
    assertThat(charts).hasSize(4);
    for (MatchResult chart : charts) {
      int width = Integer.parseInt(chart.group(1));
      assertThat(width).isLessThanOrEqualTo(contentWidth);
      assertThat(Pattern.compile(" x=\"([\\d.]+)").matcher(chart.group()).results())
          .isNotEmpty()
          .allMatch(x -> Double.parseDouble(x.group(1)) < width);
    }
    assertThat(html).contains("<table>").doesNotContainPattern("(?<!\"scrollable\">)<table>");
  }

  @Test
  void readsReportWithoutTheFieldsThatAnEarlierReleaseLacks(@TempDir Path directory)
      throws IOException {
    ReportFiles.writeFiles(buildReport(0.1), directory);
    Path file = directory.resolve("report.json");
    Files.writeString(
        file,
        Files.readString(file)
            .replaceAll(
                "\"(p999_ms|bytes_between_regions_per_(s|write)|home_region|worst_second_(write|read)_p99_ms)\".*",
                ""));

    Report report = ReportFiles.readReport(directory);

    assertThat(report.phases().getFirst().all().p999Ms()).isNaN();
    assertThat(report.faults().getFirst().worstSecondReadP99Ms()).isNaN();
  }

  @Test
  void readsWrittenReportAndRefusesIncompleteFile(@TempDir Path directory) throws IOException {
    recordOperation(OperationClass.SALE_WRITE, 40, 33, Completion.OK);
    Report report = buildReport(0.1);
    ReportFiles.writeFiles(report, directory);
    assertThat(ReportFiles.readReport(directory)).isEqualTo(report);

    Files.writeString(directory.resolve("report.json"), "{\"version\": 1}");
    assertThatThrownBy(() -> ReportFiles.readReport(directory))
        .hasMessageContainingAll("report.json is not a report", "parameters");
  }

  @Test
  void plotsOnlySaleWritesWithFloorAndEscapedLabel() throws IOException {
    recordOperation(OperationClass.SALE_WRITE, 40, 36, Completion.OK);
    String svg = SalePlot.formatSvg(List.of(new SalePlot.Run("a<b", buildReport(0.1))));
    assertThat(svg).contains("<title>a&lt;b</title>", "<title>floor</title>", ">50</text>");

    recordOperation(OperationClass.OTHER_WRITE, 40, 500, Completion.OK);
    assertThat(SalePlot.formatSvg(List.of(new SalePlot.Run("a<b", buildReport(0.1)))))
        .isEqualTo(svg)
        .doesNotContain(">500</text>");

    recordOperation(OperationClass.SALE_WRITE, 41, 500, Completion.OK);
    assertThat(SalePlot.formatSvg(List.of(new SalePlot.Run("a<b", buildReport(0.1)))))
        .contains(">500</text>");
  }

  @Test
  void refusesPlotWithoutSaleWritesOrWithDifferentPhases() throws IOException {
    SalePlot.Run empty = new SalePlot.Run("empty", buildReport(0.1));
    recordOperation(OperationClass.SALE_WRITE, 40, 36, Completion.OK);
    SalePlot.Run first = new SalePlot.Run("first", buildReport(0.1));
    workload = WorkloadReader.readFile(Path.of("../workloads/two-sales.yaml"));
    SalePlot.Run second = new SalePlot.Run("second", buildReport(0.1));

    assertThatThrownBy(() -> SalePlot.formatSvg(List.of(empty)))
        .hasMessageContaining("'empty' has no write to a sale");
    assertThatThrownBy(() -> SalePlot.formatSvg(List.of(first, second)))
        .hasMessageContaining("'first' and 'second' have different phases");
  }

  private void recordOperation(
      OperationClass operationClass, double atSeconds, int millis, Completion completion) {
    long scheduledNanos = toNanos(atSeconds);
    String strategy = operationClass == OperationClass.READ ? "leader" : null;
    tokyoSale.recordOperation(
        operationClass, scheduledNanos, scheduledNanos + millis * 1_000_000L, completion, strategy);
  }

  private Report buildReport(double latenessP99Millis) throws IOException {
    List<String> targets = List.of("seoul-1");
    Fault fault = new Fault(5, null, Fault.Action.KILL, targets, List.of(), 1, false, Map.of(), 0);
    FaultRecord record =
        new FaultRecord(
            fault,
            FaultRecord.Cause.TIME,
            targets,
            List.of(),
            toNanos(5),
            toNanos(6),
            new ReplicaReturns(toNanos(6)));
    Latency lateness =
        new Latency(1, 0, 0, latenessP99Millis, latenessP99Millis, latenessP99Millis);
    Measurements measurements =
        new Measurements(
            0,
            regions,
            timeline,
            List.of(record),
            lateness,
            null,
            Duration.ofSeconds(1),
            5000L,
            List.of(),
            Duration.ZERO);
    return new ReportBuilder(workload, Topology.loadDefault(), measurements)
        .buildReport(
            new Report.Parameters(
                "sunlog",
                "<script>",
                "paired",
                "stream",
                false,
                1,
                1,
                1,
                10,
                0,
                0,
                Map.of(),
                Map.of(),
                ""),
            new CheckResult(0, 0, 0, 0, 0, Map.of(), List.of()));
  }

  private static LogEntry.Builder createEntry(long index) {
    return LogEntry.newBuilder().setIndex(index).setTerm(1);
  }

  private static LogEntry createConfiguration(long index, int replicationQuorum, int readQuorum) {
    return createEntry(index)
        .setConfiguration(
            ConfigurationEntry.newBuilder()
                .setReplicationQuorum(replicationQuorum)
                .setReadQuorum(readQuorum))
        .build();
  }
}
