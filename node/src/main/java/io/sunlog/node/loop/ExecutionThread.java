package io.sunlog.node.loop;

import io.sunlog.core.execution.machine.BatchExecutor;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/** Runs a busy replica's state machine beside the protocol thread, and any other's on it. */
final class ExecutionThread implements BatchExecutor, AutoCloseable {
  private static final long INTERVAL_NANOS = Duration.ofMillis(100).toNanos();
  private static final long PROGRESS_POLL_NANOS = Duration.ofMillis(1).toNanos();

  private final ThreadMXBean threads = ManagementFactory.getThreadMXBean();
  private final ExecutorService executor =
      Executors.newSingleThreadExecutor(
          Thread.ofPlatform().name("sunlog-execution").daemon().factory());
  private final ExecutionPlacement placement;
  private final Runnable completionListener;
  private final LongSupplier borrowedNanos;
  private final AtomicLong backgroundNanos = new AtomicLong();
  private RunningBatch lastBatch = RunningBatch.DONE;
  private long inlineNanos;
  private long intervalStartNanos = System.nanoTime();
  private long intervalStartCpuNanos;

  /** {@code borrowedNanos} is the time that the protocol thread has spent on client loops. */
  ExecutionThread(
      int busyExecutionPercent, Runnable completionListener, LongSupplier borrowedNanos) {
    this.borrowedNanos = borrowedNanos;
    placement = new ExecutionPlacement(busyExecutionPercent);
    this.completionListener = completionListener;
  }

  @Override
  public RunningBatch startBatch(Batch batch) {
    long startNanos = System.nanoTime();
    if (startNanos - intervalStartNanos >= INTERVAL_NANOS) {
      finishInterval(startNanos);
    }
    if (!placement.isInBackground() && lastBatch.isDone()) {
      lastBatch.awaitCompletion();
      boolean done = batch.runSlice();
      inlineNanos += System.nanoTime() - startNanos;
      if (done) {
        return RunningBatch.DONE;
      }
    }
    CompletableFuture<Void> completion =
        CompletableFuture.runAsync(() -> runInBackground(batch), executor);
    var _ = completion.whenComplete((_, _) -> completionListener.run());
    lastBatch = new SubmittedBatch(completion);
    return lastBatch;
  }

  @Override
  public LongSupplier getClock() {
    return System::nanoTime;
  }

  /** See {@link ExecutionPlacement#recordSaturation}. */
  void recordSaturation() {
    placement.recordSaturation();
  }

  boolean isInBackground() {
    return placement.isInBackground();
  }

  /** Waits for the queued batches, and ends the thread. */
  @Override
  public void close() {
    executor.close();
  }

  private void runInBackground(Batch batch) {
    long startNanos = System.nanoTime();
    batch.runBatch(true);
    backgroundNanos.addAndGet(System.nanoTime() - startNanos);
  }

  private void finishInterval(long nowNanos) {
    long cpuNanos = threads.getCurrentThreadCpuTime() - borrowedNanos.getAsLong();
    long batchNanos = backgroundNanos.getAndSet(0);
    placement.recordInterval(
        nowNanos - intervalStartNanos,
        inlineNanos + batchNanos,
        cpuNanos - intervalStartCpuNanos + batchNanos);
    inlineNanos = 0;
    intervalStartNanos = nowNanos;
    intervalStartCpuNanos = cpuNanos;
  }

  private record SubmittedBatch(CompletableFuture<Void> completion) implements RunningBatch {
    @Override
    public boolean isDone() {
      return completion.isDone();
    }

    @Override
    public void awaitProgress(BooleanSupplier hasProgress) {
      while (!isDone() && !hasProgress.getAsBoolean()) {
        LockSupport.parkNanos(PROGRESS_POLL_NANOS);
      }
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
