package io.sunlog.node;

import io.sunlog.core.execution.machine.AppliedState;
import io.sunlog.core.execution.machine.CallbackQueue;
import io.sunlog.core.execution.machine.ExecutionTimer;
import io.sunlog.core.execution.machine.StateExecutor;
import io.sunlog.core.execution.machine.StateImage;
import io.sunlog.core.model.log.FeedRecord;
import io.sunlog.core.model.log.IndexSet;
import io.sunlog.core.model.log.LogEntry;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One pass over the entries after a snapshot, which keeps only its latest feed record. */
final class LogReplay {
  private static final int MAX_RESULT_BYTES = 1 << 20;

  private final StateExecutor executor;
  private final ExecutionTimer timer = new ExecutionTimer(null);
  private final IndexSet lostIndexes;
  private final List<LogEntry> entries;
  private int appliedCount;
  private @Nullable FeedRecord record;

  LogReplay(AppliedState snapshot, List<LogEntry> entries) {
    this.entries = entries;
    lostIndexes = snapshot.getLostIndexes();
    executor =
        new StateExecutor(snapshot.getExecutionState(), snapshot.getPrefix(), new CallbackQueue());
  }

  /**
   * Returns the first record that ends at or after {@code index}, which must not decrease, or null.
   */
  @Nullable FeedRecord applyThrough(long index) {
    while (record == null || record.entry().getLastIndex() < index) {
      if (appliedCount == entries.size()) {
        return null;
      }
      LogEntry entry = entries.get(appliedCount);
      record = Objects.requireNonNull(executor.applyEntry(entry, null, timer, MAX_RESULT_BYTES));
      if (record.entry().getLastIndex() == entry.getLastIndex()) {
        appliedCount++;
      }
    }
    return record;
  }

  StateImage computeFinalState() {
    applyThrough(Long.MAX_VALUE);
    return executor.captureStateMachine().withLostIndexes(lostIndexes);
  }
}
