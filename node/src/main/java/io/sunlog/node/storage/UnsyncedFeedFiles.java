package io.sunlog.node.storage;

import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Keeps the descriptor with which a feed segment was written until its fsync. A segment that is
 * detached because it cannot be opened can only be synced through that descriptor.
 */
final class UnsyncedFeedFiles implements Closeable {
  private final Map<FeedSegment, FileSystem.File> filesBySegment = new LinkedHashMap<>();
  private final List<FileSystem.File> repairedFiles = new ArrayList<>();

  /** Takes ownership of {@code file}, after the last append to {@code segment}. */
  synchronized void addFile(FeedSegment segment, FileSystem.File file) {
    filesBySegment.put(segment, file);
  }

  /** Call this before a repair can give the name of {@code segment} to another file. */
  synchronized void recordRepair(FeedSegment segment) {
    FileSystem.File file = isSynced(segment) ? null : filesBySegment.remove(segment);
    if (file != null) {
      repairedFiles.add(file);
    }
  }

  synchronized void syncRepairedFiles() throws IOException {
    while (!repairedFiles.isEmpty()) {
      try (FileSystem.File file = repairedFiles.removeLast()) {
        file.sync();
      }
    }
  }

  /** Closes the files of the segments that are synced, or do not meet {@code isRetained}. */
  synchronized void closeUnusedFiles(Predicate<FeedSegment> isRetained) throws IOException {
    Iterator<Map.Entry<FeedSegment, FileSystem.File>> entries =
        filesBySegment.entrySet().iterator();
    while (entries.hasNext()) {
      Map.Entry<FeedSegment, FileSystem.File> entry = entries.next();
      if (isSynced(entry.getKey()) || !isRetained.test(entry.getKey())) {
        entry.getValue().close();
        entries.remove();
      }
    }
  }

  private static boolean isSynced(FeedSegment segment) {
    return segment.syncedBytes >= segment.sizeBytes;
  }

  @Override
  public synchronized void close() throws IOException {
    closeUnusedFiles(_ -> false);
    while (!repairedFiles.isEmpty()) {
      repairedFiles.removeLast().close();
    }
  }
}
