package io.sunlog.cli;

import io.sunlog.bench.cluster.ClusterFile;
import io.sunlog.bench.cluster.ClusterOptions;
import io.sunlog.bench.cluster.LocalCluster;
import io.sunlog.bench.report.Report;
import io.sunlog.bench.run.Baseline;
import io.sunlog.bench.run.BenchOptions;
import io.sunlog.bench.run.LeaderPlan;
import io.sunlog.bench.run.RegionalStart;
import io.sunlog.bench.run.TargetCluster;
import io.sunlog.bench.topology.Topology;
import io.sunlog.bench.workload.Workload;
import io.sunlog.bench.workload.WorkloadReader;
import io.sunlog.cli.remote.CredentialOptions;
import io.sunlog.cli.remote.JsonOutput;
import io.sunlog.client.Transport;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** {@code sunlog bench}. */
@Command(
    name = "bench",
    sortOptions = false,
    description = "Start a cluster, load it, inject faults, check the history and write a report.")
@SuppressWarnings("NullAway.Init")
public final class BenchCommand implements Callable<Integer> {
  private static final int LIVE_INTERVAL_SECONDS = 5;

  @Spec private CommandSpec spec;

  @Option(names = "--workload", paramLabel = "F", required = true, description = "A workload file.")
  private Path workloadFile;

  @Option(
      names = "--out",
      paramLabel = "DIR",
      required = true,
      description = "The directory for the reports, history and logs. Replaces an earlier run's.")
  private Path outputPath;

  @Option(
      names = "--topology",
      paramLabel = "F",
      description = "A topology file. Default: the bundled paired.yaml.")
  private @Nullable Path topologyFile;

  @Option(
      names = "--set",
      paramLabel = "KEY=VALUE",
      description = "A setting for all replicas, such as controller=false. Repeatable.")
  private Map<String, String> settings = new LinkedHashMap<>();

  @Option(
      names = "--time-scale",
      paramLabel = "X",
      defaultValue = "1",
      description = "Multiply the times of phases and faults by X.")
  private double timeScale;

  @Option(
      names = "--rate-scale",
      paramLabel = "X",
      defaultValue = "1",
      description = "Multiply the rates by X.")
  private double rateScale;

  @Option(
      names = "--target",
      paramLabel = "NAME",
      defaultValue = "sunlog",
      description = "The system to measure: sunlog (default), or in a checkout jraft or etcd.")
  private String targetName;

  @Option(
      names = "--api",
      paramLabel = "API",
      defaultValue = "stream",
      description = "The clients' protocol: stream (default), grpc or http.")
  private Transport transport;

  @Option(
      names = "--no-clock-tokens",
      description = "Send reads without clock tokens, as curl does, so that they use no lease.")
  private boolean withoutClockTokens;

  @Option(
      names = "--connections",
      paramLabel = "N",
      description = "Spread the load over about N connections. Default: as few as the API needs.")
  private @Nullable Integer connectionCount;

  @Option(
      names = "--watchers",
      paramLabel = "N",
      description =
          "Attach N seat streams to the first event, and check their delay and their maps.")
  private int watcherCount;

  @Option(
      names = "--gateways",
      paramLabel = "N",
      description =
          "Start N gateways in each region, and send the load and the watchers through them.")
  private int gatewayCount;

  @Option(names = "--seed", paramLabel = "N", description = "Replace the workload's seed.")
  private @Nullable Long seed;

  @Option(
      names = "--warm-up",
      paramLabel = "SECONDS",
      defaultValue = "5",
      description = "The unmeasured load before the clock starts. Default: ${DEFAULT-VALUE}.")
  private double warmUpSeconds;

  @Option(
      names = "--base-port",
      paramLabel = "P",
      description = "The first of the cluster's consecutive ports. Default: a free range.")
  private int basePort;

  @Option(
      names = "--dir",
      paramLabel = "D",
      description = "Load the local cluster that runs in D instead of starting one.")
  private @Nullable Path clusterDirectory;

  @Option(
      names = "--endpoints",
      paramLabel = "HOST:PORT",
      split = ",",
      description =
          "Load the running cluster with these replicas: gRPC addresses, or HTTP ones with --api"
              + " http.")
  private List<String> endpoints = new ArrayList<>();

  @Option(
      names = "--region",
      paramLabel = "R",
      description = "With --endpoints, generate only the load of region R. See bench-merge.")
  private @Nullable String region;

  @Option(
      names = "--start-at",
      paramLabel = "SECONDS",
      description = "With --region, the Unix time at which all regions start the first phase.")
  private @Nullable Long startEpochSeconds;

  @Option(names = "--secure", description = "Start the cluster with TLS and tokens.")
  private boolean secure;

  @Mixin private CredentialOptions credentials;
  @Mixin private JsonOutput json;

  private @Nullable Baseline baseline;

  @Override
  public Integer call() throws IOException {
    baseline = findBaseline();
    validateOptions();
    Workload workload = WorkloadReader.readFile(workloadFile);
    requireUsage(
        watcherCount == 0 || !workload.eventGroups().isEmpty(),
        "--watchers needs a workload with events");
    Workload seeded = seed == null ? workload : workload.withSeed(seed);
    try {
      if (region != null && startEpochSeconds != null) {
        RegionalStart start = new RegionalStart(region, Instant.ofEpochSecond(startEpochSeconds));
        createRunner(seeded, String.join(",", endpoints))
            .runRegion(discoverCluster(), start, workloadFile);
      } else {
        ReportOutput.printReport(json, spec, runBenchmark(seeded), outputPath);
      }
      return 0;
    } catch (InterruptedException interruption) {
      throw new IOException("interrupted; no report was written", interruption);
    }
  }

