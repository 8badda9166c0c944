package io.sunlog.controller;

import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.model.support.ReplicaSets;

/** Each gateway's share of the demand, and the region that dominates it, if any. */
final class DemandWeights {
  /** A region's dominance rises from 0 to 1 between these shares of the demand. */
  private static final double MIN_DOMINANT_SHARE = 0.6;

  private static final double FULL_DOMINANT_SHARE = 0.75;
  private static final double MAX_DOMINANT_PRIORITY = 4;

  /** From this share, a region's write latency alone can justify a move. */
  private static final double MIN_SALE_SHARE = 0.67;

  /** A gateway is busy from this share of the weight of its region's busiest one. */
  private static final double MIN_BUSY_SHARE = 0.6;

  private final Regions regions;
  private final double[] weights;
  private final double totalWeight;
  private final int dominantRegion;
  private final double dominance;
  private final double busiestShare;

  DemandWeights(Regions regions, Demand demand) {
    this.regions = regions;
    weights = new double[demand.readRates().length];
    double total = 0;
    for (int gateway = 0; gateway < weights.length; gateway++) {
      weights[gateway] =
          demand.readRates()[gateway] + Demand.WRITE_WEIGHT * demand.writeRates()[gateway];
      total += weights[gateway];
    }
    totalWeight = total;
    double[] regionWeights = regions.sumByRegion(weights);
    int busiest = 0;
    for (int region = 1; region < regionWeights.length; region++) {
      busiest = regionWeights[region] > regionWeights[busiest] ? region : busiest;
    }
    busiestShare = hasDemand() ? regionWeights[busiest] / total : 0;
    dominance =
        Math.clamp(
            (busiestShare - MIN_DOMINANT_SHARE) / (FULL_DOMINANT_SHARE - MIN_DOMINANT_SHARE), 0, 1);
    dominantRegion = dominance > 0 ? busiest : Regions.NO_REGION;
  }

  boolean hasDemand() {
    return totalWeight >= 0.1;
  }

  double getDominance() {
    return dominance;
  }

  boolean hasSale() {
    return busiestShare >= MIN_SALE_SHARE;
  }

  boolean hasDominantRegion() {
    return dominantRegion != Regions.NO_REGION;
  }

  /** Returns {@link Regions#NO_REGION} if no region dominates. */
  int getDominantRegion() {
    return dominantRegion;
  }

  boolean isDominant(int region) {
    return region == dominantRegion;
  }

  /** Returns the gateway's operations per second, a write weighing {@link Demand#WRITE_WEIGHT}. */
  double getWeight(int gateway) {
    return weights[gateway];
  }

  double getTotalWeight() {
    return totalWeight;
  }

  /** Returns the gateway's weight in the choice of grants: above 1 only in a dominant region. */
  double getPriority(int gateway) {
    return isDominant(regions.getRegionOf(gateway))
        ? 1 + (MAX_DOMINANT_PRIORITY - 1) * dominance
        : 1;
  }

  /**
   * As {@link #findBusiestGateway}, but of similar gateways the lowest index wins, so that noise
   * does not divide a region's grants, and with them its batches, among several holders.
   */
  int findFirstBusyGateway(int region, int candidates) {
    int busiest = findBusiestGateway(region, candidates);
    return busiest == Membership.NO_REPLICA
        ? busiest
        : Integer.numberOfTrailingZeros(
            ReplicaSets.filterMembers(
                candidates & regions.getReplicas(region),
                gateway -> weights[gateway] >= MIN_BUSY_SHARE * weights[busiest]));
  }

  /** Returns the busiest member of the set {@code candidates} in {@code region}, or no replica. */
  int findBusiestGateway(int region, int candidates) {
    int busiest = Membership.NO_REPLICA;
    for (int gateway = 0; gateway < weights.length; gateway++) {
      if (regions.getRegionOf(gateway) == region
          && ReplicaSets.contains(candidates, gateway)
          && (busiest == Membership.NO_REPLICA || weights[gateway] > weights[busiest])) {
        busiest = gateway;
      }
    }
    return busiest;
  }
}
