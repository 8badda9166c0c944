package io.sunlog.controller;

import io.sunlog.controller.Explanation.PlanEstimate;
import io.sunlog.controller.Explanation.RegionLatency;
import io.sunlog.controller.ScopeProfile.ScopeClass;
import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.model.support.ReplicaSets;
import io.sunlog.core.tuning.Observation;
import io.sunlog.core.tuning.ReadStrategy;
import io.sunlog.core.tuning.TuningPolicy;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Weighs the predicted latencies of a plan by the demand, for one observation. Each leader and
 * replication quorum is costed with its own best read strategies and grants, not with those in
 * force, so that no grant holds the leader where it is.
 */
final class CostModel {
  /** A gateway starts and stops quorum reads at these ratios to a leader read's latency. */
  private static final double QUORUM_READ_START_RATIO = 0.92;

  private static final double QUORUM_READ_STOP_RATIO = 0.97;
  private static final double MIN_QUORUM_READ_GAIN_MS = 0.5;

  /** The most that the mean latency may give up for a dominant region's writes. */
  private static final double MAX_PENALTY_SHARE = 0.07;

  /** Each gateway's mean latencies. */
  private record Latencies(double[] readMs, double[] writeMs) {}

  /**
   * Each gateway's read latency without grants: of all reads, of those that may use a lease, and of
   * the others.
   */
  private record UngrantedReads(double[] meanMs, double[] leasedMs, double[] clockFreeMs) {}

  private final Membership membership;
  private final Regions regions;
  private final LatencyModel latencies;
  private final Demand demand;
  private final DemandWeights weights;
  private final boolean leaderReadsAllowed;
  private final boolean quorumReadsAllowed;
  private final boolean grantsAllowed;
  private final double conflictsPerCommitMs;
  private final List<ScopeClass> scopeClasses;
  private final Holders holders;
  private final double dominantFloorMs;

  /** {@code permittedHolders} is the set of replicas that may hold or confirm a grant. */
  CostModel(
      Membership membership,
      Regions regions,
      Observation observation,
      LatencyModel latencies,
      Demand demand,
      List<ScopeClass> scopeClasses,
      int permittedHolders) {
    this.membership = membership;
    this.regions = regions;
    this.demand = demand;
    this.latencies = latencies;
    weights = new DemandWeights(regions, demand);
    TuningPolicy policy = observation.policy();
    leaderReadsAllowed = policy.pinnedReadStrategy() != ReadStrategy.QUORUM;
    quorumReadsAllowed =
        !leaderReadsAllowed
            || (policy.controllerEnabled() && policy.allowsStrategy(ReadStrategy.QUORUM));
    grantsAllowed = policy.controllerEnabled() && policy.allowsStrategy(ReadStrategy.REGIONAL);
    this.scopeClasses = grantsAllowed ? scopeClasses : List.of();
    conflictsPerCommitMs = demand.conflictsPerPendingWrite() * demand.getTotalWriteRate() / 1000;
    dominantFloorMs =
        IntStream.range(0, membership.getReplicaCount())
            .mapToDouble(
                leader -> predictDominantWrite(leader, membership.getMinReplicationQuorum()))
            .min()
            .orElseThrow();
    holders = new Holders(membership, regions, observation, latencies, weights, permittedHolders);
  }

  boolean allowsGrants() {
    return grantsAllowed;
  }

  DemandWeights getWeights() {
    return weights;
  }

  /** Returns the expected number of appended writes that are not committed. */
  double predictPendingWrites(CandidatePlan plan) {
    double commitMs = latencies.predictCommit(plan.leader(), plan.replicationQuorum());
    return demand.getTotalWriteRate() * commitMs / 1000;
  }

