package io.sunlog.simulator.cluster;

import java.util.PriorityQueue;

/** Simulated time, and the actions that are due. Actions at one instant run in insertion order. */
final class Scheduler {
  private record Task(long dueNanos, long sequence, Runnable action) implements Comparable<Task> {
    @Override
    public int compareTo(Task other) {
      return dueNanos != other.dueNanos
          ? Long.compare(dueNanos, other.dueNanos)
          : Long.compare(sequence, other.sequence);
    }
  }

  private final PriorityQueue<Task> tasks = new PriorityQueue<>();
  private long nowNanos;
  private long taskCount;

  long getNowNanos() {
    return nowNanos;
  }

  void scheduleAction(long delayNanos, Runnable action) {
    tasks.add(new Task(nowNanos + delayNanos, taskCount++, action));
  }

  /**
   * Runs the next action, or advances to {@code deadlineNanos} and returns false if none is due.
   */
  boolean runNextAction(long deadlineNanos) {
    Task task = tasks.peek();
    if (task == null || task.dueNanos() > deadlineNanos) {
      nowNanos = Math.max(nowNanos, deadlineNanos);
      return false;
    }
    tasks.remove();
    nowNanos = task.dueNanos();
    task.action().run();
    return true;
  }
}
