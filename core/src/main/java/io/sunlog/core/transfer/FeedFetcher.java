package io.sunlog.core.transfer;

import io.sunlog.core.model.disk.DiskEvent;
import io.sunlog.core.model.disk.DiskRequest;
import io.sunlog.core.model.log.FeedExtent;
import io.sunlog.core.model.log.IndexSet;
import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.message.TransferObject;
import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.state.context.ReplicaContext;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Fetches the feed's gaps by {@link FeedExtent}. Records with too few copies come first. Then the
 * newest do, so the transfer ends at this replica's expiry index.
 */
final class FeedFetcher {
  /** Enough extents are in progress to fill a long link. */
  private static final int MAX_TRANSFER_COUNT = 4;

  private static final int MAX_UNWRITTEN_BYTES = 8 << 20;

  private record Transfer(FeedExtent extent, Download download) {}

  private final ReplicaContext context;
  private final PeerFeeds peerFeeds;
  private final Downloader downloader;

  /** In the order of their imports. */
  private final List<Transfer> transfers = new ArrayList<>();

  /** Awaits the offer of the next extent. */
  private @Nullable Download gapDownload;

  private long unwrittenBytes;

  FeedFetcher(ReplicaContext context, PeerFeeds peerFeeds, Downloader downloader) {
    this.context = context;
    this.peerFeeds = peerFeeds;
    this.downloader = downloader;
  }

  /** Starts to fetch the last of the {@code missing} indexes that a connected peer stores. */
  void startTransferIfIdle(IndexSet missing) {
    if (gapDownload != null || transfers.size() == MAX_TRANSFER_COUNT) {
      return;
    }
    IndexSet available = missing.intersectWith(peerFeeds.getReachableIndexes());
    for (Transfer transfer : transfers) {
      available = available.withoutIndexes(new IndexSet(List.of(transfer.extent().indexes())));
    }
    if (available.isEmpty()) {
      return;
    }

    IndexSet underReplicated = peerFeeds.findUnderReplicated(available);
    IndexSet.Range gap =
        (underReplicated.isEmpty() ? available : underReplicated).ranges().getLast();
    int source = peerFeeds.selectSource(gap.last());
    if (source != Membership.NO_REPLICA) {
      gapDownload = startDownload(new TransferObject.FeedGap(gap), source);
    }
  }

  void handleOffer(int sender, TransferObject.FeedPart part) {
    if (gapDownload != null
        && sender == gapDownload.getSource()
        && gapDownload.object instanceof TransferObject.FeedGap(IndexSet.Range gap)
        && part.extent().indexes().first() >= gap.first()
        && part.extent().indexes().last() == gap.last()) {
      gapDownload.cancel();
      gapDownload = null;
      transfers.add(new Transfer(part.extent(), startDownload(part, sender)));
    }
  }

  void completeChunkWrite(int sizeBytes) {
    unwrittenBytes -= sizeBytes;
  }

  void completeImport(DiskEvent.FeedExtentImported event) {
    Transfer transfer = transfers.removeFirst();
    if (!event.valid()) {
      peerFeeds.recordFailure(transfer.download().getSource());
    }
  }

  void advanceTime() {
    if (gapDownload != null && abortIfFailed(gapDownload)) {
      gapDownload = null;
    }
    transfers.removeIf(transfer -> abortIfFailed(transfer.download()));
  }

  /** Storage has one incoming file, so an extent is written after the import of the last. */
  void writeChunks() {
    for (Transfer transfer : transfers) {
      FeedExtent extent = transfer.extent();
      Download download = transfer.download();
      Message.Chunk chunk;
      while (unwrittenBytes < MAX_UNWRITTEN_BYTES && (chunk = download.pollChunk()) != null) {
        unwrittenBytes += chunk.data().length;
        context.submitDiskRequest(
            new DiskRequest.WriteFeedChunk(extent, chunk.offset(), chunk.data()));
      }
      if (!download.isComplete()) {
        return;
      }
      if (!download.isCancelled()) {
        download.cancel();
        context.submitDiskRequest(new DiskRequest.ImportFeedExtent(extent));
      }
    }
  }

  private Download startDownload(TransferObject object, int source) {
    return downloader.startDownload(object, source, Download.Priority.HISTORY);
  }

  private boolean abortIfFailed(Download download) {
    boolean failed = !download.isCancelled() && download.hasFailed();
    if (failed) {
      download.cancel();
      peerFeeds.recordFailure(download.getSource());
    }
    return failed;
  }
}
