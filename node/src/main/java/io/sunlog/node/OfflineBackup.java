package io.sunlog.node;

import io.sunlog.core.execution.machine.AppliedState;
import io.sunlog.core.execution.machine.LogReplay;
import io.sunlog.core.execution.machine.StateImage;
import io.sunlog.core.execution.machine.StateLoader;
import io.sunlog.core.model.log.AppliedEntry;
import io.sunlog.core.model.log.FeedRecord;
import io.sunlog.core.model.log.SnapshotDescriptor;
import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.model.support.Limits;
import io.sunlog.node.storage.DirectoryInspector;
import io.sunlog.node.storage.SpillFiles;
import io.sunlog.node.storage.StorageIdentity;
import io.sunlog.statemachine.StateMachineFactory;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A backup from a stopped replica's files. Like a recovery it keeps the whole log: the saved commit
 * index trails the acknowledged writes.
 */
public final class OfflineBackup {
  private static final int MAX_RESULT_BYTES = 1 << 20;

  private final DirectoryInspector directory;
  private final StateLoader loader;
  private final Membership replicas;
  private final String stateMachineName;
  private final @Nullable SnapshotDescriptor snapshot;

  /** The state's pass, until {@link #writeFile} takes it. Only one state is in memory at a time. */
  private @Nullable LogReplay firstReplay;

  private OfflineBackup(
      DirectoryInspector directory,
      StateLoader loader,
      Membership replicas,
      String stateMachineName)
      throws IOException {
    this.directory = directory;
    this.loader = loader;
    this.replicas = replicas;
    this.stateMachineName = stateMachineName;
    List<SnapshotDescriptor> snapshots = directory.getReport().snapshots();
    snapshot = snapshots.isEmpty() ? null : snapshots.getLast();
    firstReplay = startReplay();
  }

  /**
   * Loads the newest snapshot of {@code directory}, for the replay of its log. {@code limits} must
   * be the replica's.
   *
   * @throws IOException also if the directory has no entry, belongs to another state machine, or
   *     needs a newer release
   */
  public static OfflineBackup replayDirectory(
      DirectoryInspector directory,
      Membership membership,
      StateMachineFactory factory,
      Limits limits)
      throws IOException {
    StateMachineGuard.verifyDirectory(directory, factory);
    StateLoader loader = new StateLoader(factory, limits, SpillFiles.inTemporaryDirectory());
    loader.validateEntries(directory.getEntriesAfterSnapshot());
    if (directory.getReport().snapshots().isEmpty()
        && directory.getEntriesAfterSnapshot().isEmpty()) {
      throw new IOException(
          "the data directory has neither a valid snapshot nor a log from index 1; use another"
              + " replica's");
    }
    return new OfflineBackup(
        directory, loader, membership, StateMachineGuard.getValidName(factory));
  }

  /**
   * Throws if {@code directory} has another cluster id or replica count than {@code configuration},
   * which the message calls {@code configurationName}.
   */
  public static void verifyCluster(
      DirectoryInspector directory, NodeConfiguration configuration, String configurationName)
      throws IOException {
    DirectoryInspector.Report report = directory.getReport();
    StorageIdentity identity = report.identity();
    String storedId = identity == null ? configuration.clusterId() : identity.clusterId();
    int replicaCount = configuration.membership().getReplicaCount();
    if (!storedId.equals(configuration.clusterId())
        || (report.replicaCount() > 0 && report.replicaCount() != replicaCount)) {
      throw new IOException(
          "%s has cluster_id \"%s\" and %s replicas, but %s has \"%s\" and %s"
              .formatted(
                  directory.getPath(),
                  storedId,
                  report.replicaCount(),
                  configurationName,
                  configuration.clusterId(),
                  replicaCount));
    }
  }

  /** Writes the state, and the stored feed from {@code feedFromIndex} on. */
  public void writeFile(
      String clusterId, Membership membership, long feedFromIndex, OutputStream output)
      throws IOException {
    BackupWriter writer = writeState(clusterId, output);
    // The feed after the snapshot is not synced, and its results may exceed the heap.
    LogReplay replay =
        feedFromIndex > writer.getLastIndex() || directory.getEntriesAfterSnapshot().isEmpty()
            ? null
            : startReplay();
    writer.writeFeed(
        membership, index -> readPage(index, writer.getLastIndex(), replay), feedFromIndex);
    writer.finishFile();
  }

  private BackupWriter writeState(String clusterId, OutputStream output) throws IOException {
    LogReplay replay = firstReplay == null ? startReplay() : firstReplay;
    firstReplay = null;
    StateImage image = replay.computeFinalState().advanceLogTime(directory.getIdleLogTimeMillis());
    directory.attachDetachedFeed(image.lostIndexes());
    return BackupWriter.startFile(
        new Backup(clusterId, Instant.now(), image, stateMachineName), output);
  }

  private LogReplay startReplay() throws IOException {
    if (snapshot != null) {
      directory.readSnapshot(snapshot, loader);
    }
    AppliedState state =
        snapshot == null ? loader.createEmptyState(replicas) : loader.takeState(snapshot);
    return new LogReplay(state, directory.getEntriesAfterSnapshot(), MAX_RESULT_BYTES);
  }

  private FeedPage readPage(long fromIndex, long lastIndex, @Nullable LogReplay replay)
      throws IOException {
    List<AppliedEntry> records =
        directory.readFeed(fromIndex, snapshot == null ? 0 : snapshot.position().index());
    FeedRecord replayed =
        records.isEmpty() && replay != null ? replay.applyThrough(fromIndex) : null;
    if (replayed != null) {
      records = replayed.expandCommands(fromIndex, replayed.entry().getLastIndex());
    }
    return new FeedPage(
        records.isEmpty() ? lastIndex + 1 : records.getFirst().entry().getIndex(),
        lastIndex,
        records);
  }
}
