package io.sunlog.server;

import io.netty.handler.codec.http.HttpResponseStatus;
import io.sunlog.core.state.ReplicaStatus;
import io.sunlog.node.SunlogNode;
import io.sunlog.node.loop.ProtocolClock;
import io.sunlog.server.dashboard.DashboardDocument;
import io.sunlog.server.dashboard.DashboardFiles;
import io.sunlog.server.http.HttpResource;
import io.sunlog.server.monitoring.ExplanationCache;
import io.sunlog.server.monitoring.HealthChecks;
import io.sunlog.server.monitoring.MetricsExporter;
import io.sunlog.server.monitoring.ReadinessLogger;
import io.sunlog.server.monitoring.TrafficHistory;
import io.sunlog.server.stream.StreamHub;
import io.sunlog.server.translation.Responses;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Assembles what a replica serves over HTTP besides the API. Metrics and dashboard documents are
 * built on one thread of their own, so they delay neither the protocol nor any client.
 */
final class Monitoring implements AutoCloseable {
  private static final int MAX_QUEUED_REQUESTS = 32;

  private final Map<String, HttpResource> resources = new HashMap<>();
  private final Semaphore queuePermits = new Semaphore(MAX_QUEUED_REQUESTS);
  private final ScheduledExecutorService executor =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("sunlog-monitoring").daemon().factory());
  private final long startMillis = System.currentTimeMillis();
  private final long startNanos = System.nanoTime();

  /** {@code httpAddresses} supplies the {@code HOST:PORT} of each replica id that has one. */
  Monitoring(
      SunlogNode node,
      ServerConfiguration configuration,
      TrafficHistory traffic,
      StreamHub streams,
      Supplier<Map<String, String>> httpAddresses)
      throws IOException {
    addHealthCheck("/livez", () -> HealthChecks.checkLiveness(node));
    addHealthCheck("/readyz", () -> HealthChecks.checkReadiness(node));
    DashboardFiles.loadFiles()
        .forEach(
            (path, file) ->
                resources.put(
                    path, new HttpResource(true, _ -> CompletableFuture.completedFuture(file))));

    ExplanationCache explanations = new ExplanationCache(node);
    MetricsExporter metrics =
        new MetricsExporter(node, configuration.node(), explanations, streams);
    resources.put(
        "/metrics",
        new HttpResource(
            false, _ -> queueRequest(MetricsExporter.CONTENT_TYPE, metrics::scrapeMetrics)));
    DashboardDocument document =
        new DashboardDocument(configuration.node(), traffic, explanations, httpAddresses);
    resources.put(
        "/v1/dashboard",
        new HttpResource(
            false,
            url -> {
              long afterMs = DashboardDocument.parseAfter(url);
              return queueRequest(
                  HttpResource.Content.JSON_TYPE,
                  () -> document.encodeDocument(node.getStatus(), readTimeMillis(), afterMs));
            }));
    ReadinessLogger readiness = new ReadinessLogger(configuration.node().membership());
    var _ =
        executor.scheduleWithFixedDelay(
            () -> {
              ReplicaStatus status = node.getStatus();
              traffic.recordStatus(status, readTimeMillis());
              readiness.recordStatus(status, ProtocolClock.readNanos());
            },
            0,
            TrafficHistory.SAMPLE_INTERVAL.toMillis(),
            TimeUnit.MILLISECONDS);
  }

  Map<String, HttpResource> getResources() {
    return Map.copyOf(resources);
  }

  @Override
  public void close() {
    executor.shutdownNow();
  }

  /** Returns a time since the epoch that a step of the wall clock does not affect. */
  private long readTimeMillis() {
    return startMillis + (System.nanoTime() - startNanos) / 1_000_000;
  }

  private CompletableFuture<HttpResource.Content> queueRequest(String type, Supplier<byte[]> body) {
    if (executor.isShutdown() || !queuePermits.tryAcquire()) {
      return CompletableFuture.completedFuture(
          HttpResource.Content.convertResponse(
              Responses.createUnknown(
                      Responses.OVERLOADED,
                      "at most " + MAX_QUEUED_REQUESTS + " monitoring requests may be queued")
                  .build()));
    }
    return CompletableFuture.supplyAsync(
            () -> new HttpResource.Content(HttpResponseStatus.OK, type, body.get()), executor)
        .whenComplete((_, _) -> queuePermits.release());
  }

  private void addHealthCheck(String path, Supplier<HealthChecks.@Nullable Failure> check) {
    resources.put(
        path,
        new HttpResource(true, _ -> CompletableFuture.completedFuture(describeCheck(check.get()))));
  }

  private static HttpResource.Content describeCheck(HealthChecks.@Nullable Failure failure) {
    return HttpResource.Content.convertResponse(
        (failure == null
                ? Responses.createOk()
                : Responses.createUnknown(failure.reason(), failure.message()))
            .build());
  }
}
