package io.sunlog.core.transfer;

import io.sunlog.core.model.message.Message;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A bounded set of the chunks of one term that wait for earlier entries. */
final class LogChunkBuffer {
  private static final int MAX_BYTES = TransferPacer.MAX_PENDING_BYTES;

  private final NavigableMap<Long, Message.LogChunk> chunksByFirstIndex = new TreeMap<>();
  private long sizeBytes;

  static int computeSizeBytes(Message.LogChunk chunk) {
    return chunk.entries().stream().mapToInt(entry -> entry.getEncoded().length).sum();
  }

  /**
   * Adds {@code chunk}, and discards the chunks of other terms and the last ones beyond the bound.
   * Returns false if it has discarded any.
   */
  boolean addChunk(Message.LogChunk chunk) {
    boolean complete = true;
    while (!chunksByFirstIndex.isEmpty()
        && (sizeBytes > MAX_BYTES
            || chunksByFirstIndex.lastEntry().getValue().term() != chunk.term())) {
      sizeBytes -= computeSizeBytes(chunksByFirstIndex.pollLastEntry().getValue());
      complete = false;
    }
    if (!chunk.entries().isEmpty()
        && chunksByFirstIndex.putIfAbsent(chunk.entries().getFirst().getFirstIndex(), chunk)
            == null) {
      sizeBytes += computeSizeBytes(chunk);
    }
    return complete;
  }

  /**
   * Returns whether a request from {@code index} is useful. Half the bound is left for pending
   * responses.
   */
  boolean hasCapacityFor(long index) {
    return sizeBytes < MAX_BYTES / 2 || index < chunksByFirstIndex.firstKey();
  }

  /** Removes and returns the first chunk, or returns null if it starts after {@code index}. */
  Message.@Nullable LogChunk pollChunkStartingBy(long index) {
    if (chunksByFirstIndex.isEmpty() || chunksByFirstIndex.firstKey() > index) {
      return null;
    }
    Message.LogChunk chunk = chunksByFirstIndex.pollFirstEntry().getValue();
    sizeBytes -= computeSizeBytes(chunk);
    return chunk;
  }

  /**
   * Returns the index after the chunk that contains {@code index}, or {@code index} if none does.
   */
  long findNextMissingIndex(long index) {
    Map.Entry<Long, Message.LogChunk> floor = chunksByFirstIndex.floorEntry(index);
    return floor == null
        ? index
        : Math.max(index, floor.getValue().entries().getLast().getLastIndex() + 1);
  }

  /** Returns the start of the first chunk after {@code index}, or {@link Long#MAX_VALUE}. */
  long findNextBufferedIndex(long index) {
    return Objects.requireNonNullElse(chunksByFirstIndex.higherKey(index), Long.MAX_VALUE);
  }
}
