package io.sunlog.core.transfer;

import io.sunlog.core.model.log.LogEntry;
import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.message.TransferObject;
import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.model.support.ReplicaSets;
import io.sunlog.core.model.support.Timeouts;
import io.sunlog.core.state.context.ReplicaContext;
import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The receiving end of the transfer of one object. It requests the missing ranges, repeats lost
 * requests, and reorders the chunks. Its owner polls them, and so limits it to the disk's speed.
 */
public final class Download {
  /** In descending order. */
  public enum Priority {
    /** A commit or a client waits, so only a window limits the requests. */
    URGENT,
    CATCH_UP,
    HISTORY
  }

  /** Requests are repeated after this long without progress, then after twice and four times it. */
  static final long TIMEOUT_NANOS = 1000 * Timeouts.MILLISECOND;

  /** The end of the second timeout. */
  static final long FAILURE_NANOS = 3 * TIMEOUT_NANOS;

  static final long UNKNOWN_END = -1;

  /** A chunk of entries may be this many times its estimated size before the source shortens it. */
  static final int SIZE_TOLERANCE = 3;

  /** No range after the buffered ones is requested while they have this size. */
  private static final int MAX_BUFFERED_BYTES = 8 << 20;

  /** The factor by which each chunk reduces the weight of the earlier ones in the size estimate. */
  private static final double ESTIMATE_DECAY = 15.0 / 16;

  private record Request(long endOffset, TransferPacer.Permit permit) {}

  /** {@code chunk} is null for a range that the owner already has. */
  private record Range(long endOffset, int sizeBytes, @Nullable Message chunk) {}

  final TransferObject object;
  Priority priority;

  /** A rate that is kept despite a queue, for an object that would otherwise outgrow it. */
  double minBytesPerSecond;

  private final ReplicaContext context;
  private final NavigableMap<Long, Request> requests = new TreeMap<>();
  private final NavigableMap<Long, Range> buffer = new TreeMap<>();
  private final ByteArrayOutputStream content = new ByteArrayOutputStream(0);
  private final ReplicaContext.Stopwatch sinceProgress;
  private final ReplicaContext.Stopwatch sinceAttempt;
  private int timeoutCount;
  private int source = Membership.NO_REPLICA;

  /** A late chunk of a former source is as good as any. */
  private int allSources = ReplicaSets.EMPTY;

  private Message.@Nullable Refusal refusal;
  private boolean cancelled;
  private long bufferedBytes;
  private long highestChunkOffset;

  /** The first offset that the owner lacks. */
  private long nextOffset;

  /** Every lower offset is polled, requested or buffered. */
  private long searchOffset;

  /** A chunk below this offset may answer a cancelled request, so its time is not used. */
  private long repeatedOffset;

  /** Follows the end of a growing object, until the requests have reached it once. */
  private long endOffset;

  private boolean endRequested;
  private double recentBytes;
  private double recentOffsetCount;

  Download(ReplicaContext context, TransferObject object, Priority priority) {
    this.context = context;
    this.object = object;
    this.priority = priority;
    sinceProgress = context.startStopwatch();
    sinceAttempt = context.startStopwatch();
    endOffset =
        switch (object) {
          case TransferObject.SnapshotFile file -> file.snapshot().sizeBytes();
          case TransferObject.FeedPart part -> part.extent().sizeBytes();
          case TransferObject.StateUnit unit -> unit.length();
          case TransferObject.ProxyResult result -> result.sizeBytes();
          default -> UNKNOWN_END;
        };
  }

  /** Returns the whole object once it has arrived, and otherwise null. */
  public byte @Nullable [] pollContent() {
    for (Message.Chunk chunk = pollChunk(); chunk != null; chunk = pollChunk()) {
      content.writeBytes(chunk.data());
    }
    return isComplete() ? content.toByteArray() : null;
  }

  /** Returns whether the source has refused the object, or made no progress in two timeouts. */
  public boolean hasFailed() {
    return refusal != null || getIdleNanos() >= FAILURE_NANOS;
  }

  /** Ends this download. The owner also calls it after the last chunk. */
  public void cancel() {
    cancelRequests();
    cancelled = true;
  }

  /** Returns the next bytes that are not skipped, or null if they have not arrived. */
  Message.@Nullable Chunk pollChunk() {
    Message.Chunk chunk = (Message.Chunk) pollMessage();
    if (chunk == null) {
      return null;
    }
    long offset = nextOffset;
    int length = chunk.data().length;
    nextOffset = chunk.offset() + length;
    return offset == chunk.offset()
        ? chunk
        : new Message.Chunk(
            object,
            offset,
            endOffset,
            Arrays.copyOfRange(chunk.data(), (int) (offset - chunk.offset()), length));
  }

