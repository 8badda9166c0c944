package io.sunlog.core.transfer;

import io.sunlog.core.model.log.AppliedEntry;
import io.sunlog.core.model.log.FeedCoverage;
import io.sunlog.core.model.log.LogEntry;
import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.model.support.Timeouts;
import io.sunlog.core.state.context.ReplicaContext;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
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
    long attemptNumber;

    // The received parts of a record that needs several messages.
    Message.@Nullable FeedRecordHeader header;
    final ByteArrayOutputStream result = new ByteArrayOutputStream(0);

    PendingRead(Message.FeedReadRequest request, Consumer<List<AppliedEntry>> callback) {
      this.request = request;
      this.callback = callback;
    }
  }

  private final ReplicaContext context;

  private final PeerFeeds peerFeeds;
  private final List<PendingRead> reads = new ArrayList<>();
  private long attemptCount;

  /** The only read that requests chunks. A sender caches one record for each peer. */
  private @Nullable PendingRead chunkedRead;

  RemoteFeedReads(ReplicaContext context, PeerFeeds peerFeeds) {
    this.context = context;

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
    for (PendingRead read : findReads(reply.fromIndex())) {
      if (!records.isEmpty()) {
        recordProgress(read, sender);
        completeRead(read, records.subList(0, Math.min(records.size(), read.request.maxCount())));
      } else if (read.source == sender) {
        abortAttempt(read);
      }
    }
    startNextChunkedRead();
  }

  void handleHeader(int sender, Message.FeedRecordHeader header) {
    for (PendingRead read : findReads(header.position().index())) {
      if (read.header == null) {
        recordProgress(read, sender);
        read.header = header;
      }
    }
    startNextChunkedRead();
  }

  /**
   * A read continues at its offset with any source. It fails if their encodings of the entry
   * differ.
   */
  void handleChunk(int sender, Message.FeedResultChunk chunk) {
    PendingRead read = chunkedRead;
    if (read == null
        || read.request.fromIndex() != chunk.index()
        || read.result.size() != chunk.offset()) {
      return;
    }
    if (chunk.data().length == 0) {
      if (read.source == sender) {
        abortAttempt(read);
      }
      return;
    }
    Message.FeedRecordHeader header = Objects.requireNonNull(read.header);
    read.result.writeBytes(chunk.data());
    recordProgress(read, sender);
    if (read.result.size() < header.entryBytes() + header.resultBytes()) {
      startAttempt(read);
      return;
    }
    byte[] bytes = read.result.toByteArray();
    byte[] entry = Arrays.copyOf(bytes, header.entryBytes());
    byte[] result = Arrays.copyOfRange(bytes, entry.length, bytes.length);
    if (FeedRecordSender.computeChecksum(entry, result) == header.checksum()) {
      AppliedEntry record = new AppliedEntry(LogEntry.wrap(entry), header.disposition(), result);
      handleReply(sender, new Message.FeedReadReply(chunk.index(), List.of(record)));
    } else {
      completeRead(read, List.of());
    }
  }

  /** Retries reads, and ends those that timed out or that {@code coverage} now answers. */
  void advanceTime(FeedCoverage coverage) {
    for (PendingRead read : List.copyOf(reads)) {
      if (read.sinceProgress.hasElapsed(READ_TIMEOUT_NANOS)
          || !coverage.getGaps().containsIndex(read.request.fromIndex())) {
        completeRead(read, List.of());
      } else if (!awaitsChunkedRead(read)) {
        retryIfDue(read);
      }
    }
    startNextChunkedRead();
  }

  private void retryIfDue(PendingRead read) {
    if (read.source == Membership.NO_REPLICA) {
      sendRequest(read);
    } else if (read.sinceAttempt.hasElapsed(SOURCE_TIMEOUT_NANOS)) {
      abortAttempt(read);
    }
  }

  private List<PendingRead> findReads(long fromIndex) {
    return reads.stream().filter(read -> read.request.fromIndex() == fromIndex).toList();
  }

  private boolean awaitsChunkedRead(PendingRead read) {
    return read.header != null && !read.equals(chunkedRead);
  }

  private void startNextChunkedRead() {
    for (PendingRead read : reads) {
      if (chunkedRead == null && read.header != null) {
        chunkedRead = read;
        if (read.source != Membership.NO_REPLICA) {
          startAttempt(read);
        }
      }
    }
  }

  /**
   * Restarts the timeouts of {@code read} and of the reads that wait behind it. An earlier attempt
   * at {@code sender} is not among them, because its request or reply may be lost.
   */
  private void recordProgress(PendingRead read, int sender) {
    read.source = sender;
    for (PendingRead other : reads) {
      if (awaitsChunkedRead(other)
          ? chunkedRead != null && followsAttempt(chunkedRead, read)
          : followsAttempt(other, read)) {
        other.sinceProgress.restart();
        other.sinceAttempt.restart();
      }
    }
  }

  private static boolean followsAttempt(PendingRead read, PendingRead answered) {
    return read.source == answered.source && read.attemptNumber >= answered.attemptNumber;
  }

  private void completeRead(PendingRead read, List<AppliedEntry> records) {
    reads.remove(read);
    if (read.equals(chunkedRead)) {
      chunkedRead = null;
    }
    read.callback.accept(records);
  }

  private void sendRequest(PendingRead read) {
    read.source = peerFeeds.selectSource(read.request.fromIndex());
    if (read.source != Membership.NO_REPLICA) {
      startAttempt(read);
    }
  }

  private void startAttempt(PendingRead read) {
    read.sinceAttempt.restart();
    read.attemptNumber = ++attemptCount;
    context.sendMessage(
        read.source,
        read.header != null
            ? new Message.FeedResultRequest(read.request.fromIndex(), read.result.size())
            : read.request);
  }

  private void abortAttempt(PendingRead read) {
    peerFeeds.recordFailure(read.source);
    read.source = Membership.NO_REPLICA;
  }
}
