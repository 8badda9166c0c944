package io.sunlog.core.host;

/**
 * The host's second thread, on which a busy replica runs its state machine. A replica has at most
 * one batch there at a time.
 */
public interface BatchExecutor {
  /** For a host without a second thread. */
  BatchExecutor NONE =
      new BatchExecutor() {
        @Override
        public boolean acceptsBatches(long operationsPerSecond) {
          return false;
        }

        @Override
        public RunningBatch startBatch(Runnable batch) {
          throw new IllegalStateException("this host accepts no batches");
        }
      };

  /** A batch that has been started. */
  interface RunningBatch {
    boolean isDone();

    /** Blocks until the batch has run, makes its writes visible, and throws what it threw. */
    void awaitCompletion();
  }

  /**
   * Returns whether a replica that executes this many commands and queries should hand them over.
   */
  boolean acceptsBatches(long operationsPerSecond);

  /** Starts {@code batch}. The host flushes the replica when it is done. */
  RunningBatch startBatch(Runnable batch);
}
