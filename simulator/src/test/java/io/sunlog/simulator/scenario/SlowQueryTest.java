package io.sunlog.simulator.scenario;

import static io.sunlog.core.state.context.ProtocolEvent.ELECTION_WON;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.simulator.cluster.Call;
import io.sunlog.simulator.cluster.ClientSession;
import io.sunlog.simulator.cluster.InventoryRequests;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Bursts of queries that take milliseconds each. */
class SlowQueryTest extends Scenario {
  @ParameterizedTest
  @ValueSource(ints = {TOKYO_1, LONDON_1})
  void writesPassABurstOfQueries(int gateway) {
    builder.setCommandNanos(_ -> 1000).setQueryNanos(ofMillis(5).toNanos());
    startCluster();
    ClientSession writer = cluster.awaitSession(gateway);
    List<Call> calls = new ArrayList<>();
    for (int count = 0; count < 8000; count++) {
      calls.add(cluster.submitRequest(gateway, InventoryRequests.getSeat(EVENT_ID, SEAT)));
    }
    cluster.runFor(ofMillis(500));

    Call write =
        cluster.submitRequest(gateway, writer.assignSequence(InventoryRequests.appendRecord(1)));
    cluster.runFor(ofSeconds(2));
    assertThat(write.isOk()).isTrue();

    cluster.runFor(ofSeconds(5));
    assertThat(calls).allMatch(Call::isDone);
    assertThat(calls).filteredOn(Call::isOk).hasSizeGreaterThan(100);
    assertThat(getEvents(ELECTION_WON)).isEmpty();
    healAndCheckHistory();
  }
}
