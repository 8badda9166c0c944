package io.sunlog.node.storage;

import static io.sunlog.core.model.support.Invariants.checkInvariant;
import static java.util.Objects.requireNonNull;

import io.sunlog.core.model.log.AppliedEntry;
import io.sunlog.core.model.log.FeedCoverage;
import io.sunlog.core.model.log.FeedDemand;
import io.sunlog.core.model.log.FeedRecord;
import io.sunlog.core.model.log.IndexSet;
import io.sunlog.core.model.log.LogEntry;
import io.sunlog.statemachine.FeedKeySource;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.SequencedSet;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The change feed, which may have gaps. One thread appends, another inserts fetched segments, and
 * any thread reads or syncs. The lock guards the list of segments and the coverage, and is never
 * held during I/O.
 */
final class Feed implements Closeable {
  /** A segment holds at most this fraction of the retained size and age. */
  private static final int MIN_RETAINED_SEGMENT_COUNT = 8;

  /** The feed may exceed its size limit by this fraction while the cluster retains its records. */
  static final int SIZE_SLACK_DIVISOR = 8;

  /** Bounds the memory of the sparse indexes, about 85 KiB each, whatever the feed's size. */
  private static final int MAX_INDEXED_SEGMENT_COUNT = 160;

  private final FileSystem fileSystem;
  private final StorageOptions options;
  private final DetachedFeed detached;
  private final FeedCompressor compressor;
  private final long segmentBytes;
  private final long retentionMillis;
  private final NavigableMap<Long, FeedSegment> segments = new TreeMap<>();

  /** The segments that may have a sparse index, least recently used first. */
  private final SequencedSet<FeedSegment> indexedSegments = new LinkedHashSet<>();

  private final Queue<FeedSegment> obsoleteSegments = new ConcurrentLinkedQueue<>();
  private final UnsyncedFeedFiles unsyncedFiles = new UnsyncedFeedFiles();

  /** Orders the deletion of a corrupt segment and the insertion of one with the same name. */
  private final Object fileNameLock = new Object();

  /** Excludes appends from the repair of a segment. It is taken before {@link #fileNameLock}. */
  private final Object repairLock = new Object();

  /** The latest known log time of any record. */
  private long logTimeMillis;

  private IndexSet storedIndexes = IndexSet.EMPTY;
  private IndexSet absentIndexes;
  private long expiryIndex = 1;

  /** The lower of {@link #committedRetentionIndex} and any pin. It never decreases. */
  private long retentionIndex = 1;

  private volatile long committedRetentionIndex = 1;
  private volatile long sizeLimitBytes;
  private volatile long pinnedIndex = Long.MAX_VALUE;
  private volatile long peerPinnedIndex = Long.MAX_VALUE;
  private volatile List<FeedDemand> demands = List.of(FeedDemand.UNKNOWN);
  private volatile boolean reserveFree = true;
  private volatile FeedUsage usage;
  private volatile long lastIndex;
  private volatile long snapshotIndex;
  private volatile @Nullable FeedKeySource keySource;
  private volatile FeedCoverage coverage = FeedCoverage.EMPTY;

  // These fields are guarded by repairLock.
  private final WriteBuffer buffer = new WriteBuffer();
  private @Nullable FeedSegment activeSegment;
  private FileSystem.@Nullable File activeFile;

  /** The coverage, and the segment that stores a requested index, at one instant. */
  private record Lookup(FeedCoverage coverage, @Nullable FeedSegment segment) {}

