package io.sunlog.node.storage;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Cuts the change feed to the gapless records that end at the newest snapshot. Later records were
 * not synced, and are computed again from the log.
 */
final class FeedRecovery {
  private FeedRecovery() {}

  /** Returns the segments that remain, oldest first, and deletes the others. */
  static List<FeedSegment> recoverSegments(
      FileSystem fileSystem, List<Long> firstIndexes, long snapshotIndex) throws IOException {
    List<FeedSegment> segments = new ArrayList<>();
    boolean isContiguous = true;
    for (long firstIndex : firstIndexes.reversed()) {
      FeedSegment segment = null;
      if (isContiguous && firstIndex <= snapshotIndex) {
        FeedSegment successor = segments.isEmpty() ? null : segments.getLast();
        segment = recoverSegment(fileSystem, firstIndex, successor, snapshotIndex);
        isContiguous = segment != null;
      }
      if (segment == null) {
        fileSystem.deleteFile(FileKind.FEED.getName(firstIndex));
      } else {
        segments.add(segment);
      }
    }
    return segments.reversed();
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
      if (header.firstIndex() != firstIndex) {
        return null;
      }
      FeedSegment segment = new FeedSegment(header, file.getSize());
      if (successor != null) {
        segment.syncedBytes = segment.sizeBytes;
        return successor.header.previousFirstIndex() == firstIndex
                && successor.header.previousSizeBytes() == segment.sizeBytes
            ? segment
            : null;
      }
      FeedSegment.Cursor cursor = segment.openCursor(file, snapshotIndex);
      if (cursor.readRecord(snapshotIndex) == null) {
        return null;
      }
      segment.sizeBytes = cursor.getOffset();
      file.truncate(segment.sizeBytes);
      return segment;
    } catch (FileKind.VersionException _) {
      return null;
    }
  }
}
