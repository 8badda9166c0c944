package io.sunlog.bench.cluster;

import io.sunlog.bench.relay.RelayClient;
import io.sunlog.bench.topology.Topology;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Checks that a cluster can start, launches its processes, and waits for them. */
final class ClusterStarter {
  private static final Duration START_TIMEOUT = Duration.ofMinutes(3);

  private final ClusterDirectory directory;

  ClusterStarter(ClusterDirectory directory) {
    this.directory = directory;
  }

  /** Returns when all replicas are ready. After a failure, no process that it started remains. */
  ClusterState startCluster(
      ClusterOptions options, String replicaMainClass, SessionMode sessionMode) throws IOException {
    Files.createDirectories(directory.getRoot());
    ClusterState state =
        directory.runLocked(() -> launchProcesses(options, replicaMainClass, sessionMode));
    try {
      RelayClient relay =
          new RelayClient(new PortLayout(state.topology(), state.basePort()).getControlPort());
      waitForProcesses(state, List.of(ClusterState.RELAY), _ -> isAnswering(relay));
      waitForReplicas(state, state.topology().getReplicaIds(), "/readyz");
      waitForReplicas(state, state.getGatewayIds(), "/readyz");
      return state;
    } catch (IOException | RuntimeException failure) {
      stopCluster();
      throw failure;
    }
  }

  /** Works on an interrupted thread too, as it is the clean-up after an interrupt. */
  void stopCluster() throws IOException {
    boolean interrupted = Thread.interrupted();
    try {
      directory.updateState(state -> new ProcessControl(directory, state).stopAllProcesses());
    } finally {
      if (interrupted) {
        Thread.currentThread().interrupt();
      }
    }
  }

  /** Waits until each replica answers {@code healthPath} with 200, and fails if one exits. */
  void waitForReplicas(ClusterState state, Collection<String> replicaIds, String healthPath)
      throws IOException {
    PortLayout ports = directory.createPortLayout(state);
    ReplicaProbe probe = new ReplicaProbe(directory.getCredentialPaths());
    waitForProcesses(
        state, replicaIds, id -> probe.checkHealth(ports.getDirectEndpoint(id), healthPath));
  }

  private ClusterState launchProcesses(
      ClusterOptions options, String replicaMainClass, SessionMode sessionMode) throws IOException {
    ClusterState previous = directory.hasState() ? directory.readState() : null;
    requireUsableDirectory(options, previous);
    Topology topology = selectTopology(options.topology(), previous);
    int basePort =
        options.basePort() != 0
            ? PortLayout.requireFreePorts(topology, options.gatewayCount(), options.basePort())
            : PortLayout.selectBasePort(
                topology, options.gatewayCount(), previous == null ? 0 : previous.basePort());
    String clusterId = previous == null ? "local-" + UUID.randomUUID() : previous.clusterId();
    ClusterState state =
        new ClusterState(
            ClusterState.VERSION, clusterId, topology, basePort, replicaMainClass, Map.of());
    List<String> gatewayIds = GatewayId.listIds(topology, options.gatewayCount());
    if (options.credentialIssuer() == null) {
      requireGatewayCredentials(gatewayIds);
    } else {
      options
          .credentialIssuer()
          .issueCredentials(
              directory.getCredentialPaths(), clusterId, topology.getReplicaIds(), gatewayIds);
    }
    if (previous == null) {
      directory.createLogId();
    }
    directory.writeConfigurations(state, options.settings());
    directory.writeGatewayConfigurations(state, gatewayIds, options.settings());
    directory.permitBootstrapIfEmpty(topology.getReplicaIds());
    if (options.dataInitializer() != null) {
      options
          .dataInitializer()
          .initializeData(directory.getConfigurationFile(topology.getReplicaIds().getFirst()));
    }
    ProcessControl control = new ProcessControl(directory, state, sessionMode);
    try {
      control.startRelay();
      control.startReplicas(topology.getReplicaIds(), /* preTouch= */ true);
      control.startReplicas(gatewayIds, /* preTouch= */ false);
      directory.writeState(state);
    } catch (IOException | RuntimeException failure) {
      control.killProcesses(List.copyOf(state.processes().keySet()));
      throw failure;
    }
    return state;
  }

  private void requireGatewayCredentials(List<String> gatewayIds) throws IOException {
    CredentialPaths paths = directory.getCredentialPaths();
    for (String id : gatewayIds) {
      if (paths.hasCredentials() && !Files.exists(paths.getGatewayDirectory(id))) {
        throw new IOException(id + " has no certificate in this secured cluster; add --secure");
      }
    }
  }

  private void requireUsableDirectory(ClusterOptions options, @Nullable ClusterState previous)
      throws IOException {
    Path root = directory.getRoot();
    if (previous == null) {
      if (Files.exists(root.resolve(ClusterFile.FILE_NAME))) {
        throw new IOException(
            "%s holds no cluster, but a %s that would be replaced; use another directory"
                .formatted(root, ClusterFile.FILE_NAME));
      }
    } else if (previous.hasRunningProcess()) {
      throw new IOException(
          "a cluster is already running in %s; stop it with 'sunlog cluster down --dir %s'"
              .formatted(root, root));
    } else if (options.dataInitializer() != null) {
      throw new IOException(root + " already holds a cluster; restore into a new directory");
    }
  }

  /** Returns the topology that {@code options} would start. */
  Topology selectTopology(ClusterOptions options) throws IOException {
    return selectTopology(options.topology(), directory.hasState() ? directory.readState() : null);
  }

  private Topology selectTopology(@Nullable Topology requested, @Nullable ClusterState previous)
      throws IOException {
    if (requested == null) {
      return previous == null ? Topology.loadDefault() : previous.topology();
    }
    if (previous != null && !previous.topology().replicas().equals(requested.replicas())) {
      throw new IOException(
          "the topology has changed: %s holds the data of replicas %s, but the topology has %s; use another directory"
              .formatted(
                  directory.getRoot(),
                  previous.topology().getReplicaIds(),
                  requested.getReplicaIds()));
    }
    return requested;
  }

  private void waitForProcesses(
      ClusterState state, Collection<String> names, Predicate<String> isReady) throws IOException {
    List<String> pendingNames = new ArrayList<>(names);
    Polling.Condition allReady =
        () -> {
          pendingNames.removeIf(isReady);
          for (String name : names) {
            if (!state.isRunning(name)) {
              throw new IOException(name + " exited at start; " + quoteLog(name));
            }
          }
          return pendingNames.isEmpty();
        };
    if (!Polling.waitUntil(allReady, START_TIMEOUT)) {
      throw new IOException(
          "%s did not become ready within %d s; %s"
              .formatted(
                  pendingNames, START_TIMEOUT.toSeconds(), quoteLog(pendingNames.getFirst())));
    }
  }

  private String quoteLog(String name) throws IOException {
    return directory.getLogFile(name) + " ends with: " + directory.readLastLogLine(name);
  }

  private static boolean isAnswering(RelayClient relay) {
    try {
      relay.resetStatistics();
      return true;
    } catch (IOException _) {
      return false;
    }
  }
}
