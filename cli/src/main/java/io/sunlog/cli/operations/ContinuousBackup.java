package io.sunlog.cli.operations;

import io.sunlog.archive.Archiver;
import io.sunlog.archive.ClusterSource;
import io.sunlog.archive.store.ObjectStore;
import io.sunlog.cli.remote.JsonOutput;
import io.sunlog.cli.remote.RemoteOptions;
import io.sunlog.cli.remote.ShutdownHook;
import io.sunlog.cli.remote.TextTable;
import io.sunlog.client.Endpoint;
import io.sunlog.client.SunlogClient;
import io.sunlog.server.Settings;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options and the work of {@code sunlog backup --follow}. */
final class ContinuousBackup {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(10);

  @Option(names = "--follow", description = "Keep a continuous archive, until SIGTERM or Ctrl-C.")
  private boolean follow;

  @Option(
      names = "--keep",
      paramLabel = "AGE",
      description =
          "Delete what a restore to the last AGE, such as 30d, does not need. Default: nothing.")
  private @Nullable String keep;

  @Option(
      names = "--base-interval",
      paramLabel = "AGE",
      description = "The longest time between two copies of the state. Default: 6h.")
  private @Nullable String baseInterval;

  @Option(
      names = "--metrics-listen",
      paramLabel = "HOST:PORT",
      description = "Serve the archive's /metrics at this address, without authentication.")
  private @Nullable String metricsAddress;

  @Mixin private StoreOptions stores = new StoreOptions();

  boolean isRequested() {
    return follow;
  }

  void validateOptions(String target, RemoteOptions remote) {
    stores.validateOptions(target);
    if (!follow
        && (keep != null
            || baseInterval != null
            || metricsAddress != null
            || StoreOptions.isUrl(target))) {
      throw remote.createUsageError(
          "an s3:// target, --keep, --base-interval and --metrics-listen need --follow");
    }
  }

  /** Returns only by an exception. A signal ends the process with exit code 0. */
  void followCluster(String target, int baseMibPerSecond, RemoteOptions remote)
      throws IOException, InterruptedException {
    var options =
        new Archiver.Options(
            Objects.requireNonNullElse(
                parseOption("--base-interval", baseInterval, Settings::parseAge, remote),
                Archiver.Options.DEFAULT.baseInterval()),
            parseOption("--keep", keep, Settings::parseAge, remote));
    Endpoint metricsEndpoint =
        parseOption("--metrics-listen", metricsAddress, Endpoint::parseAddress, remote);
    try (SunlogClient client = remote.connectClient();
        ObjectStore store = stores.openStore(target);
        ArchiveMetrics metrics = new ArchiveMetrics(metricsEndpoint)) {
      String clusterId = client.getAdmin().getStatus().join().getValueOrThrow().getClusterId();
      try (Archiver archiver =
              Archiver.start(store, new ClusterSource(client, baseMibPerSecond), options);
          var _ = new ShutdownHook(() -> stopProcess(archiver))) {
        metrics.observeArchiver(archiver, clusterId);
        CompletableFuture<Void> termination = archiver.getTerminationFuture();
        while (!termination.isDone() && !isCurrent(archiver.getStatus())) {
          Thread.sleep(POLL_INTERVAL);
        }
        if (!termination.isDone()) {
          printStart(target, clusterId, archiver.getStatus().lastIndex(), remote);
        }
        termination.join();
        // Only the shutdown hook closes the archiver, and it halts the process.
        LockSupport.parkNanos(STOP_TIMEOUT.toNanos());
      }
    }
  }

  private static boolean isCurrent(Archiver.Status status) {
    return status.following() && status.lastBaseTime() != null;
  }

  private static void printStart(
      String target, String clusterId, long index, RemoteOptions remote) {
    remote.printLine(
        remote.isJson()
            ? JsonOutput.formatJson(Map.of("cluster_id", clusterId, "index", index))
            : TextTable.escapeText(
                "%s has cluster %s through index %d; following"
                    .formatted(target, clusterId, index)));
  }

  /** Only {@link Runtime#halt} replaces the exit code that the JVM derives from a signal. */
  private static void stopProcess(Archiver archiver) {
    CompletableFuture<Integer> exitCode = new CompletableFuture<>();
    Thread.ofPlatform()
        .start(
            () -> {
              try {
                archiver.close();
                exitCode.complete(0);
              } catch (IOException e) {
                System.err.println("sunlog: " + e.getMessage());
                exitCode.complete(1);
              }
            });
    // A kill is safe at any time.
    Runtime.getRuntime()
        .halt(exitCode.completeOnTimeout(0, STOP_TIMEOUT.toSeconds(), TimeUnit.SECONDS).join());
  }

  private static <T> @Nullable T parseOption(
      String name, @Nullable String text, Function<String, T> parser, RemoteOptions remote) {
    try {
      return text == null ? null : parser.apply(text);
    } catch (IllegalArgumentException malformed) {
      throw remote.createUsageError(name + ": " + malformed.getMessage());
    }
  }
}
