package io.sunlog.core.execution.machine;

import static io.sunlog.core.model.support.Invariants.checkInvariant;

import io.sunlog.core.model.log.FeedRecord;
import io.sunlog.core.model.log.LogEntry;
import io.sunlog.core.model.log.LogPrefix;
import io.sunlog.core.model.request.PendingResults;
import io.sunlog.core.model.request.ResultBatch;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The one owner of a replica's {@link ExecutionState}. It applies entries and answers queries in
 * the order of its calls, which never overlap, and passes their outcomes directly to their sinks.
 */
public final class StateExecutor {
  private final CallbackQueue callbacks;
  private ExecutionState state;
  private long index;
  private long logTimeMillis;

  /** Those of the entry that is being applied, if a client waits for them. */
  private @Nullable ResultBatch outcomes;

  /** {@code state} has applied the entries of {@code prefix}. */
  public StateExecutor(ExecutionState state, LogPrefix prefix, CallbackQueue callbacks) {
    this.callbacks = callbacks;
    installState(state, prefix);
  }

  public ExecutionState getState() {
    return state;
  }

  /** Returns the last applied index. */
  public long getIndex() {
    return index;
  }

  public StateImage captureStateMachine() {
    return state.captureStateMachine(index, logTimeMillis);
  }

  /** Replaces the state with {@code installed}, which has applied the entries of {@code prefix}. */
  public void installState(ExecutionState installed, LogPrefix prefix) {
    state = installed;
    outcomes = null;
    index = prefix.position().index();
    logTimeMillis = prefix.logTimeMillis();
  }

  /**
   * Applies the next committed entry. {@code recipients} is null unless a client waits here.
   * Returns null if the slice of {@code timer} ends first, and a record of a part of {@code entry}
   * once its results have {@code maxResultBytes}. The next call must then be the same.
   */
  public @Nullable FeedRecord applyEntry(
      LogEntry entry,
      @Nullable PendingResults recipients,
      ExecutionTimer timer,
      int maxResultBytes) {
    checkInvariant(
        entry.getPreviousIndex() == index,
        "entry %d is executed after %d",
        entry.getFirstIndex(),
        index);
    if (recipients != null && outcomes == null) {
      outcomes = new ResultBatch(entry.getIndexCount());
    }
    FeedRecord record = state.applyEntry(entry, outcomes, timer, maxResultBytes);
    if (record == null) {
      return null;
    }
    if (record.entry().getLastIndex() == entry.getLastIndex()) {
      index = entry.getLastIndex();
    }
    logTimeMillis = entry.getLogTimeMillis();
    if (recipients != null) {
      recipients.deliverResults(Objects.requireNonNull(outcomes));
      outcomes = null;
    }
    return record;
  }

  /** Returns the task that answers the queries of {@code permit}. No entry may interrupt it. */
  public QueryTask createQueryTask(QueryTask.Permit permit, Consumer<ColdQueries> loader) {
    return new QueryTask(permit, state, index, callbacks, loader);
  }
}
