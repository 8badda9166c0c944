package io.sunlog.node.storage;

import static java.util.Objects.requireNonNull;

import io.sunlog.core.log.AppliedEntry;
import io.sunlog.core.log.LogEntry;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;

/** One file of the change feed: its format, its readable size and its sparse index. */
final class FeedSegment {
  static final int FIRST_RECORD_OFFSET = FileKind.HEADER_BYTES + 4 * Long.BYTES;

  private static final int INDEX_INTERVAL_BYTES = 16 << 10;
  private static final int ENTRY_OFFSET = 1 + Integer.BYTES;
  private static final AppliedEntry.Disposition[] DISPOSITIONS = AppliedEntry.Disposition.values();

  /**
   * The file header. Its link to the previous segment lets recovery find gaps without a scan.
   *
   * @param previousFirstIndex 0 if the feed restarts in this segment
   */
  record Header(
      long firstIndex, long createdMillis, long previousFirstIndex, long previousSizeBytes) {
    ByteBuffer encode() {
      return FileKind.FEED.encodeHeader(
          firstIndex, createdMillis, previousFirstIndex, previousSizeBytes);
    }

    static Header decode(ByteBuffer fields) {
      return new Header(fields.getLong(), fields.getLong(), fields.getLong(), fields.getLong());
    }
  }

  final Header header;
  final String name;

  /** The end of the complete records. */
  volatile long sizeBytes;

  volatile long syncedBytes;

  /** Filled by the writer, and for a segment from before the start by its readers. */
  private final NavigableMap<Long, Long> offsets = new ConcurrentSkipListMap<>();

  FeedSegment(Header header, long sizeBytes) {
    this.header = header;
    this.name = FileKind.FEED.getName(header.firstIndex());
    this.sizeBytes = sizeBytes;
    offsets.put(header.firstIndex(), (long) FIRST_RECORD_OFFSET);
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
    private long indexedOffset;

    private Cursor(RecordReader reader, long nextIndex) {
      this.reader = reader;
      this.nextIndex = nextIndex;
      this.indexedOffset = reader.getOffset();
    }

    long getOffset() {
      return reader.getOffset();
    }

    /** Returns the body of the record {@code index}, or null if it cannot be reached. */
    @Nullable ByteBuffer readRecord(long index) throws IOException {
      while (true) {
        long offset = reader.getOffset();
        ByteBuffer body = reader.readRecord();
        if (body == null
            || body.limit() < ENTRY_OFFSET + Long.BYTES
            || body.getLong(ENTRY_OFFSET) != nextIndex) {
          return null;
        }
        indexedOffset = indexRecord(nextIndex, offset, indexedOffset);
        if (nextIndex++ == index) {
          return body;
        }
      }
    }
  }
}
