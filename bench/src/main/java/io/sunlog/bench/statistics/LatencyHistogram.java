package io.sunlog.bench.statistics;

import org.HdrHistogram.Histogram;
import org.HdrHistogram.PackedHistogram;

/** A latency distribution with an exact mean and maximum. Not thread-safe. */
public final class LatencyHistogram {
  private Histogram histogram;
  private long sumMicros;
  private long maxMicros;

  private LatencyHistogram(int significantDigits) {
    histogram = new Histogram(significantDigits);
  }

  /** Returns an empty distribution whose percentiles are accurate to 0.1%. */
  public static LatencyHistogram createPrecise() {
    return new LatencyHistogram(3);
  }

  /** Returns an empty, smaller distribution whose percentiles are accurate to 1%. */
  public static LatencyHistogram createCoarse() {
    return new LatencyHistogram(2);
  }

  public void recordNanos(long latencyNanos) {
    long micros = Math.max(0, latencyNanos / 1000);
    histogram.recordValue(micros);
    sumMicros += micros;
    maxMicros = Math.max(maxMicros, micros);
  }

  /** Adds the values of {@code other} and returns this distribution. */
  public LatencyHistogram addAll(LatencyHistogram other) {
    histogram.add(other.histogram);
    sumMicros += other.sumMicros;
    maxMicros = Math.max(maxMicros, other.maxMicros);
    return this;
  }

  /** Switches to a sparse representation, which is smaller and slower to record into. */
  void packCounts() {
    Histogram packed = new PackedHistogram(histogram.getNumberOfSignificantValueDigits());
    packed.add(histogram);
    histogram = packed;
  }

  public Latency getSummary() {
    long count = histogram.getTotalCount();
    if (count == 0) {
      return new Latency(0, 0, 0, 0, 0);
    }
    return new Latency(
        count,
        Math.round((double) sumMicros / (double) count) / 1e3,
        getPercentileMillis(50),
        getPercentileMillis(99),
        maxMicros / 1e3);
  }

  private double getPercentileMillis(double percentile) {
    return Math.min(maxMicros, histogram.getValueAtPercentile(percentile)) / 1e3;
  }
}
