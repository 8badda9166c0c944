package io.sunlog.core.execution.machine;

import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs the work that uses a replica's state machine, on the thread of the host's choice. Batches
 * run one at a time and in order, and each sees the effects of the earlier ones.
 */
@FunctionalInterface
public interface BatchExecutor {
  /** Runs every batch on the protocol thread. */
  BatchExecutor NONE =
      batch -> {
        batch.runBatch(false);
        return RunningBatch.DONE;
      };

  /** Work for the state machine. */
  @FunctionalInterface
  interface Batch {
    /** {@code inBackground} is false if this call runs within {@link #startBatch}. */
    void runBatch(boolean inBackground);

    /**
     * Runs within {@link #startBatch} for a short time, and returns whether the batch is done.
     * Otherwise the next call of either method continues it.
     */
    default boolean runSlice() {
      runBatch(false);
      return true;
    }
  }

  /** A batch that has been started. */
  interface RunningBatch {
    /** A batch that ran on the protocol thread. */
    RunningBatch DONE =
        new RunningBatch() {
          @Override
          public boolean isDone() {
            return true;
          }

          @Override
          public void awaitCompletion() {}
        };

    boolean isDone();

    /** Blocks until the batch has run, makes its writes visible, and throws what it threw. */
    void awaitCompletion();

    /** Blocks until {@code hasProgress} holds, or at most until the batch has run. */
    default void awaitProgress(BooleanSupplier hasProgress) {
      awaitCompletion();
    }
  }

  /** Runs {@code batch} now, or in the background and then flushes the replica. */
  RunningBatch startBatch(Batch batch);

  /** Returns a thread-safe clock in nanoseconds, or null if no time passes during a batch. */
  default @Nullable LongSupplier getClock() {
    return null;
  }
}
