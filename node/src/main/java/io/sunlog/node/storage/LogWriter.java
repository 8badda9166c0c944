package io.sunlog.node.storage;

import io.sunlog.core.model.disk.DiskRequest;
import io.sunlog.core.model.log.LogEntry;
import io.sunlog.core.model.log.LogPosition;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Appends frames to the log. Metadata, truncations and resets are records among the entries, so one
 * fsync makes a whole batch durable, and a crash keeps all of it or none.
 */
final class LogWriter implements Closeable {
  /** The next segment is complete this many calls of {@link #prepareWrites} before its use. */
  private static final int ALLOCATION_LEAD_CALLS = 10;

  /** The end of the durable log. */
  record Tail(long segment, long offset) {}

  private final FileSystem fileSystem;
  private final SegmentAllocator allocator;
  private final LogIndex index;
  private final SyncedTailFile syncedTailFile;
  private final PeriodicMetadataFile periodicFile;
  private final WriteBuffer buffer = new WriteBuffer();
  private FileSystem.File file;
  private long capacityBytes;
  private byte @Nullable [] metadata;

  /** What a periodic write has stored outside the log since {@link #metadata}, or null. */
  private byte @Nullable [] periodicMetadata;

  private volatile Tail tail;

  /** The segments before this one are obsolete, according to durable records. */
  private volatile long firstNeededSegment;

  /** Only the maintenance thread changes it. */
  private volatile long firstStoredSegment;

  // These fields belong to the maintenance thread.
  private Tail observedTail;
  private Tail syncedTail;

  LogWriter(
      FileSystem fileSystem,
      SegmentAllocator allocator,
      LogIndex index,
      long firstStoredSegment,
      Tail tail,
      byte @Nullable [] metadata)
      throws IOException {
    this.fileSystem = fileSystem;
    this.allocator = allocator;
    this.index = index;
    this.firstStoredSegment = firstStoredSegment;
    this.tail = tail;
    this.observedTail = tail;
    this.syncedTail = tail;
    this.metadata = metadata;
    this.syncedTailFile = new SyncedTailFile(fileSystem);
    this.periodicFile = new PeriodicMetadataFile(fileSystem);
    this.file = allocator.openSegment(tail.segment());
    this.capacityBytes = file.getSize();
  }

  Tail getTail() {
    return tail;
  }

  /** Returns the size of the segments through the tail's. Any thread may call it. */
  long estimateSizeBytes() {
    return (tail.segment() - firstStoredSegment + 1) * allocator.getSegmentBytes();
  }

  LogPosition getLastPosition() {
    return index.getLastPosition();
  }

  byte @Nullable [] getMetadata() {
    return periodicMetadata != null ? periodicMetadata : metadata;
  }

  /** Makes {@link #getMetadata} include the periodic writes of earlier starts. */
  void recoverPeriodicMetadata() throws IOException {
    if (metadata == null) {
      PeriodicMetadataFile.deleteFile(fileSystem);
    } else {
      periodicMetadata = periodicFile.recoverMetadata(metadata);
    }
  }

  /** Makes {@code writes} durable as one frame. */
  void writeBatch(List<DiskRequest.Write> writes) throws IOException {
    if (metadata != null && writes.stream().allMatch(DiskRequest.Write::periodic)) {
      periodicMetadata = Objects.requireNonNull(writes.getLast().metadata());
      periodicFile.writeMetadata(metadata, periodicMetadata);
      return;
    }
    int frameBytes = computeMaxFrameBytes(writes);
    if (tail.offset() > LogFormat.FIRST_FRAME_OFFSET
        && tail.offset() + frameBytes + LogFormat.FRAME_HEADER_BYTES > capacityBytes) {
      rollSegment();
    }
    Tail start = tail;
    ByteBuffer frame = beginFrame(frameBytes, start);
    for (DiskRequest.Write write : writes) {
      encodeWrite(write, frame, start);
    }
    if (frame.position() == LogFormat.FRAME_HEADER_BYTES) {
      return; // The writes change nothing.
    }
    long endOffset = start.offset() + frame.position();
    file.write(LogFormat.finishFrame(frame, start.segment(), start.offset()), start.offset());
    file.sync();
    // The trailer tells recovery that the frame was durable. It survives a kill without an fsync.
    LogFormat.writeTrailer(file, start.segment(), endOffset, LogFormat.END_OF_LOG);
    tail = new Tail(start.segment(), endOffset);
    syncedTailFile.recordTail(tail);
    firstNeededSegment = index.getFirstSegment();
  }

  void compactLog(long throughIndex) {
    index.compactLog(throughIndex);
    firstNeededSegment = index.getFirstSegment();
  }

