package io.sunlog.node.storage;

import io.sunlog.core.model.disk.DiskRequest;
import io.sunlog.core.model.log.AppliedEntry;
import io.sunlog.core.model.log.FeedCoverage;
import io.sunlog.core.model.log.IndexSet;
import io.sunlog.core.model.log.LogEntry;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The segments that damage has separated from the change feed: those after the usable log, and
 * those with an unreadable block or several corruptions. They are not served, but may be a record's
 * last copy. So each stays until the feed stores its indexes again, or they expire.
 */
final class DetachedFeed {
  private static final String NAME_PREFIX = "detached-feed-";
  private static final Pattern INDEXES_PATTERN =
      Pattern.compile("([1-9][0-9]{0,17})-([1-9][0-9]{0,17})(-[0-9]+)?");

  /** After this many attempts, the unreadable blocks of a file count as lost. */
  private static final int MAX_FAILED_ATTEMPTS = 30;

  /**
   * A recovery skips at least twice as many indexes after the last one that it keeps. So none lies
   * between two records at this distance.
   */
  private static final long MAX_CONTINUOUS_DISTANCE = 500_000;

  private enum AttachResult {
    COMPLETE,
    /** No later record shows yet that every recovery has kept all the records. */
    UNPROVEN,
    READ_FAILED,
    COPY_FAILED
  }

  /** {@code untried} are the {@code indexes} for which no attempt to attach has completed. */
  private record Segment(
      String name, IndexSet.Range indexes, IndexSet untried, int failedAttempts) {}

  /** An entry or a snapshot of {@code term}, whose history includes {@code previousIndex}. */
  record Successor(long previousIndex, long term) {
    Successor(LogEntry entry) {
      this(entry.getPreviousIndex(), entry.getTerm());
    }
  }

  interface SuccessorReader {
    /** Returns the nearest successor of {@code index} that is stored, or null. */
    @Nullable Successor readSuccessor(long index) throws IOException;
  }

  interface RangeAttacher {
    /** Returns false if {@code range} is unreadable, or ends in a term before {@code minTerm}. */
    boolean attachRange(IndexSet.Range range, long minTerm) throws IOException;
  }

  private final FileSystem fileSystem;
  private final ConcurrentNavigableMap<String, Segment> segments = new ConcurrentSkipListMap<>();

  /** The new name of each segment that still has its name in the feed. */
  private final Map<String, String> pendingRenames = new TreeMap<>();

  /** The segments that this start has served, so no recovery has discarded their records. */
  private final Set<String> servedSegments = ConcurrentHashMap.newKeySet();

  /** The segments whose unreadable blocks count as lost. A request still tries them. */
  private final Set<String> exhaustedSegments = ConcurrentHashMap.newKeySet();

  /** For each unproven segment, the later gaps whose records may prove it. */
  private final Map<String, IndexSet> awaitedIndexes = new ConcurrentHashMap<>();

  DetachedFeed(FileSystem fileSystem, List<String> names) {
    this.fileSystem = fileSystem;
    for (String name : names) {
      IndexSet.Range indexes = parseIndexes(name);
      if (indexes != null) {
        addSegment(name, indexes);
      }
    }
  }

  /** Returns the indexes in the {@code name} of a detached segment, or null for any other name. */
  static IndexSet.@Nullable Range parseIndexes(String name) {
    return parseIndexes(NAME_PREFIX, name);
  }

  /** Returns the indexes that follow {@code prefix} in {@code name}, or null. */
  static IndexSet.@Nullable Range parseIndexes(String prefix, String name) {
    Matcher matcher = INDEXES_PATTERN.matcher(name);
    if (!name.startsWith(prefix) || !matcher.region(prefix.length(), name.length()).matches()) {
      return null;
    }
    long firstIndex = Long.parseLong(matcher.group(1));
    long lastIndex = Long.parseLong(matcher.group(2));
    return firstIndex <= lastIndex ? new IndexSet.Range(firstIndex, lastIndex) : null;
  }

  /** An earlier file for the same {@code indexes} may have records that the new one lacks. */
  String findUnusedName(IndexSet.Range indexes) {
    String baseName = NAME_PREFIX + indexes.first() + "-" + indexes.last();
    String name = baseName;
    for (int number = 2; segments.containsKey(name); number++) {
      name = baseName + "-" + number;
    }
    return name;
  }

  void addSegment(String name, IndexSet.Range indexes) {
    segments.put(name, new Segment(name, indexes, new IndexSet(List.of(indexes)), 0));
  }

  /** As {@link #addSegment}, for a segment that was part of the feed until its repair. */
  void addUnreadableSegment(String name, IndexSet.Range indexes) {
    servedSegments.add(name);
    addSegment(name, indexes);
  }