  /** The {@code recovered} segments, if any, end at or before {@code lastIndex}. */
  Feed(
      FileSystem fileSystem,
      StorageOptions options,
      List<FeedSegment> recovered,
      DetachedFeed detached,
      IndexSet absentIndexes,
      long lastIndex)
      throws IOException {
    this.fileSystem = fileSystem;
    this.options = options;
    this.detached = detached;
    this.compressor = new FeedCompressor(fileSystem);
    this.snapshotIndex = lastIndex;
    this.segmentBytes =
        Math.min(
            options.feedSegmentBytes(), options.feedRetentionBytes() / MIN_RETAINED_SEGMENT_COUNT);
    this.retentionMillis = TimeUnit.MILLISECONDS.convert(options.feedRetentionAge());
    this.sizeLimitBytes = options.feedRetentionBytes();
    this.lastIndex = lastIndex;
    this.absentIndexes = absentIndexes;
    recovered.forEach(this::addSegment);
    publishCoverage();
    this.usage = createUsage(computeSizeBytes());
    if (!recovered.isEmpty() && recovered.getLast().compressedBytes == 0) {
      activeSegment = recovered.getLast();
      activeFile = fileSystem.openFile(activeSegment.name);
    }
  }

  FeedCoverage getCoverage() {
    return coverage;
  }

  synchronized void setAbsentIndexes(IndexSet indexes) {
    absentIndexes = indexes;
    publishCoverage();
  }

  private void addSkippedIndexes(LogEntry entry) {
    long previousIndex = entry.getPreviousIndex();
    if (previousIndex < entry.getFirstIndex() - 1) {
      addAbsentIndexes(IndexSet.ofRange(previousIndex + 1, entry.getFirstIndex() - 1));
    }
  }

  private synchronized void addAbsentIndexes(IndexSet indexes) {
    absentIndexes = absentIndexes.withIndexes(indexes);
  }

  /** Makes the indexes after the last record and through {@code index} a gap. */
  synchronized void skipThrough(long index) {
    lastIndex = Math.max(lastIndex, index);
    publishCoverage();
  }

  /** Appends ascending {@code records}. It ignores repeated ones; skipped indexes become a gap. */
  void appendRecords(List<FeedRecord> records) throws IOException {
    synchronized (repairLock) {
      writeRecords(records);
    }
  }

  private synchronized void recordLogTime(long timeMillis) {
    logTimeMillis = Math.max(logTimeMillis, timeMillis);
  }

  private void writeRecords(List<FeedRecord> records) throws IOException {
    recordLogTime(records.getLast().entry().getLogTimeMillis());
    long nowMillis = options.clock().millis();
    int start = 0;
    while (start < records.size()) {
      if (records.get(start).entry().getLastIndex() <= lastIndex) {
        start++;
        continue;
      }
      long index = records.get(start).entry().getFirstIndex();
      checkInvariant(index > lastIndex, "the feed ends at %d, inside entry %d", lastIndex, index);
      addSkippedIndexes(records.get(start).entry());
      FeedSegment segment = selectSegment(index, nowMillis);
      int end = start;
      int totalBytes = 0;
      do {
        totalBytes += FeedSegment.computeRecordBytes(records.get(end++));
      } while (end < records.size()
          && records.get(end).entry().getFirstIndex()
              == records.get(end - 1).entry().getLastIndex() + 1
          && segment.sizeBytes + totalBytes < segmentBytes);
      segment.appendRecords(
          requireNonNull(activeFile),
          records.subList(start, end),
          buffer.acquireBuffer(totalBytes));
      recordAppend(segment, index, records.get(end - 1).entry().getLastIndex());
      start = end;
    }
  }

  private synchronized void recordAppend(FeedSegment segment, long fromIndex, long throughIndex) {
    // A reader may have found the segment corrupt during the write.
    if (isContinuedBy(segment, fromIndex)) {
      segment.lastIndex = throughIndex;
      storedIndexes = storedIndexes.withIndexes(IndexSet.ofRange(fromIndex, throughIndex));
      recordUse(segment);
    }
    skipThrough(throughIndex);
  }

  private FeedSegment selectSegment(long index, long nowMillis) throws IOException {
    FeedSegment previous =
        activeSegment != null && isContinuedBy(activeSegment, index) ? activeSegment : null;
    if (previous != null
        && previous.sizeBytes < segmentBytes
        && nowMillis - previous.header.createdMillis()
            <= retentionMillis / MIN_RETAINED_SEGMENT_COUNT) {
      return previous;
    }
    FeedSegment.Header header =
        previous == null
            ? new FeedSegment.Header(index, nowMillis, 0, 0, 0, 0)
            : new FeedSegment.Header(
                index, nowMillis, previous.header.firstIndex(), previous.sizeBytes, 0, 0);
    FeedSegment segment = new FeedSegment(header, header.getSizeBytes());
    retireActiveSegment();
    activeSegment = segment;
    activeFile = fileSystem.createFile(segment.name);
    activeFile.write(header.encode(), 0);
    addSegment(segment);
    applyRetention();
    return segment;
  }

