package io.sunlog.bench.cluster;

import io.sunlog.bench.topology.Topology;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The content of {@code state.json}: what a later command needs to control a cluster.
 *
 * @param replicaMainClass the class that runs a replica when given {@code serve --config FILE}
 * @param processes by replica or gateway id, the relay under {@link #RELAY}, and throttles under
 *     {@link #getThrottleName}
 */
record ClusterState(
    int version,
    String clusterId,
    Topology topology,
    int basePort,
    String replicaMainClass,
    Map<String, ProcessState> processes) {
  static final int VERSION = 1;

  /** Cannot be a replica id, as those end in a number. */
  static final String RELAY = "relay";

  /**
   * The latest process of a replica or of the relay.
   *
   * @param earlierCpuNanos the CPU time of its predecessors
   * @param cpuNanos its own CPU time when last sampled
   */
  record ProcessState(
      ProcessIdentity identity, boolean paused, long earlierCpuNanos, long cpuNanos) {
    ProcessState withPaused(boolean isPaused) {
      return new ProcessState(identity, isPaused, earlierCpuNanos, cpuNanos);
    }

    ProcessState sampleCpuTime() {
      long sampleNanos = Math.max(cpuNanos, identity.readCpuTime().toNanos());
      return new ProcessState(identity, paused, earlierCpuNanos, sampleNanos);
    }

    long getTotalCpuNanos() {
      return earlierCpuNanos + cpuNanos;
    }
  }

  ClusterState {
    if (version != VERSION) {
      throw new IllegalArgumentException("the version is " + version + ", expected " + VERSION);
    }
    processes = new TreeMap<>(processes);
  }

  static String getThrottleName(String replicaId) {
    return replicaId + ".throttle";
  }

  /** Refuses {@code action} for a replica that is down or paused. */
  void requireActiveProcess(String replicaId, String action) throws IOException {
    ProcessState process = getProcess(replicaId);
    if (!isRunning(replicaId) || process.paused()) {
      throw new IOException(
          "the action %s needs a running process, but %s is %s"
              .formatted(action, replicaId, isRunning(replicaId) ? "paused" : "down"));
    }
  }

  ProcessState getProcess(String name) {
    ProcessState process = processes.get(name);
    if (process == null) {
      throw new IllegalStateException(name + " was never started");
    }
    return process;
  }

  List<String> getGatewayIds() {
    return processes.keySet().stream()
        .filter(name -> GatewayId.parseId(name, topology).isPresent())
        .toList();
  }

  boolean hasRunningProcess() {
    return processes.keySet().stream().anyMatch(this::isRunning);
  }

  boolean isRunning(String name) {
    ProcessState process = processes.get(name);
    return process != null && process.identity().isRunning();
  }
}
