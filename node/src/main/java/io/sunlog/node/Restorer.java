package io.sunlog.node;

import io.sunlog.core.execution.machine.AppliedState;
import io.sunlog.core.execution.machine.StateImage;
import io.sunlog.core.model.disk.DiskEvent;
import io.sunlog.core.model.disk.DiskRequest;
import io.sunlog.core.model.log.IndexRanges;
import io.sunlog.core.model.log.LogPosition;
import io.sunlog.core.model.log.SnapshotDescriptor;
import io.sunlog.node.storage.BootstrapPermit;
import io.sunlog.node.storage.FileSystem;
import io.sunlog.node.storage.LocalFileSystem;
import io.sunlog.node.storage.StateMachineFile;
import io.sunlog.node.storage.Storage;
import io.sunlog.node.storage.StorageOptions;
import io.sunlog.statemachine.Snapshot;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Writes a backup into the empty data directory of one replica of a new cluster. */
public final class Restorer {
  /** Leaves one snapshot in the new directory, at {@code startIndex} and term 0. */
  @FunctionalInterface
  public interface StateWriter {
    void writeState(Storage storage, long startIndex) throws IOException;
  }

  private Restorer() {}

  /**
   * Restores {@code backup}, and returns the index after which the new log starts. After a failure
   * no replica starts on the directory, and the restore can be repeated.
   *
   * @throws IOException also if the directory is not empty, the cluster id is that of the backup,
   *     or no index range is left
   */
  public static long restoreBackup(Backup backup, NodeConfiguration configuration)
      throws IOException {
    StateImage source = backup.image();
    return restoreState(
        backup.clusterId(),
        source.index(),
        backup.stateMachineName(),
        configuration,
        (storage, startIndex) -> {
          StateImage image =
              new StateImage(
                  startIndex,
                  source.logTimeMillis(),
                  source.version(),
                  source.stateMachine(),
                  source.lostIndexes());
          saveSnapshot(
              storage,
              new LogPosition(0, startIndex),
              AppliedState.createRestoredSnapshot(
                  image, source.index(), configuration.membership()));
        });
  }

  /**
   * As {@link #restoreBackup}, for the state that {@code writer} saves.
   *
   * @param lastIndex the highest index that the cluster {@code clusterId} is known to have used
   */
  public static long restoreState(
      String clusterId,
      long lastIndex,
      @Nullable String stateMachineName,
      NodeConfiguration configuration,
      StateWriter writer)
      throws IOException {
    if (clusterId.equals(configuration.clusterId())) {
      throw new IOException(
          "the backup is from cluster_id \"%s\"; a restored cluster needs a new cluster_id"
              .formatted(clusterId));
    }
    if (!IndexRanges.hasRangeAfter(lastIndex)) {
      throw new IOException(
          "the backup ends at index %d, which leaves no new index range below %d"
              .formatted(lastIndex, IndexRanges.MAX_START_INDEX));
    }
    long startIndex = IndexRanges.chooseStart(lastIndex, new SecureRandom());
    FileSystem fileSystem = LocalFileSystem.open(configuration.dataDirectory());
    if (RestoreMarker.isRestoreInterrupted(configuration.dataDirectory())) {
      try (var _ = fileSystem.lockDirectory()) {
        deletePartialFiles(fileSystem);
      }
    } else {
      markEmptyDirectory(fileSystem);
    }
    try (Storage storage =
        Storage.open(
            fileSystem, configuration.getStorageIdentity(), StorageOptions.DEFAULT, _ -> {})) {
      try {
        writer.writeState(storage, startIndex);
      } catch (IOException e) {
        deletePartialFiles(fileSystem);
        throw e;
      }
      StateMachineFile.recordName(fileSystem, stateMachineName);
      BootstrapPermit.grantPermit(fileSystem);
      fileSystem.deleteFile(RestoreMarker.FILE_NAME);
      fileSystem.syncDirectory();
    }
    return startIndex;
  }

  /** Saves {@code content}, and deletes the earlier snapshots. */
  public static SnapshotDescriptor saveSnapshot(
      Storage storage, LogPosition position, Snapshot content) throws IOException {
    List<DiskEvent> events = new ArrayList<>();
    storage.execute(
        DiskRequest.Queue.SNAPSHOT,
        List.of(
            new DiskRequest.SaveSnapshot(position, content),
            new DiskRequest.DeleteSnapshots(position.index(), Set.of())),
        events::add);
    return ((DiskEvent.SnapshotSaved) events.getFirst()).snapshot();
  }

  private static void markEmptyDirectory(FileSystem fileSystem) throws IOException {
    List<String> existingNames = listContent(fileSystem);
    if (!existingNames.isEmpty()) {
      throw new IOException(
          "data directory %s is not empty: it contains %s"
              .formatted(fileSystem.getPath(""), existingNames.getFirst()));
    }
    fileSystem.createFile(RestoreMarker.FILE_NAME).close();
    fileSystem.syncDirectory();
  }

  private static void deletePartialFiles(FileSystem fileSystem) throws IOException {
    for (String name : listContent(fileSystem)) {
      if (!name.equals(RestoreMarker.FILE_NAME)) {
        fileSystem.deleteFile(name);
      }
    }
  }

  /** Omits what the root of a new file system contains, the lock file and a permission. */
  private static List<String> listContent(FileSystem fileSystem) throws IOException {
    return fileSystem.listFiles().stream()
        .filter(name -> !name.equals("lost+found") && !name.equals(LocalFileSystem.LOCK_FILE))
        .filter(name -> !name.equals(BootstrapPermit.FILE_NAME))
        .toList();
  }
}
