package io.sunlog.core.transfer;

import io.sunlog.core.execution.Applier;
import io.sunlog.core.execution.Snapshotter;
import io.sunlog.core.execution.machine.StateLoader;
import io.sunlog.core.execution.machine.UnconfirmedReplay;
import io.sunlog.core.model.disk.DiskEvent;
import io.sunlog.core.model.log.IndexSet;
import io.sunlog.core.model.log.LogEntry;
import io.sunlog.core.model.log.SnapshotDescriptor;
import io.sunlog.core.state.context.ReplicaContext;
import java.util.List;

/**
 * Makes the feed records of the entries that {@link OwnTailComparison} has left undecided durable,
 * before an install discards the entries and the state that they need. It saves that state as a
 * snapshot, and storage executes them on a second instance, which it opens from there.
 */
public final class OwnTailSaver {
  /** If the first attempt finds damage, the second one's snapshot rewrites the resident units. */
  private static final int MAX_ATTEMPT_COUNT = 2;

  private enum Step {
    IDLE,
    SAVING_STATE,
    SAVING_RECORDS
  }

  private final ReplicaContext context;
  private final OwnTailComparison comparison;
  private final Applier applier;
  private final Snapshotter snapshotter;
  private final StateLoader loader;
  private Step step = Step.IDLE;
  private int attemptCount;
  private IndexSet savedIndexes = IndexSet.EMPTY;

  public OwnTailSaver(
      ReplicaContext context,
      OwnTailComparison comparison,
      Applier applier,
      Snapshotter snapshotter,
      StateLoader loader) {
    this.context = context;
    this.comparison = comparison;
    this.applier = applier;
    this.snapshotter = snapshotter;
    this.loader = loader;
  }

  /**
   * Continues the save, and returns true once the snapshot at {@code snapshotIndex} may be
   * installed. The call after that starts the save for another install.
   */
  public boolean advanceSave(long snapshotIndex) {
    if (step == Step.SAVING_RECORDS) {
      return false;
    }
    List<LogEntry> entries = comparison.listUndecidedEntries(snapshotIndex);
    if (entries.isEmpty()
        || entries.getLast().getLastIndex()
            < savedIndexes.findNextExcluded(entries.getFirst().getFirstIndex())
        || attemptCount == MAX_ATTEMPT_COUNT
        || !applier.mayApplyThrough(entries.getFirst().getPreviousIndex())) {
      step = Step.IDLE;
      attemptCount = 0;
      savedIndexes = IndexSet.EMPTY;
      return true;
    }
    long baseIndex = entries.getFirst().getPreviousIndex();
    if (applier.getAppliedIndex() == baseIndex && !snapshotter.isSavePending()) {
      SnapshotDescriptor base = snapshotter.getLatestSnapshot();
      long latestIndex = base == null ? 0 : base.position().index();
      if (latestIndex == baseIndex && (step == Step.SAVING_STATE || base == null)) {
        step = Step.SAVING_RECORDS;
        context.submitDiskRequest(
            UnconfirmedReplay.createRequest(
                loader, context.getMembership(), base, entries, Applier.MAX_RESULT_BYTES));
      } else {
        step = Step.SAVING_STATE;
        snapshotter.forceSnapshot();
      }
    }
    return false;
  }

  public void completeSave(DiskEvent.UnconfirmedFeedSaved event) {
    step = Step.IDLE;
    attemptCount++;
    savedIndexes = event.indexes();
  }
}
