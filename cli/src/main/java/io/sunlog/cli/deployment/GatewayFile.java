package io.sunlog.cli.deployment;

import io.sunlog.bench.cluster.CredentialPaths;
import io.sunlog.server.security.CorsOrigins;
import io.sunlog.server.security.TokenGrant;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.yaml.snakeyaml.Yaml;

/** The configuration and the upstream token of one gateway of a deployment. */
final class GatewayFile {
  static final String TOKEN_NAME = "gateway";
  private static final String TOKEN_FILE = "gateway.token";

  private GatewayFile() {}

  /** Returns the gateways' token: the {@code gateway-N} with the highest N, or {@code gateway}. */
  static Optional<String> findTokenName(List<TokenGrant> tokens) {
    return tokens.stream()
        .map(TokenGrant::name)
        .filter(name -> name.matches(TOKEN_NAME + "(-[1-9][0-9]*)?"))
        .max(Comparator.comparingInt(String::length).thenComparing(Comparator.naturalOrder()));
  }

  static void writeFiles(CredentialPaths paths, Deployment deployment, Deployment.Replica self)
      throws IOException {
    Path directory = paths.getGatewayDirectory(self.id());
    Path tokenFile = paths.getTokenFile(findTokenName(deployment.tokens()).orElseThrow());
    if (!Files.exists(tokenFile)) {
      throw new IOException(tokenFile + " is missing, but the gateways need it; move it back");
    }
    PrivateFiles.writeFile(directory.resolve(TOKEN_FILE), Files.readString(tokenFile));
    String listenHost = ReplicaFile.selectListenHost(self.host());
    Map<String, String> listen = new LinkedHashMap<>();
    listen.put("grpc", self.formatAddress(listenHost, Deployment.GRPC_PORT_OFFSET));
    listen.put("http", self.formatAddress(listenHost, Deployment.HTTP_PORT_OFFSET));
    Map<String, Object> root = new LinkedHashMap<>();
    root.put("cluster_id", deployment.clusterId());
    root.put("gateway_id", self.id());
    root.put("listen", listen);
    root.put("security", CredentialPaths.createSecuritySection(Path.of("")));
    root.put("token_file", TOKEN_FILE);
    root.put(
        "replicas",
        deployment.replicas().stream()
            .map(replica -> replica.formatAddress(replica.host(), Deployment.GRPC_PORT_OFFSET))
            .toList());
    if (deployment.settings().containsKey(CorsOrigins.KEY)) {
      root.put(CorsOrigins.KEY, deployment.settings().get(CorsOrigins.KEY));
    }
    PrivateFiles.writeFile(
        directory.resolve(ReplicaFile.NAME), ReplicaFile.HEADER + new Yaml().dumpAsMap(root));
  }
}
