package io.sunlog.controller;

import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.model.support.ReplicaSets;
import io.sunlog.core.tuning.Observation;
import java.util.Arrays;

/**
 * The period after an election in which the leadership may return to its former region without
 * delay. Retries distort the demand then, so every other move keeps its usual delay.
 */
final class Failover {
  private static final double DURATION_SECONDS = 5;

  private final Regions regions;
  private final int formerLeader;
  private final double[] formerRatesByRegion;
  private double remainingSeconds;

  /** The period is empty after a handoff, and if no former leader is known. */
  Failover(Regions regions, int formerLeader, double[] formerRates, boolean handoff) {
    formerRatesByRegion = regions.sumByRegion(formerRates);
    this.regions = regions;
    this.formerLeader = formerLeader;
    remainingSeconds = handoff || formerLeader == Membership.NO_REPLICA ? 0 : DURATION_SECONDS;
  }

  void advanceTime(double elapsedSeconds) {
    remainingSeconds = Math.max(0, remainingSeconds - elapsedSeconds);
  }

  /** Returns the former leader at the first observation after an election, or else no replica. */
  int getDeposedLeader() {
    return remainingSeconds == DURATION_SECONDS ? formerLeader : Membership.NO_REPLICA;
  }

  int getFormerLeader() {
    return formerLeader;
  }

  boolean allowsImmediateMove(int target) {
    return ReplicaSets.contains(getFormerRegionReplicas(), target);
  }

  /** Returns the former leader's demand of the regions that have no healthy replica now. */
  LostDemand computeLostDemand(Observation observation) {
    if (remainingSeconds == 0) {
      return LostDemand.NONE;
    }
    double[] rates = formerRatesByRegion.clone();
    for (int replica = 0; replica < observation.replicas().size(); replica++) {
      if (observation.replicas().get(replica).healthy()) {
        rates[regions.getRegionOf(replica)] = 0;
      }
    }
    return new LostDemand(Arrays.stream(rates).sum(), Arrays.stream(formerRatesByRegion).sum());
  }

  /** Returns the set of replicas that have failed too recently to lead. */
  int findAvoidedLeaders(FailureTracker failures) {
    int exemptReplicas =
        getFormerRegionReplicas()
            & ~failures.getAvoidedReplicasAtFailover(DURATION_SECONDS - remainingSeconds);
    return failures.getAvoidedReplicas(FailureTracker.RECOVERY_SECONDS) & ~exemptReplicas;
  }

  /** The set is empty once the period has ended. */
  private int getFormerRegionReplicas() {
    return remainingSeconds > 0
        ? regions.getReplicas(regions.getRegionOf(formerLeader))
        : ReplicaSets.EMPTY;
  }
}
