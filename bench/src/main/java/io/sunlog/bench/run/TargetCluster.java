package io.sunlog.bench.run;

import io.sunlog.api.v1.ReplicaStatus;
import io.sunlog.bench.cluster.Endpoint;
import io.sunlog.bench.cluster.LocalCluster;
import io.sunlog.bench.load.ClientPool.Route;
import io.sunlog.bench.monitor.StatusMonitor;
import io.sunlog.client.Transport;
import io.sunlog.client.security.Credentials;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The cluster that a run loads.
 *
 * @param local null for a cluster that is known only by its endpoints
 * @param fresh whether the cluster was started for this run, with no data
 * @param routes how the clients of each region reach it, in the cluster's order of regions
 * @param monitorAddresses the replicas' addresses for status and feed, which bypass the relay
 * @param credentials null for a cluster without TLS and tokens
 */
public record TargetCluster(
    @Nullable LocalCluster local,
    boolean fresh,
    SequencedMap<String, Route> routes,
    List<String> monitorAddresses,
    Transport monitorTransport,
    @Nullable Credentials credentials) {
  private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(15);

  public static TargetCluster createLocal(LocalCluster cluster, boolean fresh, Transport transport)
      throws IOException {
    SequencedMap<String, Route> routes = new LinkedHashMap<>();
    for (String region : cluster.getTopology().getRegions()) {
      List<Endpoint> gateways =
          cluster.getGatewayEndpoints().stream()
              .filter(each -> each.region().equals(region))
              .toList();
      List<String> addresses =
          (gateways.isEmpty() ? cluster.getEndpoints(region) : gateways)
              .stream().map(transport == Transport.HTTP ? Endpoint::http : Endpoint::grpc).toList();
      routes.put(
          region,
          new Route(
              addresses,
              gateways.isEmpty()
                  ? cluster.getTopology().getReplicaIds(region).size()
                  : gateways.size()));
    }
    List<String> direct = cluster.getDirectEndpoints().stream().map(Endpoint::grpc).toList();
    return new TargetCluster(
        cluster, fresh, routes, direct, Transport.STREAM, cluster.readCredentials());
  }

  /**
   * Returns the HTTP addresses of the gateways, or else the replicas. A remote cluster has them
   * only with that transport.
   */
  List<String> getHttpAddresses() throws IOException {
    if (local == null) {
      return monitorAddresses;
    }
    List<Endpoint> gateways = local.getGatewayEndpoints();
    return (gateways.isEmpty() ? local.getDirectEndpoints() : gateways)
        .stream().map(Endpoint::http).toList();
  }

  /** Returns this cluster as a load process in {@code region} sees it: with all replicas. */
  TargetCluster selectRegion(String region) {
    Route own = Objects.requireNonNull(routes.get(region), region);
    SequencedMap<String, Route> selected = new LinkedHashMap<>();
    List<String> addresses =
        Stream.concat(own.addresses().stream(), monitorAddresses.stream()).distinct().toList();
    selected.put(region, new Route(addresses, own.gatewayCount()));
    return new TargetCluster(
        local, fresh, selected, monitorAddresses, monitorTransport, credentials);
  }

  /**
   * Asks each endpoint for its region. A region's clients use only that region's endpoints, because
   * from one load process the nearest replica would be the same for all regions.
   */
  public static TargetCluster discoverRemote(
      List<String> endpoints, Transport transport, @Nullable Credentials credentials)
      throws IOException, InterruptedException {
    List<String> addresses =
        endpoints.stream()
            .map(io.sunlog.client.Endpoint::parseAddress)
            .distinct()
            .map(Object::toString)
            .toList();
    Transport monitorTransport = transport == Transport.HTTP ? transport : Transport.STREAM;
    Map<String, List<String>> addressesByRegion = new LinkedHashMap<>();
    try (StatusMonitor monitor = StatusMonitor.start(addresses, monitorTransport, credentials)) {
      List<ReplicaStatus> statuses = monitor.awaitAllStatuses(STATUS_TIMEOUT);
      for (int index = 0; index < addresses.size(); index++) {
        addressesByRegion
            .computeIfAbsent(statuses.get(index).getRegion(), _ -> new ArrayList<>())
            .add(addresses.get(index));
      }
    }
    SequencedMap<String, Route> routes = new LinkedHashMap<>();
    addressesByRegion.forEach((region, list) -> routes.put(region, new Route(list, list.size())));
    return new TargetCluster(null, false, routes, addresses, monitorTransport, credentials);
  }
}
