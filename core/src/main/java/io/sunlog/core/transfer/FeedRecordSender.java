package io.sunlog.core.transfer;

import io.sunlog.core.model.log.AppliedEntry;
import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.support.Timeouts;
import io.sunlog.core.state.context.ReplicaContext;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.zip.CRC32C;

/** Sends records to a peer's {@link RemoteFeedReads}, and a large one in chunks. */
final class FeedRecordSender {
  /** A reader sees no progress within one message, so a larger record takes several. */
  private static final int MAX_RECORD_BYTES = 256 << 10;

  private static final int CHUNK_BYTES = MAX_RECORD_BYTES;

  private static final long IDLE_TIMEOUT_NANOS = 3000 * Timeouts.MILLISECOND;

  private record CachedRecord(AppliedEntry record, ReplicaContext.Stopwatch sinceUse) {}

  private final ReplicaContext context;

  /** Each peer's latest large record, which storage would otherwise read for every chunk. */
  private final Map<Integer, CachedRecord> resultsByPeer = new HashMap<>();

  FeedRecordSender(ReplicaContext context) {
    this.context = context;
  }

  /** Answers {@code request} with the records that storage has read for it. */
  void sendReply(int peer, Message.FeedRequest request, Message.FeedReadReply reply) {
    List<AppliedEntry> records = reply.records();
    if (request instanceof Message.FeedResultRequest resultRequest) {
      byte[] data = new byte[0];
      if (!records.isEmpty()) {
        cacheRecord(peer, records.getFirst());
        data = copyChunk(records.getFirst(), resultRequest.offset());
      }
      sendChunk(peer, resultRequest, data);
    } else if (records.size() > 1 && isOversized(records.getLast())) {
      context.sendMessage(
          peer,
          new Message.FeedReadReply(reply.fromIndex(), records.subList(0, records.size() - 1)));
    } else if (records.size() == 1 && isOversized(records.getFirst())) {
      AppliedEntry record = records.getFirst();
      cacheRecord(peer, record);
      context.sendMessage(
          peer,
          new Message.FeedRecordHeader(
              record.entry().getPosition(),
              record.disposition(),
              record.entry().getEncoded().length,
              record.result().length,
              computeChecksum(record.entry().getEncoded(), record.result())));
    } else {
      context.sendMessage(peer, reply);
    }
  }

  /** Returns whether it has answered {@code request}. */
  boolean trySendCachedChunk(int peer, Message.FeedResultRequest request) {
    CachedRecord cached = resultsByPeer.get(peer);
    if (cached == null || cached.record().entry().getIndex() != request.index()) {
      return false;
    }
    cached.sinceUse().restart();
    sendChunk(peer, request, copyChunk(cached.record(), request.offset()));
    return true;
  }

  void evictIdleResults() {
    resultsByPeer.values().removeIf(result -> result.sinceUse().hasElapsed(IDLE_TIMEOUT_NANOS));
  }

  static long computeChecksum(byte[] entry, byte[] result) {
    CRC32C checksum = new CRC32C();
    checksum.update(entry);
    checksum.update(result);
    return checksum.getValue();
  }

  private void cacheRecord(int peer, AppliedEntry record) {
    resultsByPeer.put(peer, new CachedRecord(record, context.startStopwatch()));
  }

  private void sendChunk(int peer, Message.FeedResultRequest request, byte[] data) {
    context.sendMessage(peer, new Message.FeedResultChunk(request.index(), request.offset(), data));
  }

  /** {@code offset} counts the bytes of the encoded entry, and then those of the result. */
  private static byte[] copyChunk(AppliedEntry record, int offset) {
    byte[] entry = record.entry().getEncoded();
    byte[] result = record.result();
    int chunkBytes = Math.clamp((long) entry.length + result.length - offset, 0, CHUNK_BYTES);
    int entryBytes = Math.clamp((long) entry.length - offset, 0, chunkBytes);
    return ByteBuffer.allocate(chunkBytes)
        .put(entry, Math.min(offset, entry.length), entryBytes)
        .put(
            result,
            Math.clamp((long) offset - entry.length, 0, result.length),
            chunkBytes - entryBytes)
        .array();
  }

  private static boolean isOversized(AppliedEntry record) {
    return (long) record.entry().getEncoded().length + record.result().length > MAX_RECORD_BYTES;
  }
}
