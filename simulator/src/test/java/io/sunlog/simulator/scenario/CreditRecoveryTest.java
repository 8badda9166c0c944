package io.sunlog.simulator.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.simulator.cluster.InventoryRequests;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CreditRecoveryTest extends LivenessScenario {
  @ParameterizedTest(name = "fsyncs of {0} ms")
  @ValueSource(ints = {250, 600})
  void gatewayAdmitsItsEarlierLoadAfterAnOverloadOnSlowDisks(int syncMillis) {
    useShortLinks();
    startCluster();
    setSyncTime(syncMillis);
    repeatAction(
        ofMillis(20),
        () -> {
          for (int count = 0; count < 80; count++) {
            loadCalls.add(submitWrite(TOKYO_1, InventoryRequests.appendRecord(1)));
          }
        });
    cluster.runFor(ofSeconds(2));
    network.limitBandwidth(30_000);
    pollUntil("a refusal", () -> loadCalls.getLast().isDone());

    network.limitBandwidth(Integer.MAX_VALUE);
    cluster.runFor(ofSeconds(10));
    loadCalls.clear();
    cluster.runFor(ofSeconds(3));

    assertThat(loadCalls.stream().filter(call -> call.isDone() && !call.isOk()).count())
        .as("writes that did not succeed, of %d", loadCalls.size())
        .isZero();
  }

  private void setSyncTime(int syncMillis) {
    applyToReplicas(
        replica -> replica.slowDisk(ofMillis(syncMillis), ofMillis(syncMillis)), getAllReplicas());
  }
}
