package io.sunlog.node;

import io.sunlog.core.execution.machine.StateImage;
import io.sunlog.statemachine.StateMachineFactory;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * The state machine of the cluster {@code clusterId} at one log index.
 *
 * @param stateMachineName null if it is unknown, as in a file before format 4
 */
public record Backup(
    String clusterId, Instant creationTime, StateImage image, @Nullable String stateMachineName) {

  /**
   * Verifies all of {@code file}. The result's state is read from the file when it is written.
   *
   * @throws IOException also if the file is no backup, has an unknown version, or is damaged
   */
  public static Backup readFile(Path file) throws IOException {
    return BackupFile.verifyFile(file).getBackup();
  }

  /**
   * Like {@link #readFile(Path)}, but also refuses a backup of another state machine, and a state
   * that {@code factory} cannot restore. The result has the name of {@code factory}.
   */
  public static Backup readFile(Path file, StateMachineFactory factory) throws IOException {
    BackupFile verified = BackupFile.verifyFile(file);
    StateMachineGuard.verifyBackup(verified, factory);
    verified.validateState(factory);
    Backup backup = verified.getBackup();
    return new Backup(
        backup.clusterId,
        backup.creationTime,
        backup.image,
        StateMachineGuard.getValidName(factory));
  }
}
