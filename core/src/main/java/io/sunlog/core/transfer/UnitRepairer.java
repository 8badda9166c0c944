package io.sunlog.core.transfer;

import io.sunlog.core.execution.Applier;
import io.sunlog.core.execution.Snapshotter;
import io.sunlog.core.execution.StateLoads;
import io.sunlog.core.model.disk.DiskEvent;
import io.sunlog.core.model.disk.DiskRequest;
import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.message.TransferObject;
import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.model.support.ReplicaSets;
import io.sunlog.core.model.support.Timeouts;
import io.sunlog.core.state.LocalState;
import io.sunlog.core.state.context.ProtocolEvent;
import io.sunlog.core.state.context.ReplicaContext;
import io.sunlog.statemachine.Pager;
import io.sunlog.statemachine.StoredUnit;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Fetches the damaged units of a paged state from peers, one at a time. A unit's checksum names its
 * version, so any peer that stores those bytes will do. If none does, a snapshot brings the stored
 * version up to date, or a peer's snapshot replaces a state that cannot apply its next entry.
 */
public final class UnitRepairer {
  /** One unit's round of the connected peers. */
  private static final class Repair {
    final Pager pager;
    final StoredUnit unit;
    final List<byte[]> chunks = new ArrayList<>();

    /** Null while storage verifies the chunks. */
    @Nullable Download download;

    int source = Membership.NO_REPLICA;
    int triedSources = ReplicaSets.EMPTY;

    /** The set of the peers that lack the unit, but have applied more than this replica. */
    int supersedingSources = ReplicaSets.EMPTY;

    Repair(Pager pager, StoredUnit unit) {
      this.pager = pager;
      this.unit = unit;
    }
  }

  private final ReplicaContext context;
  private final LocalState local;
  private final Applier applier;
  private final StateLoads loads;
  private final Snapshotter snapshotter;
  private final CatchUp catchUp;
  private final Downloader downloader;
  private final ReplicaContext.Stopwatch sinceFailedRound;
  private @Nullable Repair repair;
  private int roundCount;

  public UnitRepairer(
      ReplicaContext context,
      LocalState local,
      Applier applier,
      Snapshotter snapshotter,
      CatchUp catchUp,
      Downloader downloader) {
    this.context = context;
    this.local = local;
    this.applier = applier;
    loads = applier.getLoads();
    this.snapshotter = snapshotter;
    this.catchUp = catchUp;
    this.downloader = downloader;
    sinceFailedRound = context.createStopwatch();
  }

  public void advanceTime() {
    if (repair == null && sinceFailedRound.hasElapsed(Timeouts.CONTACT_TIMEOUT_NANOS)) {
      startRepair();
    }
  }

  public void flush() {
    if (repair == null || repair.download == null) {
      return;
    }
    Download download = repair.download;
    for (Message.Chunk chunk = download.pollChunk(); chunk != null; chunk = download.pollChunk()) {
      repair.chunks.add(chunk.data());
    }
    if (download.isComplete()) {
      download.cancel();
      repair.download = null;
      context.submitDiskRequest(
          new DiskRequest.RepairUnit(repair.pager, repair.unit, repair.chunks));
    } else if (download.hasFailed()) {
      Message.Refusal refusal = download.getRefusal();
      if (refusal != null && refusal.appliedIndex() > applier.getAppliedIndex()) {
        repair.supersedingSources |= ReplicaSets.of(repair.source);
      }
      switchSource(repair);
    }
  }

  public void completeRepair(DiskEvent.UnitRepaired event) {
    if (repair == null) {
      return;
    }
    if (!event.valid()) {
      repair.chunks.clear();

      switchSource(repair);
      return;
    }
    context.reportEvent(
        ProtocolEvent.STATE_DAMAGE_REPAIRED,
        repair.unit.name() + " from " + context.getReplicaId(repair.source));
    repair = null;
    startRepair();
  }

  /** The unit for which an entry waits goes first, and the others take turns. */
  private void startRepair() {
    loads.retryFailedLoads();
    Pager pager = loads.getPager();
    List<StoredUnit> damaged = pager == null ? List.of() : pager.listDamagedUnits();
    if (pager != null && !damaged.isEmpty()) {
      StoredUnit next = damaged.get(Math.floorMod(roundCount++, damaged.size()));
      repair = new Repair(pager, damaged.stream().filter(this::blocksEntry).findAny().orElse(next));
      switchSource(repair);
    }
  }

  private boolean blocksEntry(StoredUnit unit) {
    return loads.getFailedEntryUnits().contains(unit.name());
  }

  private void switchSource(Repair current) {
    current.source =
        TransferSources.findNearestSource(
            local, peer -> !ReplicaSets.contains(current.triedSources, peer));
    if (current.source != Membership.NO_REPLICA) {
      current.triedSources |= ReplicaSets.of(current.source);
      if (current.download == null) {
        StoredUnit unit = current.unit;
        TransferObject object =
            new TransferObject.StateUnit(unit.name(), unit.length(), unit.checksum());
        current.download =
            downloader.startDownload(object, current.source, Download.Priority.URGENT);
      } else {
        current.download.switchSource(current.source);
        current.download.recordProgress();
      }
      return;
    }
    if (current.download != null) {
      current.download.cancel();
    }
    repair = null;
    sinceFailedRound.restart();
    if (!blocksEntry(current.unit)) {
      // The peers that have refused now store the present version. This makes it the requested one.
      snapshotter.requestSnapshot();
    } else if (applier.getApplicableIndex() == applier.getAppliedIndex()) {
      // The peers have only later versions, to which this replica cannot get by applying entries.
      catchUp.requestSnapshot(current.supersedingSources, applier.getAppliedIndex() + 1);
    }
  }
}
