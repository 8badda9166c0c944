package io.sunlog.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.model.support.ReplicaSets;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Overload without refusals: the clients shed requests themselves. All durations are simulated. */
final class QueueingOverloadTest {
  private static final Phase TOKYO_SALE = Phase.loadWorkload("follow-the-sun").get(1);

  private final Simulation simulation = new Simulation(Network.loadTopology("paired"), 0, 1);
  private final int tokyo = simulation.membership.findReplicas("tokyo");

  @Test
  void keepsTheLeaderWhileItsRegionQueues() {
    runSale(10);
    simulation.queueingMs = 1500;
    simulation.setReportedDelay(tokyo, 300);
    assertThat(runSale(60).changes()).isEmpty();
    assertThat(simulation.explainPlan().waitingFor()).contains("overload");
  }

  @Test
  void keepsTheLeaderWhileAllRoundTripsIncrease() {
    runSale(10);
    simulation.setReportedDelay(ReplicaSets.ofAll(9), 20);
    simulation.setReportedDelay(ReplicaSets.of(0), 300);
    assertThat(runSale(30).changes()).isEmpty();
  }

  @Test
  void leavesSlowLeaderWithoutOverload() {
    runSale(10);
    simulation.setReportedDelay(ReplicaSets.of(0), 300);
    runSale(2);
    assertThat(simulation.getLeaderId()).isEqualTo("tokyo-2");
  }

  @Test
  void returnsSoonAfterHandoffThatTheOverloadCaused() {
    runSale(10);
    simulation.queueingMs = 700;
    runSale(10);
    simulation.handOff(simulation.membership.findReplica("frankfurt-1"));
    simulation.silentReplicas = tokyo;
    assertThat(runSale(3).changes()).isEmpty();
    simulation.silentReplicas = 0;
    simulation.queueingMs = 0;
    runSale(4);
    assertThat(simulation.getLeaderRegion()).isEqualTo("tokyo");
  }

  @Test
  void cancelsFailureWhenItsSilencePrecedesTheOverload() {
    runSale(10);
    simulation.silentReplicas = ReplicaSets.of(1);
    runSale(0.8);
    assertThat(simulation.explainPlan().avoidedReplicas()).containsExactly("tokyo-2");
    simulation.queueingMs = 700;
    runSale(2);
    assertThat(simulation.explainPlan().avoidedReplicas()).isEmpty();
  }

  @Test
  void countsOneOutageOfRegionAlthoughItsFailoverCausesOverload() {
    for (String replica : List.of("tokyo-2", "tokyo-1")) {
      runSale(10);
      simulation.setRunning(replica, true);
    }
    runSale(10);
    simulation.setRunning("tokyo-1", false);
    simulation.setRunning("tokyo-2", false);
    simulation.electLeader("seoul-1");
    runSale(1);
    simulation.queueingMs = 700;
    runSale(2);
    simulation.queueingMs = 0;
    runSale(1);

    simulation.setRunning("tokyo-1", true);
    simulation.setRunning("tokyo-2", true);
    runSale(6);

    assertThat(simulation.getLeaderRegion()).isEqualTo("tokyo");
  }

  @Test
  void countsRestartDuringOverload() {
    runSale(10);
    simulation.queueingMs = 700;
    runSale(3);
    simulation.setRunning("tokyo-2", true);
    runSale(3);
    assertThat(simulation.explainPlan().avoidedReplicas()).containsExactly("tokyo-2");
  }

  @Test
  void shortBacklogDelaysNoMove() {
    simulation.electLeader("london-1");
    simulation.queueingMs = 2000;
    runSale(0.6);
    simulation.queueingMs = 0;
    runSale(1.4);
    assertThat(simulation.getLeaderRegion()).isEqualTo("tokyo");
  }

  @Test
  void reachesSaleWhoseDistanceCausesTheQueue() {
    simulation.electLeader("london-1");
    simulation.queueingMs = 700;
    runSale(2);
    assertThat(simulation.getLeaderRegion()).isEqualTo("tokyo");
  }

  private Simulation.Result runSale(double seconds) {
    return simulation.runPhase(TOKYO_SALE.withDuration(seconds));
  }
}
