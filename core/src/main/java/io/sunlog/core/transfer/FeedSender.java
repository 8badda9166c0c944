package io.sunlog.core.transfer;

import io.sunlog.core.model.disk.DiskEvent;
import io.sunlog.core.model.disk.DiskRequest;
import io.sunlog.core.model.message.Message;
import io.sunlog.core.state.context.ReplicaContext;

/** Passes peers' requests for feed records to storage, and drops those beyond a peer's bounds. */
final class FeedSender {
  /** The estimated size of a record that is sent in chunks. */
  private static final int LARGE_RECORD_READ_BYTES = 3 << 20;

  private final ReplicaContext context;
  private final int[] pendingCounts;
  private final long[] pendingBytes;
  private final FeedRecordSender records;

  FeedSender(ReplicaContext context) {
    this.context = context;
    records = new FeedRecordSender(context);
    pendingCounts = new int[context.getReplicaCount()];
    pendingBytes = new long[context.getReplicaCount()];
  }

  void handleRequest(int peer, Message.FeedRequest request) {
    if (request instanceof Message.FeedResultRequest result
        && records.trySendCachedChunk(peer, result)) {
      return;
    }
    if (pendingCounts[peer] < TransferPacer.MAX_PENDING_REQUESTS
        && pendingBytes[peer] < TransferPacer.MAX_PENDING_BYTES) {
      pendingCounts[peer]++;
      pendingBytes[peer] += estimateReadBytes(request);
      context.submitDiskRequest(new DiskRequest.ServeFeed(peer, request));
    }
  }

  void completeRequest(DiskEvent.FeedServed event) {
    int peer = event.request().peer();
    pendingCounts[peer]--;
    pendingBytes[peer] -= estimateReadBytes(event.request().message());
    if (event.reply() instanceof Message.FeedReadReply reply) {
      records.sendReply(peer, event.request().message(), reply);
    } else {
      context.sendMessage(peer, event.reply());
    }
  }

  void advanceTime() {
    records.evictIdleResults();
  }

  private static int estimateReadBytes(Message.FeedRequest request) {
    return switch (request) {
      case Message.FeedExtentRequest _ -> TransferPacer.MAX_PENDING_BYTES / 2;
      case Message.FeedChunkRequest chunk -> chunk.maxBytes();
      case Message.FeedReadRequest read -> read.maxBytes();
      case Message.FeedResultRequest _ -> LARGE_RECORD_READ_BYTES;
    };
  }
}
