package io.sunlog.core.execution;

import io.sunlog.core.execution.machine.CallbackQueue;
import io.sunlog.core.execution.machine.ColdQueries;
import io.sunlog.core.execution.machine.ConflictTest;
import io.sunlog.core.execution.machine.ExecutionTimer;
import io.sunlog.core.execution.machine.QueryTask;
import io.sunlog.core.execution.machine.SelectedQueries;
import io.sunlog.core.execution.machine.StateExecutor;
import io.sunlog.core.model.support.Timeouts;
import io.sunlog.core.state.context.ReplicaContext;
import io.sunlog.core.tuning.ReadStrategy;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Queues reads behind the entries that the {@link Applier} has queued, bounds their number, and
 * tells when there is no capacity for optional work. See journal/execution-queue.md.
 */
public final class QueryScheduler {
  /** Bounds the time for which reads delay entries, or the protocol thread if they run there. */
  private static final int MAX_QUEUED_QUERY_COUNT = 8192;

  /** A replica whose tasks take longer than this, from queueing to callback, is overloaded. */
  private static final long MAX_DELAY_NANOS = 20 * Timeouts.MILLISECOND;

  /** Optional work stays suspended for this long after such a delay. */
  private static final long SUSPENSION_NANOS = 200 * Timeouts.MILLISECOND;

  /** A read is queued again after this much execution of queries, so no entry waits for more. */
  private static final long MAX_QUERY_WAIT_NANOS = 1000 * Timeouts.MILLISECOND;

  /** Answers the queries of {@code permit}, in several runs if a slice ends before them. */
  private final class ReadTask implements ExecutionQueue.Task {
    private final QueryTask.Permit permit;
    private final long maxQueryNanos;
    private @Nullable QueryTask task;
    private boolean interrupted;

    ReadTask(QueryTask.Permit permit) {
      this.permit = permit;
      // A conflict test has a shorter timeout of its own.
      maxQueryNanos =
          permit.test() == null
              ? getTimer().getQueryNanos() + MAX_QUERY_WAIT_NANOS
              : Long.MAX_VALUE;
    }

    @Override
    public void runTask(boolean inBackground) {
      if (task == null) {
        task = executor.createQueryTask(permit, loader);
      }
      interrupted = !task.runTask(inBackground, getTimer(), maxQueryNanos);
      if (!interrupted) {
        boolean postponed = task.isPostponed();
        callbacks.addCallback(() -> finishTask(postponed));
      }
    }

    private void finishTask(boolean postponed) {
      releaseCapacity(permit.queries().batch().getCount());
      if (postponed) {
        queueReads(permit.queries(), permit.strategy());
        context.requestFlushBy(context.getNowNanos());
      }
    }

    @Override
    public boolean isInterrupted() {
      return interrupted;
    }
  }

  private final ReplicaContext context;
  private final ExecutionQueue queue;
  private final StateExecutor executor;
  private final CallbackQueue callbacks;
  private final LongSupplier logTimeBound;
  private final Consumer<ColdQueries> loader;
  private final ReplicaContext.Stopwatch sinceDelay;
  private int queuedQueryCount;
  private boolean blocked;

  QueryScheduler(
      ReplicaContext context,
      ExecutionQueue queue,
      StateExecutor executor,
      CallbackQueue callbacks,
      Consumer<ColdQueries> loader,
      LongSupplier logTimeBound) {
    this.loader = loader;
    this.context = context;
    this.queue = queue;
    this.executor = executor;
    this.callbacks = callbacks;
    this.logTimeBound = logTimeBound;
    sinceDelay = context.createStopwatch();
  }

  public boolean hasCapacity() {
    return !blocked && queuedQueryCount < MAX_QUEUED_QUERY_COUNT;
  }

  void setBlocked(boolean blocked) {
    this.blocked = blocked;
  }

  /** Returns whether to do work that only saves a read some latency, such as a conflict test. */
  public boolean acceptsOptionalWork() {
    recordDelay(queue.getDelayNanos());
    return hasCapacity() && sinceDelay.hasElapsed(SUSPENSION_NANOS);
  }

  /** Answers {@code queries} from a state that has at least the queued entries. */
  public void queueReads(SelectedQueries queries, ReadStrategy strategy) {
    queueReads(queries, strategy, () -> {});
  }

  /** {@code callback} follows the queries' first attempt, on whichever thread that has run. */
  void queueReads(SelectedQueries queries, ReadStrategy strategy, Runnable callback) {
    queueTask(queries, strategy, null, callback);
  }

  ExecutionTimer getTimer() {
    return queue.getTimer();
  }

  /** As {@link #queueReads}, for the queries that pass {@code test}. */
  void queueTest(
      SelectedQueries queries, ReadStrategy strategy, ConflictTest test, Runnable callback) {
    queueTask(queries, strategy, test, callback);
  }

  private void queueTask(
      SelectedQueries queries,
      ReadStrategy strategy,
      @Nullable ConflictTest test,
      Runnable callback) {
    long queueNanos = context.getNowNanos();
    QueryTask.Permit permit =
        new QueryTask.Permit(
            queries,
            strategy,
            logTimeBound.getAsLong(),
            test,
            () -> {
              // The context's time stands still during a task on the protocol thread.
              recordDelay(
                  test != null && test.hasTimedOut()
                      ? Long.MAX_VALUE
                      : context.getNowNanos() - queueNanos);
              callback.run();
            });
    queuedQueryCount += queries.batch().getCount();
    queue.addTask(new ReadTask(permit));
  }

  private void releaseCapacity(int queryCount) {
    if (!hasCapacity()) {
      context.requestFlushBy(context.getNowNanos());
    }
    queuedQueryCount -= queryCount;
  }

  private void recordDelay(long delayNanos) {
    if (delayNanos > MAX_DELAY_NANOS) {
      sinceDelay.restart();
    }
  }
}
