package io.sunlog.simulator.testbed;

import io.sunlog.core.model.quorum.Membership;
import io.sunlog.simulator.testbed.Scenario.Fault;
import io.sunlog.simulator.testbed.Scenario.Phase;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** The true demand and network at one time, and the latencies that any plan would have in them. */
final class Conditions {
  static final double WRITE_WEIGHT = 4;

  private static final double SYNC_MS = 1.5;
  private static final double UNREACHABLE_MS = 5000;
  private static final double HOME_SALE_SHARE = 0.9;
  private static final double OTHER_SALE_SHARE = 0.3;
  private static final double FOREIGN_CATALOG_SHARE = 0.1;

  /** The rate of a closed-loop client that the conflict models assume. */
  private static final double CLOSED_LOOP_CLIENT_RATE = 20;

  /** The middle of the range in which the controller begins to count an event as hot. */
  private static final double HOT_SHARE = 0.015;

  final boolean[] running;
  final double[] syncMs;
  final double[][] roundTripMs;
  final double readShare;

  /** The offered operations per second, or the closed-loop clients, by gateway. */
  final double[] demand;

  /** The share of each gateway's operations that goes to each group of scopes. */
  final double[][] groupShares;

  private final Scenario scenario;
  private final double[][] replyMs;
  private final double[][] acknowledgementMs;
  private final double[] scopeWriteRates;
  private final double quorumConflictShare;

  /** {@code progress} is the completed share of the ramp from {@code previous}. */
  Conditions(Scenario scenario, Phase previous, Phase phase, double progress, List<Fault> faults) {
    this.scenario = scenario;
    int count = scenario.getReplicaCount();
    running = new boolean[count];
    syncMs = new double[count];
    double[] linkMs = new double[count];
    Arrays.fill(running, true);
    Arrays.fill(syncMs, SYNC_MS);
    for (Fault fault : faults) {
      running[fault.replica()] &= !fault.down();
      syncMs[fault.replica()] += fault.syncMs();
      linkMs[fault.replica()] += fault.linkMs();
    }
    roundTripMs = new double[count][count];
    replyMs = new double[count][];
    acknowledgementMs = new double[count][];
    for (int source = 0; source < count; source++) {
      double[] row = roundTripMs[source];
      for (int target = 0; target < count; target++) {
        double roundTrip = scenario.roundTripMs()[source][target] + linkMs[source] + linkMs[target];
        row[target] =
            !running[source] || !running[target]
                ? UNREACHABLE_MS
                : source == target ? 0 : roundTrip;
      }
      replyMs[source] = Arrays.stream(row).sorted().toArray();
      acknowledgementMs[source] =
          IntStream.range(0, count)
              .mapToDouble(peer -> row[peer] + syncMs[peer])
              .sorted()
              .toArray();
    }
    readShare = interpolateValue(previous.readShare(), phase.readShare(), progress);
    demand = new double[count];
    groupShares = new double[count][];
    scopeWriteRates = new double[scenario.getGroupCount()];
    double rate = interpolateValue(previous.rate(), phase.rate(), progress);
    double writesPerDemand =
        (1 - readShare) * (scenario.closedLoop() ? CLOSED_LOOP_CLIENT_RATE : 1);
    for (int gateway = 0; gateway < count; gateway++) {
      int region = scenario.regionByReplica()[gateway];
      double share =
          interpolateValue(previous.regionShares()[region], phase.regionShares()[region], progress);
      demand[gateway] = running[gateway] ? rate * share / countRunning(region) : 0;
      groupShares[gateway] = computeGroupShares(region, phase.saleRegions());
      for (int group = 0; group < scopeWriteRates.length; group++) {
        scopeWriteRates[group] +=
            writesPerDemand
                * demand[gateway]
                * groupShares[gateway][group]
                / Scenario.SCOPES_PER_GROUP;
      }
    }
    quorumConflictShare =
        1
            - StrictMath.pow(
                0.9, rate * writesPerDemand / scenario.conflicts().tenPercentWriteRate());
  }

  double getQuorumConflictShare() {
    return quorumConflictShare;
  }

  /** Returns the operations per second, a write weighing {@link #WRITE_WEIGHT}. */
  double getTotalWeight() {
    return Arrays.stream(demand).sum() * weighLatencies(1, 1);
  }

  double weighLatencies(double readMs, double writeMs) {
    return readShare * readMs + WRITE_WEIGHT * (1 - readShare) * writeMs;
  }

