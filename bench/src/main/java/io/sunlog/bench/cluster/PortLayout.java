package io.sunlog.bench.cluster;

import io.sunlog.bench.relay.RelayConfiguration;
import io.sunlog.bench.relay.RelayConfiguration.Route;
import io.sunlog.bench.topology.Topology;
import io.sunlog.bench.topology.Topology.Replica;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/**
 * A cluster's consecutive ports: peer, gRPC and HTTP for each replica, then the relay's control
 * port, then the relay's routes, then gRPC and HTTP for each gateway.
 */
final class PortLayout {
  static final String HOST = "127.0.0.1";
  private static final int PORTS_PER_REPLICA = 3;
  private static final int PORTS_PER_GATEWAY = 2;
  private static final int MIN_SELECTED_PORT = 10_000;
  private static final int MAX_SELECTED_PORT = 32_767;
  private static final int MAX_PORT = 65_535;
  private static final int SELECTION_ATTEMPTS = 50;

  /** Not a valid prefix of a replica id, so no link fault affects a client's route. */
  private static final String CLIENT_PREFIX = "client:";

  private final Topology topology;
  private final int basePort;
  private final String httpPrefix;
  private final List<Route> routes = new ArrayList<>();

  PortLayout(Topology topology, int basePort) {
    this(topology, basePort, /* secured= */ false);
  }

  PortLayout(Topology topology, int basePort, boolean secured) {
    this.httpPrefix = secured ? "https://" : "http://";
    this.topology = topology;
    this.basePort = basePort;
    for (Replica target : topology.replicas()) {
      int peerPort = getPeerPort(target.id());
      for (Replica source : topology.replicas()) {
        if (!source.equals(target)) {
          addRoute(source.id(), source.region(), target, peerPort);
        }
      }
      for (String region : topology.getRegions()) {
        if (!region.equals(target.region())) {
          addRoute(CLIENT_PREFIX + region, region, target, peerPort + 1);
          addRoute(CLIENT_PREFIX + region, region, target, peerPort + 2);
        }
      }
    }
  }

  private void addRoute(String source, String sourceRegion, Replica target, int targetPort) {
    double rttMs = topology.getRttMs(sourceRegion, target.region());
    routes.add(new Route(basePort + getPortCount(), targetPort, source, target.id(), rttMs));
  }

  /** Returns {@code basePort}, after checking that all the cluster's ports from there are free. */
  static int requireFreePorts(Topology topology, int gatewayCount, int basePort)
      throws IOException {
    int portCount = countPorts(topology, gatewayCount);
    int maxBasePort = MAX_PORT - portCount + 1;
    if (basePort < 1 || basePort > maxBasePort) {
      throw new IllegalArgumentException(
          "the base port must be from 1 to %d, as the cluster needs %d ports, but is %d"
              .formatted(maxBasePort, portCount, basePort));
    }
    for (int port = basePort; port < basePort + portCount; port++) {
      try (ServerSocket socket = new ServerSocket()) {
        socket.setReuseAddress(true);
        socket.bind(new InetSocketAddress(InetAddress.ofLiteral(HOST), port));
      } catch (IOException failure) {
        throw new IOException(
            "port %d is not available (%s); the cluster needs ports %d to %d"
                .formatted(port, failure.getMessage(), basePort, basePort + portCount - 1),
            failure);
      }
    }
    return basePort;
  }

  /**
   * Returns the start of a free range: {@code preferredPort} if that is not 0 and is free. Others
   * lie below the ephemeral range, where no outgoing connection takes a stopped replica's port.
   */
  static int selectBasePort(Topology topology, int gatewayCount, int preferredPort)
      throws IOException {
    int portCount = countPorts(topology, gatewayCount);
    int limit =
        ProcessIdentity.readProcFile(Path.of("/proc/sys/net/ipv4/ip_local_port_range"))
            .map(range -> Integer.parseInt(range.strip().split("\\s+", -1)[0]))
            .filter(firstEphemeralPort -> firstEphemeralPort > MIN_SELECTED_PORT + 2 * portCount)
            .orElse(MAX_SELECTED_PORT);
    for (int attempt = 0; ; attempt++) {
      int candidate =
          attempt == 0 && preferredPort != 0
              ? preferredPort
              : ThreadLocalRandom.current().nextInt(MIN_SELECTED_PORT, limit - portCount);
      try {
        return requireFreePorts(topology, gatewayCount, candidate);
      } catch (IOException failure) {
        if (attempt == SELECTION_ATTEMPTS) {
          throw new IOException("found no " + portCount + " consecutive free ports", failure);
        }
      }
    }
  }

  private static int countPorts(Topology topology, int gatewayCount) {
    return new PortLayout(topology, 0).getPortCount()
        + PORTS_PER_GATEWAY * gatewayCount * topology.getRegions().size();
  }

  /** Returns the number of ports before those of the gateways. */
  int getPortCount() {
    return PORTS_PER_REPLICA * topology.replicas().size() + 1 + routes.size();
  }

  int getControlPort() {
    return basePort + PORTS_PER_REPLICA * topology.replicas().size();
  }

  int getPeerPort(String replicaId) {
    return basePort + PORTS_PER_REPLICA * topology.getReplicaIds().indexOf(replicaId);
  }

  /** Returns the address at which {@code sourceId} reaches {@code targetId}'s peer port. */
  String getPeerAddress(String sourceId, String targetId) {
    return getAddress(sourceId, getPeerPort(targetId));
  }

  /** Returns the addresses of a replica or a gateway. */
  Endpoint getDirectEndpoint(String id) {
    GatewayId gateway = GatewayId.parseId(id, topology).orElse(null);
    if (gateway == null) {
      return getEndpoint(topology.getRegion(id), id);
    }
    List<String> regions = topology.getRegions();
    int index = (gateway.number() - 1) * regions.size() + regions.indexOf(gateway.region());
    int port = basePort + getPortCount() + PORTS_PER_GATEWAY * index;
    return new Endpoint(
        id, gateway.region(), HOST + ":" + port, httpPrefix + HOST + ":" + (port + 1));
  }

  /** Returns all replicas as a client in {@code clientRegion} reaches them, nearest first. */
  List<Endpoint> getEndpoints(String clientRegion) {
    return topology.replicas().stream()
        .sorted(
            Comparator.comparing((Replica replica) -> !replica.region().equals(clientRegion))
                .thenComparingDouble(replica -> topology.getRttMs(clientRegion, replica.region())))
        .map(replica -> getEndpoint(clientRegion, replica.id()))
        .toList();
  }

  private Endpoint getEndpoint(String clientRegion, String replicaId) {
    int peerPort = getPeerPort(replicaId);
    return new Endpoint(
        replicaId,
        topology.getRegion(replicaId),
        getAddress(CLIENT_PREFIX + clientRegion, peerPort + 1),
        httpPrefix + getAddress(CLIENT_PREFIX + clientRegion, peerPort + 2));
  }

  /** Returns the relay's address for this source and port, or the direct one if it has no route. */
  private String getAddress(String source, int targetPort) {
    int port =
        routes.stream()
            .filter(route -> route.targetPort() == targetPort && route.source().equals(source))
            .map(Route::listenPort)
            .findFirst()
            .orElse(targetPort);
    return HOST + ":" + port;
  }

  RelayConfiguration createRelayConfiguration() {
    return new RelayConfiguration(
        RelayConfiguration.VERSION, getControlPort(), topology.jitterPercent(), routes);
  }
}
