package io.sunlog.simulator.cluster;

import io.sunlog.core.host.BatchExecutor;
import java.util.function.BiConsumer;
import java.util.random.RandomGenerator;

/**
 * The execution thread. It is used at random whatever the rate, and a batch takes a random time.
 */
record SimulatedBatchExecutor(
    RandomGenerator random,
    long maxBatchNanos,
    BiConsumer<Long, Runnable> scheduler,
    Runnable completionListener)
    implements BatchExecutor {
  private static final double USE_PROBABILITY = 0.8;

  @Override
  public boolean acceptsBatches(long operationsPerSecond) {
    return random.nextDouble() < USE_PROBABILITY;
  }

  @Override
  public RunningBatch startBatch(Runnable batch) {
    // It runs at once, so that a use of the state before the completion gives a wrong answer.
    batch.run();
    DelayedBatch delayed = new DelayedBatch();
    scheduler.accept(
        random.nextLong(maxBatchNanos),
        () -> {
          delayed.done = true;
          completionListener.run();
        });
    return delayed;
  }

  private static final class DelayedBatch implements RunningBatch {
    private boolean done;

    @Override
    public boolean isDone() {
      return done;
    }

    @Override
    public void awaitCompletion() {
      done = true;
    }
  }
}
