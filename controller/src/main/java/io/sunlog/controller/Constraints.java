package io.sunlog.controller;

import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.model.support.ReplicaSets;
import io.sunlog.core.tuning.Observation;
import io.sunlog.core.tuning.Observation.ReplicaObservation;
import io.sunlog.core.tuning.TuningPolicy;
import java.util.function.Predicate;

/**
 * The plans that pins, exclusions, health, an announcement and a manual move permit.
 *
 * @param leaders the set of permitted leaders, never empty
 */
record Constraints(int leaders, int minQuorum, int maxQuorum) {
  /** {@code saleReplicas} is the set of replicas in the region of a due announcement, or empty. */
  static Constraints deriveConstraints(
      Membership membership,
      Observation observation,
      FailureTracker failures,
      int avoidedLeaders,
      int avoidedPinnedLeaders,
      boolean manual,
      int saleReplicas) {
    int healthy = findHealthyReplicas(observation);
    int healthyCount = ReplicaSets.countMembers(healthy);
    int eligible =
        healthy
            & findReplicas(observation, ReplicaObservation::eligibleLeader)
            & ~observation.policy().excludedLeaders();
    int leaders =
        findLeaders(
            observation, eligible, avoidedLeaders, avoidedPinnedLeaders, manual, saleReplicas);
    TuningPolicy policy = observation.policy();
    int min = policy.getLowestReplicationQuorum(membership);
    int max = membership.getMaxReplicationQuorum();
    if (policy.pinnedReplicationQuorum() != TuningPolicy.UNPINNED) {
      int pinned = Math.clamp(policy.pinnedReplicationQuorum(), min, max);
      return new Constraints(leaders, pinned, pinned);
    }
    if (!policy.controllerEnabled()) {
      int present = Math.max(min, observation.quorums().replicationQuorum());
      return new Constraints(leaders, present, present);
    }
    if ((leaders & ~saleReplicas) == 0) {
      return new Constraints(leaders, min, min);
    }
    // A larger quorum can cost nothing while a replica is missing, and much once it has restarted.
    if (failures.hasRecentOutage()) {
      max = Math.max(min, observation.quorums().replicationQuorum());
    }
    // Commits must survive one more failure.
    return new Constraints(leaders, min, Math.clamp(healthyCount - 1L, min, max));
  }

  /** Returns the set of replicas that may hold or confirm a grant. */
  static int findHolders(Observation observation, FailureTracker failures) {
    return findReplicas(observation, ReplicaObservation::healthy)
        & ~observation.slowReplicas()
        & ~failures.getAvoidedReplicas(FailureTracker.RECOVERY_SECONDS);
  }

  static int findHealthyReplicas(Observation observation) {
    return findReplicas(observation, ReplicaObservation::healthy);
  }

  boolean permitsLeader(int leader) {
    return ReplicaSets.contains(leaders, leader);
  }

  boolean permitsQuorum(int quorum) {
    return quorum >= minQuorum && quorum <= maxQuorum;
  }

  private static int findReplicas(
      Observation observation, Predicate<ReplicaObservation> condition) {
    int replicas = 0;
    for (int replica = 0; replica < observation.replicas().size(); replica++) {
      replicas |= condition.test(observation.replicas().get(replica)) ? ReplicaSets.of(replica) : 0;
    }
    return replicas;
  }

  private static int findLeaders(
      Observation observation,
      int eligible,
      int avoidedLeaders,
      int avoidedPinnedLeaders,
      boolean manual,
      int saleReplicas) {
    int present = ReplicaSets.of(observation.leader()) & ~observation.policy().excludedLeaders();
    int pinned = observation.policy().pinnedLeaders();
    if ((pinned & present) != 0) {
      return present;
    }
    int available = pinned & eligible & ~avoidedPinnedLeaders;
    if (available != 0) {
      return available;
    }
    if (present == ReplicaSets.EMPTY) {
      // An excluded leader hands off under the conditions of a pin to all other replicas.
      int successors = eligible & ~avoidedPinnedLeaders;
      if ((successors & saleReplicas) != 0 && observation.policy().controllerEnabled()) {
        return successors & saleReplicas;
      }
      return successors != 0 ? successors : ReplicaSets.of(observation.leader());
    }
    if (!observation.policy().controllerEnabled()) {
      return present;
    }
    int candidates = present | (eligible & ~avoidedLeaders);
    if ((candidates & saleReplicas) != 0) {
      return candidates & saleReplicas;
    }

    return manual ? present : candidates;
  }
}
