package io.sunlog.core.read;

import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.execution.machine.BatchExecutor;
import io.sunlog.core.execution.machine.SelectedQueries;
import io.sunlog.core.model.request.Outcome;
import io.sunlog.core.model.request.QueryBatch;
import io.sunlog.core.model.request.ResultBatch;
import io.sunlog.core.tuning.ReadStrategy;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Tests the sink through which a holder answers the regional reads of its neighbors. */
class ProtocolSinkTest {
  private static final byte[] RESULT = new byte[1 << 20];

  private final List<ResultBatch> deliveries = new ArrayList<>();
  private final ReadFixture fixture =
      new ReadFixture(
          new ScopedCounters() {
            @Override
            public byte[] executeQuery(byte[] query) {
              return RESULT;
            }
          },
          BatchExecutor.NONE);

  @Test
  void answersOfAllBatchesInOneFlushAreBoundedAndRefusalsAreDropped() {
    for (int flush = 0; flush < 2; flush++) {
      deliveries.clear();
      for (int batch = 0; batch < 80; batch++) {
        queueReads(100);
      }

      fixture.flushReplica();
      fixture.flushReplica();

      assertThat(deliveries.stream().mapToLong(ResultBatch::countAnswerBytes).sum())
          .isBetween(1L << 20, 8L << 20);
      assertThat(deliveries).allMatch(results -> results.getOutcome(0) instanceof Outcome.Answered);
    }
  }

  /** All 32 answers would fit in the heap, so a missing bound fails the assertion. */
  @Test
  void batchesOfOneReadShareTheBound() {
    for (int batch = 0; batch < 32; batch++) {
      queueReads(1);
    }

    fixture.flushReplica();
    fixture.flushReplica();

    assertThat(deliveries.stream().mapToLong(ResultBatch::countAnswerBytes).sum())
        .isBetween(1L << 20, 8L << 20);
  }

  private void queueReads(int readCount) {
    QueryBatch.Builder builder = new QueryBatch.Builder();
    for (int count = 0; count < readCount; count++) {
      builder.addQuery(ScopedCounters.encodeScope(1), 1);
    }
    QueryBatch batch =
        builder.buildBatch(null, fixture.applier.createProtocolSink(deliveries::add));
    fixture
        .applier
        .getQueries()
        .queueReads(new SelectedQueries(batch, null), ReadStrategy.REGIONAL);
  }
}
