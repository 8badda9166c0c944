package io.sunlog.core.state.context;

import java.util.Arrays;

/** Counts latencies in fixed buckets, on one thread and without allocation. */
public final class LatencyHistogram {
  /** Dense from 10 to 300 ms, where the round trips between regions lie. */
  private static final long[] UPPER_BOUNDS_MICROS = {
    500, 1_000, 2_500, 5_000, 10_000, 25_000, 40_000, 60_000, 80_000, 100_000, 150_000, 200_000,
    250_000, 300_000, 400_000, 600_000, 1_000_000, 2_000_000, 5_000_000
  };

  private final long[] bucketCounts = new long[UPPER_BOUNDS_MICROS.length + 1];
  private long sumMicros;

  /**
   * A copy that any thread may read.
   *
   * @param bucketCounts one count for each of {@link #getUpperBoundsSeconds}; not cumulative
   */
  public record Sample(long[] bucketCounts, long sumMicros) {}

  /** Returns the inclusive upper bound of each bucket. The last is infinite. */
  public static double[] getUpperBoundsSeconds() {
    double[] bounds = new double[UPPER_BOUNDS_MICROS.length + 1];
    Arrays.setAll(
        bounds,
        bucket ->
            bucket < UPPER_BOUNDS_MICROS.length
                ? UPPER_BOUNDS_MICROS[bucket] / 1e6
                : Double.POSITIVE_INFINITY);
    return bounds;
  }

  public void recordLatency(long latencyNanos) {
    recordLatencies(1, latencyNanos);
  }

  public void recordLatencies(int count, long latencyNanos) {
    long micros = latencyNanos / 1000;
    int found = Arrays.binarySearch(UPPER_BOUNDS_MICROS, micros);
    bucketCounts[found >= 0 ? found : -found - 1] += count;
    sumMicros += count * micros;
  }

  public Sample takeSample() {
    return new Sample(bucketCounts.clone(), sumMicros);
  }
}
