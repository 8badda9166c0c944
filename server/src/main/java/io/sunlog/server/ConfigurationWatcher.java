package io.sunlog.server;

import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.tuning.TuningPolicy;
import io.sunlog.node.SunlogNode;
import io.sunlog.node.tls.ReplicaTls;
import io.sunlog.server.security.ClientSecurity;
import io.sunlog.server.security.TokenStore;
import io.sunlog.yaml.YamlValue;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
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
  private List<InetSocketAddress> peerAddresses;
  private TuningPolicy filePolicy;
  private volatile Map<String, String> httpAddresses = Map.of();

  ConfigurationWatcher(ServerConfiguration configuration, SunlogNode node) {
    this.configuration = configuration;
    this.node = node;
    filePolicy = configuration.node().policy();
    peerAddresses = configuration.node().peerAddresses();
    Path file = configuration.file();
    if (file != null) {
      watchFiles(executor, "the peers' addresses", List.of(file), () -> reloadPeerAddresses(file));
      watchFiles(executor, "the settings", List.of(file), () -> compareSettings(file));
    }
    watchSecurity(executor, configuration.getClientSecurity());
  }

  /** Reloads the tokens and the certificates of {@code security} until {@code executor} stops. */
  static void watchSecurity(ScheduledExecutorService executor, ClientSecurity security) {
    TokenStore tokens = security.tokens();
    if (tokens != null) {
      watchFiles(executor, "the tokens", List.of(tokens.getFile()), tokens::reloadFile);
    }
    ReplicaTls tls = security.tls();
    if (tls != null) {
      watchFiles(
          executor,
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

  @Override
  public void close() {
    executor.shutdown();
  }

  static void watchFiles(
      ScheduledExecutorService executor, String description, List<Path> files, Reloader reloader) {
    executor.scheduleWithFixedDelay(
        new Watch(description, files, reloader), 0, POLL_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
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

  /** Warns of each edited setting that differs from the log's. Nothing is reloaded. */
  private boolean compareSettings(Path file) throws IOException {
    Membership membership = configuration.node().membership();
    Map<String, String> values = ServerConfiguration.readSettings(YamlValue.read(file), membership);
    TuningPolicy edited = Settings.parse(values, membership.members()).policy();
    List<String> keys =
        edited.listDifferingKeys(node.getStatus().policy()).stream()
            .filter(edited.listDifferingKeys(filePolicy)::contains)
            .toList();
    filePolicy = edited;
    if (!keys.isEmpty()) {
      LOGGER.warn(
          "The edit of {} in {} has no effect, as the log has the cluster-wide settings; use"
              + " `sunlog controller set`",
          String.join(", ", keys),
          file);
    }
    return false;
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

    Watch(String description, List<Path> files, Reloader reloader) {
      this.description = description;
      this.files = files;
      this.reloader = reloader;
    }

    @Override
    public void run() {
      try {
        List<ByteBuffer> contents = new ArrayList<>();
        for (Path file : files) {
          contents.add(ByteBuffer.wrap(Files.readAllBytes(file)));
        }
        boolean stable = contents.equals(polledContents);
        polledContents = contents;
        if (stable && !contents.equals(appliedContents)) {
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
