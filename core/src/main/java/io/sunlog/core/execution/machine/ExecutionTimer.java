package io.sunlog.core.execution.machine;

import io.sunlog.core.model.support.Timeouts;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Measures the time and the progress of execution. No result may depend on it. */
public final class ExecutionTimer {
  /** Well below the silence after which followers suspect their leader. */
  private static final long SLICE_NANOS = 20 * Timeouts.MILLISECOND;

  private final @Nullable LongSupplier clock;
  private long commandCount;
  private volatile long publishedCommandCount;
  private volatile long queryNanos;
  private boolean sliced;
  private long startNanos;

  /** {@code clock} is that of {@link BatchExecutor#getClock}. */
  public ExecutionTimer(@Nullable LongSupplier clock) {
    this.clock = clock;
  }

  public boolean hasClock() {
    return clock != null;
  }

  /** Any thread may call it. */
  public long readNanos() {
    return clock == null ? 0 : clock.getAsLong();
  }

  /** Returns the number of executed commands and queries. Any thread may call it. */
  public long getCommandCount() {
    return publishedCommandCount;
  }

  /** Returns the time that the executing thread has spent on queries. Any thread may call it. */
  public long getQueryNanos() {
    return queryNanos;
  }

  /** Starts a run of the executing thread, which has a time limit only if it is {@code sliced}. */
  public void startRun(boolean sliced) {
    this.sliced = sliced;
    startNanos = readNanos();
  }

  boolean isSliceOver() {
    return sliced && readNanos() - startNanos >= SLICE_NANOS;
  }

  @SuppressWarnings("NonAtomicVolatileUpdate") // Only the executing thread writes it.
  void recordQuery(long durationNanos) {
    queryNanos += durationNanos;
    recordCommand();
  }

  void recordCommand() {
    publishedCommandCount = ++commandCount;
  }
}
