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
 * those with an unreadable block. They are not served, but may be a record's last copy. So each
 * stays until the feed stores its indexes again, or they expire.
 */
final class DetachedFeed {
  private static final Pattern NAME_PATTERN =
      Pattern.compile("detached-feed-([1-9][0-9]{0,17})-([1-9][0-9]{0,17})");

  /** After this many attempts, the unreadable blocks of a partly readable file count as lost. */
  private static final int MAX_FAILED_ATTEMPTS = 30;

  /** {@code untried} are the {@code indexes} that no request has tried to attach. */
  private record Segment(IndexSet.Range indexes, IndexSet untried, int failedAttempts) {}

  private final FileSystem fileSystem;
  private final ConcurrentNavigableMap<String, Segment> segments = new ConcurrentSkipListMap<>();

  /** The new name of each segment that still has its name in the feed. */
  private final Map<String, String> pendingRenames = new TreeMap<>();

  /** The segments that this start has served, so no recovery has discarded their records. */
  private final Set<IndexSet.Range> servedSegments = ConcurrentHashMap.newKeySet();

  DetachedFeed(FileSystem fileSystem, List<String> names) {
    this.fileSystem = fileSystem;
    for (String name : names) {
      Matcher matcher = NAME_PATTERN.matcher(name);
      if (matcher.matches()) {
        long firstIndex = Long.parseLong(matcher.group(1));
        long lastIndex = Long.parseLong(matcher.group(2));
        if (firstIndex <= lastIndex) {
          addSegment(new IndexSet.Range(firstIndex, lastIndex));
        }
      }
    }
  }

  static String getName(IndexSet.Range indexes) {
    return "detached-feed-" + indexes.first() + "-" + indexes.last();
  }

  /** Adds the file that has the name for {@code indexes}. */
  void addSegment(IndexSet.Range indexes) {
    segments.put(getName(indexes), new Segment(indexes, new IndexSet(List.of(indexes)), 0));
  }

  /** As {@link #addSegment}, for a segment that was part of the feed until a read failed. */
  void addUnreadableSegment(IndexSet.Range indexes) {
    servedSegments.add(indexes);
    addSegment(indexes);
  }

  /** Adds a segment that keeps its name in the feed until {@link #renameSegments}. */
  synchronized void addSegmentInPlace(IndexSet.Range indexes) {
    addSegment(indexes);
    pendingRenames.put(FileKind.FEED.getName(indexes.first()), getName(indexes));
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
        .map(Segment::untried)
        .reduce(IndexSet.EMPTY, IndexSet::withIndexes);
  }

  void attachSegment(DiskRequest.AttachFeed request, Feed feed) throws IOException {
    renameSegments();
    Segment segment =
        segments.values().stream()
            .filter(each -> !each.untried().intersectWith(request.indexes()).isEmpty())
            .min(Comparator.comparingInt(Segment::failedAttempts))
            .orElse(null);
    if (segment == null) {
      return;
    }
    IndexSet indexes = segment.untried().intersectWith(request.indexes());
    long minTerm = servedSegments.contains(segment.indexes()) ? 0 : request.minTerm();
    segments.replace(
        getName(segment.indexes()),
        copyRecords(segment, indexes, minTerm, feed)
            ? new Segment(segment.indexes(), segment.untried().withoutIndexes(indexes), 0)
            : new Segment(segment.indexes(), segment.untried(), segment.failedAttempts() + 1));
  }

  /** Returns false if a read error calls for another attempt. */
  private boolean copyRecords(Segment segment, IndexSet indexes, long minTerm, Feed feed)
      throws IOException {
    String name = getName(segment.indexes());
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
      return !file.hasReadFailed()
          || (!parts.isEmpty() && segment.failedAttempts() >= MAX_FAILED_ATTEMPTS);
    } catch (NoSuchFileException | FileKind.VersionException _) {
      return true;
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
        fileSystem.deleteFile(getName(indexes));
        segments.remove(getName(indexes));
        servedSegments.remove(indexes);
        return true;
      }
    }
    return false;
  }
}
