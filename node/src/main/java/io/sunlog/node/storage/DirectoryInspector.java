package io.sunlog.node.storage;

import io.sunlog.core.execution.machine.AppliedState;
import io.sunlog.core.model.disk.DiskRequest;
import io.sunlog.core.model.disk.SnapshotReader;
import io.sunlog.core.model.log.AppliedEntry;
import io.sunlog.core.model.log.IndexSet;
import io.sunlog.core.model.log.LogEntry;
import io.sunlog.core.model.log.LogPosition;
import io.sunlog.core.model.log.Payload;
import io.sunlog.core.model.log.SnapshotDescriptor;
import io.sunlog.core.state.durable.Metadata;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Verifies and reads a stopped replica's data directory, and changes nothing in it. */
public final class DirectoryInspector implements Closeable {
  /** The name of the file that exists until a restore is complete. */
  public static final String RESTORE_MARKER_FILE = "restore-incomplete";

  private static final int PAGE_BYTES = 1 << 20;

  /** The indexes from {@code first} to {@code last}; empty if {@code last} is lower. */
  public record IndexRange(long first, long last) {}

  /**
   * What a directory holds.
   *
   * @param identity null if its file is missing or corrupt
   * @param stateMachineName null if the directory records none
   * @param commitIndex the last index that the replica had saved as committed
   * @param lastEntryTerm the term of the newest snapshot, or of the last entry that continues it
   * @param snapshots the valid snapshots, oldest first
   * @param log the entries before any damage
   * @param feed the valid records of the change feed after its last gap
   * @param damage one description for each damaged file
   * @param unverifiable what may be damage, although an intact directory can have the same files
   */
  public record Report(
      @Nullable StorageIdentity identity,
      @Nullable String stateMachineName,
      int replicaCount,
      long term,
      long commitIndex,
      long lastEntryTerm,
      List<SnapshotDescriptor> snapshots,
      IndexRange log,
      IndexRange feed,
      List<String> damage,
      List<String> unverifiable) {}

  /** The records of {@code segment} from {@code firstIndex} on. */
  private record FeedRange(long firstIndex, FeedSegment segment) {}

  private final FileSystem fileSystem;
  private final Closeable lock;
  private final List<String> names;
  private final List<String> damage = new ArrayList<>();
  private final List<String> unverifiable = new ArrayList<>();
  private final NavigableMap<Long, FeedRange> feedRangesByLastIndex = new TreeMap<>();
  private final LogPosition snapshotPosition;
  private final List<LogEntry> entriesAfterSnapshot;
  private final LogReader logReader;
  private final Report report;
  private final long idleLogTimeMillis;

  /** No recovery has discarded a record of this term or a later one. */
  private final long epochTerm;

  private IndexSet storedIndexes = IndexSet.EMPTY;

