package io.sunlog.server;

import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.sunlog.node.loop.EventLoopMigrator;
import io.sunlog.server.gateway.GatewayService;
import io.sunlog.server.grpc.GrpcServer;
import io.sunlog.server.http.HttpResource;
import io.sunlog.server.http.HttpServer;
import io.sunlog.server.monitoring.GatewayMetrics;
import io.sunlog.server.monitoring.MetricsExporter;
import io.sunlog.server.network.ClientMemory;
import io.sunlog.server.network.ClientNetwork;
import io.sunlog.server.network.DescriptorBudget;
import io.sunlog.server.security.ClientSecurity;
import io.sunlog.server.translation.Responses;
import io.sunlog.yaml.YamlValue;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The gRPC and HTTP listeners of a process that forwards its requests to the replicas. */
public final class SunlogGateway implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(SunlogGateway.class);

  /** As at a replica, every request is answered within this time. */
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(5);

  /** An idle client probes the readiness every 500 ms. */
  private static final Duration READINESS_DELAY = Duration.ofSeconds(1);

  /** The upstream connections take no more descriptors than the peers of this many replicas. */
  private static final int RESERVED_REPLICA_COUNT = 9;

  /** Stops what was started, last first. */
  private final Deque<Runnable> stopActions = new ArrayDeque<>();

  private final ClientNetwork network;
  private final GatewayService service;
  private final GrpcServer grpc;
  private final HttpServer http;
  private List<String> replicas;

  /** Listens, and connects to the replicas in the background. */
  public SunlogGateway(GatewayConfiguration configuration) throws IOException {
    ClientMemory memory = new ClientMemory(Runtime.getRuntime().maxMemory(), System::nanoTime);
    int descriptorCount = DescriptorBudget.computeMaxConnections(RESERVED_REPLICA_COUNT);
    int maxConnections = (int) Math.min(descriptorCount, memory.getMaxConnections());
    // No protocol thread reports a load, so the migrator borrows no loop.
    network = new ClientNetwork(maxConnections, memory, new EventLoopMigrator(() -> {}), () -> 0);
    stopActions.push(network::close);
    ScheduledExecutorService background =
        Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("sunlog-monitoring").daemon().factory());
    stopActions.push(background::shutdown);
    ClientSecurity security = configuration.security();
    try {
      ConfigurationWatcher.watchSecurity(background, security);
      service =
          new GatewayService(
              configuration.clusterId(),
              configuration.gatewayId(),
              configuration.createClientOptions().setTimeout(REQUEST_TIMEOUT),
              network);
      stopActions.push(service::close);
      replicas = configuration.replicas();
      Path file = configuration.file();
      if (file != null) {
        ConfigurationWatcher.watchFiles(
            background, "the replicas' addresses", List.of(file), () -> reloadReplicas(file));
      }
      Map<String, HttpResource> resources =
          Map.of(
              "/livez",
              createCheck(() -> true),
              "/readyz",
              createCheck(service::isReady),
              "/metrics",
              createMetrics(
                  new GatewayMetrics(
                      configuration.clusterId(), configuration.gatewayId(), service, network),
                  background));
      try {
        grpc = new GrpcServer(configuration.grpcAddress(), service, network, security);
      } catch (IOException e) {
        throw SunlogServer.describeListenFailure("listen.grpc", configuration.grpcAddress(), e);
      }
      stopActions.push(grpc::close);
      try {
        http = new HttpServer(configuration.httpAddress(), service, resources, network, security);
      } catch (IOException e) {
        throw SunlogServer.describeListenFailure("listen.http", configuration.httpAddress(), e);
      }
      stopActions.push(http::close);
    } catch (IOException | RuntimeException e) {
      close();
      throw e;
    }
    LOGGER.info(
        "Gateway {} serves gRPC on {} and HTTP on {}, {} TLS and tokens, for at most {}"
            + " connections",
        configuration.gatewayId(),
        Addresses.formatAddress(configuration.grpcAddress()),
        Addresses.formatAddress(configuration.httpAddress()),
        security.isEnabled() ? "with" : "without",
        maxConnections);
  }

  /** Reports that it is not ready, stops listening, answers the pending requests, and closes. */
  public void drainAndClose() throws InterruptedException {
    try {
      service.startDrain();
      network.getConnectionLimiter().startDrain();
      Thread.sleep(READINESS_DELAY);
      grpc.startDrain();
      http.startDrain();
      ServerDrain.waitUntilIdle(() -> service.getInFlightCount() == 0);
    } finally {
      close();
    }
  }

  @Override
  public synchronized void close() {
    while (!stopActions.isEmpty()) {
      stopActions.pop().run();
    }
  }

  private boolean reloadReplicas(Path file) throws IOException {
    List<String> addresses = GatewayConfiguration.readReplicas(YamlValue.read(file));
    boolean changed = !addresses.equals(replicas);
    service.replaceReplicas(addresses);
    replicas = addresses;
    return changed;
  }

  /** Concurrent requests share one scrape, which bounds the queue of {@code executor}. */
  private static HttpResource createMetrics(GatewayMetrics metrics, Executor executor) {
    return new HttpResource(
        false,
        new HttpResource.Handler() {
          private @Nullable CompletableFuture<HttpResource.Content> scrape;

          @Override
          public synchronized CompletableFuture<HttpResource.Content> getContent(
              QueryStringDecoder url) {
            if (scrape == null || scrape.isDone()) {
              scrape =
                  CompletableFuture.supplyAsync(
                      () ->
                          new HttpResource.Content(
                              HttpResponseStatus.OK,
                              MetricsExporter.CONTENT_TYPE,
                              metrics.scrapeMetrics()),
                      executor);
            }
            return scrape;
          }
        });
  }

  private static HttpResource createCheck(BooleanSupplier check) {
    return new HttpResource(
        true,
        _ ->
            CompletableFuture.completedFuture(
                HttpResource.Content.convertResponse(
                    (check.getAsBoolean()
                            ? Responses.createOk()
                            : Responses.createUnknown(
                                Responses.NO_LEADER,
                                "the gateway is draining, or reaches no ready replica"))
                        .build())));
  }
}
