package io.sunlog.server;

import io.sunlog.core.host.Limits;
import io.sunlog.core.quorum.Membership;
import io.sunlog.node.NodeConfiguration;
import io.sunlog.yaml.YamlValue;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The configuration of one server: its replica, and where it accepts clients. */
public record ServerConfiguration(
    NodeConfiguration node, InetSocketAddress grpcAddress, InetSocketAddress httpAddress) {
  public static final int MAX_PATH_LENGTH = 4096;

  /**
   * Reads a YAML or JSON file. A relative path in it is relative to the file.
   *
   * @throws IllegalArgumentException naming the file, line, key and value that are invalid
   */
  public static ServerConfiguration load(Path file) throws IOException {
    YamlValue root =
        YamlValue.read(file)
            .allowKeys(
                "cluster_id", "replica_id", "data_directory", "listen", "replicas", "settings");
    Membership membership = parseMembership(root.getValue("replicas"));
    int self = membership.findReplica(root.getValue("replica_id").asString());
    if (self == Membership.NO_REPLICA) {
      throw root.getValue("replica_id").createTypeError("the id of one of replicas");
    }
    Settings settings = Settings.parse(readSettings(root, membership), membership.members());
    YamlValue listen = root.getValue("listen").allowKeys("peer", "grpc", "http");
    NodeConfiguration node =
        new NodeConfiguration(
            root.getValue("cluster_id").asString(NodeConfiguration.MAX_CLUSTER_ID_LENGTH),
            membership,
            self,
            resolvePath(file, root.getValue("data_directory")),
            Addresses.resolveAddress(listen.getValue("peer")),
            root.getValue("replicas").asList().stream()
                .map(replica -> Addresses.parseAddress(replica.getValue("peer")))
                .toList(),
            settings.policy(),
            settings.feedRetentionBytes(),
            settings.feedRetentionAge(),
            Limits.DEFAULT);
    return new ServerConfiguration(
        node,
        Addresses.resolveAddress(listen.getValue("grpc")),
        Addresses.resolveAddress(listen.getValue("http")));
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
      replica.allowKeys("id", "region", "peer");
      members.add(
          new Membership.Member(
              replica.getValue("id").asString(NodeConfiguration.MAX_REPLICA_ID_LENGTH),
              replica.getValue("region").asString(NodeConfiguration.MAX_REPLICA_ID_LENGTH)));
    }
    return replicas.attributeErrors(() -> new Membership(members));
  }

  private static Path resolvePath(Path file, YamlValue value) {
    String path = value.asString(MAX_PATH_LENGTH);
    return value.attributeErrors(() -> file.toAbsolutePath().resolveSibling(path));
  }
}
