package io.sunlog.node.storage;

import static java.util.Objects.requireNonNull;

import io.sunlog.core.model.log.AppliedEntry;
import io.sunlog.core.model.log.FeedRecord;
import io.sunlog.core.model.log.LogEntry;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;

/**
 * One file of the change feed: its format, its readable size and its sparse index.
 *
 * <p>Records follow the {@link Header}. Each holds one entry, or a part of one whose results reach
 * 8 MiB. Its body is the number of indexes plus {@link #COUNT_FLAG} (2 bytes), the entry's length
 * (4 bytes), the entry, and each index's result. An LEB128 number precedes a result: 8 times its
 * length, plus the disposition (executed, duplicate, sequence reused, session expired or protocol,
 * from 0). A body of version 1 is the disposition (1 byte), the entry's length, the entry and the
 * result. One segment may have both forms.
 */
final class FeedSegment {
  static final long UNKNOWN_LOG_TIME = -1;

  private static final int INDEX_INTERVAL_BYTES = 16 << 10;

  /** Set in the index count with which a body starts. Version 1 has one disposition byte there. */
  static final int COUNT_FLAG = 0x8000;

  static final int ENTRY_OFFSET = Short.BYTES + Integer.BYTES;
  private static final int VERSION_1_ENTRY_OFFSET = 1 + Integer.BYTES;

  /** The bytes of a record up to and including its first index. */
  static final int MIN_RECORD_BYTES = Records.HEADER_BYTES + ENTRY_OFFSET + Long.BYTES;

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
    static final int MAX_BYTES = FileKind.HEADER_BYTES + 6 * Long.BYTES;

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

