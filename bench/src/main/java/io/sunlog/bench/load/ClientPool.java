package io.sunlog.bench.load;

import io.sunlog.bench.statistics.PhaseStatistics;
import io.sunlog.bench.workload.Schedule;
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
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The clients of a run, spread evenly over the workload's regions. */
public final class ClientPool implements Closeable {
  private static final Duration READY_TIMEOUT = Duration.ofSeconds(30);
  private static final int MAX_SHARDS_PER_REGION = 16;
  private static final int MAX_IN_FLIGHT_PER_SHARD = 500_000;

  /**
   * How one region's clients reach the cluster.
   *
   * @param addresses all replicas
   * @param gatewayCount how many of them the clients use while all are healthy
   */
  public record Route(List<String> addresses, int gatewayCount) {}

  private final List<ClientShard> shards = new ArrayList<>();
  private final Transport transport;
  private final Path historyDirectory;
  private final @Nullable Credentials credentials;
  private final long historyOffsetNanos;

  /** Also counts the shards of regions that other processes load, so that names are distinct. */
  private int nextShardNumber;

  /** The history has {@link System#nanoTime} values plus {@code historyOffsetNanos}. */
  public ClientPool(
      Transport transport,
      Path historyDirectory,
      @Nullable Credentials credentials,
      long historyOffsetNanos) {
    this.credentials = credentials;
    this.historyOffsetNanos = historyOffsetNanos;
    this.transport = transport;
    this.historyDirectory = historyDirectory;
  }

  /**
   * Connects the workload's clients in the regions of {@code routes}, and takes all their ids.
   *
   * @param connectionCount the connections over which the load is spread, or 0 for the client
   *     library's default
   */
  public void connectClients(Workload workload, Map<String, Route> routes, int connectionCount)
      throws IOException, InterruptedException {
    Schedule schedule = Schedule.create(workload);
    List<String> regions = workload.getRegions();
    for (int regionIndex = 0; regionIndex < regions.size(); regionIndex++) {
      String region = regions.get(regionIndex);
      int clientCount = getPartSize(workload.clientCount(), regions.size(), regionIndex);
      int shardCount =
          Math.min(clientCount, getShardCount(schedule.getPeakRate(region), connectionCount));
      Route route = routes.get(region);
      if (route == null) {
        nextShardNumber += shardCount;
        continue;
      }
      for (int shardIndex = 0; shardIndex < shardCount; shardIndex++) {
        ClientOptions options =
            new ClientOptions(route.addresses())
                .setTransport(transport)
                .setCredentials(credentials)
                .setTimeout(Duration.ofNanos(PhaseStatistics.TIMEOUT_NANOS))
                .setMaxInFlightRequests(MAX_IN_FLIGHT_PER_SHARD);
        if (connectionCount > 0) {
          options.setConnectionsPerReplica(
              Math.ceilDiv(connectionCount, regions.size() * shardCount * route.gatewayCount()));
        }
        addShard(
            region, 1.0 / shardCount, getPartSize(clientCount, shardCount, shardIndex), options);
      }
    }
    acquireClientIds();
  }

  List<ClientShard> getShards() {
    return shards;
  }

  /** Closes the connections and completes the history files. */
  @Override
  public void close() throws IOException {
    shards.forEach(shard -> shard.client().close());
    for (ClientShard shard : shards) {
      shard.history().close();
    }
  }

  /** Returns how many event loops a region's peak rate needs, leaving each ample idle time. */
  private int getShardCount(double peakRate, int connectionCount) {
    // Requests that are spread over many connections form no batches.
    double ratePerShard = transport == Transport.STREAM && connectionCount == 0 ? 50_000 : 10_000;
    return Math.clamp((long) Math.ceil(peakRate / ratePerShard), 1, MAX_SHARDS_PER_REGION);
  }

  /** Splits {@code total} as evenly as possible, with at least 1 in each part. */
  private static int getPartSize(int total, int partCount, int partIndex) {
    return Math.max(1, (total + partCount - 1 - partIndex) / partCount);
  }

  private void addShard(String region, double fraction, int sessionCount, ClientOptions options)
      throws IOException {
    String name = "shard-" + nextShardNumber;
    String buyerPrefix = "buyer-" + nextShardNumber + "-";
    nextShardNumber++;
    var history = HistoryWriter.createPart(historyDirectory, name);
    SunlogClient client = SunlogClient.connect(options);
    shards.add(
        new ClientShard(
            region,
            fraction,
            client,
            Stream.generate(client::createSession).limit(sessionCount).toList(),
            IntStream.range(0, sessionCount).mapToObj(index -> buyerPrefix + index).toList(),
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
