package io.sunlog.controller;

import io.sunlog.controller.Explanation.Decision;
import io.sunlog.controller.Explanation.Pins;
import io.sunlog.core.quorum.Membership;
import io.sunlog.core.support.ReplicaSets;
import io.sunlog.core.tuning.Controller;
import io.sunlog.core.tuning.Observation;
import io.sunlog.core.tuning.Plan;
import io.sunlog.core.tuning.ReadStrategy;
import io.sunlog.core.tuning.TuningPolicy;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Follows the demand with the leader, the replication quorum and each gateway's read strategy. */
public final class AdaptiveController implements Controller {
  private static final double MANUAL_MOVE_SECONDS = 60;

  /** A pause of the leader counts as at most this much evidence. */
  private static final double MAX_EVIDENCE_STEP_SECONDS = 0.3;

  /** Under overload, only a move into a dominant region is considered, and this much slower. */
  private static final double OVERLOAD_EVIDENCE_FACTOR = 0.1;

  /** The results of the latest observation. */
  private record Evaluation(
      TuningPolicy policy, Demand demand, CostModel costs, Candidate present, Candidate best) {}

  private final Membership membership;
  private final Regions regions;
  private DemandEstimator estimator;
  private FailureTracker failures;
  private OverloadTracker overload;
  private DecisionRule rule;
  private DecisionHistory history;
  private @Nullable Transition transition;
  private @Nullable Evaluation latest;
  private int manualLeader;
  private double manualSeconds;
  private int quorumReaders;
  private long previousNanos;

  public AdaptiveController(Membership membership) {
    this.membership = membership;
    regions = new Regions(membership);
    restoreState(ControllerState.createInitial(membership.getReplicaCount(), regions.getCount()));
  }

  @Override
  public void startLeadership(byte[] inheritedState, boolean handoff, long nowNanos) {
    ControllerState state =
        ControllerState.decodeOrCreate(
            inheritedState, membership.getReplicaCount(), regions.getCount());
    restoreState(handoff ? state : state.discardVolatileState());
  }

  @Override
  public Plan choosePlan(Observation observation) {
    double elapsed = latest == null ? 0 : Math.max(0, observation.nowNanos() - previousNanos) / 1e9;
    previousNanos = observation.nowNanos();
    manualSeconds = Math.max(0, manualSeconds - elapsed);
    double evidenceSeconds = Math.min(elapsed, MAX_EVIDENCE_STEP_SECONDS);
    var latencies = new LatencyModel(membership, observation);
    overload.recordLoad(observation, latencies, evidenceSeconds);
    failures.recordHealth(observation, evidenceSeconds, overload.isOverloaded());
    Demand demand = estimator.estimateDemand(observation, elapsed, overload.isOverloaded());
    history.advanceTime(elapsed, demand.measuredLatencyMs());

    int leader = observation.leader();
    var costs =
        new CostModel(
            membership,
            regions,
            observation.policy(),
            latencies,
            demand,
            estimator.getConflictsPerPendingWrite());
    Candidate present = costs.evaluatePlan(leader, observation.quorums().replicationQuorum());
    estimator.calibrateConflicts(costs.predictPendingWrites(present), elapsed);
    Constraints constraints =
        Constraints.deriveConstraints(membership, observation, failures, isManualLeader(leader));
    var search = new PlanSearch(costs, regions, constraints, leader);
    var evaluation = new Evaluation(observation.policy(), demand, costs, present, search.getBest());
    latest = evaluation;

    if (transition != null) {
      transition =
          transition.isActive(membership, observation, constraints)
              ? transition.advanceTime(elapsed)
              : null;
    }
    if (transition == null) {
      transition =
          constraints.permitsLeader(leader)
                  && constraints.permitsQuorum(present.replicationQuorum())
              ? followDemand(evaluation, search, evidenceSeconds)
              : enforceConstraints(evaluation, constraints);
    }
    int quorum = transition == null ? present.replicationQuorum() : transition.replicationQuorum();
    int next = transition == null ? leader : transition.getNextLeader(membership, observation);
    quorumReaders = costs.chooseQuorumReaders(next, quorum, quorumReaders);
    return new Plan(next, quorum, quorumReaders);
  }

  @Override
  public void recordManualMove(int target, long nowNanos) {
    manualLeader = target;
    manualSeconds = MANUAL_MOVE_SECONDS;
    transition = null;
    rule.resetTimers();
    if (latest != null && target != latest.present().leader()) {
      int quorum = latest.present().replicationQuorum();
      recordDecision(latest, latest.costs().evaluatePlan(target, quorum), "manual move");
    }
  }

  @Override
  public byte[] exportState(long nowNanos) {
    return new ControllerState(
            estimator.exportState(),
            failures.exportState(),
            overload.exportState(),
            rule.exportState(),
            transition,
            manualLeader,
            manualSeconds,
            quorumReaders,
            history.getDecisions())
        .encode();
  }

