package io.sunlog.server.stream;

import io.netty.util.concurrent.EventExecutor;
import java.util.ArrayDeque;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * Writes the streams of one event loop in slices of a few hundred microseconds. The loop polls its
 * sockets between them, so a request never waits for a whole fan-out. See journal/seat-stream.md.
 *
 * <p>Beside a load of requests, the slices take only a share of the loop's time. A stream that
 * waits for its turn loses nothing, but a request would lose its outcome. See
 * journal/hang-378-watchers-delay-the-sale.md.
 */
final class DeliveryLoop {
  /** Work is measured in bytes. A write to a socket costs as much as copying this many. */
  private static final int WRITE_OVERHEAD_BYTES = 8 << 10;

  private static final int STEP_OVERHEAD_BYTES = 256;
  private static final int SLICE_BYTES = 192 << 10;

  /** A step runs up to this early, so that one wake-up of the loop serves several. */
  private static final long MAX_ADVANCE_NANOS = 2_000_000;

  /** Elapsed time counts, so the streams also yield when other threads take the loop's core. */
  private static final int TIME_SHARE_DIVISOR = 4;

  /** Bounds the wait after a slice during which the process was paused. */
  private static final long MAX_CHARGE_NANOS = 100_000_000;

  private final EventExecutor eventLoop;
  private final Executor afterPollExecutor;
  private final ArrayDeque<Task> tasks = new ArrayDeque<>();
  private final BooleanSupplier requestLoad;
  private boolean scheduled;

  /** From this time on, the earlier slices are within their share. */
  private long nextSliceNanos;

  /** Tasks take turns, so a small event's watchers do not wait for those of a large one. */
  abstract static class Task {
    private boolean queued;

    /** Serves at most one follower, and returns the number of bytes sent. */
    abstract int runStep();

    abstract boolean hasSteps();

    /** Returns the time until the next step is due, which may be negative. */
    long getDelayNanos() {
      return 0;
    }
  }

  DeliveryLoop(EventExecutor eventLoop, Executor afterPollExecutor, BooleanSupplier requestLoad) {
    this.requestLoad = requestLoad;
    nextSliceNanos = eventLoop.ticker().nanoTime();
    this.eventLoop = eventLoop;
    this.afterPollExecutor = afterPollExecutor;
  }

  /** Runs {@code action} on the event loop. Any thread may call it. */
  void executeAction(Runnable action) {
    try {
      eventLoop.execute(action);
    } catch (RejectedExecutionException stopped) {
      // The server is stopping and has closed the connections.
    }
  }

  long getTimeNanos() {
    return eventLoop.ticker().nanoTime();
  }

  /** Runs the next step of {@code task} when it is due. */
  void queueTask(Task task) {
    if (task.queued) {
      return;
    }
    task.queued = true;
    long delayNanos = task.getDelayNanos();
    if (delayNanos <= MAX_ADVANCE_NANOS) {
      addDueTask(task);
    } else if (!eventLoop.isShuttingDown()) {
      var _ = eventLoop.schedule(() -> addDueTask(task), delayNanos, TimeUnit.NANOSECONDS);
    }
  }

  private void addDueTask(Task task) {
    tasks.addLast(task);
    if (!scheduled) {
      scheduleSlice(this::executeAction);
    }
  }

  private void scheduleSlice(Executor executorIfDue) {
    scheduled = true;
    long delayNanos = nextSliceNanos - getTimeNanos();
    if (delayNanos <= MAX_ADVANCE_NANOS) {
      executorIfDue.execute(this::runSlice);
    } else if (!eventLoop.isShuttingDown()) {
      var _ = eventLoop.schedule(this::runSlice, delayNanos, TimeUnit.NANOSECONDS);
    }
  }

  private void runSlice() {
    long startNanos = getTimeNanos();
    for (int workBytes = 0; workBytes < SLICE_BYTES && !tasks.isEmpty(); ) {
      Task task = tasks.removeFirst();
      task.queued = false;
      int sentBytes = task.runStep();
      workBytes += sentBytes == 0 ? STEP_OVERHEAD_BYTES : WRITE_OVERHEAD_BYTES + sentBytes;
      if (task.hasSteps()) {
        queueTask(task);
      }
    }
    if (requestLoad.getAsBoolean()) {
      nextSliceNanos =
          startNanos
              + Math.max(0, nextSliceNanos - startNanos)
              + Math.min(TIME_SHARE_DIVISOR * (getTimeNanos() - startNanos), MAX_CHARGE_NANOS);
    }
    scheduled = false;
    if (!tasks.isEmpty()) {
      scheduleSlice(afterPollExecutor);
    }
  }
}
