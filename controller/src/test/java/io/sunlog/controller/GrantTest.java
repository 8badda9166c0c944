package io.sunlog.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.model.log.Grant;
import io.sunlog.core.tuning.Objective;
import io.sunlog.core.tuning.TuningPolicy;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The choice of grants. All durations are simulated. */
final class GrantTest {
  private static final Network PAIRED = Network.loadTopology("paired");
  private static final List<Phase> SALES = Phase.loadWorkload("follow-the-sun");

  /** Seoul's nearest other replica is in Tokyo, so either region may hold its catalog. */
  private static final List<String> REGIONS = List.of("tokyo", "frankfurt", "london", "virginia");

  private final Simulation simulation = new Simulation(PAIRED, 5, 1);
  private final SimulatedScopes scopes = simulation.addScopes(400);

  @Test
  void grantsDistantCatalogsWithinTenSecondsAndLeavesTheSaleUngranted() {
    for (Phase sale : SALES.subList(1, 4)) {
      scopes.openSales(sale.name());
      assertThat(simulation.runPhase(sale.withDuration(10)).countMoves()).isOne();
      assertThat(simulation.getLeaderRegion()).isEqualTo(sale.name());
      assertCatalogsAreHeld(sale.name(), 0.92);
      assertThat(scopes.listSaleHolders(sale.name())).isEmpty();
      assertThat(scopes.getHeldCatalogShare(sale.name())).isZero();
      int earlierCount = scopes.getRevocationCount();
      assertThat(simulation.runPhase(sale.withDuration(60)).changes()).isEmpty();
      assertCatalogsAreHeld(sale.name(), 0.99);
      assertThat(scopes.getRevocationCount() - earlierCount).isLessThan(8);
      assertThat(scopes.listGrants()).hasSizeLessThan(Grant.MAX_OPEN_COUNT / 2);
    }
  }

  @Test
  void highRateIsServedByFewGrants() {
    simulation.runPhase(SALES.getFirst().withDuration(15).scaleRate(12.5));
    scopes.openSales("tokyo");
    simulation.runPhase(SALES.get(1).withDuration(5).scaleRate(12.5));

    assertCatalogsAreHeld("tokyo", 0.99);
    assertThat(scopes.listGrants()).hasSizeLessThan(32);
  }

  @ParameterizedTest
  @ValueSource(strings = {"tokyo-2", "seoul-1", "frankfurt-1", "london-1", "virginia-1"})
  void leadsFromTheLargerOfTwoSalesAndGrantsTheOther(String firstLeader) {
    simulation.policy =
        simulation.policy.withValue(TuningPolicy.Setting.OBJECTIVE, Objective.MEAN.getCode());
    simulation.electLeader(firstLeader);
    scopes.openSales("tokyo", "frankfurt");
    Phase both = Phase.loadWorkload("two-sales").getFirst();
    simulation.runPhase(both.withDuration(10));
    assertThat(simulation.getLeaderRegion()).isEqualTo("tokyo");
    assertThat(simulation.runPhase(both).changes()).isEmpty();
    assertThat(scopes.listSaleHolders("tokyo")).isEmpty();
    assertThat(scopes.listSaleHolders("frankfurt")).hasSize(24).containsOnly("frankfurt");
    assertThat(simulation.explainPlan().observed().get(2).grantedScopeCount()).isGreaterThan(400);
  }

  @Test
  void revokesDistantGrantWhenSaleOpensOnIt() {
    scopes.openSales("tokyo");
    simulation.electLeader("tokyo-1");
    simulation.policy =
        TuningPolicy.AUTOMATIC_WITH_LEASES.withValue(TuningPolicy.Setting.PINNED_LEADERS, 1);
    simulation.runPhase(Phase.createSteady(20, 4000, Map.of("london", 1.0)));
    assertThat(scopes.listSaleHolders("tokyo")).hasSize(24).containsOnly("london");
    simulation.runPhase(Phase.createSteady(1, 40000, SALES.get(1).shares()));
    assertThat(scopes.listSaleHolders("tokyo")).isEmpty();
  }

