package io.sunlog.core.execution.machine;

import static io.sunlog.core.model.support.Invariants.checkInvariant;
import static io.sunlog.statemachine.PendingCommands.NO_CONFLICT;

import io.sunlog.core.model.request.Outcome;
import io.sunlog.core.model.request.QueryBatch;
import io.sunlog.core.model.request.ResultBatch;
import io.sunlog.core.tuning.ReadStrategy;
import io.sunlog.statemachine.Pager;
import io.sunlog.statemachine.PendingCommands;
import io.sunlog.statemachine.StateMachine;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Answers queries from a state that is recent enough for them, or from any later one. The state's
 * owner creates and starts it.
 */
public final class QueryTask {
  private static final byte[] NO_RESULT = {};

  /** Results are delivered at this size, so that a full sink stops a batch of large ones. */
  private static final int MAX_UNDELIVERED_BYTES = 1 << 20;

  /** Bounds a refusal, whose size no queue accounts for. */
  private static final int MAX_FAILURE_LENGTH = 512;

  /** Fewer queries of one scope in a batch do not show that its lock is contended. */
  private static final int MIN_DOMINANT_QUERY_COUNT = 8;

  private static final int PREFETCHED_QUERY_COUNT = 64;

  /**
   * Permission to answer {@code queries}, apart from those that fail {@code test}.
   *
   * @param logTimeMillis as in {@link Outcome.Answered}
   * @param callback runs on the protocol thread after the task
   */
  public record Permit(
      SelectedQueries queries,
      ReadStrategy strategy,
      long logTimeMillis,
      @Nullable ConflictTest test,
      Runnable callback) {}

  private final Permit permit;
  private final QueryBatch batch;
  private final ExecutionState state;
  private final long startIndex;
  private final CallbackQueue callbacks;
  private final @Nullable PendingCommands[] commandsByStripe;
  private final long globalConflictId;
  private final BitSet positions;
  private final Consumer<ColdQueries> loader;
  private final BitSet coldSlots = new BitSet(0);
  private ResultBatch results;
  private long resultBytes;
  private boolean postponed;
  private int prefetchedEnd;

  @SuppressWarnings("UnusedVariable") // The store keeps the compiler from removing the loads.
  private long prefetchedSum;

  /**
   * {@code appliedIndex} is the last index that {@code state} has applied. {@code loader} gets the
   * queries that need a load, on the protocol thread.
   */
  public QueryTask(
      Permit permit,
      ExecutionState state,
      long appliedIndex,
      CallbackQueue callbacks,
      Consumer<ColdQueries> loader) {
    this.permit = permit;
    this.loader = loader;
    this.state = state;
    this.callbacks = callbacks;
    startIndex = appliedIndex;
    batch = permit.queries().batch();
    ConflictTest test = permit.test();
    commandsByStripe =
        test != null && test.hasPendingCommands()
            ? test.getCommands().indexCommands(state)
            : new PendingCommands[0];
    globalConflictId =
        test == null ? NO_CONFLICT : test.getCommands().findGlobalConflict(test.getThroughId());
    positions = batch.getResults().copyUnansweredPositions();
    results = new ResultBatch(positions.cardinality());
  }

  /**
   * Runs the task, and returns false if the slice of {@code timer} ends first. The next call then
   * continues it. The queries that remain once {@link ExecutionTimer#getQueryNanos} exceeds {@code
   * maxQueryNanos} are postponed.
   *
   * <p>If {@code mayDelegate}, and the state machine and the batch's sink allow it, it passes the
   * queries that have a scope to the sink's thread.
   */
  public boolean runTask(boolean mayDelegate, ExecutionTimer timer, long maxQueryNanos) {
    Consumer<Runnable> runner =
        mayDelegate
                && !positions.isEmpty()
                && state.getStateMachine().supportsConcurrentQueries()
                && !hasDominantScope()
            ? batch.getResults().getSink().getQueryRunner()
            : null;
    if (runner == null) {
      return answerRemainingQueries(timer, maxQueryNanos);
    }
    answerGlobalQueries(timer, maxQueryNanos);
    state.getLocks().addReader();
    runner.accept(
        () -> {
          try {
            var _ = answerRemainingQueries(new ExecutionTimer(null), Long.MAX_VALUE);
          } catch (RuntimeException | Error e) {
            callbacks.addCallback(
                () -> {
                  throw e;
                });
          } finally {
            state.getLocks().removeReader();
          }
        });
    return true;
  }

  /** Returns whether the task has left its remaining queries to another one. */
  public boolean isPostponed() {
    return postponed;
  }

  /**
   * Returns whether one scope has over two thirds of the queries. Threads that contend for its lock
   * are slower than one thread. See journal/execution-queue.md.
   */
  private boolean hasDominantScope() {
    for (int slot = 0; slot < batch.getScopeCount(); slot++) {
      int queryCount = batch.getQueryCount(slot);
      if (queryCount >= MIN_DOMINANT_QUERY_COUNT && 3 * queryCount > 2 * batch.getCount()) {
        return true;
      }
    }
    return false;
  }

  private void answerGlobalQueries(ExecutionTimer timer, long maxQueryNanos) {
    for (int slot = 0; slot < batch.getScopeCount(); slot++) {
      if (batch.getScope(slot) != StateMachine.GLOBAL_SCOPE) {
        continue;
      }
      for (int position = 0; position < batch.getCount(); position++) {
        if (batch.getScopeSlot(position) == slot && positions.get(position)) {
          answerTimedQuery(position, timer, maxQueryNanos);
        }
      }
    }
  }

