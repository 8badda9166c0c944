package io.sunlog.cli.operations;

import io.prometheus.metrics.exporter.httpserver.HTTPServer;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.sunlog.archive.Archiver;
import io.sunlog.client.Endpoint;
import java.io.IOException;
import java.util.function.DoubleSupplier;
import org.jspecify.annotations.Nullable;

/** Serves an archiver's status to Prometheus. */
final class ArchiveMetrics implements AutoCloseable {
  private final PrometheusRegistry registry = new PrometheusRegistry();
  private final @Nullable HTTPServer server;

  /** Listens at {@code address}, unless that is null. */
  ArchiveMetrics(@Nullable Endpoint address) throws IOException {
    try {
      server =
          address == null
              ? null
              : HTTPServer.builder()
                  .hostname(address.host())
                  .port(address.port())
                  .registry(registry)
                  .buildAndStart();
    } catch (IOException e) {
      throw new IOException(
          "cannot listen at --metrics-listen " + address + ": " + e.getMessage(), e);
    }
  }

  void observeArchiver(Archiver archiver, String clusterId) {
    Labels labels = Labels.of("cluster_id", clusterId);
    addGauge(
        "sunlog_archive_age_seconds",
        "The archive can restore every write that was acknowledged before this age.",
        labels,
        () -> archiver.getStatus().age().toMillis() / 1000.0);
    addGauge(
        "sunlog_archive_last_index",
        "The index of the last archived entry.",
        labels,
        () -> (double) archiver.getStatus().lastIndex());
    addGauge(
        "sunlog_archive_base_overdue",
        "1 while the latest entries have no intact base, or theirs is older than --base-interval.",
        labels,
        () -> archiver.getStatus().baseDue() ? 1 : 0);
    addGauge(
        "sunlog_archive_damaged",
        "1 while the writer knows of a missing or damaged object.",
        labels,
        () -> archiver.isDamaged() ? 1 : 0);
  }

  @Override
  public void close() {
    if (server != null) {
      server.close();
    }
  }

  private void addGauge(String name, String help, Labels labels, DoubleSupplier value) {
    registry.register(
        () ->
            GaugeSnapshot.builder()
                .name(name)
                .help(help)
                .dataPoint(
                    GaugeSnapshot.GaugeDataPointSnapshot.builder()
                        .labels(labels)
                        .value(value.getAsDouble())
                        .build())
                .build());
  }
}
