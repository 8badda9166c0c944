package io.sunlog.controller;

import io.sunlog.controller.Explanation.PlanEstimate;
import io.sunlog.controller.Explanation.RegionLatency;
import io.sunlog.core.quorum.Membership;
import io.sunlog.core.support.ReplicaSets;
import io.sunlog.core.tuning.ReadStrategy;
import io.sunlog.core.tuning.TuningPolicy;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Weighs the predicted latencies of a plan by the demand, for one observation. */
final class CostModel {
  private static final int NO_REGION = -1;

  /** A region's weight rises from 1 to the maximum between these shares of the demand. */
  private static final double MIN_DOMINANT_SHARE = 0.6;

  private static final double FULL_DOMINANT_SHARE = 0.75;
  private static final double MAX_DOMINANT_WEIGHT = 4;

  /** A gateway starts and stops quorum reads at these ratios to a leader read's latency. */
  private static final double QUORUM_READ_START_RATIO = 0.92;

  private static final double QUORUM_READ_STOP_RATIO = 0.97;
  private static final double MIN_QUORUM_READ_GAIN_MS = 0.5;

  private final Membership membership;
  private final Regions regions;
  private final LatencyModel latencies;
  private final Demand demand;
  private final @Nullable ReadStrategy requiredStrategy;
  private final double conflictsPerCommitMs;
  private final double[] gatewayWeights;
  private final double totalWeight;
  private final int dominantRegion;
  private final double dominantWeight;

  CostModel(
      Membership membership,
      Regions regions,
      TuningPolicy policy,
      LatencyModel latencies,
      Demand demand,
      double conflictsPerPendingWrite) {
    this.membership = membership;
    this.regions = regions;
    this.demand = demand;
    this.latencies = latencies;
    requiredStrategy =
        policy.pinnedReadStrategy() == null && !policy.controllerEnabled()
            ? ReadStrategy.LEADER
            : policy.pinnedReadStrategy();
    conflictsPerCommitMs = conflictsPerPendingWrite * demand.getTotalWriteRate() / 1000;
    gatewayWeights = new double[membership.getReplicaCount()];
    double total = 0;
    for (int gateway = 0; gateway < gatewayWeights.length; gateway++) {
      gatewayWeights[gateway] =
          demand.readRates()[gateway] + Demand.WRITE_WEIGHT * demand.writeRates()[gateway];
      total += gatewayWeights[gateway];
    }
    totalWeight = total;
    double[] regionWeights = regions.sumByRegion(gatewayWeights);
    int busiest = 0;
    for (int region = 1; region < regionWeights.length; region++) {
      busiest = regionWeights[region] > regionWeights[busiest] ? region : busiest;
    }
    double share = hasDemand() ? regionWeights[busiest] / total : 0;
    double dominance = (share - MIN_DOMINANT_SHARE) / (FULL_DOMINANT_SHARE - MIN_DOMINANT_SHARE);
    dominantRegion = dominance > 0 ? busiest : NO_REGION;
    dominantWeight = 1 + (MAX_DOMINANT_WEIGHT - 1) * Math.clamp(dominance, 0, 1);
  }

  boolean isDominant(int region) {
    return region == dominantRegion;
  }

  boolean hasDemand() {
    return totalWeight >= 0.1;
  }

  /** Returns the expected number of appended writes that are not committed. */
  double predictPendingWrites(Candidate plan) {
    double commitMs = latencies.predictCommit(plan.leader(), plan.replicationQuorum());
    return demand.getTotalWriteRate() * commitMs / 1000;
  }

