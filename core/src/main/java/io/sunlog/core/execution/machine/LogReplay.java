package io.sunlog.core.execution.machine;

import io.sunlog.core.model.log.FeedRecord;
import io.sunlog.core.model.log.IndexSet;
import io.sunlog.core.model.log.LogEntry;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One pass over the entries after a state, which keeps only its latest feed record. It blocks for
 * the state's loads.
 */
public final class LogReplay {
  private final int maxResultBytes;
  private final StateExecutor executor;
  private final ExecutionTimer timer = new ExecutionTimer(null);
  private final IndexSet lostIndexes;
  private final List<LogEntry> entries;
  private int appliedCount;
  private @Nullable FeedRecord record;

  /** A record ends once its results have {@code maxResultBytes}. */
  public LogReplay(AppliedState snapshot, List<LogEntry> entries, int maxResultBytes) {
    this.maxResultBytes = maxResultBytes;
    snapshot.getExecutionState().setDefersLoads(false);
    this.entries = entries;
    lostIndexes = snapshot.getLostIndexes();
    executor =
        new StateExecutor(snapshot.getExecutionState(), snapshot.getPrefix(), new CallbackQueue());
  }

  /**
   * Returns the first record that ends at or after {@code index}, which must not decrease, or null.
   */
  public @Nullable FeedRecord applyThrough(long index) {
    while (record == null || record.entry().getLastIndex() < index) {
      if (appliedCount == entries.size()) {
        return null;
      }
      LogEntry entry = entries.get(appliedCount);
      record = Objects.requireNonNull(executor.applyEntry(entry, null, timer, maxResultBytes));
      if (record.entry().getLastIndex() == entry.getLastIndex()) {
        appliedCount++;
      }
    }
    return record;
  }

  /** Returns the record after the latest one, or null. */
  public @Nullable FeedRecord applyNext() {
    return applyThrough(record == null ? 0 : record.entry().getLastIndex() + 1);
  }

  public StateImage computeFinalState() {
    applyThrough(Long.MAX_VALUE);
    return executor.captureStateMachine().withLostIndexes(lostIndexes);
  }
}
