package io.sunlog.cli.deployment;

import io.netty.util.NetUtil;
import io.sunlog.bench.cluster.CredentialPaths;
import io.sunlog.core.model.log.LogId;
import java.net.InetAddress;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.yaml.snakeyaml.Yaml;

/** The configuration file of one replica of a deployment. */
final class ReplicaFile {
  static final String NAME = "sunlog.yaml";

  static final String HEADER =
      "# Written by sunlog init. To change it, edit the deployment file and run init again.\n";

  private ReplicaFile() {}

  static String formatConfiguration(
      Deployment deployment, Deployment.Replica self, @Nullable LogId logId) {
    String listenHost = selectListenHost(self.host());
    Map<String, String> listen = new LinkedHashMap<>();
    listen.put("peer", self.formatAddress(listenHost, 0));
    listen.put("grpc", self.formatAddress(listenHost, Deployment.GRPC_PORT_OFFSET));
    listen.put("http", self.formatAddress(listenHost, Deployment.HTTP_PORT_OFFSET));
    Map<String, Object> root = new LinkedHashMap<>();
    root.put("cluster_id", deployment.clusterId());
    if (logId != null) {
      root.put("log_id", logId.toString());
    }
    root.put("replica_id", self.id());
    root.put("data_directory", Path.of(deployment.dataDirectory(), self.id()).toString());
    root.put("listen", listen);
    root.put("security", CredentialPaths.createSecuritySection(Path.of("")));
    root.put("replicas", deployment.replicas().stream().map(ReplicaFile::describeReplica).toList());
    root.put("settings", deployment.settings());
    return HEADER + new Yaml().dumpAsMap(root);
  }

  private static Map<String, String> describeReplica(Deployment.Replica replica) {
    Map<String, String> entry = new LinkedHashMap<>();
    entry.put("id", replica.id());
    entry.put("region", replica.region());
    entry.put("peer", replica.formatAddress(replica.host(), 0));
    entry.put("http", replica.formatAddress(replica.host(), Deployment.HTTP_PORT_OFFSET));
    return entry;
  }

  /** Selects all interfaces, because behind NAT the address that peers use is on none of them. */
  static String selectListenHost(String host) {
    InetAddress literal = NetUtil.createInetAddressFromIpAddressString(host);
    if (literal == null ? host.equalsIgnoreCase("localhost") : literal.isLoopbackAddress()) {
      return host;
    }
    return host.contains(":") ? "::" : "0.0.0.0";
  }
}
