package io.sunlog.bench.run;

import io.sunlog.bench.cluster.TargetResolver;
import io.sunlog.bench.load.ConnectionPlan;
import io.sunlog.bench.report.Measurements;
import io.sunlog.bench.report.Report;
import io.sunlog.bench.topology.Topology;
import io.sunlog.bench.workload.Fault;
import io.sunlog.bench.workload.RegionMapping;
import io.sunlog.bench.workload.Schedule;
import io.sunlog.bench.workload.Workload;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Fits a workload to a cluster, measures it with a {@link LoadRun}, and writes the result. */
public final class Benchmark {
  private final BenchOptions options;
  private final OutputDirectory output;
  private final @Nullable Topology topology;
  private final Consumer<String> progress;
  private final RegionMapping regionMapping;
  private final Workload workload;
  private final @Nullable LeaderPlan leaderPlan;
  private final List<String> clusterRegions;
  private String eventPrefix = "";
  private Consumer<String> prefixListener = _ -> {};

  /**
   * Scales and validates the workload, so that an error is found before a cluster is started.
   *
   * @param regions the cluster's regions
   * @param topology null if the cluster is not local
   */
  public Benchmark(
      BenchOptions options,
      OutputDirectory output,
      List<String> regions,
      @Nullable Topology topology,
      Consumer<String> progress) {
    this.options = options;
    this.output = output;
    this.topology = topology;
    this.progress = progress;
    this.clusterRegions = regions;
    this.regionMapping = RegionMapping.create(options.workload().getRegions(), regions);
    this.workload =
        regionMapping
            .applyTo(options.workload())
            .applyScales(options.timeScale(), options.rateScale());
    var _ = Schedule.create(workload);
    Baseline baseline = options.baseline();
    String leaderSetting = options.settings().get(LeaderPlan.SETTING);
    this.leaderPlan =
        baseline == null || leaderSetting == null
            ? null
            : new LeaderPlan(leaderSetting, workload, regions, topology);
    if (topology != null) {
      for (Fault fault : workload.faults()) {
        TargetResolver.validateTargets(topology, fault.targets());
        TargetResolver.validateTargets(topology, fault.peers());
        if (baseline != null && baseline.getUnsupportedFaults().contains(fault.action())) {
          throw new IllegalArgumentException(
              "--target %s does not support the fault action %s"
                  .formatted(baseline.getName(), fault.action().name().toLowerCase(Locale.ROOT)));
        }
      }
    } else if (!workload.faults().isEmpty()) {
      throw new IllegalArgumentException(
          options.workloadName() + " has faults, which need a local cluster, not --endpoints");
    }
  }

  /** Sets the receiver of the prefix of the event ids, which is known when a run starts. */
  public void setPrefixListener(Consumer<String> listener) {
    prefixListener = listener;
  }

  /** Loads the cluster and records the history. The cluster can be stopped afterwards. */
  public Measurements measureCluster(TargetCluster target)
      throws IOException, InterruptedException {
    return measureCluster(target, ConnectionPlan.detectSocketLimit());
  }

  Measurements measureCluster(TargetCluster target, int socketLimit)
      throws IOException, InterruptedException {
    return createRun(target, null).measureCluster(socketLimit);
  }

  /**
   * Generates one region's load, and writes its part for {@link PartMerger}.
   *
   * @return the failures outside the history
   */
  public List<String> measureRegion(TargetCluster target, RegionalStart start, String workloadText)
      throws IOException, InterruptedException {
    if (!workload.getRegions().contains(start.region())) {
      throw new IllegalArgumentException(
          "--region must be one of %s, but is '%s'"
              .formatted(workload.getRegions(), start.region()));
    }
    LoadRun run = createRun(target.selectRegion(start.region()), start);
    Measurements measurements = run.measureCluster(ConnectionPlan.detectSocketLimit());
    new RegionalPart(
            RegionalPart.VERSION,
            start.region(),
            clusterRegions,
            workloadText,
            getParameters(),
            options.hasChangeFeed(),
            run.getClockOffsets(),
            measurements.generatorLateness(),
            measurements.timeline().getInitialState(),
            measurements.timeline().getChanges(measurements.clockStartNanoTime()),
            measurements.errors(),
            measurements
                .regions()
                .get(workload.getRegions().indexOf(start.region()))
                .encodeStatistics())
        .writeFile(output.getPath());
    return measurements.errors();
  }

  /** Checks the history, and writes and returns the report. */
  public Report createReport(Measurements measurements) throws IOException {
    return new ResultWriter(output, workload, topology, progress)
        .writeReport(getParameters(), measurements, options.hasChangeFeed());
  }

  private LoadRun createRun(TargetCluster target, @Nullable RegionalStart start) {
    LoadRun run =
        new LoadRun(
            options, workload, target, leaderPlan, start, output.getHistoryDirectory(), progress);
    eventPrefix = run.getEventPrefix();
    prefixListener.accept(eventPrefix);
    return run;
  }

  private Report.Parameters getParameters() {
    Baseline baseline = options.baseline();
    return new Report.Parameters(
        baseline == null ? "sunlog" : baseline.getName(),
        options.workloadName(),
        options.clusterName(),
        options.transport().name().toLowerCase(Locale.ROOT),
        !options.clockTokens(),
        workload.seed(),
        options.timeScale(),
        options.rateScale(),
        workload.clientCount(),
        options.connectionCount(),
        options.warmUpSeconds(),
        options.settings(),
        regionMapping.renamedRegions(),
        eventPrefix);
  }
}