  private void retireActiveSegment() {
    if (activeSegment != null && activeFile != null) {
      unsyncedFiles.addFile(activeSegment, activeFile);
    }
    activeSegment = null;
    activeFile = null;
  }

  private synchronized boolean isContinuedBy(FeedSegment segment, long index) {
    return isRetained(segment) && segment.lastIndex == index - 1;
  }

  private synchronized boolean isRetained(FeedSegment segment) {
    return segment.equals(segments.get(segment.header.firstIndex()));
  }

  /** Publishes {@code file} as the fetched {@code segment}, unless that is no longer in a gap. */
  boolean insertSegment(FeedSegment segment, TemporaryFile file) throws IOException {
    if (!isInGap(segment)) {
      return false;
    }
    // Uncompressed, the fetched segments would reach the size limit before they match the peer's.
    try (TemporaryFile copy = compressor.compressFile(file.getName(), segment, () -> {})) {
      synchronized (fileNameLock) {
        (copy == null ? file : copy).publishAs(segment.name);
        segment.setCompressedBytes(copy == null ? 0 : copy.getSize());
        segment.syncedBytes = segment.sizeBytes;
        addSegment(segment);
      }
      if (copy != null) {
        fileSystem.deleteFile(file.getName());
      }
    }
    applyRetention();
    return true;
  }

  /**
   * Compresses the newest segment that needs it, and returns whether there was one. One thread
   * calls it. It runs {@code blockListener} after each block.
   */
  boolean compressSegment(Runnable blockListener) throws IOException {
    FeedSegment segment = findUncheckedSegment();
    if (segment == null) {
      return false;
    }
    segment.compressionChecked = true;
    long sizeBytes = segment.sizeBytes;
    try (TemporaryFile copy = compressor.compressFile(segment.name, segment, blockListener)) {
      if (copy != null) {
        replaceFile(segment, sizeBytes, copy);
      }
    } catch (NoSuchFileException _) {
      discardSegmentIfMissing(segment);
    }
    return true;
  }

  /**
   * A start cuts the feed at the snapshot, and would have to copy a compressed segment for that.
   */
  private synchronized @Nullable FeedSegment findUncheckedSegment() {
    return segments.reversed().values().stream()
        .filter(segment -> !segment.compressionChecked && segment.lastIndex <= snapshotIndex)
        .filter(segment -> segment.compressedBytes > 0 || !segment.equals(getLastSegment()))
        .findFirst()
        .orElse(null);
  }

  private synchronized FeedSegment getLastSegment() {
    return requireNonNull(segments.lastEntry()).getValue();
  }

  /** Publishes {@code copy}, unless a repair or the retention has changed {@code segment}. */
  private void replaceFile(FeedSegment segment, long sizeBytes, TemporaryFile copy)
      throws IOException {
    copy.syncFile();
    synchronized (fileNameLock) {
      if (isRetained(segment) && segment.sizeBytes == sizeBytes) {
        copy.publishAs(segment.name);
        segment.setCompressedBytes(copy.getSize());
      } else {
        fileSystem.deleteFile(copy.getName());
      }
    }
  }

  void setSnapshotIndex(long index) {
    snapshotIndex = index;
  }

  void setKeySource(FeedKeySource source) {
    keySource = source;
    compressor.setKeySource(source);
  }

