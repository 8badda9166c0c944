package io.sunlog.bench.run;

import io.sunlog.bench.cluster.LocalCluster;
import io.sunlog.bench.workload.Fault;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.ServiceLoader;
import java.util.Set;

/**
 * Another system that the benchmark can measure, found as a service. The implementing class is also
 * the main class of a replica: it takes {@code serve --config FILE} and serves the batching stream.
 */
public interface Baseline {
  /** Reads the CPU time that a cluster's servers have used. */
  interface CpuMeter extends AutoCloseable {
    Duration getCpuTime() throws IOException;

    @Override
    default void close() {}
  }

  static Optional<Baseline> findBaseline(String name) {
    return ServiceLoader.load(Baseline.class).stream()
        .map(ServiceLoader.Provider::get)
        .filter(baseline -> baseline.getName().equals(name))
        .findFirst();
  }

  /** Returns the value of {@code --target}. */
  String getName();

  /** Throws {@link IllegalArgumentException} if the replicas cannot start with these settings. */
  void validateSettings(Map<String, String> settings);

  Set<Fault.Action> getUnsupportedFaults();

  /**
   * Returns whether it runs the inventory and serves a feed, so that its answers can be checked.
   */
  boolean hasChangeFeed();

  default CpuMeter openCpuMeter(LocalCluster cluster) throws IOException {
    return cluster::getReplicaCpuTime;
  }
}
