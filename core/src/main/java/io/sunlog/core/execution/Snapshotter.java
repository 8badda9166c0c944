package io.sunlog.core.execution;

import io.sunlog.core.model.disk.DiskEvent;
import io.sunlog.core.model.disk.DiskRequest;
import io.sunlog.core.model.log.SnapshotDescriptor;
import io.sunlog.core.model.message.PeerEvidence.EntryDigest;
import io.sunlog.core.model.support.Limits;
import io.sunlog.core.model.support.Timeouts;
import io.sunlog.core.state.LocalState;
import io.sunlog.core.state.context.ProtocolEvent;
import io.sunlog.core.state.context.ReplicaContext;
import io.sunlog.core.state.durable.ExecutionWriter;
import io.sunlog.statemachine.Pager;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Takes a snapshot whenever the log has grown enough, and deletes what snapshots make needless. */
public final class Snapshotter {
  /**
   * A slow follower can keep the log back by this many intervals, or this many times the snapshot's
   * size if that is more, unless the volume lacks the room. That lets a transfer of any size
   * finish.
   */
  private static final int MAX_RETAINED_INTERVALS = 4;

  /** The log that is always kept is this part of the snapshot's size, which it saves sending. */
  private static final int KEPT_LOG_DIVISOR = 4;

  /** Bounds the replay of commands that are too slow for the interval in bytes to do so. */
  private static final long MAX_REPLAY_NANOS = 2000 * Timeouts.MILLISECOND;

  /**
   * Bounds the loads that a replay repeats, as a write of 100 bytes can need megabytes. This much
   * of the inventory takes about 1 s from a cold disk. See journal/loads-of-old-events.md.
   */
  private static final long MIN_REPLAY_LOAD_BYTES = 512L << 20;

  /** Damage that cannot be repaired must not keep the disk busy with snapshots. */
  private static final long MIN_PAGER_INTERVAL_NANOS = 200 * Timeouts.MILLISECOND;

  /** A snapshot, and {@link Applier#getAppliedBytes} when it was captured or installed. */
  private record Checkpoint(
      SnapshotDescriptor snapshot, long appliedBytes, @Nullable EntryDigest lastEntryDigest) {
    long getIndex() {
      return snapshot.position().index();
    }
  }

  private final ReplicaContext context;
  private final LocalState local;
  private final ExecutionWriter writer;
  private final Applier applier;
  private final ReplicaContext.Stopwatch sinceSnapshot;

  /** The recent snapshots, oldest first. Only the newest is sure to have files. */
  private final List<Checkpoint> checkpoints = new ArrayList<>();

  private DiskRequest.@Nullable SaveSnapshot captured;
  private @Nullable EntryDigest capturedDigest;
  private long capturedAppliedBytes;
  private long capturedExecutionNanos;
  private boolean saving;
  private boolean forced;
  private long nextSnapshotBytes;
  private long nextSnapshotLoadBytes;
  private long requestedIndex;

  /** The snapshot from which a paged state reads. A later one from a peer need not replace it. */
  private long pagedIndex;

  public Snapshotter(
      ReplicaContext context,
      LocalState local,
      ExecutionWriter writer,
      Applier applier,
      @Nullable SnapshotDescriptor recovered) {
    this.context = context;
    this.local = local;
    this.writer = writer;
    this.applier = applier;
    sinceSnapshot = context.createStopwatch();
    if (recovered != null) {
      addCheckpoint(createLoadedCheckpoint(recovered));
      pagedIndex = recovered.position().index();
    }
    scheduleNextSnapshot();
  }

  public @Nullable SnapshotDescriptor getLatestSnapshot() {
    return checkpoints.isEmpty() ? null : checkpoints.getLast().snapshot();
  }

  /** Returns the digest of the latest snapshot's last entry, or null if it is unknown. */
  public @Nullable Long getLastEntryDigest() {
    EntryDigest entry = checkpoints.isEmpty() ? null : checkpoints.getLast().lastEntryDigest();
    return entry == null ? null : entry.digest();
  }

