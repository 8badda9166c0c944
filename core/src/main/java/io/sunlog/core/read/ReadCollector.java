package io.sunlog.core.read;

import io.sunlog.core.apply.Applier;
import io.sunlog.core.clock.CallerTime;
import io.sunlog.core.request.Outcome;
import io.sunlog.core.request.PendingRead;
import io.sunlog.core.request.QueryBatch;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Collects consecutive single reads that have the same caller time into batches. */
final class ReadCollector {
  private static final int MAX_QUERY_COUNT = 1024;

  private record CollectedBatch(QueryBatch batch, List<PendingRead> reads) {}

  private final ArrayDeque<CollectedBatch> batches = new ArrayDeque<>();
  private final Applier applier;
  private final Consumer<QueryBatch> output;
  private QueryBatch.Builder builder = new QueryBatch.Builder();
  private List<PendingRead> reads = new ArrayList<>();
  private @Nullable CallerTime callerTime;

  ReadCollector(Applier applier, Consumer<QueryBatch> output) {
    this.applier = applier;
    this.output = output;
  }

  void addRead(PendingRead read) {
    if (reads.size() == MAX_QUERY_COUNT || !Objects.equals(callerTime, read.getCallerTime())) {
      flushBatch();
      callerTime = read.getCallerTime();
    }
    byte[] query = read.getQuery();
    if (query == null) {
      builder.addBarrier();
    } else {
      builder.addQuery(query, applier.getQueryScope(query));
    }
    reads.add(read);
  }

  void dropCompletedBatches() {
    while (!batches.isEmpty()
        && (batches.getFirst().batch().getResults().isCompleted()
            || batches.getFirst().reads().stream().allMatch(PendingRead::isCompleted))) {
      batches
          .removeFirst()
          .batch()
          .getResults()
          .completeRemaining(new Outcome.Unknown(Outcome.Reason.TIMEOUT));
    }
  }

  void flushBatch() {
    if (reads.isEmpty()) {
      return;
    }
    List<PendingRead> batchReads = reads;
    QueryBatch batch =
        builder.buildBatch(
            callerTime,
            applier.createProtocolSink(
                results -> {
                  for (int offset = 0; offset < results.getCount(); offset++) {
                    batchReads
                        .get(results.getPosition(offset))
                        .complete(results.getOutcome(offset));
                  }
                }));
    batches.addLast(new CollectedBatch(batch, reads));
    output.accept(batch);
    builder = new QueryBatch.Builder();
    reads = new ArrayList<>();
  }
}
