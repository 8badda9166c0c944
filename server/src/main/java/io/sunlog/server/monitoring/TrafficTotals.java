package io.sunlog.server.monitoring;

import io.sunlog.core.tuning.GatewayLoad;
import org.jspecify.annotations.Nullable;

/** The traffic of some gateways over an interval: rates add up, and latencies are averaged. */
record TrafficTotals(
    double readsPerSecond,
    double writesPerSecond,
    long answeredReadCount,
    long readLatencySumMicros,
    long answeredWriteCount,
    long writeLatencySumMicros) {

  /** Returns null unless {@code later} follows {@code earlier} in the same process. */
  static @Nullable TrafficTotals subtractLoads(GatewayLoad later, GatewayLoad earlier) {
    double seconds = (later.sampleNanos() - earlier.sampleNanos()) / 1e9;
    if (seconds <= 0
        || later.readCount() < earlier.readCount()
        || later.writeCount() < earlier.writeCount()) {
      return null;
    }
    return new TrafficTotals(
        (later.readCount() - earlier.readCount()) / seconds,
        (later.writeCount() - earlier.writeCount()) / seconds,
        later.answeredReadCount() - earlier.answeredReadCount(),
        later.readLatencySumMicros() - earlier.readLatencySumMicros(),
        later.answeredWriteCount() - earlier.answeredWriteCount(),
        later.writeLatencySumMicros() - earlier.writeLatencySumMicros());
  }

  TrafficTotals addTotals(TrafficTotals other) {
    return new TrafficTotals(
        readsPerSecond + other.readsPerSecond,
        writesPerSecond + other.writesPerSecond,
        answeredReadCount + other.answeredReadCount,
        readLatencySumMicros + other.readLatencySumMicros,
        answeredWriteCount + other.answeredWriteCount,
        writeLatencySumMicros + other.writeLatencySumMicros);
  }

  /** {@code intervalCount} is the number of consecutive intervals that were added up. */
  TrafficHistory.RegionTraffic describeRegion(String region, int intervalCount) {
    return new TrafficHistory.RegionTraffic(
        region,
        Math.round(10 * readsPerSecond / intervalCount) / 10.0,
        Math.round(10 * writesPerSecond / intervalCount) / 10.0,
        computeMeanMs(readLatencySumMicros, answeredReadCount),
        computeMeanMs(writeLatencySumMicros, answeredWriteCount));
  }

  private static @Nullable Double computeMeanMs(long sumMicros, long count) {
    return count <= 0 ? null : Double.valueOf(Math.round((double) sumMicros / count) / 1000.0);
  }
}
