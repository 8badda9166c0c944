package io.sunlog.cli;

import io.sunlog.bench.cluster.ClusterOptions;
import io.sunlog.bench.cluster.LocalCluster;
import io.sunlog.bench.report.Report;
import io.sunlog.bench.report.ReportFiles;
import io.sunlog.bench.report.Summary;
import io.sunlog.bench.run.BenchOptions;
import io.sunlog.bench.run.Benchmark;
import io.sunlog.bench.run.OutputDirectory;
import io.sunlog.bench.run.TargetCluster;
import io.sunlog.bench.run.TemporaryCluster;
import io.sunlog.bench.topology.Topology;
import io.sunlog.bench.workload.Workload;
import io.sunlog.bench.workload.WorkloadReader;
import io.sunlog.client.Transport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code sunlog demo}: a short benchmark with live output, in a temporary directory. */
@Command(
    name = "demo",
    description =
        "Start 9 replicas and watch the leader follow sales in Tokyo, Frankfurt and Virginia.")
@SuppressWarnings("NullAway.Init")
public final class DemoCommand implements Callable<Integer> {
  private static final String WORKLOAD_RESOURCE = "/io/sunlog/cli/demo.yaml";
  private static final double RATE_PER_CORE = 100;
  private static final double WARM_UP_SECONDS = 4;

  @Spec private CommandSpec spec;

  @Option(names = "--exit", description = "Stop at the end instead of waiting for Ctrl-C.")
  private boolean exitAtEnd;

  @Option(
      names = "--base-port",
      paramLabel = "P",
      description = "The first of the cluster's consecutive ports. Default: a free range.")
  private int basePort;

  @Override
  public Integer call() throws IOException {
    try (ShutdownGuard guard = new ShutdownGuard()) {
      Path directory = Files.createTempDirectory("sunlog-demo-");
      try {
        runDemo(directory);
      } catch (InterruptedException | IOException | RuntimeException failure) {
        if (!guard.isShuttingDown()) {
          throw new IOException(
              failure.getMessage() + " (logs and history: " + directory + ")", failure);
        }
      }
      OutputDirectory.deleteTree(directory);
      printLine("stopped the cluster and deleted its data");
    }
    return 0;
  }

  private void runDemo(Path directory) throws IOException, InterruptedException {
    Topology topology = Topology.loadDefault();
    try (OutputDirectory output = OutputDirectory.open(directory);
        TemporaryCluster temporary =
            new TemporaryCluster(
                new ClusterOptions(output.getClusterDirectory(), topology, basePort, Map.of()))) {
      Benchmark benchmark =
          new Benchmark(createOptions(), output, topology.getRegions(), topology, this::printLine);
      printLine(
          "starting %d replicas in %s, with simulated distances"
              .formatted(topology.replicas().size(), String.join(", ", topology.getRegions())));
      LocalCluster cluster = temporary.startCluster();
      String dashboardUrl = cluster.getDirectEndpoints().getFirst().http() + "/";
      printLine("\nWatch it live: " + dashboardUrl + "\n");
      Report report =
          benchmark.createReport(
              benchmark.measureCluster(TargetCluster.createLocal(cluster, true, Transport.STREAM)));
      printLine("\n" + Summary.formatText(report));
      BenchCommand.requireNoErrors(report);
      if (!exitAtEnd) {
        printLine("\nThe cluster runs until Ctrl-C. Try:");
        printLine("  " + dashboardUrl);
        printLine("  ./sunlog controller explain --dir " + output.getClusterDirectory());
        printLine(
            "  curl "
                + cluster.getDirectEndpoints().getFirst().http()
                + "/v1/events/tokyo-sale-0/seats/0");
        printLine("  file://" + directory.resolve(ReportFiles.HTML_FILE_NAME));
        new CountDownLatch(1).await();
      }
    }
  }

  private static BenchOptions createOptions() throws IOException {
    Workload workload = WorkloadReader.readResource(WORKLOAD_RESOURCE);
    double affordableRate = RATE_PER_CORE * Runtime.getRuntime().availableProcessors();
    double rateScale = Math.min(1, affordableRate / workload.phases().getFirst().rate());
    return new BenchOptions(
        "demo",
        "paired.yaml",
        workload,
        1,
        rateScale,
        Transport.STREAM,
        0,
        WARM_UP_SECONDS,
        Map.of(),
        1,
        null);
  }

  private void printLine(String line) {
    spec.commandLine().getOut().println(line);
    spec.commandLine().getOut().flush();
  }
}
