package io.sunlog.core.transfer;

import io.sunlog.core.execution.Applier;
import io.sunlog.core.execution.StateLoads;
import io.sunlog.core.model.disk.DiskEvent;
import io.sunlog.core.model.disk.DiskRequest;
import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.model.support.ReplicaSets;
import io.sunlog.core.model.support.Timeouts;
import io.sunlog.core.state.LocalState;
import io.sunlog.core.state.context.ProtocolEvent;
import io.sunlog.core.state.context.ReplicaContext;
import io.sunlog.statemachine.Pager;
import io.sunlog.statemachine.StoredBytes;
import io.sunlog.statemachine.StoredUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Fetches the damaged units of a paged state from peers, one at a time, and serves theirs. A unit's
 * checksum names its version, so any peer that stores those bytes will do.
 */
public final class UnitRepairer {
  private static final long RETRY_INTERVAL_NANOS = 500 * Timeouts.MILLISECOND;
  private static final long REPLY_TIMEOUT_NANOS = 2000 * Timeouts.MILLISECOND;

  /** One unit's round of the connected peers. */
  private static final class Fetch {
    final Pager pager;
    final StoredUnit unit;
    final List<byte[]> chunks = new ArrayList<>();
    long receivedBytes;
    int source = Membership.NO_REPLICA;
    int triedSources = ReplicaSets.EMPTY;

    /** Whether a peer lacks the unit, but has applied more than this replica. */
    boolean superseded;

    Fetch(Pager pager, StoredUnit unit) {
      this.pager = pager;
      this.unit = unit;
    }
  }

  private final ReplicaContext context;
  private final LocalState local;
  private final Applier applier;
  private final StateLoads loads;
  private final ReplicaContext.Stopwatch sinceRequest;
  private final ReplicaContext.Stopwatch sinceFailedRound;
  private @Nullable Fetch fetch;
  private int roundCount;

  /** The set of the peers for which a read is pending. */
  private int servedPeers = ReplicaSets.EMPTY;

  public UnitRepairer(ReplicaContext context, LocalState local, Applier applier) {
    this.context = context;
    this.local = local;
    this.applier = applier;
    loads = applier.getLoads();
    sinceRequest = context.createStopwatch();
    sinceFailedRound = context.createStopwatch();
  }

  public void advanceTime() {
    if (fetch == null && sinceFailedRound.hasElapsed(RETRY_INTERVAL_NANOS)) {
      startFetch();
    } else if (fetch != null
        && fetch.receivedBytes < fetch.unit.length()
        && sinceRequest.hasElapsed(REPLY_TIMEOUT_NANOS)) {
      switchSource(fetch);
    }
  }

  /** Counts a part of a chunk as progress, as one can take longer than the timeout. */
  public void recordPartialMessage(int sender) {
    if (fetch != null && sender == fetch.source) {
      sinceRequest.restart();
    }
  }

  public void handleRequest(int peer, Message.UnitChunkRequest request) {
    Pager pager = loads.getPager();
    Optional<StoredBytes> bytes =
        pager == null || request.offset() >= request.length()
            ? Optional.empty()
            : pager.findStoredBytes(
                new StoredUnit(request.name(), request.length(), request.checksum()));
    if (bytes.isEmpty()) {
      sendChunk(peer, request, new byte[0]);
    } else if (!ReplicaSets.contains(servedPeers, peer)) {
      servedPeers |= ReplicaSets.of(peer);
      long length =
          Math.min(request.length() - request.offset(), context.getLimits().snapshotChunkBytes());
      context.submitDiskRequest(
          new DiskRequest.ReadUnitChunk(
              peer, request, bytes.get().sliceRange(request.offset(), length)));
    }
  }

  public void completeRead(DiskEvent.UnitChunkRead event) {
    servedPeers &= ~ReplicaSets.of(event.request().peer());
    sendChunk(event.request().peer(), event.request().message(), event.data());
  }

  private void sendChunk(int peer, Message.UnitChunkRequest request, byte[] data) {
    context.sendMessage(
        peer,
        new Message.UnitChunk(
            request.checksum(), request.offset(), applier.getAppliedIndex(), data));
  }

  public void handleChunk(int sender, Message.UnitChunk chunk) {
    if (fetch == null
        || sender != fetch.source
        || chunk.checksum() != fetch.unit.checksum()
        || chunk.offset() != fetch.receivedBytes
        || fetch.receivedBytes >= fetch.unit.length()) {
      return;
    }
    if (chunk.data().length == 0) {
      fetch.superseded |= chunk.appliedIndex() > applier.getAppliedIndex();
      switchSource(fetch);
      return;
    }
    fetch.chunks.add(chunk.data());
    fetch.receivedBytes += chunk.data().length;
    if (fetch.receivedBytes < fetch.unit.length()) {
      requestChunk(fetch);
    } else {
      context.submitDiskRequest(new DiskRequest.RepairUnit(fetch.pager, fetch.unit, fetch.chunks));
    }
  }

  public void completeRepair(DiskEvent.UnitRepaired event) {
    if (fetch == null) {
      return;
    }
    if (!event.valid()) {
      fetch.chunks.clear();
      fetch.receivedBytes = 0;
      switchSource(fetch);
      return;
    }
    context.reportEvent(
        ProtocolEvent.STATE_DAMAGE_REPAIRED,
        fetch.unit.name() + " from " + context.getReplicaId(fetch.source));
    fetch = null;
    startFetch();
  }

  /** The unit for which an entry waits goes first, and the others take turns. */
  private void startFetch() {
    loads.retryFailedLoads();
    Pager pager = loads.getPager();
    List<StoredUnit> damaged = pager == null ? List.of() : pager.listDamagedUnits();
    if (pager != null && !damaged.isEmpty()) {
      StoredUnit next = damaged.get(Math.floorMod(roundCount++, damaged.size()));
      fetch = new Fetch(pager, damaged.stream().filter(this::blocksEntry).findAny().orElse(next));
      switchSource(fetch);
    }
  }

  private boolean blocksEntry(StoredUnit unit) {
    return loads.getFailedEntryUnits().contains(unit.name());
  }

  private void switchSource(Fetch current) {
    current.source =
        TransferSources.findNearestSource(
            local, peer -> !ReplicaSets.contains(current.triedSources, peer));
    if (current.source != Membership.NO_REPLICA) {
      current.triedSources |= ReplicaSets.of(current.source);
      requestChunk(current);
      return;
    }
    fetch = null;
    sinceFailedRound.restart();
    // The peers have only later versions, to which this replica can never get by applying entries.
    if (current.superseded && blocksEntry(current.unit) && local.disk().isStalled()) {
      context.submitDiskRequest(new DiskRequest.RejectSnapshot(current.pager, current.unit.name()));
    }
  }

  private void requestChunk(Fetch current) {
    sinceRequest.restart();
    StoredUnit unit = current.unit;
    context.sendMessage(
        current.source,
        new Message.UnitChunkRequest(
            unit.name(), unit.length(), unit.checksum(), current.receivedBytes));
  }
}
