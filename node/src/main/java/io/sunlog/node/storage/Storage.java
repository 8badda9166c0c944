package io.sunlog.node.storage;

import io.sunlog.core.disk.DiskEvent;
import io.sunlog.core.disk.DiskRequest;
import io.sunlog.core.disk.RecoveredState;
import io.sunlog.core.disk.SnapshotReader;
import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;

/**
 * A replica's data directory. It is synchronous and owns no threads. One thread for each {@link
 * DiskRequest.Queue} may call {@link #execute} at once. Every {@link IOException} is fatal.
 */
@SuppressWarnings("DoNotCallSuggester")
public final class Storage implements Closeable {
  private Storage() {}

  /** Locks and recovers the directory, and passes the newest snapshot to {@code snapshotReader}. */
  public static Storage open(
      FileSystem fileSystem,
      StorageIdentity identity,
      StorageOptions options,
      SnapshotReader snapshotReader)
      throws IOException {
    throw new UnsupportedOperationException("storage is not implemented yet");
  }

  /** Returns what recovery found. Call it once: storage then drops its reference. */
  public RecoveredState getRecoveredState() {
    throw new UnsupportedOperationException();
  }

  /** Executes {@code batch}, whose requests all belong to {@code queue}, in order. */
  public void execute(DiskRequest.Queue queue, List<DiskRequest> batch, Consumer<DiskEvent> events)
      throws IOException {
    throw new UnsupportedOperationException();
  }

  /**
   * Prepares the next log segment and deletes obsolete files. Call it about every 100 ms from a
   * thread of its own. It returns at once when there is nothing to do.
   */
  public void runMaintenance() throws IOException {
    throw new UnsupportedOperationException();
  }

  /** Reads up to {@code maxCount} records and about {@code maxBytes}. Any thread may call it. */
  public FeedPage readFeed(long fromIndex, int maxCount, int maxBytes) throws IOException {
    throw new UnsupportedOperationException();
  }

  /** Returns the first index of the change feed. Any thread may call it. */
  public long getFeedFirstIndex() {
    throw new UnsupportedOperationException();
  }

  /** Returns the last index of the change feed. Any thread may call it. */
  public long getFeedLastIndex() {
    throw new UnsupportedOperationException();
  }

  /** Releases the files and the lock. No other call may be running. */
  @Override
  public void close() throws IOException {
    throw new UnsupportedOperationException();
  }
}