  CandidatePlan evaluatePlan(int leader, int quorum) {
    if (!weights.hasDemand()) {
      return new CandidatePlan(leader, quorum, 0, 0, 0, 0);
    }
    Latencies predicted = predictLatencies(leader, quorum);
    double latencySum = 0;
    double worstWrite = 0;
    for (int gateway = 0; gateway < membership.getReplicaCount(); gateway++) {
      latencySum +=
          demand.readRates()[gateway] * predicted.readMs()[gateway]
              + Demand.WRITE_WEIGHT * demand.writeRates()[gateway] * predicted.writeMs()[gateway];
      if (weights.getWeight(gateway) > 0.001 * weights.getTotalWeight()) {
        worstWrite = Math.max(worstWrite, latencies.predictWrite(gateway, leader, quorum));
      }
    }
    double meanMs = latencySum / weights.getTotalWeight();
    double dominantWriteMs = predictDominantWrite(leader, quorum);
    double penaltyMs =
        weights.getDominance()
            * Math.min(dominantWriteMs - dominantFloorMs, MAX_PENALTY_SHARE * meanMs);
    return new CandidatePlan(
        leader,
        quorum,
        meanMs + penaltyMs,
        meanMs,
        worstWrite,
        weights.hasSale() ? dominantWriteMs : 0);
  }

