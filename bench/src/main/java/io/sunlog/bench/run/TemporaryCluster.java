package io.sunlog.bench.run;

import io.sunlog.bench.cluster.ClusterOptions;
import io.sunlog.bench.cluster.LocalCluster;
import io.sunlog.bench.cluster.SessionMode;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;

/**
 * A local cluster that starts with no data and stops when it is closed, also after an interrupt.
 */
public final class TemporaryCluster implements Closeable {
  private final ClusterOptions options;

  public TemporaryCluster(ClusterOptions options) {
    this.options = options;
  }

  /** Starts the cluster, after stopping and deleting any that an earlier run left behind. */
  public LocalCluster startCluster() throws IOException {
    deleteCluster();
    return LocalCluster.start(options, LocalCluster.REPLICA_MAIN_CLASS, SessionMode.SHARED);
  }

  /** Starts a cluster of another system in the same way. */
  public LocalCluster startBaseline(Baseline baseline) throws IOException {
    deleteCluster();
    return LocalCluster.start(options, baseline.getClass().getName(), SessionMode.SHARED);
  }

  private void deleteCluster() throws IOException {
    close();
    OutputDirectory.deleteTree(options.directory());
  }

  @Override
  public void close() throws IOException {
    // File locks cannot be taken while the thread's interrupt status is set.
    boolean interrupted = Thread.interrupted();
    try {
      if (Files.exists(options.directory().resolve("cluster.json"))) {
        LocalCluster.open(options.directory()).stop();
      }
    } finally {
      if (interrupted) {
        Thread.currentThread().interrupt();
      }
    }
  }
}