  /** Adds a segment that keeps its name in the feed until {@link #renameSegments}. */
  synchronized void addSegmentInPlace(IndexSet.Range indexes) {
    String name = findUnusedName(indexes);
    addSegment(name, indexes);
    pendingRenames.put(FileKind.FEED.getName(indexes.first()), name);
  }

  /** Durably frees the names in the feed. A start without damage would delete those files. */
  synchronized void renameSegments() throws IOException {
    if (!pendingRenames.isEmpty()) {
      for (Map.Entry<String, String> rename : pendingRenames.entrySet()) {
        fileSystem.renameFile(rename.getKey(), rename.getValue());
      }
      fileSystem.syncDirectory();
      pendingRenames.clear();
    }
  }

  IndexSet getUntriedIndexes() {
    return segments.values().stream()
        .filter(segment -> !exhaustedSegments.contains(segment.name()))
        .map(Segment::untried)
        .reduce(IndexSet.EMPTY, IndexSet::withIndexes);
  }

  void attachSegment(DiskRequest.AttachFeed request, Feed feed) throws IOException {
    renameSegments();
    Segment segment =
        segments.values().stream()
            .filter(each -> !each.untried().intersectWith(request.indexes()).isEmpty())
            .filter(each -> !isAwaitingIndexes(each, feed.getCoverage()))
            .min(
                Comparator.comparing((Segment each) -> exhaustedSegments.contains(each.name()))
                    .thenComparingInt(Segment::failedAttempts)
                    // The records of a later segment prove those of an earlier one.
                    .thenComparingLong(each -> -each.indexes().last()))
            .orElse(null);
    if (segment == null) {
      return;
    }
    IndexSet indexes = segment.untried().intersectWith(request.indexes());
    String name = segment.name();
    long minTerm = servedSegments.contains(name) ? 0 : request.minTerm();
    // A gap that is filled during the attempt must cause another one.
    IndexSet laterGaps = findLaterGaps(segment, feed);
    AttachResult result = copyRecords(segment, indexes, minTerm, request.lostIndexes(), feed);
    if (result == AttachResult.UNPROVEN) {
      if (!laterGaps.isEmpty()) {
        awaitedIndexes.put(name, laterGaps);
        return;
      }
      result = AttachResult.COMPLETE;
    }
    if (result == AttachResult.COMPLETE) {
      // The errors of the other files may have ended too.
      exhaustedSegments.clear();
    } else if (result == AttachResult.READ_FAILED
        && segment.failedAttempts() >= MAX_FAILED_ATTEMPTS) {
      exhaustedSegments.add(name);
    }
    segments.replace(
        name,
        result == AttachResult.COMPLETE
            ? new Segment(name, segment.indexes(), segment.untried().withoutIndexes(indexes), 0)
            : new Segment(
                name, segment.indexes(), segment.untried(), segment.failedAttempts() + 1));
  }

  private AttachResult copyRecords(
      Segment segment, IndexSet indexes, long minTerm, IndexSet lostIndexes, Feed feed)
      throws IOException {
    String name = segment.name();
    try (FeedFile file = new FeedFile(fileSystem, name)) {
      FeedSalvage salvage = new FeedSalvage(fileSystem, file, name);
      List<FeedSegment> parts = salvage.findIntactParts(segment.indexes().first());
      boolean unproven = false;
      for (FeedSegment part : parts.reversed()) {
        IndexSet gaps =
            indexes
                .intersectWith(IndexSet.ofRange(part.header.firstIndex(), part.lastIndex))
                .withoutIndexes(feed.getCoverage().stored());
        for (IndexSet.Range gap : gaps.ranges().reversed()) {
          RangeAttacher attacher = (range, term) -> attachRecords(salvage, part, range, term, feed);
          unproven |=
              !attachGap(gap, minTerm, lostIndexes, attacher, index -> readSuccessor(index, feed));
        }
      }
      if (salvage.hasCopyFailed()) {
        return AttachResult.COPY_FAILED;
      }
      if (file.hasReadFailed()) {
        return AttachResult.READ_FAILED;
      }
      return unproven ? AttachResult.UNPROVEN : AttachResult.COMPLETE;
    } catch (NoSuchFileException | FileKind.VersionException _) {
      return AttachResult.COMPLETE;
    }
  }

  /** Returns whether the records of {@code part} in {@code range} could be copied. */
  private boolean attachRecords(
      FeedSalvage salvage, FeedSegment part, IndexSet.Range range, long minTerm, Feed feed)
      throws IOException {
    try (FeedSalvage.Copy copy =
        salvage.copyRecords(part, range, minTerm, part.header.createdMillis())) {
      if (copy != null && !feed.insertSegment(copy.segment(), copy.file())) {
        fileSystem.deleteFile(copy.file().getName());
      }
      return copy != null;
    }
  }

