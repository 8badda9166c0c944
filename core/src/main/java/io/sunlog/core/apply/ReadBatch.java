package io.sunlog.core.apply;

import io.sunlog.core.request.Outcome;
import io.sunlog.core.request.PendingRead;
import io.sunlog.core.tuning.ReadStrategy;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads that one applied state may answer. */
final class ReadBatch {
  private final List<PendingRead> reads;
  private final List<byte @Nullable []> queries;
  private final List<ReadStrategy> strategies;

  ReadBatch(int expectedCount) {
    reads = new ArrayList<>(expectedCount);
    queries = new ArrayList<>(expectedCount);
    strategies = new ArrayList<>(expectedCount);
  }

  void addRead(PendingRead read, ReadStrategy strategy) {
    reads.add(read);
    queries.add(read.getQuery());
    strategies.add(strategy);
  }

  List<byte @Nullable []> getQueries() {
    return queries;
  }

  /** Answers the reads from {@code batch}, which executed their queries at {@code index}. */
  void completeReads(ExecutionBatch batch, long index, long logTimeMillis) {
    for (int offset = 0; offset < reads.size(); offset++) {
      reads
          .get(offset)
          .complete(
              new Outcome.Answered(
                  index, strategies.get(offset), logTimeMillis, batch.getQueryResult(offset)));
    }
  }
}
