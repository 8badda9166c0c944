package io.sunlog.client;

import java.util.Arrays;

/** The recent response times of one gateway's probes: those of 5 s while the client is busy. */
final class ResponseTimes {
  private static final int SAMPLE_COUNT = 50;

  private final long intervalNanos;

  /** A missing sample is 0, so that a few slow ones never decide a percentile. */
  private final long[] samples = new long[SAMPLE_COUNT];

  private long[] sortedSamples = samples.clone();
  private int nextIndex;

  ResponseTimes(long intervalNanos) {
    this.intervalNanos = intervalNanos;
  }

  /** Also records the probes that were not sent while this one was outstanding. */
  void recordSample(long sampleNanos, long roundTripNanos) {
    long remainingNanos = sampleNanos;
    do {
      samples[nextIndex] = remainingNanos;
      nextIndex = (nextIndex + 1) % SAMPLE_COUNT;
      remainingNanos -= intervalNanos;
    } while (remainingNanos > roundTripNanos);
    sortedSamples = samples.clone();
    Arrays.sort(sortedSamples);
  }

  long getPercentileNanos(int percentile) {
    return sortedSamples[SAMPLE_COUNT * percentile / 100];
  }
}