  /** Returns the set of gateways for which a quorum read is faster than a leader read. */
  int chooseQuorumReaders(int leader, int quorum, int previousReaders) {
    if (!leaderReadsAllowed || !quorumReadsAllowed) {
      return quorumReadsAllowed ? ReplicaSets.ofAll(membership.getReplicaCount()) : 0;
    }
    double conflictWait = predictConflictWait(leader, quorum);
    int readers = 0;
    for (int gateway = 0; gateway < membership.getReplicaCount(); gateway++) {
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

  /** Returns the costs of single grants under this plan, or null if the policy allows none. */
  @Nullable GrantCosts createGrantCosts(int leader, int quorum) {
    if (!grantsAllowed) {
      return null;
    }
    int count = membership.getReplicaCount();
    UngrantedReads ungranted = predictUngrantedReads(leader, quorum);
    double[][] readSavings = new double[count][count];
    double[][] writeDetours = new double[count][count];
    double[] intentLifetimes = new double[count];
    for (int holder = 0; holder < count; holder++) {
      intentLifetimes[holder] = latencies.predictWrite(holder, leader, quorum);
      for (int gateway = 0; gateway < count; gateway++) {
        readSavings[holder][gateway] =
            demand.scales()[gateway] * predictReadSaving(gateway, holder, ungranted);
        writeDetours[holder][gateway] =
            demand.scales()[gateway]
                * Demand.WRITE_WEIGHT
                * latencies.predictDetour(gateway, holder, leader);
      }
    }
    return new GrantCosts(
        regions,
        holders,
        leader,
        readSavings,
        writeDetours,
        intentLifetimes,
        IntStream.range(0, count).mapToDouble(weights::getPriority).toArray(),
        regions.sumByRegion(
            IntStream.range(0, count)
                .mapToDouble(gateway -> demand.readRates()[gateway] / demand.scales()[gateway])
                .toArray()));
  }

  /** Describes {@code plan}, with the read strategy of each region's busiest gateway. */
  PlanEstimate describePlan(CandidatePlan plan, int previousReaders) {
    int leader = plan.leader();
    int quorum = plan.replicationQuorum();
    int readers = chooseQuorumReaders(leader, quorum, previousReaders);
    Latencies predicted = predictLatencies(leader, quorum);
    List<RegionLatency> predictions = new ArrayList<>();
    for (int region = 0; region < regions.getCount(); region++) {
      int gateway =
          weights.findBusiestGateway(region, ReplicaSets.ofAll(membership.getReplicaCount()));
      ReadStrategy strategy =
          ReplicaSets.contains(readers, gateway)
              ? ReadStrategy.QUORUM
              : latencies.getLeaderReadStrategy(gateway);
      predictions.add(
          new RegionLatency(
              regions.getName(region),
              regions.computeMean(region, predicted.readMs(), demand.readRates()),
              regions.computeMean(region, predicted.writeMs(), demand.writeRates()),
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

  /** Returns the mean latency of the dominant region's writes, or 0 if there is none. */
  private double predictDominantWrite(int leader, int quorum) {
    double sum = 0;
    double weight = 0;
    for (int gateway = 0; gateway < membership.getReplicaCount(); gateway++) {
      if (weights.isDominant(regions.getRegionOf(gateway))) {
        sum += demand.writeRates()[gateway] * latencies.predictWrite(gateway, leader, quorum);
        weight += demand.writeRates()[gateway];
      }
    }
    return weight > 0 ? sum / weight : 0;
  }

  /** Predicts the latencies with every class of scopes granted that gains by it. */
  private Latencies predictLatencies(int leader, int quorum) {
    int count = membership.getReplicaCount();
    UngrantedReads ungranted = predictUngrantedReads(leader, quorum);
    var predicted = new Latencies(ungranted.meanMs(), new double[count]);
    for (int gateway = 0; gateway < count; gateway++) {
      predicted.writeMs()[gateway] = latencies.predictWrite(gateway, leader, quorum);
    }
    double[] savings = new double[count];
    double[] detours = new double[count];
    for (ScopeClass scopes : scopeClasses) {
      int holder = holders.getHolder(scopes.region());
      if (holder == Membership.NO_REPLICA) {
        continue;
      }
      double localShare =
          LatencyModel.predictLocalReadShare(
              scopes.scopeWriteRate(), latencies.predictWrite(holder, leader, quorum));
      double gain = 0;
      for (int gateway = 0; gateway < count; gateway++) {
        savings[gateway] =
            localShare
                * scopes.readShares()[gateway]
                * predictReadSaving(gateway, holder, ungranted);
        detours[gateway] =
            scopes.writeShares()[gateway] * latencies.predictDetour(gateway, holder, leader);
        gain +=
            weights.getPriority(gateway)
                * (demand.readRates()[gateway] * savings[gateway]
                    - Demand.WRITE_WEIGHT * demand.writeRates()[gateway] * detours[gateway]);
      }
      for (int gateway = 0; gateway < count && gain > 0; gateway++) {
        predicted.readMs()[gateway] -= savings[gateway];
        predicted.writeMs()[gateway] += detours[gateway];
      }
    }
    return predicted;
  }

  /** Returns the mean time that a grant to {@code holder} saves a read without a conflict. */
  private double predictReadSaving(int gateway, int holder, UngrantedReads ungranted) {
    double leaseShare = latencies.getLeaseShare(gateway);
    return leaseShare
            * LatencyModel.computeReadSaving(
                latencies.predictLeasedRegionalRead(gateway, holder), ungranted.leasedMs()[gateway])
        + (1 - leaseShare)
            * LatencyModel.computeReadSaving(
                holders.getWitnessedRead(gateway, holder), ungranted.clockFreeMs()[gateway]);
  }

  private UngrantedReads predictUngrantedReads(int leader, int quorum) {
    double conflictWait = predictConflictWait(leader, quorum);
    int count = membership.getReplicaCount();
    var reads = new UngrantedReads(new double[count], new double[count], new double[count]);
    for (int gateway = 0; gateway < count; gateway++) {
      double leaderMs =
          leaderReadsAllowed ? latencies.predictLeaderRead(gateway, leader) : Double.MAX_VALUE;
      double quorumMs =
          quorumReadsAllowed
              ? latencies.predictQuorumRound(gateway, quorum) + conflictWait
              : Double.MAX_VALUE;
      reads.meanMs()[gateway] = Math.min(leaderMs, quorumMs);
      reads.leasedMs()[gateway] =
          quorumMs < leaderMs ? quorumMs : latencies.predictLeasedRead(gateway, leader);
      reads.clockFreeMs()[gateway] =
          quorumMs < leaderMs ? quorumMs : latencies.predictClockFreeRead(gateway, leader);
    }
    return reads;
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