  private boolean answerRemainingQueries(ExecutionTimer timer, long maxQueryNanos) {
    for (int position = positions.nextSetBit(0);
        position >= 0;
        position = positions.nextSetBit(position + 1)) {
      if (timer.isSliceOver()) {
        return false;
      }
      if (position >= prefetchedEnd && positions.get(position + 1)) {
        prefetchQueries(position);
      }
      answerTimedQuery(position, timer, maxQueryNanos);
    }
    batch.getResults().deliverResults(results);
    callbacks.addCallback(permit.callback());
    return true;
  }

  /** Loads the next queries from {@code firstPosition} on, so that their cache misses overlap. */
  private void prefetchQueries(int firstPosition) {
    prefetchedEnd = Math.min(firstPosition + PREFETCHED_QUERY_COUNT, batch.getCount());
    long sum = 0;
    for (int position = firstPosition; position < prefetchedEnd; position++) {
      byte[] query = batch.getQuery(position);
      sum += query == null ? 0 : query.length;
    }
    prefetchedSum = sum;
  }

  private void answerTimedQuery(int position, ExecutionTimer timer, long maxQueryNanos) {
    if (timer.getQueryNanos() > maxQueryNanos) {
      positions.clear();
      postponed = true;
      return;
    }
    long startNanos = timer.readNanos();
    positions.clear(position);
    answerQuery(position);
    timer.recordQuery(timer.readNanos() - startNanos);
  }

  private void answerQuery(int position) {
    if (results.getCount() == 0 && batch.getResults().getSink().isFull()) {
      positions.clear();
      batch.getResults().completeRemaining(new Outcome.Unknown(Outcome.Reason.OVERLOADED));
      return;
    }
    ConflictTest test = permit.test();
    if (!permit.queries().containsPosition(position)
        || (test != null && (test.retainConflict(position) || !test.checkTimeRemaining()))) {
      return;
    }
    byte[] query = batch.getQuery(position);
    long scope = batch.getScope(batch.getScopeSlot(position));
    ScopeLocks.Stripe stripe = state.getLocks().getStripe(scope);
    long conflictId;
    long index;
    byte[] result = NO_RESULT;
    Throwable failure = null;
    // The verdict, the result and its index must all come from the same state.
    stripe.acquireLock();
    try {
      checkInvariant(
          stripe.lastIndex != ScopeLocks.INCOMPLETE, "a query's scope has a failed command");
      // The command for which the lock was held may have evicted the query's unit.
      if (deferQuery(query, batch.getScopeSlot(position))) {
        return;
      }
      conflictId = findConflict(query, scope, stripe);
      if (conflictId == NO_CONFLICT && query != null) {
        try {
          result =
              Objects.requireNonNull(
                      state.getStateMachine().executeQuery(query), "the result is null")
                  .clone();
        } catch (Throwable e) {
          // A query changes nothing, so the state is intact. Each proxy would fail in the same way.
          failure = e;
        }
      }
      index = Math.max(startIndex, stripe.lastIndex);
    } finally {
      stripe.releaseLock();
    }
    // An eviction needs no lock, and a unit that the query then fails to load awaits its repair.
    if (failure != null && deferQuery(query, batch.getScopeSlot(position))) {
      return;
    }
    if (test != null) {
      test.recordVerdict(position, batch.getCount(), conflictId);
    }
    if (failure != null) {
      refuseQuery(position, failure);
    } else if (conflictId == NO_CONFLICT) {
      results.addOutcome(
          position, new Outcome.Answered(index, permit.strategy(), permit.logTimeMillis(), result));
      resultBytes += result.length;
    }
    if (resultBytes >= MAX_UNDELIVERED_BYTES) {
      batch.getResults().deliverResults(results);
      results = new ResultBatch(0);
      resultBytes = 0;
    }
  }

  /**
   * Returns whether {@code query} waits for a load, with the others of its scope's {@code slot}.
   */
  private boolean deferQuery(byte @Nullable [] query, int slot) {
    Pager pager = state.getPager();
    if (pager == null || query == null || pager.isScopeResident(batch.getScope(slot))) {
      return false;
    }
    if (coldSlots.get(slot)) {
      return true;
    }
    List<String> units = pager.findQueryLoads(query);
    if (units.isEmpty()) {
      return false;
    }
    coldSlots.set(slot);
    BitSet slots = new BitSet();
    slots.set(slot);
    ColdQueries cold =
        new ColdQueries(
            new SelectedQueries(batch, slots),
            permit.test() == null ? permit.strategy() : null,
            pager,
            units);
    callbacks.addCallback(() -> loader.accept(cold));
    return true;
  }

  /**
   * Delivers the refusal separately, because the outcomes of a {@link ResultBatch} have one type.
   */
  private void refuseQuery(int position, Throwable failure) {
    String message = "executeQuery failed: " + failure;
    ResultBatch refusal = new ResultBatch(1);
    refusal.addOutcome(
        position,
        new Outcome.Refused(message.substring(0, Math.min(message.length(), MAX_FAILURE_LENGTH))));
    batch.getResults().deliverResults(refusal);
  }

  private long findConflict(byte @Nullable [] query, long scope, ScopeLocks.Stripe stripe) {
    ConflictTest test = permit.test();
    if (test == null || !test.hasPendingCommands()) {
      return NO_CONFLICT;
    }
    if (query == null || scope == StateMachine.GLOBAL_SCOPE) {
      return test.getThroughId();
    }
    if (globalConflictId != NO_CONFLICT) {
      return globalConflictId;
    }
    PendingCommands commands = commandsByStripe[stripe.number];
    try {
      return commands == null ? NO_CONFLICT : commands.findConflict(query, test.getThroughId());
    } catch (Throwable _) {
      return test.getThroughId(); // Without a verdict, the query waits for every pending command.
    }
  }
}