  /** Removes the chunk that contains the next offset. The caller advances that offset. */
  @Nullable Message pollMessage() {
    while (!buffer.isEmpty() && buffer.firstKey() <= nextOffset) {
      Range range = buffer.pollFirstEntry().getValue();
      bufferedBytes -= range.sizeBytes();
      if (range.chunk() != null && range.endOffset() > nextOffset) {
        return range.chunk();
      }
      nextOffset = Math.max(nextOffset, range.endOffset());
    }
    return null;
  }

  /** Makes {@code offset} the first that the owner lacks. */
  void seekTo(long offset) {
    nextOffset = offset;
  }

  /** Omits [{@code offset}, {@code rangeEnd}), as far as it has not been polled. */
  void skipRange(long offset, long rangeEnd) {
    addRange(offset, new Range(rangeEnd, 0, null));
  }

  /** Requests again what has arrived, but is not known to be polled and used. */
  void discardBuffer() {
    buffer.clear();
    bufferedBytes = 0;
    searchOffset = 0;
  }

  /** Continues at {@code peer}, which must have the same bytes, or pauses if it is no replica. */
  void switchSource(int peer) {
    cancelRequests();
    source = peer;
    allSources |= peer == Membership.NO_REPLICA ? ReplicaSets.EMPTY : ReplicaSets.of(peer);
    refusal = null;
    timeoutCount = 0;
    sinceAttempt.restart();
  }

  int getSource() {
    return source;
  }

  long getNextOffset() {
    return nextOffset;
  }

  boolean isComplete() {
    return endOffset != UNKNOWN_END && nextOffset >= endOffset;
  }

  boolean isCancelled() {
    return cancelled;
  }

  Message.@Nullable Refusal getRefusal() {
    return refusal;
  }

  /** Returns whether the present source has refused the object or is in a timeout. */
  boolean isStalled() {
    return refusal != null || timeoutCount > 0;
  }

  long getIdleNanos() {
    return sinceProgress.getElapsedNanos();
  }

  void recordProgress() {
    sinceProgress.restart();
    sinceAttempt.restart();
    timeoutCount = 0;
  }

  /** Restarts the timeout if this download waits behind a request from {@code sentNanos}. */
  void recordQueueProgress(long sentNanos) {
    if (!isStalled()
        && (requests.isEmpty()
            || requests.firstEntry().getValue().permit().sentNanos() - sentNanos >= 0)) {
      recordProgress();
    }
  }

  void advanceTime() {
    if (source == Membership.NO_REPLICA || refusal != null) {
      return;
    }
    if (requests.isEmpty() && !hasRangeToRequest()) {
      // The download waits for its owner, not for the source.
      recordProgress();
    } else if (sinceAttempt.restartIfElapsed(TIMEOUT_NANOS << Math.min(timeoutCount, 2))) {
      timeoutCount++;
      if (!requests.isEmpty()) {
        requests.firstEntry().getValue().permit().pacer().recordTimeout();
      }
      cancelRequests();
    }
  }

  /** Sends the requests that {@code pacer} allows. */
  void sendRequests(TransferPacer pacer) {
    while (hasRangeToRequest()) {
      pacer.setMinRate(minBytesPerSecond);
      int maxBytes = pacer.getRequestBytes();
      if (maxBytes == 0) {
        return;
      }
      long offset = findMissingOffset();
      long length;
      double sizeBytes;
      if (endOffset == UNKNOWN_END) {
        // The response tells the object's end. A whole page is usually in it.
        maxBytes =
            object instanceof TransferObject.FeedPage
                ? TransferObject.FeedPage.MAX_BYTES / 4 * 5
                : maxBytes;
        length = isLog() ? 1 : maxBytes;
        sizeBytes = Math.min(maxBytes, TransferPacer.MIN_REQUEST_BYTES);
      } else {
        double bytesPerOffset =
            recentOffsetCount > 0 ? recentBytes / recentOffsetCount : isLog() ? maxBytes : 1;
        length = Math.clamp((long) (maxBytes / bytesPerOffset), 1, findGapEnd(offset) - offset);
        sizeBytes = Math.ceil(length * bytesPerOffset);
      }
      endRequested |= offset + length == endOffset;
      requests.put(offset, new Request(offset + length, pacer.recordRequest((int) sizeBytes)));
      maxBytes = isLog() ? SIZE_TOLERANCE * maxBytes : (int) length;
      context.sendMessage(source, new Message.Fetch(object, offset, length, maxBytes, nextOffset));
    }
  }

