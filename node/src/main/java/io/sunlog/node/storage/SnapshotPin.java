package io.sunlog.node.storage;

import io.sunlog.node.storage.SnapshotContent.Range;
import io.sunlog.node.storage.SnapshotManifest.Extent;
import io.sunlog.statemachine.Snapshot;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Keeps the data files to which one capture of a paged state refers. Any thread may use it. */
public final class SnapshotPin implements AutoCloseable {
  /** Null while the capture can still come to refer to any file. */
  private volatile @Nullable Set<Long> fileNumbers;

  private volatile boolean closed;

  SnapshotPin() {}

  /** Releases all files but those of the capture's {@code parts}, which must no longer move. */
  public void restrictTo(List<Snapshot> parts) {
    Set<Long> numbers = new HashSet<>();
    for (Snapshot part : parts) {
      if (part instanceof Range(SnapshotContent content, long start, long length)) {
        for (long offset = start; offset < start + length; ) {
          Extent rest = content.getManifest().findExtent(offset);
          numbers.add(rest.fileNumber());
          offset += rest.length();
        }
      }
    }
    fileNumbers = numbers;
  }

  /** Storage also closes a pin whose files would fill the volume. */
  public boolean isClosed() {
    return closed;
  }

  @Override
  public void close() {
    closed = true;
  }

  boolean containsFile(long number) {
    Set<Long> numbers = fileNumbers;
    return !closed && (numbers == null || numbers.contains(number));
  }
}