  /** Searches the segment that stores {@code fromIndex}. Without a key source it skips nothing. */
  FeedMatches findRecords(String key, long fromIndex, int maxCount, int maxBytes)
      throws IOException {
    FeedSegment segment = lookUpIndex(fromIndex).segment();
    FeedKeySource source = keySource;
    if (segment != null && source != null) {
      try (FeedFile file = new FeedFile(fileSystem, segment.name)) {
        return new FeedKeyScanner(source, key, fromIndex, maxCount, maxBytes)
            .scanSegment(segment, file);
      } catch (NoSuchFileException _) {
        discardSegmentIfMissing(segment);
      }
    }
    return new FeedMatches(List.of(), fromIndex);
  }

  private synchronized boolean isInGap(FeedSegment segment) {
    return segment.lastIndex <= lastIndex
        && segment.lastIndex >= expiryIndex
        && getIndexes(segment).intersectWith(storedIndexes).isEmpty();
  }

  private synchronized void addSegment(FeedSegment segment) {
    segments.put(segment.header.firstIndex(), segment);
    recordLogTime(segment.firstLogTimeMillis);
    storedIndexes = storedIndexes.withIndexes(getIndexes(segment));
    recordUse(segment);
    publishCoverage();
  }

  /** Returns consecutive records, which end at a gap. A corrupt record becomes a gap. */
  FeedReadResult readRecords(long fromIndex, int maxCount, int maxBytes) throws IOException {
    return readRecords(fromIndex, maxCount, maxBytes, /* interruptible= */ false);
  }

  /** {@code interruptible} tells whether the calling thread may be interrupted. */
  FeedReadResult readRecords(long fromIndex, int maxCount, int maxBytes, boolean interruptible)
      throws IOException {
    List<AppliedEntry> records = new ArrayList<>();
    long remainingBytes = Math.max(1, maxBytes);
    while (true) {
      long index = fromIndex + records.size();
      Lookup lookup = lookUpIndex(index);
      FeedSegment segment = lookup.segment();
      if (segment == null || records.size() >= maxCount || remainingBytes <= 0) {
        return createPage(fromIndex, records, lookup.coverage());
      }
      long endIndex = Math.min(segment.lastIndex, fromIndex + maxCount - 1);
      try (FeedFile file = new FeedFile(fileSystem, segment.name)) {
        FeedSegment.Cursor cursor = segment.openCursor(file, index);
        while (cursor.getNextIndex() <= endIndex && remainingBytes > 0) {
          List<AppliedEntry> entries = cursor.readEntries(index, endIndex);
          if (entries.isEmpty()) {
            UninterruptibleIo.Task repair =
                () -> repairSegment(segment, cursor, file.hasReadFailed());
            if (interruptible) {
              // A repair that ends between its renames leaves the segment without a file.
              UninterruptibleIo.runInNewThread("sunlog-feed-repair", repair);
            } else {
              repair.run();
            }
            break;
          }
          for (int offset = 0; offset < entries.size() && remainingBytes > 0; offset++) {
            records.add(entries.get(offset));
            remainingBytes -= FeedSegment.computePageBytes(entries.get(offset));
          }
        }
      } catch (NoSuchFileException _) {
        discardSegmentIfMissing(segment);
      }
    }
  }

  /**
   * Makes a gap of the invalid records at {@code cursor}, and keeps the intact ones after them. A
   * file whose read has failed is also kept whole, because that failure may be temporary.
   */
  void repairSegment(FeedSegment segment, FeedSegment.Cursor cursor, boolean readFailed)
      throws IOException {
    long invalidIndex = cursor.getNextIndex();
    synchronized (repairLock) {
      synchronized (fileNameLock) {
        if (!isRetained(segment) || invalidIndex > segment.lastIndex) {
          return;
        }
        if (segment.equals(activeSegment)) {
          retireActiveSegment();
        }
        unsyncedFiles.recordRepair(segment);
        IndexSet.Range indexes = new IndexSet.Range(segment.header.firstIndex(), segment.lastIndex);
        String detachedName = detached.findUnusedName(indexes);
        try (FeedFile file = new FeedFile(fileSystem, segment.name)) {
          FeedSalvage.Split split =
              new FeedSalvage(fileSystem, file, segment.name)
                  .splitFile(
                      segment.header,
                      new FeedSalvage.Prefix(cursor.getOffset(), invalidIndex),
                      IndexSet.ofRange(invalidIndex + 1, segment.lastIndex),
                      findTimeBoundMillis(invalidIndex + 1),
                      detachedName,
                      readFailed);
          segment.sizeBytes = split.prefix().sizeBytes();
          segment.setCompressedBytes(0);
          // A request to attach the new gap must find the detached segment.
          synchronized (detached) {
            recordSplit(segment, split.prefix().nextIndex(), split.suffix());
            if (split.detached()) {
              detached.addUnreadableSegment(detachedName, indexes);
            }
          }
        }
      }
    }
  }

