package io.sunlog.core.recovery;

import io.sunlog.core.model.message.DurableWatermark;

/** A stage in the life cycle of a replica's disk. {@link DiskLifeCycle} has the transitions. */
sealed interface DiskState {
  /** The replica replicates, but does not vote or count toward a quorum. */
  sealed interface Learner extends DiskState {
    /** Returns the mark that peers validate. Replication does not advance it. */
    DurableWatermark startMark();
  }

  /** The disk may be current. Its peers' replies verify it, or it rejoins. */
  record Verifying(DurableWatermark startMark) implements Learner {}

  /** The disk was empty, damaged or old, so it must rejoin. */
  record Flagged(DurableWatermark startMark) implements Learner {}

  /** The disk is flagged only for a rollback, so {@code repair} can replace the rejoin. */
  record Repairing(DurableWatermark startMark, RollbackRepair repair) implements Learner {}

  /**
   * The promotion awaits its fsync.
   *
   * @param rejoining whether it rests on a rejoin entry, and not on the peers' replies
   * @param number distinguishes it from a promotion that a demotion has cancelled
   */
  record Promoting(DurableWatermark startMark, boolean rejoining, int number) implements Learner {}

  record Voter() implements DiskState {}

  /** The replica only waits for its disk before it stops. No other state follows. */
  record Stopping(DurableWatermark startMark) implements Learner {}

  /** Returns whether {@code next} may replace this state. */
  default boolean allowsTransitionTo(DiskState next) {
    return switch (next) {
      case Verifying _ -> this instanceof Repairing;
      case Flagged _ -> !(this instanceof Stopping);
      case Repairing _ -> false;
      case Promoting promoting ->
          this instanceof Verifying
              || (promoting.rejoining() && (this instanceof Flagged || this instanceof Repairing));
      case Voter _ -> this instanceof Promoting;
      case Stopping _ -> true;
    };
  }
}
