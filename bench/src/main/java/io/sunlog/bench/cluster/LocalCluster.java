package io.sunlog.bench.cluster;

import io.sunlog.bench.relay.RelayClient;
import io.sunlog.bench.topology.Topology;
import io.sunlog.client.security.Credentials;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One process for each replica, and the delay relay between them. The processes outlive this JVM.
 * All state is in the cluster's directory, so several threads and processes can control one
 * cluster.
 */
public final class LocalCluster {
  public static final String REPLICA_MAIN_CLASS = "io.sunlog.cli.SunlogCommand";
  private static final Duration LEADER_TIMEOUT = Duration.ofSeconds(10);

  private interface ReplicaOperation {
    void run(ProcessControl control, Set<String> replicaIds) throws IOException;
  }

  private final ClusterDirectory directory;
  private final Topology topology;
  private final PortLayout ports;
  private final RelayClient relay;
  private final SessionMode sessionMode;

  private LocalCluster(ClusterDirectory directory, ClusterState state, SessionMode sessionMode) {
    this.sessionMode = sessionMode;
    this.directory = directory;
    this.topology = state.topology();
    this.ports = directory.createPortLayout(state);
    this.relay = new RelayClient(ports.getControlPort());
  }

  /** Starts the relay and all replicas, and returns when all are ready. A failure stops them. */
  public static LocalCluster start(ClusterOptions options) throws IOException {
    return start(options, REPLICA_MAIN_CLASS, SessionMode.SEPARATE);
  }

  /** Starts a cluster whose replicas run {@code replicaMainClass serve --config FILE}. */
  public static LocalCluster start(
      ClusterOptions options, String replicaMainClass, SessionMode sessionMode) throws IOException {
    ClusterDirectory directory = new ClusterDirectory(options.directory());
    return new LocalCluster(
        directory,
        new ClusterStarter(directory).startCluster(options, replicaMainClass, sessionMode),
        sessionMode);
  }

  /** Returns the topology that {@link #start} would run with these options. */
  public static Topology selectTopology(ClusterOptions options) throws IOException {
    return new ClusterStarter(new ClusterDirectory(options.directory())).selectTopology(options);
  }

  /** Returns the settings with which the directory of {@code options} last started, or null. */
  public static @Nullable Map<String, String> readLastSettings(ClusterOptions options)
      throws IOException {
    return new ClusterDirectory(options.directory())
        .readSettings(selectTopology(options).getReplicaIds().getFirst());
  }

  /** Attaches to the cluster that was started in {@code directory}. */
  public static LocalCluster open(Path directory) throws IOException {
    ClusterDirectory clusterDirectory = new ClusterDirectory(directory);
    return new LocalCluster(clusterDirectory, clusterDirectory.readState(), SessionMode.SEPARATE);
  }

  /** Stops all processes, paused ones too, and keeps the data. Idempotent. */
  public void stop() throws IOException {
    new ClusterStarter(directory).stopCluster();
  }

  public Path getDirectory() {
    return directory.getRoot();
  }

  public Topology getTopology() {
    return topology;
  }

  /** Returns the admin's credentials, or null if the cluster is not secured. */
  public @Nullable Credentials readCredentials() throws IOException {
    return directory.getCredentialPaths().readAdminCredentials();
  }

  /** Returns all replicas, nearest first; those of other regions are reached through the relay. */
  public List<Endpoint> getEndpoints(String clientRegion) {
    if (!topology.getRegions().contains(clientRegion)) {
      throw new IllegalArgumentException(
          "unknown region '" + clientRegion + "'; the regions are " + topology.getRegions());
    }
    return ports.getEndpoints(clientRegion);
  }

  /** Returns all replicas in topology order, with addresses that bypass the relay. */
  public List<Endpoint> getDirectEndpoints() {
    return topology.getReplicaIds().stream().map(ports::getDirectEndpoint).toList();
  }

  /** Returns the gateways of all regions. */
  public List<Endpoint> getGatewayEndpoints() throws IOException {
    return directory.readState().getGatewayIds().stream().map(ports::getDirectEndpoint).toList();
  }

  /** Resolves targets to distinct replica ids, querying the replicas for the leader if needed. */
  public List<String> resolveTargets(List<String> targets, RandomGenerator random)
      throws IOException {
    return resolveTargetLists(List.of(targets), random).getFirst();
  }

