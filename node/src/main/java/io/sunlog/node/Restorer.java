package io.sunlog.node;

import io.sunlog.core.execution.machine.AppliedState;
import io.sunlog.core.execution.machine.StateImage;
import io.sunlog.core.model.disk.DiskRequest;
import io.sunlog.core.model.log.IndexRanges;
import io.sunlog.core.model.log.LogPosition;
import io.sunlog.node.storage.BootstrapPermit;
import io.sunlog.node.storage.FileSystem;
import io.sunlog.node.storage.LocalFileSystem;
import io.sunlog.node.storage.StateMachineFile;
import io.sunlog.node.storage.Storage;
import io.sunlog.node.storage.StorageOptions;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.List;

/** Writes a backup into the empty data directory of one replica of a new cluster. */
public final class Restorer {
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
    if (backup.clusterId().equals(configuration.clusterId())) {
      throw new IOException(
          "the backup is from cluster_id \"%s\"; a restored cluster needs a new cluster_id"
              .formatted(backup.clusterId()));
    }
    long backupIndex = backup.image().index();
    if (!IndexRanges.hasRangeAfter(backupIndex)) {
      throw new IOException(
          "the backup ends at index %d, which leaves no new index range below %d"
              .formatted(backupIndex, IndexRanges.MAX_START_INDEX));
    }
    long startIndex = IndexRanges.chooseStart(backupIndex, new SecureRandom());
    FileSystem fileSystem = LocalFileSystem.open(configuration.dataDirectory());
    if (RestoreMarker.isRestoreInterrupted(configuration.dataDirectory())) {
      try (var _ = fileSystem.lockDirectory()) {
        deletePartialFiles(fileSystem);
      }
    } else {
      markEmptyDirectory(fileSystem);
    }
    StateImage image =
        new StateImage(
            startIndex,
            backup.image().logTimeMillis(),
            backup.image().version(),
            backup.image().stateMachine(),
            backup.image().lostIndexes());
    DiskRequest save =
        new DiskRequest.SaveSnapshot(
            new LogPosition(0, startIndex),
            AppliedState.createRestoredSnapshot(image, backupIndex, configuration.membership()));
    try (Storage storage =
        Storage.open(
            fileSystem, configuration.getStorageIdentity(), StorageOptions.DEFAULT, _ -> {})) {
      try {
        storage.execute(DiskRequest.Queue.SNAPSHOT, List.of(save), _ -> {});
      } catch (IOException e) {
        deletePartialFiles(fileSystem);
        throw e;
      }
      StateMachineFile.recordName(fileSystem, backup.stateMachineName());
      BootstrapPermit.grantPermit(fileSystem);
      fileSystem.deleteFile(RestoreMarker.FILE_NAME);
      fileSystem.syncDirectory();
    }
    return startIndex;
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
