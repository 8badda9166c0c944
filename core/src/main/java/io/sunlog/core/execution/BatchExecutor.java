package io.sunlog.core.execution;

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
  }

  /** Runs {@code batch} now, or in the background and then flushes the replica. */
  RunningBatch startBatch(Batch batch);
}
