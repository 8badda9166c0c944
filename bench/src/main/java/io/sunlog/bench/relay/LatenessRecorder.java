package io.sunlog.bench.relay;

import java.util.Collection;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.HdrHistogram.Histogram;

/** One event loop's lateness histograms. The monitor is contended only while they are read. */
final class LatenessRecorder {
  private static final long MAX_LATENESS_NANOS = TimeUnit.HOURS.toNanos(1);

  private final Histogram total = createHistogram();
  private final Histogram sinceReset = createHistogram();
  private long byteCount;

  synchronized void recordChunk(int length, long latenessNanos) {
    long value = Math.min(latenessNanos, MAX_LATENESS_NANOS);
    total.recordValue(value);
    sinceReset.recordValue(value);
    byteCount += length;
  }

  synchronized void resetInterval() {
    sinceReset.reset();
  }

  private synchronized long getByteCount() {
    return byteCount;
  }

  static RelayStatistics combineStatistics(
      Collection<LatenessRecorder> recorders,
      int connectionCount,
      List<RelayStatistics.Traffic> traffic) {
    return new RelayStatistics(
        combineLateness(recorders, recorder -> recorder.total),
        combineLateness(recorders, recorder -> recorder.sinceReset),
        recorders.stream().mapToLong(LatenessRecorder::getByteCount).sum(),
        connectionCount,
        traffic);
  }

  private static RelayStatistics.Lateness combineLateness(
      Collection<LatenessRecorder> recorders, Function<LatenessRecorder, Histogram> selector) {
    Histogram sum = createHistogram();
    for (LatenessRecorder recorder : recorders) {
      synchronized (recorder) {
        sum.add(selector.apply(recorder));
      }
    }
    return new RelayStatistics.Lateness(
        sum.getTotalCount(),
        sum.getMean() / 1e6,
        sum.getValueAtPercentile(50) / 1e6,
        sum.getValueAtPercentile(99) / 1e6,
        sum.getValueAtPercentile(99.9) / 1e6,
        sum.getMaxValue() / 1e6);
  }

  private static Histogram createHistogram() {
    return new Histogram(MAX_LATENESS_NANOS, 2);
  }
}
