package io.sunlog.archive;

import io.sunlog.archive.store.ObjectStore;
import io.sunlog.core.model.log.AppliedEntry;
import io.sunlog.core.model.log.LogEntry;
import io.sunlog.core.model.support.Digests;
import io.sunlog.node.BackupFormat;
import io.sunlog.node.archive.ArchiveStreams.Origin;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Collects feed records, and appends them to the archive as segments. Only one writer can create
 * each number, so a second one fails. It is thread-safe.
 */
final class SegmentWriter {
  private static final Logger LOGGER = LoggerFactory.getLogger(SegmentWriter.class);
  private static final int TARGET_SEGMENT_BYTES = 8 << 20;

  /** A segment whose write has begun. It may exist, so it must be written as it is. */
  private record Upload(SegmentHeader header, byte[] object) {}

  private final Archive archive;
  private final ObjectStore store;
  private final long writerId = new SecureRandom().nextLong();
  private final ByteArrayOutputStream records = new ByteArrayOutputStream();
  private final DataOutputStream recordOutput = new DataOutputStream(records);

  // These include the records that no segment has yet.
  private List<Timeline> timelines = List.of();
  private long lastIndex;
  private long lastEntryMillis;
  private @Nullable AppliedEntry lastRecord;
  private long completeMillis;

  private @Nullable Origin origin;
  private @Nullable Upload upload;
  private volatile @Nullable SegmentHeader durableHeader;
  private final AtomicLong writtenBytes = new AtomicLong();

  /** {@code header} is the archive's last, or null for a new archive. */
  SegmentWriter(Archive archive, @Nullable SegmentHeader header) {
    this.archive = archive;
    store = archive.store();
    durableHeader = header;
    if (header != null) {
      origin = header.origin();
      timelines = header.timelines();
      lastIndex = header.getLastIndex();
      lastEntryMillis = header.getLastEntryMillis();
      completeMillis = header.completeMillis();
    }
  }

  /** Returns the header of the last segment, without blocking. */
  @Nullable SegmentHeader findDurableHeader() {
    return durableHeader;
  }

  /** Returns whether the last segment is this writer's, without blocking. */
  boolean hasWritten() {
    SegmentHeader header = durableHeader;
    return header != null && header.writerId() == writerId;
  }

  /** Returns the uncompressed size of the records that this writer has stored, without blocking. */
  long getWrittenBytes() {
    return writtenBytes.get();
  }

  /** Returns the index of the last record, or 0. */
  synchronized long getLastIndex() {
    return lastIndex;
  }

  synchronized boolean hasUnwrittenRecords() {
    return records.size() > 0;
  }

  /** Throws unless the archive is new, or belongs to {@code streamOrigin}. */
  synchronized void verifyOrigin(Origin streamOrigin) throws ArchiveException {
    if (origin != null && !origin.hasSameOwner(streamOrigin)) {
      throw new ArchiveException(
          ("%s is the archive of cluster \"%s\" (%s), but the replicas are of cluster \"%s\" (%s);"
                  + " a restored cluster needs a new archive")
              .formatted(
                  store.getLocation(""),
                  origin.clusterId(),
                  origin.stateMachineName(),
                  streamOrigin.clusterId(),
                  streamOrigin.stateMachineName()));
    }
    origin = streamOrigin;
  }

  /**
   * Adds {@code record}, or verifies it if it has the last index. After an exception, read it
   * again.
   */
  synchronized void addRecord(AppliedEntry record) throws IOException {
    LogEntry entry = record.entry();
    long index = entry.getIndex();
    if (index <= lastIndex) {
      if (index < lastIndex || computeDigest(record) != computeLastDigest()) {
        throw createDivergence("has another entry at index " + index);
      }
      return;
    }
    boolean isRecovery = entry.getPreviousIndex() != index - 1;
    boolean startsTimeline = timelines.isEmpty() || isRecovery || index != lastIndex + 1;
    if (upload != null
        || records.size() >= TARGET_SEGMENT_BYTES
        || (startsTimeline && records.size() > 0)) {
      writeSegment();
    }
    if (startsTimeline) {
      startTimeline(entry, isRecovery);
    }
    BackupFormat.writeRecord(recordOutput, record);
    lastIndex = index;
    lastEntryMillis = Math.max(lastEntryMillis, entry.getWallTimeMillis());
    lastRecord = record;
  }

