package io.sunlog.simulator.cluster;

import io.sunlog.core.execution.machine.BatchExecutor;
import java.util.ArrayDeque;
import java.util.function.BiConsumer;
import java.util.random.RandomGenerator;

/**
 * The execution thread. It is used in random periods, whatever the load. A batch runs after a
 * random time, and is reported as done after another.
 */
final class SimulatedBatchExecutor implements BatchExecutor {
  private static final double USE_PROBABILITY = 0.8;
  private static final int MEAN_BATCHES_PER_PERIOD = 20;

  private final class DelayedBatch implements RunningBatch {
    private final Batch batch;
    private boolean executed;
    private boolean done;

    DelayedBatch(Batch batch) {
      this.batch = batch;
    }

    @Override
    public boolean isDone() {
      return done;
    }

    @Override
    public void awaitCompletion() {
      executeInOrder();
      done = true;
    }

    void executeInOrder() {
      while (!executed) {
        DelayedBatch oldest = queuedBatches.removeFirst();
        oldest.executed = true;
        oldest.batch.runBatch(true);
      }
    }
  }

  private final RandomGenerator random;
  private final long maxBatchNanos;
  private final BiConsumer<Long, Runnable> scheduler;
  private final Runnable completionListener;
  private final ArrayDeque<DelayedBatch> queuedBatches = new ArrayDeque<>();
  private boolean inBackground = true;

  SimulatedBatchExecutor(
      RandomGenerator random,
      long maxBatchNanos,
      BiConsumer<Long, Runnable> scheduler,
      Runnable completionListener) {
    this.random = random;
    this.maxBatchNanos = maxBatchNanos;
    this.scheduler = scheduler;
    this.completionListener = completionListener;
  }

  @Override
  public RunningBatch startBatch(Batch batch) {
    if (random.nextInt(MEAN_BATCHES_PER_PERIOD) == 0) {
      inBackground = random.nextDouble() < USE_PROBABILITY;
    }
    if (!inBackground && queuedBatches.isEmpty()) {
      return NONE.startBatch(batch);
    }
    DelayedBatch delayed = new DelayedBatch(batch);
    queuedBatches.addLast(delayed);
    long durationNanos = random.nextLong(maxBatchNanos);
    scheduler.accept(random.nextLong(durationNanos + 1), delayed::executeInOrder);
    scheduler.accept(
        durationNanos,
        () -> {
          delayed.awaitCompletion();
          completionListener.run();
        });
    return delayed;
  }
}
