package io.sunlog.bench.run;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.sunlog.api.v1.Outcome;
import io.sunlog.api.v1.WriteEntry;
import io.sunlog.bench.report.Report;
import io.sunlog.bench.topology.Topology;
import io.sunlog.bench.workload.WorkloadReader;
import io.sunlog.client.Transport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class BenchmarkTest {
  private static final String WORKLOAD =
      """
      seed: 3
      clients: 50
      presold_share: 0.2
      events: [{name: tour, region: east, count: 2, seats: 2550}]
      catalog: {events_per_region: 3, seats: 500}
      phases:
        - name: sale
          duration_s: 2
          rate: 1000
          read_fraction: 0.5
          regions: {east: 1}
          sale: tour
          sale_share: {hot: 0.8, other: 0}
          reads: {seat: 0.4, range: 0.4, summary: 0.2}
          writes: {hold: 0.5, purchase: 0.3, release: 0.1, refund: 0.1}
      """;

  @TempDir Path directory;

  @Test
  void loadsRunningClusterAndChecksEveryAnswer() throws Exception {
    try (ModelReplica replica = new ModelReplica(false)) {
      Report report = runBenchmark(replica);

      assertThat(report.errors()).isEmpty();
      assertThat(report.linearizable()).isTrue();
      assertThat(report.operations()).isCloseTo(2000, withinPercentage(8));
      assertThat(report.phases().getFirst().regions().get("only").saleWrites().count())
          .isCloseTo(800, withinPercentage(10));
      assertThat(replica.getClientCount()).isEqualTo(50);
      List<WriteEntry> followUps =
          replica.getWrites().stream()
              .filter(
                  write ->
                      write.getRequest().hasPurchaseHold()
                          || write.getRequest().hasReleaseHold()
                          || write.getRequest().hasRefundOrder())
              .toList();
      assertThat(followUps)
          .map(write -> write.getResult().getOutcome())
          .containsOnly(Outcome.OUTCOME_OK);
      int presoldCount =
          replica.getWrites().stream()
              .mapToInt(write -> write.getRequest().getCreateOrder().getSeatsCount())
              .sum();
      assertThat(presoldCount).isCloseTo((2 * 2550 + 3 * 500) / 5, withinPercentage(10));
    }
  }

  @Test
  void movesRegionsBeyondTheSocketLimitToAChildProcess() throws Exception {
    BenchOptions options = createOptions(WORKLOAD.replace("{east: 1}", "{west: 0.25, east: 0.75}"));
    try (ModelReplica replica = new ModelReplica(false);
        OutputDirectory output = OutputDirectory.open(directory.resolve("out"))) {
      TargetCluster target =
          TargetCluster.discoverRemote(List.of(replica.getAddress()), Transport.STREAM, null);
      List<String> regions = List.of("west", "east");
      regions.forEach(region -> target.routes().put(region, target.routes().get("only")));
      List<Long> childCounts = new ArrayList<>();
      Benchmark benchmark =
          new Benchmark(
              options,
              output,
              regions,
              null,
              _ -> childCounts.add(ProcessHandle.current().children().count()));

      Report report = benchmark.createReport(benchmark.measureCluster(target, 1));

      assertThat(childCounts).contains(1L).endsWith(0L);
      assertThat(report.errors()).isEmpty();
      assertThat(report.linearizable()).isTrue();
      assertThat(report.operations()).isCloseTo(2000, withinPercentage(8));
      assertThat(report.phases().getFirst().regions().get("east").saleWrites().count())
          .isCloseTo(600, withinPercentage(12));
      assertThat(replica.getClientCount()).isEqualTo(50);
    }
  }

  @Test
  void reportsWrongAnswers() throws Exception {
    try (ModelReplica replica = new ModelReplica(true)) {
      Report report = runBenchmark(replica);
      assertThat(report.linearizable()).isFalse();
      assertThat(report.errors()).isNotEmpty();
    }
  }

  @Test
  void refusesUnknownFaultTargetBeforeStartingCluster() throws IOException {
    BenchOptions options =
        createOptions(WORKLOAD + "faults: [{at_s: 1, action: kill, targets: [east-3]}]");
    Topology topology = Topology.loadDefault();
    try (OutputDirectory output = OutputDirectory.open(directory.resolve("out"))) {
      assertThatIllegalArgumentException()
          .isThrownBy(
              () -> new Benchmark(options, output, topology.getRegions(), topology, _ -> {}))
          .withMessageContaining("unknown target 'tokyo-3'");
    }
  }

  @Test
  void refusesDirectoryWithForeignCluster() throws IOException {
    Files.createDirectory(directory.resolve("cluster"));
    assertThatIOException()
        .isThrownBy(() -> OutputDirectory.open(directory))
        .withMessageContaining("is not from a benchmark run");
  }

  private Report runBenchmark(ModelReplica replica) throws IOException, InterruptedException {
    TargetCluster target =
        TargetCluster.discoverRemote(List.of(replica.getAddress()), Transport.STREAM, null);
    try (OutputDirectory output = OutputDirectory.open(directory.resolve("out"))) {
      Benchmark benchmark =
          new Benchmark(
              createOptions(WORKLOAD),
              output,
              List.copyOf(target.routes().keySet()),
              null,
              _ -> {});
      return benchmark.createReport(benchmark.measureCluster(target));
    }
  }

  private BenchOptions createOptions(String workloadText) throws IOException {
    Path file = Files.writeString(directory.resolve("workload.yaml"), workloadText);
    return new BenchOptions(
        "test",
        "model",
        WorkloadReader.readFile(file),
        1,
        1,
        Transport.STREAM,
        true,
        0,
        0.2,
        Map.of(),
        1,
        null);
  }
}
