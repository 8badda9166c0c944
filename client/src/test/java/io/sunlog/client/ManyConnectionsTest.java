package io.sunlog.client;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ManyConnectionsTest {
  @Test
  void idleConnectionsSendFewerProbesThanRequests() {
    SimulatedClient client = new SimulatedClient(options -> options.setConnectionsPerReplica(2000));
    client.runLoad(1000, 10);
    assertThat(client.leader.openConnectionCount).isGreaterThan(1000);
    client.resetCounts();

    client.runLoad(10_000, 1);

    assertThat(client.leader.probeCount + client.neighbor.probeCount).isLessThan(1000);
  }
}
