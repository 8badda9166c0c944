package io.sunlog.controller;

import io.sunlog.controller.Explanation.Decision;
import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.model.support.ReplicaSets;
import io.sunlog.core.tuning.Controller;
import io.sunlog.core.tuning.Objective;
import io.sunlog.core.tuning.Observation;
import io.sunlog.core.tuning.PendingSale;
import io.sunlog.core.tuning.Plan;
import io.sunlog.core.tuning.ScopeDemand;
import io.sunlog.core.tuning.TuningPolicy;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Follows the demand with the leader, the replication quorum, the read strategies and the grants.
 */
public final class AdaptiveController implements Controller {
  private static final double MANUAL_MOVE_SECONDS = 60;
  private static final double ANNOUNCEMENT_LEAD_SECONDS = SALE_LEAD_MILLIS / 1e3;

  /** One interval between plans, and one for a late plan and the handoff's fsyncs. */
  private static final double MIN_ANNOUNCEMENT_LEAD_SECONDS = 0.25;

  /** A pause of the leader counts as at most this much evidence. */
  private static final double MAX_EVIDENCE_STEP_SECONDS = 0.3;

  private final Membership membership;
  private final DecisionRule rule;
  private final Regions regions;
  private final GrantPlanner grants;
  private DemandEstimator estimator;
  private SaleTracker sales;
  private List<LeaseShareMeter> leaseShareMeters;
  private FailureTracker failures;
  private RegionOutages outages;
  private OverloadTracker overload;
  private DecisionTimers timers;
  private DecisionHistory history;
  private Announcements announcements;
  private Failover failover;
  private int saleRegion;
  private @Nullable Transition transition;
  private @Nullable Evaluation latest;
  private int manualLeader;
  private double manualSeconds;
  private int quorumReaders;
  private long previousNanos;

  /** The time to which the ages in {@link #history} refer. */
  private long historyNanos;

  public AdaptiveController(Membership membership) {
    this(membership, DecisionRule.GRADED);
  }

  public AdaptiveController(Membership membership, DecisionRule rule) {
    this.rule = rule;
    this.membership = membership;
    regions = new Regions(membership);
    grants = new GrantPlanner(membership.getReplicaCount(), regions);
    failover =
        new Failover(
            regions,
            Membership.NO_REPLICA,
            new double[membership.getReplicaCount()],
            /* handoff= */ false);
    restoreState(
        ControllerState.createInitial(membership.getReplicaCount(), regions.getCount()), 0, 0);
  }

  @Override
  public void startLeadership(
      byte[] inheritedState, long stateAgeNanos, boolean handoff, long nowNanos) {
    ControllerState state =
        ControllerState.decodeOrCreate(
            inheritedState, membership.getReplicaCount(), regions.getCount());
    restoreState(handoff ? state : state.discardVolatileState(), stateAgeNanos, nowNanos);
    double[] formerRates =
        state.demand().gateways().stream()
            .mapToDouble(rates -> rates.reads() + rates.writes())
            .toArray();
    failover = new Failover(regions, state.leader(), formerRates, handoff);
  }

