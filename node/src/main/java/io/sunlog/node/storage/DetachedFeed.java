package io.sunlog.node.storage;

import io.sunlog.core.disk.DiskRequest;
import io.sunlog.core.log.FeedCoverage;
import io.sunlog.core.log.IndexSet;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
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

  /** {@code untried} are the {@code indexes} that no request has tried to attach. */
  private record Segment(IndexSet.Range indexes, IndexSet untried) {}

  private final FileSystem fileSystem;
  private final ConcurrentNavigableMap<String, Segment> segments = new ConcurrentSkipListMap<>();

  /** The new name of each segment that still has its name in the feed. */
  private final Map<String, String> pendingRenames = new TreeMap<>();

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
    segments.put(getName(indexes), new Segment(indexes, new IndexSet(List.of(indexes))));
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
    for (Segment segment : segments.values()) {
      IndexSet indexes = segment.untried().intersectWith(request.indexes());
      if (!indexes.isEmpty()) {
        copyRecords(segment, indexes, request.minTerm(), feed);
        segments.replace(
            getName(segment.indexes()),
            new Segment(segment.indexes(), segment.untried().withoutIndexes(indexes)));
        return;
      }
    }
  }

  private void copyRecords(Segment segment, IndexSet indexes, long minTerm, Feed feed)
      throws IOException {
    String name = getName(segment.indexes());
    try (FeedFile file = new FeedFile(fileSystem, name)) {
      FeedSalvage salvage = new FeedSalvage(fileSystem, file, name);
      for (FeedSegment part : salvage.findIntactParts(segment.indexes().first())) {
        for (IndexSet.Range gap : indexes.withoutIndexes(feed.getCoverage().stored()).ranges()) {
          try (FeedSalvage.Copy copy =
              salvage.copyRecords(part, gap, minTerm, part.header.createdMillis())) {
            if (copy != null && !feed.insertSegment(copy.segment(), copy.file())) {
              fileSystem.deleteFile(copy.file().getName());
            }
          }
        }
      }
    } catch (NoSuchFileException | FileKind.VersionException _) {
      // The segment has nothing to attach.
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
        return true;
      }
    }
    return false;
  }
}
