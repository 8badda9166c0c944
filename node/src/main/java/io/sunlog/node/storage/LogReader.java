package io.sunlog.node.storage;

import io.sunlog.core.model.disk.DiskRequest;
import io.sunlog.core.model.log.LogEntry;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;

/** Reads durable entries from the log's segments, concurrently with the writer. */
final class LogReader {
  private final FileSystem fileSystem;
  private final LogIndex index;

  LogReader(FileSystem fileSystem, LogIndex index) {
    this.fileSystem = fileSystem;
    this.index = index;
  }

  List<LogEntry> readEntries(DiskRequest.ReadEntries request) throws IOException {
    List<LogEntry> entries = new ArrayList<>();
    long remainingBytes = Math.max(1, request.maxBytes());
    while (remainingBytes > 0 && getNextIndex(request, entries) <= request.throughIndex()) {
      LogIndex.Extent extent = index.findExtent(getNextIndex(request, entries));
      if (extent == null) {
        break;
      }
      try {
        remainingBytes = readExtent(extent, request, remainingBytes, entries);
      } catch (NoSuchFileException e) {
        if (extent.segment() >= index.getFirstSegment()) {
          throw e;
        }
        break; // The segment was compacted after the lookup.
      }
    }
    return entries;
  }

  private static long getNextIndex(DiskRequest.ReadEntries request, List<LogEntry> entries) {
    return entries.isEmpty() ? request.fromIndex() : entries.getLast().getLastIndex() + 1;
  }

  /** Adds the extent's requested entries to {@code entries}, and returns the bytes that remain. */
  private long readExtent(
      LogIndex.Extent extent,
      DiskRequest.ReadEntries request,
      long remainingBytes,
      List<LogEntry> entries)
      throws IOException {
    String name = FileKind.LOG.getName(extent.segment());
    long lastIndex = Math.min(extent.lastIndex(), request.throughIndex());
    try (FileSystem.File file = fileSystem.openFile(name)) {
      RecordReader reader = new RecordReader(file, extent.offset(), file.getSize());
      while (remainingBytes > 0 && getNextIndex(request, entries) <= lastIndex) {
        reader.skipIfPresent(LogFormat.FRAME_MAGIC, LogFormat.FRAME_HEADER_BYTES);
        long offset = reader.getOffset();
        ByteBuffer body = reader.readRecord();
        if (body == null) {
          throw new IOException(fileSystem.getPath(name) + " is corrupt at offset " + offset);
        }
        if (body.get() == LogFormat.ENTRY) {
          LogEntry entry = LogEntry.wrap(Records.readBytes(body, body.remaining()));
          if (entry.getLastIndex() >= getNextIndex(request, entries)) {
            entries.add(entry);
            remainingBytes -= entry.getEncoded().length;
          }
        }
      }
    }
    return remainingBytes;
  }
}
