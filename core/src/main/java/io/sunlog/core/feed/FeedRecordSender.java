package io.sunlog.core.feed;

import io.sunlog.core.context.ReplicaContext;
import io.sunlog.core.log.AppliedEntry;
import io.sunlog.core.message.Message;
import io.sunlog.core.peer.PeerTable;
import io.sunlog.core.support.Timeouts;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Sends records to a peer's {@link RemoteFeedReads}, and the result of a large one in chunks. */
final class FeedRecordSender {
  /** Above the largest entry, and below the transport's frame limit by more than a page. */
  static final int MAX_RECORD_BYTES = 3 << 20;

  private static final int CHUNK_BYTES = 256 << 10;
  private static final long IDLE_TIMEOUT_NANOS = 3000 * Timeouts.MILLISECOND;

  private record CachedResult(long index, byte[] bytes, ReplicaContext.Stopwatch sinceUse) {}

  private final ReplicaContext context;
  private final PeerTable peers;

  /** Each peer's latest large result, which storage would otherwise read for every chunk. */
  private final Map<Integer, CachedResult> resultsByPeer = new HashMap<>();

  FeedRecordSender(ReplicaContext context, PeerTable peers) {
    this.context = context;
    this.peers = peers;
  }

  /** Answers {@code request} with the records that storage has read for it. */
  void sendReply(int peer, Message.FeedRequest request, Message.FeedReadReply reply) {
    List<AppliedEntry> records = reply.records();
    if (request instanceof Message.FeedResultRequest resultRequest) {
      sendChunk(
          peer,
          resultRequest,
          records.isEmpty() ? new byte[0] : cacheResult(peer, records.getFirst()));
    } else if (records.size() > 1 && isOversized(records.getLast())) {
      context.sendMessage(
          peer,
          new Message.FeedReadReply(reply.fromIndex(), records.subList(0, records.size() - 1)));
    } else if (records.size() == 1
        && isOversized(records.getFirst())
        && peers.supportsProtocol(peer, 3)) {
      AppliedEntry record = records.getFirst();
      context.sendMessage(
          peer,
          new Message.FeedRecordHeader(
              new AppliedEntry(record.entry(), record.disposition(), new byte[0]),
              cacheResult(peer, record).length));
    } else {
      context.sendMessage(peer, reply);
    }
  }

  /** Returns whether it has answered {@code request}. */
  boolean trySendCachedChunk(int peer, Message.FeedResultRequest request) {
    CachedResult result = resultsByPeer.get(peer);
    if (result == null || result.index() != request.index()) {
      return false;
    }
    result.sinceUse().restart();
    sendChunk(peer, request, result.bytes());
    return true;
  }

  void evictIdleResults() {
    resultsByPeer.values().removeIf(result -> result.sinceUse().hasElapsed(IDLE_TIMEOUT_NANOS));
  }

  private byte[] cacheResult(int peer, AppliedEntry record) {
    resultsByPeer.put(
        peer,
        new CachedResult(record.entry().getIndex(), record.result(), context.startStopwatch()));
    return record.result();
  }

  private void sendChunk(int peer, Message.FeedResultRequest request, byte[] result) {
    int start = Math.min(request.offset(), result.length);
    byte[] data =
        Arrays.copyOfRange(result, start, start + Math.min(CHUNK_BYTES, result.length - start));
    context.sendMessage(peer, new Message.FeedResultChunk(request.index(), request.offset(), data));
  }

  private static boolean isOversized(AppliedEntry record) {
    return (long) record.entry().getEncoded().length + record.result().length > MAX_RECORD_BYTES;
  }
}