  void handleRefusal(int sender, Message.Refusal message) {
    if (sender == source && !requests.isEmpty() && object.equals(message.object())) {
      refusal = message;
      cancelRequests();
    }
  }

  /** Returns the permit of the request that {@code chunk} answers, if that was progress. */
  TransferPacer.@Nullable Permit handleChunk(int sender, Message.Chunk chunk) {
    if (!ReplicaSets.contains(allSources, sender)
        || !object.equals(chunk.object())
        || isLog()
        || (endOffset != UNKNOWN_END && endOffset != chunk.sizeBytes())) {
      return null;
    }
    endOffset = chunk.sizeBytes();
    int length = chunk.data().length;
    return recordResponse(
        chunk.offset(), chunk.offset(), new Range(chunk.offset() + length, length, chunk));
  }

  /** As {@link #handleChunk}. The entries start and end at the boundaries of batches. */
  TransferPacer.@Nullable Permit handleLogChunk(int sender, Message.LogChunk chunk) {
    if (sender != source || !isLog() || !requests.containsKey(chunk.fromIndex())) {
      return null;
    }
    if (!endRequested || chunk.availableIndex() < endOffset) {
      endOffset = chunk.availableIndex() + 1;
    }
    List<LogEntry> entries = chunk.entries();
    long offset = entries.isEmpty() ? chunk.fromIndex() : entries.getFirst().getFirstIndex();
    long rangeEnd = entries.isEmpty() ? offset : entries.getLast().getLastIndex() + 1;
    return recordResponse(
        chunk.fromIndex(), offset, new Range(rangeEnd, chunk.computeSizeBytes(), chunk));
  }

  private TransferPacer.@Nullable Permit recordResponse(
      long requestedOffset, long offset, Range range) {
    Request request = requests.remove(requestedOffset);
    if (request != null) {
      request.permit().recordResponse(range.sizeBytes(), requestedOffset >= repeatedOffset);
      if (range.endOffset() < request.endOffset() || offset > requestedOffset) {
        searchOffset = Math.min(searchOffset, requestedOffset);
      }
    }
    if (range.sizeBytes() == 0 || range.endOffset() <= nextOffset) {
      return null;
    }
    recentBytes = ESTIMATE_DECAY * recentBytes + range.sizeBytes();
    recentOffsetCount = ESTIMATE_DECAY * recentOffsetCount + (range.endOffset() - offset);
    highestChunkOffset = Math.max(highestChunkOffset, offset);
    addRange(offset, range);

    // Chunks after a lost one must not defer its timeout.
    Map.Entry<Long, Request> earlier = requests.lowerEntry(requestedOffset);
    if (earlier != null && earlier.getValue().endOffset() > nextOffset) {
      return null;
    }
    recordProgress();
    return request == null ? null : request.permit();
  }

  private void addRange(long offset, Range range) {
    Range present = buffer.get(offset);
    if (present == null || present.endOffset() < range.endOffset()) {
      buffer.put(offset, range);
      bufferedBytes += range.sizeBytes() - (present == null ? 0 : present.sizeBytes());
    }
  }

  private void cancelRequests() {
    if (!requests.isEmpty()) {
      repeatedOffset = Math.max(repeatedOffset, requests.lastEntry().getValue().endOffset());
    }
    requests.values().forEach(request -> request.permit().cancel());
    requests.clear();
    searchOffset = 0;
  }

  private boolean isLog() {
    return object instanceof TransferObject.CommittedLog;
  }

  private boolean hasRangeToRequest() {
    if (refusal != null || endOffset == UNKNOWN_END) {
      return refusal == null && requests.isEmpty();
    }
    long offset = findMissingOffset();
    return offset < endOffset
        && (bufferedBytes < MAX_BUFFERED_BYTES || offset < highestChunkOffset);
  }

  /** Returns the first offset that is not polled, requested or buffered. */
  private long findMissingOffset() {
    long offset = Math.max(searchOffset, nextOffset);
    do {
      searchOffset = offset;
      Map.Entry<Long, Request> request = requests.floorEntry(offset);
      offset = request == null ? offset : Math.max(offset, request.getValue().endOffset());
      Map.Entry<Long, Range> range = buffer.floorEntry(offset);
      offset = range == null ? offset : Math.max(offset, range.getValue().endOffset());
    } while (offset > searchOffset);
    return offset;
  }

  /** Returns the end of the consecutive missing offsets from {@code offset}. */
  private long findGapEnd(long offset) {
    return Math.min(
        endOffset,
        Math.min(
            Objects.requireNonNullElse(requests.higherKey(offset), Long.MAX_VALUE),
            Objects.requireNonNullElse(buffer.higherKey(offset), Long.MAX_VALUE)));
  }
}
