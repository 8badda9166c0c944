package io.sunlog.core.read;

import io.sunlog.core.execution.Applier;
import io.sunlog.core.execution.ApplierFixture;
import io.sunlog.core.execution.machine.BatchExecutor;
import io.sunlog.core.execution.machine.SelectedQueries;
import io.sunlog.core.model.log.BatchOrigin;
import io.sunlog.core.model.log.CommandBatchBuilder;
import io.sunlog.core.model.log.Payload;
import io.sunlog.core.model.request.Outcome;
import io.sunlog.core.model.request.QueryBatch;
import io.sunlog.core.model.request.ResultBatch;
import io.sunlog.core.model.request.ResultSink;
import io.sunlog.core.state.context.LoadMeter;
import io.sunlog.core.state.durable.ReplicatedLog;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;

/** The read path of a replica of {@link ScopedCounters}, from the end of a round to the sinks. */
final class ReadFixture {
  /** {@code minIndex} is the end of the log when the query was created. */
  record Answer(int scope, long minIndex, long index, long count) {}

  final ReplicatedLog log;
  final Applier applier;
  final ReadExecutor reads;
  final Queue<Answer> answers = new ConcurrentLinkedQueue<>();
  Consumer<Outcome.Refused> refusalHandler =
      refusal -> {
        throw new IllegalStateException(refusal.message());
      };

  ReadFixture(ScopedCounters stateMachine, BatchExecutor executor) {
    ApplierFixture fixture = ApplierFixture.createFixture(stateMachine, executor);
    log = fixture.log();
    applier = fixture.applier();
    reads = new ReadExecutor(log, applier, new LoadMeter(fixture.context()));
  }

  void appendCommands(long term, int... scopes) {
    CommandBatchBuilder builder = new CommandBatchBuilder();
    for (int scope : scopes) {
      builder.addCommand(new Payload.ScheduledCommand(ScopedCounters.encodeScope(scope)), scope);
    }
    log.appendBatch(term, builder.build(BatchOrigin.NONE), null);
  }

  List<SelectedQueries> createReads(Consumer<Runnable> queryRunner, int... scopes) {
    QueryBatch.Builder builder = new QueryBatch.Builder();
    for (int scope : scopes) {
      builder.addQuery(ScopedCounters.encodeScope(scope), scope);
    }
    long minIndex = log.getLastIndex();
    ResultSink sink =
        new ResultSink() {
          @Override
          public void acceptResults(ResultBatch results) {
            for (int offset = 0; offset < results.getCount(); offset++) {
              if (results.getOutcome(offset) instanceof Outcome.Refused refusal) {
                refusalHandler.accept(refusal);
                continue;
              }
              Outcome.Answered answer = (Outcome.Answered) results.getOutcome(offset);
              int scope = scopes[results.getPosition(offset)];
              long count = ScopedCounters.decodeCount(answer.result());
              answers.add(new Answer(scope, minIndex, answer.index(), count));
            }
          }

          @Override
          public boolean isFull() {
            return false;
          }

          @Override
          public Consumer<Runnable> getQueryRunner() {
            return queryRunner;
          }
        };
    return List.of(new SelectedQueries(builder.buildBatch(null, sink), null));
  }

  void flushReplica() {
    applier.pollBackgroundWork();
    applier.applyCommitted();
    reads.answerReadyReads();
    applier.executeQueuedWork();
  }
}
