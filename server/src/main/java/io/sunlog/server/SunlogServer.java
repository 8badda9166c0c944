package io.sunlog.server;

import com.fasterxml.jackson.databind.json.JsonMapper;
import io.sunlog.api.v1.Response;
import io.sunlog.api.v1.SunlogGrpc;
import io.sunlog.inventory.InventoryFactory;
import io.sunlog.node.SunlogNode;
import io.sunlog.server.grpc.GrpcServer;
import io.sunlog.server.http.HttpServer;
import io.sunlog.server.monitoring.TrafficHistory;
import io.sunlog.server.network.ClientMemory;
import io.sunlog.server.network.ClientNetwork;
import io.sunlog.server.network.DescriptorBudget;
import io.sunlog.server.security.ClientSecurity;
import io.sunlog.server.service.FeedService;
import io.sunlog.server.service.RequestService;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A replica of the ticket inventory with its gRPC and HTTP listeners. */
public final class SunlogServer implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(SunlogServer.class);

  private final SunlogNode node;
  private final String replicaId;

  /** Stops what was started, last first. */
  private final Deque<Runnable> stopActions = new ArrayDeque<>();

  private volatile @Nullable ServerDrain drain;

  private SunlogServer(SunlogNode node, String replicaId) {
    this.node = node;
    this.replicaId = replicaId;
    stopActions.push(node::close);
  }

  /**
   * Recovers the data directory and listens. It does not wait for the other replicas.
   *
   * @throws IOException if the data directory or an address cannot be used, or the descriptor limit
   *     is too low
   */
  public static SunlogServer start(ServerConfiguration configuration) throws IOException {
    int maxConnections =
        DescriptorBudget.computeMaxConnections(configuration.node().membership().getReplicaCount());
    CompletableFuture<Void> libraries =
        CompletableFuture.runAsync(
            SunlogServer::loadLibraries,
            Thread.ofPlatform().name("sunlog-preload").daemon()::start);
    InventoryFactory factory = new InventoryFactory();
    DeliveredPermit.movePermit(configuration);
    SunlogServer server =
        new SunlogServer(
            SunlogNode.start(configuration.node(), factory), configuration.node().getReplicaId());
    WarmUp.startOnce();
    try {
      libraries.join();
      server.startListeners(configuration, maxConnections);
    } catch (IOException | RuntimeException e) {
      server.close();
      throw e;
    }
    // Not on the replica's own thread: close waits for that thread to end.
    var _ = server.node.getTerminationFuture().whenCompleteAsync((_, _) -> server.close());
    return server;
  }

  /**
   * Waits until the server has stopped.
   *
   * @throws IOException with the cause in its message, if the replica failed
   */
  public void awaitTermination() throws IOException, InterruptedException {
    try {
      node.getTerminationFuture().get();
    } catch (ExecutionException e) {
      close();
      throw new IOException("replica " + replicaId + " failed: " + e.getCause(), e);
    }
    close();
  }

  /**
   * Moves the leadership, the grants and the clients to other replicas, which takes at most 10 s,
   * and then closes. An interrupt skips the rest of the drain.
   */
  public void drainAndClose() {
    try {
      Objects.requireNonNull(drain).drainServer();
    } catch (InterruptedException e) {
      close();
      Thread.currentThread().interrupt();
    }
    close();
  }

  /** Closes all connections and stops the replica. Any thread may call it, more than once. */
  @Override
  public synchronized void close() {
    while (!stopActions.isEmpty()) {
      stopActions.pop().run();
    }
  }

  /**
   * Initializes libraries that the listeners need, during the recovery. The node must use none of
   * them: two threads that initialize the same classes can deadlock.
   */
  private static void loadLibraries() {
    var _ = SunlogGrpc.getServiceDescriptor();
    var _ = Response.getDefaultInstance().getAllFields();
    var _ = JsonMapper.builder().build().valueToTree(Map.of());
  }

  private synchronized void startListeners(ServerConfiguration configuration, int descriptorCount)
      throws IOException {
    ClientMemory memory =
        new ClientMemory(
            ClientMemory.getHeapBytes(configuration.node().limits()), System::nanoTime);
    int maxConnections = (int) Math.min(descriptorCount, memory.getMaxConnections());
    ClientNetwork network =
        new ClientNetwork(
            maxConnections, memory, node.getEventLoopMigrator(), node::getLoadIntervalNanos);
    stopActions.push(network::close);
    FeedService feed = new FeedService(node, configuration.node());
    stopActions.push(feed::close);
    TrafficHistory traffic = new TrafficHistory(configuration.node().membership());
    RequestService service = new RequestService(node, configuration.node(), feed, network, traffic);
    ClientSecurity security = configuration.getClientSecurity();
    ConfigurationWatcher watcher = new ConfigurationWatcher(configuration, node);
    stopActions.push(watcher::close);
    Path file = configuration.file();
    if (file != null) {
      stopActions.push(DeliveredPermit.startDeletingCopies(file, node)::interrupt);
    }
    GrpcServer grpc;
    try {
      grpc = new GrpcServer(configuration.grpcAddress(), service, network, security);
      stopActions.push(grpc::close);
    } catch (IOException e) {
      throw describeListenFailure("listen.grpc", configuration.grpcAddress(), e);
    }
    Monitoring monitoring =
        new Monitoring(
            node, configuration, traffic, service.getStreamHub(), watcher::getHttpAddresses);
    stopActions.push(monitoring::close);
    HttpServer http;
    try {
      http =
          new HttpServer(
              configuration.httpAddress(), service, monitoring.getResources(), network, security);
      stopActions.push(http::close);
    } catch (IOException e) {
      throw describeListenFailure("listen.http", configuration.httpAddress(), e);
    }
    drain = new ServerDrain(node, network, grpc, http);
    LOGGER.info(
        "Replica {} serves gRPC on {} and HTTP on {}, {} TLS and tokens, for at most {}"
            + " connections",
        replicaId,
        Addresses.formatAddress(configuration.grpcAddress()),
        Addresses.formatAddress(configuration.httpAddress()),
        security.isEnabled() ? "with" : "without",
        maxConnections);
  }

  static IOException describeListenFailure(
      String key, InetSocketAddress address, IOException failure) {
    Throwable cause = Objects.requireNonNullElse(failure.getCause(), failure);
    return new IOException(
        "cannot listen on "
            + Addresses.formatAddress(address)
            + " ("
            + key
            + "): "
            + cause.getMessage(),
        failure);
  }
}
