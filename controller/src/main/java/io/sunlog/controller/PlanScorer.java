package io.sunlog.controller;

import io.sunlog.core.model.support.ReplicaSets;
import io.sunlog.core.tuning.Objective;
import io.sunlog.core.tuning.Observation;
import java.util.List;

/**
 * Applies the {@link Objective} to the cost model's plans, for one observation. The mean decides
 * among the plans whose slowest sale is near the floor, and any other plan pays for its excess.
 */
final class PlanScorer {
  /** The milliseconds of mean latency that one millisecond of excess outweighs. */
  private static final double EXCESS_WEIGHT = 20;

  /** The excess that is measurement noise: this many milliseconds, and this share of the floor. */
  private static final double TOLERANCE_MS = 2;

  private static final double TOLERANCE_SHARE = 0.01;

  /** The present leader's region has this multiple of it, so that near-ties move nothing. */
  private static final double PRESENT_TOLERANCE_FACTOR = 2;

  private final CostModel costs;
  private final LatencyModel latencies;
  private final Regions regions;
  private final List<Sale> sales;
  private final boolean minimisesSlowestSale;
  private final int presentRegion;
  private final int permittedLeaders;

  /** The weight of each gateway within its region. */
  private final double[] gatewayWeights;

  /** The lowest latency of the slowest sale under any permitted plan. */
  private final double floorMs;

  PlanScorer(
      CostModel costs,
      LatencyModel latencies,
      Regions regions,
      Observation observation,
      Demand demand,
      List<Sale> sales,
      Constraints constraints) {
    this.costs = costs;
    this.latencies = latencies;
    this.regions = regions;
    this.sales = sales;
    minimisesSlowestSale = observation.policy().objective() == Objective.SLOWEST_SALE;
    presentRegion = regions.getRegionOf(observation.leader());
    permittedLeaders = constraints.leaders();
    gatewayWeights = new double[demand.writeRates().length];
    for (int gateway = 0; gateway < gatewayWeights.length; gateway++) {
      gatewayWeights[gateway] =
          observation.replicas().get(gateway).healthy() ? 1 + demand.writeRates()[gateway] : 0;
    }
    floorMs = findLowestLatency(permittedLeaders, constraints.minQuorum());
  }

  CandidatePlan evaluatePlan(int leader, int quorum) {
    CandidatePlan plan = costs.evaluatePlan(leader, quorum);
    if (!minimisesSlowestSale || sales.isEmpty()) {
      return plan;
    }
    int region = regions.getRegionOf(leader);
    // Noise in the round trips must not move the leader within a region.
    int alternatives = (regions.getReplicas(region) & permittedLeaders) | ReplicaSets.of(leader);
    double toleranceMs =
        (TOLERANCE_MS + TOLERANCE_SHARE * floorMs)
            * (region == presentRegion ? PRESENT_TOLERANCE_FACTOR : 1);
    double excessMs = findLowestLatency(alternatives, quorum) - floorMs - toleranceMs;
    return plan.addCost(EXCESS_WEIGHT * Math.max(0, excessMs));
  }

  /** Describes each open sale, with its write latency under {@code present} and {@code best}. */
  List<Explanation.OpenSale> describeSales(CandidatePlan present, CandidatePlan best) {
    return sales.stream()
        .map(
            sale ->
                new Explanation.OpenSale(
                    regions.getName(sale.region()),
                    sale.load().eventCount(),
                    sale.load().writeRate(),
                    predictSale(sale, present.leader(), present.replicationQuorum()),
                    predictSale(sale, best.leader(), best.replicationQuorum())))
        .toList();
  }

  /** Returns the lowest latency of the slowest sale under any member of the set {@code leaders}. */
  private double findLowestLatency(int leaders, int quorum) {
    double lowestMs = Double.MAX_VALUE;
    for (int leader = 0; leader < gatewayWeights.length; leader++) {
      if (ReplicaSets.contains(leaders, leader)) {
        lowestMs = Math.min(lowestMs, predictSlowestSale(leader, quorum));
      }
    }
    return lowestMs;
  }

  /** Returns 0 if no sale is open. A sale whose home is unreachable gains from no plan. */
  private double predictSlowestSale(int leader, int quorum) {
    double[] weights = regions.sumByRegion(gatewayWeights);
    double slowestMs = 0;
    for (Sale sale : sales) {
      if (weights[sale.region()] > 0) {
        slowestMs = Math.max(slowestMs, predictSale(sale, leader, quorum));
      }
    }
    return slowestMs;
  }

  /**
   * Returns the mean latency of the writes at the gateways of the sale's home. Conditional commit
   * counts only for overlapping sales: it would delay the leader's move to a lone one. See
   * journal/conditional-commit.md.
   */
  private double predictSale(Sale sale, int leader, int quorum) {
    double[] writeMs = new double[gatewayWeights.length];
    for (int gateway = 0; gateway < writeMs.length; gateway++) {
      writeMs[gateway] =
          sales.size() > 1
              ? latencies.predictConditionalWrite(gateway, leader, quorum)
              : latencies.predictWrite(gateway, leader, quorum);
    }
    return regions.computeMean(sale.region(), writeMs, gatewayWeights);
  }
}
