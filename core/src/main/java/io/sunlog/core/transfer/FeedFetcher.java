package io.sunlog.core.transfer;

import io.sunlog.core.model.disk.DiskEvent;
import io.sunlog.core.model.disk.DiskRequest;
import io.sunlog.core.model.log.FeedExtent;
import io.sunlog.core.model.log.IndexSet;
import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.state.context.ReplicaContext;
import org.jspecify.annotations.Nullable;

/**
 * Fetches the feed's gaps, one {@link FeedExtent} at a time. Records with too few copies come
 * first. Then the newest do, so the transfer ends at this replica's expiry index.
 */
final class FeedFetcher {

  private static final class Transfer {
    final IndexSet.Range gap;
    @Nullable FeedExtent extent;
    long requestedBytes;
    long receivedBytes;

    Transfer(IndexSet.Range gap) {
      this.gap = gap;
    }
  }

  private final ReplicaContext context;
  private final PeerFeeds peerFeeds;

  private final TransferTimer timer;
  private int source = Membership.NO_REPLICA;
  private TransferPacer pacer;
  private @Nullable Transfer transfer;
  private boolean importing;
  private long unwrittenBytes;

  FeedFetcher(ReplicaContext context, PeerFeeds peerFeeds) {
    this.context = context;
    this.peerFeeds = peerFeeds;

    timer = TransferTimer.createWithFixedTimeout(context);
    pacer = new TransferPacer(context);
  }

  /** Starts to fetch the last of the {@code missing} indexes that a connected peer stores. */
  void startTransferIfIdle(IndexSet missing) {
    if (transfer != null || importing) {
      return;
    }
    IndexSet available = missing.intersectWith(peerFeeds.getReachableIndexes());
    if (available.isEmpty()) {
      return;
    }
    IndexSet underReplicated = peerFeeds.findUnderReplicated(available);
    IndexSet.Range gap =
        (underReplicated.isEmpty() ? available : underReplicated).ranges().getLast();
    int selected = peerFeeds.selectSource(gap.last());
    if (selected == Membership.NO_REPLICA) {
      return;
    }
    if (selected != source || timer.hasSourceTimedOut()) {
      source = selected;
      pacer = new TransferPacer(context);
    }
    transfer = new Transfer(gap);
    timer.recordProgress();
    context.sendMessage(source, new Message.FeedExtentRequest(gap));
  }

  void handleExtent(int sender, Message.FeedExtentReply reply) {
    if (transfer == null
        || sender != source
        || transfer.extent != null
        || !transfer.gap.equals(reply.gap())) {
      return;
    }
    if (reply.extent() == null) {
      abortTransfer();

    } else {
      transfer.extent = reply.extent();
      timer.recordProgress();
    }
  }

  void handleChunk(int sender, Message.FeedChunk chunk) {
    if (transfer == null || sender != source || !chunk.extent().equals(transfer.extent)) {
      return;
    }
    pacer.recordResponse(chunk.offset(), chunk.data().length);
    if (chunk.data().length == 0) {
      abortTransfer();
    } else if (chunk.offset() == transfer.receivedBytes) {
      timer.recordProgress();
      transfer.receivedBytes += chunk.data().length;
      transfer.requestedBytes = Math.max(transfer.requestedBytes, transfer.receivedBytes);
      unwrittenBytes += chunk.data().length;
      context.submitDiskRequest(
          new DiskRequest.WriteFeedChunk(chunk.extent(), chunk.offset(), chunk.data()));
      if (transfer.receivedBytes >= chunk.extent().sizeBytes()) {
        context.submitDiskRequest(new DiskRequest.ImportFeedExtent(chunk.extent()));
        importing = true;
        transfer = null;
      }
    }
  }

  void completeChunkWrite(int sizeBytes) {
    unwrittenBytes -= sizeBytes;
  }

  void completeImport(DiskEvent.FeedExtentImported event) {
    importing = false;
    if (!event.valid()) {
      abortTransfer();
    }
  }

  void advanceTime() {
    if (transfer == null) {
      return;
    }
    if (timer.hasSourceTimedOut()) {
      abortTransfer();
    } else if (timer.startAttemptIfDue()) {
      pacer.cancelRequests();
      transfer.requestedBytes = transfer.receivedBytes;
      if (transfer.extent == null) {
        context.sendMessage(source, new Message.FeedExtentRequest(transfer.gap));
      }
    }
  }

  void requestChunks() {
    if (transfer == null || transfer.extent == null) {
      return;
    }
    FeedExtent extent = transfer.extent;
    while (transfer.requestedBytes < extent.sizeBytes()
        && unwrittenBytes < TransferPacer.MAX_PENDING_BYTES) {
      long offset = transfer.requestedBytes;
      int sizeBytes = (int) Math.min(pacer.getRequestBytes(), extent.sizeBytes() - offset);
      if (sizeBytes == 0) {
        return;
      }
      context.sendMessage(source, new Message.FeedChunkRequest(extent, offset, sizeBytes));
      pacer.recordRequest(offset, sizeBytes);
      transfer.requestedBytes += sizeBytes;
    }
  }

  private void abortTransfer() {
    peerFeeds.recordFailure(source);
    source = Membership.NO_REPLICA;
    transfer = null;
  }
}
