package io.sunlog.bench.cluster;

import io.sunlog.client.security.Credentials;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The layout of the certificates and tokens of a deployment, or of a secured local cluster. */
public record CredentialPaths(Path root) {
  public static final String CA_FILE = "ca.crt";
  public static final String CERTIFICATE_FILE = "replica.crt";
  public static final String KEY_FILE = "replica.key";
  public static final String TOKENS_FILE = "tokens.yaml";

  /** Writes the files of a local cluster, with a token named {@code admin}. */
  public interface Issuer {
    void issueCredentials(
        CredentialPaths paths, String clusterId, List<String> replicaIds, List<String> gatewayIds)
        throws IOException;
  }

  public static CredentialPaths locateInCluster(Path clusterDirectory) {
    return new CredentialPaths(clusterDirectory.resolve("credentials"));
  }

  /** Returns the {@code security} section for the files in {@code replicaDirectory}. */
  public static Map<String, String> createSecuritySection(Path replicaDirectory) {
    Map<String, String> section = new LinkedHashMap<>();
    section.put("ca_file", replicaDirectory.resolve(CA_FILE).toString());
    section.put("certificate_file", replicaDirectory.resolve(CERTIFICATE_FILE).toString());
    section.put("key_file", replicaDirectory.resolve(KEY_FILE).toString());
    section.put("tokens_file", replicaDirectory.resolve(TOKENS_FILE).toString());
    return section;
  }

  public boolean hasCredentials() {
    return Files.exists(root);
  }

  public Path getReplicaDirectory(String replicaId) {
    return root.resolve("replicas").resolve(replicaId);
  }

  public Path getGatewayDirectory(String gatewayId) {
    return root.resolve("gateways").resolve(gatewayId);
  }

  public Path getClientDirectory() {
    return root.resolve("client");
  }

  public Path getClientCaFile() {
    return getClientDirectory().resolve(CA_FILE);
  }

  /** A browser trusts an imported authority for every site that its certificate permits. */
  public Path getBrowserCaFile() {
    return getClientDirectory().resolve("browser-ca.crt");
  }

  public Path getTokenFile(String name) {
    return getClientDirectory().resolve(name + ".token");
  }

  public Path getAdminTokenFile() {
    return getTokenFile("admin");
  }

  /** Returns null if the cluster is not secured. */
  public @Nullable Credentials readAdminCredentials() throws IOException {
    return hasCredentials() ? Credentials.readFiles(getClientCaFile(), getAdminTokenFile()) : null;
  }
}
