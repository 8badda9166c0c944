package io.sunlog.core.model.disk;

import io.sunlog.core.model.log.Epoch;
import io.sunlog.core.model.log.IndexSet;
import io.sunlog.core.model.log.LogEntry;
import io.sunlog.core.model.log.LogPosition;
import io.sunlog.core.model.log.SnapshotDescriptor;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What storage found at a start. All of it is durable. A log that neither contains the snapshot's
 * position nor starts right after it has been reset to that position.
 *
 * @param damage what is wrong with the disk, other than a torn tail, or null. The other components
 *     then hold the usable part. Storage reports damage at every start until metadata has been
 *     written after it; for a log that lacks its snapshot, until the log has been changed too.
 * @param copyEvidence what shows that the files were copied, or null. It is reported for as long as
 *     damage is.
 * @param lostState what the disk held before, if its only damage is a shortened log and this start
 *     has found that by the mark outside the volume; otherwise null
 * @param bootstrapPermitted whether the directory has the permission to start a new log. It has
 *     none once any start has found the log or a snapshot damaged.
 * @param metadata the last {@link DiskRequest.Write#metadata}, or null if there is none
 * @param snapshot the newest snapshot, whose content storage has passed to the reader, or null
 * @param logBase the position before the first stored entry; not after the snapshot's position
 * @param termStarts for each term among the stored entries, the position of its first one
 * @param snapshotEntry the stored entry at the snapshot's position, or null
 * @param entries the stored entries after the snapshot
 * @param commitPosition a position that an earlier start knew as committed, or the origin. The log
 *     need not contain it.
 * @param witnessedCommit the last {@link DiskRequest.SaveWitnessedCommit}
 * @param detachedFeed the change feed's indexes that damage has separated from the usable part; see
 *     {@link DiskRequest.AttachFeed}
 * @param unconfirmedFeed the indexes that {@link DiskRequest.SaveUnconfirmedFeed} has stored
 * @param deletedFeed the change feed's prefix that a release before 0.1.0 had deleted, if this
 *     start has converted its directory
 * @param epoch the copy of the metadata's epoch outside the log, or {@link Epoch#NONE}
 */
public record RecoveredState(
    @Nullable String damage,
    @Nullable String copyEvidence,
    @Nullable LostState lostState,
    boolean bootstrapPermitted,
    byte @Nullable [] metadata,
    @Nullable SnapshotDescriptor snapshot,
    LogPosition logBase,
    List<LogPosition> termStarts,
    @Nullable LogEntry snapshotEntry,
    List<LogEntry> entries,
    LogPosition commitPosition,
    WitnessedCommit witnessedCommit,
    IndexSet detachedFeed,
    IndexSet unconfirmedFeed,
    IndexSet deletedFeed,
    Epoch epoch) {
  public static final RecoveredState EMPTY =
      new RecoveredState(
          null,
          null,
          null,
          true,
          null,
          null,
          LogPosition.ORIGIN,
          List.of(),
          null,
          List.of(),
          LogPosition.ORIGIN,
          WitnessedCommit.NONE,
          IndexSet.EMPTY,
          IndexSet.EMPTY,
          IndexSet.EMPTY,
          Epoch.NONE);
}
