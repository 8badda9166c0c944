package io.sunlog.server.monitoring;

import io.sunlog.core.model.message.Message;
import io.sunlog.core.tuning.GatewayLoad;
import io.sunlog.core.tuning.ReadStrategy;
import io.sunlog.server.translation.Responses;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongBinaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The traffic of some gateways over an interval: rates add up, and latencies are averaged. */
record TrafficTotals(
    double readsPerSecond,
    double writesPerSecond,
    double completedReadsPerSecond,
    double completedWritesPerSecond,
    double failedPerSecond,
    long answeredReadCount,
    long readLatencySumMicros,
    long answeredWriteCount,
    long writeLatencySumMicros,
    long[] strategyReadCounts) {

  /** Returns null if no time passed between the heartbeats, or their counters were reset. */
  static @Nullable TrafficTotals subtractHeartbeats(
      Message.Heartbeat laterHeartbeat, Message.Heartbeat earlierHeartbeat) {
    GatewayLoad later = laterHeartbeat.telemetry().load();
    GatewayLoad earlier = earlierHeartbeat.telemetry().load();
    double seconds = (later.sampleNanos() - earlier.sampleNanos()) / 1e9;
    if (seconds <= 0
        || later.readCount() < earlier.readCount()
        || later.writeCount() < earlier.writeCount()) {
      return null;
    }
    return new TrafficTotals(
        (later.readCount() - earlier.readCount()) / seconds,
        (later.writeCount() - earlier.writeCount()) / seconds,
        (later.answeredReadCount() - earlier.answeredReadCount()) / seconds,
        (later.answeredWriteCount() - earlier.answeredWriteCount()) / seconds,
        (laterHeartbeat.telemetry().failedRequestCount()
                - earlierHeartbeat.telemetry().failedRequestCount())
            / seconds,
        later.answeredReadCount() - earlier.answeredReadCount(),
        later.readLatencySumMicros() - earlier.readLatencySumMicros(),
        later.answeredWriteCount() - earlier.answeredWriteCount(),
        later.writeLatencySumMicros() - earlier.writeLatencySumMicros(),
        combineCounts(
            laterHeartbeat.telemetry().strategyReadCounts(),
            earlierHeartbeat.telemetry().strategyReadCounts(),
            Math::subtractExact));
  }

  TrafficTotals addTotals(TrafficTotals other) {
    return new TrafficTotals(
        readsPerSecond + other.readsPerSecond,
        writesPerSecond + other.writesPerSecond,
        completedReadsPerSecond + other.completedReadsPerSecond,
        completedWritesPerSecond + other.completedWritesPerSecond,
        failedPerSecond + other.failedPerSecond,
        answeredReadCount + other.answeredReadCount,
        readLatencySumMicros + other.readLatencySumMicros,
        answeredWriteCount + other.answeredWriteCount,
        writeLatencySumMicros + other.writeLatencySumMicros,
        combineCounts(strategyReadCounts, other.strategyReadCounts, Long::sum));
  }

  /** {@code intervalCount} is the number of consecutive intervals that were added up. */
  TrafficHistory.RegionTraffic describeRegion(String region, int intervalCount) {
    return new TrafficHistory.RegionTraffic(
        region,
        roundRate(readsPerSecond / intervalCount),
        roundRate(writesPerSecond / intervalCount),
        roundRate(completedReadsPerSecond / intervalCount),
        roundRate(completedWritesPerSecond / intervalCount),
        roundRate(failedPerSecond / intervalCount),
        computeMeanMs(readLatencySumMicros, answeredReadCount),
        computeMeanMs(writeLatencySumMicros, answeredWriteCount),
        nameReadCounts());
  }

  private Map<String, Long> nameReadCounts() {
    List<ReadStrategy> strategies = List.of(ReadStrategy.values());
    Map<String, Long> counts = new LinkedHashMap<>();
    for (int index = 0; index < strategyReadCounts.length; index++) {
      if (strategyReadCounts[index] > 0) {
        counts.put(Responses.formatName(strategies.get(index)), strategyReadCounts[index]);
      }
    }
    return counts;
  }

  private static double roundRate(double rate) {
    return Math.round(10 * rate) / 10.0;
  }

  private static long[] combineCounts(long[] first, long[] second, LongBinaryOperator operator) {
    return IntStream.range(0, first.length)
        .mapToLong(index -> operator.applyAsLong(first[index], second[index]))
        .toArray();
  }

  private static @Nullable Double computeMeanMs(long sumMicros, long count) {
    return count <= 0 ? null : Double.valueOf(Math.round((double) sumMicros / count) / 1000.0);
  }
}
