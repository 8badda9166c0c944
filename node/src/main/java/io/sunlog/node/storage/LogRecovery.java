package io.sunlog.node.storage;

import static io.sunlog.core.model.support.Invariants.checkInvariant;

import io.sunlog.core.model.disk.DiskRequest;
import io.sunlog.core.model.log.LogEntry;
import io.sunlog.core.model.log.LogPosition;
import java.io.IOException;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Replays the log's segments without changing them, and then repairs them. */
final class LogRecovery {
  private final FileSystem fileSystem;
  private final int fingerprint;
  private final List<Long> segments;
  private final LogPosition snapshot;
  private final long maxEntryBytes;
  private final LogIndex index = new LogIndex();

  /** The entries after {@link #snapshot}. */
  private final List<LogEntry> entries = new ArrayList<>();

  /** The size of the entries after {@link #snapshot} since the last reset, with truncated ones. */
  private long entryBytes;

  /** The segments before {@link #segments}, which have damage and which the snapshot replaces. */
  private List<Long> skippedSegments = List.of();

  private @Nullable LogEntry snapshotEntry;
  private LogIndex prefixIndex = index;
  private byte @Nullable [] metadata;
  private @Nullable String damage;
  private boolean onlyShortened;

  /** The most up-to-date end that the usable prefix has had, before any truncation. */
  private LogPosition highestPosition = LogPosition.ORIGIN;

  // The end of the usable prefix. Segment numbers start at 1.
  private long tailSegment;
  private int tailOffset;
  private int lastFrameOffset;
  private long preallocatedBytes;

  /** Whether the tail is an {@link LogFormat#END_OF_SEGMENT} trailer. */
  private boolean sealed;

  /** Whether the tail is an {@link LogFormat#END_OF_LOG} trailer, or zeros. */
  private boolean tailUnwritten;

  /** The offset of the final trailer in the segment before {@link #tailSegment}, or 0. */
  private int previousSealOffset;

  /**
   * Scans {@code segments}. Damage in a segment before the snapshot does not cost the later ones.
   *
   * @param snapshot the newest valid snapshot's position, or the origin
   * @param maxEntryBytes a log with more than this after {@code snapshot} needs a later snapshot
   */
  static LogRecovery scanLog(
      FileSystem fileSystem,
      int fingerprint,
      List<Long> segments,
      LogPosition snapshot,
      long maxEntryBytes)
      throws IOException {
    LogRecovery log = new LogRecovery(fileSystem, fingerprint, segments, snapshot, maxEntryBytes);
    int skippedCount = Math.max(1, segments.indexOf(log.tailSegment) + 1);
    if (log.damage == null
        || log.index.containsPosition(snapshot)
        || log.lacksSnapshot()
        || skippedCount >= segments.size()) {
      return log;
    }
    List<Long> laterSegments = segments.subList(skippedCount, segments.size());
    LogRecovery later = scanLog(fileSystem, fingerprint, laterSegments, snapshot, maxEntryBytes);
    if (!later.index.containsPosition(snapshot)) {
      return log;
    }
    later.skippedSegments = segments.subList(0, segments.size() - later.segments.size());
    // A copy in two passes leaves segments that the source has since completed and deleted.
    boolean leftOver =
        log.tailUnwritten || later.skippedSegments.getLast() + 1 < later.segments.getFirst();
    if (!leftOver) {
      later.damage = log.damage;
      later.prefixIndex = log.index;
    }
    return later;
  }

  private LogRecovery(
      FileSystem fileSystem,
      int fingerprint,
      List<Long> segments,
      LogPosition snapshot,
      long maxEntryBytes)
      throws IOException {
    this.fileSystem = fileSystem;
    this.fingerprint = fingerprint;
    this.segments = segments;
    this.snapshot = snapshot;
    this.maxEntryBytes = maxEntryBytes;
    for (long segment : segments) {
      scanSegment(segment);
    }
    if (sealed) {
      reportMissingSegment();
    }
    if (damage == null && index.getBase().index() > snapshot.index()) {
      damage =
          "%s starts after index %d, but the newest snapshot ends at index %d: a segment or a snapshot is missing"
              .formatted(getPath(segments.getFirst()), index.getBase().index(), snapshot.index());
    }
    if (damage == null && entryBytes > maxEntryBytes) {
      damage =
          "the log from %s has %d bytes of entries, of which the heap can replay %d: a snapshot is missing"
              .formatted(getPath(segments.getFirst()), entryBytes, maxEntryBytes);
    }
  }

