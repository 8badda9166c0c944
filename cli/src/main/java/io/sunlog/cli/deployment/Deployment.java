package io.sunlog.cli.deployment;

import io.sunlog.bench.cluster.GatewayId;
import io.sunlog.bench.topology.Topology;
import io.sunlog.core.model.quorum.Membership;
import io.sunlog.node.NodeConfiguration;
import io.sunlog.server.Addresses;
import io.sunlog.server.ServerConfiguration;
import io.sunlog.server.security.Role;
import io.sunlog.server.security.TokenGrant;
import io.sunlog.yaml.YamlValue;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.bouncycastle.util.IPAddress;

/**
 * The content of a deployment file.
 *
 * @param replicas in the topology's order
 * @param gateways each leaves the first of its three ports unused
 * @param clientNames further host names under which clients reach any replica
 */
record Deployment(
    String clusterId,
    List<Replica> replicas,
    List<Replica> gateways,
    String dataDirectory,
    List<String> clientNames,
    List<TokenGrant> tokens,
    Duration certificateLifetime,
    Map<String, String> settings) {
  static final int GRPC_PORT_OFFSET = 1;
  static final int HTTP_PORT_OFFSET = 2;

  private static final String DEFAULT_DATA_DIRECTORY = "/var/lib/sunlog";
  private static final String HOST_NAME = "[A-Za-z0-9-]{1,63}(\\.[A-Za-z0-9-]{1,63}){0,15}";
  private static final int MAX_CERTIFICATE_DAYS = 1825;

  /** A replica that listens for peers on {@code port}, and for gRPC and HTTP on the next two. */
  record Replica(String id, String region, String host, int port) {
    String formatAddress(String addressHost, int portOffset) {
      return Addresses.formatAddress(
          InetSocketAddress.createUnresolved(addressHost, port + portOffset));
    }
  }

  /** Reads {@code file}, which must give an address to each replica of {@code topology}. */
  static Deployment readFile(Path file, Topology topology) throws IOException {
    YamlValue root =
        YamlValue.read(file)
            .allowKeys(
                "cluster_id",
                "addresses",
                "gateways",
                "data_directory",
                "client_names",
                "tokens",
                "certificate_days",
                "settings");
    List<Replica> replicas = parseReplicas(root.getValue("addresses"), topology);
    Membership membership =
        new Membership(
            replicas.stream()
                .map(each -> new Membership.Member(each.id(), each.region()))
                .toList());
    List<Replica> gateways =
        root.findValue("gateways")
            .map(value -> parseGateways(value, topology, replicas))
            .orElse(List.of());
    List<TokenGrant> tokens =
        new ArrayList<>(
            root.findValue("tokens")
                .map(Deployment::parseTokens)
                .orElse(CredentialsDirectory.DEFAULT_TOKENS));
    if (!gateways.isEmpty() && GatewayFile.findTokenName(tokens).isEmpty()) {
      tokens.add(new TokenGrant(GatewayFile.TOKEN_NAME, Role.WRITE, TokenGrant.UNLIMITED_RATE));
    }
    return new Deployment(
        root.getValue("cluster_id").asString(NodeConfiguration.MAX_CLUSTER_ID_LENGTH),
        replicas,
        gateways,
        root.findValue("data_directory")
            .map(value -> value.asString(ServerConfiguration.MAX_PATH_LENGTH))
            .orElse(DEFAULT_DATA_DIRECTORY),
        root.findValue("client_names").map(YamlValue::asList).orElse(List.of()).stream()
            .map(name -> requireHost(name.asString(), name))
            .toList(),
        tokens,
        Duration.ofDays(
            root.findValue("certificate_days")
                .map(days -> days.asInt(1, MAX_CERTIFICATE_DAYS))
                .orElse(CredentialsDirectory.DEFAULT_CERTIFICATE_DAYS)),
        ServerConfiguration.readSettings(root, membership));
  }

  private static List<Replica> parseReplicas(YamlValue addresses, Topology topology) {
    addresses.allowKeys(topology.getReplicaIds().toArray(String[]::new));
    List<Replica> replicas = new ArrayList<>();
    for (Topology.Replica member : topology.replicas()) {
      replicas.add(
          parseServer(member.id(), member.region(), addresses.getValue(member.id()), replicas));
    }
    return replicas;
  }

  private static List<Replica> parseGateways(
      YamlValue addresses, Topology topology, List<Replica> replicas) {
    List<Replica> servers = new ArrayList<>(replicas);
    addresses
        .asMap()
        .forEach(
            (id, value) -> {
              GatewayId parsed =
                  GatewayId.parseId(id, topology)
                      .orElseThrow(
                          () ->
                              value.createError(
                                  "a gateway's id must be REGION-gateway-N, with one of the regions"
                                      + " "
                                      + topology.getRegions()));
              servers.add(parseServer(id, parsed.region(), value, servers));
            });
    return servers.subList(replicas.size(), servers.size());
  }

  private static Replica parseServer(
      String id, String region, YamlValue value, List<Replica> others) {
    InetSocketAddress address = Addresses.parseAddress(value);
    String host = requireHost(address.getHostString(), value);
    if (address.getPort() + HTTP_PORT_OFFSET > Addresses.MAX_PORT) {
      throw value.createTypeError("a port that leaves the next two for gRPC and HTTP");
    }
    for (Replica other : others) {
      if (other.host().equalsIgnoreCase(host)
          && Math.abs(other.port() - address.getPort()) <= HTTP_PORT_OFFSET) {
        throw value.createError("its three ports overlap those of " + other.id());
      }
    }
    return new Replica(id, region, host, address.getPort());
  }

  private static String requireHost(String host, YamlValue position) {
    boolean valid =
        IPAddress.isValid(host)
            ? !InetAddress.ofLiteral(host).isAnyLocalAddress()
            : host.matches(HOST_NAME) && !host.matches("[0-9.]+");
    if (!valid) {
      throw position.createTypeError("a host name or an IP address that other machines can reach");
    }
    return host;
  }

  private static List<TokenGrant> parseTokens(YamlValue tokens) {
    List<TokenGrant> grants = new ArrayList<>();
    tokens
        .asMap()
        .forEach(
            (name, value) ->
                grants.add(
                    TokenGrant.parseGrant(
                        name, value.allowKeys(TokenGrant.ROLE_KEY, TokenGrant.RATE_KEY))));
    if (grants.isEmpty()) {
      throw tokens.createError("expected at least one token");
    }
    return grants;
  }
}
