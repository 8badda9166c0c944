package io.sunlog.cli.operations;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.ByteString;
import io.sunlog.api.FeedEntries;
import io.sunlog.api.v1.AppendRecordRequest;
import io.sunlog.api.v1.LogEntry;
import io.sunlog.api.v1.ReadLogRequest;
import io.sunlog.api.v1.Request;
import io.sunlog.archive.ArchiveReader;
import io.sunlog.archive.store.ObjectStore;
import io.sunlog.cli.remote.ProtoJson;
import io.sunlog.cli.remote.RemoteOptions;
import io.sunlog.cli.remote.TextTable;
import io.sunlog.cli.remote.WriteOptions;
import io.sunlog.client.ChangeFeed;
import io.sunlog.client.SunlogClient;
import io.sunlog.client.SunlogException;
import io.sunlog.inventory.InventoryFactory;
import io.sunlog.node.StateMachineGuard;
import io.sunlog.node.storage.DirectoryInspector;
import io.sunlog.node.storage.StorageIdentity;
import io.sunlog.server.translation.FeedKeys;
import io.sunlog.server.translation.FeedTranslator;
import io.sunlog.server.translation.Responses;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code sunlog log}. */
@Command(name = "log", description = "Print the change feed: the committed entries, one a line.")
public final class LogCommand implements Callable<Integer> {
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(100);

  @Option(
      names = "--from",
      paramLabel = "INDEX",
      description = "The first index. Default: the first one kept, or 1 with --event or --stream.")
  private long from;

  @Option(names = "--limit", paramLabel = "N", description = "Stop after N entries.")
  private long limit = Long.MAX_VALUE;

  @Option(names = "--event", paramLabel = "EVENT", description = "Only this event's entries.")
  private String event = "";

  @Option(names = "--stream", paramLabel = "NAME", description = "Only this stream's records.")
  private String stream = "";

  @Option(
      names = "--follow",
      description =
          "Keep printing entries as they commit. Fails if no replica serves them for --timeout.")
  private boolean follow;

  @Option(
      names = "--data-directory",
      paramLabel = "D",
      description = "Verify a stopped replica's files, and print a report and its stored entries.")
  private @Nullable Path dataDirectory;

  @Option(
      names = "--backup",
      paramLabel = "SOURCE",
      description = "Read the change feed of a backup file or an archive.")
  private @Nullable String backupSource;

  @Mixin private StoreOptions stores = new StoreOptions();
  @Mixin private RemoteOptions remote = new RemoteOptions();

