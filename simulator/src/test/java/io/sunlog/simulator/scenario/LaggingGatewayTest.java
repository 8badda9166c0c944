package io.sunlog.simulator.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.simulator.cluster.InventoryRequests;
import org.junit.jupiter.api.Test;

class LaggingGatewayTest extends Scenario {
  @Test
  void answersDoNotQueueBehindTheEntriesThatTheGatewayHasMissed() {
    builder.setSegmentBytes(1 << 20);
    startCluster();
    getReplica(TOKYO_2).killProcess();
    for (int count = 0; count < 200; count++) {
      awaitOk(submitWrite(TOKYO_1, InventoryRequests.appendRecord(60_000)));
    }
    cluster.runFor(ofSeconds(1));
    network.limitBandwidth(2_000_000);
    getReplica(TOKYO_2).startProcess();
    cluster.runFor(ofMillis(300));

    startLoad(TOKYO_2);
    cluster.runFor(ofSeconds(3));
    assertThat(cluster.getStatus(TOKYO_2).ready()).isFalse();
    awaitStatus("all to be ready", status -> status.ready());
    cluster.runFor(ofSeconds(1));
    assertLoadSucceeded(ofMillis(600));
  }
}