  @Override
  public Plan choosePlan(Observation observation) {
    double elapsed = latest == null ? 0 : Math.max(0, observation.nowNanos() - previousNanos) / 1e9;
    previousNanos = observation.nowNanos();
    manualSeconds = Math.max(0, manualSeconds - elapsed);
    failover.advanceTime(elapsed);
    double evidenceSeconds = Math.min(elapsed, MAX_EVIDENCE_STEP_SECONDS);
    var latencies = new LatencyModel(membership, observation, measureLeaseShares(observation));
    overload.recordLoad(observation, latencies, evidenceSeconds);
    failures.recordHealth(
        observation, evidenceSeconds, overload.isOverloaded(), failover.getDeposedLeader());
    outages.recordHealth(failures, evidenceSeconds);
    Demand demand =
        estimator.estimateDemand(
            observation, elapsed, overload.isOverloaded(), failover.computeLostDemand(observation));
    sales.updateSales(observation, demand, failover.getDeposedLeader(), evidenceSeconds);
    history.advanceTime(
        Math.max(0, observation.nowNanos() - historyNanos) / 1e9, demand.measuredLatencyMs());
    historyNanos = observation.nowNanos();

    int leader = observation.leader();
    var costs =
        new CostModel(
            membership,
            regions,
            observation,
            latencies,
            demand,
            grants.listClasses(demand),
            Constraints.findHolders(observation, failures));
    saleRegion =
        announcements.findDueRegion(
            observation.nowNanos(),
            region -> costs.getWeights().isDominant(region) || sales.hasSale(region),
            region -> computeLeadSeconds(region, observation, costs.getWeights(), latencies));
    int saleReplicas = saleRegion == Regions.NO_REGION ? 0 : regions.getReplicas(saleRegion);
    Constraints constraints =
        Constraints.deriveConstraints(
            membership,
            observation,
            failures,
            outages.removeRecoveredReplicas(failover.findAvoidedLeaders(failures), failures),
            outages.removeRecoveredReplicas(
                failures.getAvoidedReplicas(FailureTracker.PINNED_RECOVERY_SECONDS), failures),
            isManualLeader(leader),
            saleReplicas);
    var scorer =
        new PlanScorer(
            costs, latencies, regions, observation, demand, sales.getSales(), constraints);
    CandidatePlan present = scorer.evaluatePlan(leader, observation.quorums().replicationQuorum());
    estimator.calibrateConflicts(costs.predictPendingWrites(present), elapsed);
    var search = new PlanSearch(scorer, regions, constraints, leader);
    var evaluation = new Evaluation(observation, demand, costs, scorer, present, search.getBest());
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
    // Costs measured under overload would be queueing, so the earlier ones stay.
    if (!overload.isOverloaded() || !grants.hasCosts() || !costs.allowsGrants()) {
      grants.setCosts(costs.createGrantCosts(next, quorum));
    }
    grants.setSaleRegion(saleRegion);
    grants.recordGrants(observation.grants(), observation.nowNanos(), evidenceSeconds);
    // Until an announced sale is confirmed, its events' first readers say nothing about it.
    boolean granting =
        next == leader && !overload.isOverloaded() && saleRegion == Regions.NO_REGION;
    return new Plan(
        next,
        quorum,
        quorumReaders,
        granting ? grants.chooseNewGrants() : List.of(),
        grants.chooseRevocations(observation.grants()));
  }

  @Override
  public void recordScopeDemand(int gateway, ScopeDemand demand, long nowNanos) {
    sales.recordDemand(gateway, demand, nowNanos);
    grants.recordDemand(gateway, demand, nowNanos);
  }

  @Override
  public void recordManualMove(int target, long nowNanos) {
    announcements.cancelHoldingSales();
    manualLeader = target;
    manualSeconds = MANUAL_MOVE_SECONDS;
    recordExternalMove(target, "manual move");
  }

  @Override
  public void recordForcedMove(int target, String reason) {
    recordExternalMove(target, reason);
  }

  private void recordExternalMove(int target, String reason) {
    transition = null;
    timers.resetTimers();
    if (latest != null && target != latest.present().leader()) {
      int quorum = latest.present().replicationQuorum();
      recordDecision(latest, latest.costs().evaluatePlan(target, quorum), reason);
    }
  }

  @Override
  public boolean announceSale(String region, long delayNanos, long nowNanos) {
    return announcements.addSale(regions.findRegion(region), delayNanos, nowNanos);
  }

  @Override
  public void cancelAnnouncements(String region) {
    announcements.cancelSales(regions.findRegion(region));
  }

  @Override
  public byte[] exportState(long nowNanos) {
    return new ControllerState(
            latest == null ? failover.getFormerLeader() : latest.observation().leader(),
            estimator.exportState(),
            sales.exportState(),
            failures.exportState(),
            outages.exportState(),
            overload.exportState(),
            timers.exportState(),
            transition,
            manualLeader,
            manualSeconds,
            quorumReaders,
            announcements.listSales(nowNanos),
            history.getDecisions())
        .encode();
  }

  /** Returns an encoded {@link Explanation} of the latest observation. */
  @Override
  public byte[] explainPlan(long nowNanos) {
    return explainPlan(List.of(), nowNanos);
  }

