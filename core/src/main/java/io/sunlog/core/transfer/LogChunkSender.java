package io.sunlog.core.transfer;

import io.sunlog.core.execution.Snapshotter;
import io.sunlog.core.model.disk.DiskEvent;
import io.sunlog.core.model.disk.DiskRequest;
import io.sunlog.core.model.log.LogEntry;
import io.sunlog.core.model.log.SnapshotDescriptor;
import io.sunlog.core.model.message.Message;
import io.sunlog.core.state.LocalState;
import io.sunlog.core.state.context.ReplicaContext;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;

/** Serves committed entries to peers that catch up, or offers them a snapshot instead. */
public final class LogChunkSender {
  private static final long MAX_PENDING_READ_BYTES =
      (long) LogChunkReceiver.SIZE_TOLERANCE * TransferPacer.MAX_PENDING_BYTES;

  private static final class Requester {
    final ReplicaContext.Stopwatch sinceRequest;
    final ArrayDeque<DiskRequest.ReadEntries> pendingReads = new ArrayDeque<>();
    long pendingReadBytes;
    long commitIndex;

    Requester(ReplicaContext.Stopwatch sinceRequest) {
      this.sinceRequest = sinceRequest;
    }
  }

  private final ReplicaContext context;
  private final LocalState local;
  private final Snapshotter snapshotter;
  private final SnapshotSender snapshotSender;
  private final Requester[] requesters;

  public LogChunkSender(
      ReplicaContext context,
      LocalState local,
      Snapshotter snapshotter,
      SnapshotSender snapshotSender) {
    this.context = context;
    this.local = local;
    this.snapshotter = snapshotter;
    this.snapshotSender = snapshotSender;
    requesters = new Requester[context.getReplicaCount()];
    Arrays.setAll(requesters, _ -> new Requester(context.createStopwatch()));
  }

  public void handleRequest(int peer, Message.LogChunkRequest request) {
    Requester requester = requesters[peer];
    requester.sinceRequest.restart();
    requester.commitIndex = request.commitIndex();
    long fromIndex = request.fromIndex();
    long throughIndex = Math.min(request.throughIndex(), getAvailableIndex());
    SnapshotDescriptor snapshot = snapshotter.getLatestSnapshot();
    if (snapshot != null
        && (fromIndex <= local.log().getBase().index()
            || (request.initial() && snapshotter.isSmallerThanLogAfter(fromIndex - 1)))) {
      snapshotSender.retainSnapshot(peer, snapshot);
      context.sendMessage(
          peer,
          new Message.SnapshotOffer(
              local.terms().getTerm(), snapshot, snapshotter.getLastEntryDigest()));
    } else if (fromIndex > throughIndex) {
      sendChunk(peer, fromIndex, List.of());
    } else if (requester.pendingReads.size() < TransferPacer.MAX_PENDING_REQUESTS
        && requester.pendingReadBytes < MAX_PENDING_READ_BYTES) {
      int maxBytes =
          Math.min(
              request.maxBytes(),
              LogChunkReceiver.SIZE_TOLERANCE * context.getLimits().snapshotChunkBytes());
      DiskRequest.ReadEntries read =
          new DiskRequest.ReadEntries(peer, fromIndex, throughIndex, maxBytes);
      requester.pendingReads.addLast(read);
      requester.pendingReadBytes += maxBytes;
      context.submitDiskRequest(read);
    }
  }

  /** Sends the entries of {@code event}. Returns false if this sender did not request the read. */
  public boolean completeRead(DiskEvent.EntriesRead event) {
    DiskRequest.ReadEntries read = event.request();
    Requester requester = requesters[read.follower()];
    if (!read.equals(requester.pendingReads.peekFirst())) {
      return false;
    }
    requester.pendingReadBytes -= requester.pendingReads.removeFirst().maxBytes();
    // A batch that spans two ranges belongs to the first.
    sendChunk(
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
        .filter(requester -> !requester.sinceRequest.hasElapsed(SnapshotSender.RETENTION_NANOS))
        .mapToLong(requester -> requester.commitIndex)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  private long getAvailableIndex() {
    return Math.min(local.log().getCommitIndex(), local.disk().getDurableIndex());
  }

  private void sendChunk(int peer, long fromIndex, List<LogEntry> entries) {
    context.sendMessage(
        peer,
        new Message.LogChunk(local.terms().getTerm(), fromIndex, entries, getAvailableIndex()));
  }
}