  /** Makes a snapshot of the present applied state due. */
  public void requestSnapshot() {
    requestedIndex = applier.getAppliedIndex();
  }

  /** Returns whether the snapshot of {@link #requestSnapshot} is not durable yet. */
  public boolean isSnapshotRequested() {
    return requestedIndex > (checkpoints.isEmpty() ? 0 : checkpoints.getLast().getIndex());
  }

  /** Makes a snapshot due, even if the latest one has the applied index. */
  public void forceSnapshot() {
    forced = true;
    context.requestFlushBy(context.getNowNanos());
  }

  /** Returns whether a snapshot has been forced or captured, and is not durable yet. */
  public boolean isSavePending() {
    return forced || saving;
  }

  /** Returns whether the latest snapshot is far smaller than the log from {@code index} to it. */
  public boolean isSmallerThanLogAfter(long index) {
    SnapshotDescriptor snapshot = getLatestSnapshot();
    return snapshot != null
        && local.log().estimateBytes(snapshot.position().index() - index)
            > snapshot.sizeBytes() + context.getLimits().maxBacklogBytes();
  }

  /** Captures or saves a snapshot if one is due. The caller has just applied entries. */
  public void saveSnapshotIfDue() {
    if (!saving && (forced || isSnapshotDue())) {
      saving = true;
      forced = false;
      applier.captureSnapshot(
          snapshot -> {
            captured =
                new DiskRequest.SaveSnapshot(applier.getState().getPrefix().position(), snapshot);
            capturedDigest = local.findEntryDigest(applier.getAppliedIndex());
            capturedAppliedBytes = applier.getAppliedBytes();
            capturedExecutionNanos = applier.getExecutionNanos();
          });
    }
    if (captured != null
        && local.disk().mayPersistCommit(captured.position())
        && local.disk().getFeed().isWrittenThrough(captured.position().index())) {
      context.submitDiskRequest(captured);
      captured = null;
    }
  }

  /**
   * Records a saved snapshot and compacts the log. Within a bound it keeps the snapshots at {@code
   * transferIndexes} with the entries after them, and the entries after {@code followerIndex}.
   */
  public void completeSave(
      DiskEvent.SnapshotSaved saved, Set<Long> transferIndexes, long followerIndex) {
    saving = false;
    sinceSnapshot.restart();
    SnapshotDescriptor snapshot = saved.snapshot();
    context.reportEvent(
        ProtocolEvent.SNAPSHOT_SAVED,
        "index %d, %d bytes, %d changed"
            .formatted(snapshot.position().index(), snapshot.sizeBytes(), saved.changedBytes()));
    addCheckpoint(new Checkpoint(snapshot, capturedAppliedBytes, capturedDigest));
    pagedIndex = Math.max(pagedIndex, snapshot.position().index());
    scheduleNextSnapshot();

    Checkpoint latest = checkpoints.getLast();
    long sizeBytes = latest.snapshot().sizeBytes();
    int oldestSlot =
        Math.max(
            findCheckpoint(MAX_RETAINED_INTERVALS, MAX_RETAINED_INTERVALS * sizeBytes),
            findCheckpoint(1, saved.logLimitBytes()));
    long oldestIndex = oldestSlot < 0 ? 0 : checkpoints.get(oldestSlot).getIndex();
    checkpoints.subList(0, Math.max(0, oldestSlot)).clear();
    deleteOldSnapshots(transferIndexes.stream().filter(index -> index >= oldestIndex));
    if (checkpoints.size() > 1) {
      long neededIndex = transferIndexes.stream().reduce(followerIndex, Math::min);
      int keptSlot = Math.max(0, findCheckpoint(1, sizeBytes / KEPT_LOG_DIVISOR));
      writer.compactLog(
          Math.min(Math.max(neededIndex, oldestIndex), checkpoints.get(keptSlot).getIndex()));
    }
  }

