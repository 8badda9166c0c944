package io.sunlog.bench.cluster;

import io.sunlog.bench.cluster.ClusterState.ProcessState;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;

/** The crash-consistent copy of one replica's data directory, for a rollback. */
record DataCopy(ClusterDirectory directory, String replicaId) {
  private static final Duration PAUSE_TIMEOUT = Duration.ofSeconds(5);

  void takeCopy() throws IOException {
    Path copy = directory.getCopyDirectory(replicaId);
    Path partialCopy = copy.resolveSibling(replicaId + ".partial");
    DirectoryMirror mirror =
        new DirectoryMirror(directory.getDataDirectory(replicaId), partialCopy);
    mirror.copyChanges();
    mirror.copyChanges(); // Leaves the paused pass only what changed during this short one.
    directory.updateState(
        state -> {
          ProcessState process = state.getProcess(replicaId);
          ProcessControl control = new ProcessControl(directory, state);
          control.setThrottlePaused(replicaId, true);
          try {
            copyWhilePaused(process, mirror);
          } finally {
            control.setThrottlePaused(replicaId, process.paused());
          }
          DirectoryMirror.deleteRecursively(copy);
          Files.move(partialCopy, copy);
        });
  }

  void requireCopy() throws IOException {
    if (!Files.isDirectory(directory.getCopyDirectory(replicaId))) {
      throw new IOException(
          replicaId + " has no copy of its data to roll back to; take one with the action copy");
    }
  }

  /** Replaces the data directory of the stopped replica. */
  void restoreCopy() throws IOException {
    DirectoryMirror.deleteRecursively(directory.getDataDirectory(replicaId));
    Files.move(directory.getCopyDirectory(replicaId), directory.getDataDirectory(replicaId));
  }

  private void copyWhilePaused(ProcessState process, DirectoryMirror mirror) throws IOException {
    ProcessIdentity identity = process.identity();
    identity.sendSignal(Signal.STOP);
    try {
      if (!Polling.waitUntil(() -> !identity.isRunning() || identity.isStopped(), PAUSE_TIMEOUT)) {
        throw new IOException(replicaId + " did not pause for the copy of its data directory");
      }
      mirror.copyChanges();
    } finally {
      if (!process.paused()) {
        identity.sendSignal(Signal.CONT);
      }
    }
  }
}
