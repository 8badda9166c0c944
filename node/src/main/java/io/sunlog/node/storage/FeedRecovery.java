package io.sunlog.node.storage;

import io.sunlog.core.log.IndexSet;
import io.sunlog.core.log.LogPosition;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds the change feed's valid records up to the newest snapshot. Later records were not synced,
 * and are computed again from the log.
 */
final class FeedRecovery {
  private FeedRecovery() {}

  /** Returns the segments that remain, oldest first, and deletes the others. */
  static List<FeedSegment> recoverSegments(
      FileSystem fileSystem, List<Long> firstIndexes, long snapshotIndex) throws IOException {
    List<FeedSegment> segments = new ArrayList<>();
    for (long firstIndex : firstIndexes.reversed()) {
      FeedSegment successor = segments.isEmpty() ? null : segments.getLast();
      FeedSegment segment =
          firstIndex <= snapshotIndex
              ? recoverSegment(fileSystem, firstIndex, successor, snapshotIndex)
              : null;
      if (segment == null) {
        fileSystem.deleteFile(FileKind.FEED.getName(firstIndex));
      } else {
        segments.add(segment);
      }
    }
    return segments.reversed();
  }

  /** Returns the saved absent indexes. No entry precedes a restored snapshot, which has term 0. */
  static IndexSet recoverAbsentIndexes(FileSystem fileSystem, LogPosition snapshot)
      throws IOException {
    if (snapshot.term() == 0 && snapshot.index() > 0) {
      AbsentIndexFile.writeIndexes(fileSystem, IndexSet.ofRange(1, snapshot.index()));
    }
    return AbsentIndexFile.readIndexes(fileSystem);
  }

  private static @Nullable FeedSegment recoverSegment(
      FileSystem fileSystem, long firstIndex, @Nullable FeedSegment successor, long snapshotIndex)
      throws IOException {
    String name = FileKind.FEED.getName(firstIndex);
    try (FileSystem.File file = fileSystem.openFile(name)) {
      ByteBuffer fields = FileKind.FEED.readHeader(file, fileSystem.getPath(name));
      if (fields == null) {
        return null;
      }
      FeedSegment.Header header = FeedSegment.Header.decode(fields);
      if (header.firstIndex() != firstIndex || firstIndex < 1) {
        return null;
      }
      FeedSegment segment = new FeedSegment(header, file.getSize());
      long maxIndex = successor == null ? snapshotIndex : successor.header.firstIndex() - 1;
      long declaredIndex = findDeclaredLastIndex(segment, successor);
      if (declaredIndex >= firstIndex && declaredIndex <= maxIndex) {
        segment.lastIndex = declaredIndex;
        segment.syncedBytes = segment.sizeBytes;
        return segment;
      }
      FeedSegment.Cursor cursor = segment.openCursor(file, firstIndex);
      segment.lastIndex = cursor.verifyThrough(maxIndex);
      segment.sizeBytes = cursor.getOffset();
      file.truncate(segment.sizeBytes);
      return segment.lastIndex < firstIndex ? null : segment;
    } catch (FileKind.VersionException _) {
      return null;
    }
  }

  /** Returns the last index that a header states for a {@code segment} of this size, or 0. */
  private static long findDeclaredLastIndex(FeedSegment segment, @Nullable FeedSegment successor) {
    if (successor != null
        && successor.header.previousFirstIndex() == segment.header.firstIndex()
        && successor.header.previousSizeBytes() == segment.sizeBytes) {
      return successor.header.firstIndex() - 1;
    }
    FeedSegment.Header header = segment.header;
    return header.getSizeBytes() + header.fetchedBytes() == segment.sizeBytes
        ? header.fetchedLastIndex()
        : 0;
  }
}
