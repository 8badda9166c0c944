package io.sunlog.server.service;

import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;

/**
 * A task that runs once for all the times that its event loop has scheduled it since its last run.
 */
public final class CoalescedTask {
  private final Executor eventLoop;
  private final Runnable task;
  private boolean scheduled;

  public CoalescedTask(Executor eventLoop, Runnable action) {
    this.eventLoop = eventLoop;
    task =
        () -> {
          scheduled = false;
          action.run();
        };
  }

  public void scheduleTask() {
    if (!scheduled) {
      scheduled = true;
      try {
        eventLoop.execute(task);
      } catch (RejectedExecutionException stopped) {
        // The server is stopping and has closed the connection.
      }
    }
  }
}
