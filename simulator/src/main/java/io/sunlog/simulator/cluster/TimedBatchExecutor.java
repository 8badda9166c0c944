package io.sunlog.simulator.cluster;

import io.sunlog.core.execution.machine.BatchExecutor;
import java.util.ArrayDeque;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;

/** An execution thread on which each slice of a batch takes the time of its commands. */
final class TimedBatchExecutor implements BatchExecutor {
  private final class TimedBatch implements RunningBatch {
    private final Batch batch;
    private boolean executed;
    private boolean done;

    TimedBatch(Batch batch) {
      this.batch = batch;
    }

    @Override
    public boolean isDone() {
      return done;
    }

    @Override
    public void awaitCompletion() {
      while (!executed) {
        runSlice();
      }
      done = true;
    }
  }

  private final ExecutionClock clock;
  private final BiConsumer<Long, Runnable> scheduler;
  private final Runnable completionListener;
  private final ArrayDeque<TimedBatch> queuedBatches = new ArrayDeque<>();
  private boolean busy;

  TimedBatchExecutor(
      ExecutionClock clock, BiConsumer<Long, Runnable> scheduler, Runnable completionListener) {
    this.clock = clock;
    this.scheduler = scheduler;
    this.completionListener = completionListener;
  }

  @Override
  public LongSupplier getClock() {
    return clock::getNanos;
  }

  @Override
  public RunningBatch startBatch(Batch batch) {
    TimedBatch timed = new TimedBatch(batch);
    queuedBatches.addLast(timed);
    if (!busy) {
      busy = true;
      scheduler.accept(0L, this::continueWork);
    }
    return timed;
  }

  private void continueWork() {
    busy = !queuedBatches.isEmpty();
    if (!busy) {
      return;
    }
    TimedBatch oldest = queuedBatches.getFirst();
    long startNanos = clock.getNanos();
    runSlice();
    scheduler.accept(
        clock.getNanos() - startNanos,
        () -> {
          if (oldest.executed) {
            oldest.done = true;
            completionListener.run();
          }
          continueWork();
        });
  }

  private void runSlice() {
    if (queuedBatches.getFirst().batch.runSlice()) {
      queuedBatches.removeFirst().executed = true;
    }
  }
}