  private DirectoryInspector(ReadErrorRecorder fileSystem, Closeable lock) throws IOException {
    this.fileSystem = fileSystem;
    this.lock = lock;
    names = fileSystem.listFiles();
    boolean hasIdentityFile = names.contains(FileKind.IDENTITY.getName());
    if (!hasIdentityFile && FileKind.LOG.findNumbers(names).isEmpty()) {
      throw new IOException(
          fileSystem.getPath("") + " is not a data directory: it has no identity and no log");
    }
    StorageIdentity identity = hasIdentityFile ? DirectoryRecords.readIdentity(fileSystem) : null;
    List<SnapshotDescriptor> snapshots = verifySnapshots();
    LogPosition snapshot =
        snapshots.isEmpty() ? LogPosition.ORIGIN : snapshots.getLast().position();
    LogRecovery log =
        DirectoryRecovery.scanLog(
            fileSystem, findFingerprint(identity), snapshot, !damage.isEmpty());
    String remedy =
        identity != null && isBehindWatermark(log, identity)
            ? "; to read an older copy on purpose, set %s to an empty directory"
                .formatted(RuntimeDirectory.VARIABLE_NAME)
            : "";
    DirectoryRecovery.findLogDamage(fileSystem, log, identity != null, !snapshots.isEmpty())
        .forEach(finding -> damage.add(finding + remedy));
    if (names.contains(FileKind.DAMAGE.getName())) {
      damage.add("an earlier start found: " + DirectoryRecords.readDamage(fileSystem));
    }
    verifyHeaders(FileKind.FILE_IDS, FileKind.ABSENT_INDEXES, FileKind.LOST_ENTRIES);
    damage.addAll(DiscardedEntries.readEntries(fileSystem, _ -> {}));
    byte[] storedMetadata = log.getMetadata();
    Metadata metadata = storedMetadata == null ? null : Metadata.decodeMetadata(storedMetadata);
    if (names.contains(FileKind.LOST_ENTRIES.getName())
        && !names.contains(FileKind.DAMAGE.getName())
        && (metadata == null || metadata.isRejoinRequired())) {
      damage.add(
          fileSystem.getPath("")
              + " lost entries to damage that an earlier start found, and has not rejoined since");
    }
    if (metadata == null && names.contains(RESTORE_MARKER_FILE)) {
      damage.add(fileSystem.getPath("") + " holds an interrupted restore");
    }
    int otherDamageCount = damage.size();
    IndexRange feed = verifyFeed(snapshot.index());
    snapshotPosition = snapshot;
    epochTerm = metadata == null ? Long.MAX_VALUE : metadata.getEpoch().term();
    damage.addAll(inspectDetachedFeed(IndexSet.EMPTY));
    // No entry precedes a restored snapshot, which has term 0.
    if (damage.size() == otherDamageCount && snapshot.term() > 0) {
      verifyFeedCoverage(snapshots.getLast(), log.getEntries());
    }
    LogIndex index = log.getPrefixIndex();
    logReader = new LogReader(fileSystem, index);
    entriesAfterSnapshot = log.getIndex().containsPosition(snapshot) ? log.getEntries() : List.of();
    LogPosition lastPosition =
        entriesAfterSnapshot.isEmpty() ? snapshot : log.getIndex().getLastPosition();
    idleLogTimeMillis = CommitPositionFile.readLogTimeMillis(fileSystem, lastPosition);
    String stateMachineName = StateMachineFile.readName(fileSystem);
    damage.addAll(0, fileSystem.finishRecording());
    report =
        new Report(
            identity,
            stateMachineName,
            metadata == null ? 0 : metadata.getReplicaCount(),
            metadata == null ? 0 : metadata.getTerm(),
            Math.max(snapshot.index(), metadata == null ? 0 : metadata.getCommitIndex()),
            entriesAfterSnapshot.isEmpty()
                ? snapshot.term()
                : entriesAfterSnapshot.getLast().getTerm(),
            snapshots,
            new IndexRange(index.getBase().index() + 1, index.getLastPosition().index()),
            feed,
            List.copyOf(damage),
            List.copyOf(unverifiable));
  }

  /**
   * Verifies every checksum in {@code directory}. No replica can start on it until {@link #close}.
   *
   * @throws IOException also if the directory is in use, or has another format version
   */
  public static DirectoryInspector open(Path directory) throws IOException {
    return open(LocalFileSystem.openForReading(directory));
  }

  /** Like {@link #open(Path)}, for the directory of {@code fileSystem}. */
  public static DirectoryInspector open(FileSystem fileSystem) throws IOException {
    Closeable lock = fileSystem.lockDirectory();
    try {
      return new DirectoryInspector(new ReadErrorRecorder(fileSystem), lock);
    } catch (IOException | RuntimeException e) {
      lock.close();
      throw e;
    }
  }

  /** Returns the last log time that was stored after {@link #getEntriesAfterSnapshot}, or 0. */
  public long getIdleLogTimeMillis() {
    return idleLogTimeMillis;
  }

  public String getPath() {
    return fileSystem.getPath("");
  }

  public Report getReport() {
    return report;
  }

  /**
   * Returns about 1 MiB of entries from {@code fromIndex}, one for each index, or none outside
   * {@link Report#log}.
   */
  public List<LogEntry> readEntries(long fromIndex) throws IOException {
    return logReader
        .readEntries(new DiskRequest.ReadEntries(0, fromIndex, report.log().last(), PAGE_BYTES))
        .stream()
        .flatMap(entry -> entry.expandCommands(fromIndex, Long.MAX_VALUE).stream())
        .toList();
  }

  /** Passes the {@link DiscardedEntries} to {@code consumer}, one for each index. */
  public void readDiscardedEntries(Consumer<LogEntry> consumer) throws IOException {
    DiscardedEntries.readEntries(fileSystem, entry -> entry.expandCommands().forEach(consumer));
  }

  /** Passes the content of one of {@link Report#snapshots} to {@code reader}. */
  public void readSnapshot(SnapshotDescriptor snapshot, SnapshotReader reader) throws IOException {
    try (SnapshotStore store = new SnapshotStore(fileSystem)) {
      store.readContent(store.openSnapshot(snapshot.position().index()), reader);
    }
  }