  /** Returns an encoded {@link Explanation} of the latest observation. */
  @Override
  public byte[] explainPlan(long nowNanos) {
    TuningPolicy policy = latest == null ? TuningPolicy.AUTOMATIC : latest.policy();
    Demand demand =
        latest == null ? Demand.createEmpty(membership.getReplicaCount()) : latest.demand();
    int pinnedQuorum = policy.pinnedReplicationQuorum();
    ReadStrategy strategy = policy.pinnedReadStrategy();
    return new Explanation(
            policy.controllerEnabled(),
            new Pins(
                getReplicaIds(policy.pinnedLeaders()),
                pinnedQuorum == TuningPolicy.UNPINNED ? null : Integer.valueOf(pinnedQuorum),
                strategy == null ? null : strategy.name().toLowerCase(Locale.ROOT)),
            demand.closedLoop(),
            demand.describeRegions(regions),
            latest == null ? null : latest.costs().describePlan(latest.present(), quorumReaders),
            latest == null ? null : latest.costs().describePlan(latest.best(), quorumReaders),
            latest == null ? "the leader's first observation" : describeWait(latest),
            getReplicaIds(failures.getAvoidedReplicas(FailureTracker.RECOVERY_SECONDS)),
            history.getDecisions())
        .encode();
  }

  private void restoreState(ControllerState state) {
    estimator = new DemandEstimator(state.demand());
    failures = new FailureTracker(state.failures());
    overload = new OverloadTracker(state.overload());
    rule = new DecisionRule(state.timers());
    history = new DecisionHistory(state.decisions());
    transition = state.transition();
    manualLeader = state.manualLeader();
    manualSeconds = state.manualSeconds();
    quorumReaders = state.quorumReaders();
    latest = null;
  }

  private @Nullable Transition followDemand(
      Evaluation evaluation, PlanSearch search, double elapsedSeconds) {
    Candidate present = evaluation.present();
    Candidate best = evaluation.best();
    int region = regions.getRegionOf(best.leader());
    boolean towardSale =
        evaluation.costs().isDominant(region) && region != regions.getRegionOf(present.leader());
    if (overload.isOverloaded() && !towardSale) {
      rule.resetTimers();
      return null;
    }
    double step =
        overload.isOverloaded() ? OVERLOAD_EVIDENCE_FACTOR * elapsedSeconds : elapsedSeconds;
    rule.advanceTimers(present, search, evaluation.demand().arrivalCount(), step);
    String reason = rule.findDueReason(present, best, region);
    if (reason == null || best.hasSamePlan(present) || !evaluation.costs().hasDemand()) {
      return null;
    }
    rule.recordDeparture(regions.getRegionOf(present.leader()));
    recordDecision(evaluation, best, reason);
    return Transition.planSteps(evaluation.costs(), present, best);
  }

  /** Changes only the parts of the present plan that {@code constraints} forbids. */
  private Transition enforceConstraints(Evaluation evaluation, Constraints constraints) {
    Candidate present = evaluation.present();
    int quorum = present.replicationQuorum();
    boolean keepsLeader = constraints.permitsLeader(present.leader());
    boolean keepsQuorum = constraints.permitsQuorum(quorum);
    var narrowed =
        new Constraints(
            keepsLeader ? ReplicaSets.of(present.leader()) : constraints.leaders(),
            keepsQuorum ? quorum : constraints.minQuorum(),
            keepsQuorum ? quorum : constraints.maxQuorum());
    Candidate target =
        new PlanSearch(evaluation.costs(), regions, narrowed, present.leader()).getBest();
    boolean pinned =
        !keepsLeader || evaluation.policy().pinnedReplicationQuorum() != TuningPolicy.UNPINNED;
    recordDecision(evaluation, target, pinned ? "pin" : "too few healthy replicas");
    return new Transition(target.leader(), target.replicationQuorum(), false, 0);
  }

  private void recordDecision(Evaluation evaluation, Candidate target, String reason) {
    Candidate present = evaluation.present();
    rule.resetTimers();
    history.addDecision(
        new Decision(
            0,
            reason,
            membership.getId(present.leader()),
            present.replicationQuorum(),
            membership.getId(target.leader()),
            target.replicationQuorum(),
            evaluation.demand().describeRegions(regions),
            present.meanLatencyMs() - target.meanLatencyMs(),
            evaluation.demand().measuredLatencyMs(),
            null));
  }

  private String describeWait(Evaluation evaluation) {
    Candidate present = evaluation.present();
    Candidate best = evaluation.best();
    int pinned = evaluation.policy().pinnedLeaders();
    if (transition != null) {
      return "the change to leader "
          + membership.getId(transition.leader())
          + " and w="
          + transition.replicationQuorum()
          + " to complete";
    } else if (pinned != 0 && !ReplicaSets.contains(pinned, present.leader())) {
      return "a pinned replica to be eligible and to stay healthy";
    } else if (!evaluation.policy().controllerEnabled()) {
      return "the controller to be resumed";
    } else if (isManualLeader(present.leader()) && best.hasSamePlan(present)) {
      return "the manual move to expire in " + Math.round(manualSeconds) + " s";
    } else if (overload.isOverloaded()) {
      return "the overload to end";
    } else if (!evaluation.costs().hasDemand()) {
      return "demand";
    }
    return rule.describeWait(present, best, regions.getRegionOf(best.leader()));
  }

  private boolean isManualLeader(int replica) {
    return replica == manualLeader && manualSeconds > 0;
  }

  private List<String> getReplicaIds(int replicas) {
    return IntStream.range(0, membership.getReplicaCount())
        .filter(replica -> ReplicaSets.contains(replicas, replica))
        .mapToObj(membership::getId)
        .toList();
  }
}
