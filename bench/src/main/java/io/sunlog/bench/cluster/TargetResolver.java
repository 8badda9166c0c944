package io.sunlog.bench.cluster;

import io.sunlog.bench.topology.Topology;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Resolves fault targets to replica ids, against one observation of the cluster. */
public final class TargetResolver {
  private static final String RANDOM = "random";

  private final Topology topology;
  private final List<String> runningIds;
  private final @Nullable Leadership leadership;

  /** {@code leadership} may be null unless {@link #needsLeadership} is true of the targets. */
  TargetResolver(Topology topology, List<String> runningIds, @Nullable Leadership leadership) {
    this.topology = topology;
    this.runningIds = runningIds;
    this.leadership = leadership;
  }

  /** Throws {@link IllegalArgumentException} for a target that this topology cannot resolve. */
  public static void validateTargets(Topology topology, List<String> targets) {
    for (String target : targets) {
      if (!Topology.SYMBOLIC_TARGETS.contains(target)
          && !topology.getReplicaIds().contains(target)
          && !topology.getRegions().contains(target)
          && GatewayId.parseId(target, topology).isEmpty()) {
        throw new IllegalArgumentException(
            "unknown target '%s'; expected a replica %s, a region %s, or one of %s"
                .formatted(
                    target,
                    topology.getReplicaIds(),
                    topology.getRegions(),
                    Topology.SYMBOLIC_TARGETS));
      }
    }
  }

  static boolean needsLeadership(List<String> targets) {
    return targets.stream()
        .anyMatch(target -> Topology.SYMBOLIC_TARGETS.contains(target) && !target.equals(RANDOM));
  }

  /**
   * Returns the distinct ids of each list. Each {@code random} draws a running replica that no
   * other target in any of the lists names.
   */
  List<List<String>> resolveTargetLists(List<List<String>> targetLists, RandomGenerator random) {
    List<String> candidates = new ArrayList<>(runningIds);
    for (List<String> targets : targetLists) {
      validateTargets(topology, targets);
      targets.forEach(target -> candidates.removeAll(resolveFixedTarget(target)));
    }
    List<List<String>> idLists = new ArrayList<>();
    for (List<String> targets : targetLists) {
      Set<String> replicaIds = new LinkedHashSet<>();
      for (String target : targets) {
        if (!target.equals(RANDOM)) {
          replicaIds.addAll(resolveFixedTarget(target));
        } else if (candidates.isEmpty()) {
          throw new IllegalStateException("the target random has no running replica left to draw");
        } else {
          replicaIds.add(candidates.remove(random.nextInt(candidates.size())));
        }
      }
      idLists.add(List.copyOf(replicaIds));
    }
    return idLists;
  }

  private List<String> resolveFixedTarget(String target) {
    return switch (target) {
      case RANDOM -> List.of();
      case "leader" -> List.of(getLeadership().leader());
      case "leader_region" -> topology.getReplicaIds(topology.getRegion(getLeadership().leader()));
      case "nearest" -> List.of(findNearestFollower(getLeadership().leader()));
      case "handoff_target" -> List.of(getHandoffTarget());
      default ->
          topology.getRegions().contains(target) ? topology.getReplicaIds(target) : List.of(target);
    };
  }

  private Leadership getLeadership() {
    return Objects.requireNonNull(leadership, "leadership");
  }

  private String getHandoffTarget() {
    String handoffTarget = getLeadership().handoffTarget();
    if (handoffTarget == null) {
      throw new IllegalStateException("the target handoff_target needs a handoff in progress");
    }
    return handoffTarget;
  }

  private String findNearestFollower(String leader) {
    String leaderRegion = topology.getRegion(leader);
    return runningIds.stream()
        .filter(id -> !id.equals(leader))
        .min(
            Comparator.comparingDouble(
                id -> topology.getRttMs(leaderRegion, topology.getRegion(id))))
        .orElseThrow(
            () -> new IllegalStateException("the target nearest needs a running follower"));
  }
}
