package io.sunlog.node.storage;

import static java.util.Objects.requireNonNull;

import io.sunlog.core.log.AppliedEntry;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The change feed. One thread appends, and any thread reads or syncs. The lock guards the list of
 * segments and the readable range, and is never held during I/O.
 */
final class Feed implements Closeable {
  /** A segment holds at most this fraction of the retained size and age. */
  private static final int MIN_RETAINED_SEGMENT_COUNT = 8;

  private final FileSystem fileSystem;
  private final StorageOptions options;
  private final long segmentBytes;
  private final long retentionMillis;
  private final NavigableMap<Long, FeedSegment> segments = new TreeMap<>();
  private final Queue<String> obsoleteFiles = new ConcurrentLinkedQueue<>();
  private volatile long lastIndex;

  // These fields belong to the appending thread.
  private @Nullable FeedSegment activeSegment;
  private FileSystem.@Nullable File activeFile;

  /** The readable range, and the segment that holds a requested index with its last index. */
  private record Lookup(
      long firstIndex, long lastIndex, @Nullable FeedSegment segment, long segmentLastIndex) {}

  /** The {@code recovered} segments, if any, end at {@code lastIndex}. */
  Feed(FileSystem fileSystem, StorageOptions options, List<FeedSegment> recovered, long lastIndex)
      throws IOException {
    this.fileSystem = fileSystem;
    this.options = options;
    this.segmentBytes =
        Math.min(
            options.feedSegmentBytes(), options.feedRetentionBytes() / MIN_RETAINED_SEGMENT_COUNT);
    this.retentionMillis = TimeUnit.MILLISECONDS.convert(options.feedRetentionAge());
    this.lastIndex = lastIndex;
    for (FeedSegment segment : recovered) {
      segments.put(segment.header.firstIndex(), segment);
    }
    if (!recovered.isEmpty()) {
      activeSegment = recovered.getLast();
      activeFile = fileSystem.openFile(activeSegment.name);
    }
  }

  synchronized long getFirstIndex() {
    return segments.isEmpty() ? lastIndex + 1 : segments.firstKey();
  }

  long getLastIndex() {
    return lastIndex;
  }

  /** Appends ascending {@code records}. It ignores repeated ones, and restarts after a gap. */
  void appendRecords(List<AppliedEntry> records) throws IOException {
    long nowMillis = options.clock().millis();
    int start = 0;
    while (start < records.size()) {
      long index = records.get(start).entry().getIndex();
      if (index <= lastIndex) {
        start++;
        continue;
      }
      FeedSegment segment = selectSegment(index, nowMillis);
      int end = start;
      int totalBytes = 0;
      do {
        totalBytes += FeedSegment.computeRecordBytes(records.get(end++));
      } while (end < records.size()
          && records.get(end).entry().getIndex() == index + end - start
          && segment.sizeBytes + totalBytes < segmentBytes);
      segment.appendRecords(requireNonNull(activeFile), records.subList(start, end), totalBytes);
      lastIndex = index + end - start - 1;
      start = end;
    }
  }

  private FeedSegment selectSegment(long index, long nowMillis) throws IOException {
    FeedSegment previous = index == lastIndex + 1 ? activeSegment : null;
    if (previous != null
        && isRetained(previous)
        && previous.sizeBytes < segmentBytes
        && nowMillis - previous.header.createdMillis()
            <= retentionMillis / MIN_RETAINED_SEGMENT_COUNT) {
      return previous;
    }
    FeedSegment.Header header =
        previous == null
            ? new FeedSegment.Header(index, nowMillis, 0, 0)
            : new FeedSegment.Header(
                index, nowMillis, previous.header.firstIndex(), previous.sizeBytes);
    FeedSegment segment = new FeedSegment(header, FeedSegment.FIRST_RECORD_OFFSET);
    close();
    activeSegment = segment;
    activeFile = fileSystem.createFile(segment.name);
    activeFile.write(header.encode(), 0);
    synchronized (this) {
      if (previous == null) {
        dropSegmentsThrough(index);
        lastIndex = index - 1;
      }
      segments.put(index, segment);
    }
    applyRetention();
    return segment;
  }

