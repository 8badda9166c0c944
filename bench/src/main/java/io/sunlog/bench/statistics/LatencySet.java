package io.sunlog.bench.statistics;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.function.Supplier;

/** One latency distribution for each {@link OperationClass}. Not thread-safe. */
public final class LatencySet {
  private final Supplier<LatencyHistogram> factory;
  private final LatencyHistogram reads;
  private final LatencyHistogram saleWrites;
  private final LatencyHistogram otherWrites;

  public LatencySet(Supplier<LatencyHistogram> factory) {
    this.factory = factory;
    this.reads = factory.get();
    this.saleWrites = factory.get();
    this.otherWrites = factory.get();
  }

  void recordNanos(OperationClass operationClass, long latencyNanos) {
    LatencyHistogram histogram =
        switch (operationClass) {
          case READ -> reads;
          case SALE_WRITE -> saleWrites;
          case OTHER_WRITE -> otherWrites;
        };
    histogram.recordNanos(latencyNanos);
  }

  void packCounts() {
    reads.packCounts();
    saleWrites.packCounts();
    otherWrites.packCounts();
  }

  /** Adds the values of {@code other} and returns this set. */
  public LatencySet addAll(LatencySet other) {
    reads.addAll(other.reads);
    saleWrites.addAll(other.saleWrites);
    otherWrites.addAll(other.otherWrites);
    return this;
  }

  void writeTo(DataOutput output) throws IOException {
    reads.writeTo(output);
    saleWrites.writeTo(output);
    otherWrites.writeTo(output);
  }

  void addFrom(DataInput input) throws IOException {
    reads.addFrom(input);
    saleWrites.addFrom(input);
    otherWrites.addFrom(input);
  }

  public Latency summarizeReads() {
    return reads.getSummary();
  }

  public Latency summarizeSaleWrites() {
    return saleWrites.getSummary();
  }

  public Latency summarizeWrites() {
    return factory.get().addAll(saleWrites).addAll(otherWrites).getSummary();
  }

  public Latency summarizeAll() {
    return factory.get().addAll(reads).addAll(saleWrites).addAll(otherWrites).getSummary();
  }
}
