package io.sunlog.core.state.context;

import io.sunlog.core.tuning.ReadStrategy;
import java.util.Arrays;
import java.util.List;

/** The latencies of the requests that a gateway answered for its own clients. */
public final class RequestLatencies {
  private final LatencyHistogram writes = new LatencyHistogram();
  private final LatencyHistogram[] reads = new LatencyHistogram[ReadStrategy.values().length];

  /** A copy that any thread may read. {@code reads} is in the order of {@link ReadStrategy}. */
  public record Sample(LatencyHistogram.Sample writes, List<LatencyHistogram.Sample> reads) {
    @SuppressWarnings("EnumOrdinal") // The index never leaves the process.
    public LatencyHistogram.Sample getReads(ReadStrategy strategy) {
      return reads.get(strategy.ordinal());
    }

    /** Returns the number of reads of each strategy. */
    public long[] countReads() {
      return reads.stream()
          .mapToLong(sample -> Arrays.stream(sample.bucketCounts()).sum())
          .toArray();
    }
  }

  public RequestLatencies() {
    Arrays.setAll(reads, _ -> new LatencyHistogram());
  }

  public void recordWrites(int count, long latencyNanos) {
    writes.recordLatencies(count, latencyNanos);
  }

  @SuppressWarnings("EnumOrdinal") // The index never leaves the process.
  public void recordReads(int count, ReadStrategy strategy, long latencyNanos) {
    reads[strategy.ordinal()].recordLatencies(count, latencyNanos);
  }

  public Sample takeSample() {
    return new Sample(
        writes.takeSample(), Arrays.stream(reads).map(LatencyHistogram::takeSample).toList());
  }
}