  private synchronized boolean isRetained(FeedSegment segment) {
    return segments.containsKey(segment.header.firstIndex());
  }

  FeedPage readRecords(long fromIndex, int maxCount, int maxBytes) throws IOException {
    List<AppliedEntry> records = new ArrayList<>();
    long remainingBytes = Math.max(1, maxBytes);
    while (true) {
      long index = fromIndex + records.size();
      Lookup lookup = findSegment(index);
      if (index < lookup.firstIndex() && records.isEmpty()) {
        return new FeedPage.Compacted(lookup.firstIndex(), lookup.lastIndex());
      }
      FeedSegment segment = lookup.segment();
      if (segment == null || records.size() >= maxCount || remainingBytes <= 0) {
        return new FeedPage.Records(records, lookup.firstIndex(), lookup.lastIndex());
      }
      long endIndex = Math.min(lookup.segmentLastIndex(), fromIndex + maxCount - 1);
      try (FileSystem.File file = fileSystem.openFile(segment.name)) {
        FeedSegment.Cursor cursor = segment.openCursor(file, index);
        for (; index <= endIndex && remainingBytes > 0; index++) {
          ByteBuffer body = cursor.readRecord(index);
          AppliedEntry record = body == null ? null : FeedSegment.decodeRecord(body);
          if (body == null || record == null) {
            // The readable range has no gap, so it now starts after the corrupt segment.
            dropSegmentsThrough(segment.header.firstIndex());
            break;
          }
          remainingBytes -= body.limit();
          records.add(record);
        }
      } catch (NoSuchFileException _) {
        dropSegmentsThrough(segment.header.firstIndex());
      }
    }
  }

  private synchronized Lookup findSegment(long index) {
    long last = lastIndex;
    Map.Entry<Long, FeedSegment> found = index > last ? null : segments.floorEntry(index);
    Long nextIndex = segments.higherKey(index);
    return new Lookup(
        segments.isEmpty() ? last + 1 : segments.firstKey(),
        last,
        found == null ? null : found.getValue(),
        nextIndex == null ? last : nextIndex - 1);
  }

  /** Syncs each segment that has at least {@code minUnsyncedBytes} to write. */
  void syncSegments(long minUnsyncedBytes) throws IOException {
    for (FeedSegment segment : copySegments()) {
      long sizeBytes = segment.sizeBytes;
      if (sizeBytes - segment.syncedBytes >= minUnsyncedBytes) {
        try (FileSystem.File file = fileSystem.openFile(segment.name)) {
          file.sync();
          segment.syncedBytes = sizeBytes;
        } catch (NoSuchFileException _) {
          dropSegmentsThrough(segment.header.firstIndex());
        }
      }
    }
  }

  private synchronized List<FeedSegment> copySegments() {
    return new ArrayList<>(segments.values());
  }

  /**
   * Drops the oldest segments while the feed is too large or they are too old; never the newest.
   */
  synchronized void applyRetention() {
    long nowMillis = options.clock().millis();
    long totalBytes = segments.values().stream().mapToLong(segment -> segment.sizeBytes).sum();
    while (segments.size() > 1) {
      FeedSegment oldest = requireNonNull(segments.firstEntry()).getValue();
      // No record of a segment is newer than its successor's creation.
      FeedSegment next = requireNonNull(segments.higherEntry(segments.firstKey())).getValue();
      if (totalBytes <= options.feedRetentionBytes()
          && nowMillis - next.header.createdMillis() <= retentionMillis) {
        return;
      }
      totalBytes -= oldest.sizeBytes;
      dropSegmentsThrough(segments.firstKey());
    }
  }

  private synchronized void dropSegmentsThrough(long firstIndex) {
    Map<Long, FeedSegment> dropped = segments.headMap(firstIndex, true);
    dropped.values().forEach(segment -> obsoleteFiles.add(segment.name));
    dropped.clear();
  }

  /** Deletes the file of one dropped segment, and returns whether there was one. */
  boolean deleteObsoleteSegment() throws IOException {
    String name = obsoleteFiles.poll();
    if (name != null) {
      fileSystem.deleteFile(name);
    }
    return name != null;
  }

  @Override
  public void close() throws IOException {
    if (activeFile != null) {
      activeFile.close();
    }
  }
}
