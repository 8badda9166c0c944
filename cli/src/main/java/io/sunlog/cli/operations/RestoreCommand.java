package io.sunlog.cli.operations;

import io.sunlog.cli.remote.TextTable;
import io.sunlog.inventory.InventoryFactory;
import io.sunlog.node.Backup;
import io.sunlog.node.NodeConfiguration;
import io.sunlog.node.Restorer;
import io.sunlog.server.ServerConfiguration;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code sunlog restore}. */
@Command(
    name = "restore",
    description = "Write a backup into the empty data directory of one replica of a new cluster.")
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
public final class RestoreCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  @Parameters(paramLabel = "FILE", description = "A file that 'sunlog backup' wrote.")
  private Path file;

  @Option(
      names = "--config",
      required = true,
      paramLabel = "F",
      description = "The replica's configuration file, with a new cluster_id.")
  private Path configurationFile;

  @Override
  public Integer call() throws IOException {
    // Nothing listens, so the addresses need no security section.
    NodeConfiguration node =
        ServerConfiguration.load(configurationFile, /* insecure= */ true).node();
    Backup backup = Backup.readFile(file, new InventoryFactory());
    long startIndex = Restorer.restoreBackup(backup, node);
    PrintWriter output = spec.commandLine().getOut();
    output.println(
        TextTable.escapeText(
            "restored cluster %s at index %d, from %s, into %s"
                .formatted(
                    backup.clusterId(),
                    backup.image().index(),
                    backup.creationTime(),
                    node.dataDirectory())));
    output.printf(
        "the log continues at index %d; now start all replicas, the others on empty directories%n",
        startIndex + 1);
    output.flush();
    return 0;
  }
}
