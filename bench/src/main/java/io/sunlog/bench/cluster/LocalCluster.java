package io.sunlog.bench.cluster;

import io.sunlog.bench.cluster.ClusterState.ProcessState;
import io.sunlog.bench.relay.Impairment;
import io.sunlog.bench.relay.RelayClient;
import io.sunlog.bench.relay.RelayStatistics;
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
  private static final Duration PAUSE_TIMEOUT = Duration.ofSeconds(5);
  private static final double MAX_EXTRA_MS = 600_000;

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
        .waitForReplicas(directory.readState(), validateIds(replicaIds), "/livez");
  }

  /** Waits until the replicas answer {@code /readyz}. Fails if one exits. */
  public void waitUntilReady(Collection<String> replicaIds) throws IOException {
    new ClusterStarter(directory)
        .waitForReplicas(directory.readState(), validateIds(replicaIds), "/readyz");
  }

  /** Sends SIGSTOP. */
  public void pauseReplicas(Collection<String> replicaIds) throws IOException {
    updateReplicas(replicaIds, (control, ids) -> control.setPaused(ids, true));
  }

  /** Sends SIGCONT. */
  public void resumeReplicas(Collection<String> replicaIds) throws IOException {
    updateReplicas(replicaIds, (control, ids) -> control.setPaused(ids, false));
  }

  /** Kills the replicas and empties their data directories. They stay down until restarted. */
  public void wipeReplicas(Collection<String> replicaIds) throws IOException {
    updateReplicas(
        replicaIds,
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
    for (String id : validateIds(replicaIds)) {
      Path copy = directory.getCopyDirectory(id);
      Path partialCopy = copy.resolveSibling(id + ".partial");
      DirectoryMirror mirror = new DirectoryMirror(directory.getDataDirectory(id), partialCopy);
      mirror.copyChanges();
      mirror.copyChanges(); // Leaves the paused pass only what changed during this short one.
      directory.updateState(
          state -> {
            copyWhilePaused(id, state.getProcess(id), mirror);
            DirectoryMirror.deleteRecursively(copy);
            Files.move(partialCopy, copy);
          });
    }
  }

  private static void copyWhilePaused(String id, ProcessState process, DirectoryMirror mirror)
      throws IOException {
    ProcessIdentity identity = process.identity();
    identity.sendSignal(Signal.STOP);
    try {
      if (!Polling.waitUntil(() -> !identity.isRunning() || identity.isStopped(), PAUSE_TIMEOUT)) {
        throw new IOException(id + " did not pause for the copy of its data directory");
      }
      mirror.copyChanges();
    } finally {
      if (!process.paused()) {
        identity.sendSignal(Signal.CONT);
      }
    }
  }

  /** Kills the replicas and moves their latest copies back. They stay down until restarted. */
  public void rollBackReplicas(Collection<String> replicaIds) throws IOException {
    updateReplicas(
        replicaIds,
        (control, ids) -> {
          for (String id : ids) {
            if (!Files.isDirectory(directory.getCopyDirectory(id))) {
              throw new IOException(
                  id + " has no copy of its data to roll back to; take one with the action copy");
            }
          }
          control.killProcesses(ids);
          for (String id : ids) {
            DirectoryMirror.deleteRecursively(directory.getDataDirectory(id));
            Files.move(directory.getCopyDirectory(id), directory.getDataDirectory(id));
          }
        });
  }

  /** Cuts the replicas from all others. {@code oneWay} stops only what they send. */
  public LinkFault isolateReplicas(Collection<String> replicaIds, boolean oneWay)
      throws IOException {
    return addLinkFault(replicaIds, getOtherIds(replicaIds), oneWay, /* cut= */ true, 0);
  }

  /** Cuts the replicas from the peers. {@code oneWay} stops only what the replicas send. */
  public LinkFault cutLinks(
      Collection<String> replicaIds, Collection<String> peerIds, boolean oneWay)
      throws IOException {
    return addLinkFault(replicaIds, peerIds, oneWay, /* cut= */ true, 0);
  }

  /**
   * Adds {@code extraMs} to the round trips between the replicas and the peers; no peers means all
   * other replicas. Each direction gets half, or with {@code oneWay}, what the replicas send all.
   */
  public LinkFault delayLinks(
      Collection<String> replicaIds, Collection<String> peerIds, double extraMs, boolean oneWay)
      throws IOException {
    if (!(extraMs >= 0 && extraMs <= MAX_EXTRA_MS)) {
      throw new IllegalArgumentException(
          "extra_ms must be from 0 to " + (long) MAX_EXTRA_MS + ", but is " + extraMs);
    }
    Collection<String> peers = peerIds.isEmpty() ? getOtherIds(replicaIds) : peerIds;
    return addLinkFault(replicaIds, peers, oneWay, /* cut= */ false, extraMs / (oneWay ? 1 : 2));
  }

  /** Ends one link fault. */
  public void healFault(LinkFault fault) throws IOException {
    getRunningRelay().removeFault(fault.id());
  }

  /** Ends all link faults. */
  public void healLinks() throws IOException {
    getRunningRelay().removeAllFaults();
  }

  /**
   * Returns the CPU time of all replica processes since the cluster started, killed ones included.
   * A process that exited by itself counts as of the last call before that.
   */
  public Duration getReplicaCpuTime() throws IOException {
    List<String> replicaIds = topology.getReplicaIds();
    ClusterState sampled =
        directory.updateState(
            state -> new ProcessControl(directory, state).sampleCpuTimes(replicaIds));
    return Duration.ofNanos(
        replicaIds.stream().mapToLong(id -> sampled.getProcess(id).getTotalCpuNanos()).sum());
  }

  /** Returns the relay's traffic and lateness. */
  public RelayStatistics getRelayStatistics() throws IOException {
    return getRunningRelay().getStatistics();
  }

  /** Starts a new interval for {@link RelayStatistics#sinceReset}. */
  public void resetRelayStatistics() throws IOException {
    getRunningRelay().resetStatistics();
  }

  private void updateReplicas(Collection<String> replicaIds, ReplicaOperation operation)
      throws IOException {
    Set<String> ids = validateIds(replicaIds);
    directory.updateState(
        state ->
            operation.run(new ProcessControl(directory, requireRunning(state), sessionMode), ids));
  }

  private LinkFault addLinkFault(
      Collection<String> replicaIds,
      Collection<String> peerIds,
      boolean oneWay,
      boolean cut,
      double extraDelayMs)
      throws IOException {
    Set<Impairment> impairments = new LinkedHashSet<>();
    for (String id : validateIds(replicaIds)) {
      for (String peerId : validateIds(peerIds)) {
        if (!id.equals(peerId)) {
          impairments.add(new Impairment(id, peerId, cut, extraDelayMs));
          if (!oneWay) {
            impairments.add(new Impairment(peerId, id, cut, extraDelayMs));
          }
        }
      }
    }
    if (impairments.isEmpty()) {
      throw new IllegalArgumentException(
          "there is no link between the targets " + replicaIds + " and the peers " + peerIds);
    }
    return new LinkFault(getRunningRelay().addFault(new ArrayList<>(impairments)));
  }

  private List<String> getOtherIds(Collection<String> replicaIds) {
    return topology.getReplicaIds().stream().filter(id -> !replicaIds.contains(id)).toList();
  }

  private Set<String> validateIds(Collection<String> replicaIds) {
    replicaIds.forEach(topology::getRegion);
    return new LinkedHashSet<>(replicaIds);
  }

  /** Once the relay has exited, its control port may belong to another cluster. */
  private RelayClient getRunningRelay() throws IOException {
    requireRunning(directory.readState());
    return relay;
  }

  private ClusterState requireRunning(ClusterState state) throws IOException {
    if (!state.isRunning(ClusterState.RELAY)) {
      throw new IOException(
          "the cluster in " + directory.getRoot() + " is not running: its relay has exited");
    }
    return state;
  }
}
