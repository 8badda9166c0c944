package io.sunlog.controller;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Evaluates every permitted plan, and keeps the cheapest overall and in each region. */
final class PlanSearch {
  /** Near-ties go to the smaller replication quorum and to the present leader. */
  private static final double QUORUM_MEMBER_BIAS_MS = 0.5;

  private static final double LEADER_MOVE_BIAS_MS = 1.5;

  private final int presentLeader;
  private final @Nullable CandidatePlan[] bestByRegion;
  private final CandidatePlan best;

  PlanSearch(PlanScorer scorer, Regions regions, Constraints constraints, int presentLeader) {
    this.presentLeader = presentLeader;
    bestByRegion = new CandidatePlan[regions.getCount()];
    CandidatePlan cheapest = null;
    for (int leaders = constraints.leaders(); leaders != 0; leaders &= leaders - 1) {
      int leader = Integer.numberOfTrailingZeros(leaders);
      int region = regions.getRegionOf(leader);
      for (int quorum = constraints.minQuorum(); quorum <= constraints.maxQuorum(); quorum++) {
        CandidatePlan candidate = scorer.evaluatePlan(leader, quorum);
        bestByRegion[region] = chooseCheaper(bestByRegion[region], candidate);
        cheapest = chooseCheaper(cheapest, candidate);
      }
    }
    best = Objects.requireNonNull(cheapest, "the constraints permit no plan");
  }

  CandidatePlan getBest() {
    return best;
  }

  /** Returns null if {@code region} has no permitted leader. */
  @Nullable CandidatePlan getBestInRegion(int region) {
    return bestByRegion[region];
  }

  private CandidatePlan chooseCheaper(@Nullable CandidatePlan first, CandidatePlan second) {
    return first == null || computeRank(second) < computeRank(first) ? second : first;
  }

  private double computeRank(CandidatePlan candidate) {
    return candidate.costMs()
        + QUORUM_MEMBER_BIAS_MS * candidate.replicationQuorum()
        + (candidate.leader() == presentLeader ? 0 : LEADER_MOVE_BIAS_MS);
  }
}
