package io.sunlog.server.monitoring;

import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import io.sunlog.server.network.ClientNetwork;
import io.sunlog.server.stream.StreamHub;
import java.util.Map;

/** Produces a gateway's metrics in Prometheus's text format. */
public final class GatewayMetrics {
  /** The state of a gateway that the metrics describe. */
  public interface Source {
    boolean isReady();

    int getInFlightCount();

    Map<String, Long> getOutcomeCounts();

    StreamHub getStreamHub();
  }

  private final Labels labels;
  private final Source service;
  private final ClientNetwork network;
  private final PrometheusRegistry registry;

  public GatewayMetrics(String clusterId, String gatewayId, Source service, ClientNetwork network) {
    labels = Labels.of("cluster_id", clusterId, "gateway", gatewayId);
    this.service = service;
    this.network = network;
    registry = MetricsExporter.createRegistry(this::collectMetrics);
  }

  public byte[] scrapeMetrics() {
    return MetricsExporter.formatMetrics(registry);
  }

  private MetricSnapshots collectMetrics() {
    MetricWriter metrics = new MetricWriter(labels);
    metrics.addFlag("gateway_ready", "Whether /readyz succeeds.", service.isReady());
    metrics.addGauge(
        "gateway_connections", "Open client connections.", network.getConnectionCount());
    metrics.addGauge(
        "gateway_max_connections", "The limit on connections.", network.getMaxConnections());
    metrics.addGauge(
        "gateway_pending_requests", "Requests that await a replica.", service.getInFlightCount());
    MetricWriter.Family<Number> responses =
        metrics.createCounter("gateway_responses", "Forwarded and shed requests, by outcome.");
    service
        .getOutcomeCounts()
        .forEach((name, count) -> responses.addSeries(count, "outcome", name));
    MetricsExporter.writeStreamMetrics(service.getStreamHub(), metrics);
    return metrics.buildSnapshots();
  }
}
