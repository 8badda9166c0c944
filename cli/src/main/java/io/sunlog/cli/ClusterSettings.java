package io.sunlog.cli;

import io.sunlog.bench.topology.Topology;
import io.sunlog.core.quorum.Membership;
import io.sunlog.server.Settings;
import java.util.Map;

/** Checks {@code --set} options with the replica's own parser, before any process starts. */
final class ClusterSettings {
  private ClusterSettings() {}

  static void validateSettings(Map<String, String> settings, Topology topology) {
    Settings.parse(
        settings,
        topology.replicas().stream()
            .map(replica -> new Membership.Member(replica.id(), replica.region()))
            .toList());
  }
}
