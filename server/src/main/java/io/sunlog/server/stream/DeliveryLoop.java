package io.sunlog.server.stream;

import io.netty.util.concurrent.EventExecutor;
import java.util.ArrayDeque;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;

/**
 * Writes the streams of one event loop in slices of a few hundred microseconds. The loop polls its
 * sockets between them, so a request never waits for a whole fan-out. See journal/seat-stream.md.
 */
final class DeliveryLoop {
  /** Work is measured in bytes. A write to a socket costs as much as copying this many. */
  private static final int WRITE_OVERHEAD_BYTES = 8 << 10;

  private static final int STEP_OVERHEAD_BYTES = 256;
  private static final int SLICE_BYTES = 192 << 10;

  /** A step runs up to this early, so that one wake-up of the loop serves several. */
  private static final long MAX_ADVANCE_NANOS = 2_000_000;

  private final EventExecutor eventLoop;
  private final Executor afterPollExecutor;
  private final ArrayDeque<Task> tasks = new ArrayDeque<>();
  private boolean scheduled;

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

  DeliveryLoop(EventExecutor eventLoop, Executor afterPollExecutor) {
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
      scheduled = true;
      executeAction(this::runSlice);
    }
  }

  private void runSlice() {
    for (int workBytes = 0; workBytes < SLICE_BYTES && !tasks.isEmpty(); ) {
      Task task = tasks.removeFirst();
      task.queued = false;
      int sentBytes = task.runStep();
      workBytes += sentBytes == 0 ? STEP_OVERHEAD_BYTES : WRITE_OVERHEAD_BYTES + sentBytes;
      if (task.hasSteps()) {
        queueTask(task);
      }
    }
    scheduled = !tasks.isEmpty();
    if (scheduled) {
      afterPollExecutor.execute(this::runSlice);
    }
  }
}
