package io.sunlog.server.monitoring;

import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.instrumentation.jvm.JvmBufferPoolMetrics;
import io.prometheus.metrics.instrumentation.jvm.JvmGarbageCollectorMetrics;
import io.prometheus.metrics.instrumentation.jvm.JvmMemoryMetrics;
import io.prometheus.metrics.instrumentation.jvm.ProcessMetrics;
import io.prometheus.metrics.model.registry.MultiCollector;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import io.sunlog.controller.Explanation;
import io.sunlog.core.state.ReplicaStatus;
import io.sunlog.node.NodeConfiguration;
import io.sunlog.node.SunlogNode;
import io.sunlog.server.stream.StreamHub;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Produces Prometheus's text format. Only the monitoring thread uses it. */
public final class MetricsExporter {
  public static final String CONTENT_TYPE = PrometheusTextFormatWriter.CONTENT_TYPE;

  private static final Duration EXPLANATION_TIMEOUT = Duration.ofMillis(250);

  private final SunlogNode node;
  private final NodeConfiguration configuration;
  private final ExplanationCache explanations;
  private final StreamHub streams;

  /** Created by the first scrape, so that loading the library does not delay a restart. */
  private @Nullable PrometheusRegistry registry;

  public MetricsExporter(
      SunlogNode node,
      NodeConfiguration configuration,
      ExplanationCache explanations,
      StreamHub streams) {
    this.streams = streams;
    this.node = node;
    this.configuration = configuration;
    this.explanations = explanations;
  }

  public byte[] scrapeMetrics() {
    if (registry == null) {
      registry = createRegistry(this::collectMetrics);
    }
    return formatMetrics(registry);
  }

  static byte[] formatMetrics(PrometheusRegistry registry) {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    try {
      PrometheusTextFormatWriter.create().write(output, registry.scrape());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return output.toByteArray();
  }

  static PrometheusRegistry createRegistry(MultiCollector collector) {
    PrometheusRegistry created = new PrometheusRegistry();
    ProcessMetrics.builder().register(created);
    JvmMemoryMetrics.builder().register(created);
    JvmBufferPoolMetrics.builder().register(created);
    JvmGarbageCollectorMetrics.builder().register(created);
    created.register(collector);
    return created;
  }

  static void writeStreamMetrics(StreamHub streams, MetricWriter metrics) {
    metrics.addGauge("seat_streams", "Open seat streams.", streams.getWatcherCount());
    metrics.addGauge(
        "feed_streams", "Open streams of the change feed.", streams.getLogFollowerCount());
  }

  private MetricSnapshots collectMetrics() {
    MetricWriter metrics =
        new MetricWriter(
            Labels.of(
                "cluster_id", configuration.clusterId(),
                "replica", configuration.getReplicaId(),
                "region", configuration.membership().getRegion(configuration.self())));
    ReplicaStatus status = node.getStatus();
    new ReplicaMetrics(node, configuration, status, metrics).writeMetrics();
    writeStreamMetrics(streams, metrics);
    Explanation explanation =
        status.role() == ReplicaStatus.Role.LEADER
            ? explanations.awaitFreshExplanation(EXPLANATION_TIMEOUT)
            : null;
    if (explanation != null) {
      ControllerMetrics.writeMetrics(explanation, metrics);
    }
    return metrics.buildSnapshots();
  }
}
