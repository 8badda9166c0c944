package io.sunlog.server.monitoring;

import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot.HistogramDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import io.sunlog.core.state.context.LatencyHistogram;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** Collects the metric families of one scrape, with a common prefix and common labels. */
final class MetricWriter {
  private static final String PREFIX = "sunlog_";

  private final Labels commonLabels;
  private final List<Supplier<MetricSnapshot>> families = new ArrayList<>();

  /** The series of one metric. */
  interface Family<T> {
    /** {@code labels} alternates names and values. */
    void addSeries(T value, String... labels);
  }

  MetricWriter(Labels commonLabels) {
    this.commonLabels = commonLabels;
  }

  Family<Number> createGauge(String name, String help) {
    var family = GaugeSnapshot.builder().name(PREFIX + name).help(help);
    families.add(family::build);
    return (value, labels) ->
        family.dataPoint(
            GaugeDataPointSnapshot.builder()
                .labels(mergeLabels(labels))
                .value(value.doubleValue())
                .build());
  }

  /** The library appends {@code _total} to {@code name}. */
  Family<Number> createCounter(String name, String help) {
    var family = CounterSnapshot.builder().name(PREFIX + name).help(help);
    families.add(family::build);
    return (value, labels) ->
        family.dataPoint(
            CounterDataPointSnapshot.builder()
                .labels(mergeLabels(labels))
                .value(value.doubleValue())
                .build());
  }

  Family<LatencyHistogram.Sample> createHistogram(String name, String help) {
    var family = HistogramSnapshot.builder().name(PREFIX + name).help(help);
    families.add(family::build);
    return (sample, labels) ->
        family.dataPoint(
            HistogramDataPointSnapshot.builder()
                .labels(mergeLabels(labels))
                .classicHistogramBuckets(
                    ClassicHistogramBuckets.of(
                        LatencyHistogram.getUpperBoundsSeconds(), sample.bucketCounts()))
                .sum(sample.sumMicros() / 1e6)
                .build());
  }

  void addGauge(String name, String help, Number value) {
    createGauge(name, help).addSeries(value);
  }

  void addFlag(String name, String help, boolean value) {
    addGauge(name, help, value ? 1 : 0);
  }

  MetricSnapshots buildSnapshots() {
    return new MetricSnapshots(families.stream().map(Supplier::get).toList());
  }

  private Labels mergeLabels(String[] labels) {
    return commonLabels.merge(Labels.of(labels));
  }
}