  /** Reports damage unless the log reaches {@code tail}, which {@code source} has recorded. */
  void requireTail(LogWriter.Tail tail, String source) {
    if (tailSegment != 0 && !hasReachedTail(tail)) {
      reportRollback(
          source,
          "it had reached offset %d of segment %d".formatted(tail.offset(), tail.segment()));
    }
  }

  private boolean hasReachedTail(LogWriter.Tail tail) {
    return tail.segment() < tailSegment
        || (tail.segment() == tailSegment && tail.offset() <= tailOffset);
  }

  LogPosition getHighestPosition() {
    return highestPosition;
  }

  void reportRollback(String source, String evidence) {
    onlyShortened |= damage == null;
    reportDamage(
        tailSegment, tailOffset, "the log ends here, but " + source + " says that " + evidence);
  }

  /** Returns whether the only damage is that of {@link #reportRollback}. */
  boolean isOnlyShortened() {
    return onlyShortened;
  }

  /** Returns whether the log is unusable without a snapshot that is damaged or missing. */
  boolean lacksSnapshot() {
    return index.getBase().index() > snapshot.index() || entryBytes > maxEntryBytes;
  }

  @Nullable String getDamage() {
    return damage;
  }

  /** Returns the newest readable metadata, which may come from after the damage. */
  byte @Nullable [] getMetadata() {
    return metadata;
  }

  LogIndex getIndex() {
    return index;
  }

  /** Returns the entries before any damage. {@link #getIndex} may have later ones instead. */
  LogIndex getPrefixIndex() {
    return prefixIndex;
  }

  List<LogEntry> getEntries() {
    return entries;
  }

  /** Returns the entry at the snapshot's position, or null if the log does not have it. */
  @Nullable LogEntry getSnapshotEntry() {
    return index.getBase().index() < snapshot.index() && index.containsPosition(snapshot)
        ? snapshotEntry
        : null;
  }

  /** Returns the end of the usable prefix. */
  LogWriter.Tail getTail() {
    return new LogWriter.Tail(tailSegment, tailOffset);
  }

  /** Returns whether the log has a usable first frame. */
  boolean hasCheckpoint() {
    return index.getFirstSegment() != 0;
  }

  private void scanSegment(long segment) throws IOException {
    ByteBuffer header;
    ByteBuffer content;
    try (FileSystem.File file = fileSystem.openFile(FileKind.LOG.getName(segment))) {
      header = FileKind.LOG.readHeader(file, getPath(segment));
      content = Records.readRange(file, 0, Math.toIntExact(file.getSize()));
    }
    if (sealed && segment != tailSegment + 1) {
      reportMissingSegment();
    }
    boolean continuesLog = damage == null && (sealed || tailSegment == 0);
    if (header == null
        || header.getLong() != segment
        || header.getLong(header.position()) > StorageOptions.MAX_LOG_SEGMENT_BYTES) {
      if (continuesLog) {
        reportDamage(segment, 0, "the file header is invalid");
      }
      scanRemainder(content, segment, 0);
      return;
    }
    long expectedBytes = header.getLong();
    if (header.getLong() != fingerprint) {
      throw new IOException(getPath(segment) + " belongs to another cluster_id or replica_id");
    }
    if (!continuesLog) {
      scanRemainder(content, segment, 0);
      return;
    }
    previousSealOffset = tailOffset;
    tailSegment = segment;
    preallocatedBytes = expectedBytes;
    replayFrames(content);
    if (content.limit() < expectedBytes) {
      reportDamage(
          segment, content.limit(), "the file is shorter than " + expectedBytes + " bytes");
    }
    if (!sealed) {
      scanRemainder(content, segment, tailOffset + 1);
    }
  }

