package io.sunlog.node.storage;

import io.sunlog.core.disk.DiskRequest;
import io.sunlog.core.log.FeedCoverage;
import io.sunlog.core.log.IndexSet;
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

/**
 * The segments that damage has separated from the change feed: those after the usable log, and
 * those with an unreadable block or several corruptions. They are not served, but may be a record's last copy. So each
 * stays until the feed stores its indexes again, or they expire.
 */
final class DetachedFeed {
  private static final Pattern NAME_PATTERN =
      Pattern.compile("detached-feed-([1-9][0-9]{0,17})-([1-9][0-9]{0,17})(-[0-9]+)?");

  /** After this many attempts, the unreadable blocks of a partly readable file count as lost. */
  private static final int MAX_FAILED_ATTEMPTS = 30;

  private enum AttachResult {
    COMPLETE,
    PARTLY_READABLE,
    FAILED
  }

  /** {@code untried} are the {@code indexes} for which no attempt to attach has completed. */
  private record Segment(
      String name, IndexSet.Range indexes, IndexSet untried, int failedAttempts) {}

  private final FileSystem fileSystem;
  private final ConcurrentNavigableMap<String, Segment> segments = new ConcurrentSkipListMap<>();

  /** The new name of each segment that still has its name in the feed. */
  private final Map<String, String> pendingRenames = new TreeMap<>();

  /** The segments that this start has served, so no recovery has discarded their records. */
  private final Set<String> servedSegments = ConcurrentHashMap.newKeySet();

  /** The segments whose unreadable blocks count as lost. A request still tries them. */
  private final Set<String> exhaustedSegments = ConcurrentHashMap.newKeySet();

  DetachedFeed(FileSystem fileSystem, List<String> names) {
    this.fileSystem = fileSystem;
    for (String name : names) {
      Matcher matcher = NAME_PATTERN.matcher(name);
      if (matcher.matches()) {
        long firstIndex = Long.parseLong(matcher.group(1));
        long lastIndex = Long.parseLong(matcher.group(2));
        if (firstIndex <= lastIndex) {
          addSegment(name, new IndexSet.Range(firstIndex, lastIndex));
        }
      }
    }
  }

  /** An earlier file for the same {@code indexes} may have records that the new one lacks. */
  String findUnusedName(IndexSet.Range indexes) {
    String baseName = "detached-feed-" + indexes.first() + "-" + indexes.last();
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
            .min(
                Comparator.comparing((Segment each) -> exhaustedSegments.contains(each.name()))
                    .thenComparingInt(Segment::failedAttempts))
            .orElse(null);
    if (segment == null) {
      return;
    }
    IndexSet indexes = segment.untried().intersectWith(request.indexes());
    String name = segment.name();
    long minTerm = servedSegments.contains(name) ? 0 : request.minTerm();
    AttachResult result = copyRecords(segment, indexes, minTerm, feed);
    if (result == AttachResult.COMPLETE) {
      // The errors of the other files may have ended too.
      exhaustedSegments.clear();
    } else if (result == AttachResult.PARTLY_READABLE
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

  private AttachResult copyRecords(Segment segment, IndexSet indexes, long minTerm, Feed feed)
      throws IOException {
    String name = segment.name();
    try (FeedFile file = new FeedFile(fileSystem, name)) {
      FeedSalvage salvage = new FeedSalvage(fileSystem, file, name);
      List<FeedSegment> parts = salvage.findIntactParts(segment.indexes().first());
      for (FeedSegment part : parts) {
        for (IndexSet.Range gap : indexes.withoutIndexes(feed.getCoverage().stored()).ranges()) {
          try (FeedSalvage.Copy copy =
              salvage.copyRecords(part, gap, minTerm, part.header.createdMillis())) {
            if (copy != null && !feed.insertSegment(copy.segment(), copy.file())) {
              fileSystem.deleteFile(copy.file().getName());
            }
          }
        }
      }
      if (salvage.hasCopyFailed() || (file.hasReadFailed() && parts.isEmpty())) {
        return AttachResult.FAILED;
      }
      return file.hasReadFailed() ? AttachResult.PARTLY_READABLE : AttachResult.COMPLETE;
    } catch (NoSuchFileException | FileKind.VersionException _) {
      return AttachResult.COMPLETE;
    }
  }

  /** Deletes one segment whose indexes are all stored or expired, and returns whether it did. */
  boolean deleteObsoleteSegment(Feed feed) throws IOException {
    for (Segment segment : segments.values()) {
      // A reader adds a segment after its gap, so the coverage must be read after the segment.
      FeedCoverage coverage = feed.getCoverage();
      IndexSet.Range indexes = segment.indexes();
      long firstIndex = Math.max(indexes.first(), coverage.retainedIndex());
      if (coverage.stored().findNextExcluded(firstIndex) > indexes.last()) {
        fileSystem.deleteFile(segment.name());
        servedSegments.remove(segment.name());
        exhaustedSegments.remove(segment.name());
        segments.remove(segment.name());
        return true;
      }
    }
    return false;
  }
}
