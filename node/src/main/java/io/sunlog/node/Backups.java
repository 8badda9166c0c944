package io.sunlog.node;

import io.sunlog.node.storage.DirectoryInspector;
import io.sunlog.statemachine.StateMachineFactory;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/**
 * Backs up a stopped embedded replica, and restores backups. {@link SunlogNode#writeBackup} backs
 * up a running one.
 */
@StableApi
public final class Backups {
  private Backups() {}

  /**
   * Writes the state and the change feed in the data directory of a stopped replica to the new
   * {@code file}, and returns the state's index. The state includes the replica's whole log, so it
   * may lack writes that only others received, and may have writes that never committed.
   *
   * @throws IOException also if {@code file} exists, or the directory is in use or belongs to
   *     another cluster or state machine. If it is damaged, {@code file} has its readable part
   */
  public static long writeOfflineBackup(
      NodeConfiguration configuration, StateMachineFactory factory, Path file) throws IOException {
    try (DirectoryInspector directory = DirectoryInspector.open(configuration.dataDirectory())) {
      OfflineBackup.verifyCluster(directory, configuration, "the configuration");
      OfflineBackup backup =
          OfflineBackup.replayDirectory(
              directory, configuration.membership(), factory, configuration.limits());
      BackupFile written =
          BackupFile.createFile(
              file,
              output ->
                  backup.writeFile(
                      configuration.clusterId(), configuration.membership(), 0, output));
      List<String> damage = directory.getReport().damage();
      if (!damage.isEmpty()) {
        throw new IOException(
            "the data directory is damaged, and %s has only its readable part: %s"
                .formatted(file, damage.getFirst()));
      }
      written.requireGaplessFeed();
      return written.getBackup().image().index();
    }
  }

  /**
   * Writes the state in {@code file} into the empty data directory of one replica of a new cluster.
   * Start all replicas afterwards, the others on empty directories.
   *
   * @throws IOException also if {@code file} is damaged or belongs to another state machine, the
   *     directory is not empty, or the cluster id is that of the backup
   */
  public static void restoreBackup(
      Path file, NodeConfiguration configuration, StateMachineFactory factory) throws IOException {
    Restorer.restoreBackup(Backup.readFile(file, factory), configuration);
  }
}
