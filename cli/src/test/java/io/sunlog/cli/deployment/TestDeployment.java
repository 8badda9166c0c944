package io.sunlog.cli.deployment;

import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.cli.Execution;
import io.sunlog.client.ClientOptions;
import io.sunlog.client.SunlogClient;
import io.sunlog.client.Transport;
import io.sunlog.client.security.Credentials;
import io.sunlog.node.transport.LoopbackAddresses;
import io.sunlog.server.ServerConfiguration;
import io.sunlog.server.SunlogServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;

/** The files of {@code sunlog init} for replicas a-1, a-2, ... on loopback, and their servers. */
final class TestDeployment implements AutoCloseable {

  private static final Duration WAIT_TIMEOUT = Duration.ofSeconds(30);

  final Path output;
  private final Path directory;
  private final int[] ports;
  private final Map<Integer, SunlogServer> servers = new HashMap<>();
  private final List<SunlogClient> clients = new ArrayList<>();

  TestDeployment(Path directory, int replicaCount) throws IOException {
    this.directory = Files.createDirectories(directory);
    output = directory.resolve("out");
    ports = new int[replicaCount];
    for (int replica = 0; replica < replicaCount; replica++) {
      assignNewPorts(replica);
    }
    Files.writeString(directory.resolve("topology.yaml"), "regions: {a: " + replicaCount + "}");
  }

  /** Selects three free consecutive ports. */
  void assignNewPorts(int replica) throws IOException {
    ports[replica] = LoopbackAddresses.findUnusedAddresses(3).getFirst().getPort();
  }

  String formatDocument() {
    StringBuilder text = new StringBuilder("cluster_id: test\ndata_directory: data\naddresses:\n");
    for (int replica = 0; replica < ports.length; replica++) {
      text.append("  a-%d: 127.0.0.1:%d\n".formatted(replica + 1, ports[replica]));
    }
    return text.toString();
  }

  Execution executeInit(String document, String... extraArguments) throws IOException {
    Path file = Files.writeString(directory.resolve("deployment.yaml"), document);
    List<String> arguments =
        new ArrayList<>(
            List.of(
                "init",
                "--deployment",
                file.toString(),
                "--out",
                output.toString(),
                "--topology",
                directory.resolve("topology.yaml").toString()));
    arguments.addAll(List.of(extraArguments));
    return Execution.executeCommand(arguments.toArray(String[]::new));
  }

  /** Runs init with {@code extraLines} in the deployment file, and requires its success. */
  void writeFiles(String extraLines, String... extraArguments) throws IOException {
    assertThat(executeInit(formatDocument() + extraLines, extraArguments).error()).isEmpty();
  }

  Path getReplicaFile(int replica, String name) {
    return output.resolve("replicas/a-" + (replica + 1)).resolve(name);
  }

  Path getCaFile() {
    return output.resolve("client/ca.crt");
  }

  Path getTokenFile(String name) {
    return output.resolve("client/" + name + ".token");
  }

  Credentials readCredentials(String tokenName) throws IOException {
    return Credentials.readFiles(getCaFile(), getTokenFile(tokenName));
  }

  ServerConfiguration loadConfiguration(int replica) throws IOException {
    return ServerConfiguration.load(getReplicaFile(replica, "sunlog.yaml"));
  }

  /** Returns the configuration, whose credentials follow the files. */
  ServerConfiguration startServer(int replica) throws IOException {
    ServerConfiguration configuration = loadConfiguration(replica);
    servers.put(replica, SunlogServer.start(configuration));
    return configuration;
  }

  void stopServer(int replica) {
    servers.remove(replica).close();
  }

  void drainServer(int replica) {
    servers.remove(replica).drainAndClose();
  }

  String getAddress(int replica, Transport transport) {
    return "127.0.0.1:" + (ports[replica] + (transport == Transport.HTTP ? 2 : 1));
  }

  SunlogClient connectClient(int replica, Transport transport, Credentials credentials) {
    return connectClient(List.of(getAddress(replica, transport)), transport, credentials);
  }

  /** Connects an admin to all replicas. */
  SunlogClient connectAdmin(Transport transport) throws IOException {
    return connectClient(
        IntStream.range(0, ports.length).mapToObj(each -> getAddress(each, transport)).toList(),
        transport,
        readCredentials("admin"));
  }

  private SunlogClient connectClient(
      List<String> addresses, Transport transport, Credentials credentials) {
    clients.add(
        SunlogClient.connect(
            new ClientOptions(addresses)
                .setTransport(transport)
                .setTimeout(WAIT_TIMEOUT)
                .setCredentials(credentials)));
    return clients.getLast();
  }

  static void waitUntil(Callable<Boolean> condition) throws Exception {
    long deadlineNanos = System.nanoTime() + WAIT_TIMEOUT.toNanos();
    while (!condition.call()) {
      assertThat(System.nanoTime() - deadlineNanos).as("timeout of waitUntil").isNegative();
      Thread.sleep(20);
    }
  }

  @Override
  public void close() {
    clients.forEach(SunlogClient::close);
    servers.values().forEach(SunlogServer::close);
  }
}
