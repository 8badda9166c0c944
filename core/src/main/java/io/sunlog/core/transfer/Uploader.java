package io.sunlog.core.transfer;

import io.sunlog.core.execution.Applier;
import io.sunlog.core.execution.Snapshotter;
import io.sunlog.core.model.disk.DiskEvent;
import io.sunlog.core.model.disk.DiskRequest;
import io.sunlog.core.model.log.LogEntry;
import io.sunlog.core.model.log.SnapshotDescriptor;
import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.message.TransferObject;
import io.sunlog.core.model.support.Timeouts;
import io.sunlog.core.state.LocalState;
import io.sunlog.core.state.context.ReplicaContext;
import io.sunlog.statemachine.Pager;
import io.sunlog.statemachine.StoredBytes;
import io.sunlog.statemachine.StoredUnit;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Answers the peers' fetches, and drops those beyond a peer's window. */
public final class Uploader {
  /** How long after a peer's last fetch its object is kept. */
  static final long RETENTION_NANOS = 10_000 * Timeouts.MILLISECOND;

  private static final long MAX_PENDING_READ_BYTES =
      (long) Download.SIZE_TOLERANCE * TransferPacer.MAX_PENDING_BYTES;

  private static final class Requester {
    final ArrayDeque<DiskRequest> pendingReads = new ArrayDeque<>();
    final ReplicaContext.Stopwatch sinceLogFetch;
    final ReplicaContext.Stopwatch sinceSnapshotFetch;
    long pendingReadBytes;
    long commitIndex;
    long snapshotIndex;

    Requester(ReplicaContext context) {
      sinceLogFetch = context.createStopwatch();
      sinceSnapshotFetch = context.createStopwatch();
    }
  }

  private final ReplicaContext context;
  private final LocalState local;
  private final Applier applier;
  private final Snapshotter snapshotter;
  private final UploadBuffers buffers;
  private final Requester[] requesters;

  public Uploader(
      ReplicaContext context, LocalState local, Applier applier, Snapshotter snapshotter) {
    this.context = context;
    this.local = local;
    this.applier = applier;
    this.snapshotter = snapshotter;
    buffers = new UploadBuffers(context);
    requesters = new Requester[context.getReplicaCount()];
    Arrays.setAll(requesters, _ -> new Requester(context));
  }

  public UploadBuffers getBuffers() {
    return buffers;
  }

  public void handleFetch(int peer, Message.Fetch fetch) {
    switch (fetch.object()) {
      case TransferObject.CommittedLog log -> serveLog(peer, fetch, log.initialIndex());
      case TransferObject.SnapshotFile file -> {
        retainSnapshot(peer, file.snapshot());
        readChunk(peer, fetch, null);
      }
      case TransferObject.StateUnit unit -> serveUnit(peer, fetch, unit);
      case TransferObject.ProxyResult result -> {
        if (!buffers.trySendChunk(peer, fetch)) {
          sendRefusal(peer, result);
        }
      }
      case TransferObject.FeedPage _
          when fetch.offset() > 0 && buffers.trySendChunk(peer, fetch) -> {}
      case TransferObject.FeedPage _,
          TransferObject.FeedGap _,
          TransferObject.FeedPart _,
          TransferObject.SnapshotLayout _ ->
          readChunk(peer, fetch, null);
    }
  }

  public void completeRead(DiskEvent.ChunkRead event) {
    int peer = event.request().peer();
    Message.Fetch fetch = event.request().fetch();
    var _ = removeRead(peer, event.request(), fetch.maxBytes());
    if (event.reply() == null) {
      sendRefusal(peer, fetch.object());
    } else if (event.reply() instanceof Message.Chunk(TransferObject.FeedPage _, _, _, var page)) {
      buffers.sendPage(peer, fetch, page);
    } else {
      context.sendMessage(peer, event.reply());
    }
  }

  /** Sends the entries of {@code event}. Returns false if no fetch has caused the read. */
  public boolean completeRead(DiskEvent.EntriesRead event) {
    DiskRequest.ReadEntries read = event.request();
    if (!removeRead(read.follower(), read, read.maxBytes())) {
      return false;
    }
    // A batch that spans two ranges belongs to the first.
    sendEntries(
        read.follower(),
        read.fromIndex(),
        event.entries().stream()
            .filter(entry -> entry.getFirstIndex() >= read.fromIndex())
            .toList());
    return true;
  }

