package io.sunlog.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.model.request.Request;
import io.sunlog.inventory.InventoryFactory;
import io.sunlog.node.SunlogNode;
import io.sunlog.server.monitoring.HealthChecks;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HealthChecksTest {
  @Test
  void blockedOrStoppedReplicaIsNotReady(@TempDir Path directory) throws Exception {
    SunlogNode node =
        SunlogNode.start(
            TestConfigurations.createCluster(directory, 1).getFirst().node(),
            new InventoryFactory());
    CompletableFuture<Void> release = new CompletableFuture<>();
    try (node) {
      try {
        MonitoredCluster.waitUntil(() -> assertThat(HealthChecks.checkReadiness(node)).isNull());
        // A callback runs on the protocol thread, so the last status stays, and says ready.
        node.submit(new Request.IssueClientId(), _ -> release.join());
        MonitoredCluster.waitUntil(() -> assertThat(HealthChecks.checkReadiness(node)).isNotNull());
        assertThat(HealthChecks.checkReadiness(node).reason()).isEqualTo("stalled");
        assertThat(node.getStatus().ready()).isTrue();
        assertThat(HealthChecks.checkLiveness(node)).isNull();
      } finally {
        release.complete(null);
      }
      MonitoredCluster.waitUntil(() -> assertThat(HealthChecks.checkReadiness(node)).isNull());
    }
    assertThat(HealthChecks.checkReadiness(node).reason()).isEqualTo("stopped");
    assertThat(HealthChecks.checkLiveness(node).reason()).isEqualTo("stopped");
  }
}
