package io.sunlog.core.execution;

import static io.sunlog.core.model.support.Invariants.checkInvariant;

import io.sunlog.core.execution.machine.BatchExecutor;
import io.sunlog.core.execution.machine.CallbackQueue;
import io.sunlog.core.execution.machine.ExecutionTimer;
import io.sunlog.core.model.support.Timeouts;
import io.sunlog.core.state.context.ReplicaContext;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/**
 * The ordered queue of all uses of the state machine and the sessions. The protocol thread adds
 * tasks, and the host's {@link BatchExecutor} runs them.
 */
final class ExecutionQueue {
  /** One use of the state. */
  @FunctionalInterface
  interface Task {
    /** {@code inBackground} tells whether the host considers the replica busy. */
    void runTask(boolean inBackground);

    /** Returns whether a slice's end or a suspension has interrupted it, so that it runs again. */
    default boolean isInterrupted() {
      return false;
    }
  }

  private final class TaskBatch implements BatchExecutor.Batch {
    private final List<Task> tasks;
    private final boolean resumes;
    private boolean started;

    TaskBatch(List<Task> tasks, boolean resumes) {
      this.tasks = tasks;
      this.resumes = resumes;
    }

    @Override
    public void runBatch(boolean inBackground) {
      timer.startRun(false);
      runTasks(inBackground);
    }

    @Override
    public boolean runSlice() {
      timer.startRun(true);
      runTasks(false);
      return suspended || unfinishedTasks.isEmpty();
    }

    private void runTasks(boolean inBackground) {
      checkNoBatchFailed();
      batchUnfinished = true;
      if (!started) {
        started = true;
        suspended &= !resumes;
        unfinishedTasks.addAll(tasks);
      }
      while (!suspended && !unfinishedTasks.isEmpty()) {
        Task task = unfinishedTasks.getFirst();
        task.runTask(inBackground);
        if (task.isInterrupted()) {
          break;
        }
        unfinishedTasks.removeFirst();
      }
      batchUnfinished = false;
    }
  }

  private record StartedBatch(BatchExecutor.RunningBatch running, long startNanos) {}

  private final ReplicaContext context;
  private final BatchExecutor executor;
  private final CallbackQueue callbacks;
  private final ExecutionTimer timer;
  private final ArrayDeque<StartedBatch> startedBatches = new ArrayDeque<>();
  private final ReplicaContext.Stopwatch sinceProgress;
  private List<Task> newTasks = new ArrayList<>();
  private long observedCommandCount;

  /** The protocol thread's view of {@link #suspended}. */
  private boolean awaitingResumption;

  // These fields belong to the thread that runs the tasks.
  private final ArrayDeque<Task> unfinishedTasks = new ArrayDeque<>();
  private boolean suspended;

  /** Stays true if a task throws. */
  private boolean batchUnfinished;

  ExecutionQueue(
      ReplicaContext context,
      BatchExecutor executor,
      CallbackQueue callbacks,
      ExecutionTimer timer) {
    this.context = context;
    this.timer = timer;
    this.executor = executor;
    this.callbacks = callbacks;
    sinceProgress = context.createStopwatch();
  }

  ExecutionTimer getTimer() {
    return timer;
  }

  void addTask(Task task) {
    newTasks.add(task);
  }

  /** Passes the new tasks to the host, and runs the callbacks of those that are done. */
  void startTasks() {
    if (!newTasks.isEmpty()) {
      startBatch(false);
    }
  }

  /** Lets no task run after the present run of the calling one, until {@link #resumeTasks}. */
  void suspendTasks() {
    suspended = true;
    callbacks.addCallback(() -> awaitingResumption = true);
  }

  boolean isSuspended() {
    return awaitingResumption;
  }

  /** As {@link #startTasks}, and ends the suspension. */
  void resumeTasks() {
    awaitingResumption = false;
    startBatch(true);
  }

  private void startBatch(boolean resumes) {
    List<Task> tasks = newTasks;
    newTasks = new ArrayList<>();
    if (startedBatches.isEmpty()) {
      sinceProgress.restart();
    }
    startedBatches.addLast(
        new StartedBatch(
            executor.startBatch(new TaskBatch(tasks, resumes)), context.getNowNanos()));
    pollTasks();
  }

  /**
   * Runs the callbacks of the tasks that are done. It waits for a batch that completes no command,
   * so that a state machine that hangs stops the heartbeats, and the replica's roles fail over.
   */
  void pollTasks() {
    while (!startedBatches.isEmpty()) {
      BatchExecutor.RunningBatch oldest = startedBatches.getFirst().running();
      if (oldest.isDone()) {
        awaitOldestBatch();
      } else if (observeProgress() || !sinceProgress.hasElapsed(Timeouts.CONTACT_TIMEOUT_NANOS)) {
        break;
      } else {
        oldest.awaitProgress(this::observeProgress);
      }
    }
    callbacks.runCallbacks();
  }

  /**
   * Waits until the started tasks are done or suspended, after which the caller may use the state.
   * It runs no callback.
   */
  void awaitStartedTasks() {
    while (!startedBatches.isEmpty()) {
      awaitOldestBatch();
    }
    checkNoBatchFailed();
  }

  /** Returns the time for which the oldest unfinished batch has been with the host, or 0. */
  long getDelayNanos() {
    return startedBatches.isEmpty()
        ? 0
        : context.getNowNanos() - startedBatches.getFirst().startNanos();
  }

  private void awaitOldestBatch() {
    startedBatches.removeFirst().running().awaitCompletion();
    sinceProgress.restart();
  }

  private boolean observeProgress() {
    long commandCount = timer.getCommandCount();
    if (commandCount == observedCommandCount) {
      return false;
    }
    observedCommandCount = commandCount;
    sinceProgress.restart();
    return true;
  }

  private void checkNoBatchFailed() {
    checkInvariant(!batchUnfinished, "the state machine holds a part of a failed batch");
  }
}
