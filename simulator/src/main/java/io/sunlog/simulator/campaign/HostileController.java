package io.sunlog.simulator.campaign;

import io.sunlog.core.quorum.Membership;
import io.sunlog.core.support.ReplicaSets;
import io.sunlog.core.tuning.Controller;
import io.sunlog.core.tuning.Observation;
import io.sunlog.core.tuning.Plan;

/** Asks for random leaders, quorum sizes and read strategies, illegal sizes included. */
final class HostileController implements Controller {
  private static final byte[] NO_STATE = {};
  private static final int UNCHOSEN = -1;

  private final int replicaCount;
  private final RandomChoices choices;
  private final double changeProbability;
  private int replicationQuorum;
  private int quorumReaders;

  /** {@code changeProbability} is that of a change in each plan. */
  HostileController(Membership membership, RandomChoices choices, double changeProbability) {
    replicaCount = membership.getReplicaCount();
    this.choices = choices;
    this.changeProbability = changeProbability;
  }

  @Override
  public Plan choosePlan(Observation observation) {
    if (replicationQuorum == UNCHOSEN) {
      replicationQuorum = observation.quorums().replicationQuorum();
    }
    if (choices.drawBoolean(changeProbability)) {
      replicationQuorum = choices.drawInteger(0, replicaCount + 1);
      if (choices.drawBoolean(0.5)) {
        // The swing between the extremes leaves the smallest intersections.
        replicationQuorum =
            observation.quorums().replicationQuorum() > observation.quorums().readQuorum()
                ? 0
                : replicaCount - 2;
      }
      quorumReaders = choices.random().nextInt() & ReplicaSets.ofAll(replicaCount);
    }
    int leader =
        choices.drawBoolean(changeProbability / 3)
            ? choices.drawIndex(replicaCount)
            : observation.leader();
    return new Plan(leader, replicationQuorum, quorumReaders);
  }

  @Override
  public void startLeadership(byte[] inheritedState, boolean handoff, long nowNanos) {
    replicationQuorum = UNCHOSEN;
  }

  @Override
  public void recordManualMove(int target, long nowNanos) {}

  @Override
  public byte[] exportState(long nowNanos) {
    return NO_STATE;
  }

  @Override
  public byte[] explainPlan(long nowNanos) {
    return NO_STATE;
  }
}