  /** Returns the set of regions with an open sale, given the set {@code previousSales}. */
  int findOpenSales(int previousSales) {
    double writeRate = Scenario.SCOPES_PER_GROUP * Arrays.stream(scopeWriteRates).sum();
    double totalRate = writeRate * Math.max(1, 0.1 / Math.max(1e-9, 1 - readShare));
    double[] saleRates = new double[scenario.getRegionCount()];
    for (int group = 0; group < scopeWriteRates.length; group++) {
      if (scopeWriteRates[group] >= HOT_SHARE * totalRate) {
        saleRates[findHome(group)] += Scenario.SCOPES_PER_GROUP * scopeWriteRates[group];
      }
    }
    if (Arrays.stream(saleRates).allMatch(rate -> rate < (previousSales == 0 ? 300 : 150))) {
      return 0;
    }
    return IntStream.range(0, saleRates.length)
        .filter(
            region ->
                saleRates[region] > ((previousSales & (1 << region)) == 0 ? 0.1 : 0.05) * totalRate)
        .map(region -> 1 << region)
        .sum();
  }

  /** Returns the highest mean write latency of any region in the set {@code sales}, or 0. */
  double getSlowestSaleMs(int sales, int leader, int quorum) {
    double[] meanMs = new double[scenario.getRegionCount()];
    for (int gateway = 0; gateway < running.length; gateway++) {
      int region = scenario.regionByReplica()[gateway];
      if (running[gateway] && (sales & (1 << region)) != 0) {
        meanMs[region] +=
            getWriteMs(gateway, Membership.NO_REPLICA, leader, quorum) / countRunning(region);
      }
    }
    return Arrays.stream(meanMs).max().orElseThrow();
  }

  double getCommitMs(int leader, int quorum) {
    return acknowledgementMs[leader][quorum - 1];
  }

  double getLeaseReadMs(int gateway, int leader) {
    return Math.max(roundTripMs[gateway][leader], replyMs[gateway][1]);
  }

  double getQuorumReadMs(int gateway, int leader, int quorum) {
    return replyMs[gateway][running.length - quorum]
        + quorumConflictShare * 0.75 * getCommitMs(leader, quorum);
  }

  /** {@code holder} may be {@link Membership#NO_REPLICA}, here and below. */
  double getWriteMs(int gateway, int holder, int leader, int quorum) {
    double directMs = roundTripMs[gateway][leader];
    double outboundMs =
        isHolder(holder) ? roundTripMs[gateway][holder] + roundTripMs[holder][leader] : directMs;
    return (outboundMs + directMs) / 2 + getCommitMs(leader, quorum);
  }

  /** Returns the share of a group's reads that no pending write keeps from {@code holder}. */
  double getRegionalShare(int group, int holder, int leader, int quorum) {
    if (!isHolder(holder)) {
      return 0;
    }
    double intentCount = scopeWriteRates[group] * getWriteMs(holder, holder, leader, quorum) / 1000;
    Scenario.Conflicts conflicts = scenario.conflicts();
    return 1
        + conflicts.maxRegionalShare() * StrictMath.expm1(-conflicts.perIntent() * intentCount);
  }

  double getReadMs(int gateway, int holder, double regionalShare, double ungrantedMs) {
    if (!isHolder(holder)) {
      return ungrantedMs;
    }
    double regionalMs = gateway == holder ? replyMs[holder][1] : roundTripMs[gateway][holder];
    return ungrantedMs - regionalShare * Math.max(0, ungrantedMs - regionalMs);
  }

  private boolean isHolder(int holder) {
    return holder != Membership.NO_REPLICA && running[holder];
  }

  private int findHome(int group) {
    double[] rates = new double[scenario.getRegionCount()];
    int home = 0;
    for (int gateway = 0; gateway < running.length; gateway++) {
      int region = scenario.regionByReplica()[gateway];
      rates[region] += demand[gateway] * groupShares[gateway][group];
      home = rates[region] > rates[home] ? region : home;
    }
    return home;
  }

  private int countRunning(int region) {
    return (int)
        IntStream.range(0, running.length)
            .filter(replica -> running[replica] && scenario.regionByReplica()[replica] == region)
            .count();
  }

  private double[] computeGroupShares(int region, int saleRegions) {
    double[] shares = new double[scenario.getGroupCount()];
    int regionCount = scenario.getRegionCount();
    boolean selling = (saleRegions & (1 << region)) != 0;
    double saleShare = saleRegions == 0 ? 0 : selling ? HOME_SALE_SHARE : OTHER_SALE_SHARE;
    int sales = selling ? 1 << region : saleRegions;
    for (int other = 0; other < regionCount; other++) {
      shares[Scenario.getGroup(other, true)] =
          (sales & (1 << other)) == 0 ? 0 : saleShare / Integer.bitCount(sales);
      shares[Scenario.getGroup(other, false)] =
          (1 - saleShare)
              * (other == region
                  ? 1 - FOREIGN_CATALOG_SHARE
                  : FOREIGN_CATALOG_SHARE / (regionCount - 1));
    }
    return shares;
  }

  private static double interpolateValue(double from, double to, double progress) {
    return from + (to - from) * progress;
  }
}
