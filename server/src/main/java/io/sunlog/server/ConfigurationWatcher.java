package io.sunlog.server;

import io.sunlog.core.quorum.Membership;
import io.sunlog.core.request.Request;
import io.sunlog.core.tuning.TuningPolicy;
import io.sunlog.node.SunlogNode;
import io.sunlog.node.tls.ReplicaTls;
import io.sunlog.server.security.TokenStore;
import io.sunlog.yaml.YamlValue;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Applies changes of the certificates, the tokens and the peers' addresses to a running replica. It
 * polls, because a notification misses a replaced symbolic link and a network file system.
 */
@SuppressWarnings("FutureReturnValueIgnored") // The tasks run until close, and do not throw.
final class ConfigurationWatcher implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(ConfigurationWatcher.class);
  private static final long POLL_INTERVAL_MILLIS = 500;
  private static final long REFRESH_TIMEOUT_MILLIS = 500;
  private static final Duration EXPIRY_WARNING_PERIOD = Duration.ofDays(30);

  interface Reloader {
    /** Returns whether anything changed. */
    boolean reloadFiles() throws IOException;
  }

  private final ScheduledExecutorService executor =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("sunlog-configuration").daemon().factory());
  private final ServerConfiguration configuration;
  private final SunlogNode node;
  private final DirectoryRenames renames;
  private List<InetSocketAddress> peerAddresses;
  private CompletableFuture<@Nullable Void> queuedRefresh = CompletableFuture.completedFuture(null);
  private volatile Map<String, String> httpAddresses = Map.of();
  private volatile @Nullable Watch settingsWatch;

  ConfigurationWatcher(ServerConfiguration configuration, SunlogNode node) {
    this.configuration = configuration;
    this.node = node;
    renames = new DirectoryRenames(configuration.node().dataDirectory());
    peerAddresses = configuration.node().peerAddresses();
    Path file = configuration.file();
    if (file != null) {
      watchFiles("the peers' addresses", List.of(file), () -> reloadPeerAddresses(file));
      settingsWatch =
          watchFiles(
              "the settings for the next start",
              List.of(file),
              () -> reportSettings(file, () -> {}));
    }
    TokenStore tokens = configuration.tokens();
    if (tokens != null) {
      watchFiles("the tokens", List.of(tokens.getFile()), tokens::reloadFile);
    }
    ReplicaTls tls = configuration.node().tls();
    if (tls != null) {
      watchFiles(
          "the certificates",
          List.of(tls.getFiles().caFile(), tls.getFiles().certificateFile()),
          tls::reloadFiles);
      executor.scheduleAtFixedRate(() -> checkExpiry(tls), 0, 1, TimeUnit.DAYS);
    }
  }

  /** Returns the {@code http} address of each replica id that has one. Any thread may call it. */
  Map<String, String> getHttpAddresses() {
    return httpAddresses;
  }

  /**
   * Reports the file's settings without waiting for a poll. The result also completes if the file
   * is invalid, which the poll logs, or after {@link #REFRESH_TIMEOUT_MILLIS}.
   */
  synchronized CompletableFuture<?> refreshSettings() {
    Path file = configuration.file();
    if (file != null && queuedRefresh.isDone() && !executor.isShutdown()) {
      queuedRefresh = new CompletableFuture<>();
      executor.execute(() -> runRefresh(file));
    }
    return queuedRefresh
        .copy()
        .completeOnTimeout(null, REFRESH_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
  }

  /** A later caller gets a refresh of its own, since this one may have read the file before. */
  private void runRefresh(Path file) {
    CompletableFuture<@Nullable Void> refresh;
    synchronized (this) {
      refresh = queuedRefresh;
      queuedRefresh = CompletableFuture.completedFuture(null);
    }
    try {
      var _ = reportSettings(file, () -> refresh.complete(null));
    } catch (IOException | RuntimeException failure) {
      LOGGER.debug("Cannot read the settings of {}", file, failure);
      refresh.complete(null);
    }
  }

  @Override
  public void close() {
    synchronized (this) {
      executor.shutdown();
    }
    renames.stopSaving();
  }

  private Watch watchFiles(String description, List<Path> files, Reloader reloader) {
    Watch watch = new Watch(description, files, reloader);
    executor.scheduleWithFixedDelay(watch, 0, POLL_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    return watch;
  }

  private boolean reloadPeerAddresses(Path file) throws IOException {
    List<InetSocketAddress> addresses = configuration.readPeerAddresses(file);
    httpAddresses = ServerConfiguration.readHttpAddresses(file);
    boolean changed = !addresses.equals(peerAddresses);
    peerAddresses = addresses;
    for (int replica = 0; replica < addresses.size(); replica++) {
      node.setPeerAddress(replica, addresses.get(replica));
    }
    return changed;
  }

  private boolean reportSettings(Path file, Runnable onRecorded) throws IOException {
    Membership membership = configuration.node().membership();
    Map<String, String> values = ServerConfiguration.readSettings(YamlValue.read(file), membership);
    TuningPolicy policy = Settings.parse(values, membership.members()).policy();
    // Read after the content, so that a concurrent edit cannot get an earlier time.
    long modifiedMillis = readModifiedMillis(file.toAbsolutePath(), renames);
    Watch watch = settingsWatch;
    if (watch != null) {
      modifiedMillis = Math.max(modifiedMillis, watch.computeLastUnchangedMillis());
    }
    node.submit(
        Request.ReportSettings.create(policy).withModifiedMillis(modifiedMillis),
        _ -> onRecorded.run());
    return !policy.equals(configuration.node().policy());
  }

  /**
   * Returns the latest status change time of {@code file} and of the symbolic links and renamed
   * directories that lead to it. The modification time would not do, as {@code mv} and {@code cp
   * -p} preserve it.
   */
  static long readModifiedMillis(Path file, DirectoryRenames renames) throws IOException {
    Path realFile = file.toRealPath();
    return Math.max(
        Math.max(readChangeMillis(realFile), renames.readRenameMillis(realFile)),
        readLinkChangeMillis(file));
  }

  private static long readLinkChangeMillis(Path file) throws IOException {
    long latestMillis = 0;
    for (Path path = file; path != null; path = path.getParent()) {
      if (Files.isSymbolicLink(path)) {
        long targetMillis = readLinkChangeMillis(path.resolveSibling(Files.readSymbolicLink(path)));
        latestMillis = Math.max(latestMillis, Math.max(readChangeMillis(path), targetMillis));
      }
    }
    return latestMillis;
  }

  private static long readChangeMillis(Path path) throws IOException {
    return ((FileTime) Files.getAttribute(path, "unix:ctime", LinkOption.NOFOLLOW_LINKS))
        .toMillis();
  }

  private static void checkExpiry(ReplicaTls tls) {
    Instant expiry = tls.getContexts().getCertificate().getNotAfter().toInstant();
    if (Instant.now().plus(EXPIRY_WARNING_PERIOD).isAfter(expiry)) {
      LOGGER.warn("The certificate {} expires at {}", tls.getFiles().certificateFile(), expiry);
    }
  }

  /** Reloads files once two polls have read the same new content, so a copy has finished. */
  static final class Watch implements Runnable {
    private final String description;
    private final List<Path> files;
    private final Reloader reloader;
    private List<ByteBuffer> polledContents = List.of();
    private List<ByteBuffer> appliedContents = List.of();
    private String reportedFailure = "";
    private @Nullable Long lastUnchangedNanos;

    Watch(String description, List<Path> files, Reloader reloader) {
      this.description = description;
      this.files = files;
      this.reloader = reloader;
    }

    /** Returns the wall time of the last poll that read the applied contents, or 0. */
    long computeLastUnchangedMillis() {
      if (lastUnchangedNanos == null) {
        return 0;
      }
      long ageMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - lastUnchangedNanos);
      return System.currentTimeMillis() - ageMillis;
    }

    @Override
    public void run() {
      long startNanos = System.nanoTime();
      try {
        List<ByteBuffer> contents = new ArrayList<>();
        for (Path file : files) {
          contents.add(ByteBuffer.wrap(Files.readAllBytes(file)));
        }
        boolean stable = contents.equals(polledContents);
        polledContents = contents;
        if (contents.equals(appliedContents)) {
          lastUnchangedNanos = startNanos;
        } else if (stable) {
          if (reloader.reloadFiles()) {
            LOGGER.info("Reloaded {}", description);
          }
          appliedContents = contents;
        }
        reportedFailure = "";
      } catch (IOException | RuntimeException failure) {
        if (!failure.toString().equals(reportedFailure)) {
          reportedFailure = failure.toString();
          LOGGER.warn("Cannot reload {}; the former stay in use: {}", description, reportedFailure);
        }
      }
    }
  }
}
