package io.sunlog.cli.operations;

import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.model.support.Limits;
import io.sunlog.inventory.InventoryFactory;
import io.sunlog.node.NodeConfiguration;
import io.sunlog.node.OfflineBackup;
import io.sunlog.node.StateMachineGuard;
import io.sunlog.node.storage.DirectoryInspector;
import io.sunlog.node.storage.DirectoryInspector.Report;
import io.sunlog.node.storage.StorageIdentity;
import io.sunlog.server.ServerConfiguration;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options and the work of {@code sunlog backup} for a stopped replica. */
final class DirectoryBackup {
  @Option(
      names = "--config",
      paramLabel = "F",
      description = "Read the data directory of the stopped replica with this configuration file.")
  private @Nullable Path configurationFile;

  @Option(
      names = "--data-directory",
      paramLabel = "D",
      description =
          "Read this stopped replica's directory. Without --config, the feed numbers the replicas.")
  private @Nullable Path dataDirectory;

  private @Nullable Report report;

  /** Returns what the directory held at {@link #writeBackup}, or null before that. */
  @Nullable Report getReport() {
    return report;
  }

  boolean isRequested() {
    return configurationFile != null || dataDirectory != null;
  }

  void writeBackup(long feedFromIndex, OutputStream output) throws IOException {
    // Nothing listens, so the addresses need no security section.
    NodeConfiguration node =
        configurationFile == null
            ? null
            : ServerConfiguration.load(configurationFile, /* insecure= */ true).node();
    Path path =
        dataDirectory != null ? dataDirectory : Objects.requireNonNull(node).dataDirectory();
    try (DirectoryInspector directory = DirectoryInspector.open(path)) {
      report = directory.getReport();
      String clusterId = findClusterId(directory, node);
      Membership membership =
          node == null ? DirectoryPrinter.numberReplicas(report) : node.membership();
      OfflineBackup.replayDirectory(directory, membership, new InventoryFactory(), Limits.DEFAULT)
          .writeFile(clusterId, membership, feedFromIndex, output);
    } catch (StateMachineGuard.MismatchException e) {
      throw new IOException(
          e.getMessage() + "; back up an embedded replica with io.sunlog.node.Backups", e);
    }
  }

  /**
   * Says how a backup at {@code index} from the directory of {@code report} may differ from the
   * cluster.
   */
  static List<String> listWarnings(Report report, long index) {
    List<String> warnings = new ArrayList<>();
    warnings.add(
        "the backup lacks any acknowledged write that this replica did not receive; its log ends at index %s of term %s, so prefer a replica with a later term, or else a later index"
            .formatted(index, report.lastEntryTerm()));
    if (index > report.commitIndex()) {
      warnings.add(
          "the indexes %s to %s are included, but may never have committed"
              .formatted(report.commitIndex() + 1, index));
    }
    report.unverifiable().forEach(finding -> warnings.add("unverifiable: " + finding));
    return warnings;
  }

  private String findClusterId(DirectoryInspector directory, @Nullable NodeConfiguration node)
      throws IOException {
    if (node != null) {
      OfflineBackup.verifyCluster(directory, node, String.valueOf(configurationFile));
      return node.clusterId();
    }
    StorageIdentity identity = directory.getReport().identity();
    if (identity == null) {
      throw new IOException(
          directory.getPath() + " has no valid identity file; pass --config for its cluster_id");
    }
    return identity.clusterId();
  }
}
