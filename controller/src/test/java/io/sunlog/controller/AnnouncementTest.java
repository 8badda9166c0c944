package io.sunlog.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.controller.Simulation.Result;
import io.sunlog.core.tuning.Controller;
import io.sunlog.core.tuning.TuningPolicy;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Announced sales. All durations are simulated. */
final class AnnouncementTest {
  private static final List<Phase> SALES = Phase.loadWorkload("announced-sales");
  private static final Phase TOKYO_SALE = SALES.get(1);

  private final Simulation simulation = new Simulation(Network.loadTopology("paired"), 5, 1);

  @Test
  void leadsFromEachSaleWhenItOpensAndLeavesThePreviousOneLate() {
    SimulatedScopes scopes = simulation.addScopes(50);
    for (int index = 1; index < SALES.size(); index++) {
      assertThat(simulation.announceSale(SALES.get(index).name(), 20 * index)).isTrue();
    }
    simulation.runPhase(SALES.getFirst());
    for (Phase sale : SALES.subList(1, SALES.size())) {
      assertThat(simulation.getLeaderRegion()).isEqualTo(sale.name());
      scopes.openSales(sale.name());
      assertThat(simulation.runPhase(sale.withDuration(19.4)).changes()).isEmpty();
      assertThat(scopes.hasEverGrantedSale(sale.name())).isFalse();
      simulation.runPhase(sale.withDuration(0.6));
    }
    assertThat(simulation.explainPlan().announcedSales()).isEmpty();
  }

  @Test
  void measuredDemandOverridesAWrongAnnouncement() {
    simulation.runPhase(TOKYO_SALE.withDuration(10));
    simulation.announceSale("virginia", 1);
    Result result = simulation.runPhase(TOKYO_SALE.withDuration(30));
    assertThat(result.countMoves()).isEqualTo(2);
    assertThat(result.getSettleSeconds()).isLessThan(8);
    assertThat(simulation.getLeaderRegion()).isEqualTo("tokyo");
  }

  @Test
  void lowersTheQuorumBeforeTheSale() {
    simulation.announceSale("tokyo", 40);
    simulation.runPhase(Phase.loadWorkload("browse-then-buy").getFirst().withDuration(37));
    assertThat(simulation.getReplicationQuorum()).isEqualTo(7);
    simulation.runPhase(Phase.loadWorkload("browse-then-buy").getFirst().withDuration(3));
    assertThat(simulation.getReplicationQuorum()).isEqualTo(3);
    assertThat(simulation.getLeaderRegion()).isEqualTo("tokyo");
  }

  @ParameterizedTest
  @EnumSource(names = {"CONTROLLER_ENABLED", "PINNED_LEADERS"})
  void yieldsToPauseAndToPin(TuningPolicy.Setting setting) {
    int value =
        setting == TuningPolicy.Setting.PINNED_LEADERS
            ? simulation.membership.findReplicas("london")
            : 0;
    simulation.policy = TuningPolicy.AUTOMATIC_WITH_LEASES.withValue(setting, value);
    simulation.announceSale("tokyo", 1);
    assertThat(simulation.runPhase(TOKYO_SALE.withDuration(10)).changes()).isEmpty();
  }

  @Test
  void replacesDuplicateAndRefusesPastTheLimit() {
    for (int sale = 0; sale < Controller.MAX_ANNOUNCEMENT_COUNT; sale++) {
      assertThat(simulation.announceSale("tokyo", 100 + 10 * sale)).isTrue();
    }
    assertThat(simulation.announceSale("tokyo", 101)).isTrue();
    assertThat(simulation.announceSale("seoul", 101)).isFalse();
    assertThat(simulation.explainPlan().announcedSales())
        .hasSize(Controller.MAX_ANNOUNCEMENT_COUNT);
    assertThat(simulation.explainPlan().toText()).contains("tokyo in 101 s");
  }
}
