package io.sunlog.simulator.scenario;

import static io.sunlog.core.state.context.ProtocolEvent.SNAPSHOT_INSTALLED;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.model.support.Limits;
import io.sunlog.simulator.cluster.ClientSession;
import io.sunlog.simulator.cluster.InventoryRequests;
import org.junit.jupiter.api.Test;

/** A distant gateway returns after 1 s, while the leader appends 500 records a second. */
class RepeatedSnapshotTest extends Scenario {
  /** Each snapshot is obsolete before the gateway has installed it. */
  @Test
  void writesResumeAlthoughTheLogIsCompactedWithinARoundTrip() {
    isolateGatewayUnderLoad(2048);

    assertWritesResume(FRANKFURT_1);
  }

  @Test
  void writesResumeIfTheLogOutlastsAnInstall() {
    isolateGatewayUnderLoad(32 << 10);

    assertWritesResume(FRANKFURT_1);
    assertThat(getEvents(SNAPSHOT_INSTALLED)).hasSizeLessThan(REPLICA_COUNT);
  }

  private void isolateGatewayUnderLoad(int snapshotIntervalBytes) {
    builder.setLimits(
        new Limits.Builder()
            .setSessionWindow(16)
            .setMaxSessionCount(64)
            .setMaxSessionBytes(16 << 10)
            .setMaxPendingRequests(256)
            .setMaxBatchBytes(1024)
            .setMaxBacklogBytes(8192)
            .setLogCacheBytes(1024)
            .setSnapshotIntervalBytes(snapshotIntervalBytes)
            .setSnapshotChunkBytes(4096)
            .build());
    startCluster();
    ClientSession writer = cluster.awaitSession(TOKYO_1);
    repeatAction(
        ofMillis(2),
        () ->
            cluster.submitRequest(
                TOKYO_1, writer.assignSequence(InventoryRequests.appendRecord(40))));
    network.isolateReplicas(FRANKFURT_1);
    cluster.runFor(ofSeconds(1));
    network.healAllLinks();
  }
}
