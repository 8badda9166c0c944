package io.sunlog.controller;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.sunlog.controller.Explanation.OpenSale;
import io.sunlog.controller.Simulation.Result;
import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.model.quorum.Membership.Member;
import io.sunlog.core.tuning.Objective;
import io.sunlog.core.tuning.TuningPolicy;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Openings, overlapping sales and the objectives. All durations are simulated. */
final class SaleTest {
  private static final Network PAIRED = Network.loadTopology("paired");
  private static final List<Phase> FOLLOW_THE_SUN = Phase.loadWorkload("follow-the-sun");

  private Network network;
  private Simulation simulation;
  private SimulatedScopes scopes;

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4})
  void reachesUnannouncedSurgeWithinOneSecond(int seed) {
    startCluster(PAIRED, 3, seed);
    scopes.limitSales(1);
    scopes.otherSaleShare = 0.4;
    runSurge("frankfurt", 4 + 0.05 * seed);

    Result result = runSurge("virginia", 4);

    assertThat(result.changes()).hasSize(1);
    assertThat(result.getSettleSeconds()).isLessThan(0.8);
    assertThat(simulation.getLeaderRegion()).isEqualTo("virginia");
  }

  @ParameterizedTest
  @ValueSource(doubles = {3000, 10_000, 40_000})
  void endedSaleDoesNotCountAsOverlappingWithTheNext(double rate) {
    startCluster(PAIRED, 3, 1);
    scopes.limitSales(1);
    scopes.otherSaleShare = 0.4;
    runSales(createLoneSale("frankfurt", 8, rate), "frankfurt");

    Result result = runSales(createLoneSale("virginia", 8, rate), "virginia");

    assertThat(result.countMoves()).isOne();
    assertThat(result.getSettleSeconds()).isLessThan(rate < 10_000 ? 4 : 2.2);
    assertThat(simulation.getLeaderRegion()).isEqualTo("virginia");
  }

  @Test
  void followsOnlyTheFirstOfRepeatedFalseSurges() {
    startCluster(PAIRED, 0, 1);
    runSales(createLoneSale("tokyo", 5, 4000), "tokyo");
    List<Long> moveCounts = new ArrayList<>();
    for (String region : List.of("frankfurt", "virginia", "frankfurt")) {
      moveCounts.add(
          runSurge(region, 0.9).countMoves()
              + runSales(createLoneSale("tokyo", 35, 4000), "tokyo").countMoves());
    }

    assertThat(moveCounts).containsExactly(2L, 0L, 0L);
  }

  @Test
  void ignoresOneSecondSpikesBelowTheSurgeRate() {
    startCluster(PAIRED, 0, 1);
    runSales(createLoneSale("tokyo", 5, 8000), "tokyo");

    assertThat(runSales(createLoneSale("frankfurt", 1, 40_000), "frankfurt").changes()).isEmpty();
    assertThat(runSales(createLoneSale("tokyo", 5, 8000), "tokyo").changes()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 5})
  void stopsFollowingAnOscillationOfHotEvents(int firstLeader) {
    startCluster(PAIRED, firstLeader, firstLeader);
    long moveCount = 0;
    for (Phase phase : Phase.loadWorkload("oscillation")) {
      moveCount += runSales(phase.scaleRate(0.5)).countMoves();
    }

    assertThat(moveCount).isLessThanOrEqualTo(7);
  }

  /** The periods and durations are those of {@code workloads/bursts.yaml}. */
  @Test
  void movesOnceForEachSaleInBursts() {
    startCluster(PAIRED, 5, 1);
    runSales(FOLLOW_THE_SUN.getFirst().withDuration(5));

    assertThat(runBursts("tokyo", 0.5, 0.15)).isOne();
    assertThat(runBursts("frankfurt", 2, 0.6)).isOne();
    assertThat(runBursts("virginia", 5, 1.5)).isOne();
    assertThat(simulation.getLeaderRegion()).isEqualTo("virginia");
  }

  /** One percent of a sale's writes arrive in its first 2.7 s. */
  @ParameterizedTest
  @ValueSource(ints = {0, 3, 7})
  void reachesEachSaleOfTheMainJobBeforeOnePercentOfItsWrites(int firstLeader) {
    startCluster(PAIRED, firstLeader, firstLeader);
    runSales(FOLLOW_THE_SUN.getFirst());
    assertThat(simulation.explainPlan().openSales()).isEmpty();
    for (Phase sale : FOLLOW_THE_SUN.subList(1, FOLLOW_THE_SUN.size())) {
      Result result = runSales(sale.withDuration(15), sale.name());

      assertThat(result.changes()).as(sale.name()).hasSize(1);
      assertThat(result.getSettleSeconds()).as(sale.name()).isLessThan(2);
      assertThat(simulation.getLeaderRegion()).isEqualTo(sale.name());
    }
  }

  @Test
  void announcedSurgeHasTheLeaderOneLongestRoundTripEarlyAndKeepsIt() {
    startCluster(PAIRED, 0, 1);
    simulation.announceSale("frankfurt", 5);

    Result before = runSurge("tokyo", 5);

    assertThat(before.changes()).hasSize(1);
    assertThat(5 - before.getSettleSeconds()).isBetween(0.24, 0.6);
    assertThat(runSurge("frankfurt", 6).changes()).isEmpty();
    assertThat(simulation.getLeaderRegion()).isEqualTo("frankfurt");
  }

  @ParameterizedTest
  @ValueSource(strings = {"paired", "spread", "triples"})
  void givesTheSlowestSaleItsFloorWithOneMoveForEachPhase(String topology) {
    startCluster(Network.loadTopology(topology), 0, 1);

    assertReachesSharedFloor(Map.of("tokyo", 0.8));
    assertReachesSharedFloor(Map.of("tokyo", 0.4, "frankfurt", 0.5));
    assertReachesSharedFloor(Map.of("tokyo", 0.25, "frankfurt", 0.38, "virginia", 0.32));
    assertReachesSharedFloor(Map.of("frankfurt", 0.36, "virginia", 0.55));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void givesTheSlowestSaleItsFloorOnGeneratedLayouts(int seed) {
    startCluster(generateNetwork(new SplittableRandom(seed)), 0, seed);

    assertReachesSharedFloor(Map.of("r0", 0.8));
    assertReachesSharedFloor(Map.of("r0", 0.6, "r1", 0.3));
    assertReachesSharedFloor(Map.of("r1", 0.3, "r2", 0.3, "r3", 0.3));
  }

  @Test
  void meanObjectiveKeepsTheLargerSaleAtItsFloorUntilTheSettingChanges() {
    startCluster(PAIRED, 0, 1);
    setObjective(Objective.MEAN);
    Phase both = Phase.loadWorkload("two-sales").getFirst().withDuration(10);

    assertThat(runSales(both, "tokyo", "frankfurt").changes()).isEmpty();
    Explanation explanation = simulation.explainPlan();
    assertThat(explanation.openSales()).map(OpenSale::region).containsExactly("tokyo", "frankfurt");
    assertThat(explanation.openSales().getFirst().writeMs()).isCloseTo(34, within(3.0));
    assertThat(explanation.toText()).contains("Objective: mean", "Open sales:\n  tokyo");

    setObjective(Objective.SLOWEST_SALE);

    assertThat(runSales(both, "tokyo", "frankfurt").countMoves()).isOne();
    assertThat(simulation.getLeaderRegion()).isEqualTo("virginia");
  }

  @Test
  void loneSaleHasTheLeaderAlthoughMostOfItsBuyersAreElsewhere() {
    startCluster(PAIRED, 5, 1);
    scopes.otherSaleShare = 0.9;

    Result result = runSales(createPhase(70, 0, 10_000, Map.of("tokyo", 0.3)), "tokyo");

    assertThat(result.countMoves()).isOne();
    assertThat(simulation.getLeaderRegion()).isEqualTo("tokyo");
  }

  @Test
  void browsingIsNoSale() {
    startCluster(PAIRED, 5, 1);
    scopes.otherSaleShare = 0.9;

    runSales(Phase.loadWorkload("browse-then-buy").getFirst().withDuration(10), "tokyo");

    assertThat(simulation.explainPlan().openSales()).isEmpty();
  }

  @ParameterizedTest
  @EnumSource
  void buyersThatFailOverDoNotTakeTheLeaderAlongUnlessTheyStay(Objective objective) {
    startCluster(PAIRED, 0, 1);
    setObjective(objective);
    runSales(createLoneSale("tokyo", 5, 40_000), "tokyo");
    simulation.setRunning("tokyo-1", false);
    simulation.electLeader("tokyo-2");
    scopes.otherSaleShare = 0.9;
    Phase displaced = createPhase(8, 0, 40_000, Map.of("tokyo", 0.2, "london", 0.7));

    assertThat(runSales(displaced, "tokyo").changes()).isEmpty();

    runSales(displaced, "tokyo");
    assertThat(simulation.getLeaderRegion()).isEqualTo("london");
  }

  @Test
  void successorKnowsTheOpenSalesBeforeAnyReport() {
    startCluster(PAIRED, 7, 1);
    Phase both = Phase.loadWorkload("two-sales").getFirst();
    runSales(both.withDuration(5), "tokyo", "frankfurt");

    simulation.handOff(8);
    simulation.runPhase(both.withDuration(0.11));

    assertThat(simulation.explainPlan().openSales()).hasSize(2);
  }

  @Test
  void saleBelowTheOpeningShareStaysOpenThroughAnElection() {
    startCluster(PAIRED, 7, 1);
    runSales(
        createPhase(4, 0, 40_000, Map.of("tokyo", 0.4, "frankfurt", 0.5)), "tokyo", "frankfurt");
    Phase uneven = createPhase(4, 2, 40_000, Map.of("tokyo", 0.16, "frankfurt", 0.8));
    simulation.runPhase(uneven);
    assertThat(simulation.explainPlan().openSales().getFirst().writesPerSecond()).isLessThan(800);

    simulation.setRunning("virginia-1", false);
    simulation.electLeader("virginia-2");

    simulation.runPhase(uneven);

    assertThat(simulation.explainPlan().openSales()).hasSize(2);
  }

  private void startCluster(Network layout, int firstLeader, long seed) {
    network = layout;
    simulation = new Simulation(layout, firstLeader, seed);
    simulation.policy = TuningPolicy.AUTOMATIC;
    scopes = simulation.addScopes(400);
  }

  private void setObjective(Objective objective) {
    simulation.policy =
        simulation.policy.withValue(TuningPolicy.Setting.OBJECTIVE, objective.getCode());
  }

  private void assertReachesSharedFloor(Map<String, Double> saleShares) {
    Result result =
        runSales(
            createPhase(12, 2, 20_000, saleShares),
            saleShares.keySet().stream().sorted().toArray(String[]::new));

    double floorMs =
        IntStream.range(0, network.roundTripMs().length)
            .mapToDouble(leader -> computeSlowestWrite(saleShares, leader))
            .min()
            .orElseThrow();
    Explanation explanation = simulation.explainPlan();
    assertThat(explanation.openSales())
        .map(OpenSale::region)
        .containsExactlyInAnyOrderElementsOf(saleShares.keySet());
    assertThat(result.countMoves()).as(explanation.toText()).isLessThanOrEqualTo(1);
    int leader = network.membership().findReplica(simulation.getLeaderId());
    assertThat(computeSlowestWrite(saleShares, leader)).isLessThan(floorMs + 12);
    assertThat(simulation.getReplicationQuorum()).isEqualTo(3);
  }

  private double computeSlowestWrite(Map<String, Double> saleShares, int leader) {
    double[] roundTrips = network.roundTripMs()[leader];
    double[] sorted = Arrays.stream(roundTrips).sorted().toArray();
    // The leader and its nearest follower wait for the third copy, and other gateways make it.
    return IntStream.range(0, roundTrips.length)
        .filter(gateway -> saleShares.containsKey(network.membership().getRegion(gateway)))
        .mapToDouble(
            gateway -> roundTrips[gateway] + sorted[roundTrips[gateway] <= sorted[1] ? 2 : 1])
        .max()
        .orElseThrow();
  }

  /** Returns the moves in 25 s, in which {@code region} sends 80% of the demand, all in bursts. */
  private long runBursts(String region, double periodSeconds, double burstSeconds) {
    double peakRate = 8000 + 32_000 * periodSeconds / burstSeconds;
    Phase burst = createPhase(burstSeconds, 0, peakRate, Map.of(region, 1 - 8000 / peakRate));
    Phase pause = createPhase(periodSeconds - burstSeconds, 0, 8000, Map.of(region, 0.0));
    long moveCount = 0;
    for (int period = 0; period * periodSeconds < 25; period++) {
      moveCount += runSales(burst, region).countMoves() + runSales(pause, region).countMoves();
    }
    return moveCount;
  }

  private Result runSurge(String region, double seconds) {
    return runSales(createPhase(seconds, 0, 200_000, Map.of(region, 0.84)), region);
  }

  private Result runSales(Phase phase, String... regions) {
    scopes.openSales(regions);
    return simulation.runPhase(phase);
  }

  private Phase createLoneSale(String region, double seconds, double rate) {
    return createPhase(seconds, 0, rate, Map.of(region, 0.8));
  }

  /** The regions without an entry in {@code shares} divide the remainder equally. */
  private Phase createPhase(
      double seconds, double rampSeconds, double rate, Map<String, Double> shares) {
    List<String> others =
        network.membership().members().stream()
            .map(Member::region)
            .filter(region -> !shares.containsKey(region))
            .distinct()
            .toList();
    double remainder = 1 - shares.values().stream().mapToDouble(Double::doubleValue).sum();
    Map<String, Double> all = new HashMap<>(shares);
    others.forEach(region -> all.put(region, remainder / others.size()));
    return new Phase("sales", seconds, rampSeconds, rate, 0.8, all);
  }

  /** Returns 9 replicas in 5 regions at random points of a plane. */
  private static Network generateNetwork(SplittableRandom random) {
    double[] east = random.doubles(5, 0, 240).toArray();
    double[] north = random.doubles(5, 0, 120).toArray();
    double[][] roundTrips = new double[9][9];
    for (int source = 0; source < 9; source++) {
      for (int target = 0; target < 9; target++) {
        double distance =
            Math.hypot(east[source % 5] - east[target % 5], north[source % 5] - north[target % 5]);
        roundTrips[source][target] = source == target ? 0 : 1 + distance;
      }
    }
    return new Network(
        new Membership(
            IntStream.range(0, 9)
                .mapToObj(index -> new Member("n" + index, "r" + index % 5))
                .toList()),
        roundTrips);
  }
}
