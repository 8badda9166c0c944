package io.sunlog.core.feed;

import io.sunlog.core.context.ReplicaContext;
import io.sunlog.core.disk.DiskEvent;
import io.sunlog.core.disk.DiskRequest;
import io.sunlog.core.log.FeedExtent;
import io.sunlog.core.log.IndexSet;
import io.sunlog.core.message.Message;
import io.sunlog.core.quorum.Membership;
import io.sunlog.core.support.Timeouts;
import io.sunlog.core.transfer.TransferPacer;
import org.jspecify.annotations.Nullable;

/**
 * Fetches the feed's gaps, one {@link FeedExtent} at a time. The newest comes first, so the
 * transfer ends where this replica's retention does.
 */
final class FeedFetcher {
  private static final long RESEND_TIMEOUT = 1000 * Timeouts.MILLISECOND;

  /** A transfer without progress for this long restarts from another source. */
  private static final long SOURCE_TIMEOUT = 3000 * Timeouts.MILLISECOND;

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
  private final ReplicaContext.Stopwatch sinceProgress;
  private final ReplicaContext.Stopwatch sinceAttempt;
  private int source = Membership.NO_REPLICA;
  private TransferPacer pacer;
  private @Nullable Transfer transfer;
  private boolean importing;
  private long unwrittenBytes;

  FeedFetcher(ReplicaContext context, PeerFeeds peerFeeds) {
    this.context = context;
    this.peerFeeds = peerFeeds;
    sinceProgress = context.createStopwatch();
    sinceAttempt = context.createStopwatch();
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
    IndexSet.Range gap = available.ranges().getLast();
    int selected = peerFeeds.selectSource(gap.last());
    if (selected == Membership.NO_REPLICA) {
      return;
    }
    if (selected != source || sinceProgress.hasElapsed(SOURCE_TIMEOUT)) {
      source = selected;
      pacer = new TransferPacer(context);
    }
    transfer = new Transfer(gap);
    recordProgress();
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
      recordProgress();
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
      recordProgress();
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
    if (sinceProgress.hasElapsed(SOURCE_TIMEOUT)) {
      abortTransfer();
    } else if (sinceAttempt.restartIfElapsed(RESEND_TIMEOUT)) {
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

  private void recordProgress() {
    sinceProgress.restart();
    sinceAttempt.restart();
  }

  private void abortTransfer() {
    peerFeeds.recordFailure(source);
    source = Membership.NO_REPLICA;
    transfer = null;
  }
}
