package io.sunlog.bench.load;

import com.google.common.io.Closer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.sunlog.bench.load.ConnectionPlan.RegionClients;
import io.sunlog.bench.load.LoadProtocol.Assignment;
import io.sunlog.bench.statistics.PhaseStatistics;
import io.sunlog.bench.timing.TimeSlice;
import io.sunlog.bench.workload.Workload;
import io.sunlog.checker.HistoryWriter;
import io.sunlog.client.ClientOptions;
import io.sunlog.client.Session;
import io.sunlog.client.SunlogClient;
import io.sunlog.client.Transport;
import io.sunlog.client.security.Credentials;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The clients of a run, spread evenly over the workload's regions. */
public final class ClientPool implements Closeable {
  private static final Duration READY_TIMEOUT = Duration.ofSeconds(30);
  private static final int MAX_IN_FLIGHT_PER_SHARD = 500_000;

  /**
   * How one region's clients reach the cluster.
   *
   * @param addresses all replicas, starting with the region's own
   * @param gatewayCount how many of them the clients use while all are healthy
   */
  public record Route(List<String> addresses, int gatewayCount) {}

  private final List<ClientShard> shards = new ArrayList<>();
  private final List<LoadProcess> childProcesses = new ArrayList<>();
  private final List<ScheduledExecutorService> generatorThreads = new ArrayList<>();
  private final Transport transport;
  private final boolean clockTokens;
  private final Path historyDirectory;
  private final @Nullable Credentials credentials;
  private final long historyOffsetNanos;
  private @Nullable EventLoopGroup eventLoops;

  /** The history has {@link System#nanoTime} values plus {@code historyOffsetNanos}. */
  public ClientPool(
      Transport transport,
      boolean clockTokens,
      Path historyDirectory,
      @Nullable Credentials credentials,
      long historyOffsetNanos) {
    this.credentials = credentials;
    this.historyOffsetNanos = historyOffsetNanos;
    this.transport = transport;
    this.clockTokens = clockTokens;
    this.historyDirectory = historyDirectory;
  }

  /**
   * Connects the workload's clients in the regions of {@code routes}, and takes all their ids.
   * Regions that do not fit into {@code socketLimit} get child processes.
   *
   * @param connectionCount the connections over which the load is spread, or 0 for the client
   *     library's default
   * @param socketLimit the connections that one process may open
   */
  public void connectClients(
      Workload workload, Map<String, Route> routes, int connectionCount, int socketLimit)
      throws IOException, InterruptedException {
    List<List<RegionClients>> processes =
        new ConnectionPlan(transport, connectionCount, socketLimit).assignRegions(workload, routes);
    for (List<RegionClients> regions : processes.subList(1, processes.size())) {
      childProcesses.add(new LoadProcess(createAssignment(regions)));
    }
    connectRegions(processes.getFirst());
    for (LoadProcess child : childProcesses) {
      child.awaitClients();
    }
  }

  /** Connects the clients of {@code regions} in this process, and takes their ids. */
  void connectRegions(List<RegionClients> regions) throws IOException, InterruptedException {
    EventLoopGroup group =
        new MultiThreadIoEventLoopGroup(
            regions.stream().mapToInt(RegionClients::shardCount).sum(),
            new DefaultThreadFactory("sunlog-client", true),
            Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());
    eventLoops = group;
    for (RegionClients region : regions) {
      for (int shardIndex = 0; shardIndex < region.shardCount(); shardIndex++) {
        addShard(region, shardIndex, group.next());
      }
    }
    acquireClientIds();
  }

  List<LoadProcess> getChildProcesses() {
    return childProcesses;
  }

  /** Returns the shards in this process. */
  List<ClientShard> getShards() {
    return shards;
  }

  /** Closes the connections and completes the history files. */
  @Override
  public void close() throws IOException {
    generatorThreads.forEach(ScheduledExecutorService::shutdownNow);
    shards.forEach(shard -> shard.client().close());
    if (eventLoops != null) {
      var _ = eventLoops.shutdownGracefully();
    }
    try (Closer closer = Closer.create()) {
      shards.forEach(shard -> closer.register(shard.history()));
      childProcesses.forEach(closer::register);
    }
  }

  private Assignment createAssignment(List<RegionClients> regions) {
    Path caFile = credentials == null ? null : credentials.getCaFile();
    return new Assignment(
        transport,
        clockTokens,
        historyDirectory.toString(),
        historyOffsetNanos,
        caFile == null ? null : caFile.toString(),
        credentials == null ? null : credentials.getToken(),
        regions);
  }

  private void addShard(RegionClients region, int shardIndex, EventLoopGroup eventLoop)
      throws IOException {
    int shardNumber = region.firstShardNumber() + shardIndex;
    int sessionCount =
        ConnectionPlan.getPartSize(region.clientCount(), region.shardCount(), shardIndex);
    String buyerPrefix = "buyer-" + shardNumber + "-";
    ClientOptions options =
        new ClientOptions(region.route().addresses())
            .setTransport(transport)
            .setEventLoopGroup(eventLoop)
            .setClockTokensEnabled(clockTokens)
            // Separate requests or connections stand for independent callers.
            .setReadSharingEnabled(
                transport == Transport.STREAM && region.connectionsPerReplica() == 1)
            .setConnectionRotationEnabled(region.rotatesConnections())
            .setCredentials(credentials)
            .setTimeout(Duration.ofNanos(PhaseStatistics.TIMEOUT_NANOS))
            .setMaxInFlightRequests(MAX_IN_FLIGHT_PER_SHARD)
            .setConnectionsPerReplica(region.connectionsPerReplica());
    if (transport != Transport.HTTP) {
      // Thousands of failover connections would exhaust this process's or the relay's descriptors.
      region.route().addresses().stream()
          .skip(region.route().gatewayCount())
          .forEach(address -> options.setConnectionsPerReplica(address, 1));
    }
    var history = HistoryWriter.createEncodedPart(historyDirectory, "shard-" + shardNumber);
    SunlogClient client = SunlogClient.connect(options);
    // Without batches, an event loop spends milliseconds at a time in system calls.
    ScheduledExecutorService generatorExecutor = eventLoop;
    if (transport != Transport.STREAM || region.connectionsPerReplica() > 1) {
      generatorExecutor =
          Executors.newSingleThreadScheduledExecutor(
              Thread.ofPlatform().daemon().name("generator-" + shardNumber).factory());
      generatorThreads.add(generatorExecutor);
      generatorExecutor.execute(TimeSlice::shortenTimeSlice);
    }
    shards.add(
        new ClientShard(
            region.region(),
            client,
            Stream.generate(client::createSession).limit(sessionCount).toList(),
            IntStream.range(0, sessionCount).mapToObj(index -> buyerPrefix + index).toList(),
            generatorExecutor,
            history,
            historyOffsetNanos));
  }

  private void acquireClientIds() throws IOException, InterruptedException {
    SetupRequests requests = new SetupRequests("taking a client id");
    for (ClientShard shard : shards) {
      if (!shard.client().waitUntilReady(READY_TIMEOUT)) {
        throw new IOException(
            "the clients in %s found no ready replica within %d s"
                .formatted(shard.region(), READY_TIMEOUT.toSeconds()));
      }
    }
    for (ClientShard shard : shards) {
      for (Session session : shard.sessions()) {
        requests.beginRequest();
        var _ =
            session.acquireClientId().thenAccept(result -> requests.endRequest(result.response()));
      }
    }
    requests.awaitAll();
  }
}