  private long printedEntryCount;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (from < 0) {
      throw remote.createUsageError("--from " + from + " must not be negative");
    }
    if (limit < 1) {
      throw remote.createUsageError("--limit " + limit + " must be at least 1");
    }
    if (!event.isEmpty() && !stream.isEmpty()) {
      throw remote.createUsageError("--stream excludes --event");
    }
    stores.validateOptions(backupSource);
    try {
      if (backupSource != null) {
        printBackup(backupSource);
      } else if (dataDirectory != null) {
        inspectDirectory(dataDirectory);
      } else {
        printFeed();
      }
    } catch (SunlogException refusal) {
      if (!refusal.getResponse().getReason().equals(Responses.LOG_COMPACTED)) {
        throw refusal;
      }
      long nextIndex = refusal.getResponse().getLogPage().getNextIndex();
      throw new IOException(
          refusal.getMessage() + "; --from " + nextIndex + " prints the remaining entries",
          refusal);
    }
    return 0;
  }

  private ReadLogRequest createRequest() {
    return ReadLogRequest.newBuilder()
        .setFrom(from)
        .setEvent(event)
        .setStream(stream)
        .setFeedVersion(FeedEntries.LATEST_VERSION)
        .build();
  }

  private void printFeed() throws IOException, InterruptedException {
    try (SunlogClient client = remote.connectClient()) {
      ReadLogRequest request = createRequest();
      long commitIndex = readCommitIndex(client, request);
      try (ChangeFeed feed = client.openChangeFeed(request)) {
        printEntries(feed, follow ? Long.MAX_VALUE : commitIndex);
      }
    }
  }

  /** A linearizable read, so the output includes every write acknowledged before the command. */
  private static long readCommitIndex(SunlogClient client, ReadLogRequest request) {
    var result = client.getInventory().readLog(request.toBuilder().setLimit(1).build());
    result.getValueOrThrow();
    return result.getIndex();
  }

  private void printBackup(String source) throws IOException {
    if (follow || dataDirectory != null || remote.namesCluster()) {
      throw remote.createUsageError(
          "--backup excludes --follow, --data-directory, --dir and --endpoints");
    }
    BackupFeed feed =
        new BackupFeed(from, FeedKeys.getKey(createRequest()), this::warnOfTruncation);
    if (!StoreOptions.isArchive(source)) {
      feed.readEntries(Path.of(source), this::printEntry);
      return;
    }
    try (ObjectStore store = stores.openStore(source)) {
      feed.readEntries(ArchiveReader.open(store), this::printEntry);
    }
  }

  private void warnOfTruncation(long firstIndex) {
    remote.printWarning("the history is incomplete: the first index kept is " + firstIndex);
  }

  /** Prints {@code entry}, and returns whether the limit and the output allow another. */
  private boolean printEntry(LogEntry entry) {
    remote.getOutput().println(formatEntry(entry));
    return ++printedEntryCount < limit && !remote.getOutput().checkError();
  }

  private void inspectDirectory(Path directory) throws IOException {
    if (follow || !event.isEmpty() || !stream.isEmpty() || remote.namesCluster()) {
      throw remote.createUsageError(
          "--data-directory excludes --follow, --event, --stream, --dir and --endpoints");
    }
    try (DirectoryInspector inspector = DirectoryInspector.open(directory)) {
      DirectoryInspector.Report report = inspector.getReport();
      if (remote.isJson()) {
        remote.printLine(DirectoryPrinter.formatJson(report));
      } else {
        DirectoryPrinter.formatText(report).forEach(remote::printLine);
      }
      try {
        StateMachineGuard.verifyDirectory(inspector, new InventoryFactory());
        printStoredEntries(inspector);
      } catch (StateMachineGuard.MismatchException mismatch) {
        remote.printWarning("the entries are not printed: " + mismatch.getMessage());
      }
      if (!report.damage().isEmpty()) {
        throw new IOException("the data directory is damaged: " + report.damage().getFirst());
      }
    }
  }

  private void printStoredEntries(DirectoryInspector inspector) throws IOException {
    DirectoryInspector.Report report = inspector.getReport();

    StorageIdentity identity = report.identity();
    FeedTranslator translator =
        new FeedTranslator(
            identity == null ? "" : identity.clusterId(), DirectoryPrinter.numberReplicas(report));
    long firstIndex = Math.max(from, report.log().first());
    long entryCount = Math.min(limit, report.log().last() - firstIndex + 1);
    long printedCount = 0;
    while (!remote.getOutput().checkError() && printedCount < entryCount) {
      for (var entry : inspector.readEntries(firstIndex + printedCount)) {
        if (printedCount++ < entryCount) {
          remote.getOutput().println(formatEntry(translator.translateStoredEntry(entry)));
        }
      }
    }
    printedEntryCount = printedCount;
    inspector.readDiscardedEntries(
        entry -> printDiscardedEntry(translator.translateStoredEntry(entry)));
  }

  private void printDiscardedEntry(LogEntry entry) {
    if (entry.getIndex() >= from && printedEntryCount++ < limit) {
      remote
          .getOutput()
          .println(
              remote.isJson()
                  ? "{\"discarded\":" + formatEntry(entry) + "}"
                  : "discarded  " + formatEntry(entry));
    }
  }

  private void printEntries(ChangeFeed feed, long lastIndex) throws InterruptedException {
    // checkError flushes, and is true once the reader of a pipe has exited.
    while (!remote.getOutput().checkError() && feed.getNextIndex() <= lastIndex) {
      boolean firstPage = feed.getNextIndex() == 0;
      List<LogEntry> entries = feed.pollEntries(POLL_TIMEOUT);
      if (firstPage && feed.getTruncatedBefore() > 0) {
        warnOfTruncation(feed.getTruncatedBefore());
      }
      for (LogEntry entry : entries) {
        if (entry.getIndex() > lastIndex || !printEntry(entry)) {
          return;
        }
      }
    }
  }

  private String formatEntry(LogEntry entry) {
    ObjectNode fields = ProtoJson.convertEntry(entry);
    if (remote.isJson()) {
      return fields.toString();
    }
    String kind = entry.getKindCase().name().toLowerCase(Locale.ROOT);
    fields.remove(List.of("index", "term", "log_time_ms", "wall_time_ms"));
    ObjectNode content = fields.get(kind) instanceof ObjectNode object ? object : fields;
    if (entry.hasWallTimeMs()) {
      content.put("wall_time", Instant.ofEpochMilli(entry.getWallTimeMs()).toString());
    }
    String details = TextTable.escapeText(content.toString());
    return "%d  term %d  %s  %s".formatted(entry.getIndex(), entry.getTerm(), kind, details);
  }

  @Command(name = "append", description = "Append an opaque record to the history.")
  void appendRecord(
      @Parameters(paramLabel = "TEXT", description = "The record, stored as UTF-8.") String text,
      @Option(
              names = "--stream",
              paramLabel = "NAME",
              defaultValue = "",
              description = "The record's stream.")
          String appendStream,
      @Option(
              names = "--expected-index",
              paramLabel = "INDEX",
              description = "Append only if this is the stream's last index; 0 for a new stream.")
          @Nullable Long expectedIndex,
      @Option(
              names = "--delete-stream",
              description = "Make this the stream's last record, and free its state.")
          boolean deletesStream,
      @Mixin RemoteOptions appendRemote,
      @Mixin WriteOptions write)
      throws IOException {
    var request =
        AppendRecordRequest.newBuilder()
            .setData(ByteString.copyFromUtf8(text))
            .setStream(appendStream)
            .setDeleteStream(deletesStream);
    if (expectedIndex != null) {
      request.setExpectedIndex(expectedIndex);
    }
    write.runWrite(
        appendRemote,
        Request.newBuilder().setAppendRecord(request),
        response -> "ok, index " + response.getIndex());
  }
}
