package io.sunlog.node;

import io.sunlog.core.execution.StateImage;
import io.sunlog.statemachine.StateMachineFactory;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.time.Instant;

/** The state machine of the cluster {@code clusterId} at one log index. */
public record Backup(String clusterId, Instant creationTime, StateImage image) {
  /** Writes a file without the change feed, which {@link BackupWriter} can add. */
  public void writeTo(OutputStream output) throws IOException {
    BackupWriter.startFile(this, output).finishFile();
  }

  /**
   * Verifies all of {@code file}. The result's state is read from the file when it is written.
   *
   * @throws IOException also if the file is no backup, has an unknown version, or is damaged
   */
  public static Backup readFile(Path file) throws IOException {
    return BackupFile.verifyFile(file).getBackup();
  }

  /** Like {@link #readFile(Path)}, but also refuses a state that {@code factory} cannot restore. */
  public static Backup readFile(Path file, StateMachineFactory factory) throws IOException {
    BackupFile verified = BackupFile.verifyFile(file);
    verified.validateState(factory);
    return verified.getBackup();
  }
}
