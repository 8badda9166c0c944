package io.sunlog.node.loop;

import io.sunlog.core.host.BatchExecutor;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Runs a busy replica's state machine beside the protocol thread. See journal/capacity.md. */
final class ExecutionThread implements BatchExecutor, AutoCloseable {
  private final ExecutorService executor =
      Executors.newSingleThreadExecutor(
          Thread.ofPlatform().name("sunlog-execution").daemon().factory());
  private final long minOperationsPerSecond;
  private final Runnable completionListener;

  ExecutionThread(long minOperationsPerSecond, Runnable completionListener) {
    this.minOperationsPerSecond = minOperationsPerSecond;
    this.completionListener = completionListener;
  }

  @Override
  public boolean acceptsBatches(long operationsPerSecond) {
    return operationsPerSecond >= minOperationsPerSecond;
  }

  @Override
  public RunningBatch startBatch(Runnable batch) {
    CompletableFuture<Void> completion = CompletableFuture.runAsync(batch, executor);
    var _ = completion.whenComplete((_, _) -> completionListener.run());
    return new SubmittedBatch(completion);
  }

  /** Waits for the running batch, and ends the thread. */
  @Override
  public void close() {
    executor.close();
  }

  private record SubmittedBatch(CompletableFuture<Void> completion) implements RunningBatch {
    @Override
    public boolean isDone() {
      return completion.isDone();
    }

    @Override
    public void awaitCompletion() {
      try {
        completion.join();
      } catch (CompletionException e) {
        if (e.getCause() instanceof Error error) {
          throw error;
        }
        throw e.getCause() instanceof RuntimeException cause ? cause : e;
      }
    }
  }
}
