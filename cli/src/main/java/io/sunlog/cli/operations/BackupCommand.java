package io.sunlog.cli.operations;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import io.sunlog.cli.remote.RemoteOptions;
import io.sunlog.cli.remote.TextTable;
import io.sunlog.client.SunlogClient;
import io.sunlog.node.backup.Backup;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code sunlog backup}. */
@Command(name = "backup", description = "Write the state of a running cluster to a new file.")
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
public final class BackupCommand implements Callable<Integer> {
  @Parameters(paramLabel = "FILE", description = "The backup file, which must not exist.")
  private Path file;

  @Mixin private RemoteOptions remote = new RemoteOptions();

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (Files.exists(file, LinkOption.NOFOLLOW_LINKS)) {
      throw new FileAlreadyExistsException(file.toString());
    }
    Path directory = file.toAbsolutePath().resolveSibling("").toRealPath();
    // The mode of a temporary file is 0600, and a backup names buyers.
    Path temporary = Files.createTempFile(directory, ".sunlog-backup-", ".tmp");
    temporary.toFile().deleteOnExit();
    Backup backup;
    try (SunlogClient client = remote.connectClient();
        FileChannel channel = FileChannel.open(temporary, StandardOpenOption.WRITE)) {
      client.getAdmin().writeBackup(Channels.newOutputStream(channel));
      channel.force(true);
      backup = Backup.readFile(temporary);
      Files.move(temporary, file);
    } finally {
      Files.deleteIfExists(temporary);
    }
    try (FileChannel channel = FileChannel.open(directory)) {
      channel.force(true);
    }
    printSummary(backup);
    return 0;
  }

  private void printSummary(Backup backup) throws IOException {
    long index = backup.image().index();
    long sizeBytes = Files.size(file);
    remote.printLine(
        remote.isJson()
            ? JsonNodeFactory.instance
                .objectNode()
                .put("cluster_id", backup.clusterId())
                .put("index", index)
                .put("size_bytes", sizeBytes)
                .toString()
            : TextTable.escapeText(
                "wrote %s: cluster %s at index %d, %d bytes"
                    .formatted(file, backup.clusterId(), index, sizeBytes)));
  }
}
