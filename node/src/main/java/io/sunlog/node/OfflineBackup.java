package io.sunlog.node;

import io.sunlog.core.execution.AppliedState;
import io.sunlog.core.execution.CallbackQueue;
import io.sunlog.core.execution.StateExecutor;
import io.sunlog.core.execution.StateImage;
import io.sunlog.core.execution.StateLoader;
import io.sunlog.core.log.AppliedEntry;
import io.sunlog.core.log.FeedRecord;
import io.sunlog.core.log.LogEntry;
import io.sunlog.core.log.SnapshotDescriptor;
import io.sunlog.core.quorum.Membership;
import io.sunlog.core.support.Limits;
import io.sunlog.node.storage.DirectoryInspector;
import io.sunlog.statemachine.StateMachineFactory;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * A backup from a stopped replica's files. Like a recovery it keeps the whole log: the saved commit
 * index trails the acknowledged writes.
 */
public final class OfflineBackup {
  private final DirectoryInspector directory;
  private final long snapshotIndex;
  private final StateExecutor executor;

  /** The feed after the snapshot is not synced, so it is computed again. */
  private final NavigableMap<Long, FeedRecord> replayedByLastIndex = new TreeMap<>();

  private OfflineBackup(DirectoryInspector directory, AppliedState snapshot) {
    this.directory = directory;
    snapshotIndex = snapshot.getIndex();
    executor =
        new StateExecutor(snapshot.getExecutionState(), snapshot.getPrefix(), new CallbackQueue());
    for (LogEntry entry : directory.getEntriesAfterSnapshot()) {
      replayedByLastIndex.put(entry.getLastIndex(), executor.applyEntry(entry, null));
    }
  }

  /**
   * Applies the log of {@code directory} to its newest snapshot, in memory. {@code limits} must be
   * the replica's.
   *
   * @throws IOException also if the directory has no entry, or needs a newer release
   */
  public static OfflineBackup replayDirectory(
      DirectoryInspector directory,
      Membership membership,
      StateMachineFactory factory,
      Limits limits)
      throws IOException {
    StateLoader loader = new StateLoader(factory, limits);
    loader.validateEntries(directory.getEntriesAfterSnapshot());
    List<SnapshotDescriptor> snapshots = directory.getReport().snapshots();
    if (!snapshots.isEmpty()) {
      directory.readSnapshot(snapshots.getLast(), loader);
      return new OfflineBackup(directory, loader.takeState(snapshots.getLast()));
    }
    if (directory.getEntriesAfterSnapshot().isEmpty()) {
      throw new IOException(
          "the data directory has neither a valid snapshot nor a log from index 1; use another"
              + " replica's");
    }
    return new OfflineBackup(directory, loader.createEmptyState(membership));
  }

  /** Writes the state, and the stored feed from {@code feedFromIndex} on. */
  public void writeFile(
      String clusterId, Membership membership, long feedFromIndex, OutputStream output)
      throws IOException {
    StateImage image =
        executor.captureStateMachine().advanceLogTime(directory.getIdleLogTimeMillis());
    BackupWriter writer =
        BackupWriter.startFile(new Backup(clusterId, Instant.now(), image), output);
    writer.writeFeed(membership, this::readPage, feedFromIndex);
    writer.finishFile();
  }

  private FeedPage readPage(long fromIndex) throws IOException {
    List<AppliedEntry> records = directory.readFeed(fromIndex, snapshotIndex);
    Map.Entry<Long, FeedRecord> replayed = replayedByLastIndex.ceilingEntry(fromIndex);
    if (records.isEmpty() && replayed != null) {
      records = replayed.getValue().expandCommands(fromIndex, replayed.getKey());
    }
    long lastIndex = executor.getIndex();
    return new FeedPage(
        records.isEmpty() ? lastIndex + 1 : records.getFirst().entry().getIndex(),
        lastIndex,
        records);
  }
}
