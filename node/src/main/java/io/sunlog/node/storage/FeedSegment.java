package io.sunlog.node.storage;

import static java.util.Objects.requireNonNull;

import io.sunlog.core.log.AppliedEntry;
import io.sunlog.core.log.LogEntry;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;

/** One file of the change feed: its format, its readable size and its sparse index. */
final class FeedSegment {

  private static final int INDEX_INTERVAL_BYTES = 16 << 10;
  private static final int ENTRY_OFFSET = 1 + Integer.BYTES;
  private static final AppliedEntry.Disposition[] DISPOSITIONS = AppliedEntry.Disposition.values();

  /**
   * The file header. It lets recovery find the last index of the previous segment, or of a fetched
   * segment, without a scan. Only a fetched segment stores the last two fields.
   *
   * @param createdMillis a time by which all earlier records were written
   * @param previousFirstIndex 0 if this segment was fetched, or was created after a gap
   * @param fetchedLastIndex the last index that was fetched from a peer, or 0
   * @param fetchedBytes the size of the fetched records
   */
  record Header(
      long firstIndex,
      long createdMillis,
      long previousFirstIndex,
      long previousSizeBytes,
      long fetchedLastIndex,
      long fetchedBytes) {
    int getSizeBytes() {
      return FileKind.HEADER_BYTES + getFieldCount() * Long.BYTES;
    }

    ByteBuffer encode() {
      long[] fields = {
        firstIndex,
        createdMillis,
        previousFirstIndex,
        previousSizeBytes,
        fetchedLastIndex,
        fetchedBytes
      };
      return FileKind.FEED.encodeHeader(Arrays.copyOf(fields, getFieldCount()));
    }

    static Header decode(ByteBuffer fields) {
      boolean fetched = fields.remaining() >= 6 * Long.BYTES;
      return new Header(
          fields.getLong(),
          fields.getLong(),
          fields.getLong(),
          fields.getLong(),
          fetched ? fields.getLong() : 0,
          fetched ? fields.getLong() : 0);
    }

    private int getFieldCount() {
      return fetchedLastIndex == 0 ? 4 : 6;
    }
  }

  final Header header;
  final String name;

  /** The end of the complete records. */
  volatile long sizeBytes;

  volatile long syncedBytes;

  /** The last readable index. It decreases when a record turns out to be corrupt. */
  volatile long lastIndex;

  /** Filled by the writer, and for a segment from before the start by its readers. */
  private final NavigableMap<Long, Long> offsets = new ConcurrentSkipListMap<>();

  FeedSegment(Header header, long sizeBytes) {
    this.header = header;
    this.name = FileKind.FEED.getName(header.firstIndex());
    this.sizeBytes = sizeBytes;
    this.lastIndex = header.firstIndex() - 1;
    offsets.put(header.firstIndex(), (long) header.getSizeBytes());
  }

  static int computeRecordBytes(AppliedEntry record) {
    return Records.HEADER_BYTES
        + ENTRY_OFFSET
        + record.entry().getEncoded().length
        + record.result().length;
  }

  /** Writes {@code records} to the end of this segment's {@code file}, in one call. */
  void appendRecords(FileSystem.File file, List<AppliedEntry> records, int totalBytes)
      throws IOException {
    long startOffset = sizeBytes;
    long indexedOffset = requireNonNull(offsets.lastEntry()).getValue();
    ByteBuffer output = ByteBuffer.allocate(totalBytes);
    for (AppliedEntry record : records) {
      int start = Records.beginRecord(output);
      indexedOffset = indexRecord(record.entry().getIndex(), startOffset + start, indexedOffset);
      byte[] entry = record.entry().getEncoded();
      output.put(encodeDisposition(record.disposition())).putInt(entry.length).put(entry);
      Records.endRecord(output.put(record.result()), start);
    }
    file.write(output.flip(), startOffset);
    sizeBytes = startOffset + totalBytes;
  }

  /** Returns a cursor at or shortly before the record {@code index}. */
  Cursor openCursor(FileSystem.File file, long index) {
    Map.Entry<Long, Long> start = requireNonNull(offsets.floorEntry(index));
    return new Cursor(new RecordReader(file, start.getValue(), sizeBytes), start.getKey());
  }

  /** Frees the sparse index, which the next reader rebuilds. */
  void clearOffsets() {
    offsets.tailMap(header.firstIndex(), false).clear();
  }

  /** Returns the offset of the last indexed record, which was {@code indexedOffset} before. */
  private long indexRecord(long index, long offset, long indexedOffset) {
    if (offset - indexedOffset < INDEX_INTERVAL_BYTES) {
      return indexedOffset;
    }
    offsets.put(index, offset);
    return offset;
  }

  @SuppressWarnings("EnumOrdinal") // A test pins the codes.
  private static byte encodeDisposition(AppliedEntry.Disposition disposition) {
    return (byte) disposition.ordinal();
  }

  /** Decodes a result of {@link Cursor#readRecord}, or returns null if it is malformed. */
  static @Nullable AppliedEntry decodeRecord(ByteBuffer body) {
    int code = Byte.toUnsignedInt(body.get());
    int entryBytes = body.getInt();
    if (code >= DISPOSITIONS.length || entryBytes < 0 || entryBytes > body.remaining()) {
      return null;
    }
    try {
      LogEntry entry = LogEntry.wrap(Records.readBytes(body, entryBytes));
      return new AppliedEntry(entry, DISPOSITIONS[code], Records.readBytes(body, body.remaining()));
    } catch (IllegalArgumentException _) {
      return null;
    }
  }

  /** Reads forward through the segment, and indexes what it passes. */
  final class Cursor {
    private final RecordReader reader;
    private long nextIndex;
    private long nextOffset;
    private long indexedOffset;

    private Cursor(RecordReader reader, long nextIndex) {
      this.reader = reader;
      this.nextIndex = nextIndex;
      this.nextOffset = reader.getOffset();
      this.indexedOffset = reader.getOffset();
    }

    /** Returns the end of the last valid record. */
    long getOffset() {
      return nextOffset;
    }

    long getNextIndex() {
      return nextIndex;
    }

    /** Reads through {@code index} or up to an invalid record, and returns the last valid index. */
    long verifyThrough(long index) throws IOException {
      if (nextIndex <= index) {
        readRecord(index);
      }
      return nextIndex - 1;
    }

    /** Returns the body of the record {@code index}, or null if it cannot be reached. */
    @Nullable ByteBuffer readRecord(long index) throws IOException {
      while (true) {
        ByteBuffer body = reader.readRecord();
        if (body == null
            || body.limit() < ENTRY_OFFSET + Long.BYTES
            || body.getLong(ENTRY_OFFSET) != nextIndex) {
          return null;
        }
        indexedOffset = indexRecord(nextIndex, nextOffset, indexedOffset);
        nextOffset = reader.getOffset();
        if (nextIndex++ == index) {
          return body;
        }
      }
    }
  }
}