    /** Returns the header of {@code file}, or null unless it is valid for {@code firstIndex}. */
    static @Nullable Header readHeader(FileSystem.File file, String path, long firstIndex)
        throws IOException {
      ByteBuffer fields = FileKind.FEED.readHeader(file, path);
      Header header = fields == null ? null : decode(fields);
      return header != null && header.firstIndex() == firstIndex ? header : null;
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

  /** The size of the file if it is compressed, or 0. All other sizes are those of its content. */
  volatile long compressedBytes;

  /** Whether {@link Feed#compressSegment} has nothing to do until the file changes or decays. */
  volatile boolean compressionChecked;

  /** The last readable index. It decreases when a record turns out to be corrupt. */
  volatile long lastIndex;

  /** The log time of the first record, once that has been written or read. */
  volatile long firstLogTimeMillis = UNKNOWN_LOG_TIME;

  /** The wall time of the first record, once that has been written or read, if it has one. */
  private volatile long firstWallTimeMillis = LogEntry.NO_WALL_TIME;

  /** Whether {@link Feed#loadSkippedIndexes} has read the first record. Only it uses this field. */
  boolean skippedIndexesLoaded;

  /** Filled by the writer, and for a segment from before the start by its readers. */
  private final NavigableMap<Long, Long> offsets = new ConcurrentSkipListMap<>();

  FeedSegment(Header header, long sizeBytes) {
    this(header, FileKind.FEED.getName(header.firstIndex()), header.getSizeBytes(), sizeBytes);
  }

  /** Describes the records from {@code startOffset} in the file {@code name}. */
  FeedSegment(Header header, String name, long startOffset, long sizeBytes) {
    this.header = header;
    this.name = name;
    this.sizeBytes = sizeBytes;
    this.lastIndex = header.firstIndex() - 1;
    offsets.put(header.firstIndex(), startOffset);
  }

  /**
   * Returns the wall time of the first record, or the file's creation time if that is unknown. The
   * file is newer than the record after a replay of the log, or a fetch.
   */
  long getStartMillis() {
    long wallTimeMillis = firstWallTimeMillis;
    return wallTimeMillis == LogEntry.NO_WALL_TIME ? header.createdMillis() : wallTimeMillis;
  }

  /** Returns the first index that the unverified record at {@code start} states. */
  static long peekFirstIndex(ByteBuffer bytes, int start) {
    int bodyStart = start + Records.HEADER_BYTES;
    return bytes.getLong(bodyStart + getEntryOffset(bytes.get(bodyStart)));
  }

  /**
   * Returns the end of the entry in the corrupt record at {@code start}. Returns {@code start}
   * unless that record or its successor confirms {@code firstIndex}, and its length includes the
   * entry.
   */
  static long findEntryEnd(ByteBuffer bytes, int start, long firstIndex) {
    if (start > bytes.limit() - MIN_RECORD_BYTES
        || (peekFirstIndex(bytes, start) != firstIndex
            && !hasSuccessor(bytes, start, firstIndex))) {
      return start;
    }
    int bodyStart = start + Records.HEADER_BYTES;
    int entryStart = bodyStart + getEntryOffset(bytes.get(bodyStart));
    long entryEnd = (long) entryStart + bytes.getInt(entryStart - Integer.BYTES);
    return entryEnd <= (long) bodyStart + bytes.getInt(start) ? entryEnd : start;
  }

  /** Returns whether the length and index count at {@code start} lead to the next index. */
  private static boolean hasSuccessor(ByteBuffer bytes, int start, long firstIndex) {
    int bodyStart = start + Records.HEADER_BYTES;
    int bodyBytes = bytes.getInt(start);
    return bodyBytes >= ENTRY_OFFSET
        && bodyBytes <= bytes.limit() - MIN_RECORD_BYTES - bodyStart
        && peekFirstIndex(bytes, bodyStart + bodyBytes)
            == firstIndex + peekIndexCount(bytes.slice(bodyStart, bodyBytes));
  }

  private static int peekIndexCount(ByteBuffer body) {
    return hasIndexCount(body) ? body.getShort(0) & (COUNT_FLAG - 1) : 1;
  }

  static int computeRecordBytes(FeedRecord record) {
    return Records.HEADER_BYTES + ENTRY_OFFSET + record.getSizeBytes();
  }

  /** Returns the bytes that {@code applied} counts toward the size limit of a page. */
  static int computePageBytes(AppliedEntry applied) {
    return Records.HEADER_BYTES
        + VERSION_1_ENTRY_OFFSET
        + applied.entry().getEncoded().length
        + applied.result().length;
  }

  /**
   * Writes {@code records} to the end of this segment's {@code file}, in one call. They must fill
   * {@code output}.
   */
  void appendRecords(FileSystem.File file, List<FeedRecord> records, ByteBuffer output)
      throws IOException {
    long startOffset = sizeBytes;
    long indexedOffset = requireNonNull(offsets.lastEntry()).getValue();

    for (FeedRecord record : records) {
      indexedOffset =
          indexRecord(
              record.entry().getFirstIndex(), startOffset + output.position(), indexedOffset);
      encodeRecord(record, output);
    }
    file.write(output.flip(), startOffset);
    sizeBytes = startOffset + output.limit();
    if (records.getFirst().entry().getFirstIndex() == header.firstIndex()) {
      firstLogTimeMillis = records.getFirst().entry().getLogTimeMillis();
      firstWallTimeMillis = records.getFirst().entry().getWallTimeMillis();
    }
  }

  static void encodeRecord(FeedRecord record, ByteBuffer output) {
    int start = Records.beginRecord(output);
    byte[] entry = record.entry().getEncoded();
    output.putShort((short) (COUNT_FLAG | record.entry().getIndexCount()));
    output.putInt(entry.length).put(entry);
    Records.endRecord(output.put(record.results()), start);
  }

  /** Returns a cursor at or shortly before the record {@code index}. */
  Cursor openCursor(FeedFile file, long index) throws IOException {
    return openCursor(file, index, sizeBytes);
  }

  /** As {@link #openCursor(FeedFile, long)}, for the records before {@code endOffset}. */
  Cursor openCursor(FeedFile file, long index, long endOffset) throws IOException {
    Map.Entry<Long, Long> start = requireNonNull(offsets.floorEntry(index));
    CompressedFeedFile compressed = start.getKey() == index ? null : file.getCompressed();
    CompressedFeedFile.Block block = compressed == null ? null : compressed.findBlock(index);
    if (block != null && block.firstIndex() > start.getKey() && block.contentOffset() < sizeBytes) {
      start = Map.entry(block.firstIndex(), (long) block.contentOffset());
    }
    return new Cursor(
        new RecordReader(file, start.getValue(), Math.min(endOffset, sizeBytes)), start.getKey());
  }

  long getFileBytes() {
    long bytes = compressedBytes;
    return bytes == 0 ? sizeBytes : bytes;
  }

  /** Records the format of the file: {@code bytes} is the new {@link #compressedBytes}. */
  void setCompressedBytes(long bytes) {
    compressedBytes = bytes;
    compressionChecked = bytes > 0;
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

  private static int getEntryOffset(byte firstBodyByte) {
    return firstBodyByte < 0 ? ENTRY_OFFSET : VERSION_1_ENTRY_OFFSET;
  }

  private static boolean hasIndexCount(ByteBuffer body) {
    return body.get(0) < 0;
  }

  /**
   * Returns the index count of the record {@code body}, or 0 unless it starts at {@code
   * firstIndex}.
   */
  static int readIndexCount(ByteBuffer body, long firstIndex) {
    int entryOffset = getEntryOffset(body.get(0));
    if (body.limit() < entryOffset + LogEntry.HEADER_BYTES
        || body.getLong(entryOffset) != firstIndex) {
      return 0;
    }
    return peekIndexCount(body);
  }

  /** Decodes {@code body}, or throws {@link IllegalArgumentException}. */
  private static FeedRecord decodeRecord(ByteBuffer body, int indexCount) {
    int code = hasIndexCount(body) ? body.getShort() : body.get();
    int entryBytes = body.getInt();
    if (code >= DISPOSITIONS.length || entryBytes < 0 || entryBytes > body.remaining()) {
      throw new IllegalArgumentException(
          "a feed record has code " + code + " and entry length " + entryBytes);
    }
    LogEntry entry = LogEntry.wrap(Records.readBytes(body, entryBytes));
    if (entry.getIndexCount() != indexCount) {
      throw new IllegalArgumentException(
          "entry " + entry + " is in a record of " + indexCount + " indexes");
    }
    byte[] results = Records.readBytes(body, body.remaining());
    return code < 0
        ? new FeedRecord(entry, results)
        : FeedRecord.of(new AppliedEntry(entry, DISPOSITIONS[code], results));
  }

  /**
   * Reads forward through the segment, and indexes what it passes. It is always between records.
   */
  final class Cursor {
    private final RecordReader reader;
    private long nextIndex;
    private long nextOffset;
    private long indexedOffset;
    private long lastTerm;

    /** Whether the next record was needed, but is missing or invalid. */
    private boolean blocked;

    /** The record at {@link #nextIndex}, if it has been read. */
    private @Nullable ByteBuffer nextBody;

    private int nextIndexCount;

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

    /** Returns the term of the last record that was passed, or 0. */
    long getLastTerm() {
      return lastTerm;
    }

    /**
     * Passes the valid records that end at or before {@code index}, and returns the last passed
     * index.
     */
    long verifyThrough(long index) throws IOException {
      while (nextIndex <= index
          && loadRecord() != null
          && nextIndex + nextIndexCount - 1 <= index) {
        passRecord();
      }
      return nextIndex - 1;
    }

    /**
     * Reads the next record that ends at or after {@code fromIndex}, and returns its entries from
     * there to {@code throughIndex}. Returns none if that record or an earlier one is invalid.
     */
    List<AppliedEntry> readEntries(long fromIndex, long throughIndex) throws IOException {
      verifyThrough(fromIndex - 1);
      ByteBuffer body = loadRecord();
      if (body == null) {
        return List.of();
      }
      try {
        List<AppliedEntry> entries =
            decodeRecord(body, nextIndexCount).expandCommands(fromIndex, throughIndex);
        passRecord();
        return entries;
      } catch (IllegalArgumentException _) {
        blocked = true;
        return List.of();
      }
    }

    /** Returns the next record's stored bytes, which stay valid through the read that passes it. */
    @Nullable ByteBuffer peekRecord() throws IOException {
      return loadRecord() == null ? null : reader.getLastRecord();
    }

    /** Reads the next record, or returns null if it is invalid. Its results are not verified. */
    @Nullable FeedRecord readRecord() throws IOException {
      ByteBuffer body = loadRecord();
      if (body == null) {
        return null;
      }
      try {
        FeedRecord record = decodeRecord(body, nextIndexCount);
        passRecord();
        return record;
      } catch (IllegalArgumentException _) {
        blocked = true;
        return null;
      }
    }

    private @Nullable ByteBuffer loadRecord() throws IOException {
      if (nextBody == null && !blocked) {
        nextBody = reader.readRecord();
        nextIndexCount = nextBody == null ? 0 : readIndexCount(nextBody, nextIndex);
        blocked = nextIndexCount == 0;
      }
      return blocked ? null : nextBody;
    }

    private void passRecord() {
      ByteBuffer body = requireNonNull(nextBody);
      int entryOffset = getEntryOffset(body.get(0));
      lastTerm = body.getLong(entryOffset + Long.BYTES);
      if (nextIndex == header.firstIndex()) {
        firstLogTimeMillis = body.getLong(entryOffset + 2 * Long.BYTES);
        firstWallTimeMillis = LogEntry.peekWallTimeMillis(body, entryOffset);
      }
      indexedOffset = indexRecord(nextIndex, nextOffset, indexedOffset);
      nextOffset = reader.getOffset();
      nextIndex += nextIndexCount;
      nextBody = null;
    }
  }
}
