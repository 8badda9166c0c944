package io.sunlog.core.transfer;

import io.sunlog.core.consensus.replication.Follower;
import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.support.Timeouts;
import io.sunlog.core.state.context.ReplicaContext;
import io.sunlog.core.state.durable.ReplicatedLog;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/**
 * Fetches the committed entries after the commit index from one source, in pipelined ranges. If the
 * source shortens a response, only the rest of its range is requested again.
 */
final class LogChunkReceiver {
  /** A response may be this many times its estimated size before the source shortens it. */
  static final int SIZE_TOLERANCE = 3;

  /** The transfer is at least this many times as fast as the source's log grows, so it ends. */
  private static final int MIN_RATE_FACTOR = 2;

  private static final long GROWTH_PERIOD_NANOS = 1000 * Timeouts.MILLISECOND;
  private static final long UNKNOWN_INDEX = -1;

  /** The factor by which each chunk reduces the weight of the earlier ones in the size estimate. */
  private static final double ESTIMATE_DECAY = 15.0 / 16;

  private final ReplicaContext context;
  private final ReplicatedLog log;
  private final Follower follower;
  private final int source;
  private final TransferPacer pacer;

  /** The last index of each requested range, by its first index. */
  private final NavigableMap<Long, Long> pendingRanges = new TreeMap<>();

  private final LogChunkBuffer buffer = new LogChunkBuffer();

  /** Every lower index is committed, requested or buffered. */
  private long searchStartIndex;

  private boolean initial;
  private double recentBytes;
  private double recentIndexCount;

  /** Follows the end of the source's committed log, until the requests have reached it once. */
  private long endIndex = UNKNOWN_INDEX;

  private boolean endRequested;

  // The present period of the measurement of the source's growth.
  private final ReplicaContext.Stopwatch sincePeriodStart;
  private long periodStartIndex;
  private long periodIndexCount;
  private long periodBytes;

  /** See {@link Message.LogChunkRequest} for {@code initial}. */
  LogChunkReceiver(
      ReplicaContext context,
      ReplicatedLog log,
      Follower follower,
      int source,
      TransferPacer pacer,
      boolean initial) {
    this.context = context;
    this.log = log;
    this.follower = follower;
    this.source = source;
    this.pacer = pacer;
    this.initial = initial;
    sincePeriodStart = context.createStopwatch();
  }

  boolean isComplete() {
    return endIndex != UNKNOWN_INDEX && log.getCommitIndex() >= endIndex;
  }

  void requestChunks() {
    if (!pacer.hasPendingRequests()) {
      cancelRequests();
    }

    while (buffer.pollChunkStartingBy(log.getCommitIndex() + 1) != null) {
      // An append has closed the gap before this chunk, so no response would release it.
      searchStartIndex = 0;
    }
    while (hasRangeToRequest() && !follower.isBacklogFull()) {
      int sizeBytes = pacer.getRequestBytes();
      if (sizeBytes == 0) {
        return;
      }
      // The first request is for one entry. Its response tells the end of the source's log.
      long fromIndex = findMissingIndex();
      double bytesPerIndex = recentIndexCount == 0 ? sizeBytes : recentBytes / recentIndexCount;
      long indexCount =
          recentIndexCount == 0
              ? 1
              : Math.clamp(
                  (long) (sizeBytes / bytesPerIndex), 1, findGapEnd(fromIndex) - fromIndex + 1);
      Message.LogChunkRequest request =
          new Message.LogChunkRequest(
              log.getCommitIndex(),
              fromIndex,
              fromIndex + indexCount - 1,
              SIZE_TOLERANCE * sizeBytes,
              initial);
      endRequested |= request.throughIndex() == endIndex;
      pendingRanges.put(fromIndex, request.throughIndex());
      pacer.recordRequest(fromIndex, (int) Math.ceil(indexCount * bytesPerIndex));
      context.sendMessage(source, request);
    }
  }

  /**
   * Appends the entries that {@code chunk} connects to the commit index, and returns their size.
   */
  int handleChunk(Message.LogChunk chunk) {
    int sizeBytes = LogChunkBuffer.computeSizeBytes(chunk);
    pacer.recordResponse(chunk.fromIndex(), sizeBytes);
    Long throughIndex = pendingRanges.remove(chunk.fromIndex());
    if (throughIndex == null) {
      return 0;
    }
    initial = false;
    if (!endRequested || chunk.availableIndex() < endIndex) {
      endIndex = chunk.availableIndex();
    }
    if (!chunk.entries().isEmpty()) {
      long indexCount =
          chunk.entries().getLast().getLastIndex() - chunk.entries().getFirst().getFirstIndex() + 1;
      recentBytes = ESTIMATE_DECAY * recentBytes + sizeBytes;
      recentIndexCount = ESTIMATE_DECAY * recentIndexCount + indexCount;
      updateMinRate(chunk.availableIndex(), indexCount, sizeBytes);
    }
    if (!buffer.addChunk(chunk) || buffer.findNextMissingIndex(throughIndex) == throughIndex) {
      searchStartIndex = 0;
    }
    int acceptedBytes = 0;
    Message.LogChunk next;
    while ((next = buffer.pollChunkStartingBy(log.getCommitIndex() + 1)) != null) {
      follower.acceptCommittedEntries(next.entries());
      acceptedBytes += LogChunkBuffer.computeSizeBytes(next);
    }
    return acceptedBytes;
  }

  /** Makes the next request start after the commit index. */
  void cancelRequests() {
    pendingRanges.clear();
    searchStartIndex = 0;
  }

  private void updateMinRate(long availableIndex, long indexCount, int sizeBytes) {
    if (periodIndexCount == 0) {
      sincePeriodStart.restart();
      periodStartIndex = availableIndex;
    }
    periodIndexCount += indexCount;
    periodBytes += sizeBytes;
    if (sincePeriodStart.hasElapsed(GROWTH_PERIOD_NANOS)) {
      double growthBytes =
          (double) (availableIndex - periodStartIndex) * periodBytes / periodIndexCount;
      pacer.setMinRate(MIN_RATE_FACTOR * growthBytes * 1e9 / sincePeriodStart.getElapsedNanos());
      periodIndexCount = 0;
      periodBytes = 0;
    }
  }

  private boolean hasRangeToRequest() {
    if (endIndex == UNKNOWN_INDEX) {
      return pendingRanges.isEmpty();
    }
    long missingIndex = findMissingIndex();
    return missingIndex <= endIndex
        && pendingRanges.size() < TransferPacer.MAX_PENDING_REQUESTS
        && buffer.hasCapacityFor(missingIndex);
  }

  /** Returns the first index that is not committed, requested or buffered. */
  private long findMissingIndex() {
    long index = Math.max(searchStartIndex, log.getCommitIndex() + 1);
    do {
      searchStartIndex = index;
      Map.Entry<Long, Long> range = pendingRanges.floorEntry(index);
      index =
          buffer.findNextMissingIndex(
              range == null ? index : Math.max(index, range.getValue() + 1));
    } while (index > searchStartIndex);
    return index;
  }

  /** Returns the last of the consecutive missing indexes from {@code missingIndex}. */
  private long findGapEnd(long missingIndex) {
    long requestedIndex =
        Objects.requireNonNullElse(pendingRanges.higherKey(missingIndex), Long.MAX_VALUE);
    return Math.min(
        endIndex, Math.min(requestedIndex, buffer.findNextBufferedIndex(missingIndex)) - 1);
  }
}