  /** Prepares the next segment, and makes the trailer of an idle log durable. */
  void prepareWrites() throws IOException {
    Tail current = tail;
    // Filling at twice the log's rate spreads the writes of replicas that roll at the same time.
    long growthBytes =
        current.offset()
            - (current.segment() == observedTail.segment() ? observedTail.offset() : 0);
    allocator.fillSegment(
        current.segment() + 1,
        Math.max(2 * current.offset(), current.offset() + ALLOCATION_LEAD_CALLS * growthBytes));
    if (current.equals(observedTail) && !current.equals(syncedTail)) {
      // A separate descriptor, so that this call cannot consume an error meant for the log thread.
      try (FileSystem.File segment = fileSystem.openFile(FileKind.LOG.getName(current.segment()))) {
        segment.sync();
      }
      syncedTail = current;
    }
    observedTail = current;
  }

  /** Deletes the oldest segment if it is obsolete, and returns whether it was. */
  boolean deleteObsoleteSegment() throws IOException {
    if (firstStoredSegment >= firstNeededSegment) {
      return false;
    }
    long segment = firstStoredSegment;
    fileSystem.deleteFile(FileKind.LOG.getName(segment));
    firstStoredSegment = segment + 1;
    // Deletions that persisted out of order would look like a missing segment.
    fileSystem.syncDirectory();
    return true;
  }

  private static int computeMaxFrameBytes(List<DiskRequest.Write> writes) {
    long frameBytes = LogFormat.FRAME_HEADER_BYTES;
    for (DiskRequest.Write write : writes) {
      frameBytes += computeMetadataBytes(write.metadata()) + 2 * LogFormat.POSITION_RECORD_BYTES;
      for (LogEntry entry : write.entries()) {
        frameBytes += LogFormat.RECORD_OVERHEAD_BYTES + entry.getEncoded().length;
      }
    }
    return Math.toIntExact(frameBytes);
  }

  private static int computeMetadataBytes(byte @Nullable [] metadata) {
    return metadata == null ? 0 : LogFormat.RECORD_OVERHEAD_BYTES + metadata.length;
  }

  private void rollSegment() throws IOException {
    FileSystem.File previous = file;
    // The next segment is durable before the trailer refers to it, so its absence is damage.
    file = allocator.openSegment(tail.segment() + 1);
    try (previous) {
      LogFormat.writeTrailer(previous, tail.segment(), tail.offset(), LogFormat.END_OF_SEGMENT);
      previous.sync();
    }
    capacityBytes = file.getSize();
    tail = new Tail(tail.segment() + 1, LogFormat.FIRST_FRAME_OFFSET);
  }

  /** A segment's first frame repeats the state that recovery needs from earlier segments. */
  private ByteBuffer beginFrame(int frameBytes, Tail start) {
    if (start.offset() > LogFormat.FIRST_FRAME_OFFSET) {
      return buffer.acquireBuffer(frameBytes).position(LogFormat.FRAME_HEADER_BYTES);
    }
    int checkpointBytes = LogFormat.POSITION_RECORD_BYTES + computeMetadataBytes(metadata);
    ByteBuffer frame =
        buffer.acquireBuffer(frameBytes + checkpointBytes).position(LogFormat.FRAME_HEADER_BYTES);
    LogPosition last = index.getLastPosition();
    LogFormat.putRecord(frame, LogFormat.CHECKPOINT, last);
    index.startSegment(start.segment(), last);
    if (metadata != null) {
      LogFormat.putRecord(frame, LogFormat.METADATA, metadata);
    }
    return frame;
  }

  private void encodeWrite(DiskRequest.Write write, ByteBuffer frame, Tail start) {
    if (write.metadata() != null) {
      metadata = write.metadata();
      periodicMetadata = null;
      LogFormat.putRecord(frame, LogFormat.METADATA, write.metadata());
    }
    if (write.resetTo() != null) {
      LogFormat.putRecord(frame, LogFormat.RESET, write.resetTo());
      index.resetLog(start.segment(), write.resetTo());
    }
    if (write.truncateFrom() <= index.getLastPosition().index()) {
      LogPosition last = index.getPosition(write.truncateFrom() - 1);
      LogFormat.putRecord(frame, LogFormat.TRUNCATE, last);
      index.truncateAfter(last);
    }
    for (LogEntry entry : write.entries()) {
      index.addEntry(entry, start.segment(), start.offset() + frame.position());
      LogFormat.putRecord(frame, LogFormat.ENTRY, entry.getEncoded());
    }
  }

  @Override
  public void close() throws IOException {
    try (allocator;
        syncedTailFile;
        periodicFile) {
      file.close();
    }
  }
}