  @Override
  public byte[] explainPlan(List<PendingSale> pendingSales, long nowNanos) {
    return new Explainer(membership, regions, estimator, failures, announcements, history)
        .createExplanation(
            latest,
            quorumReaders,
            latest == null ? "the leader's first observation" : describeWait(latest),
            pendingSales,
            nowNanos)
        .encode();
  }

  private double[] measureLeaseShares(Observation observation) {
    double[] shares = new double[leaseShareMeters.size()];
    for (int gateway = 0; gateway < shares.length; gateway++) {
      shares[gateway] =
          leaseShareMeters
              .get(gateway)
              .measureShare(observation.replicas().get(gateway), observation.policy().leaseMode());
    }
    return shares;
  }

  private void restoreState(ControllerState state, long stateAgeNanos, long nowNanos) {
    announcements = new Announcements(state.sales(), nowNanos - stateAgeNanos);
    saleRegion = Regions.NO_REGION;
    estimator = new DemandEstimator(state.demand(), Math.max(0, stateAgeNanos) / 1e9);
    sales = new SaleTracker(membership.getReplicaCount(), regions, state.openSales(), nowNanos);
    leaseShareMeters =
        Stream.generate(LeaseShareMeter::new).limit(membership.getReplicaCount()).toList();
    failures = new FailureTracker(state.failures());
    outages = new RegionOutages(regions, state.outages());
    overload = new OverloadTracker(state.overload());
    timers = new DecisionTimers(rule, state.timers());
    history = new DecisionHistory(state.decisions());
    history.advanceTime(Math.max(0, stateAgeNanos) / 1e9, null);
    historyNanos = nowNanos;
    transition = state.transition();
    manualLeader = state.manualLeader();
    manualSeconds = state.manualSeconds();
    quorumReaders = state.quorumReaders();
    latest = null;
    grants.startLeadership();
  }

  /**
   * While another sale is running, a move for an announcement leaves just the time to settle: the
   * handoff's way to the new leader, and that leader's first round trip to every follower.
   */
  private double computeLeadSeconds(
      int region, Observation observation, DemandWeights weights, LatencyModel latencies) {
    if (!(weights.hasDominantRegion()
            || sales.getSales().stream().anyMatch(sale -> sale.region() != region))
        || observation.quorums().replicationQuorum() > membership.getMinReplicationQuorum()) {
      return ANNOUNCEMENT_LEAD_SECONDS;
    }
    int target = Integer.numberOfTrailingZeros(regions.getReplicas(region));
    double longestMs =
        IntStream.range(0, membership.getReplicaCount())
            .mapToDouble(peer -> latencies.getRoundTrip(target, peer))
            .filter(roundTripMs -> roundTripMs < LatencyModel.UNREACHABLE_MS)
            .max()
            .orElse(0);
    double settlingMs = latencies.getRoundTrip(observation.leader(), target) / 2 + longestMs;
    return Math.min(ANNOUNCEMENT_LEAD_SECONDS, MIN_ANNOUNCEMENT_LEAD_SECONDS + settlingMs / 1000);
  }

  private @Nullable Transition followDemand(
      Evaluation evaluation, PlanSearch search, double elapsedSeconds) {
    CandidatePlan present = evaluation.present();
    CandidatePlan best =
        overload.isOverloaded() ? findMoveToSale(evaluation, search) : evaluation.best();
    if (best == null) {
      timers.resetTimers();
      return null;
    }
    int region = regions.getRegionOf(best.leader());
    boolean newDemand = history.isNewDemand(evaluation.demand().describeRegions(regions));
    int presentRegion = regions.getRegionOf(present.leader());
    boolean demandMayReturn =
        region != presentRegion
            && (estimator.isAwaitingSecondBurst(regions.getReplicas(presentRegion))
                || sales.hasDisruptedLoneSale(presentRegion));
    boolean undecided =
        evaluation.observation().policy().objective() == Objective.SLOWEST_SALE
            && sales.hasUndecidedSale();
    // In an oscillation, the overlap at every swap would add up to a move.
    boolean ignored = demandMayReturn || (undecided && timers.hasOscillation());
    long arrivalCount = ignored ? 0 : evaluation.demand().arrivalCount();
    timers.advanceTimers(present, search, arrivalCount, newDemand, elapsedSeconds);
    String reason =
        timers.findDueReason(
            present,
            best,
            region,
            failover.allowsImmediateMove(best.leader()),
            arrivalCount > 0 && sales.hasOpeningSale());
    if (reason == null
        || undecided
        || best.hasSamePlan(present)
        || !evaluation.costs().getWeights().hasDemand()) {
      return null;
    }
    timers.recordChange(presentRegion, region, present.costMs() - best.costMs(), reason);
    recordDecision(evaluation, best, reason);
    return Transition.planSteps(evaluation.costs(), present, best);
  }