  /** Records that every write acknowledged before {@code wallTimeMillis} has been added. */
  synchronized void markComplete(long wallTimeMillis) {
    completeMillis = wallTimeMillis;
  }

  ArchiveException createDivergence(String evidence) {
    return new ArchiveException(
        "the cluster %s, so %s has another history under the same cluster id; use a new archive"
            .formatted(evidence, store.getLocation("")));
  }

  /**
   * Writes a segment with the result of {@code change}, which proves that no writer has taken over.
   */
  synchronized SegmentHeader changeTimelines(UnaryOperator<List<Timeline>> change)
      throws IOException {
    finishUpload();
    timelines = change.apply(listCurrentTimelines());
    return writeSegment();
  }

  /** Writes the records, if any, as the next segment. It can be repeated after an exception. */
  synchronized SegmentHeader writeSegment() throws IOException {
    finishUpload();
    SegmentHeader previous = durableHeader;
    SegmentHeader header =
        new SegmentHeader(
            Objects.requireNonNull(origin),
            getNextNumber(),
            writerId,
            computeLastDigest(),
            previous == null ? Long.MAX_VALUE : previous.getLastEntryMillis(),
            completeMillis,
            listCurrentTimelines());
    byte[] object =
        ObjectCodec.encodeObject(
            output -> {
              header.writeTo(output);
              records.writeTo(output);
              output.writeByte(BackupFormat.END_OF_FEED);
            });
    upload = new Upload(header, object);
    finishUpload();
    return header;
  }

  private void finishUpload() throws IOException {
    if (upload == null) {
      return;
    }
    SegmentHeader header = upload.header;
    String key = Archive.getSegmentKey(header.number());
    if (hasOtherWriterReached(header.number())
        || !(store.createObject(key, upload.object)
            || Arrays.equals(store.readObject(key), upload.object))) {
      throw new ArchiveException(
          "another process has written %s; an archive can have only one writer"
              .formatted(store.getLocation(key)));
    }
    store.replaceObject(Archive.HEAD, ObjectCodec.encodeObject(header::writeTo));
    upload = null;
    writtenBytes.addAndGet(records.size());
    records.reset();
    durableHeader = header;
  }

  /** That writer may have pruned segment {@code number}, whose creation would then succeed. */
  private boolean hasOtherWriterReached(long number) throws IOException {
    try {
      SegmentHeader head = archive.readHead();
      return head.number() >= number && head.writerId() != writerId;
    } catch (ArchiveException missingOrDamaged) {
      return false;
    }
  }

  private void startTimeline(LogEntry entry, boolean isRecovery) {
    if (isRecovery) {
      LOGGER.warn(
          "A recovery has kept the entries through index {}, and continued at {}; the archive had"
              + " reached {}",
          entry.getPreviousIndex(),
          entry.getIndex(),
          lastIndex);
    } else if (!timelines.isEmpty()) {
      LOGGER.warn(
          "The cluster no longer keeps the entries between the indexes {} and {}; they cannot be"
              + " restored",
          lastIndex,
          entry.getIndex());
    }
    List<Timeline> extended = new ArrayList<>(listCurrentTimelines());
    long entryMillis = Math.max(lastEntryMillis, entry.getWallTimeMillis());
    extended.add(
        new Timeline(
            getNextNumber(),
            isRecovery ? entry.getPreviousIndex() : Timeline.NO_FORK,
            entry.getIndex(),
            entry.getIndex(),
            entryMillis,
            entryMillis,
            null));
    timelines = extended;
  }

  private List<Timeline> listCurrentTimelines() {
    List<Timeline> current = new ArrayList<>(timelines);
    if (!current.isEmpty()) {
      current.add(current.removeLast().withEnd(lastIndex, lastEntryMillis));
    }
    return current;
  }

  private long getNextNumber() {
    SegmentHeader header = durableHeader;
    return header == null ? 1 : header.number() + 1;
  }

  private long computeLastDigest() {
    return lastRecord == null
        ? Objects.requireNonNull(durableHeader).lastEntryDigest()
        : computeDigest(lastRecord);
  }

  private static long computeDigest(AppliedEntry record) {
    MessageDigest digest = Digests.createSha256();
    digest.update(record.entry().getEncoded());
    return ByteBuffer.wrap(digest.digest(record.result())).getLong();
  }
}
