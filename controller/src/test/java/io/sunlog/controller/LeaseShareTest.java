package io.sunlog.controller;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.sunlog.core.tuning.LeaseMode;
import io.sunlog.core.tuning.TuningPolicy;
import io.sunlog.core.tuning.TuningPolicy.Setting;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The cost model's use of the share of reads that have a clock token. */
final class LeaseShareTest {
  private static final Network PAIRED = Network.loadTopology("paired");
  private static final Phase PHASE =
      Phase.createSteady(15, 4000, Map.of("tokyo", 0.5, "frankfurt", 0.5));

  @Test
  void predictsReadsWithoutTokensLikeReadsWithoutLeases() {
    Simulation withoutTokens = runSimulation(LeaseMode.WITH_CLOCK_TOKEN, 0);
    Simulation withoutLeases = runSimulation(LeaseMode.NEVER, 1);

    assertThat(getPrediction(withoutTokens, "tokyo").readStrategy()).isEqualTo("leader");
    for (String region : PHASE.shares().keySet()) {
      assertThat(getPrediction(withoutTokens, region).readMs())
          .isCloseTo(getPrediction(withoutLeases, region).readMs(), withinPercentage(3));
    }
  }

  @Test
  void followsTheShareOfReadsWithTokens() {
    Simulation simulation = runSimulation(LeaseMode.WITH_CLOCK_TOKEN, 0);
    double clockFreeMs = getPrediction(simulation, "tokyo").readMs();
    simulation.tokenShare = 0.75;
    simulation.runPhase(PHASE);

    assertThat(getPrediction(simulation, "tokyo").readStrategy()).isEqualTo("lease");
    assertThat(getPrediction(simulation, "tokyo").readMs())
        .isCloseTo(clockFreeMs / 4, withinPercentage(10));
  }

  @Test
  void needsNoTokensIfLeasesAreAlwaysUsed() {
    assertThat(getPrediction(runSimulation(LeaseMode.ALWAYS, 0), "tokyo").readMs()).isLessThan(3);
  }

  private static Simulation runSimulation(LeaseMode mode, double tokenShare) {
    var simulation = new Simulation(PAIRED, 0, 1);
    simulation.addScopes(50);
    simulation.tokenShare = tokenShare;
    simulation.policy =
        TuningPolicy.AUTOMATIC_WITH_LEASES
            .withValue(Setting.PINNED_LEADERS, 1)
            .withValue(Setting.PINNED_REPLICATION_QUORUM, 3)
            .withValue(Setting.LEASES_ENABLED, mode.getCode());
    simulation.runPhase(PHASE);
    return simulation;
  }

  private static Explanation.RegionLatency getPrediction(Simulation simulation, String region) {
    return simulation.explainPlan().present().regions().stream()
        .filter(prediction -> prediction.region().equals(region))
        .findFirst()
        .orElseThrow();
  }
}
