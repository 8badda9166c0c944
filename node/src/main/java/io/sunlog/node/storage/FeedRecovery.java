package io.sunlog.node.storage;

import io.sunlog.core.model.log.IndexSet;
import io.sunlog.core.model.log.LogPosition;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds the change feed's valid records up to the newest snapshot. Later records were not synced,
 * and are computed again from the log. Those that a damaged directory cannot compute are detached.
 */
final class FeedRecovery {
  private final FileSystem fileSystem;
  private final DetachedFeed detached;
  private final long snapshotIndex;
  private final long computableIndex;
  private final long nowMillis;

  /** The segments that remain, newest first. */
  private final List<FeedSegment> segments = new ArrayList<>();

  /** The segment that {@link #findStoredLastIndex} has read last. */
  private @Nullable FeedSegment laterSegment;

  /**
   * {@code computableIndex} is the end of a damaged directory's usable log, or {@link
   * Long#MAX_VALUE}.
   */
  FeedRecovery(
      FileSystem fileSystem,
      DetachedFeed detached,
      long snapshotIndex,
      long computableIndex,
      long nowMillis) {
    this.fileSystem = fileSystem;
    this.detached = detached;
    this.snapshotIndex = snapshotIndex;
    this.computableIndex = computableIndex;
    this.nowMillis = nowMillis;
  }

