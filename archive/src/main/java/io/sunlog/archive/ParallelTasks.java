package io.sunlog.archive;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/**
 * Overlaps the round trips of a store's requests. It runs a task for each input, a bounded number
 * ahead of its one caller, who takes the results in order.
 */
final class ParallelTasks<T, R> implements AutoCloseable {
  private static final int MAX_TASK_COUNT = 8;

  @FunctionalInterface
  interface Task<T, R> {
    R runTask(T input) throws IOException;
  }

  @FunctionalInterface
  interface Action<T> {
    void runAction(T input) throws IOException;
  }

  private final ExecutorService threads =
      Executors.newCachedThreadPool(
          Thread.ofPlatform().name("sunlog-archive-io-", 0).daemon().factory());
  private final ArrayDeque<Future<R>> results = new ArrayDeque<>();
  private final Iterator<T> inputs;
  private final Task<T, R> task;

  ParallelTasks(Iterator<T> inputs, Task<T, R> task) {
    this.inputs = inputs;
    this.task = task;
  }

  static <T> void runAll(Iterator<T> inputs, Action<T> action) throws IOException {
    Task<T, T> task =
        input -> {
          action.runAction(input);
          return input;
        };
    try (ParallelTasks<T, T> tasks = new ParallelTasks<>(inputs, task)) {
      while (tasks.hasResult()) {
        tasks.takeResult();
      }
    }
  }

  boolean hasResult() {
    while (results.size() < MAX_TASK_COUNT && inputs.hasNext()) {
      T input = inputs.next();
      results.add(threads.submit(() -> task.runTask(input)));
    }
    return !results.isEmpty();
  }

  /** Returns the next result, or throws what its task threw. Requires {@link #hasResult}. */
  R takeResult() throws IOException {
    try {
      return results.remove().get();
    } catch (ExecutionException e) {
      if (e.getCause() instanceof IOException failure) {
        throw failure;
      }
      throw new IllegalStateException(e.getCause());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("a request to the archive was interrupted");
    }
  }

  /** Waits for the running tasks. */
  @Override
  public void close() {
    threads.close();
  }
}