  private Report runBenchmark(Workload workload) throws IOException, InterruptedException {
    if (clusterDirectory != null) {
      var _ = ClusterFile.readRunningCluster(clusterDirectory);
      LocalCluster cluster = LocalCluster.open(clusterDirectory);
      return createRunner(workload, clusterDirectory.toString())
          .runOnExistingCluster(TargetCluster.createLocal(cluster, false, transport));
    }
    if (!endpoints.isEmpty()) {
      return createRunner(workload, String.join(",", endpoints))
          .runOnExistingCluster(discoverCluster());
    }
    Topology topology = topologyFile == null ? Topology.loadDefault() : Topology.load(topologyFile);
    if (baseline == null) {
      ClusterSettings.validateSettings(settings, topology);
    } else {
      baseline.validateSettings(getReplicaSettings());
    }
    return createRunner(workload, topologyFile == null ? "paired.yaml" : topologyFile.toString())
        .runOnNewCluster(topology, basePort, getReplicaSettings(), secure, gatewayCount);
  }

  private TargetCluster discoverCluster() throws IOException, InterruptedException {
    return TargetCluster.discoverRemote(endpoints, transport, credentials.readCredentials());
  }

  private BenchRunner createRunner(Workload workload, String clusterName) {
    BenchOptions options =
        new BenchOptions(
            workloadFile.toString(),
            clusterName,
            workload,
            timeScale,
            rateScale,
            transport,
            !withoutClockTokens,
            connectionCount == null ? 0 : connectionCount,
            warmUpSeconds,
            settings,
            LIVE_INTERVAL_SECONDS,
            baseline,
            watcherCount);
    return new BenchRunner(options, outputPath, this::printProgress);
  }

  private @Nullable Baseline findBaseline() {
    if (targetName.equals("sunlog")) {
      return null;
    }
    requireUsage(
        List.of("jraft", "etcd").contains(targetName),
        "--target must be sunlog, jraft or etcd, but is '" + targetName + "'");
    return Baseline.findBaseline(targetName)
        .orElseThrow(
            () ->
                new IllegalStateException(
                    "--target "
                        + targetName
                        + " needs the baselines module, which is not in the distribution; run"
                        + " ./sunlog in a checkout of the sources"));
  }

  /** A baseline's leader is chosen by the benchmark, not by its replicas. */
  private Map<String, String> getReplicaSettings() {
    Map<String, String> replicaSettings = new LinkedHashMap<>(settings);
    if (baseline != null) {
      replicaSettings.remove(LeaderPlan.SETTING);
    }
    return replicaSettings;
  }

  private void validateOptions() {
    requireUsage(
        baseline == null || (transport == Transport.STREAM && clusterDirectory == null),
        "--target " + targetName + " needs --api stream and excludes --dir");
    requireRange("--time-scale", timeScale, 0.001, 1000);
    requireRange("--rate-scale", rateScale, 0.0001, 1000);
    requireRange("--warm-up", warmUpSeconds, 0, 600);
    requireRange("--watchers", watcherCount, 0, 1_000_000);
    requireUsage(
        watcherCount == 0
            || (baseline == null
                && region == null
                && (endpoints.isEmpty() || transport == Transport.HTTP)),
        "--watchers excludes --region and another --target, and with --endpoints needs --api http");
    if (connectionCount != null) {
      requireRange("--connections", connectionCount, 1, 1_000_000);
    }
    requireUsage(
        clusterDirectory == null || endpoints.isEmpty(),
        "--dir and --endpoints exclude each other");
    requireUsage(
        (region == null) == (startEpochSeconds == null) && (region == null || !endpoints.isEmpty()),
        "--region and --start-at need each other and --endpoints");
    boolean startsCluster = clusterDirectory == null && endpoints.isEmpty();
    requireRange("--gateways", gatewayCount, 0, ClusterOptions.MAX_GATEWAY_COUNT);
    requireUsage(
        gatewayCount == 0 || (startsCluster && baseline == null),
        "--gateways starts a sunlog cluster, so it excludes --dir, --endpoints and another"
            + " --target");
    requireUsage(
        !secure || (startsCluster && baseline == null),
        "--secure starts a sunlog cluster, so it excludes --dir, --endpoints and another --target");
    requireUsage(
        startsCluster || (topologyFile == null && getReplicaSettings().isEmpty() && basePort == 0),
        "--topology, --set and --base-port describe a new cluster, so they exclude --dir and"
            + " --endpoints");
  }

  private void requireRange(String option, double value, double minimum, double maximum) {
    requireUsage(
        value >= minimum && value <= maximum,
        "%s must be from %s to %s, but is %s"
            .formatted(option, formatNumber(minimum), formatNumber(maximum), formatNumber(value)));
  }

  private static String formatNumber(double value) {
    return Double.isFinite(value)
        ? BigDecimal.valueOf(value).stripTrailingZeros().toPlainString()
        : Double.toString(value);
  }

  private void requireUsage(boolean condition, String message) {
    if (!condition) {
      throw new ParameterException(spec.commandLine(), message);
    }
  }

  private void printProgress(String line) {
    spec.commandLine().getErr().println(line);
    spec.commandLine().getErr().flush();
  }
}
