package io.sunlog.cli;

import io.sunlog.bench.cluster.ClusterFile;
import io.sunlog.bench.topology.Topology;
import io.sunlog.cli.operations.PolicyChange;
import io.sunlog.cli.remote.CredentialOptions;
import io.sunlog.client.ClientOptions;
import io.sunlog.client.SunlogClient;
import io.sunlog.client.SunlogException;
import io.sunlog.core.model.quorum.Membership;
import io.sunlog.server.Settings;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeoutException;

/** Checks {@code --set} options, and applies them to a cluster that already has a log. */
final class ClusterSettings {
  private static final Duration TIMEOUT = Duration.ofSeconds(15);

  private ClusterSettings() {}

  /** Uses the replica's own parser, before any process starts. */
  static void validateSettings(Map<String, String> settings, Topology topology) {
    Settings.parse(
        settings,
        topology.replicas().stream()
            .map(replica -> new Membership.Member(replica.id(), replica.region()))
            .toList());
  }

  /**
   * Sets the cluster-wide ones of {@code settings}, and resets those that only the last start had.
   */
  static void changeSettings(
      Path directory, Map<String, String> lastSettings, Map<String, String> settings)
      throws IOException, InterruptedException, TimeoutException {
    Map<String, String> changes = new LinkedHashMap<>();
    for (String key : PolicyChange.KEYS) {
      if (settings.containsKey(key) || lastSettings.containsKey(key)) {
        changes.put(key, settings.getOrDefault(key, PolicyChange.getDefaultValue(key)));
      }
    }
    if (changes.isEmpty()) {
      return;
    }
    List<String> addresses =
        ClusterFile.read(directory).replicas().stream().map(ClusterFile.Replica::grpc).toList();
    ClientOptions options =
        new ClientOptions(addresses)
            .setTimeout(TIMEOUT)
            .setCredentials(new CredentialOptions().readLocalCredentials(directory));
    try (SunlogClient client = SunlogClient.connect(options)) {
      PolicyChange.parseSettings(changes).executeChange(client, TIMEOUT).getValueOrThrow();
    } catch (SunlogException failure) {
      throw new IOException(
          "the cluster is running, but its settings were not changed to %s: %s"
              .formatted(changes, failure.getMessage()),
          failure);
    }
  }
}