  private synchronized void recordSplit(
      FeedSegment segment, long invalidIndex, @Nullable FeedSegment suffix) {
    removeRecords(segment, invalidIndex);
    if (suffix != null) {
      suffix.syncedBytes = suffix.sizeBytes;
      addSegment(suffix);
    }
    publishCoverage();
  }

  /** A repair replaces a file in two steps, between which it is not missing. */
  void discardSegmentIfMissing(FeedSegment segment) throws IOException {
    synchronized (fileNameLock) {
      try {
        fileSystem.openFile(segment.name).close();
      } catch (NoSuchFileException _) {
        discardRecords(segment, segment.header.firstIndex());
      }
    }
  }

  private static FeedReadResult createPage(
      long fromIndex, List<AppliedEntry> records, FeedCoverage coverage) {
    if (records.isEmpty() && coverage.findNextIndex(fromIndex) > fromIndex) {
      return new FeedReadResult.Compacted(coverage.findNextIndex(fromIndex), coverage.lastIndex());
    }
    long firstIndex = Math.min(fromIndex, coverage.getFirstIndex());
    return records.isEmpty() && coverage.getGaps().containsIndex(fromIndex)
        ? new FeedReadResult.Missing(firstIndex, coverage.lastIndex())
        : new FeedReadResult.Records(records, firstIndex, coverage.lastIndex());
  }

  private synchronized Lookup lookUpIndex(long index) {
    return new Lookup(coverage, index < retentionIndex ? null : findSegment(index));
  }

  /** Returns the segment that stores {@code index}, or null. */
  synchronized @Nullable FeedSegment findSegment(long index) {
    Map.Entry<Long, FeedSegment> found = segments.floorEntry(index);
    if (found == null || index > found.getValue().lastIndex) {
      return null;
    }
    recordUse(found.getValue());
    return found.getValue();
  }

  /** Returns a time by which all records before {@code index} were written. */
  synchronized long findTimeBoundMillis(long index) {
    Map.Entry<Long, FeedSegment> next = segments.ceilingEntry(index);
    return next == null ? options.clock().millis() : next.getValue().header.createdMillis();
  }

  private synchronized void recordUse(FeedSegment segment) {
    indexedSegments.addLast(segment);
    if (indexedSegments.size() > MAX_INDEXED_SEGMENT_COUNT) {
      indexedSegments.removeFirst().clearOffsets();
    }
  }

  /**
   * Syncs each segment that has at least {@code minUnsyncedBytes} to write. One that cannot be
   * opened becomes a gap.
   */
  void syncSegments(long minUnsyncedBytes) throws IOException {
    for (FeedSegment segment : copySegments()) {
      long sizeBytes = segment.sizeBytes;
      if (sizeBytes - segment.syncedBytes >= minUnsyncedBytes) {
        try (FeedFile file = new FeedFile(fileSystem, segment.name)) {
          if (file.hasReadFailed()) {
            repairSegment(segment, segment.openCursor(file, segment.header.firstIndex()), true);
          } else {
            file.sync();
            segment.syncedBytes = sizeBytes;
          }
        } catch (NoSuchFileException _) {
          discardSegmentIfMissing(segment);
        }
      }
    }
    unsyncedFiles.syncRepairedFiles();
    unsyncedFiles.closeUnusedFiles(this::isRetained);
  }

  private synchronized List<FeedSegment> copySegments() {
    return new ArrayList<>(segments.values());
  }