  private void replayFrames(ByteBuffer content) throws IOException {
    tailOffset = LogFormat.FIRST_FRAME_OFFSET;
    lastFrameOffset = tailOffset;
    int length = LogFormat.readFrameLength(content, tailSegment, tailOffset);
    while (LogFormat.isBodyValid(content, tailOffset, length)) {
      replayFrame(content, tailSegment, tailOffset, length, false);
      lastFrameOffset = tailOffset;
      tailOffset += LogFormat.FRAME_HEADER_BYTES + length;
      length = LogFormat.readFrameLength(content, tailSegment, tailOffset);
    }
    sealed = length == LogFormat.END_OF_SEGMENT;
    tailUnwritten =
        length == LogFormat.END_OF_LOG
            || (tailOffset <= content.limit() - Long.BYTES && content.getLong(tailOffset) == 0);
  }

  /** Scans bytes after the usable prefix, in which any valid header proves damage. */
  private void scanRemainder(ByteBuffer content, long segment, int fromOffset) throws IOException {
    int offset = LogFormat.findHeader(content, segment, fromOffset);
    while (offset >= 0) {
      reportDamage(tailSegment, tailOffset, "a durable frame is invalid");
      int length = LogFormat.readFrameLength(content, segment, offset);
      if (LogFormat.isBodyValid(content, offset, length)) {
        replayFrame(content, segment, offset, length, true);
        offset += length;
      }
      offset = LogFormat.findHeader(content, segment, offset + LogFormat.FRAME_HEADER_BYTES);
    }
  }

  /** A crash cannot produce a malformed frame with valid checksums, so it is not repaired. */
  private void replayFrame(
      ByteBuffer content, long segment, int offset, int length, boolean metadataOnly)
      throws IOException {
    try {
      replayRecords(content, offset, length, metadataOnly);
    } catch (IllegalArgumentException | IllegalStateException | BufferUnderflowException e) {
      throw new IOException(
          getPath(segment) + " has a malformed frame at offset " + offset + ": " + e, e);
    }
  }

  private void replayRecords(ByteBuffer content, int offset, int length, boolean metadataOnly) {
    int start = offset + LogFormat.FRAME_HEADER_BYTES;
    ByteBuffer records = content.duplicate().limit(start + length).position(start);
    while (records.hasRemaining()) {
      int recordOffset = records.position();
      ByteBuffer body = Records.readRecord(records);
      if (body == null) {
        throw new IllegalStateException("the record at offset " + recordOffset + " is invalid");
      }
      byte type = body.get();
      if (type == LogFormat.METADATA) {
        metadata = Records.readBytes(body, body.remaining());
      } else if (!metadataOnly) {
        replayRecord(type, body, recordOffset);
        LogPosition last = index.getLastPosition();
        highestPosition = last.isAfter(highestPosition) ? last : highestPosition;
      }
    }
  }

  private void replayRecord(byte type, ByteBuffer body, int offset) {
    if (type == LogFormat.ENTRY) {
      LogEntry entry = LogEntry.wrap(Records.readBytes(body, body.remaining()));
      index.addEntry(entry, tailSegment, offset);
      if (entry.getFirstIndex() > snapshot.index()) {
        entries.add(entry);
        entryBytes += entry.getEncoded().length;
        if (lacksSnapshot()) {
          entries.clear();
        }
      } else if (entry.getTerm() == snapshot.term()) {
        checkInvariant(
            entry.getLastIndex() <= snapshot.index(),
            "the snapshot at %d ends inside entry %d",
            snapshot.index(),
            entry.getFirstIndex());
        if (entry.getLastIndex() == snapshot.index()) {
          snapshotEntry = entry;
        }
      }
      return;
    }
    LogPosition position = new LogPosition(body.getLong(), body.getLong());
    switch (type) {
      case LogFormat.CHECKPOINT -> index.startSegment(tailSegment, position);
      case LogFormat.TRUNCATE -> {
        index.truncateAfter(position);
        while (!entries.isEmpty() && entries.getLast().getLastIndex() > position.index()) {
          long firstIndex = entries.removeLast().getFirstIndex();
          checkInvariant(
              firstIndex > position.index(),
              "the truncation after %d is inside entry %d",
              position.index(),
              firstIndex);
        }
      }
      case LogFormat.RESET -> {
        index.resetLog(tailSegment, position);
        entryBytes = 0;
        snapshotEntry = null;
        entries.clear();
      }
      default -> throw new IllegalStateException("unknown log record type " + type);
    }
  }