  @Test
  void movesSaleFromNeighboringHolderToItsHomeRegion() {
    var triples = new Simulation(Network.loadTopology("triples"), 6, 1);
    triples.policy =
        TuningPolicy.AUTOMATIC_WITH_LEASES.withValue(TuningPolicy.Setting.PINNED_LEADERS, 1 << 6);
    SimulatedScopes saleScopes = triples.addScopes(400);
    saleScopes.openSales("frankfurt");
    triples.runPhase(Phase.createSteady(20, 4000, Map.of("london", 1.0)));
    assertThat(saleScopes.listSaleHolders("frankfurt")).hasSize(24).containsOnly("london");

    triples.runPhase(Phase.createSteady(8, 40000, SALES.get(2).shares()));

    assertThat(saleScopes.listSaleHolders("frankfurt")).hasSize(24).containsOnly("frankfurt");
  }

  @ParameterizedTest
  @EnumSource(names = {"CONTROLLER_ENABLED", "REGIONAL_LEASES_ENABLED"})
  void revokesAllGrantsWhenTheyAreTurnedOff(TuningPolicy.Setting setting) {
    simulation.runPhase(SALES.get(1).withDuration(5));
    assertThat(scopes.listGrants()).isNotEmpty();
    simulation.policy = TuningPolicy.AUTOMATIC_WITH_LEASES.withValue(setting, 0);
    simulation.runPhase(SALES.get(1).withDuration(1));
    assertThat(scopes.listGrants()).isEmpty();
  }

  @Test
  void grantsDistantSaleWithoutLeasesAndNamesItsWitnesses() {
    simulation.policy = TuningPolicy.AUTOMATIC.withValue(TuningPolicy.Setting.PINNED_LEADERS, 1);
    scopes.openSales("tokyo", "frankfurt");
    simulation.runPhase(Phase.loadWorkload("two-sales").getFirst().withDuration(10));

    assertThat(scopes.listSaleHolders("frankfurt")).hasSize(24).containsOnly("frankfurt");
    Explanation explanation = simulation.explainPlan();
    assertThat(explanation.observed().get(2).witnesses())
        .containsExactly("frankfurt-1", "frankfurt-2", "london-1");
    assertThat(explanation.present().regions().get(2).readMs()).isBetween(20.0, 120.0);
  }

  @Test
  void replacesDistantWitnessOnceTheNearOneHasRecovered() {
    simulation.policy =
        TuningPolicy.AUTOMATIC.withValue(TuningPolicy.Setting.PINNED_LEADERS, 1 << 3);
    Phase load = Phase.createSteady(10, 4000, Map.of("tokyo", 1.0));
    simulation.runPhase(Phase.createSteady(2, 0, Map.of()));
    simulation.setRunning("seoul-1", false);
    simulation.runPhase(load);
    assertThat(simulation.explainPlan().observed().getFirst().witnesses()).contains("virginia-1");

    simulation.setRunning("seoul-1", true);
    simulation.runPhase(load.withDuration(30));

    assertThat(simulation.explainPlan().observed().getFirst().witnesses())
        .containsExactly("tokyo-1", "tokyo-2", "seoul-1");
  }

  @Test
  void grantsNoEventThatTheLeadersRegionBrowsesMost() {
    simulation.policy = TuningPolicy.AUTOMATIC.withValue(TuningPolicy.Setting.PINNED_LEADERS, 1);
    simulation.runPhase(Phase.createSteady(2, 0, Map.of()));
    scopes.openSales("tokyo");

    simulation.runPhase(new Phase("browse", 10, 0, 40000, 1, SALES.get(1).shares()));

    assertThat(scopes.listGrants()).isNotEmpty();
    assertThat(scopes.listSaleHolders("tokyo")).isEmpty();
  }

