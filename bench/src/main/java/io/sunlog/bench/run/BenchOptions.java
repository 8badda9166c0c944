package io.sunlog.bench.run;

import io.sunlog.bench.workload.Workload;
import io.sunlog.client.Transport;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The parameters of a run.
 *
 * @param workloadName names the workload in the report
 * @param clusterName names the topology or the cluster in the report
 * @param workload the workload before scaling and region mapping
 * @param clockTokens whether the reads return clock tokens, and so may use leases
 * @param connectionCount the number of client connections, or 0 for the library's default
 * @param settings the settings with which the cluster was started
 * @param liveIntervalSeconds the time between two lines of live figures
 * @param baseline the measured system, or null for sunlog
 * @param watcherCount the number of seat streams of the first event
 */
public record BenchOptions(
    String workloadName,
    String clusterName,
    Workload workload,
    double timeScale,
    double rateScale,
    Transport transport,
    boolean clockTokens,
    int connectionCount,
    double warmUpSeconds,
    Map<String, String> settings,
    int liveIntervalSeconds,
    @Nullable Baseline baseline,
    int watcherCount) {
  /** Creates the options of a run without watchers. */
  public BenchOptions(
      String workloadName,
      String clusterName,
      Workload workload,
      double timeScale,
      double rateScale,
      Transport transport,
      boolean clockTokens,
      int connectionCount,
      double warmUpSeconds,
      Map<String, String> settings,
      int liveIntervalSeconds,
      @Nullable Baseline baseline) {
    this(
        workloadName,
        clusterName,
        workload,
        timeScale,
        rateScale,
        transport,
        clockTokens,
        connectionCount,
        warmUpSeconds,
        settings,
        liveIntervalSeconds,
        baseline,
        0);
  }

  boolean hasChangeFeed() {
    return baseline == null || baseline.hasChangeFeed();
  }
}
