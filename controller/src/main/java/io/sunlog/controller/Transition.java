package io.sunlog.controller;

import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.tuning.Observation;

/**
 * A decided plan that is not yet in force.
 *
 * @param quorumFirst whether the replication quorum changes before the handoff
 */
record Transition(int leader, int replicationQuorum, boolean quorumFirst, double ageSeconds) {
  /** A quorum change that takes longer than this no longer delays the handoff. */
  private static final double QUORUM_STEP_TIMEOUT_SECONDS = 2;

  private static final double TIMEOUT_SECONDS = 5;

  /** Orders the two steps by the worst write latency of the plan that lies between them. */
  static Transition planSteps(CostModel costs, CandidatePlan present, CandidatePlan target) {
    CandidatePlan quorumFirst = costs.evaluatePlan(present.leader(), target.replicationQuorum());
    CandidatePlan leaderFirst = costs.evaluatePlan(target.leader(), present.replicationQuorum());
    return new Transition(
        target.leader(),
        target.replicationQuorum(),
        target.replicationQuorum() != present.replicationQuorum()
            && quorumFirst.worstWriteMs() < leaderFirst.worstWriteMs(),
        0);
  }

  Transition advanceTime(double elapsedSeconds) {
    return new Transition(leader, replicationQuorum, quorumFirst, ageSeconds + elapsedSeconds);
  }

  /** Returns whether the plan is incomplete, still permitted and within its timeout. */
  boolean isActive(Membership membership, Observation observation, Constraints constraints) {
    return !(observation.leader() == leader && hasReachedQuorum(membership, observation))
        && ageSeconds < TIMEOUT_SECONDS
        && constraints.permitsLeader(leader)
        && constraints.permitsQuorum(replicationQuorum);
  }

  int getNextLeader(Membership membership, Observation observation) {
    boolean delayed =
        quorumFirst
            && ageSeconds < QUORUM_STEP_TIMEOUT_SECONDS
            && !hasReachedQuorum(membership, observation);
    return delayed ? observation.leader() : leader;
  }

  private boolean hasReachedQuorum(Membership membership, Observation observation) {
    return observation.quorums().equals(membership.getStableConfiguration(replicationQuorum));
  }
}
