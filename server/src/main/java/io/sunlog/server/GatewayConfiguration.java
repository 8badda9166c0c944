package io.sunlog.server;

import io.sunlog.client.ClientOptions;
import io.sunlog.client.security.Credentials;
import io.sunlog.node.NodeConfiguration;
import io.sunlog.node.tls.ReplicaTls;
import io.sunlog.server.security.ClientSecurity;
import io.sunlog.server.security.CorsOrigins;
import io.sunlog.yaml.YamlValue;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The configuration of one gateway.
 *
 * @param replicas the replicas' gRPC addresses
 * @param credentials the gateway's own, for the replicas; null without {@code security}
 * @param file the source of this configuration, from which {@code replicas} is reloaded
 */
public record GatewayConfiguration(
    String clusterId,
    String gatewayId,
    InetSocketAddress grpcAddress,
    InetSocketAddress httpAddress,
    ClientSecurity security,
    List<String> replicas,
    @Nullable Credentials credentials,
    @Nullable Path file) {
  private static final int MAX_ID_LENGTH = 128;
  private static final String TOKEN_KEY = "token_file";

  /** Creates a configuration without a file. */
  public GatewayConfiguration(
      String clusterId,
      String gatewayId,
      InetSocketAddress grpcAddress,
      InetSocketAddress httpAddress,
      ClientSecurity security,
      List<String> replicas,
      @Nullable Credentials credentials) {
    this(clusterId, gatewayId, grpcAddress, httpAddress, security, replicas, credentials, null);
  }

  /**
   * Reads a YAML or JSON file, and the credentials that it names.
   *
   * @param insecure whether the gateway may listen beyond loopback without a security section
   * @throws IllegalArgumentException naming the file, line, key and value that are invalid
   */
  public static GatewayConfiguration load(Path file, boolean insecure) throws IOException {
    YamlValue root =
        YamlValue.read(file)
            .allowKeys(
                "cluster_id",
                "gateway_id",
                "listen",
                "security",
                TOKEN_KEY,
                "replicas",
                CorsOrigins.KEY);
    String clusterId =
        root.getValue("cluster_id").asString(NodeConfiguration.MAX_CLUSTER_ID_LENGTH);
    String gatewayId = root.getValue("gateway_id").asString(MAX_ID_LENGTH);
    YamlValue listen = root.getValue("listen").allowKeys("grpc", "http");
    List<String> replicas = readReplicas(root);
    YamlValue securityValue = root.findValue("security").orElse(null);
    YamlValue tokenValue = root.findValue(TOKEN_KEY).orElse(null);
    if (securityValue == null && tokenValue != null) {
      throw tokenValue.createError(
          "needs a security section; without one, every caller would have this token's role");
    }
    if (securityValue == null && !insecure) {
      listen.asMap().values().forEach(ServerConfiguration::requireLoopback);
    }
    ClientSecurity security =
        securityValue == null
            ? ClientSecurity.NONE
            : ServerConfiguration.loadSecurity(file, securityValue, clusterId, gatewayId);
    CorsOrigins origins =
        root.findValue(CorsOrigins.KEY)
            .map(value -> value.attributeErrors(() -> CorsOrigins.parseOrigins(value.asString())))
            .orElse(CorsOrigins.NONE);
    ReplicaTls tls = security.tls();
    return new GatewayConfiguration(
        clusterId,
        gatewayId,
        Addresses.resolveAddress(listen.getValue("grpc")),
        Addresses.resolveAddress(listen.getValue("http")),
        new ClientSecurity(tls, security.tokens(), origins),
        replicas,
        tls == null
            ? null
            : Credentials.readFiles(
                tls.getFiles().caFile(),
                ServerConfiguration.resolveReadableFile(file, root.getValue(TOKEN_KEY))),
        file);
  }

  static List<String> readReplicas(YamlValue root) {
    List<String> replicas =
        root.getValue("replicas").asList().stream()
            .map(address -> Addresses.formatAddress(Addresses.parseAddress(address)))
            .toList();
    if (replicas.isEmpty()) {
      throw root.getValue("replicas").createError("expected at least one gRPC address");
    }
    return replicas;
  }

  ClientOptions createClientOptions() {
    return new ClientOptions(replicas).setClusterId(clusterId).setCredentials(credentials);
  }
}
