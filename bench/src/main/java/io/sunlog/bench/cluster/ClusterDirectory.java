package io.sunlog.bench.cluster;

import io.sunlog.bench.cluster.ClusterState.ProcessState;
import io.sunlog.bench.topology.Topology;
import io.sunlog.yaml.YamlValue;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.net.URI;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The files of a local cluster, and the lock that serializes changes to them. */
final class ClusterDirectory {
  private static final int LOG_TAIL_BYTES = 16 << 10;
  private static final String LOG_ID_FILE = "log-id";
  private static final String BOOTSTRAP_PERMIT_FILE = "bootstrap";

  /** A file lock excludes only other processes. */
  private static final Object THREAD_LOCK = new Object();

  interface LockedOperation<T> {
    T run() throws IOException;
  }

  interface StateUpdate {
    void applyTo(ClusterState state) throws IOException;
  }

  private record ReplicaEntry(String id, String region, String peer, String http) {}

  private final Path root;

  ClusterDirectory(Path root) {
    this.root = root.toAbsolutePath().normalize();
  }

  Path getRoot() {
    return root;
  }

  Path getDataDirectory(String replicaId) {
    return root.resolve("data").resolve(replicaId);
  }

  Path getCopyDirectory(String replicaId) {
    return root.resolve("copies").resolve(replicaId);
  }

  Path getConfigurationFile(String name) {
    return root.resolve("config").resolve(name + ".json");
  }

  Path getLogFile(String name) {
    return root.resolve("logs").resolve(name + ".log");
  }

  CredentialPaths getCredentialPaths() {
    return CredentialPaths.locateInCluster(root);
  }

  PortLayout createPortLayout(ClusterState state) {
    return new PortLayout(
        state.topology(), state.basePort(), getCredentialPaths().hasCredentials());
  }

  private Path getStateFile() {
    return root.resolve("state.json");
  }

  boolean hasState() {
    return Files.exists(getStateFile());
  }

  ClusterState readState() throws IOException {
    if (!hasState()) {
      throw new IOException(
          "%s holds no cluster; start one with 'sunlog cluster up --dir %s'".formatted(root, root));
    }
    return JsonFiles.readFile(getStateFile(), ClusterState.class);
  }

