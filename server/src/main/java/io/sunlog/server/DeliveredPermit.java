package io.sunlog.server;

import io.sunlog.node.SunlogNode;
import io.sunlog.node.storage.LocalFileSystem;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The permission to bootstrap that {@code sunlog init} writes beside the configuration file, as it
 * cannot reach the data directory. It must not outlast the bootstrap, or replicas that have all
 * lost their disks would start an empty log.
 */
public final class DeliveredPermit {
  /** Relative to the configuration file. Only this subdirectory has to be writable. */
  public static final String RELATIVE_PATH = "bootstrap/permit";

  private static final Logger LOGGER = LoggerFactory.getLogger(DeliveredPermit.class);
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

  private DeliveredPermit() {}

  /** Moves the permission, if there is one, into the data directory. Call it before the start. */
  static void movePermit(ServerConfiguration configuration) throws IOException {
    Path file = configuration.file();
    if (file != null && Files.exists(file.resolveSibling(RELATIVE_PATH))) {
      SunlogNode.permitBootstrap(configuration.node());
      var _ = deletePermit(file);
    }
  }

  /**
   * Starts a thread that deletes the copy which each later run of {@code init} delivers. An
   * interrupt ends it.
   */
  static Thread startDeletingCopies(Path configurationFile, SunlogNode node) {
    return Thread.ofPlatform()
        .name("sunlog-permit")
        .daemon()
        .start(
            () -> {
              try {
                do {
                  Thread.sleep(POLL_INTERVAL);
                } while (!node.isReady() || deletePermit(configurationFile));
              } catch (InterruptedException _) {
                // The server has stopped.
              }
            });
  }

  /** Returns false if the file remains. */
  private static boolean deletePermit(Path configurationFile) {
    Path permit = configurationFile.resolveSibling(RELATIVE_PATH);
    try {
      if (Files.exists(permit)) {
        Files.delete(permit);
        // A power loss can also empty the data volumes, so it must not restore the file.
        LocalFileSystem.open(permit.resolveSibling(".")).syncDirectory();
      }
      return true;
    } catch (IOException e) {
      LOGGER.warn(
          "Cannot delete {}. Delete it once the cluster runs, or replicas that all start on empty"
              + " directories will form an empty cluster: {}",
          permit,
          e.toString());
      return false;
    }
  }
}
