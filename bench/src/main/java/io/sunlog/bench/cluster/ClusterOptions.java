package io.sunlog.bench.cluster;

import io.sunlog.bench.topology.Topology;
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
 */
public record ClusterOptions(
    Path directory,
    @Nullable Topology topology,
    int basePort,
    Map<String, String> settings,
    CredentialPaths.@Nullable Issuer credentialIssuer) {
  public ClusterOptions {
    directory = directory.toAbsolutePath().normalize();
    settings = Map.copyOf(settings);
  }

  public ClusterOptions(
      Path directory, @Nullable Topology topology, int basePort, Map<String, String> settings) {
    this(directory, topology, basePort, settings, null);
  }

  public ClusterOptions withCredentialIssuer(CredentialPaths.Issuer issuer) {
    return new ClusterOptions(directory, topology, basePort, settings, issuer);
  }
}