  <T> T runLocked(LockedOperation<T> operation) throws IOException {
    synchronized (THREAD_LOCK) {
      try (FileChannel channel =
              FileChannel.open(
                  root.resolve("state.lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
          FileLock _ = channel.lock()) {
        return operation.run();
      }
    }
  }

  /** Applies {@code update} under the lock, and saves its changes even if it fails partway. */
  ClusterState updateState(StateUpdate update) throws IOException {
    return runLocked(
        () -> {
          ClusterState state = readState();
          try {
            update.applyTo(state);
          } finally {
            writeState(state);
          }
          return state;
        });
  }

  /** Writes {@code state.json} and {@code cluster.json}. The caller holds the lock. */
  void writeState(ClusterState state) throws IOException {
    JsonFiles.writeFile(getStateFile(), state);
    PortLayout ports = createPortLayout(state);
    List<ClusterFile.Replica> replicas = new ArrayList<>();
    for (String id : state.topology().getReplicaIds()) {
      Endpoint endpoint = ports.getDirectEndpoint(id);
      ProcessState process = state.processes().get(id);
      if (process != null) {
        replicas.add(
            new ClusterFile.Replica(
                id,
                endpoint.region(),
                endpoint.http(),
                endpoint.grpc(),
                process.identity().pid(),
                getDataDirectory(id).toString()));
      }
    }
    List<ClusterFile.Gateway> gateways = new ArrayList<>();
    for (String id : state.getGatewayIds()) {
      Endpoint endpoint = ports.getDirectEndpoint(id);
      gateways.add(
          new ClusterFile.Gateway(
              id,
              endpoint.region(),
              endpoint.http(),
              endpoint.grpc(),
              state.getProcess(id).identity().pid()));
    }
    new ClusterFile(ClusterFile.VERSION, state.clusterId(), replicas, gateways).write(root);
  }

  /** Names the log of a new cluster. A cluster of an earlier release stays without a log id. */
  void createLogId() throws IOException {
    Files.createDirectories(root);
    Files.writeString(root.resolve(LOG_ID_FILE), UUID.randomUUID() + "\n");
  }

  /** Lets the replicas form a cluster, unless one of their data directories has a file. */
  void permitBootstrapIfEmpty(List<String> replicaIds) throws IOException {
    for (String id : replicaIds) {
      try (Stream<Path> files = Files.list(getDataDirectory(id))) {
        if (files.findAny().isPresent()) {
          return;
        }
      }
    }
    for (String id : replicaIds) {
      Files.createFile(getDataDirectory(id).resolve(BOOTSTRAP_PERMIT_FILE));
    }
  }

  /** Returns the settings of the last start, or null if there was none. */
  @Nullable Map<String, String> readSettings(String replicaId) throws IOException {
    Path file = getConfigurationFile(replicaId);
    if (!Files.exists(file)) {
      return null;
    }
    Map<String, String> settings = new LinkedHashMap<>();
    YamlValue.read(file)
        .findValue("settings")
        .ifPresent(
            values -> values.asMap().forEach((key, value) -> settings.put(key, value.asString())));
    return settings;
  }

  /** Writes the configuration files of the relay and of all replicas. */
  void writeConfigurations(ClusterState state, Map<String, String> settings) throws IOException {
    Topology topology = state.topology();
    PortLayout ports = createPortLayout(state);
    Files.createDirectories(root.resolve("config"));
    Files.createDirectories(root.resolve("logs"));
    JsonFiles.writeFile(getConfigurationFile(ClusterState.RELAY), ports.createRelayConfiguration());
    Path logIdFile = root.resolve(LOG_ID_FILE);
    for (String id : topology.getReplicaIds()) {
      Files.createDirectories(getDataDirectory(id));
      Endpoint endpoint = ports.getDirectEndpoint(id);
      Map<String, Object> configuration = new LinkedHashMap<>();
      configuration.put("cluster_id", state.clusterId());
      if (Files.exists(logIdFile)) {
        configuration.put("log_id", Files.readString(logIdFile).strip());
      }
      configuration.put("replica_id", id);
      configuration.put("data_directory", getDataDirectory(id).toString());
      configuration.put(
          "listen",
          Map.of(
              "peer", ports.getPeerAddress(id, id),
              "grpc", endpoint.grpc(),
              "http", URI.create(endpoint.http()).getAuthority()));
      configuration.put(
          "replicas",
          topology.replicas().stream()
              .map(
                  peer ->
                      new ReplicaEntry(
                          peer.id(),
                          peer.region(),
                          ports.getPeerAddress(id, peer.id()),
                          URI.create(ports.getDirectEndpoint(peer.id()).http()).getAuthority()))
              .toList());
      if (getCredentialPaths().hasCredentials()) {
        configuration.put(
            "security",
            CredentialPaths.createSecuritySection(getCredentialPaths().getReplicaDirectory(id)));
      }
      configuration.put("replicas_per_volume", topology.getReplicaIds().size());
      configuration.put("settings", settings);
      JsonFiles.writeFile(getConfigurationFile(id), configuration);
    }
  }

  /** A gateway reaches the replicas as a client of its region does. */
  void writeGatewayConfigurations(
      ClusterState state, List<String> gatewayIds, Map<String, String> settings)
      throws IOException {
    PortLayout ports = createPortLayout(state);
    CredentialPaths credentials = getCredentialPaths();
    for (String id : gatewayIds) {
      Endpoint endpoint = ports.getDirectEndpoint(id);
      Map<String, Object> configuration = new LinkedHashMap<>();
      configuration.put("cluster_id", state.clusterId());
      configuration.put("gateway_id", id);
      configuration.put(
          "listen",
          Map.of("grpc", endpoint.grpc(), "http", URI.create(endpoint.http()).getAuthority()));
      configuration.put(
          "replicas", ports.getEndpoints(endpoint.region()).stream().map(Endpoint::grpc).toList());
      if (credentials.hasCredentials()) {
        configuration.put(
            "security", CredentialPaths.createSecuritySection(credentials.getGatewayDirectory(id)));
        configuration.put("token_file", credentials.getAdminTokenFile().toString());
      }
      if (settings.containsKey("cors_origins")) {
        configuration.put("cors_origins", settings.get("cors_origins"));
      }
      JsonFiles.writeFile(getConfigurationFile(id), configuration);
    }
  }

  /** Returns the last line of a process's log that is not part of a stack trace. */
  String readLastLogLine(String name) throws IOException {
    try (RandomAccessFile log = new RandomAccessFile(getLogFile(name).toFile(), "r")) {
      long length = log.length();
      byte[] tail = new byte[(int) Math.min(length, LOG_TAIL_BYTES)];
      log.seek(length - tail.length);
      log.readFully(tail);
      return new String(tail, StandardCharsets.UTF_8)
          .lines()
          .filter(line -> !line.isBlank() && !line.startsWith("\t"))
          .reduce("", (_, later) -> later);
    }
  }
}
