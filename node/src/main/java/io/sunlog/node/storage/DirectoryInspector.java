package io.sunlog.node.storage;

import io.sunlog.core.disk.DiskRequest;
import io.sunlog.core.disk.SnapshotReader;
import io.sunlog.core.log.AppliedEntry;
import io.sunlog.core.log.IndexSet;
import io.sunlog.core.log.LogEntry;
import io.sunlog.core.log.LogPosition;
import io.sunlog.core.log.SnapshotDescriptor;
import io.sunlog.core.state.Metadata;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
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
   * @param commitIndex the last index that the replica had saved as committed
   * @param lastEntryTerm the term of the newest snapshot, or of the last entry that continues it
   * @param snapshots the valid snapshots, oldest first
   * @param log the entries before any damage
   * @param feed the valid records of the change feed after its last gap
   * @param damage one description for each damaged file
   */
  public record Report(
      @Nullable StorageIdentity identity,
      int replicaCount,
      long term,
      long commitIndex,
      long lastEntryTerm,
      List<SnapshotDescriptor> snapshots,
      IndexRange log,
      IndexRange feed,
      List<String> damage) {}

  private final FileSystem fileSystem;
  private final Closeable lock;
  private final List<String> names;
  private final List<String> damage = new ArrayList<>();
  private final NavigableMap<Long, FeedSegment> feedSegmentsByLastIndex = new TreeMap<>();
  private final List<LogEntry> entriesAfterSnapshot;
  private final LogReader logReader;
  private final Report report;
  private final long idleLogTimeMillis;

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
    if (identity != null) {
      ExternalMark mark =
          new ExternalMark(
              fileSystem, identity, RuntimeDirectory.openForOfflineCommand(fileSystem), null);
      if (!mark.belongsToOtherDirectory()) {
        mark.verifyLog(log);
      }
    }
    damage.addAll(
        DirectoryRecovery.findLogDamage(fileSystem, log, identity != null, !snapshots.isEmpty()));
    if (names.contains(FileKind.DAMAGE.getName())) {
      damage.add("an earlier start found: " + DirectoryRecords.readDamage(fileSystem));
    }
    verifyHeaders(FileKind.FILE_IDS, FileKind.ABSENT_INDEXES, FileKind.LOST_ENTRIES);
    damage.addAll(DiscardedEntries.readEntries(fileSystem, _ -> {}));
    byte[] storedMetadata = log.getMetadata();
    Metadata metadata = storedMetadata == null ? null : Metadata.decodeMetadata(storedMetadata);
    if (names.contains(FileKind.LOST_ENTRIES.getName())
        && !names.contains(FileKind.DAMAGE.getName())
        && (metadata == null || metadata.isFlagged())) {
      damage.add(
          fileSystem.getPath("")
              + " lost entries to damage that an earlier start found, and has not rejoined since");
    }
    if (metadata == null && names.contains(RESTORE_MARKER_FILE)) {
      damage.add(fileSystem.getPath("") + " holds an interrupted restore");
    }
    int otherDamageCount = damage.size();
    IndexRange feed = verifyFeed(snapshot.index());
    inspectDetachedFeed(snapshot.index(), metadata);
    // No entry precedes a restored snapshot, which has term 0.
    if (damage.size() == otherDamageCount && snapshot.term() > 0) {
      verifyFeedCoverage(snapshot.index());
    }
    LogIndex index = log.getPrefixIndex();
    logReader = new LogReader(fileSystem, index);
    entriesAfterSnapshot = log.getIndex().containsPosition(snapshot) ? log.getEntries() : List.of();
    LogPosition lastPosition =
        entriesAfterSnapshot.isEmpty() ? snapshot : log.getIndex().getLastPosition();
    idleLogTimeMillis = CommitPositionFile.readLogTimeMillis(fileSystem, lastPosition);
    damage.addAll(0, fileSystem.finishRecording());
    report =
        new Report(
            identity,
            metadata == null ? 0 : metadata.getReplicaCount(),
            metadata == null ? 0 : metadata.getTerm(),
            Math.max(snapshot.index(), metadata == null ? 0 : metadata.getCommitIndex()),
            entriesAfterSnapshot.isEmpty()
                ? snapshot.term()
                : entriesAfterSnapshot.getLast().getTerm(),
            snapshots,
            new IndexRange(index.getBase().index() + 1, index.getLastPosition().index()),
            feed,
            List.copyOf(damage));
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
    Map.Entry<Long, FeedSegment> next = feedSegmentsByLastIndex.ceilingEntry(fromIndex);
    if (next == null) {
      return List.of();
    }
    FeedSegment segment = next.getValue();
    long index = Math.max(fromIndex, segment.header.firstIndex());
    List<AppliedEntry> page = new ArrayList<>();
    try (FeedFile file = new FeedFile(fileSystem, segment.name)) {
      FeedSegment.Cursor cursor = segment.openCursor(file, index);
      long endOffset = cursor.getOffset() + PAGE_BYTES;
      while (index <= Math.min(throughIndex, next.getKey()) && cursor.getOffset() < endOffset) {
        if (!page.addAll(cursor.readEntries(index, throughIndex))) {
          throw new IOException(
              fileSystem.getPath(segment.name) + " has a malformed record at index " + index);
        }
        index = cursor.getNextIndex();
      }
    }
    return page;
  }

  @Override
  public void close() throws IOException {
    lock.close();
  }

  /** Verifies the files that consist of a header, if they exist. */
  private void verifyHeaders(FileKind... kinds) throws IOException {
    for (FileKind kind : kinds) {
      if (names.contains(kind.getName())) {
        String path = fileSystem.getPath(kind.getName());
        try (FileSystem.File file = fileSystem.openFile(kind.getName())) {
          if (kind.readHeader(file, path) == null) {
            damage.add(path + " is corrupt at offset 0");
          }
        }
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
      String name = FileKind.LOG.getName(segment);
      try (FileSystem.File file = fileSystem.openFile(name)) {
        ByteBuffer fields = FileKind.LOG.readHeader(file, fileSystem.getPath(name));
        if (fields != null) {
          return (int) fields.getLong(fields.position() + 2 * Long.BYTES);
        }
      }
    }
    return 0;
  }

  /**
   * Reports the detached segments whose repair is pending, and adds their runs of the present
   * generation to the feed, unless it has a part of them. An absent index is pending if its record
   * has become readable again.
   */
  private void inspectDetachedFeed(long snapshotIndex, @Nullable Metadata metadata)
      throws IOException {
    IndexSet absent = AbsentIndexFile.readIndexes(fileSystem);
    IndexSet stored = collectStoredIndexes();
    for (String name : names) {
      IndexSet.Range indexes = DetachedFeed.parseIndexes(name);
      if (indexes == null) {
        continue;
      }
      IndexSet gaps =
          IndexSet.ofRange(indexes.first(), Math.min(indexes.last(), snapshotIndex))
              .withoutIndexes(stored);
      if (gaps.isEmpty()) {
        continue;
      }
      IndexSet pending = gaps.withoutIndexes(absent);
      try (FeedFile file = new FeedFile(fileSystem, name)) {
        for (FeedSegment part :
            new FeedSalvage(fileSystem, file, name).findIntactParts(indexes.first())) {
          IndexSet partIndexes = IndexSet.ofRange(part.header.firstIndex(), part.lastIndex);
          pending = pending.withIndexes(removeSkippedIndexes(gaps.intersectWith(partIndexes)));
          FeedSegment.Cursor cursor = part.openCursor(file, part.header.firstIndex());
          if (metadata != null
              && !partIndexes.isEmpty()
              && partIndexes.intersectWith(stored).isEmpty()
              && cursor.verifyThrough(part.lastIndex) == part.lastIndex
              && cursor.getLastTerm() >= metadata.getGeneration()) {
            feedSegmentsByLastIndex.put(part.lastIndex, part);
            stored = stored.withIndexes(partIndexes);
          }
        }
      }
      if (!pending.isEmpty()) {
        damage.add(
            "damage has detached %s, and the feed still lacks the indexes %s"
                .formatted(fileSystem.getPath(name), pending));
      }
    }
  }

  private IndexSet collectStoredIndexes() {
    IndexSet stored = IndexSet.EMPTY;
    for (Map.Entry<Long, FeedSegment> entry : feedSegmentsByLastIndex.entrySet()) {
      stored =
          stored.withIndexes(
              IndexSet.ofRange(entry.getValue().header.firstIndex(), entry.getKey()));
    }
    return stored;
  }

  /** Reports the indexes through {@code snapshotIndex} that a start would fetch from a peer. */
  private void verifyFeedCoverage(long snapshotIndex) throws IOException {
    IndexSet gaps =
        removeSkippedIndexes(
            IndexSet.ofRange(findRetainedIndex(snapshotIndex), snapshotIndex)
                .withoutIndexes(collectStoredIndexes())
                .withoutIndexes(AbsentIndexFile.readIndexes(fileSystem)));
    if (!gaps.isEmpty()) {
      damage.add(
          "the change feed in %s lacks the indexes %s: a segment is missing, truncated or not yet fetched"
              .formatted(fileSystem.getPath(""), gaps));
    }
  }

  /** Returns {@code gaps} without the indexes that a recovery entry after a gap skips. */
  private IndexSet removeSkippedIndexes(IndexSet gaps) throws IOException {
    IndexSet remaining = gaps;
    for (IndexSet.Range gap : gaps.ranges()) {
      Map.Entry<Long, FeedSegment> segment = feedSegmentsByLastIndex.higherEntry(gap.last());
      if (segment == null) {
        break;
      }
      long nextIndex = Math.max(gap.last() + 1, segment.getValue().header.firstIndex());
      for (AppliedEntry next : readFeed(nextIndex, nextIndex)) {
        long previousIndex = next.entry().getPreviousIndex();
        remaining = remaining.withoutIndexes(IndexSet.ofRange(previousIndex + 1, gap.last()));
      }
    }
    return remaining;
  }

  /** Version 1 did not record what its retention had deleted. */
  private long findRetainedIndex(long snapshotIndex) throws IOException {
    List<FeedSegment> segments = List.copyOf(feedSegmentsByLastIndex.values());
    if (hasVersion1Identity() || FeedRecovery.lacksDeletedPrefix(fileSystem, segments)) {
      return FileKind.FEED.findNumbers(names).stream().findFirst().orElse(snapshotIndex + 1);
    }
    return RetainedIndexFile.readIndex(fileSystem);
  }

  private boolean hasVersion1Identity() throws IOException {
    String name = FileKind.IDENTITY.getName();
    if (!names.contains(name)) {
      return false;
    }
    String path = fileSystem.getPath(name);
    try (FileSystem.File file = fileSystem.openFile(name)) {
      FileKind.Header header = FileKind.IDENTITY.readVersionedHeader(file, path);
      return header != null && header.version() == FileKind.MIN_FORMAT_VERSION;
    }
  }

  /** Records after {@code snapshotIndex} were not synced, so an invalid one there is no damage. */
  private IndexRange verifyFeed(long snapshotIndex) throws IOException {
    IndexRange range = new IndexRange(1, 0);
    NavigableSet<Long> firstIndexes = new TreeSet<>(FileKind.FEED.findNumbers(names));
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
          if (nextIndex > firstIndex) {
            feedSegmentsByLastIndex.put(nextIndex - 1, segment);
          }
        }
        boolean fetchedAgain = nextIndex > firstIndex && firstIndexes.contains(nextIndex);
        if (validBytes < file.getSize() && nextIndex <= snapshotIndex && !fetchedAgain) {
          damage.add(fileSystem.getPath(name) + " is corrupt at offset " + validBytes);
          for (FeedSegment run :
              FeedRunScanner.findRuns(file, name, validBytes, nextIndex).listRuns()) {
            feedSegmentsByLastIndex.put(run.lastIndex, run);
          }
        }
      }
      range =
          new IndexRange(
              firstIndex == range.last() + 1 ? range.first() : firstIndex, nextIndex - 1);
    }
    return range;
  }
}
