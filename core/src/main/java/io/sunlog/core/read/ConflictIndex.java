package io.sunlog.core.read;

import io.sunlog.core.execution.Applier;
import io.sunlog.core.execution.ConflictWaits;
import io.sunlog.core.execution.machine.SelectedQueries;
import io.sunlog.core.model.log.CommandBatch;
import io.sunlog.core.model.log.LogEntry;
import io.sunlog.core.model.log.LogPosition;
import io.sunlog.core.state.durable.LogListener;
import io.sunlog.core.state.durable.LogView;
import io.sunlog.core.tuning.ReadStrategy;

/**
 * The log's unapplied commands as a pending set, under their indexes. It is built on demand, so it
 * is free without quorum reads.
 */
final class ConflictIndex implements LogListener {
  private final LogView log;
  private final Applier applier;
  private final ConflictWaits.Meter meter;
  private ConflictWaits waits;
  private long lastAddedIndex;

  ConflictIndex(LogView log, Applier applier, ConflictWaits.Meter meter) {
    this.log = log;
    this.applier = applier;
    this.meter = meter;
    waits = new ConflictWaits(applier, ReadStrategy.QUORUM, meter);
  }

  /**
   * Answers each of {@code queries} once no entry up to {@code throughIndex} can change its answer,
   * if the replica has the capacity and the log is not truncated first.
   */
  void offerReads(SelectedQueries queries, long throughIndex) {
    addCommandsThrough(throughIndex);
    if (!waits.offerReads(queries, throughIndex)) {
      meter.recordTests(queries.batch().getCount(), queries.batch().getCount());
    }
  }

  /** Removes the entries that the applier has queued, and tests the reads that waited for them. */
  void removeQueuedEntries() {
    waits.removeThrough(applier.getQueuedPosition().index());
  }

  @Override
  public void onTruncated(long fromIndex) {
    clearCommands();
  }

  @Override
  public void onReset(LogPosition base) {
    clearCommands();
  }

  private void clearCommands() {
    waits = new ConflictWaits(applier, ReadStrategy.QUORUM, meter);
    lastAddedIndex = 0;
  }

  private void addCommandsThrough(long throughIndex) {
    lastAddedIndex = Math.max(lastAddedIndex, applier.getQueuedPosition().index());
    while (lastAddedIndex < throughIndex) {
      LogEntry entry = log.getEntry(lastAddedIndex + 1);
      CommandBatch batch = entry.getBatch();
      if (batch != null) {
        waits.addCommands(entry.getFirstIndex(), batch);
      }
      lastAddedIndex = entry.getLastIndex();
    }
  }
}
