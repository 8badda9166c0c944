package io.sunlog.simulator.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofNanos;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.model.request.Outcome;
import io.sunlog.core.model.request.Request.ReadBarrier;
import io.sunlog.simulator.cluster.SimulatedReplica;
import org.junit.jupiter.api.Test;

class BacklogTest extends Scenario {
  private static final Outcome NO_LEADER = new Outcome.Unknown(Outcome.Reason.NO_LEADER);

  @Test
  void gatewayAdmitsClientsRetriesAsSoonAsPartitionHeals() {
    startCluster();
    startReadLoad(1);
    cluster.runFor(ofSeconds(3));
    network.isolateReplicas(FRANKFURT_1, FRANKFURT_2);
    // This load stands for the clients' retries.
    startReadLoad(9);
    cluster.runFor(ofSeconds(7));
    assertThat(loadCalls)
        .anyMatch(
            call ->
                call.isDone() && call.getOutcome().equals(NO_LEADER) && call.getLatency().isZero());

    network.healAllLinks();

    assertLoadSucceedsOnceReady();
  }

  @Test
  void gatewayAdmitsItsLoadAsSoonAsRestartedClusterHasLeader() {
    builder.setSegmentBytes(1 << 20);
    startCluster();
    applyToReplicas(SimulatedReplica::restartProcess, getAllReplicas());
    startRecordLoad(FRANKFURT_1, ofNanos(200_000), 1);

    assertLoadSucceedsOnceReady();
  }

  private void assertLoadSucceedsOnceReady() {
    pollUntil("frankfurt-1 to be ready", () -> cluster.getStatus(FRANKFURT_1).ready());
    cluster.runFor(ofMillis(110));
    loadCalls.clear();
    cluster.runFor(ofSeconds(3));
    assertLoadSucceeded(ofMillis(500));
  }

  private void startReadLoad(int readsPerMillisecond) {
    repeatAction(
        ofMillis(1),
        () -> {
          for (int count = 0; count < readsPerMillisecond; count++) {
            loadCalls.add(cluster.submitRequest(FRANKFURT_1, new ReadBarrier()));
          }
        });
  }
}