  /** Records a snapshot that came from a peer, and that may have {@code replacedState}. */
  public void completeInstall(SnapshotDescriptor snapshot, boolean replacedState) {
    if (replacedState) {
      pagedIndex = snapshot.position().index();
      if (captured != null) {
        // It may refer to the files of the former state.
        captured = null;
        saving = false;
      }
    }
    addCheckpoint(createLoadedCheckpoint(snapshot));
    scheduleNextSnapshot();
    checkpoints.subList(0, checkpoints.size() - 1).clear();
    // A paged state will read from the snapshot that is being saved, although that is older.
    if (!saving) {
      deleteOldSnapshots(Stream.empty());
    }
  }

  private void deleteOldSnapshots(Stream<Long> transferIndexes) {
    context.submitDiskRequest(
        new DiskRequest.DeleteSnapshots(
            checkpoints.getLast().getIndex(),
            applier.getLoads().getPager() == null ? Set.of() : Set.of(pagedIndex),
            transferIndexes.collect(Collectors.toUnmodifiableSet())));
  }

  /** Without a new entry, the snapshot replaces the latest one, which may refer to damage. */
  private boolean isNeededByPager() {
    Pager pager = applier.getLoads().getPager();
    return pager != null
        && pager.needsSnapshot()
        && sinceSnapshot.hasElapsed(MIN_PAGER_INTERVAL_NANOS);
  }

  /**
   * Returns the slot of the newest checkpoint that is at least {@code intervalCount} snapshots and
   * {@code logBytes} of log before the latest, or a negative number.
   */
  private int findCheckpoint(int intervalCount, long logBytes) {
    long maxAppliedBytes = checkpoints.getLast().appliedBytes() - logBytes;
    int slot = checkpoints.size() - 1 - intervalCount;
    while (slot >= 0 && checkpoints.get(slot).appliedBytes() > maxAppliedBytes) {
      slot--;
    }
    return slot;
  }

  private Checkpoint createLoadedCheckpoint(SnapshotDescriptor snapshot) {
    return new Checkpoint(
        snapshot, applier.getAppliedBytes(), local.findEntryDigest(snapshot.position().index()));
  }

  private void addCheckpoint(Checkpoint checkpoint) {
    if (checkpoints.isEmpty() || checkpoint.getIndex() > checkpoints.getLast().getIndex()) {
      checkpoints.add(checkpoint);
    } else if (checkpoint.getIndex() == checkpoints.getLast().getIndex()) {
      // Storage now serves only this descriptor, whose size may differ.
      Checkpoint replaced = checkpoints.removeLast();
      checkpoints.add(
          new Checkpoint(
              checkpoint.snapshot(),
              replaced.appliedBytes(),
              replaced.lastEntryDigest() == null
                  ? checkpoint.lastEntryDigest()
                  : replaced.lastEntryDigest()));
    }
  }

  /** A snapshot stands for a log with client entries, so a log without them gets none. */
  private boolean isSnapshotDue() {
    Limits limits = context.getLimits();
    long extraBytes =
        sinceSnapshot.hasElapsed(limits.getMinSnapshotIntervalNanos())
            ? 0
            : limits.snapshotIntervalBytes();
    return isSnapshotRequested()
        || ((applier.getAppliedBytes() >= nextSnapshotBytes + extraBytes
                || (applier.getLoads().getCommandLoadBytes() >= nextSnapshotLoadBytes
                    && extraBytes == 0)
                || isNeededByPager()
                || applier.getExecutionNanos() - capturedExecutionNanos >= MAX_REPLAY_NANOS)
            && local.log().hasClientEntriesThrough(applier.getAppliedIndex()));
  }

  /**
   * A restart replays the interval, which so bounds how soon writes resume. A random part keeps the
   * replicas from saving together.
   */
  private void scheduleNextSnapshot() {
    long intervalBytes = context.getLimits().snapshotIntervalBytes();
    long randomBytes = context.getRandom().nextLong(intervalBytes / 2 + 1);
    nextSnapshotBytes = applier.getAppliedBytes() + intervalBytes + randomBytes;
    nextSnapshotLoadBytes =
        applier.getLoads().getCommandLoadBytes()
            + (long) (MIN_REPLAY_LOAD_BYTES * (1 + (double) randomBytes / intervalBytes));
  }
}
