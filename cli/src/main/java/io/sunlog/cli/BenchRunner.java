package io.sunlog.cli;

import io.sunlog.bench.cluster.ClusterOptions;
import io.sunlog.bench.cluster.LocalCluster;
import io.sunlog.bench.report.Measurements;
import io.sunlog.bench.report.Report;
import io.sunlog.bench.run.Baseline;
import io.sunlog.bench.run.BenchOptions;
import io.sunlog.bench.run.Benchmark;
import io.sunlog.bench.run.OutputDirectory;
import io.sunlog.bench.run.RegionalStart;
import io.sunlog.bench.run.TargetCluster;
import io.sunlog.bench.run.TemporaryCluster;
import io.sunlog.bench.topology.Topology;
import io.sunlog.cli.deployment.CredentialsDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Holds the output directory, and any temporary cluster, for the duration of a benchmark. */
final class BenchRunner {
  private final BenchOptions options;
  private final Path outputPath;
  private final Consumer<String> progress;

  BenchRunner(BenchOptions options, Path outputPath, Consumer<String> progress) {
    this.options = options;
    this.outputPath = outputPath;
    this.progress = progress;
  }

  Report runOnNewCluster(
      Topology topology,
      int basePort,
      Map<String, String> replicaSettings,
      boolean secure,
      int gatewayCount)
      throws IOException, InterruptedException {
    Baseline baseline = options.baseline();
    try (OutputDirectory output = OutputDirectory.open(outputPath)) {
      Benchmark benchmark =
          new Benchmark(options, output, topology.getRegions(), topology, progress);
      ClusterOptions clusterOptions =
          new ClusterOptions(output.getClusterDirectory(), topology, basePort, replicaSettings)
              .withGatewayCount(gatewayCount);
      if (secure) {
        clusterOptions =
            clusterOptions.withCredentialIssuer(CredentialsDirectory::issueLocalCredentials);
      }
      output.deleteResults();
      Measurements measurements;
      try (ShutdownGuard _ = new ShutdownGuard();
          TemporaryCluster cluster = new TemporaryCluster(clusterOptions)) {
        progress.accept("starting " + topology.replicas().size() + " replicas");
        LocalCluster local =
            baseline == null ? cluster.startCluster() : cluster.startBaseline(baseline);
        measurements =
            benchmark.measureCluster(TargetCluster.createLocal(local, true, options.transport()));
      }
      Report report = benchmark.createReport(measurements);
      if (report.errors().isEmpty()) {
        output.deleteClusterData();
      }
      return report;
    }
  }

  Report runOnExistingCluster(TargetCluster target) throws IOException, InterruptedException {
    LocalCluster local = target.local();
    Topology topology = local == null ? null : local.getTopology();
    try (OutputDirectory output = OutputDirectory.open(outputPath)) {
      Benchmark benchmark =
          new Benchmark(options, output, List.copyOf(target.routes().keySet()), topology, progress);
      output.deleteResults();
      Measurements measurements;
      try (ShutdownGuard _ = new ShutdownGuard()) {
        measurements = benchmark.measureCluster(target);
      }
      return benchmark.createReport(measurements);
    }
  }

  void runRegion(TargetCluster target, RegionalStart start, Path workloadFile)
      throws IOException, InterruptedException {
    try (OutputDirectory output = OutputDirectory.open(outputPath);
        ShutdownGuard _ = new ShutdownGuard()) {
      Benchmark benchmark =
          new Benchmark(options, output, List.copyOf(target.routes().keySet()), null, progress);
      output.deleteResults();
      ReportOutput.requireNoErrors(
          benchmark.measureRegion(target, start, Files.readString(workloadFile)));
    }
    progress.accept("wrote the part of " + start.region() + "; 'sunlog bench-merge' checks it");
  }
}
