package io.sunlog.cli.operations;

import io.sunlog.archive.ArchiveReader;
import io.sunlog.archive.store.ObjectStore;
import io.sunlog.cli.remote.JsonOutput;
import io.sunlog.cli.remote.TextTable;
import io.sunlog.node.NodeConfiguration;
import io.sunlog.server.ServerConfiguration;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code sunlog restore}. */
@Command(
    name = "restore",
    description =
        "Write a backup, or a moment of an archive, into the empty data directory of one replica of"
            + " a new cluster.")
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
public final class RestoreCommand implements Callable<Integer> {
  private record ListedRange(
      long firstIndex,
      String firstTime,
      long lastIndex,
      String lastTime,
      @Nullable Long lostAfter) {}

  private record ListedBase(long index, String time) {}

  private record Listing(
      String clusterId, List<ListedRange> ranges, List<ListedBase> bases, List<String> damage) {}

  @Spec private CommandSpec spec;

  @Parameters(
      paramLabel = "SOURCE",
      description = "A file, a directory or s3://BUCKET/PREFIX that 'sunlog backup' wrote.")
  private String source;

  @Option(
      names = "--config",
      paramLabel = "F",
      description = "The replica's configuration file, with a new cluster_id.")
  private @Nullable Path configurationFile;

  @Option(names = "--list", description = "Only print what an archive can restore.")
  private boolean list;

  @Option(
      names = "--verify",
      description = "As --list, but also read every part, and name the missing or damaged ones.")
  private boolean verify;

  @Mixin private RestoreOptions restore = new RestoreOptions();
  @Mixin private JsonOutput json = new JsonOutput();

  @Override
  public Integer call() throws IOException {
    restore.validateOptions(source);
    if (list || verify) {
      if (configurationFile != null || restore.hasMoment()) {
        throw restore.createUsageError(
            "--list and --verify exclude --config, --to-index and --to-time");
      }
      listArchive();
    } else if (configurationFile == null) {
      throw restore.createUsageError("give --config, --list or --verify");
    } else {
      // Nothing listens, so the addresses need no security section.
      restoreReplica(ServerConfiguration.load(configurationFile, /* insecure= */ true).node());
    }
    return 0;
  }

  private void restoreReplica(NodeConfiguration node) throws IOException {
    RestoreOptions.Summary summary = restore.prepareRestore(source).restoreInto(node);
    printResult(
        summary,
        List.of(
            "restored cluster %s at index %d, from %s, into %s"
                .formatted(
                    summary.clusterId(), summary.index(), summary.time(), node.dataDirectory()),
            "the log continues at index %d; now start all replicas, the others on empty directories"
                .formatted(summary.nextIndex())));
  }

  private void listArchive() throws IOException {
    Listing listing;
    try (ObjectStore store = restore.openStore(source)) {
      ArchiveReader archive = ArchiveReader.open(store);
      listing =
          new Listing(
              archive.getClusterId(),
              archive.listRanges().stream()
                  .map(
                      range ->
                          new ListedRange(
                              range.firstIndex(),
                              range.firstTime().toString(),
                              range.lastIndex(),
                              range.lastTime().toString(),
                              range.lostAfterIndex()))
                  .toList(),
              archive.getBases().stream()
                  .map(
                      base ->
                          new ListedBase(
                              base.index(), Instant.ofEpochMilli(base.wallTimeMillis()).toString()))
                  .toList(),
              verify ? archive.verifyObjects() : archive.findHeadProblem().stream().toList());
    }
    printResult(listing, formatListing(listing));
    if (!listing.damage.isEmpty()) {
      throw new IOException("the archive is damaged: " + listing.damage.getFirst());
    }
  }

  private List<String> formatListing(Listing listing) {
    List<String> lines = new ArrayList<>(List.of("cluster  " + listing.clusterId));
    for (ListedRange range : listing.ranges) {
      lines.add(
          "range    %d (%s) to %d (%s)%s"
              .formatted(
                  range.firstIndex,
                  range.firstTime,
                  range.lastIndex,
                  range.lastTime,
                  range.lostAfter == null
                      ? ""
                      : "; a recovery has lost the entries after " + range.lostAfter));
    }
    if (listing.ranges.isEmpty()) {
      lines.add("range    none, until the first base is complete");
    }
    listing.bases.forEach(base -> lines.add("base     %d (%s)".formatted(base.index, base.time)));
    listing.damage.forEach(problem -> lines.add("damage   " + problem));
    if (verify && listing.damage.isEmpty()) {
      lines.add("damage   none");
    }
    return lines;
  }

  private void printResult(Object value, List<String> lines) {
    json.printResult(
        spec.commandLine().getOut(),
        value,
        lines.stream()
            .map(TextTable::escapeText)
            .collect(Collectors.joining(System.lineSeparator())));
  }
}
