package io.sunlog.cli;

import io.sunlog.bench.cluster.ClusterOptions;
import io.sunlog.bench.cluster.LocalCluster;
import io.sunlog.bench.report.Report;
import io.sunlog.bench.report.ReportFiles;
import io.sunlog.bench.report.Summary;
import io.sunlog.bench.run.OutputDirectory;
import io.sunlog.bench.run.TemporaryCluster;
import io.sunlog.bench.topology.Topology;
import io.sunlog.server.security.CorsOrigins;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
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
  /** Bounds the disk use while the sales repeat. */
  private static final String LOG_RETENTION = "32MiB";

  private static final String WATCHED_EVENT_ID = "tokyo-sale-0";

  @Spec private CommandSpec spec;

  @Option(names = "--exit", description = "Stop at the end instead of repeating until Ctrl-C.")
  private boolean exitAtEnd;

  @Option(
      names = "--base-port",
      paramLabel = "P",
      description = "The first of the cluster's consecutive ports. Default: a free range.")
  private int basePort;

  /** Why the logs are kept although the demo did not fail, or null. */
  private @Nullable String anomaly;

  @Override
  public Integer call() throws IOException {
    try (ShutdownGuard guard = new ShutdownGuard();
        OutputDirectory output = OutputDirectory.open(Files.createTempDirectory("sunlog-demo-"))) {
      Path directory = output.getPath();
      try (SeatMapSite site = new SeatMapSite()) {
        runDemo(output, site);
      } catch (InterruptedException | IOException | RuntimeException failure) {
        if (!guard.isShuttingDown()) {
          throw new IOException(
              failure.getMessage() + " (logs and history: " + directory + ")", failure);
        }
      }
      if (anomaly == null) {
        OutputDirectory.deleteTree(directory);
        printLine("stopped the cluster and deleted its data");
      } else {
        output.deleteClusterData();
        printLine("stopped the cluster and kept its logs in " + directory + ", as " + anomaly);
      }
    }
    return 0;
  }

  private void runDemo(OutputDirectory output, SeatMapSite site)
      throws IOException, InterruptedException {
    Topology topology = Topology.loadDefault();
    Map<String, String> settings =
        Map.of("log_retention", LOG_RETENTION, CorsOrigins.KEY, site.getOrigin());
    try (TemporaryCluster temporary =
        new TemporaryCluster(
            new ClusterOptions(output.getClusterDirectory(), topology, basePort, settings))) {
      printLine(
          "starting %d replicas in %s, with simulated distances"
              .formatted(topology.replicas().size(), String.join(", ", topology.getRegions())));
      LocalCluster cluster = temporary.startCluster();
      String url = cluster.getDirectEndpoints().getFirst().http();
      Consumer<String> printSeatMapUrl =
          eventPrefix ->
              printLine(
                  "The seat map: "
                      + site.formatUrl(eventPrefix + WATCHED_EVENT_ID, cluster.getDirectEndpoints())
                      + "\n");
      printLine("\nWatch it live: " + url + "/");
      printSeatMapUrl.accept("");
      try (DemoSales sales = new DemoSales(cluster, output, settings)) {
        try {
          runSales(sales, output, url, printSeatMapUrl);
        } finally {
          anomaly = sales.findAnomaly();
        }
      }
    }
  }

  private void runSales(
      DemoSales sales, OutputDirectory output, String url, Consumer<String> printSeatMapUrl)
      throws IOException, InterruptedException {
    Report report = sales.runFirstSales(this::printLine);
    printLine("\n" + Summary.formatDemoText(report));
    ReportOutput.requireNoErrors(report.errors());
    if (exitAtEnd) {
      return;
    }
    printLine("\nThe sales repeat until Ctrl-C. Try:");
    printLine("  " + url + "/");
    printLine(
        "  %s controller explain --dir %s"
            .formatted(
                System.getProperty("sunlog.command", "sunlog"), output.getClusterDirectory()));
    printLine("  curl " + url + "/v1/events/tokyo-sale-0/seats/0");
    printLine("  file://" + output.getPath().resolve(ReportFiles.HTML_FILE_NAME) + "\n");
    while (true) {
      report = sales.repeatSales(printSeatMapUrl);
      ReportOutput.requireNoErrors(report.errors());
      printLine(
          "%,d more operations: linearizable, %d unknown; %d leader moves"
              .formatted(report.operations(), report.unknown(), report.leaderMoves()));
    }
  }

  private void printLine(String line) {
    spec.commandLine().getOut().println(line);
    spec.commandLine().getOut().flush();
  }
}
