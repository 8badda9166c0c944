package io.sunlog.core.recovery;

import static io.sunlog.core.model.support.Invariants.checkInvariant;

import io.sunlog.core.model.log.LogPosition;
import io.sunlog.core.model.message.DurableWatermark;
import io.sunlog.core.state.durable.DiskView;
import io.sunlog.core.state.durable.Metadata;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Holds the {@link DiskState}, and keeps its durable part in the metadata: the flag, the start mark
 * and the last rejoin. {@link Recovery} decides when a transition is due.
 */
final class DiskLifeCycle {
  private final Metadata metadata;
  private final DiskView disk;
  private DiskState state;
  private int promotionCount;

  /**
   * Starts as a learner.
   *
   * @param damaged whether storage has found damage or a rollback at this start
   * @param repair null unless the disk is {@code damaged}, and can be repaired
   */
  DiskLifeCycle(
      Metadata metadata, DiskView disk, boolean damaged, @Nullable RollbackRepair repair) {
    this.metadata = metadata;
    this.disk = disk;
    // A learner replicates, which advances its mark. The first mark must outlast restarts, or an
    // old disk could pass as current.
    DurableWatermark startMark =
        Objects.requireNonNullElse(metadata.getStartMark(), disk.getDurableMark());
    metadata.setStartMark(startMark);
    if (damaged || metadata.isRejoinRequired()) {
      metadata.flagDisk();
      state =
          repair == null
              ? new DiskState.Flagged(startMark)
              : new DiskState.Repairing(startMark, repair);
    } else {
      state = new DiskState.Verifying(startMark);
    }
  }

  DiskState getState() {
    return state;
  }

  /** Returns whether the promotion has started or is complete. */
  boolean isPromoted() {
    return state instanceof DiskState.Promoting || state instanceof DiskState.Voter;
  }

  /** Returns the mark to tell peers. */
  DurableWatermark getMark() {
    return state instanceof DiskState.Learner learner ? learner.startMark() : disk.getDurableMark();
  }

  /** A replica that is stopping stores the flag for its next start. */
  void flagDisk() {
    metadata.flagDisk();
    if (!(state instanceof DiskState.Stopping)) {
      enterLearnerState(new DiskState.Flagged(getMark()));
    }
  }

  void startStop() {
    enterLearnerState(new DiskState.Stopping(getMark()));
  }

  /** Ends the flag. The peers then verify the disk by {@code lostMark}. */
  void completeRepair(DurableWatermark lostMark) {
    metadata.recordRejoin(lostMark.rejoin());
    enterLearnerState(new DiskState.Verifying(lostMark));
  }

  /**
   * Makes the replica a voter once that is durable, and then runs {@code onPromotion}, unless a
   * demotion comes first.
   *
   * @param rejoinEntry null if the peers have verified the disk
   */
  void startPromotion(@Nullable LogPosition rejoinEntry, Runnable onPromotion) {
    if (rejoinEntry != null) {
      metadata.recordRejoin(rejoinEntry);
    }
    DiskState promotion = new DiskState.Promoting(getMark(), rejoinEntry != null, ++promotionCount);
    enterState(promotion);
    metadata.setStartMark(null);
    disk.runWhenDurable(
        () -> {
          if (state.equals(promotion)) {
            enterState(new DiskState.Voter());
            onPromotion.run();
          }
        });
  }

  private void enterLearnerState(DiskState.Learner next) {
    enterState(next);
    metadata.setStartMark(next.startMark());
  }

  private void enterState(DiskState next) {
    String transition =
        "the disk's state changes from %s to %s"
            .formatted(state.getClass().getSimpleName(), next.getClass().getSimpleName());
    checkInvariant(state.allowsTransitionTo(next), transition);
    checkInvariant(
        next instanceof DiskState.Stopping
            || metadata.isRejoinRequired() == (next instanceof DiskState.Flagged),
        transition + ", which contradicts the flag in its metadata");
    state = next;
  }
}