  /**
   * Returns the best plan in the region of a lone sale or of a dominant demand, unless the leader
   * is there. No other gain is credible under overload, and the leader's distance may be its cause.
   */
  private @Nullable CandidatePlan findMoveToSale(Evaluation evaluation, PlanSearch search) {
    int region =
        sales.getSales().size() == 1
            ? sales.getSales().getFirst().region()
            : evaluation.costs().getWeights().getDominantRegion();
    return region == Regions.NO_REGION
            || region == regions.getRegionOf(evaluation.present().leader())
        ? null
        : search.getBestInRegion(region);
  }

  /** Changes only the parts of the present plan that {@code constraints} forbids. */
  private Transition enforceConstraints(Evaluation evaluation, Constraints constraints) {
    CandidatePlan present = evaluation.present();
    int quorum = present.replicationQuorum();
    boolean keepsLeader = constraints.permitsLeader(present.leader());
    boolean keepsQuorum = constraints.permitsQuorum(quorum);
    var narrowed =
        new Constraints(
            keepsLeader ? ReplicaSets.of(present.leader()) : constraints.leaders(),
            keepsQuorum ? quorum : constraints.minQuorum(),
            keepsQuorum ? quorum : constraints.maxQuorum());
    CandidatePlan target =
        new PlanSearch(evaluation.scorer(), regions, narrowed, present.leader()).getBest();
    TuningPolicy policy = evaluation.observation().policy();
    boolean pinned =
        keepsLeader
            ? policy.pinnedReplicationQuorum() != TuningPolicy.UNPINNED
            : ReplicaSets.contains(policy.pinnedLeaders(), target.leader());
    String otherReason =
        regions.getRegionOf(target.leader()) == saleRegion
            ? "announced sale"
            : "too few healthy replicas";
    String reason = pinned ? "pin" : otherReason;
    recordDecision(
        evaluation,
        target,
        !keepsLeader && policy.excludesLeader(present.leader()) ? "excluded leader" : reason);
    return new Transition(target.leader(), target.replicationQuorum(), false, 0);
  }

  private void recordDecision(Evaluation evaluation, CandidatePlan target, String reason) {
    CandidatePlan present = evaluation.present();
    timers.resetTimers();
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
    CandidatePlan present = evaluation.present();
    CandidatePlan best = evaluation.best();
    int pinned = evaluation.observation().policy().pinnedLeaders();
    if (transition != null) {
      return "the change to leader "
          + membership.getId(transition.leader())
          + " and w="
          + transition.replicationQuorum()
          + " to complete";
    } else if (evaluation.observation().policy().excludesLeader(present.leader())) {
      return "a replica that is not excluded to be eligible and to stay healthy";
    } else if (pinned != 0 && !ReplicaSets.contains(pinned, present.leader())) {
      return "a pinned replica to be eligible and to stay healthy";
    } else if (!evaluation.observation().policy().controllerEnabled()) {
      return "the controller to be resumed";
    } else if (saleRegion != Regions.NO_REGION) {
      return "the announced sale in " + regions.getName(saleRegion);
    } else if (isManualLeader(present.leader()) && best.hasSamePlan(present)) {
      return "the manual move to expire in " + Math.round(manualSeconds) + " s";
    } else if (overload.isOverloaded()) {
      return "the overload to end";
    } else if (!evaluation.costs().getWeights().hasDemand()) {
      return "demand";
    }
    return timers.describeWait(present, best, regions.getRegionOf(best.leader()));
  }

  private boolean isManualLeader(int replica) {
    return replica == manualLeader && manualSeconds > 0;
  }
}
