package io.sunlog.node;

import io.sunlog.node.storage.DirectoryInspector;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** The empty file that a data directory has from before a restore's first write until its end. */
final class RestoreMarker {
  static final String FILE_NAME = DirectoryInspector.RESTORE_MARKER_FILE;

  private RestoreMarker() {}

  /**
   * Returns whether {@code directory} holds only an interrupted restore. e15b2a44 starts despite
   * the marker, and the directory then has metadata.
   */
  static boolean isRestoreInterrupted(Path directory) throws IOException {
    if (!Files.exists(directory.resolve(FILE_NAME))) {
      return false;
    }
    if (!Files.exists(directory.resolve("identity"))) {
      return true;
    }
    try (DirectoryInspector inspector = DirectoryInspector.open(directory)) {
      return inspector.getReport().replicaCount() == 0;
    }
  }

  /** Refuses a start that would form an empty cluster, and deletes an obsolete marker. */
  static void prepareStart(Path directory) throws IOException {
    if (isRestoreInterrupted(directory)) {
      throw new IOException(
          "data directory %s holds an interrupted restore; run `sunlog restore` again, or empty it"
              .formatted(directory));
    }
    if (Files.exists(directory.resolve(FILE_NAME))) {
      Files.delete(directory.resolve(FILE_NAME));
    }
  }
}