  /** Resolves several lists, such as a cut's targets and peers, against one observed leader. */
  public List<List<String>> resolveTargetLists(
      List<List<String>> targetLists, RandomGenerator random) throws IOException {
    List<String> allTargets = targetLists.stream().flatMap(List::stream).toList();
    TargetResolver.validateTargets(topology, allTargets);
    Leadership leadership = TargetResolver.needsLeadership(allTargets) ? findLeadership() : null;
    return new TargetResolver(topology, getRunningIds(), leadership)
        .resolveTargetLists(targetLists, random);
  }

  /** Resolves targets to distinct replica ids, with a leadership that the caller observed. */
  public List<String> resolveTargets(
      List<String> targets, Leadership leadership, RandomGenerator random) throws IOException {
    return new TargetResolver(topology, getRunningIds(), leadership)
        .resolveTargetLists(List.of(targets), random)
        .getFirst();
  }

  /** Queries the replicas for the leader, and waits up to 10 s for there to be one. */
  public Leadership findLeadership() throws IOException {
    ReplicaProbe probe = new ReplicaProbe(directory.getCredentialPaths());
    AtomicReference<Optional<Leadership>> result = new AtomicReference<>(Optional.empty());
    Polling.waitUntil(
        () -> {
          Optional<Leadership> leadership =
              probe.findLeadership(getRunningIds().stream().map(ports::getDirectEndpoint).toList());
          result.set(leadership);
          return leadership.isPresent();
        },
        LEADER_TIMEOUT);
    return Objects.requireNonNull(result.get())
        .orElseThrow(
            () ->
                new IOException(
                    "no replica reported a leader within " + LEADER_TIMEOUT.toSeconds() + " s"));
  }

  /** Returns whether the replica has a process, which may be paused. */
  public boolean hasProcess(String replicaId) throws IOException {
    return directory.readState().isRunning(replicaId);
  }

  /** Returns the replicas that are neither down nor paused. */
  private List<String> getRunningIds() throws IOException {
    ClusterState state = requireRunning(directory.readState());
    return topology.getReplicaIds().stream()
        .filter(id -> state.isRunning(id) && !state.getProcess(id).paused())
        .toList();
  }

  /** Sends SIGKILL, and waits until the processes have exited. */
  public void killReplicas(Collection<String> replicaIds) throws IOException {
    updateReplicas(replicaIds, ProcessControl::killProcesses);
  }

  /** Sends SIGTERM, and waits until the processes have drained and exited. */
  public void stopReplicas(Collection<String> replicaIds) throws IOException {
    updateReplicas(replicaIds, ProcessControl::terminateProcesses);
  }

  /** Starts new processes, after killing any that run. Does not wait for them to be ready. */
  public void restartReplicas(Collection<String> replicaIds) throws IOException {
    updateReplicas(
        replicaIds,
        (control, ids) -> {
          control.killProcesses(ids);
          control.startReplicas(ids, /* preTouch= */ false);
        });
  }

  /** Waits until the replicas answer {@code /livez}, which needs no quorum. Fails if one exits. */
  public void waitUntilLive(Collection<String> replicaIds) throws IOException {
    new ClusterStarter(directory)
        .waitForReplicas(directory.readState(), validateProcessIds(replicaIds), "/livez");
  }

  /** Waits until the replicas answer {@code /readyz}. Fails if one exits. */
  public void waitUntilReady(Collection<String> replicaIds) throws IOException {
    new ClusterStarter(directory)
        .waitForReplicas(directory.readState(), validateProcessIds(replicaIds), "/readyz");
  }

  /** Sends SIGSTOP. */
  public void pauseReplicas(Collection<String> replicaIds) throws IOException {
    updateReplicas(replicaIds, (control, ids) -> control.setPaused(ids, true));
  }

  /** Sends SIGCONT. */
  public void resumeReplicas(Collection<String> replicaIds) throws IOException {
    updateReplicas(replicaIds, (control, ids) -> control.setPaused(ids, false));
  }

  /**
   * Stops each process for {@code stallMs} after each {@code runMs}, until it exits or {@link
   * #endThrottles} is called.
   */
  public void throttleReplicas(Collection<String> replicaIds, double stallMs, double runMs)
      throws IOException {
    FaultParameter.STALL_MS.validateValue(stallMs);
    FaultParameter.RUN_MS.validateValue(runMs);
    updateReplicas(
        replicaIds,
        (control, ids) -> {
          requireActiveReplicas(ids, "throttle");
          for (String id : ids) {
            control.startThrottle(id, stallMs, runMs);
          }
        });
  }

  public void endThrottles(Collection<String> replicaIds) throws IOException {
    updateReplicas(replicaIds, ProcessControl::endThrottles);
  }

