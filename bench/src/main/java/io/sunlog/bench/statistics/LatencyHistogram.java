package io.sunlog.bench.statistics;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.zip.DataFormatException;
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

  void writeTo(DataOutput output) throws IOException {
    byte[] encoded = new byte[histogram.getNeededByteBufferCapacity()];
    int byteCount = histogram.encodeIntoCompressedByteBuffer(ByteBuffer.wrap(encoded));
    output.writeLong(sumMicros);
    output.writeLong(maxMicros);
    output.writeInt(byteCount);
    output.write(encoded, 0, byteCount);
  }

  /** Adds the values that {@link #writeTo} wrote. */
  void addFrom(DataInput input) throws IOException {
    sumMicros += input.readLong();
    maxMicros = Math.max(maxMicros, input.readLong());
    byte[] encoded = new byte[input.readInt()];
    input.readFully(encoded);
    try {
      histogram.add(Histogram.decodeFromCompressedByteBuffer(ByteBuffer.wrap(encoded), 0));
    } catch (DataFormatException failure) {
      throw new IOException("a latency histogram is damaged", failure);
    }
  }

  public Latency getSummary() {
    long count = histogram.getTotalCount();
    if (count == 0) {
      return new Latency(0, 0, 0, 0, 0, 0);
    }
    return new Latency(
        count,
        Math.round((double) sumMicros / (double) count) / 1e3,
        getPercentileMillis(50),
        getPercentileMillis(99),
        getPercentileMillis(99.9),
        maxMicros / 1e3);
  }

  private double getPercentileMillis(double percentile) {
    return Math.min(maxMicros, histogram.getValueAtPercentile(percentile)) / 1e3;
  }
}