  synchronized long computeSizeBytes() {
    return segments.values().stream().mapToLong(FeedSegment::getFileBytes).sum();
  }

  /** Returns the usage as of the last {@link #applyRetention}. */
  FeedUsage getUsage() {
    return usage;
  }

  private synchronized FeedUsage createUsage(long sizeBytes) {
    Map.Entry<Long, FeedSegment> oldest = segments.firstEntry();
    long ageMillis =
        oldest == null ? 0 : options.clock().millis() - oldest.getValue().getStartMillis();
    return new FeedUsage(sizeBytes, sizeLimitBytes, Duration.ofMillis(Math.max(0, ageMillis)));
  }

  void setPinnedIndex(long index) {
    pinnedIndex = index;
  }

  void setPeerPinnedIndex(long index) {
    peerPinnedIndex = index;
  }

  void setDemands(List<FeedDemand> demands) {
    this.demands = demands;
  }

  /** Without a free reserve on the volume, no pin, demand or slack extends the size limit. */
  void setReserveFree(boolean free) {
    reserveFree = free;
  }

  void setCommittedRetentionIndex(long index) {
    if (index > committedRetentionIndex) {
      committedRetentionIndex = index;
      applyRetention();
    }
  }

  void setSizeLimit(long limitBytes) {
    sizeLimitBytes = limitBytes;
  }

  /**
   * Advances the expiry index, and drops the segments before the retention index; never the newest.
   * A feed that is too large also drops expired segments that no peer needs, which become a gap.
   */
  synchronized void applyRetention() {
    long pinIndex = reserveFree ? Math.min(pinnedIndex, peerPinnedIndex) : Long.MAX_VALUE;
    retentionIndex =
        Math.max(
            retentionIndex, Math.min(Math.min(committedRetentionIndex, lastIndex + 1), pinIndex));
    expiryIndex = Math.max(expiryIndex, retentionIndex);
    advanceExpiryIndex();
    long slackBytes = reserveFree ? sizeLimitBytes / SIZE_SLACK_DIVISOR : 0;
    long totalBytes = computeSizeBytes();
    while (segments.size() > 1) {
      FeedSegment oldest = requireNonNull(segments.firstEntry()).getValue();
      if (oldest.lastIndex >= retentionIndex
          && (oldest.lastIndex >= Math.min(expiryIndex, pinIndex)
              || !exceedsSizeLimit(totalBytes - slackBytes, oldest)
              || (reserveFree && isDemanded(oldest, totalBytes - oldest.getFileBytes())))) {
        break;
      }
      totalBytes -= oldest.getFileBytes();
      removeRecords(oldest, oldest.header.firstIndex());
    }
    usage = createUsage(totalBytes);
    publishCoverage();
  }

  private boolean isDemanded(FeedSegment segment, long laterBytes) {
    return demands.stream().anyMatch(demand -> demand.includesAny(getIndexes(segment), laterBytes));
  }

  private synchronized void advanceExpiryIndex() {
    List<FeedSegment> kept = listUnexpiredSegments();
    long keptBytes = kept.stream().mapToLong(FeedSegment::getFileBytes).sum();
    for (int slot = 0; slot < kept.size(); slot++) {
      FeedSegment segment = kept.get(slot);
      // This also expires a gap before the segment.
      if (haveEarlierRecordsExpired(segment)) {
        expiryIndex = Math.max(expiryIndex, segment.header.firstIndex());
      }
      if (slot == kept.size() - 1
          || (!exceedsSizeLimit(keptBytes, segment)
              && !haveEarlierRecordsExpired(kept.get(slot + 1)))) {
        break;
      }
      keptBytes -= segment.getFileBytes();
      expiryIndex = segment.lastIndex + 1;
    }
  }

  private synchronized List<FeedSegment> listUnexpiredSegments() {
    return segments.values().stream().filter(segment -> segment.lastIndex >= expiryIndex).toList();
  }

