package io.sunlog.core.snapshot;

import io.sunlog.core.apply.AppliedState;
import io.sunlog.core.apply.Applier;
import io.sunlog.core.disk.DiskRequest;
import io.sunlog.core.disk.SnapshotDescriptor;
import io.sunlog.core.host.LocalState;
import io.sunlog.core.host.ProtocolEvent;
import io.sunlog.core.host.ReplicaContext;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Takes a snapshot whenever the log has grown enough, and deletes what snapshots make needless. */
public final class Snapshotter {
  /** A slow follower can keep the log back to this many snapshots, which bounds the disk use. */
  private static final int MAX_RETAINED_INTERVALS = 4;

  private final ReplicaContext context;
  private final LocalState local;
  private final Applier applier;

  /** The recent snapshots, oldest first. Only the newest is sure to have a file. */
  private final List<SnapshotDescriptor> snapshots = new ArrayList<>();

  private DiskRequest.@Nullable SaveSnapshot captured;
  private boolean saving;
  private long nextSnapshotBytes;

  public Snapshotter(
      ReplicaContext context,
      LocalState local,
      Applier applier,
      @Nullable SnapshotDescriptor recovered) {
    this.context = context;
    this.local = local;
    this.applier = applier;
    if (recovered != null) {
      snapshots.add(recovered);
    }
    scheduleNextSnapshot();
  }

  public @Nullable SnapshotDescriptor getLatestSnapshot() {
    return snapshots.isEmpty() ? null : snapshots.getLast();
  }

  /** Captures or saves a snapshot if one is due. The caller has just applied entries. */
  public void saveSnapshotIfDue() {
    if (captured == null && !saving && isSnapshotDue()) {
      AppliedState state = applier.getState();
      captured =
          new DiskRequest.SaveSnapshot(state.getPrefix().position(), state.captureSnapshot());
    }
    if (captured != null && local.disk().getFeed().isWrittenThrough(captured.position().index())) {
      context.submitDiskRequest(captured);
      captured = null;
      saving = true;
    }
  }

  /**
   * Records a saved snapshot and compacts the log. It keeps the log since the previous snapshot,
   * and within a bound the snapshots and entries from {@code neededIndex} on.
   */
  public void completeSave(SnapshotDescriptor snapshot, long neededIndex) {
    saving = false;
    context.reportEvent(
        ProtocolEvent.SNAPSHOT_SAVED,
        "index " + snapshot.position().index() + ", " + snapshot.sizeBytes() + " bytes");
    addSnapshot(snapshot);
    long oldestIndex =
        snapshots.size() > MAX_RETAINED_INTERVALS ? getIndex(snapshots.removeFirst()) : 0;
    long retainedIndex = Math.max(neededIndex, oldestIndex);
    context.submitDiskRequest(
        new DiskRequest.DeleteSnapshots(Math.min(retainedIndex, getIndex(snapshots.getLast()))));
    long previousIndex = snapshots.size() > 1 ? getIndex(snapshots.get(snapshots.size() - 2)) : 0;
    long throughIndex =
        Math.min(Math.min(retainedIndex, previousIndex), local.disk().getDurableIndex());
    if (throughIndex > local.log().getBase().index()) {
      local.log().compactThrough(throughIndex);
      context.submitDiskRequest(new DiskRequest.CompactLog(throughIndex));
    }
  }

  /** Records a snapshot that came from a peer. */
  public void completeInstall(SnapshotDescriptor snapshot) {
    addSnapshot(snapshot);
    snapshots.subList(0, snapshots.size() - 1).clear();
    context.submitDiskRequest(new DiskRequest.DeleteSnapshots(getIndex(snapshots.getLast())));
  }

  private void addSnapshot(SnapshotDescriptor snapshot) {
    if (snapshots.isEmpty() || getIndex(snapshot) > getIndex(snapshots.getLast())) {
      snapshots.add(snapshot);
    }
    scheduleNextSnapshot();
  }

  /** A snapshot stands for a log with client entries, so a log without them gets none. */
  private boolean isSnapshotDue() {
    return applier.getAppliedBytes() >= nextSnapshotBytes
        && local.log().hasClientEntriesThrough(applier.getAppliedIndex());
  }

  /**
   * The interval is at least the last snapshot's size, so that snapshots at most double the bytes
   * written. A random part keeps the replicas from taking theirs together.
   */
  private void scheduleNextSnapshot() {
    long intervalBytes =
        Math.max(
            context.getLimits().snapshotIntervalBytes(),
            snapshots.isEmpty() ? 0 : snapshots.getLast().sizeBytes());
    nextSnapshotBytes =
        applier.getAppliedBytes()
            + intervalBytes
            + context.getRandom().nextLong(intervalBytes / 2 + 1);
  }

  private static long getIndex(SnapshotDescriptor snapshot) {
    return snapshot.position().index();
  }
}