  /** Returns the entries that continue the newest snapshot, committed or not. */
  public List<LogEntry> getEntriesAfterSnapshot() {
    return entriesAfterSnapshot;
  }

  /**
   * Returns about 1 MiB of consecutive feed entries, from the first that is stored in the range
   * {@code fromIndex} to {@code throughIndex}. It returns none if none is.
   */
  public List<AppliedEntry> readFeed(long fromIndex, long throughIndex) throws IOException {
    Map.Entry<Long, FeedRange> next = feedRangesByLastIndex.ceilingEntry(fromIndex);
    if (next == null) {
      return List.of();
    }
    FeedSegment segment = next.getValue().segment();
    long index = Math.max(fromIndex, next.getValue().firstIndex());
    long lastIndex = Math.min(throughIndex, next.getKey());
    List<AppliedEntry> page = new ArrayList<>();
    try (FeedFile file = new FeedFile(fileSystem, segment.name)) {
      FeedSegment.Cursor cursor = segment.openCursor(file, index);
      long endOffset = cursor.getOffset() + PAGE_BYTES;
      while (index <= lastIndex && cursor.getOffset() < endOffset) {
        if (!page.addAll(cursor.readEntries(index, lastIndex))) {
          throw new IOException(
              fileSystem.getPath(segment.name) + " has a malformed record at index " + index);
        }
        index = cursor.getNextIndex();
      }
    }
    return page;
  }

  /**
   * Extends {@link #readFeed} by the detached records that recoveries kept according to {@code
   * lostIndexes}, which are those of the newest snapshot's state.
   */
  public void attachDetachedFeed(IndexSet lostIndexes) throws IOException {
    if (!lostIndexes.isEmpty()) {
      // The report already has this damage.
      var _ = inspectDetachedFeed(lostIndexes);
    }
  }

  @Override
  public void close() throws IOException {
    lock.close();
  }

  /** Returns whether a watermark on this machine shows the first damage to {@code log}. */
  private boolean isBehindWatermark(LogRecovery log, StorageIdentity identity) throws IOException {
    boolean damagedBefore = log.getDamage() != null;
    for (FileSystem runtimeDirectory :
        RuntimeDirectory.openReadableDirectories(RuntimeDirectory.listOfflineParents())) {
      var _ = new ExternalWatermark(runtimeDirectory, identity).verifyLog(fileSystem, log);
    }
    return !damagedBefore && log.getDamage() != null;
  }

  /** Verifies the files that consist of a header, if they exist. */
  private void verifyHeaders(FileKind... kinds) throws IOException {
    for (FileKind kind : kinds) {
      if (names.contains(kind.getName()) && kind.readHeader(fileSystem, kind.getName()) == null) {
        damage.add(fileSystem.getPath(kind.getName()) + " is corrupt at offset 0");
      }
    }
  }

  private List<SnapshotDescriptor> verifySnapshots() throws IOException {
    List<SnapshotDescriptor> snapshots = new ArrayList<>();
    try (SnapshotStore store = new SnapshotStore(fileSystem)) {
      for (long index : FileKind.SNAPSHOT.findNumbers(names)) {
        try {
          snapshots.add(store.openSnapshot(index));
        } catch (SnapshotDataFile.CorruptionException e) {
          damage.add(String.valueOf(e.getMessage()));
        }
      }
    }
    return snapshots;
  }

  /** Without an identity, the log's first valid header says who owns it. */
  private int findFingerprint(@Nullable StorageIdentity identity) throws IOException {
    if (identity != null) {
      return new DirectoryRecords(fileSystem, identity).computeFingerprint();
    }
    for (long segment : FileKind.LOG.findNumbers(names)) {
      ByteBuffer fields = FileKind.LOG.readHeader(fileSystem, FileKind.LOG.getName(segment));
      if (fields != null) {
        return (int) fields.getLong(fields.position() + 2 * Long.BYTES);
      }
    }
    return 0;
  }

  /**
   * Fills the feed's gaps with the detached records that no recovery has discarded, and describes
   * each detached segment whose repair is pending.
   */
  private List<String> inspectDetachedFeed(IndexSet lostIndexes) throws IOException {
    List<Map.Entry<String, IndexSet.Range>> segments = new ArrayList<>();
    for (String name : names) {
      IndexSet.Range indexes = DetachedFeed.parseIndexes(name);
      if (indexes != null) {
        segments.add(Map.entry(name, indexes));
      }
    }
    // The records of a later segment prove those of an earlier one.
    segments.sort(Comparator.comparingLong(segment -> -segment.getValue().last()));
    List<String> findings = new ArrayList<>();
    for (Map.Entry<String, IndexSet.Range> segment : segments) {
      IndexSet pending = attachSegment(segment.getKey(), segment.getValue(), lostIndexes);
      if (!pending.isEmpty()) {
        findings.add(
            "damage has detached %s, and the feed still lacks the indexes %s"
                .formatted(fileSystem.getPath(segment.getKey()), pending));
      }
    }
    return findings.reversed();
  }