  @Test
  void revokesDistantGrantsOfAnAnnouncedSaleBeforeItOpens() {
    scopes.openSales("tokyo");
    Phase browse =
        new Phase("browse", 10, 0, 20000, 1, Map.of("tokyo", 0.1, "london", 0.5, "virginia", 0.4));
    simulation.policy = TuningPolicy.AUTOMATIC.withValue(TuningPolicy.Setting.PINNED_LEADERS, 1);
    simulation.runPhase(browse);
    assertThat(scopes.listSaleHolders("tokyo")).isNotEmpty();

    simulation.announceSale("tokyo", 3);
    simulation.runPhase(browse.withDuration(3));

    assertThat(scopes.listSaleHolders("tokyo")).isEmpty();
    assertThat(scopes.listGrants()).as("the grants without its events").isNotEmpty();
  }

  @Test
  void revokesIdleGrants() {
    simulation.runPhase(SALES.get(1).withDuration(5));
    assertThat(scopes.listGrants()).isNotEmpty();
    simulation.runPhase(Phase.createSteady(140, 0, Map.of()));
    assertThat(scopes.listGrants()).isEmpty();
  }

  @Test
  void grantsNothingToReplicaThatFailedRecently() {
    simulation.runPhase(Phase.createSteady(2, 0, Map.of()));
    simulation.setRunning("frankfurt-1", true);
    simulation.runPhase(SALES.get(1).withDuration(10));
    assertThat(scopes.listGrants())
        .extracting(grant -> PAIRED.membership().getId(grant.holder()))
        .contains("frankfurt-2")
        .doesNotContain("frankfurt-1");
  }

  @Test
  void neighborKeepsTheGrantsOfARegionWhoseReplicasFailedRecently() {
    simulation.policy = TuningPolicy.AUTOMATIC.withValue(TuningPolicy.Setting.PINNED_LEADERS, 1);
    simulation.runPhase(Phase.createSteady(2, 0, Map.of()));
    simulation.setRunning("frankfurt-1", true);
    simulation.setRunning("frankfurt-2", true);
    scopes.openSales("frankfurt");
    simulation.runPhase(Phase.createSteady(1, 0, Map.of()));
    Phase sale = Phase.createSteady(10, 20000, Map.of("frankfurt", 1.0));

    simulation.runPhase(sale);

    assertThat(scopes.listSaleHolders("frankfurt")).hasSize(24).containsOnly("london");
    assertThat(scopes.getRevocationCount()).isZero();

    simulation.runPhase(sale.withDuration(15));

    assertThat(scopes.listSaleHolders("frankfurt")).hasSize(24).containsOnly("frankfurt");
  }

  @Test
  void servesHundredThousandScopesWithinTheGrantLimit() {
    var large = new Simulation(PAIRED, 0, 1);
    SimulatedScopes manyScopes = large.addScopes(20_000);
    var shares = Map.of("tokyo", 0.4, "frankfurt", 0.2, "london", 0.2, "virginia", 0.2);
    large.runPhase(Phase.createSteady(90, 40000, shares));
    assertThat(manyScopes.getHeldCatalogShare("virginia")).isGreaterThan(0.9);
    assertThat(manyScopes.listGrants()).hasSizeLessThan(Grant.MAX_OPEN_COUNT);
  }

  @Test
  void tableKeepsActiveScopeAmongMoreScopesThanItsCapacity() {
    var table = new ScopeTable(1);
    ScopeRecord active = table.findOrAddRecord(-1, 0);
    active.addArrivals(0, 100, 0);
    ScopeRecord idle = table.findOrAddRecord(-2, 0);
    LongStream.rangeClosed(1, 8L * ScopeTable.CAPACITY)
        .forEach(scope -> table.findOrAddRecord(scope, scope));
    assertThat(table.findOrAddRecord(-1, 0)).isSameAs(active);
    assertThat(table.findOrAddRecord(-2, 0)).isNotSameAs(idle);
  }

  private void assertCatalogsAreHeld(String saleRegion, double minShare) {
    for (String region : REGIONS) {
      if (!region.equals(saleRegion)) {
        assertThat(scopes.getHeldCatalogShare(region)).as(region).isGreaterThan(minShare);
      }
    }
  }
}
