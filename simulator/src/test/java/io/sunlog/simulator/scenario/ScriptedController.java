package io.sunlog.simulator.scenario;

import io.sunlog.controller.WitnessSelector;
import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.model.support.ReplicaSets;
import io.sunlog.core.tuning.Controller;
import io.sunlog.core.tuning.GrantRequest;
import io.sunlog.core.tuning.Observation;
import io.sunlog.core.tuning.OpenGrant;
import io.sunlog.core.tuning.Plan;
import io.sunlog.simulator.cluster.SimulatedTopology;
import java.util.ArrayList;
import java.util.List;

/** Proposes whatever the test has set. All replicas share one instance. */
final class ScriptedController implements Controller {
  private final List<GrantRequest> grantRequests = new ArrayList<>();

  /** The highest index of a grant to revoke, or 0. */
  private long lastRevokedIndex;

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

  /** Requests a grant with the witnesses that the real controller chooses on the paired layout. */
  void requestGrant(int holder, long... scopes) {
    SimulatedTopology topology = SimulatedTopology.createPaired();
    int witnesses =
        new WitnessSelector(topology.membership())
            .chooseWitnesses(
                holder,
                topology.roundTripMicros()[holder],
                ReplicaSets.ofAll(Scenario.REPLICA_COUNT));
    requestGrant(new GrantRequest(holder, witnesses, scopes));
  }

  /** Puts {@code request} into the next plan only. */
  void requestGrant(GrantRequest request) {
    grantRequests.add(request);
  }

  /** Revokes the open grants, in every plan until there are none or a new one is requested. */
  void revokeGrants() {
    revokeGrantsThrough(Long.MAX_VALUE);
  }

  /** As {@link #revokeGrants}, for those whose index is at most {@code lastIndex}. */
  void revokeGrantsThrough(long lastIndex) {
    lastRevokedIndex = lastIndex;
  }

  @Override
  public Plan choosePlan(Observation observation) {
    List<GrantRequest> newGrants = List.copyOf(grantRequests);
    grantRequests.clear();
    if (observation.grants().isEmpty() || !newGrants.isEmpty()) {
      lastRevokedIndex = 0;
    }
    return new Plan(
        leader == Membership.NO_REPLICA ? observation.leader() : leader,
        replicationQuorum,
        quorumReaders,
        newGrants,
        observation.grants().stream()
            .map(OpenGrant::index)
            .filter(index -> index <= lastRevokedIndex)
            .toList());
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
