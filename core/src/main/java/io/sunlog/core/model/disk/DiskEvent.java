package io.sunlog.core.model.disk;

import io.sunlog.core.model.log.FeedExtent;
import io.sunlog.core.model.log.IndexSet;
import io.sunlog.core.model.log.LogEntry;
import io.sunlog.core.model.log.SnapshotDescriptor;
import io.sunlog.core.model.message.Message;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The completion of a {@link DiskRequest}. */
public sealed interface DiskEvent {
  /** Every write up to {@code sequence} is durable. */
  record Written(long sequence) implements DiskEvent {}

  record WitnessedCommitSaved(WitnessedCommit commit) implements DiskEvent {}

  /** The change feed is readable up to {@code lastIndex}. */
  record FeedAppended(long lastIndex) implements DiskEvent {}

  /** Has at least one entry, or none if the first one has been deleted. */
  record EntriesRead(DiskRequest.ReadEntries request, List<LogEntry> entries)
      implements DiskEvent {}

  /**
   * Completes a save.
   *
   * @param changedBytes the size of the parts that the previous snapshot did not have
   * @param logLimitBytes how much log before the snapshot the volume has room for
   */
  record SnapshotSaved(SnapshotDescriptor snapshot, long changedBytes, long logLimitBytes)
      implements DiskEvent {}

  /** {@code reply} is null if the object has been deleted or is unreadable. */
  record ChunkRead(DiskRequest.ReadChunk request, Message.@Nullable TransferMessage reply)
      implements DiskEvent {}

  /** The chunks of the incoming snapshot may omit the {@code storedOffsets}. */
  record SnapshotResumed(DiskRequest.ResumeSnapshot request, List<IndexSet.Range> storedOffsets)
      implements DiskEvent {}

  record ChunkWritten(int sizeBytes) implements DiskEvent {}

  record SnapshotDigested(long digest) implements DiskEvent {}

  /** {@code failure} describes the damage that has ended the load, or is null. */
  record UnitsLoaded(DiskRequest.LoadUnits request, @Nullable String failure)
      implements DiskEvent {}

  /** If the chunks were not {@code valid}, the unit is still damaged. */
  record UnitRepaired(boolean valid) implements DiskEvent {}

  /** Damage in the snapshot leaves gaps in the {@code indexes}, or ends them early. */
  record UnconfirmedFeedSaved(IndexSet indexes) implements DiskEvent {}

  /** If the file was not {@code valid}, it was discarded and the reader was not called. */
  record SnapshotInstalled(SnapshotDescriptor snapshot, boolean valid) implements DiskEvent {}

  /**
   * The completion of a {@link DiskRequest.HistoryRequest} or a {@link DiskRequest.ConfirmFeed}.
   */
  sealed interface HistoryEvent extends DiskEvent {}

  record FeedChunkWritten(int sizeBytes) implements HistoryEvent {}

  /** If the file was not {@code valid}, it was discarded. */
  record FeedExtentImported(FeedExtent extent, boolean valid) implements HistoryEvent {}

  /** {@code remaining} are the detached indexes that no request has tried to attach. */
  record FeedAttached(IndexSet remaining) implements HistoryEvent {}

  /** {@code detached} are all indexes of the confirmed files. */
  record FeedConfirmed(IndexSet detached) implements HistoryEvent {}

  record AbsentIndexesSaved() implements HistoryEvent {}
}
