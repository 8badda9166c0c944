package io.sunlog.core.feed;

import io.sunlog.core.context.ReplicaContext;
import io.sunlog.core.log.AppliedEntry;
import io.sunlog.core.log.FeedCoverage;
import io.sunlog.core.message.Message;
import io.sunlog.core.peer.PeerTable;
import io.sunlog.core.quorum.Membership;
import io.sunlog.core.support.Timeouts;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads records that this replica's feed lacks from the nearest peer that stores them. */
final class RemoteFeedReads {
  private static final int MAX_PENDING_READS = 256;

  /** A reply is not paced, so it is no larger than a batch of entries. */
  private static final int MAX_REPLY_BYTES = 256 << 10;

  private static final long SOURCE_TIMEOUT_NANOS = 1000 * Timeouts.MILLISECOND;
  private static final long READ_TIMEOUT_NANOS = 3000 * Timeouts.MILLISECOND;

  private final class PendingRead {
    final Message.FeedReadRequest request;
    final Consumer<List<AppliedEntry>> callback;
    final ReplicaContext.Stopwatch sinceProgress = context.startStopwatch();
    final ReplicaContext.Stopwatch sinceAttempt = context.createStopwatch();
    int source = Membership.NO_REPLICA;

    // The received parts of a record that needs several messages.
    Message.@Nullable FeedRecordHeader header;
    final ByteArrayOutputStream result = new ByteArrayOutputStream(0);

    PendingRead(Message.FeedReadRequest request, Consumer<List<AppliedEntry>> callback) {
      this.request = request;
      this.callback = callback;
    }
  }

  private final ReplicaContext context;
  private final PeerTable peers;
  private final PeerFeeds peerFeeds;
  private final List<PendingRead> reads = new ArrayList<>();

  RemoteFeedReads(ReplicaContext context, PeerTable peers, PeerFeeds peerFeeds) {
    this.context = context;
    this.peers = peers;
    this.peerFeeds = peerFeeds;
  }

  void startRead(
      long fromIndex, int maxCount, int maxBytes, Consumer<List<AppliedEntry>> callback) {
    if (reads.size() >= MAX_PENDING_READS) {
      callback.accept(List.of());
      return;
    }
    PendingRead read =
        new PendingRead(
            new Message.FeedReadRequest(
                fromIndex, Math.max(1, maxCount), Math.clamp(maxBytes, 1, MAX_REPLY_BYTES)),
            callback);
    reads.add(read);
    sendRequest(read);
  }

  /** Records never change, so a reply serves every read from its index, whichever caused it. */
  void handleReply(int sender, Message.FeedReadReply reply) {
    List<AppliedEntry> records = reply.records();
    for (Iterator<PendingRead> iterator = reads.iterator(); iterator.hasNext(); ) {
      PendingRead read = iterator.next();
      if (read.request.fromIndex() != reply.fromIndex()) {
        continue;
      }
      if (!records.isEmpty()) {
        iterator.remove();
        read.callback.accept(records.subList(0, Math.min(records.size(), read.request.maxCount())));
      } else if (read.source == sender) {
        abortAttempt(read);
      }
    }
  }

  void handleHeader(int sender, Message.FeedRecordHeader header) {
    for (PendingRead read : reads) {
      if (read.header == null && read.request.fromIndex() == header.record().entry().getIndex()) {
        read.header = header;
        continueRead(read, sender);
      }
    }
  }

  /** A result is the same on all peers, so a read continues at its offset with any source. */
  void handleChunk(int sender, Message.FeedResultChunk chunk) {
    for (Iterator<PendingRead> iterator = reads.iterator(); iterator.hasNext(); ) {
      PendingRead read = iterator.next();
      Message.FeedRecordHeader header = read.header;
      if (header == null
          || read.request.fromIndex() != chunk.index()
          || read.result.size() != chunk.offset()) {
        continue;
      }
      if (chunk.data().length == 0) {
        if (read.source == sender) {
          abortAttempt(read);
        }
        continue;
      }
      read.result.writeBytes(chunk.data());
      if (read.result.size() < header.resultBytes()) {
        continueRead(read, sender);
      } else {
        iterator.remove();
        AppliedEntry record = header.record();
        read.callback.accept(
            List.of(
                new AppliedEntry(record.entry(), record.disposition(), read.result.toByteArray())));
      }
    }
  }

  /** Retries reads, and ends those that timed out or that {@code coverage} now answers. */
  void advanceTime(FeedCoverage coverage) {
    for (Iterator<PendingRead> iterator = reads.iterator(); iterator.hasNext(); ) {
      PendingRead read = iterator.next();
      if (read.sinceProgress.hasElapsed(READ_TIMEOUT_NANOS)
          || !coverage.getMissing().containsIndex(read.request.fromIndex())) {
        iterator.remove();
        read.callback.accept(List.of());
      } else if (read.source == Membership.NO_REPLICA) {
        sendRequest(read);
      } else if (read.sinceAttempt.hasElapsed(SOURCE_TIMEOUT_NANOS)) {
        abortAttempt(read);
      }
    }
  }

  private void sendRequest(PendingRead read) {
    read.source = peerFeeds.selectSource(read.request.fromIndex());
    if (read.source != Membership.NO_REPLICA) {
      startAttempt(read);
    }
  }

  private void continueRead(PendingRead read, int source) {
    read.source = source;
    read.sinceProgress.restart();
    startAttempt(read);
  }

  private void startAttempt(PendingRead read) {
    read.sinceAttempt.restart();
    context.sendMessage(
        read.source,
        read.header != null && peers.supportsProtocol(read.source, 3)
            ? new Message.FeedResultRequest(read.request.fromIndex(), read.result.size())
            : read.request);
  }

  private void abortAttempt(PendingRead read) {
    peerFeeds.recordFailure(read.source);
    read.source = Membership.NO_REPLICA;
  }
}