  /** Returns the last index before what a peer still has to fetch. */
  public long getNeededIndex() {
    return Arrays.stream(requesters)
        .filter(requester -> !requester.sinceLogFetch.hasElapsed(RETENTION_NANOS))
        .mapToLong(requester -> requester.commitIndex)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  /** Returns the indexes of the snapshots in transfer. */
  public Set<Long> getNeededSnapshots() {
    return Arrays.stream(requesters)
        .filter(requester -> !requester.sinceSnapshotFetch.hasElapsed(RETENTION_NANOS))
        .map(requester -> requester.snapshotIndex)
        .collect(Collectors.toUnmodifiableSet());
  }

  private void serveLog(int peer, Message.Fetch fetch, long initialIndex) {
    requesters[peer].sinceLogFetch.restart();
    requesters[peer].commitIndex = fetch.neededOffset() - 1;
    long fromIndex = fetch.offset();
    long throughIndex = Math.min(fromIndex + fetch.length() - 1, getAvailableIndex());
    SnapshotDescriptor snapshot = snapshotter.getLatestSnapshot();
    if (fromIndex == 0
        && (snapshot == null || snapshot.position().index() < fetch.neededOffset())) {
      // The peer replaces a damaged state, and repeats its fetch.
      snapshotter.requestSnapshot();
    } else if (snapshot != null
        && (fromIndex <= local.log().getBase().index()
            || (fromIndex == initialIndex && snapshotter.isSmallerThanLogAfter(fromIndex - 1)))) {
      retainSnapshot(peer, snapshot);
      context.sendMessage(
          peer,
          new Message.Offer(
              new TransferObject.SnapshotFile(
                  local.terms().getTerm(), snapshot, snapshotter.getLastEntryDigest())));
    } else if (fromIndex > throughIndex) {
      sendEntries(peer, fromIndex, List.of());
    } else {
      submitRead(
          peer,
          new DiskRequest.ReadEntries(peer, fromIndex, throughIndex, fetch.maxBytes()),
          fetch.maxBytes());
    }
  }

  private void serveUnit(int peer, Message.Fetch fetch, TransferObject.StateUnit unit) {
    Pager pager = applier.getLoads().getPager();
    Optional<StoredBytes> bytes =
        pager == null || fetch.offset() >= unit.length()
            ? Optional.empty()
            : pager.findStoredBytes(new StoredUnit(unit.name(), unit.length(), unit.checksum()));
    if (bytes.isPresent()) {
      readChunk(peer, fetch, bytes.get());
    } else {
      sendRefusal(peer, unit);
    }
  }

  /** Keeps {@code snapshot} and the log after it for {@code peer}. */
  private void retainSnapshot(int peer, SnapshotDescriptor snapshot) {
    requesters[peer].sinceSnapshotFetch.restart();
    requesters[peer].snapshotIndex = snapshot.position().index();
  }

  private void readChunk(int peer, Message.Fetch fetch, @Nullable StoredBytes bytes) {
    submitRead(peer, new DiskRequest.ReadChunk(peer, fetch, bytes), fetch.maxBytes());
  }

  private void submitRead(int peer, DiskRequest read, int maxBytes) {
    Requester requester = requesters[peer];
    if (requester.pendingReads.size() < TransferPacer.MAX_PENDING_REQUESTS
        && requester.pendingReadBytes < MAX_PENDING_READ_BYTES) {
      requester.pendingReads.addLast(read);
      requester.pendingReadBytes += maxBytes;
      context.submitDiskRequest(read);
    }
  }

  private boolean removeRead(int peer, DiskRequest read, int maxBytes) {
    boolean pending = requesters[peer].pendingReads.remove(read);
    requesters[peer].pendingReadBytes -= pending ? maxBytes : 0;
    return pending;
  }

  private long getAvailableIndex() {
    return Math.min(local.log().getCommitIndex(), local.disk().getDurableIndex());
  }

  private void sendEntries(int peer, long fromIndex, List<LogEntry> entries) {
    context.sendMessage(
        peer,
        new Message.LogChunk(local.terms().getTerm(), fromIndex, entries, getAvailableIndex()));
  }

  private void sendRefusal(int peer, TransferObject object) {
    context.sendMessage(peer, new Message.Refusal(object, applier.getAppliedIndex()));
  }
}