  /**
   * Returns the {@code indexes} of the detached file {@code name} whose repair is pending. An
   * absent index is pending if its record has become readable again.
   */
  private IndexSet attachSegment(String name, IndexSet.Range indexes, IndexSet lostIndexes)
      throws IOException {
    IndexSet gaps =
        IndexSet.ofRange(indexes.first(), Math.min(indexes.last(), snapshotPosition.index()))
            .withoutIndexes(storedIndexes);
    if (gaps.isEmpty()) {
      return gaps;
    }
    IndexSet pending =
        removeSkippedIndexes(gaps).withoutIndexes(AbsentIndexFile.readIndexes(fileSystem));
    try (FeedFile file = new FeedFile(fileSystem, name)) {
      for (FeedSegment part :
          new FeedSalvage(fileSystem, file, name).findIntactParts(indexes.first()).reversed()) {
        IndexSet partGaps =
            gaps.intersectWith(IndexSet.ofRange(part.header.firstIndex(), part.lastIndex));
        pending = pending.withIndexes(removeSkippedIndexes(partGaps));
        for (IndexSet.Range gap : partGaps.ranges().reversed()) {
          DetachedFeed.attachGap(
              gap,
              epochTerm,
              lostIndexes,
              (range, minTerm) -> attachRange(file, part, range, minTerm),
              this::readSuccessor);
        }
        part.clearOffsets();
      }
    }
    return pending;
  }

  private boolean attachRange(FeedFile file, FeedSegment part, IndexSet.Range range, long minTerm)
      throws IOException {
    List<AppliedEntry> lastEntries =
        part.openCursor(file, range.last()).readEntries(range.last(), range.last());
    if (lastEntries.isEmpty() || lastEntries.getFirst().entry().getTerm() < minTerm) {
      return false;
    }
    addFeedRange(part, range.first(), range.last());
    return true;
  }

  /** The snapshot succeeds {@code index} if the feed has no entry between them. */
  private DetachedFeed.@Nullable Successor readSuccessor(long index) throws IOException {
    LogEntry next = readNextEntry(index);
    if (next != null && next.getIndex() <= snapshotPosition.index()) {
      return new DetachedFeed.Successor(next);
    }
    // No entry precedes a restored snapshot, which has term 0.
    return snapshotPosition.term() == 0
        ? null
        : new DetachedFeed.Successor(snapshotPosition.index(), snapshotPosition.term());
  }

  /** Adds the records of {@code segment} in the given range that the feed does not have yet. */
  private void addFeedRange(FeedSegment segment, long firstIndex, long lastIndex) {
    IndexSet addedIndexes = IndexSet.ofRange(firstIndex, lastIndex).withoutIndexes(storedIndexes);
    for (IndexSet.Range range : addedIndexes.ranges()) {
      feedRangesByLastIndex.put(range.last(), new FeedRange(range.first(), segment));
    }
    storedIndexes = storedIndexes.withIndexes(addedIndexes);
  }

  /**
   * Reports the retained indexes through {@code snapshot} that a replica would read from a peer.
   */
  private void verifyFeedCoverage(SnapshotDescriptor snapshot, List<LogEntry> entries)
      throws IOException {
    long snapshotIndex = snapshot.position().index();
    IndexSet gaps =
        removeSkippedIndexes(
            IndexSet.ofRange(findRetainedIndex(snapshotIndex), snapshotIndex)
                .withoutIndexes(storedIndexes)
                .withoutIndexes(AbsentIndexFile.readIndexes(fileSystem)));
    if (!gaps.isEmpty()) {
      gaps = gaps.withoutIndexes(IndexSet.ofRange(1, readRetentionIndex(snapshot, entries) - 1));
    }
    if (!gaps.isEmpty()) {
      damage.add(
          "the change feed in %s lacks the indexes %s: a segment is missing, truncated, not yet fetched, or beyond this replica's size limit"
              .formatted(fileSystem.getPath(""), gaps));
    }
  }