  private void reportMissingSegment() {
    if (damage == null) {
      damage = getPath(tailSegment + 1) + " is missing";
    }
  }

  private void reportDamage(long segment, long offset, String reason) {
    if (damage == null) {
      damage = getPath(segment) + " is corrupt at offset " + offset + ": " + reason;
    }
  }

  private String getPath(long segment) {
    return fileSystem.getPath(FileKind.LOG.getName(segment));
  }

  /**
   * Makes the usable prefix the whole durable log, continuing the snapshot, and returns its writer.
   * A log that {@link #lacksSnapshot} keeps its entries. The caller has recorded any damage
   * durably.
   */
  LogWriter repairLog(int segmentBytes) throws IOException {
    for (long segment : skippedSegments) {
      fileSystem.deleteFile(FileKind.LOG.getName(segment));
      fileSystem.syncDirectory();
    }
    boolean restarts = !hasCheckpoint();
    if (!restarts) {
      repairTail();
    }
    // The tail comes first: a crash in its repair can complete a torn END_OF_SEGMENT trailer, which
    // needs the next segment.
    long lastKeptSegment = restarts ? 0 : tailSegment;
    for (long segment : segments.reversed()) {
      if (segment > lastKeptSegment) {
        fileSystem.deleteFile(FileKind.LOG.getName(segment));
        fileSystem.syncDirectory();
      }
    }
    LogWriter writer =
        new LogWriter(
            fileSystem,
            new SegmentAllocator(fileSystem, segmentBytes, fingerprint, lastKeptSegment),
            index,
            restarts ? 1 : segments.getFirst(),
            restarts ? new LogWriter.Tail(1, LogFormat.FIRST_FRAME_OFFSET) : getTail(),
            metadata);
    try {
      writeRepairFrame(writer, restarts);
    } catch (IOException e) {
      writer.close();
      throw e;
    }
    return writer;
  }

  private void writeRepairFrame(LogWriter writer, boolean restarts) throws IOException {
    LogPosition resetTo = null;
    if (restarts || (!index.containsPosition(snapshot) && !lacksSnapshot())) {
      resetTo = snapshot;
      entries.clear();
    }
    if (resetTo != null || (damage != null && metadata != null)) {
      writer.writeBatch(
          List.of(
              new DiskRequest.Write(
                  0, metadata, resetTo, DiskRequest.Write.NO_TRUNCATION, List.of())));
    }
  }

  /**
   * Writes the last frame or trailer again before the fsync: after a failed fsync, the page cache
   * may show bytes that are not on the disk and no longer count as dirty.
   */
  private void repairTail() throws IOException {
    if (tailOffset == LogFormat.FIRST_FRAME_OFFSET) {
      try (FileSystem.File file = fileSystem.openFile(FileKind.LOG.getName(tailSegment - 1))) {
        LogFormat.writeTrailer(file, tailSegment - 1, previousSealOffset, LogFormat.END_OF_SEGMENT);
        file.sync();
      }
    }
    try (FileSystem.File file = fileSystem.openFile(FileKind.LOG.getName(tailSegment))) {
      ByteBuffer lastFrame = Records.readRange(file, lastFrameOffset, tailOffset - lastFrameOffset);
      file.write(lastFrame, lastFrameOffset);
      if (damage != null) {
        // The remains of a torn frame contain no header, but those of a damaged segment do.
        long endOffset = Math.max(file.getSize(), preallocatedBytes);
        file.write(ByteBuffer.allocate(Math.toIntExact(endOffset - tailOffset)), tailOffset);
      }
      file.sync();
      LogFormat.writeTrailer(file, tailSegment, tailOffset, LogFormat.END_OF_LOG);
      file.sync();
    }
  }
}
