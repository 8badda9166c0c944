package io.sunlog.server.stream;

import io.sunlog.api.v1.ReadLogRequest;
import io.sunlog.server.translation.FeedKeys;
import io.sunlog.server.translation.FeedVersions;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The most recent entries of the change feed, encoded once for all followers. */
final class LogTopic extends Topic implements StreamSource.LogListener {
  /** About 10 s of a busy feed. */
  private static final int MAX_CHUNK_COUNT = 512;

  /** The followers learn of a barrier after this time, even if the feed has not reached it. */
  private static final long MAX_CONFIRMATION_DELAY_NANOS = Duration.ofMillis(250).toNanos();

  private final long maxBytes;
  private final ArrayDeque<LogChunk> chunks = new ArrayDeque<>();
  private long sizeBytes;
  private long nextIndex;
  private volatile @Nullable View view;

  /** {@code chunks} are consecutive, and end before {@code nextIndex}. */
  record View(List<LogChunk> chunks, long nextIndex, Confirmation confirmation) {
    long getFirstIndex() {
      return chunks.isEmpty() ? nextIndex : chunks.getFirst().getFromIndex();
    }

    /**
     * Returns whether {@code request} may reach an entry that only the source can convert for it.
     */
    boolean needsConversion(ReadLogRequest request) {
      if (!FeedVersions.isVersion1(request)) {
        return false;
      }
      for (LogChunk chunk : chunks.reversed()) {
        if (chunk.getNextIndex() <= request.getFrom()) {
          break;
        }
        if (chunk.needsVersion2(FeedKeys.getKey(request))) {
          return true;
        }
      }
      return false;
    }

    /** Returns the page for {@code request}, which starts at or after the first index. */
    LogChunk.Page selectEntries(ReadLogRequest request, int targetBytes) {
      var page = new LogChunk.Page(request.getFrom(), request.getLimit(), targetBytes);
      int offset = chunks.size();
      while (offset > 0 && chunks.get(offset - 1).getNextIndex() > request.getFrom()) {
        offset--;
      }
      while (offset < chunks.size()
          && chunks.get(offset).addEntriesTo(page, FeedKeys.getKey(request))) {
        offset++;
      }
      return page;
    }
  }

  LogTopic(long maxBytes, Runnable timeoutRecorder) {
    super(timeoutRecorder);
    this.maxBytes = maxBytes;
  }

  /** Returns null until the source has named the feed's end. */
  @Nullable View getView() {
    return view;
  }

  @Override
  public synchronized void appendEntries(long fromIndex, List<StreamSource.EncodedEntry> entries) {
    if (fromIndex != nextIndex) {
      chunks.clear();
      sizeBytes = 0;
    }
    nextIndex = fromIndex + entries.size();
    if (!entries.isEmpty()) {
      chunks.addLast(new LogChunk(fromIndex, entries));
      sizeBytes += chunks.getLast().getSizeBytes();
    }
    while (sizeBytes > maxBytes || chunks.size() > MAX_CHUNK_COUNT) {
      sizeBytes -= chunks.removeFirst().getSizeBytes();
    }
  }

  @Override
  long getSourceIndex() {
    return nextIndex - 1;
  }

  @Override
  boolean publishView(Confirmation reached, Confirmation awaited, long nowNanos) {
    Confirmation confirmation =
        nowNanos - awaited.timeNanos() > MAX_CONFIRMATION_DELAY_NANOS ? awaited : reached;
    View previous = view;
    if (previous != null
        && previous.nextIndex() == nextIndex
        && previous.confirmation().equals(confirmation)) {
      return false;
    }
    view = new View(List.copyOf(chunks), nextIndex, confirmation);
    return true;
  }
}