  /** The stored commit index can be old, so an entry counts whether it is committed or not. */
  private long readRetentionIndex(SnapshotDescriptor snapshot, List<LogEntry> entries)
      throws IOException {
    AtomicLong index = new AtomicLong();
    readSnapshot(snapshot, content -> index.set(AppliedState.peekRetentionIndex(content)));
    return Payload.Retention.findLastIndex(index.get(), entries, Long.MAX_VALUE);
  }

  /** Returns {@code gaps} without the indexes that a recovery entry after a gap skips. */
  private IndexSet removeSkippedIndexes(IndexSet gaps) throws IOException {
    IndexSet remaining = gaps;
    for (IndexSet.Range gap : gaps.ranges()) {
      LogEntry next = readNextEntry(gap.last());
      if (next != null) {
        remaining =
            remaining.withoutIndexes(IndexSet.ofRange(next.getPreviousIndex() + 1, gap.last()));
      }
    }
    return remaining;
  }

  /** Returns the feed's first entry after {@code index}, or null. */
  private @Nullable LogEntry readNextEntry(long index) throws IOException {
    Map.Entry<Long, FeedRange> next = feedRangesByLastIndex.higherEntry(index);
    if (next == null) {
      return null;
    }
    long nextIndex = Math.max(index + 1, next.getValue().firstIndex());
    return readFeed(nextIndex, nextIndex).getFirst().entry();
  }

  /**
   * Returns what the local retention of an earlier version has deleted; version 1 saved nothing.
   */
  private long findRetainedIndex(long snapshotIndex) throws IOException {
    List<FeedSegment> segments =
        feedRangesByLastIndex.values().stream().map(FeedRange::segment).toList();
    if (hasVersion1Identity() || FeedRecovery.lacksDeletedPrefix(fileSystem, segments)) {
      long firstIndex =
          FileKind.FEED.findNumbers(names).stream().findFirst().orElse(snapshotIndex + 1);
      if (firstIndex > 1) {
        unverifiable.add(
            ("the change feed lacks the indexes 1 to %d, and format 1 does not record whether they"
                    + " expired or were lost; compare the other replicas")
                .formatted(firstIndex - 1));
      }
      return firstIndex;
    }
    return RetainedIndexFile.readIndex(fileSystem);
  }

  private boolean hasVersion1Identity() throws IOException {
    return names.contains(FileKind.IDENTITY.getName())
        && DirectoryRecords.readIdentityVersion(fileSystem) == FileKind.MIN_FORMAT_VERSION;
  }

  /** Records after {@code snapshotIndex} were not synced, so an invalid one there is no damage. */
  private IndexRange verifyFeed(long snapshotIndex) throws IOException {
    IndexRange range = new IndexRange(1, 0);
    NavigableSet<Long> firstIndexes = new TreeSet<>(FileKind.FEED.findNumbers(names));
    List<FeedSegment> runs = new ArrayList<>();
    for (long firstIndex : firstIndexes) {
      String name = FileKind.FEED.getName(firstIndex);
      long nextIndex = firstIndex;
      long validBytes = 0;
      try (FeedFile file = new FeedFile(fileSystem, name)) {
        FeedSegment.Header header =
            FeedSegment.Header.readHeader(file, fileSystem.getPath(name), firstIndex);
        if (header != null) {
          FeedSegment segment = new FeedSegment(header, file.getSize());
          FeedSegment.Cursor cursor = segment.openCursor(file, firstIndex);
          nextIndex = cursor.verifyThrough(Long.MAX_VALUE) + 1;
          validBytes = cursor.getOffset();
          segment.clearOffsets();
          addFeedRange(segment, firstIndex, nextIndex - 1);
        }
        CompressedFeedFile compressed = file.getCompressed();
        if (compressed != null && !compressed.isMetadataIntact()) {
          damage.add(fileSystem.getPath(name) + " has a corrupt header, table or key index");
        }
        boolean fetchedAgain = nextIndex > firstIndex && firstIndexes.contains(nextIndex);
        if (validBytes < file.getSize() && nextIndex <= snapshotIndex && !fetchedAgain) {
          damage.add(fileSystem.getPath(name) + " is corrupt at offset " + validBytes);
          runs.addAll(FeedRunScanner.findRuns(file, name, validBytes, nextIndex).listRuns());
        }
      }
      range =
          new IndexRange(
              firstIndex == range.last() + 1 ? range.first() : firstIndex, nextIndex - 1);
    }
    runs.forEach(run -> addFeedRange(run, run.header.firstIndex(), run.lastIndex));
    return range;
  }
}