  /**
   * Adds {@code extraMs} to each fsync of each process, until it exits or {@link #repairDisks} is
   * called.
   */
  public void slowDisks(Collection<String> replicaIds, double extraMs) throws IOException {
    FaultParameter.EXTRA_MS.validateValue(extraMs);
    updateReplicas(
        topology.validateIds(replicaIds),
        (_, ids) -> {
          requireActiveReplicas(ids, "slow_disk");
          for (String id : ids) {
            new SlowDisk(directory, id)
                .startDelay(directory.readState().getProcess(id), Math.round(extraMs));
          }
        });
  }

  public void repairDisks(Collection<String> replicaIds) throws IOException {
    for (String id : topology.validateIds(replicaIds)) {
      new SlowDisk(directory, id).endDelay();
    }
  }

  /** Ends all link faults, throttles and slow disks. */
  public void healCluster() throws IOException {
    getLinks().healLinks();
    endThrottles(topology.getReplicaIds());
    endThrottles(directory.readState().getGatewayIds());
    repairDisks(topology.getReplicaIds());
  }

  /** Kills the replicas and empties their data directories. They stay down until restarted. */
  public void wipeReplicas(Collection<String> replicaIds) throws IOException {
    updateReplicas(
        topology.validateIds(replicaIds),
        (control, ids) -> {
          control.killProcesses(ids);
          for (String id : ids) {
            DirectoryMirror.deleteRecursively(directory.getDataDirectory(id));
            Files.createDirectories(directory.getDataDirectory(id));
          }
        });
  }

  /**
   * Takes the crash-consistent copies that {@link #rollBackReplicas} restores. May take seconds, of
   * which each replica in turn is paused only while its recently changed files are compared.
   */
  public void copyReplicaData(Collection<String> replicaIds) throws IOException {
    for (String id : topology.validateIds(replicaIds)) {
      new DataCopy(directory, id).takeCopy();
    }
  }

  /** Kills the replicas and moves their latest copies back. They stay down until restarted. */
  public void rollBackReplicas(Collection<String> replicaIds) throws IOException {
    updateReplicas(
        topology.validateIds(replicaIds),
        (control, ids) -> {
          for (String id : ids) {
            new DataCopy(directory, id).requireCopy();
          }
          control.killProcesses(ids);
          for (String id : ids) {
            new DataCopy(directory, id).restoreCopy();
          }
        });
  }

  /**
   * Do not keep the result: once the relay has exited, its control port may belong to another
   * cluster.
   */
  public LinkControl getLinks() throws IOException {
    requireRunning(directory.readState());
    return new LinkControl(topology, relay);
  }

  /**
   * Returns the CPU time of all replicas and gateways since the cluster started, killed ones
   * included. A process that exited by itself counts as of the last call before that.
   */
  public Duration getReplicaCpuTime() throws IOException {
    List<String> ids = new ArrayList<>(topology.getReplicaIds());
    ids.addAll(directory.readState().getGatewayIds());
    ClusterState sampled =
        directory.updateState(state -> new ProcessControl(directory, state).sampleCpuTimes(ids));
    return Duration.ofNanos(
        ids.stream().mapToLong(id -> sampled.getProcess(id).getTotalCpuNanos()).sum());
  }

  /** Returns the distinct {@code ids}, each of which must name a replica or a gateway. */
  private Set<String> validateProcessIds(Collection<String> ids) throws IOException {
    List<String> gatewayIds = directory.readState().getGatewayIds();
    for (String id : ids) {
      if (GatewayId.parseId(id, topology).isEmpty()) {
        var _ = topology.getRegion(id);
      } else if (!gatewayIds.contains(id)) {
        throw new IllegalArgumentException(
            "unknown gateway '" + id + "'; the gateways are " + gatewayIds);
      }
    }
    return new LinkedHashSet<>(ids);
  }

  private void updateReplicas(Collection<String> replicaIds, ReplicaOperation operation)
      throws IOException {
    Set<String> ids = validateProcessIds(replicaIds);
    directory.updateState(
        state ->
            operation.run(new ProcessControl(directory, requireRunning(state), sessionMode), ids));
  }

  private void requireActiveReplicas(Set<String> replicaIds, String action) throws IOException {
    ClusterState state = directory.readState();
    for (String id : replicaIds) {
      state.requireActiveProcess(id, action);
    }
  }

  private ClusterState requireRunning(ClusterState state) throws IOException {
    if (!state.isRunning(ClusterState.RELAY)) {
      throw new IOException(
          "the cluster in " + directory.getRoot() + " is not running: its relay has exited");
    }
    return state;
  }
}
