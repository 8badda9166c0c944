package io.sunlog.bench.cluster;

import io.sunlog.bench.relay.RelayStatistics;
import io.sunlog.bench.topology.Topology;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.random.RandomGenerator;

/** One process for each replica, and the delay relay between them. Thread-safe. */
@SuppressWarnings("DoNotCallSuggester")
public final class LocalCluster {
  private LocalCluster() {}

  /**
   * Starts the relay and all replicas, and returns when all are ready. A failure stops them again.
   */
  public static LocalCluster start(ClusterOptions options) throws IOException {
    throw new UnsupportedOperationException("not implemented yet");
  }

  /** Attaches to the cluster that was started in {@code directory}. */
  public static LocalCluster open(Path directory) throws IOException {
    throw new UnsupportedOperationException("not implemented yet");
  }

  /** Stops all processes, paused ones too, and keeps the data. Idempotent. */
  public void stop() throws IOException {
    throw new UnsupportedOperationException("not implemented yet");
  }

  /** Returns the topology. */
  public Topology getTopology() {
    throw new UnsupportedOperationException("not implemented yet");
  }

  /** Returns all replicas, nearest first; those of other regions are reached through the relay. */
  public List<Endpoint> getEndpoints(String clientRegion) {
    throw new UnsupportedOperationException("not implemented yet");
  }

  /** Returns all replicas in topology order, with addresses that bypass the relay. */
  public List<Endpoint> getDirectEndpoints() {
    throw new UnsupportedOperationException("not implemented yet");
  }

  /** Resolves targets to distinct replica ids, querying the replicas for the leader if needed. */
  public List<String> resolveTargets(List<String> targets, RandomGenerator random)
      throws IOException {
    throw new UnsupportedOperationException("not implemented yet");
  }

  /** Resolves targets to distinct replica ids, with a leadership that the caller observed. */
  public List<String> resolveTargets(
      List<String> targets, Leadership leadership, RandomGenerator random) throws IOException {
    throw new UnsupportedOperationException("not implemented yet");
  }

  /** Sends SIGKILL. */
  public void killReplicas(Collection<String> replicaIds) throws IOException {
    throw new UnsupportedOperationException("not implemented yet");
  }

  /** Starts new processes, after killing any that run. Does not wait for them to be ready. */
  public void restartReplicas(Collection<String> replicaIds) throws IOException {
    throw new UnsupportedOperationException("not implemented yet");
  }

  /** Sends SIGSTOP. */
  public void pauseReplicas(Collection<String> replicaIds) throws IOException {
    throw new UnsupportedOperationException("not implemented yet");
  }

  /** Sends SIGCONT. */
  public void resumeReplicas(Collection<String> replicaIds) throws IOException {
    throw new UnsupportedOperationException("not implemented yet");
  }

  /** Kills the replicas and empties their data directories. They stay down until restarted. */
  public void wipeReplicas(Collection<String> replicaIds) throws IOException {
    throw new UnsupportedOperationException("not implemented yet");
  }

  /**
   * Takes the crash-consistent copies that {@link #rollBackReplicas} restores. May take seconds.
   */
  public void copyReplicaData(Collection<String> replicaIds) throws IOException {
    throw new UnsupportedOperationException("not implemented yet");
  }

  /** Kills the replicas and restores their latest copies. They stay down until restarted. */
  public void rollBackReplicas(Collection<String> replicaIds) throws IOException {
    throw new UnsupportedOperationException("not implemented yet");
  }

  /** Cuts the replicas from all others. {@code oneWay} stops only what they send. */
  public LinkFault isolateReplicas(Collection<String> replicaIds, boolean oneWay)
      throws IOException {
    throw new UnsupportedOperationException("not implemented yet");
  }

  /**
   * Cuts the links between the replicas and the peers. {@code oneWay} stops only what the replicas
   * send.
   */
  public LinkFault cutLinks(
      Collection<String> replicaIds, Collection<String> peerIds, boolean oneWay)
      throws IOException {
    throw new UnsupportedOperationException("not implemented yet");
  }

  /**
   * Adds {@code extraMs} to the round trips between the replicas and the peers; no peers means all
   * other replicas.
   */
  public LinkFault delayLinks(
      Collection<String> replicaIds, Collection<String> peerIds, double extraMs, boolean oneWay)
      throws IOException {
    throw new UnsupportedOperationException("not implemented yet");
  }

  /** Ends one link fault. */
  public void healFault(LinkFault fault) throws IOException {
    throw new UnsupportedOperationException("not implemented yet");
  }

  /** Ends all link faults. */
  public void healLinks() throws IOException {
    throw new UnsupportedOperationException("not implemented yet");
  }

  /**
   * Returns the CPU time of all replica processes since the cluster started, killed ones included.
   */
  public Duration getReplicaCpuTime() throws IOException {
    throw new UnsupportedOperationException("not implemented yet");
  }

  /** Returns the relay's traffic and lateness. */
  public RelayStatistics getRelayStatistics() throws IOException {
    throw new UnsupportedOperationException("not implemented yet");
  }

  /** Starts a new interval for {@link RelayStatistics#sinceReset}. */
  public void resetRelayStatistics() throws IOException {
    throw new UnsupportedOperationException("not implemented yet");
  }
}
