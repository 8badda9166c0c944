package io.sunlog.baselines;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.sunlog.baselines.etcd.EtcdBaseline;
import io.sunlog.bench.cluster.ClusterOptions;
import io.sunlog.bench.report.Measurements;
import io.sunlog.bench.report.Report;
import io.sunlog.bench.run.Baseline;
import io.sunlog.bench.run.BenchOptions;
import io.sunlog.bench.run.Benchmark;
import io.sunlog.bench.run.OutputDirectory;
import io.sunlog.bench.run.TargetCluster;
import io.sunlog.bench.run.TemporaryCluster;
import io.sunlog.bench.topology.Topology;
import io.sunlog.bench.workload.WorkloadReader;
import io.sunlog.client.Transport;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs each baseline on three replica processes, and kills its leader. */
@Timeout(value = 5, unit = TimeUnit.MINUTES)
class BaselineRunTest {
  private static final String TOPOLOGY =
      """
      regions: {east: 2, west: 1}
      local_rtt_ms: 1
      jitter_percent: 0
      rtt_ms:
        east: {west: 10}
      """;

  /** The events are small, so that some holds are rejected. */
  private static final String WORKLOAD =
      """
      seed: 1
      clients: 20
      hold_ttl_s: 1
      events:
        - {name: sale, region: west, count: 1, seats: 100}
      catalog: {events_per_region: 1, seats: 1000}
      phases:
        - name: sale
          duration_s: 6
          rate: 200
          read_fraction: 0.5
          regions: {east: 0.3, west: 0.7}
          sale: sale
          sale_share: {hot: 0.9, other: 0.3}
          reads: {seat: 0.5, range: 0.4, summary: 0.1}
          writes: {hold: 0.6, purchase: 0.2, release: 0.1, refund: 0.1}
      faults:
        - {at_s: 2, action: kill, targets: [leader], duration_s: 3}
      """;

  @TempDir Path directory;

  @Test
  void jraftStaysLinearizableWhenItsLeaderIsKilled() throws Exception {
    Report report = runBaseline("jraft");
    assertThat(report.linearizable()).isTrue();
    assertThat(report.lostWrites()).isZero();
  }

  @Test
  void etcdAnswersWhenItsLeaderIsKilledAndIsReportedAsUnchecked() throws Exception {
    assumeTrue(EtcdBaseline.isInstalled(), "etcd is not on PATH");
    Report report = runBaseline("etcd");
    assertThat(report.linearizable()).isNull();
    assertThat(report.lostWrites()).isNull();
  }

  @Test
  void invalidSettingIsRefusedByName() {
    Baseline baseline = Baseline.findBaseline("jraft").orElseThrow();
    assertThatIllegalArgumentException()
        .isThrownBy(() -> baseline.validateSettings(Map.of("election_timeout_ms", "1s")))
        .withMessage("election_timeout_ms must be an integer from 200 to 50000, but is '1s'");
    baseline.validateSettings(Map.of("read_only_option", "ReadOnlySafe"));
    assertThatIllegalArgumentException()
        .isThrownBy(() -> baseline.validateSettings(Map.of("read_only_option", "safe")))
        .withMessage("read_only_option must be ReadOnlyLeaseBased or ReadOnlySafe, but is 'safe'");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> baseline.validateSettings(Map.of("controller", "false")))
        .withMessageStartingWith("unknown setting 'controller'");
  }

  private Report runBaseline(String name) throws Exception {
    Baseline baseline = Baseline.findBaseline(name).orElseThrow();
    Topology topology = Topology.load(Files.writeString(directory.resolve("t.yaml"), TOPOLOGY));
    BenchOptions options =
        new BenchOptions(
            "test",
            "test",
            WorkloadReader.readFile(Files.writeString(directory.resolve("w.yaml"), WORKLOAD)),
            1,
            1,
            Transport.STREAM,
            true,
            0,
            0,
            Map.of("leader", "sale"),
            1,
            baseline);
    Report report;
    try (OutputDirectory output = OutputDirectory.open(directory.resolve("out"))) {
      Benchmark benchmark =
          new Benchmark(options, output, topology.getRegions(), topology, _ -> {});
      Measurements measurements;
      try (TemporaryCluster cluster =
          new TemporaryCluster(
              new ClusterOptions(
                  output.getClusterDirectory(),
                  topology,
                  0,
                  Map.of("election_timeout_ms", "1000")))) {
        measurements =
            benchmark.measureCluster(
                TargetCluster.createLocal(cluster.startBaseline(baseline), true, Transport.STREAM));
      }
      report = benchmark.createReport(measurements);
    }
    assertThat(report.errors()).isEmpty();
    assertThat(report.parameters().target()).isEqualTo(name);
    assertThat(report.unknown()).isLessThan(report.operations() / 2);
    assertThat(report.serverCpuSecondsPerMillionOps()).isPositive();
    assertThat(report.phases().getFirst().rejectedShare()).isStrictlyBetween(0.0, 1.0);
    assertThat(report.faults().getFirst().targets()).containsExactly("west-1");
    assertThat(report.timeline())
        .anyMatch(change -> change.kind().equals("election") && change.leader().startsWith("east"));
    return report;
  }
}
