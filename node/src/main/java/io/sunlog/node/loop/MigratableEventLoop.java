package io.sunlog.node.loop;

/**
 * An event loop that the protocol thread runs during a {@link EventLoopMigration}. No method
 * blocks. Times are those of {@link System#nanoTime}.
 */
public interface MigratableEventLoop {
  /** Returns the time from which a thread that is awake anyway should call {@link #pollSockets}. */
  long getEarliestPollNanos();

  /** Returns the time by which {@link #pollSockets} must be called. */
  long getLatestPollNanos();

  /** Reads the sockets and runs the tasks. Returns false if the loop needs its own thread again. */
  boolean pollSockets();

  /** Any thread may call this. */
  boolean hasQueuedTasks();

  void runQueuedTasks();

  /** Returns whether a loan has begun and not ended. Any thread may call this. */
  boolean isLent();

  /**
   * Returns whether the protocol thread's present turn has exceeded {@link
   * EventLoopMigrator#MAX_TURN_NANOS}. The loop then leaves its sockets and tasks to its own
   * thread.
   */
  boolean isTurnOver();
}