  Candidate evaluatePlan(int leader, int quorum) {
    double conflictWait = predictConflictWait(leader, quorum);
    double latencySum = 0;
    double dominantLatencySum = 0;
    double dominantWriteSum = 0;
    double dominantDemand = 0;
    double worstWrite = 0;
    for (int gateway = 0; gateway < gatewayWeights.length; gateway++) {
      double write = latencies.predictWrite(gateway, leader, quorum);
      double latency =
          demand.readRates()[gateway] * predictRead(gateway, leader, quorum, conflictWait)
              + Demand.WRITE_WEIGHT * demand.writeRates()[gateway] * write;
      latencySum += latency;
      if (gatewayWeights[gateway] > 0.001 * totalWeight) {
        worstWrite = Math.max(worstWrite, write);
      }
      if (regions.getRegionOf(gateway) == dominantRegion) {
        dominantLatencySum += latency;
        dominantWriteSum += gatewayWeights[gateway] * write;
        dominantDemand += gatewayWeights[gateway];
      }
    }
    if (!hasDemand()) {
      return new Candidate(leader, quorum, 0, 0, 0, 0);
    }
    double extra = dominantWeight - 1;
    return new Candidate(
        leader,
        quorum,
        (latencySum + extra * dominantLatencySum) / (totalWeight + extra * dominantDemand),
        latencySum / totalWeight,
        worstWrite,
        dominantRegion == NO_REGION ? 0 : dominantWriteSum / dominantDemand);
  }

  /** Returns the set of gateways for which a quorum read is faster than a leader read. */
  int chooseQuorumReaders(int leader, int quorum, int previousReaders) {
    if (requiredStrategy != null) {
      return requiredStrategy == ReadStrategy.QUORUM ? ReplicaSets.ofAll(gatewayWeights.length) : 0;
    }
    double conflictWait = predictConflictWait(leader, quorum);
    int readers = 0;
    for (int gateway = 0; gateway < gatewayWeights.length; gateway++) {
      double ratio =
          ReplicaSets.contains(previousReaders, gateway)
              ? QUORUM_READ_STOP_RATIO
              : QUORUM_READ_START_RATIO;
      double limit = ratio * latencies.predictLeaderRead(gateway, leader) - MIN_QUORUM_READ_GAIN_MS;
      if (latencies.predictQuorumRound(gateway, quorum) + conflictWait < limit) {
        readers |= ReplicaSets.of(gateway);
      }
    }
    return readers;
  }

  /** Describes {@code plan}, with each region represented by its busiest gateway. */
  PlanEstimate describePlan(Candidate plan, int previousReaders) {
    int leader = plan.leader();
    int quorum = plan.replicationQuorum();
    int readers = chooseQuorumReaders(leader, quorum, previousReaders);
    List<RegionLatency> predictions = new ArrayList<>();
    for (int region = 0; region < regions.getCount(); region++) {
      int gateway = findBusiestGateway(region);
      ReadStrategy strategy =
          ReplicaSets.contains(readers, gateway) ? ReadStrategy.QUORUM : ReadStrategy.LEADER;
      predictions.add(
          new RegionLatency(
              regions.getName(region),
              predictRead(gateway, leader, quorum, predictConflictWait(leader, quorum)),
              latencies.predictWrite(gateway, leader, quorum),
              strategy.name().toLowerCase(Locale.ROOT)));
    }
    return new PlanEstimate(
        membership.getId(leader),
        quorum,
        membership.getStableConfiguration(quorum).readQuorum(),
        plan.meanLatencyMs(),
        plan.costMs(),
        predictions);
  }

  private int findBusiestGateway(int region) {
    int busiest = Membership.NO_REPLICA;
    for (int gateway = 0; gateway < gatewayWeights.length; gateway++) {
      if (regions.getRegionOf(gateway) == region
          && (busiest < 0 || gatewayWeights[gateway] > gatewayWeights[busiest])) {
        busiest = gateway;
      }
    }
    return busiest;
  }

  private double predictRead(int gateway, int leader, int quorum, double conflictWait) {
    double leaderRead = latencies.predictLeaderRead(gateway, leader);
    double quorumRead = latencies.predictQuorumRound(gateway, quorum) + conflictWait;
    return switch (requiredStrategy) {
      case null -> Math.min(leaderRead, quorumRead);
      case LEADER, LEASE, REGIONAL -> leaderRead;
      case QUORUM -> quorumRead;
    };
  }

  /**
   * Returns a quorum read's mean wait for conflicting entries. One conflict costs half a commit on
   * average; with many, the newest decides and the wait approaches a whole commit.
   */
  private double predictConflictWait(int leader, int quorum) {
    double commitMs = latencies.predictCommit(leader, quorum);
    double probability = -StrictMath.expm1(-conflictsPerCommitMs * commitMs);
    return probability * commitMs * (1 + probability) / 2;
  }
}
