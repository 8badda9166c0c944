package io.sunlog.archive;

import io.sunlog.api.v1.Request;
import io.sunlog.api.v1.Response;
import io.sunlog.archive.store.ObjectStore;
import io.sunlog.client.ClientOptions;
import io.sunlog.client.SunlogClient;
import io.sunlog.node.NodeBuilder;
import io.sunlog.node.NodeConfiguration;
import io.sunlog.node.SunlogNode;
import io.sunlog.node.transport.LoopbackAddresses;
import io.sunlog.server.ServerConfiguration;
import io.sunlog.server.SunlogServer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/** The inventory's servers in this process, and a client of them. */
final class ServerCluster implements AutoCloseable {
  private final String clusterId;
  private final UUID logId = UUID.randomUUID();
  private final Path parent;
  private final List<InetSocketAddress> addresses;
  private final NodeConfiguration[] configurations;
  private final SunlogServer[] servers;
  private SunlogClient client;

  ServerCluster(String clusterId, int replicaCount, Path parent) throws IOException {
    this(clusterId, LoopbackAddresses.findUnusedAddresses(3 * replicaCount), parent);
  }

  private ServerCluster(String clusterId, List<InetSocketAddress> addresses, Path parent)
      throws IOException {
    int replicaCount = addresses.size() / 3;
    this.clusterId = clusterId;
    this.parent = parent;
    this.addresses = addresses;
    configurations = new NodeConfiguration[replicaCount];
    servers = new SunlogServer[replicaCount];
    for (int replica = 0; replica < replicaCount; replica++) {
      replaceDisk(replica);
    }
  }

  /** Uses the data directories a-1 to a-3 under {@code parent}, whose log has no id of its own. */
  static ServerCluster openDirectories(String clusterId, Path parent) throws IOException {
    ServerCluster cluster = new ServerCluster(clusterId, 3, parent);
    for (int replica = 0; replica < 3; replica++) {
      String id = "a-" + (replica + 1);
      NodeBuilder builder = new NodeBuilder(clusterId, id, parent.resolve(id));
      for (int peer = 0; peer < 3; peer++) {
        builder.addReplica(
            "a-" + (peer + 1), "a", "127.0.0.1", cluster.addresses.get(peer).getPort());
      }
      cluster.configurations[replica] = builder.buildConfiguration();
    }
    return cluster;
  }

  /** Returns an unrelated, stopped cluster with the same addresses. */
  ServerCluster createReplacement(String otherId) throws IOException {
    return new ServerCluster(otherId, addresses, parent);
  }

  NodeConfiguration getConfiguration(int replica) {
    return configurations[replica];
  }

  SunlogClient getClient() {
    return client;
  }

  void replaceDisk(int replica) throws IOException {
    NodeBuilder builder =
        new NodeBuilder(clusterId, "r-" + replica, Files.createTempDirectory(parent, clusterId));
    for (int peer = 0; peer < servers.length; peer++) {
      builder.addReplica("r-" + peer, "region-" + peer, "127.0.0.1", addresses.get(peer).getPort());
    }
    configurations[replica] = builder.setLogId(logId).buildConfiguration();
  }

  void startCluster() throws IOException {
    for (int replica = 0; replica < servers.length; replica++) {
      SunlogNode.permitBootstrap(configurations[replica]);
      startReplica(replica);
    }
    List<String> endpoints =
        addresses.subList(servers.length, 2 * servers.length).stream()
            .map(address -> "127.0.0.1:" + address.getPort())
            .toList();
    client = SunlogClient.connect(new ClientOptions(endpoints).setTimeout(Duration.ofSeconds(60)));
    Conditions.waitUntil(
        () ->
            client.getReachableReplicas().stream().filter(view -> view.status().getReady()).count()
                == servers.length);
  }

  void startReplica(int replica) throws IOException {
    servers[replica] =
        SunlogServer.start(
            new ServerConfiguration(
                configurations[replica],
                addresses.get(servers.length + replica),
                addresses.get(2 * servers.length + replica)));
  }

  void stopReplica(int replica) {
    if (servers[replica] != null) {
      servers[replica].close();
      servers[replica] = null;
    }
  }

  Archiver startArchiver(ObjectStore store) throws IOException {
    return Archiver.start(store, new ClusterSource(client, 0), Archiver.Options.DEFAULT);
  }

  /** Sends {@code request} with its own client id and sequence. */
  CompletableFuture<Response> sendRequest(Request request) {
    CompletableFuture<Response> response = new CompletableFuture<>();
    client.forwardRequest(request, (_, result) -> response.complete(result));
    return response;
  }

  @Override
  public void close() {
    if (client != null) {
      client.close();
    }
    for (int replica = 0; replica < servers.length; replica++) {
      stopReplica(replica);
    }
  }
}