  /**
   * Attaches the records in {@code gap} that no recovery has discarded, and returns whether that is
   * decided for all of them. See {@link DiskRequest.AttachFeed}.
   */
  static boolean attachGap(
      IndexSet.Range gap,
      long minTerm,
      IndexSet lostIndexes,
      RangeAttacher attacher,
      SuccessorReader reader)
      throws IOException {
    return attacher.attachRange(gap, minTerm)
        || attachBeforeLostIndexes(gap, lostIndexes, attacher)
        || attachKeptRecords(gap, attacher, reader);
  }

  /**
   * Attaches records that shortly precede a range of {@code lostIndexes}, whose recovery entry may
   * be corrupt. Returns whether such a range has decided on all of {@code gap}.
   */
  private static boolean attachBeforeLostIndexes(
      IndexSet.Range gap, IndexSet lostIndexes, RangeAttacher attacher) throws IOException {
    for (IndexSet.Range lost : lostIndexes.ranges()) {
      long keptIndex = lost.first() - 1;
      if (lost.last() >= gap.last() && keptIndex - gap.last() <= MAX_CONTINUOUS_DISTANCE) {
        return keptIndex < gap.first()
            || attacher.attachRange(
                new IndexSet.Range(gap.first(), Math.min(gap.last(), keptIndex)), 0);
      }
    }
    return false;
  }

  /**
   * Attaches records from before a recovery if the next stored entry shows that they were kept: it
   * has their term, or no recovery lies between them and its predecessor. Returns whether that
   * entry has decided on all of {@code gap}.
   */
  private static boolean attachKeptRecords(
      IndexSet.Range gap, RangeAttacher attacher, SuccessorReader reader) throws IOException {
    Successor next = reader.readSuccessor(gap.last());
    if (next == null) {
      return false;
    }
    long lastIndex = Math.min(gap.last(), next.previousIndex());
    long minTerm = next.previousIndex() - lastIndex <= MAX_CONTINUOUS_DISTANCE ? 0 : next.term();
    return lastIndex < gap.first()
        || attacher.attachRange(new IndexSet.Range(gap.first(), lastIndex), minTerm);
  }

  /** Returns the first entry after {@code index} that {@code feed} stores, or null. */
  private static @Nullable Successor readSuccessor(long index, Feed feed) throws IOException {
    IndexSet later = feed.getCoverage().stored().withoutIndexes(IndexSet.ofRange(1, index));
    List<AppliedEntry> records =
        later.isEmpty()
            ? List.of()
            : feed.readRecords(later.ranges().getFirst().first(), 1, 1).records();
    return records.isEmpty() ? null : new Successor(records.getFirst().entry());
  }

  /** Returns the indexes between {@code segment} and the next stored entry that may yet arrive. */
  private static IndexSet findLaterGaps(Segment segment, Feed feed) throws IOException {
    FeedCoverage coverage = feed.getCoverage();
    Successor next = readSuccessor(segment.indexes().last(), feed);
    long lastIndex = next == null ? coverage.lastIndex() + 1 : next.previousIndex();
    return IndexSet.ofRange(segment.indexes().last() + 1, lastIndex)
        .withoutIndexes(coverage.absent());
  }

  private boolean isAwaitingIndexes(Segment segment, FeedCoverage coverage) {
    IndexSet awaited = awaitedIndexes.get(segment.name());
    return awaited != null
        && awaited.intersectWith(coverage.stored().withIndexes(coverage.absent())).isEmpty();
  }

  /** Returns whether all of {@code indexes} are stored or expired in {@code coverage}. */
  static boolean isObsolete(IndexSet.Range indexes, FeedCoverage coverage) {
    long firstIndex = Math.max(indexes.first(), coverage.expiryIndex());
    return coverage.stored().findNextExcluded(firstIndex) > indexes.last();
  }

  /** Deletes one segment whose indexes are all stored or expired, and returns whether it did. */
  boolean deleteObsoleteSegment(Feed feed) throws IOException {
    for (Segment segment : segments.values()) {
      // A reader adds a segment after its gap, so the coverage must be read after the segment.
      if (isObsolete(segment.indexes(), feed.getCoverage())) {
        fileSystem.deleteFile(segment.name());
        servedSegments.remove(segment.name());
        exhaustedSegments.remove(segment.name());
        awaitedIndexes.remove(segment.name());
        segments.remove(segment.name());
        return true;
      }
    }
    return false;
  }
}
