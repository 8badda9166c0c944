package io.sunlog.core.transfer;

import io.sunlog.core.execution.machine.AppliedState;
import io.sunlog.core.model.log.LogEntry;
import io.sunlog.core.model.log.Payload;
import java.util.List;

/**
 * Delays the applied retention index until its entry is on this disk. An inspection of the
 * directory then finds the reason for each deleted segment.
 */
final class DurableRetention {
  private long retentionIndex;
  private long pendingRetentionIndex;

  /** A log index at or after the entry with {@link #pendingRetentionIndex}. */
  private long pendingLogIndex;

  /** {@code entries} are the stored ones after {@code snapshotState}. */
  DurableRetention(AppliedState snapshotState, List<LogEntry> entries, long commitIndex) {
    retentionIndex =
        Payload.Retention.findLastIndex(snapshotState.getRetentionIndex(), entries, commitIndex);
    pendingRetentionIndex = retentionIndex;
  }

  long getIndex() {
    return retentionIndex;
  }

  void updateIndex(AppliedState state, long durableLogIndex) {
    if (pendingRetentionIndex == retentionIndex && state.getRetentionIndex() > retentionIndex) {
      pendingRetentionIndex = state.getRetentionIndex();
      pendingLogIndex = state.getIndex();
    }
    if (durableLogIndex >= pendingLogIndex) {
      retentionIndex = pendingRetentionIndex;
    }
  }
}