  /** Returns the segments that remain, oldest first, and detaches or deletes the others. */
  List<FeedSegment> recoverSegments(List<Long> firstIndexes) throws IOException {
    for (long firstIndex : firstIndexes.reversed()) {
      if (firstIndex < 1 || !recoverFile(firstIndex)) {
        fileSystem.deleteFile(FileKind.FEED.getName(firstIndex));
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

  /**
   * A directory of the earlier {@code version} saved its deleted indexes as absent, although a peer
   * may store them, so they become a gap to fetch. Before version 3 no file tells them from skipped
   * ones, which the peers' reports then restore. Returns the converted indexes.
   */
  static IndexSet convertDeletedPrefix(FileSystem fileSystem, int version) throws IOException {
    boolean hasFile = fileSystem.listFiles().contains(RetainedIndexFile.NAME);
    if (!hasFile && version >= RetainedIndexFile.FIRST_FORMAT_VERSION) {
      return IndexSet.EMPTY;
    }
    IndexSet absent = AbsentIndexFile.readIndexes(fileSystem);
    long index = absent.findNextExcluded(RetainedIndexFile.readIndex(fileSystem));
    if (index > 1) {
      AbsentIndexFile.writeIndexes(
          fileSystem, absent.withoutIndexes(IndexSet.ofRange(1, index - 1)));
    }
    if (hasFile) {
      fileSystem.deleteFile(RetainedIndexFile.NAME);
    }
    return IndexSet.ofRange(1, index - 1);
  }

  /**
   * Returns whether a release of version 2 has converted {@code segments} from version 1, and has
   * not recorded any absent indexes since. Any fetched segments precede those of version 1.
   */
  static boolean lacksDeletedPrefix(FileSystem fileSystem, List<FeedSegment> segments)
      throws IOException {
    FeedSegment oldest =
        segments.stream()
            .filter(segment -> segment.header.fetchedLastIndex() == 0)
            .findFirst()
            .orElse(null);
    if (oldest == null || fileSystem.listFiles().contains(FileKind.ABSENT_INDEXES.getName())) {
      return false;
    }
    try (FeedFile file = new FeedFile(fileSystem, oldest.name)) {
      FileKind.Header header =
          FileKind.FEED.readVersionedHeader(file, fileSystem.getPath(oldest.name));
      return header != null && header.version() == FileKind.MIN_FORMAT_VERSION;
    }
  }

  /** Version 1 kept one range of indexes, and did not record that it had deleted earlier ones. */
  static void recordDeletedPrefix(
      FileSystem fileSystem, List<Long> firstIndexes, long snapshotIndex) throws IOException {
    long lastIndex =
        firstIndexes.isEmpty()
            ? snapshotIndex
            : Math.min(snapshotIndex, firstIndexes.getFirst() - 1);
    // Even without indexes, the file shows that a segment that is lost later was not deleted.
    AbsentIndexFile.writeIndexes(fileSystem, IndexSet.ofRange(1, lastIndex));
  }

  /** Returns whether the file for {@code firstIndex} is still needed. */
  private boolean recoverFile(long firstIndex) throws IOException {
    String name = FileKind.FEED.getName(firstIndex);
    try (FeedFile file = new FeedFile(fileSystem, name)) {
      FeedSegment.Header header =
          FeedSegment.Header.readHeader(file, fileSystem.getPath(name), firstIndex);
      FeedSegment segment = header == null ? null : new FeedSegment(header, file.getSize());
      IndexSet.Range detachedIndexes = null;
      if (computableIndex < Long.MAX_VALUE && segments.isEmpty()) {
        long lastIndex = findStoredLastIndex(file, firstIndex, segment);
        if (lastIndex > computableIndex && lastIndex >= firstIndex) {
          detachedIndexes = new IndexSet.Range(firstIndex, lastIndex);
        }
      }
      if (firstIndex <= snapshotIndex) {
        recoverSegment(file, firstIndex, segment, detachedIndexes);
        return !segments.isEmpty() && segments.getLast().name.equals(name);
      }
      if (detachedIndexes != null) {
        detached.addSegmentInPlace(detachedIndexes);
      }
      return detachedIndexes != null;
    } catch (FileKind.VersionException _) {
      return false;
    }
  }

  private long findStoredLastIndex(FeedFile file, long firstIndex, @Nullable FeedSegment segment)
      throws IOException {
    long declaredIndex = segment == null ? 0 : findDeclaredLastIndex(segment, laterSegment);
    laterSegment = segment;
    if (declaredIndex >= firstIndex && declaredIndex - firstIndex < file.getSize()) {
      return declaredIndex;
    }
    List<FeedSegment> parts =
        new FeedSalvage(fileSystem, file, FileKind.FEED.getName(firstIndex))
            .findIntactParts(firstIndex);
    if (file.hasReadFailed()) {
      // Each index takes at least one byte.
      return firstIndex + file.getSize();
    }
    return parts.isEmpty() ? 0 : parts.getLast().lastIndex;
  }

  /** Adds the file's records up to the snapshot. {@code segment} is null for a corrupt header. */
  private void recoverSegment(
      FeedFile file,
      long firstIndex,
      @Nullable FeedSegment segment,
      IndexSet.@Nullable Range detachedIndexes)
      throws IOException {
    FeedSegment successor = segments.isEmpty() ? null : segments.getLast();
    long maxIndex = successor == null ? snapshotIndex : successor.header.firstIndex() - 1;
    if (segment != null) {
      segment.setCompressedBytes(file.getCompressedBytes());
      long declaredIndex = findDeclaredLastIndex(segment, successor);
      if (declaredIndex >= firstIndex && declaredIndex <= maxIndex) {
        segment.lastIndex = declaredIndex;
        segment.syncedBytes = segment.sizeBytes;
        segments.add(segment);
        return;
      }
      FeedSegment.Cursor cursor = segment.openCursor(file, firstIndex);
      segment.lastIndex = cursor.verifyThrough(maxIndex);
      segment.sizeBytes = cursor.getOffset();
      if (successor != null && cursor.verifyThrough(successor.lastIndex) == successor.lastIndex) {
        // A copy of the directory in two passes can leave a segment that this one contains.
        file.sync();
        fileSystem.deleteFile(segments.removeLast().name);
        recoverSegment(
            file, firstIndex, new FeedSegment(segment.header, file.getSize()), detachedIndexes);
        return;
      }
    }
    IndexSet.Range indexes =
        detachedIndexes == null ? new IndexSet.Range(firstIndex, maxIndex) : detachedIndexes;
    String detachedName = detached.findUnusedName(indexes);
    FeedSalvage.Split split =
        new FeedSalvage(fileSystem, file, FileKind.FEED.getName(firstIndex))
            .splitFile(
                segment == null ? null : segment.header,
                segment == null
                    ? new FeedSalvage.Prefix(0, firstIndex)
                    : new FeedSalvage.Prefix(segment.sizeBytes, segment.lastIndex + 1),
                IndexSet.ofRange(segment == null ? firstIndex : segment.lastIndex + 2, maxIndex),
                successor == null ? nowMillis : successor.header.createdMillis(),
                detachedName,
                detachedIndexes != null);
    if (detachedIndexes != null) {
      detached.addSegment(detachedName, indexes);
    } else if (split.detached()) {
      detached.addUnreadableSegment(detachedName, indexes);
    }
    FeedSegment suffix = split.suffix();
    if (suffix != null) {
      suffix.syncedBytes = suffix.sizeBytes;
      segments.add(suffix);
    }
    if (segment != null && split.prefix().nextIndex() > firstIndex) {
      segment.lastIndex = split.prefix().nextIndex() - 1;
      segment.sizeBytes = split.prefix().sizeBytes();
      if (split.detached()) {
        segment.setCompressedBytes(0);
      }
      segments.add(segment);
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
