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
    @Nullable Baseline baseline) {
  boolean hasChangeFeed() {
    return baseline == null || baseline.hasChangeFeed();
  }
}
