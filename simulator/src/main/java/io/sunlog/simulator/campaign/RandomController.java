package io.sunlog.simulator.campaign;

import io.sunlog.controller.WitnessSelector;
import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.model.support.ReplicaSets;
import io.sunlog.core.tuning.Controller;
import io.sunlog.core.tuning.GrantRequest;
import io.sunlog.core.tuning.Observation;
import io.sunlog.core.tuning.OpenGrant;
import io.sunlog.core.tuning.Plan;
import io.sunlog.core.tuning.ScopeDemand;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** Asks for random leaders, quorum sizes, read strategies and grants, illegal sizes included. */
final class RandomController implements Controller {
  private static final byte[] NO_STATE = {};
  private static final int UNCHOSEN = -1;

  private final int replicaCount;
  private final int legalWitnessCount;
  private final WitnessSelector selector;
  private final RandomChoices choices;
  private final double changeProbability;
  private final double revocationProbability;
  private final Set<Long> knownScopes = new TreeSet<>();
  private int replicationQuorum;
  private int quorumReaders;

  /**
   * {@code changeProbability} is that of a change in each plan, and {@code revocationProbability}
   * that of the revocation of each open grant.
   */
  RandomController(
      Membership membership,
      RandomChoices choices,
      double changeProbability,
      double revocationProbability) {
    this.revocationProbability = revocationProbability;
    replicaCount = membership.getReplicaCount();
    legalWitnessCount = membership.getTermConfirmationQuorum();
    selector = new WitnessSelector(membership);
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
        // Alternating between the extremes leaves the smallest intersections.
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
    List<Long> revokedGrants =
        observation.grants().stream()
            .filter(_ -> choices.drawBoolean(revocationProbability))
            .map(OpenGrant::index)
            .toList();
    return new Plan(
        leader, replicationQuorum, quorumReaders, drawGrants(observation), revokedGrants);
  }

  @Override
  public void recordScopeDemand(int gateway, ScopeDemand demand, long nowNanos) {
    Arrays.stream(demand.scopes()).forEach(knownScopes::add);
  }

  private List<GrantRequest> drawGrants(Observation observation) {
    long[] scopes =
        knownScopes.stream()
            .filter(_ -> choices.drawBoolean(0.5))
            .mapToLong(Long::longValue)
            .toArray();
    if (!choices.drawBoolean(0.4)) {
      return List.of();
    }
    int holder = choices.drawIndex(replicaCount);
    int nearest =
        selector.chooseWitnesses(
            holder,
            observation.replicas().get(holder).roundTripMicros(),
            ReplicaSets.ofAll(replicaCount));
    // Gateways rarely use a grant with distant witnesses.
    int witnesses =
        nearest != ReplicaSets.EMPTY && choices.drawBoolean(0.7) ? nearest : ReplicaSets.of(holder);
    int witnessCount =
        choices.drawBoolean(0.9) ? legalWitnessCount : choices.drawInteger(1, replicaCount);

    while (ReplicaSets.countMembers(witnesses) < witnessCount) {
      witnesses |= ReplicaSets.of(choices.drawIndex(replicaCount));
    }
    return List.of(new GrantRequest(holder, witnesses, scopes));
  }

  @Override
  public void startLeadership(
      byte[] inheritedState, long stateAgeNanos, boolean handoff, long nowNanos) {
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
