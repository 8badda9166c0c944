package io.sunlog.archive;

import io.sunlog.archive.store.ObjectStore;
import io.sunlog.archive.store.StoreFullException;
import io.sunlog.core.model.log.AppliedEntry;
import io.sunlog.core.model.log.IndexRanges;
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
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Collects feed records, and appends them to the archive as segments. Only one writer can create
 * each number, so a second one fails. It is thread-safe.
 *
 * <p>The store can lose objects, or be exchanged, as by an unmount. The writer then continues from
 * what the store has, in a new <em>generation</em>, and the work of the former one fails.
 */
final class SegmentWriter {
  private static final Logger LOGGER = LoggerFactory.getLogger(SegmentWriter.class);
  private static final int TARGET_SEGMENT_BYTES = 8 << 20;

  /** A writer that has paused for longer may have put its own head over a successor's. */
  private static final Duration MAX_PAUSE = Duration.ofSeconds(30);

  /** A base that names a segment further beyond the last one is not from this archive. */
  private static final int MAX_PADDING_SEGMENT_COUNT = 1_000_000;

  /** A segment whose write has begun. It may exist, so it must be written as it is. */
  private record Upload(SegmentHeader header, byte[] object) {}

  private final Archive archive;
  private final ObjectStore store;
  private final WriterClock clock;
  private final long writerId = new SecureRandom().nextLong();
  private final ByteArrayOutputStream records = new ByteArrayOutputStream();
  private final DataOutputStream recordOutput = new DataOutputStream(records);

  // These include the records that no segment has yet.
  private List<Timeline> timelines = List.of();
  private List<ClockStep> clockSteps = List.of();
  private long lastIndex;
  private long lastEntryMillis;
  private @Nullable AppliedEntry lastRecord;
  private long completeIndex;
  private long completeMillis;
  private long completeUptimeMillis;

  /** The monotonic time at which the uptime would have been 0. */
  private volatile long uptimeStartNanos;

  private @Nullable Origin origin;

  /** The origin of the feed stream, until its first record has shown whose history it is. */
  private @Nullable Origin unverifiedOrigin;

  private boolean streamObsolete;
  private boolean padded;
  private long lastUploadNanos;
  private boolean lossReported;
  private volatile boolean storeFull;

  /** Whether the next segment also writes {@link Archive#HEAD}, so that it cannot expire. */
  private boolean renewsHead;

  private final AtomicInteger generation = new AtomicInteger();
  private @Nullable Upload upload;
  private volatile @Nullable SegmentHeader durableHeader;
  private final AtomicLong writtenBytes = new AtomicLong();

  /** {@code header} is the archive's last, or null for a new archive. */
  SegmentWriter(Archive archive, @Nullable SegmentHeader header) {
    this(archive, header, WriterClock.SYSTEM);
  }

  SegmentWriter(Archive archive, @Nullable SegmentHeader header, WriterClock clock) {
    this.archive = archive;
    this.clock = clock;
    store = archive.store();
    uptimeStartNanos = clock.readNanos();
    lastUploadNanos = uptimeStartNanos;
    if (header != null) {
      resumeAfter(header);
    }
  }

  WriterClock getClock() {
    return clock;
  }

  /** Returns how often the store has lost the last segment, without blocking. */
  int getGeneration() {
    return generation.get();
  }

