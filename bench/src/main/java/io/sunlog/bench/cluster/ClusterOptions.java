package io.sunlog.bench.cluster;

import io.sunlog.bench.topology.Topology;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * How to start a local cluster.
 *
 * @param directory holds the data, configuration and logs; existing data is reused
 * @param topology null selects the topology that the directory last ran, or else the default
 * @param basePort the first of the cluster's consecutive ports, or 0 to select free ones
 * @param settings the {@code settings} section of every replica's configuration
 * @param credentialIssuer secures the cluster with TLS and tokens; null leaves it as it last ran
 * @param dataInitializer writes the initial state of a new cluster; null starts it empty
 * @param gatewayCount the number of gateways in each region
 */
public record ClusterOptions(
    Path directory,
    @Nullable Topology topology,
    int basePort,
    Map<String, String> settings,
    CredentialPaths.@Nullable Issuer credentialIssuer,
    @Nullable DataInitializer dataInitializer,
    int gatewayCount) {
  public static final int MAX_GATEWAY_COUNT = 16;

  /** Fills the data directory of one replica before its first start. */
  public interface DataInitializer {
    void initializeData(Path configurationFile) throws IOException;
  }

  public ClusterOptions {
    if (gatewayCount < 0 || gatewayCount > MAX_GATEWAY_COUNT) {
      throw new IllegalArgumentException(
          "--gateways must be from 0 to " + MAX_GATEWAY_COUNT + ", but is " + gatewayCount);
    }
    directory = directory.toAbsolutePath().normalize();
    settings = Map.copyOf(settings);
  }

  public ClusterOptions(
      Path directory, @Nullable Topology topology, int basePort, Map<String, String> settings) {
    this(directory, topology, basePort, settings, null, null, 0);
  }

  public ClusterOptions withCredentialIssuer(CredentialPaths.Issuer issuer) {
    return new ClusterOptions(
        directory, topology, basePort, settings, issuer, dataInitializer, gatewayCount);
  }

  public ClusterOptions withDataInitializer(DataInitializer initializer) {
    return new ClusterOptions(
        directory, topology, basePort, settings, credentialIssuer, initializer, gatewayCount);
  }

  public ClusterOptions withGatewayCount(int count) {
    return new ClusterOptions(
        directory, topology, basePort, settings, credentialIssuer, dataInitializer, count);
  }
}
