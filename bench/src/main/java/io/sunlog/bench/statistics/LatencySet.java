package io.sunlog.bench.statistics;

import static io.sunlog.bench.statistics.OperationClass.OTHER_BASKET;
import static io.sunlog.bench.statistics.OperationClass.OTHER_WRITE;
import static io.sunlog.bench.statistics.OperationClass.READ;
import static io.sunlog.bench.statistics.OperationClass.SALE_BASKET;
import static io.sunlog.bench.statistics.OperationClass.SALE_WRITE;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.EnumMap;
import java.util.Map;
import java.util.function.Supplier;

/** One latency distribution for each {@link OperationClass} that occurs. Not thread-safe. */
public final class LatencySet {
  private final Supplier<LatencyHistogram> factory;
  private final Map<OperationClass, LatencyHistogram> histograms =
      new EnumMap<>(OperationClass.class);

  public LatencySet(Supplier<LatencyHistogram> factory) {
    this.factory = factory;
  }

  void recordNanos(OperationClass operationClass, long latencyNanos) {
    getHistogram(operationClass).recordNanos(latencyNanos);
  }

  void packCounts() {
    histograms.values().forEach(LatencyHistogram::packCounts);
  }

  /** Adds the values of {@code other} and returns this set. */
  public LatencySet addAll(LatencySet other) {
    other.histograms.forEach((operationClass, added) -> getHistogram(operationClass).addAll(added));
    return this;
  }

  void writeTo(DataOutput output) throws IOException {
    for (OperationClass operationClass : OperationClass.values()) {
      LatencyHistogram histogram = histograms.get(operationClass);
      output.writeBoolean(histogram != null);
      if (histogram != null) {
        histogram.writeTo(output);
      }
    }
  }

  void addFrom(DataInput input) throws IOException {
    for (OperationClass operationClass : OperationClass.values()) {
      if (input.readBoolean()) {
        getHistogram(operationClass).addFrom(input);
      }
    }
  }

  public Latency summarizeReads() {
    return summarizeClasses(READ);
  }

  public Latency summarizeSaleWrites() {
    return summarizeClasses(SALE_WRITE, SALE_BASKET);
  }

  public Latency summarizeWrites() {
    return summarizeClasses(SALE_WRITE, OTHER_WRITE, SALE_BASKET, OTHER_BASKET);
  }

  public Latency summarizeAll() {
    return summarizeClasses(OperationClass.values());
  }

  public Latency summarizeClasses(OperationClass... classes) {
    LatencyHistogram sum = factory.get();
    for (OperationClass operationClass : classes) {
      LatencyHistogram histogram = histograms.get(operationClass);
      if (histogram != null) {
        sum.addAll(histogram);
      }
    }
    return sum.getSummary();
  }

  private LatencyHistogram getHistogram(OperationClass operationClass) {
    LatencyHistogram histogram = histograms.get(operationClass);
    if (histogram == null) {
      histogram = factory.get();
      histograms.put(operationClass, histogram);
    }
    return histogram;
  }
}
