package io.sunlog.simulator.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.controller.AdaptiveController;
import io.sunlog.core.model.log.Grant;
import io.sunlog.core.model.request.Request.ChangePolicy;
import io.sunlog.core.model.support.ReplicaSets;
import io.sunlog.core.tuning.TuningPolicy;
import io.sunlog.simulator.cluster.SimulatedReplica;
import io.sunlog.simulator.cluster.SimulatedTopology;
import io.sunlog.simulator.scenario.SaleLoad.Operation;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The real controller's grants on default settings. */
class OverlappingSalesTest extends Scenario {
  private static final int RATE = 600;
  private static final Map<String, Double> TWO_SALES = Map.of("tokyo", 0.52, "frankfurt", 0.34);

  private SaleLoad load;

  @Test
  void bothSalesReadAtTheirFloorsAlsoAfterAWitnessFails() {
    startSales(TuningPolicy.AUTOMATIC, TWO_SALES);
    pinLeader(TOKYO_1);
    cluster.runFor(ofSeconds(3));
    Predicate<Operation> settled = runInterval(ofSeconds(2));
    assertThat(listWitnesses(FRANKFURT_1)).containsOnly(toSet(FRANKFURT_1, FRANKFURT_2, LONDON_1));

    getReplica(LONDON_1).killProcess();
    cluster.runFor(ofSeconds(3));
    Predicate<Operation> replaced = runInterval(ofSeconds(2));
    load.stopLoad();

    assertThat(listWitnesses(FRANKFURT_1)).containsOnly(toSet(FRANKFURT_1, FRANKFURT_2, LONDON_2));
    for (Predicate<Operation> interval : List.of(settled, replaced)) {
      assertThat(computeMedianRead("tokyo", interval)).isLessThan(ofMillis(34));
      assertThat(computeMedianRead("frankfurt", interval)).isLessThan(ofMillis(22));
    }
    healAndCheckHistory();
  }

  @Test
  void loneSalesWritesAreAsFastAsWithoutGrantsWhileTheLeaderFollows() {
    List<Duration> ungranted =
        measureLoneSales(
            TuningPolicy.AUTOMATIC.withValue(TuningPolicy.Setting.REGIONAL_LEASES_ENABLED, 0));
    List<Duration> granted = measureLoneSales(TuningPolicy.AUTOMATIC);

    assertThat(listWitnesses(FRANKFURT_1)).isNotEmpty();
    assertThat(granted)
        .zipSatisfy(
            ungranted, (with, without) -> assertThat(with).isLessThan(without.plusMillis(1)));
  }

  @Test
  void basketsWithinASaleAddAtMost2MillisecondsToItsWritesAndKeepItsGrants() {
    List<Duration> plain = measureTwoSales(0);
    List<Duration> withBaskets = measureTwoSales(0.05);

    assertThat(load.countCompletedBaskets()).isGreaterThan(10);
    assertThat(withBaskets)
        .zipSatisfy(
            plain, (with, without) -> assertThat(with).isLessThanOrEqualTo(without.plusMillis(2)));
    healAndCheckHistory();
  }

  @Test
  void saleOutlastsItsHoldersRegionOfThreeReplicas() {
    builder.setTopology(
        SimulatedTopology.fromRegions(
            List.of("tokyo", "frankfurt", "london"),
            new int[] {3, 3, 3},
            new int[][] {{1, 225, 210}, {225, 1, 20}, {210, 20, 1}}));
    startSales(TuningPolicy.AUTOMATIC, TWO_SALES);
    pinLeader(0);
    cluster.runFor(ofSeconds(3));
    assertThat(listWitnesses(3)).containsOnly(toSet(3, 4, 6));

    Predicate<Operation> aroundFailure = runInterval(ofSeconds(1));
    network.isolateReplicas(3, 4, 5);
    applyToReplicas(SimulatedReplica::killProcess, 3, 4, 5);
    aroundFailure = aroundFailure.or(runInterval(ofSeconds(2)));
    cluster.runFor(ofSeconds(1));

    assertThat(load.computeLongestGap(aroundFailure.and(isSaleWrite("frankfurt"))))
        .isLessThan(ofSeconds(1));
    assertThat(listWitnesses(3)).isEmpty();
  }

  /** Returns the p99 of the home writes of three sales, from 1 s after the leader's arrival. */
  private List<Duration> measureLoneSales(TuningPolicy policy) {
    startSales(policy, Map.of());
    return List.of("tokyo", "frankfurt", "tokyo").stream()
        .map(
            region -> {
              load.startPhase(RATE, Map.of(region, 0.8));
              pollUntil(
                  "a leader in " + region,
                  () ->
                      cluster.findLeader() >= 0
                          && cluster
                              .getMembership()
                              .getRegion(cluster.findLeader())
                              .equals(region));
              cluster.runFor(ofSeconds(1));
              Predicate<Operation> interval = runInterval(ofSeconds(3));
              cluster.runFor(ofMillis(300));
              return load.computePercentile(99, interval.and(isSaleWrite(region)));
            })
        .toList();
  }

  /** Returns the p99 of the home writes, and the median read, of each sale. */
  private List<Duration> measureTwoSales(double basketShare) {
    startSales(TuningPolicy.AUTOMATIC, TWO_SALES);
    load.setBasketShare(basketShare);
    pinLeader(TOKYO_1);
    cluster.runFor(ofSeconds(3));
    Predicate<Operation> interval = runInterval(ofSeconds(5));
    load.stopLoad();
    return Stream.of("tokyo", "frankfurt")
        .flatMap(
            region ->
                Stream.of(
                    load.computePercentile(99, interval.and(isSaleWrite(region))),
                    computeMedianRead(region, interval)))
        .toList();
  }

  private void startSales(TuningPolicy policy, Map<String, Double> saleShares) {
    builder.setControllerFactory(AdaptiveController::new).setPolicy(policy);
    startProcesses();
    cluster.awaitReady();
    createEvent();
    load = new SaleLoad(cluster, SEED);
    load.startPhase(RATE, saleShares);
  }

  private void pinLeader(int leader) {
    awaitOk(
        cluster.submitRequest(
            leader, new ChangePolicy(TuningPolicy.Setting.PINNED_LEADERS, toSet(leader))));
    pollUntil("the pinned leader", () -> cluster.findLeader() == leader);
  }

  /** Runs for {@code duration}, and returns the test for the operations that began in it. */
  private Predicate<Operation> runInterval(Duration duration) {
    long startNanos = cluster.getNowNanos();
    cluster.runFor(duration);
    long endNanos = cluster.getNowNanos();
    return operation -> operation.startNanos() >= startNanos && operation.startNanos() < endNanos;
  }

  private Duration computeMedianRead(String region, Predicate<Operation> interval) {
    return load.computePercentile(
        50, interval.and(operation -> !operation.write() && operation.region().equals(region)));
  }

  private List<Integer> listWitnesses(int holder) {
    return cluster.getStatus(cluster.findLeader()).grants().stream()
        .filter(grant -> grant.holder() == holder)
        .map(Grant.Summary::witnesses)
        .toList();
  }

  private static Predicate<Operation> isSaleWrite(String region) {
    return operation ->
        operation.write() && operation.homeSale() && operation.region().equals(region);
  }

  private static int toSet(int... replicas) {
    return Arrays.stream(replicas).map(ReplicaSets::of).sum();
  }
}
