package io.sunlog.core.read;

import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.execution.ApplierFixture;
import io.sunlog.core.execution.machine.BatchExecutor;
import io.sunlog.core.model.clock.ClockReading;
import io.sunlog.core.model.log.LogPosition;
import io.sunlog.core.model.log.Payload;
import io.sunlog.core.model.support.Timeouts;
import io.sunlog.core.read.ReadFixture.Answer;
import io.sunlog.core.tuning.ReadStrategy;
import java.util.ArrayDeque;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The protocol thread's share of commands and queries that take 10 ms each. */
class SlowExecutionTest {
  private static final long CALL_NANOS = 10 * Timeouts.MILLISECOND;

  /**
   * Starts each batch on the caller's thread, and leaves the rest to {@link #backgroundBatches}.
   */
  private final class SlicingExecutor implements BatchExecutor {
    @Override
    public LongSupplier getClock() {
      return () -> clockNanos;
    }

    @Override
    public RunningBatch startBatch(Batch batch) {
      if (backgroundBatches.isEmpty() && batch.runSlice()) {
        return RunningBatch.DONE;
      }
      backgroundBatches.addLast(batch);
      return new RunningBatch() {
        @Override
        public boolean isDone() {
          return !backgroundBatches.contains(batch);
        }

        @Override
        public void awaitCompletion() {
          runBackgroundBatches();
        }
      };
    }
  }

  private final class SlowCounters extends ScopedCounters {
    @Override
    public byte[] apply(long index, long logTimeMillis, byte[] command) {
      clockNanos += CALL_NANOS;
      return super.apply(index, logTimeMillis, command);
    }

    @Override
    public byte[] executeQuery(byte[] query) {
      clockNanos += CALL_NANOS;
      return super.executeQuery(query);
    }
  }

  private final ArrayDeque<BatchExecutor.Batch> backgroundBatches = new ArrayDeque<>();
  private long clockNanos;

  @Test
  void longEntryContinuesInTheBackgroundWithEachCommandRunOnce() {
    ReadFixture fixture = new ReadFixture(new SlowCounters(), new SlicingExecutor());
    fixture.appendCommands(1, repeatScope(1, 1000));
    fixture.log.commitThrough(1000);
    fixture.reads.executeAtPosition(
        fixture.createReads(Runnable::run, 1), new LogPosition(1, 1000), ReadStrategy.LEADER);
    fixture.flushReplica();
    assertThat(clockNanos).isLessThan(Timeouts.HEARTBEAT_INTERVAL_NANOS);
    assertThat(fixture.answers).isEmpty();

    runBackgroundBatches();
    assertThat(fixture.answers).containsExactly(new Answer(1, 1000, 1000, 1000));
  }

  @Test
  void protocolThreadWaitsOnlyForABatchThatCompletesNoCommand() {
    ApplierFixture fixture =
        ApplierFixture.createFixture(new SlowCounters(), new SlicingExecutor());
    for (int count = 0; count < 1000; count++) {
      fixture.log().appendNew(1, new Payload.ScheduledCommand(ScopedCounters.encodeScope(1)));
    }
    fixture.log().commitThrough(1000);
    fixture.applier().applyCommitted();
    for (int count = 0; count < 100; count++) {
      assertThat(fixture.applier().getAppliedIndex()).isZero();
      backgroundBatches.getFirst().runSlice();
      pollAfter(fixture, 0);
    }
    pollAfter(fixture, Timeouts.CONTACT_TIMEOUT_NANOS);
    assertThat(fixture.applier().getAppliedIndex()).isEqualTo(1000);
  }

  @Test
  void queuedConflictTestsShareOneTimeout() {
    ReadFixture fixture = new ReadFixture(new SlowCounters(), new SlicingExecutor());
    fixture.appendCommands(1, 1);
    for (int count = 0; count < 20; count++) {
      fixture.reads.executeAfterConflicts(
          fixture.createReads(Runnable::run, repeatScope(2, 50)), fixture.log.getLastPosition());
      if (count >= 10) {
        fixture.flushReplica();
      }
    }
    assertThat(clockNanos).isBetween(CALL_NANOS, Timeouts.HEARTBEAT_INTERVAL_NANOS);

    fixture.log.commitThrough(1);
    flushUntilIdle(fixture);
    assertThat(fixture.answers).hasSize(1000);
  }

  @Test
  void conflictTestLeavesItsRemainingQueriesAfterTheTimeout() {
    ReadFixture fixture = new ReadFixture(new SlowCounters(), new SlicingExecutor());
    fixture.appendCommands(1, 1);
    fixture.reads.executeAfterConflicts(
        fixture.createReads(Runnable::run, repeatScope(2, 50)), fixture.log.getLastPosition());

    fixture.flushReplica();
    runBackgroundBatches();

    assertThat(fixture.answers).hasSize(10);
    fixture.log.commitThrough(1);
    flushUntilIdle(fixture);
    assertThat(fixture.answers).hasSize(50);
  }

  private void flushUntilIdle(ReadFixture fixture) {
    fixture.flushReplica();
    while (!backgroundBatches.isEmpty()) {
      runBackgroundBatches();
      fixture.flushReplica();
    }
  }

  private void runBackgroundBatches() {
    while (!backgroundBatches.isEmpty()) {
      backgroundBatches.removeFirst().runBatch(true);
    }
  }

  private void pollAfter(ApplierFixture fixture, long delayNanos) {
    clockNanos += delayNanos;
    fixture.context().advanceClocks(new ClockReading(clockNanos, clockNanos));
    fixture.applier().pollBackgroundWork();
  }

  private static int[] repeatScope(int scope, int count) {
    return IntStream.generate(() -> scope).limit(count).toArray();
  }
}