  /**
   * Returns whether the records before {@code segment} are too old by both the wall clock and the
   * log time. A wall clock can be wrong by any amount, but log time does not run ahead.
   */
  private synchronized boolean haveEarlierRecordsExpired(FeedSegment segment) {
    long wallAgeMillis = options.clock().millis() - segment.header.createdMillis();
    // A creation time in the far future is wrong, and would block the expiry of all later records.
    return Math.abs(wallAgeMillis) > retentionMillis
        && segment.firstLogTimeMillis != FeedSegment.UNKNOWN_LOG_TIME
        && logTimeMillis - segment.firstLogTimeMillis > retentionMillis;
  }

  /** Reads the log times that {@link #applyRetention} needs next, unless they are known. */
  void loadLogTimes() throws IOException {
    for (FeedSegment segment : listUnexpiredSegments().stream().limit(2).toList()) {
      if (segment.firstLogTimeMillis == FeedSegment.UNKNOWN_LOG_TIME) {
        readRecords(segment.header.firstIndex(), 1, 1);
      }
    }
  }

  /**
   * Marks as absent the indexes that a stored recovery entry after a gap has skipped. It reads one
   * record of a segment, once. Only maintenance calls this.
   */
  void loadSkippedIndexes() throws IOException {
    for (IndexSet.Range gap : coverage.getMissing().ranges()) {
      FeedSegment segment = findSegment(gap.last() + 1);
      if (segment != null && !segment.skippedIndexesLoaded) {
        segment.skippedIndexesLoaded = true;
        for (AppliedEntry record : readRecords(gap.last() + 1, 1, 1).records()) {
          addSkippedIndexes(record.entry());
          publishCoverage();
        }
      }
    }
  }

  /**
   * A record is never divided, so one that is large for the limit makes a large segment. That stays
   * until the later segments fill three quarters of the limit.
   */
  private boolean exceedsSizeLimit(long totalBytes, FeedSegment oldest) {
    return totalBytes > sizeLimitBytes
        && totalBytes - oldest.getFileBytes() >= sizeLimitBytes / 4 * 3;
  }

  private synchronized void discardRecords(FeedSegment segment, long fromIndex) {
    removeRecords(segment, fromIndex);
    publishCoverage();
  }

  /** Removes the records of {@code segment} from {@code fromIndex} on, and the segment if empty. */
  private synchronized void removeRecords(FeedSegment segment, long fromIndex) {
    if (!isRetained(segment)) {
      return;
    }
    storedIndexes = storedIndexes.withoutIndexes(IndexSet.ofRange(fromIndex, segment.lastIndex));
    segment.lastIndex = Math.min(segment.lastIndex, fromIndex - 1);
    if (fromIndex == segment.header.firstIndex()) {
      segments.remove(fromIndex);
      indexedSegments.remove(segment);
      obsoleteSegments.add(segment);
    }
  }

  /** Deletes the file of one dropped segment, and returns whether there was one. */
  boolean deleteObsoleteSegment() throws IOException {
    FeedSegment segment = obsoleteSegments.poll();
    if (segment == null) {
      return false;
    }
    // The deletion of an open file frees no space.
    unsyncedFiles.closeUnusedFiles(this::isRetained);
    synchronized (fileNameLock) {
      if (!hasSegmentAt(segment.header.firstIndex())) {
        fileSystem.deleteFile(segment.name);
      }
    }
    return true;
  }

  private synchronized boolean hasSegmentAt(long firstIndex) {
    return segments.containsKey(firstIndex);
  }

  private synchronized void publishCoverage() {
    IndexSet retained = IndexSet.ofRange(retentionIndex, lastIndex);
    coverage =
        new FeedCoverage(
            retentionIndex,
            expiryIndex,
            lastIndex,
            storedIndexes.withoutIndexes(IndexSet.ofRange(1, retentionIndex - 1)),
            absentIndexes.intersectWith(retained).withoutIndexes(storedIndexes),
            sizeLimitBytes);
  }

  private static IndexSet getIndexes(FeedSegment segment) {
    return IndexSet.ofRange(segment.header.firstIndex(), segment.lastIndex);
  }

  @Override
  public void close() throws IOException {
    retireActiveSegment();
    unsyncedFiles.close();
  }
}
