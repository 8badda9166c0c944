package io.sunlog.server;

import io.sunlog.core.model.log.LogId;
import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.model.support.Limits;
import io.sunlog.node.NodeConfiguration;
import io.sunlog.node.tls.ReplicaTls;
import io.sunlog.node.tls.TlsFiles;
import io.sunlog.server.security.ClientSecurity;
import io.sunlog.server.security.CorsOrigins;
import io.sunlog.server.security.TokenStore;
import io.sunlog.yaml.YamlValue;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The configuration of one server: its replica, and where it accepts clients.
 *
 * @param tokens null exactly if {@code node} has no TLS
 * @param file the file whose changes of the peers' addresses the server follows, or null
 */
public record ServerConfiguration(
    NodeConfiguration node,
    InetSocketAddress grpcAddress,
    InetSocketAddress httpAddress,
    @Nullable TokenStore tokens,
    @Nullable Path file,
    CorsOrigins corsOrigins) {
  private static final long MAX_HEAP_BYTES = Runtime.getRuntime().maxMemory();

  public static final int MAX_PATH_LENGTH = 4096;

  /** Configures a server without tokens. */
  public ServerConfiguration(
      NodeConfiguration node, InetSocketAddress grpcAddress, InetSocketAddress httpAddress) {
    this(node, grpcAddress, httpAddress, null, null, CorsOrigins.NONE);
  }

  /** Like {@link #load(Path, boolean)}, without {@code insecure}. */
  public static ServerConfiguration load(Path file) throws IOException {
    return load(file, /* insecure= */ false);
  }

  /**
   * Reads a YAML or JSON file, and the credentials that it names. A relative path in it is relative
   * to the file.
   *
   * @param insecure whether the replica may listen beyond loopback without a security section
   * @throws IllegalArgumentException naming the file, line, key and value that are invalid
   */
  public static ServerConfiguration load(Path file, boolean insecure) throws IOException {
    YamlValue root =
        YamlValue.read(file)
            .allowKeys(
                "cluster_id",
                "log_id",
                "replica_id",
                "data_directory",
                "replicas_per_volume",
                "listen",
                "security",
                "replicas",
                "settings");
    String clusterId =
        root.getValue("cluster_id").asString(NodeConfiguration.MAX_CLUSTER_ID_LENGTH);
    Membership membership = parseMembership(root.getValue("replicas"));
    int self = membership.findReplica(root.getValue("replica_id").asString());
    if (self == Membership.NO_REPLICA) {
      throw root.getValue("replica_id").createTypeError("the id of one of replicas");
    }
    Settings settings = Settings.parse(readSettings(root, membership), membership.members());
    YamlValue listen = root.getValue("listen").allowKeys("peer", "grpc", "http");
    YamlValue securityValue = root.findValue("security").orElse(null);
    if (securityValue == null && !insecure) {
      listen.asMap().values().forEach(ServerConfiguration::requireLoopback);
    }
    ClientSecurity security =
        securityValue == null
            ? ClientSecurity.NONE
            : loadSecurity(file, securityValue, clusterId, membership.getId(self));
    int replicasPerVolume =
        root.findValue("replicas_per_volume")
            .map(value -> value.asInt(1, Membership.MAX_REPLICA_COUNT))
            .orElse(1);
    NodeConfiguration node =
        new NodeConfiguration(
            clusterId,
            membership,
            self,
            resolvePath(file, root.getValue("data_directory")),
            Addresses.resolveAddress(listen.getValue("peer")),
            parsePeerAddresses(root.getValue("replicas")),
            settings.policy(),
            settings.feedRetention().divideVolume(replicasPerVolume),
            Limits.DEFAULT.withHeapBytes(MAX_HEAP_BYTES),
            settings.strictRestart(),
            security.tls(),
            parseLogId(root, clusterId));
    return new ServerConfiguration(
        node,
        Addresses.resolveAddress(listen.getValue("grpc")),
        Addresses.resolveAddress(listen.getValue("http")),
        security.tokens(),
        file,
        settings.corsOrigins());
  }

  public ClientSecurity getClientSecurity() {
    return new ClientSecurity(node.tls(), tokens, corsOrigins);
  }

  /**
   * Returns the peers' addresses in {@code changedFile}, with which this replica must be able to
   * restart.
   */
  List<InetSocketAddress> readPeerAddresses(Path changedFile) throws IOException {
    YamlValue root = YamlValue.read(changedFile);
    Membership membership = node.membership();
    requireUnchanged(root.getValue("cluster_id"), node.clusterId());
    LogId logId = parseLogId(root, node.clusterId());
    if (!logId.equals(node.logId())) {
      throw root.createError("log_id cannot change from " + node.logId() + " to " + logId);
    }
    requireUnchanged(root.getValue("replica_id"), membership.getId(node.self()));
    YamlValue replicas = root.getValue("replicas");
    if (!parseMembership(replicas).equals(membership)) {
      throw replicas.createError("the ids, regions and order of the replicas cannot change");
    }
    boolean insecure =
        node.tls() == null
            && !Stream.of(node.listenAddress(), grpcAddress, httpAddress)
                .allMatch(address -> address.getAddress().isLoopbackAddress());
    return load(changedFile, insecure).node().peerAddresses();
  }

  private static LogId parseLogId(YamlValue root, String clusterId) {
    return root.findValue("log_id")
        .map(value -> value.attributeErrors(() -> LogId.parseId(value.asString())))
        .orElseGet(() -> LogId.deriveFrom(clusterId));
  }

  private static void requireUnchanged(YamlValue value, String expected) {
    if (!value.asString().equals(expected)) {
      throw value.createTypeError(expected + ", as at the start of this replica");
    }
  }

  /** Returns the optional {@code http} address of each replica id in {@code file}. */
  static Map<String, String> readHttpAddresses(Path file) throws IOException {
    Map<String, String> addresses = new LinkedHashMap<>();
    for (YamlValue replica : YamlValue.read(file).getValue("replicas").asList()) {
      replica
          .findValue("http")
          .map(Addresses::parseAddress)
          .map(Addresses::formatAddress)
          .ifPresent(address -> addresses.put(replica.getValue("id").asString(), address));
    }
    return addresses;
  }

  /** Returns the validated values below the optional key {@code settings} of {@code root}. */
  public static Map<String, String> readSettings(YamlValue root, Membership membership) {
    Map<String, String> values = new LinkedHashMap<>();
    YamlValue settings = root.findValue("settings").orElse(null);
    if (settings != null && !settings.isNull()) {
      settings
          .asMap()
          .forEach(
              (key, value) -> {
                values.put(key, value.asString());
                var _ = value.attributeErrors(() -> Settings.parse(values, membership.members()));
              });
    }
    return values;
  }

  private static Membership parseMembership(YamlValue replicas) {
    List<Membership.Member> members = new ArrayList<>();
    for (YamlValue replica : replicas.asList()) {
      replica.allowKeys("id", "region", "peer", "http");
      replica.findValue("http").ifPresent(Addresses::parseAddress);
      members.add(
          new Membership.Member(
              replica.getValue("id").asString(NodeConfiguration.MAX_REPLICA_ID_LENGTH),
              replica.getValue("region").asString(NodeConfiguration.MAX_REPLICA_ID_LENGTH)));
    }
    return replicas.attributeErrors(() -> new Membership(members));
  }

  private static List<InetSocketAddress> parsePeerAddresses(YamlValue replicas) {
    return replicas.asList().stream()
        .map(replica -> Addresses.parseAddress(replica.getValue("peer")))
        .toList();
  }

  static void requireLoopback(YamlValue address) {
    if (!Addresses.resolveAddress(address).getAddress().isLoopbackAddress()) {
      throw address.createError(
          address.asString()
              + " is not a loopback address, and the file has no security section; create one with"
              + " 'sunlog init', or pass --insecure to serve without TLS and tokens");
    }
  }

  static ClientSecurity loadSecurity(
      Path file, YamlValue security, String clusterId, String replicaId) throws IOException {
    security.allowKeys("ca_file", "certificate_file", "key_file", "tokens_file");
    TlsFiles files =
        new TlsFiles(
            resolveReadableFile(file, security.getValue("ca_file")),
            resolveReadableFile(file, security.getValue("certificate_file")),
            resolveReadableFile(file, security.getValue("key_file")));
    return new ClientSecurity(
        new ReplicaTls(files, clusterId, replicaId),
        new TokenStore(resolveReadableFile(file, security.getValue("tokens_file"))),
        CorsOrigins.NONE);
  }

  static Path resolveReadableFile(Path file, YamlValue value) {
    Path path = resolvePath(file, value);
    if (!Files.isRegularFile(path) || !Files.isReadable(path)) {
      throw value.createError(path + " is not a file that this user can read");
    }
    return path;
  }

  private static Path resolvePath(Path file, YamlValue value) {
    String path = value.asString(MAX_PATH_LENGTH);
    return value.attributeErrors(() -> file.toAbsolutePath().resolveSibling(path));
  }
}
