package io.sunlog.simulator.scenario;

import io.sunlog.core.quorum.Membership;
import io.sunlog.core.support.ReplicaSets;
import io.sunlog.core.tuning.Controller;
import io.sunlog.core.tuning.Observation;
import io.sunlog.core.tuning.Plan;

/** Proposes whatever the test has set. All replicas share one instance. */
final class ScriptedController implements Controller {
  private int leader = Membership.NO_REPLICA;
  private int replicationQuorum = 3;
  private int quorumReaders = ReplicaSets.EMPTY;

  /** {@link Membership#NO_REPLICA} keeps the present leader. */
  void setLeader(int leader) {
    this.leader = leader;
  }

  void setReplicationQuorum(int replicationQuorum) {
    this.replicationQuorum = replicationQuorum;
  }

  void setQuorumReaders(int quorumReaders) {
    this.quorumReaders = quorumReaders;
  }

  @Override
  public Plan choosePlan(Observation observation) {
    return new Plan(
        leader == Membership.NO_REPLICA ? observation.leader() : leader,
        replicationQuorum,
        quorumReaders);
  }

  @Override
  public void startLeadership(
      byte[] inheritedState, long stateAgeNanos, boolean handoff, long nowNanos) {}

  @Override
  public void recordManualMove(int target, long nowNanos) {}

  @Override
  public byte[] exportState(long nowNanos) {
    return new byte[0];
  }

  @Override
  public byte[] explainPlan(long nowNanos) {
    return new byte[0];
  }
}