  /** Returns the present {@link SegmentHeader#uptimeMillis}, without blocking. */
  long measureUptimeMillis() {
    return convertToUptimeMillis(clock.readNanos());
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

  /** Returns whether the last write of a segment has failed for lack of space, without blocking. */
  boolean isStoreFull() {
    return storeFull;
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

  /** Returns the index from which a new feed stream must start. */
  synchronized long startStream() {
    streamObsolete = false;
    return lastIndex;
  }

  /** Like {@link #verifyOwner}, for a feed stream. Its first record completes the check. */
  synchronized void verifyOrigin(Origin streamOrigin) throws ArchiveException {
    verifyOwner(streamOrigin);
    unverifiedOrigin = streamOrigin;
  }

  /** Throws unless the archive is new, or has the names in {@code streamOrigin}. */
  synchronized void verifyOwner(Origin streamOrigin) throws ArchiveException {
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
  }

  /**
   * Adds {@code record}, or verifies it if it has the last index. After an exception, read it
   * again.
   */
  synchronized void addRecord(AppliedEntry record) throws IOException {
    verifyStream();
    LogEntry entry = record.entry();
    long index = entry.getIndex();
    if (index < lastIndex || (index == lastIndex && computeDigest(record) != computeLastDigest())) {
      throw createDivergence("has another entry at index " + index);
    }
    if (unverifiedOrigin != null) {
      adoptOrigin(unverifiedOrigin, entry);
    }
    if (index == lastIndex) {
      lastRecord = record;
      return;
    }
    if (!padded) {
      writePadding();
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
    if (lastRecord != null) {
      LogEntry previous = lastRecord.entry();
      long endMillis = TimeSearch.extrapolateMillis(previous, entry);
      clockSteps =
          new ClockStep(lastIndex, previous.getWallTimeMillis(), endMillis)
              .addIfBehind(clockSteps, entry.getWallTimeMillis());
    }
    lastIndex = index;
    lastEntryMillis = Math.max(lastEntryMillis, entry.getWallTimeMillis());
    lastRecord = record;
  }

  /**
   * Records that every write acknowledged before one instant has been added. The arguments are that
   * instant on the source's wall clock, the writer's, and the monotonic one.
   */
  synchronized void markComplete(long sourceMillis, long ownMillis, long timeNanos)
      throws IOException {
    verifyStream();
    long uptimeMillis = convertToUptimeMillis(timeNanos);
    long expectedMillis = completeMillis + uptimeMillis - completeUptimeMillis;
    // One fast clock must not extend the restorable times. One that steps back must not make the
    // earlier entries seem to be ahead.
    long minMillis = Math.min(sourceMillis, ownMillis);
    long previousMillis = completeMillis;
    completeMillis =
        minMillis < expectedMillis - TimeSearch.TOLERANCE_MILLIS
            ? Math.min(expectedMillis, Math.max(sourceMillis, ownMillis))
            : minMillis;
    completeUptimeMillis = uptimeMillis;
    // Log time omits an outage, so the entries alone do not show all times that passed in one.
    clockSteps =
        new ClockStep(completeIndex, previousMillis, expectedMillis)
            .addIfBehind(clockSteps, completeMillis);
    completeIndex = lastIndex;
  }

  ArchiveException createDivergence(String evidence) {
    return new ArchiveException(
        "the cluster %s, so %s has another history under the same cluster id; use a new archive"
            .formatted(evidence, store.getLocation("")));
  }

  /**
   * Writes a segment with the result of {@code change}, which proves that no writer has taken over,
   * and that the store is still that of {@code expectedGeneration}.
   */
  synchronized SegmentHeader changeTimelines(
      int expectedGeneration, UnaryOperator<List<Timeline>> change) throws IOException {
    finishUpload();
    if (generation.get() != expectedGeneration) {
      throw createLossFailure();
    }
    timelines = change.apply(listCurrentTimelines());
    renewsHead = true;
    return writeSegment();
  }

  /**
   * As {@link #changeTimelines}, for a full store: a read shows that no writer has taken over, and
   * the next new segment has the result.
   */
  synchronized List<Timeline> changeTimelinesInMemory(
      int expectedGeneration, UnaryOperator<List<Timeline>> change) throws IOException {
    SegmentHeader last = findLastHeader();
    if (generation.get() != expectedGeneration
        || last == null
        || !(last.equals(durableHeader) || (upload != null && last.equals(upload.header)))) {
      throw new IOException(
          store.getLocation("") + " does not end with this writer's last segment");
    }
    timelines = change.apply(listCurrentTimelines());
    return timelines;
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
            completeUptimeMillis,
            clockSteps,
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
    byte[] object = upload.object;
    String key = Archive.getSegmentKey(header.number());
    long startNanos = clock.readNanos();
    try {
      boolean isHeadCurrent = verifyLastSegment(header);
      if (!(store.createObject(key, object) || Arrays.equals(store.readObject(key), object))) {
        throw createConflict(header.number());
      }
      archive.writeHead(
          header, isHeadCurrent && hasWritten() && !renewsHead ? durableHeader : null);
    } catch (IOException e) {
      storeFull = e instanceof StoreFullException;
      throw e;
    }
    storeFull = false;
    upload = null;
    lossReported = false;
    renewsHead = false;
    lastUploadNanos = startNanos;
    writtenBytes.addAndGet(records.size());
    records.reset();
    durableHeader = header;
  }

  /**
   * Throws unless {@code next} can follow what the store has, and returns whether its head is that
   * of the last segment.
   */
  private boolean verifyLastSegment(SegmentHeader next) throws IOException {
    long nowNanos = clock.readNanos();
    SegmentHeader head = nowNanos - lastUploadNanos > MAX_PAUSE.toNanos() ? null : findHead();
    if (head != null && head.equals(durableHeader)) {
      return true;
    }
    SegmentHeader last = findLastHeader();
    if (Objects.equals(last, durableHeader)
        || next.equals(last)
        || (last == null && lossReported)) {
      return false;
    }
    // That writer may have pruned the segment, whose creation would then succeed.
    if (last != null && last.number() >= next.number() && last.writerId() != writerId) {
      throw createConflict(next.number());
    }
    LOGGER.error(
        "{} ends with segment {}; expected {}. Its objects were deleted, or its volume has changed."
            + " The archive continues with what remains",
        store.getLocation(""),
        last == null ? "none" : last.number(),
        next.number() - 1);
    generation.incrementAndGet();
    streamObsolete = true;
    if (last == null) {
      // The numbers continue, so that the lost objects can be copied back.
      lossReported = true;
    } else {
      resumeAfter(last);
    }
    throw createLossFailure();
  }

  private @Nullable SegmentHeader findHead() throws IOException {
    try {
      return archive.readHead();
    } catch (ArchiveException missingOrDamaged) {
      return null;
    }
  }

  private @Nullable SegmentHeader findLastHeader() throws IOException {
    try {
      Archive.End end = archive.findEnd();
      return end == null ? null : end.header();
    } catch (ArchiveException missingOrDamaged) {
      return null;
    }
  }

  /** Discards what {@code header} lacks, which the next stream sends again. */
  private void resumeAfter(SegmentHeader header) {
    origin = header.origin();
    timelines = header.timelines();
    clockSteps = header.clockSteps();
    lastIndex = header.getLastIndex();
    lastEntryMillis = header.getLastEntryMillis();
    lastRecord = null;
    completeIndex = lastIndex;
    completeMillis = header.completeMillis();
    completeUptimeMillis = header.uptimeMillis();
    uptimeStartNanos = clock.readNanos() - TimeUnit.MILLISECONDS.toNanos(completeUptimeMillis);
    records.reset();
    upload = null;
    padded = false;
    lossReported = false;
    durableHeader = header;
  }

  /**
   * Keeps {@link BaseId#segment} true of a base that has outlasted the last segments: the entries
   * after it must not get a lower number than they had.
   */
  private void writePadding() throws IOException {
    if (durableHeader != null) {
      for (BaseId base : archive.listBases()) {
        while (getNextNumber() < base.segment()
            && base.segment() - getNextNumber() <= MAX_PADDING_SEGMENT_COUNT) {
          writeSegment();
        }
      }
    }
    padded = true;
  }

  /** Throws unless the stream that starts with {@code first} continues the archive's log. */
  private void adoptOrigin(Origin streamOrigin, LogEntry first) throws ArchiveException {
    // An equal entry at lastIndex is proof. Without epoch ids, a new index range may be a restore.
    if (origin != null
        && first.getIndex() > lastIndex
        && !origin.hasSameLog(streamOrigin)
        && (origin.hasOtherLog(streamOrigin)
            || first.getPreviousIndex() - lastIndex >= IndexRanges.MIN_GAP)) {
      throw createDivergence(
          "continues at index %d in another log than that of index %d"
              .formatted(first.getIndex(), lastIndex));
    }
    origin =
        origin != null && streamOrigin.epochIds().isEmpty()
            ? streamOrigin.withEpochIds(origin.epochIds())
            : streamOrigin;
    unverifiedOrigin = null;
  }

  private void verifyStream() throws IOException {
    if (streamObsolete) {
      throw createLossFailure();
    }
  }

  private IOException createLossFailure() {
    return new IOException(store.getLocation("") + " has lost its last segment");
  }

  private ArchiveException createConflict(long number) {
    return new ArchiveException(
        "another process has written %s; an archive can have only one writer"
            .formatted(store.getLocation(Archive.getSegmentKey(number))));
  }

  private long convertToUptimeMillis(long timeNanos) {
    return TimeUnit.NANOSECONDS.toMillis(timeNanos - uptimeStartNanos);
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
