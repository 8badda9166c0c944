package io.sunlog.bench.load;

import com.sun.management.UnixOperatingSystemMXBean;
import io.sunlog.bench.load.ClientPool.Route;
import io.sunlog.bench.workload.Schedule;
import io.sunlog.bench.workload.ScheduledPhase;
import io.sunlog.bench.workload.Workload;
import io.sunlog.client.ClientOptions;
import io.sunlog.client.Transport;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * Divides a workload's clients into shards, and its regions among as few processes as the
 * descriptor limit allows.
 *
 * @param connectionCount the connections of all regions, or 0 for the client library's default
 * @param socketLimit the connections that one process may open
 */
public record ConnectionPlan(Transport transport, int connectionCount, int socketLimit) {
  private static final int MAX_SHARDS_PER_REGION = 20;
  private static final double BATCHED_RATE_PER_SHARD = 70_000;
  private static final double UNBATCHED_RATE_PER_SHARD = 10_000;

  /** A write costs its shard about 13 µs, several times as much as a read. */
  private static final double BATCHED_WRITES_PER_SHARD = 21_000;

  /** For jars, history files, event loops and the connections that carry only probes. */
  private static final int RESERVED_DESCRIPTORS = 1024;

  /** The clients of one region. Its shards are numbered from {@code firstShardNumber}. */
  record RegionClients(
      String region,
      Route route,
      int clientCount,
      int firstShardNumber,
      int shardCount,
      int connectionsPerReplica,
      boolean rotatesConnections) {
    long countSockets() {
      return (long) shardCount * route.gatewayCount() * connectionsPerReplica;
    }
  }

  /** Returns the {@code socketLimit} of this process, which its child processes inherit. */
  public static int detectSocketLimit() {
    long limit =
        ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system
                && system.getMaxFileDescriptorCount() > 0
            ? system.getMaxFileDescriptorCount()
            : Integer.MAX_VALUE;
    return Math.clamp(Math.max(limit / 2, limit - RESERVED_DESCRIPTORS), 1, Integer.MAX_VALUE);
  }

  /** Returns the regions of {@code routes} that each process loads, starting with this process. */
  List<List<RegionClients>> assignRegions(Workload workload, Map<String, Route> routes) {
    // HTTP clients also fill pools to another region when their own gateways fail or are slow.
    int failoverFactor = transport == Transport.HTTP ? 2 : 1;
    List<List<RegionClients>> processes = new ArrayList<>();
    long socketCount = 0;
    for (RegionClients region : divideClients(workload, routes)) {
      if (region.countSockets() > socketLimit) {
        throw new IllegalArgumentException(
            ("the clients in %s need %d connections, but a process may open %d; lower"
                    + " --connections or raise the descriptor limit (ulimit -n)")
                .formatted(region.region(), region.countSockets(), socketLimit));
      }
      long reservedCount = failoverFactor * region.countSockets();
      if (processes.isEmpty() || socketCount + reservedCount > socketLimit) {
        processes.add(new ArrayList<>());
        socketCount = 0;
      }
      processes.getLast().add(region);
      socketCount += reservedCount;
    }
    return processes;
  }

  /** Splits {@code total} as evenly as possible, with at least 1 in each part. */
  static int getPartSize(int total, int partCount, int partIndex) {
    return Math.max(1, (total + partCount - 1 - partIndex) / partCount);
  }

  private List<RegionClients> divideClients(Workload workload, Map<String, Route> routes) {
    Schedule schedule = Schedule.create(workload);
    List<String> regions = workload.getRegions();
    List<RegionClients> divided = new ArrayList<>();
    // Regions without a route are counted too, so that all machines' shard numbers are distinct.
    int shardNumber = 0;
    for (int regionIndex = 0; regionIndex < regions.size(); regionIndex++) {
      String region = regions.get(regionIndex);
      int clientCount = getPartSize(workload.clientCount(), regions.size(), regionIndex);
      int shardCount = Math.min(clientCount, getShardCount(schedule, region));
      Route route = routes.get(region);
      if (route != null) {
        int perReplica = getConnectionsPerReplica(route, shardCount, regions.size());
        divided.add(
            new RegionClients(
                region,
                route,
                clientCount,
                shardNumber,
                shardCount,
                perReplica,
                connectionCount > 0));
      }
      shardNumber += shardCount;
    }
    return divided;
  }

  private int getConnectionsPerReplica(Route route, int shardCount, int regionCount) {
    int poolCount = shardCount * route.gatewayCount();
    if (connectionCount > 0) {
      return Math.ceilDiv(connectionCount, regionCount * poolCount);
    }
    ClientOptions defaults = new ClientOptions(route.addresses()).setTransport(transport);
    return Math.clamp(socketLimit / poolCount, 1, defaults.getConnectionsPerReplica());
  }

  /** Returns how many event loops a region's busiest phase needs, leaving each idle time. */
  private int getShardCount(Schedule schedule, String region) {
    // Requests that are spread over many connections form no batches.
    boolean batched = transport == Transport.STREAM && connectionCount == 0;
    double shardCount = 0;
    for (ScheduledPhase phase : schedule.phases()) {
      double rate = phase.getRegionRate(region, phase.endNanos());
      double writeRate = rate * (1 - phase.phase().readFraction());
      shardCount =
          Math.max(
              shardCount,
              batched
                  ? Math.max(rate / BATCHED_RATE_PER_SHARD, writeRate / BATCHED_WRITES_PER_SHARD)
                  : rate / UNBATCHED_RATE_PER_SHARD);
    }
    return Math.clamp((long) Math.ceil(shardCount), 1, MAX_SHARDS_PER_REGION);
  }
}
