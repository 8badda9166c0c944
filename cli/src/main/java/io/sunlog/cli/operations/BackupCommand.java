package io.sunlog.cli.operations;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import io.sunlog.api.v1.BackupRequest;
import io.sunlog.cli.remote.RemoteOptions;
import io.sunlog.cli.remote.TextTable;
import io.sunlog.client.SunlogClient;
import io.sunlog.core.model.log.LogEntry;
import io.sunlog.node.Backup;
import io.sunlog.node.BackupFile;
import io.sunlog.node.storage.DirectoryInspector.Report;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code sunlog backup}. */
@Command(
    name = "backup",
    description =
        "Write the state and change feed of a cluster or a stopped replica to a file, or keep a"
            + " continuous archive.")
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
public final class BackupCommand implements Callable<Integer> {
  @Parameters(
      paramLabel = "TARGET",
      description =
          "The backup file, which must not exist. With --follow, a directory or"
              + " s3://BUCKET/PREFIX.")
  private String target;

  @Option(
      names = "--feed-from",
      paramLabel = "INDEX",
      description = "Include the change feed from this index. Default: the first one kept.")
  private long feedFrom;

  @Option(names = "--no-feed", description = "Include only the state.")
  private boolean noFeed;

  @Option(
      names = "--max-rate",
      paramLabel = "MIB",
      description = "The transfer's limit, in MiB a second. Default: 32.")
  private @Nullable Integer maxMibPerSecond;

  @Mixin private ContinuousBackup continuous = new ContinuousBackup();
  @Mixin private DirectoryBackup offline = new DirectoryBackup();
  @Mixin private RemoteOptions remote = new RemoteOptions();

  @Override
  public Integer call() throws IOException, InterruptedException {
    BackupRequest request = createRequest();
    if (continuous.isRequested()) {
      continuous.followCluster(target, request.getMaxMibPerSecond(), remote);
      return 0;
    }
    Path file = Path.of(target);
    BackupFile backup = BackupFile.createFile(file, output -> writeContent(request, output));
    Report report = offline.getReport();
    long index = backup.getBackup().image().index();
    // An archive continues after the printed index, and the cluster may replace uncommitted
    // entries.
    printSummary(backup, report == null ? index : Math.min(index, report.commitIndex()));
    if (report != null) {
      DirectoryBackup.listWarnings(report, index).forEach(remote::printWarning);
      if (!report.damage().isEmpty()) {
        throw new IOException(
            "the data directory is damaged, and %s has only its readable part: %s"
                .formatted(file, report.damage().getFirst()));
      }
    }
    checkFeed(backup);
    return 0;
  }

  private void writeContent(BackupRequest request, OutputStream output) throws IOException {
    if (offline.isRequested()) {
      offline.writeBackup(request.getFeedFrom(), output);
      return;
    }
    try (SunlogClient client = remote.connectClient()) {
      client.getAdmin().writeBackup(request, output);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IOException("the backup was interrupted", e);
    }
  }

  /** Throws unless the feed is the gapless continuation of an archive that ends before feedFrom. */
  private void checkFeed(BackupFile backup) throws IOException {
    LogEntry firstEntry = backup.readFirstEntry();
    Path file = backup.getPath();
    long index = backup.getBackup().image().index();
    if (feedFrom - 1 > index) {
      throw new IOException(
          "--feed-from is %s, but the log ends at index %s; %s has only the state"
              .formatted(feedFrom, index, file));
    }
    if (firstEntry != null
        && feedFrom > firstEntry.getPreviousIndex() + 1
        && feedFrom < firstEntry.getIndex()) {
      throw new IOException(
          ("--feed-from is %s, but a recovery has lost the entries after index %s; discard them"
                  + " from the archive. %s has the state and the entries from the recovery on")
              .formatted(feedFrom, firstEntry.getPreviousIndex(), file));
    }
    if (feedFrom > 0 && feedFrom < backup.getFirstFeedIndex()) {
      throw new IOException(
          "--feed-from is %s, but the first index kept is %s; %s has the state and the later entries"
              .formatted(feedFrom, backup.getFirstFeedIndex(), file));
    }
    backup.requireGaplessFeed();
  }

  private BackupRequest createRequest() {
    if (target.equals("-") || target.isEmpty()) {
      throw remote.createUsageError(
          "TARGET is '%s', but a backup is verified in its file, and cannot go to standard output"
              .formatted(target));
    }
    continuous.validateOptions(target, remote);
    if (continuous.isRequested() && (offline.isRequested() || noFeed || feedFrom != 0)) {
      throw remote.createUsageError(
          "--follow excludes --config, --data-directory, --feed-from and --no-feed");
    }
    if (feedFrom < 0) {
      throw remote.createUsageError("--feed-from " + feedFrom + " must not be negative");
    }
    if (noFeed && feedFrom > 0) {
      throw remote.createUsageError("--no-feed excludes --feed-from");
    }
    if (maxMibPerSecond != null && maxMibPerSecond < 1) {
      throw remote.createUsageError("--max-rate " + maxMibPerSecond + " must be at least 1");
    }
    if (offline.isRequested() && (remote.namesCluster() || maxMibPerSecond != null)) {
      throw remote.createUsageError(
          "--config and --data-directory exclude --max-rate, --dir and --endpoints");
    }
    return BackupRequest.newBuilder()
        .setFeedFrom(noFeed ? Long.MAX_VALUE : feedFrom)
        .setMaxMibPerSecond(maxMibPerSecond == null ? 0 : maxMibPerSecond)
        .build();
  }

  private void printSummary(BackupFile verified, long commitIndex) throws IOException {
    Backup backup = verified.getBackup();
    long firstFeedIndex = verified.getFirstFeedIndex();
    long index = backup.image().index();
    Path file = verified.getPath();
    long sizeBytes = Files.size(file);
    remote.printLine(
        remote.isJson()
            ? JsonNodeFactory.instance
                .objectNode()
                .put("cluster_id", backup.clusterId())
                .put("index", commitIndex)
                .put("feed_first_index", firstFeedIndex)
                .put("size_bytes", sizeBytes)
                .put("last_index", index)
                .toString()
            : TextTable.escapeText(
                "wrote %s: cluster %s at index %d, %d bytes, %s"
                    .formatted(
                        file,
                        backup.clusterId(),
                        commitIndex,
                        sizeBytes,
                        firstFeedIndex > index
                            ? "no change feed"
                            : "change feed from index " + firstFeedIndex)));
  }
}
