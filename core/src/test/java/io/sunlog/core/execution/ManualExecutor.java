package io.sunlog.core.execution;

import io.sunlog.core.execution.machine.BatchExecutor;
import java.util.ArrayDeque;

/** Runs batches in the background mode, and only when told to or when a replica waits for them. */
public final class ManualExecutor implements BatchExecutor {
  private final ArrayDeque<Batch> batches = new ArrayDeque<>();

  public void runBatches() {
    while (!batches.isEmpty()) {
      batches.removeFirst().runBatch(true);
    }
  }

  @Override
  public RunningBatch startBatch(Batch batch) {
    batches.addLast(batch);
    return new RunningBatch() {
      @Override
      public boolean isDone() {
        return !batches.contains(batch);
      }

      @Override
      public void awaitCompletion() {
        if (!isDone()) {
          runBatches();
        }
      }
    };
  }
}
