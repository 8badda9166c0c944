package io.sunlog.controller;

import io.sunlog.controller.Explanation.Pins;
import io.sunlog.controller.Explanation.RegionObservation;
import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.model.support.ReplicaSets;
import io.sunlog.core.tuning.OpenGrant;
import io.sunlog.core.tuning.PendingSale;
import io.sunlog.core.tuning.ReadStrategy;
import io.sunlog.core.tuning.TuningPolicy;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Describes the controller's state to an operator. */
record Explainer(
    Membership membership,
    Regions regions,
    DemandEstimator estimator,
    FailureTracker failures,
    Announcements announcements,
    DecisionHistory history) {
  /** {@code latest} is null before the leader's first observation. */
  Explanation createExplanation(
      @Nullable Evaluation latest,
      int quorumReaders,
      String waitingFor,
      List<PendingSale> pendingSales,
      long nowNanos) {
    TuningPolicy policy = latest == null ? TuningPolicy.AUTOMATIC : latest.observation().policy();
    Demand demand =
        latest == null ? Demand.createEmpty(membership.getReplicaCount()) : latest.demand();
    int pinnedQuorum = policy.pinnedReplicationQuorum();
    ReadStrategy strategy = policy.pinnedReadStrategy();
    return new Explanation(
        policy.controllerEnabled(),
        policy.objective().name().toLowerCase(Locale.ROOT),
        new Pins(
            getReplicaIds(policy.pinnedLeaders()),
            pinnedQuorum == TuningPolicy.UNPINNED ? null : Integer.valueOf(pinnedQuorum),
            strategy == null ? null : strategy.name().toLowerCase(Locale.ROOT)),
        demand.closedLoop(),
        demand.describeRegions(regions),
        latest == null ? List.of() : latest.scorer().describeSales(latest.present(), latest.best()),
        latest == null ? null : latest.costs().describePlan(latest.present(), quorumReaders),
        latest == null ? null : latest.costs().describePlan(latest.best(), quorumReaders),
        latest == null ? List.of() : observeRegions(latest.observation().grants()),
        waitingFor,
        getReplicaIds(
            failures.getAvoidedReplicas(FailureTracker.RECOVERY_SECONDS)
                | (latest == null ? ReplicaSets.EMPTY : latest.observation().slowReplicas())),
        announcements.describeSales(regions, pendingSales, nowNanos),
        history.getDecisions());
  }

  private List<RegionObservation> observeRegions(List<OpenGrant> openGrants) {
    List<RegionObservation> observations = new ArrayList<>();
    for (int region = 0; region < regions.getCount(); region++) {
      int replicas = regions.getReplicas(region);
      List<OpenGrant> held =
          openGrants.stream()
              .filter(grant -> ReplicaSets.contains(replicas, grant.holder()))
              .toList();
      observations.add(
          new RegionObservation(
              regions.getName(region),
              estimator.measureReadLatency(replicas),
              estimator.measureWriteLatency(replicas),
              held.size(),
              held.stream().mapToInt(grant -> grant.scopes().length).sum(),
              getReplicaIds(
                  held.stream()
                      .mapToInt(OpenGrant::witnesses)
                      .reduce(ReplicaSets.EMPTY, (first, second) -> first | second))));
    }
    return observations;
  }

  private List<String> getReplicaIds(int replicas) {
    return IntStream.range(0, membership.getReplicaCount())
        .filter(replica -> ReplicaSets.contains(replicas, replica))
        .mapToObj(membership::getId)
        .toList();
  }
}
