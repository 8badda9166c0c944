package io.sunlog.simulator.testbed;

import io.sunlog.controller.DecisionRule;
import io.sunlog.core.tuning.Objective;
import io.sunlog.simulator.testbed.Scenario.Fault;
import io.sunlog.simulator.testbed.Scenario.Kind;
import io.sunlog.simulator.testbed.Scenario.Phase;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/**
 * The controller's weighted mean latency in one scenario, beside two offline optima. Under {@link
 * Objective#SLOWEST_SALE}, the slowest sale's write latency replaces the mean while sales overlap.
 *
 * @param offlineOptimumMs with the best plan in every step, and changes that cost nothing
 * @param fixedMs with the best single leader, quorum and set of grants for the whole scenario
 */
record ScenarioScore(
    long seed,
    Kind kind,
    boolean closedLoop,
    double latencyMs,
    double offlineOptimumMs,
    double fixedMs,
    int moveCount,
    List<Shift> shifts) {
  /** A shift lasts this long, and leaves the plan in force this much worse than the best. */
  private static final int MIN_SHIFT_STEPS = 150;

  private static final double MIN_SHIFT_RATIO = 1.5;
  private static final double MIN_SHIFT_MS = 10;

  /** It is followed once the leader and the quorum leave this share of that excess, at most. */
  private static final double FOLLOWED_EXCESS_SHARE = 0.25;

  /** A lasting shift, and the time from the end of its ramp until it was followed. */
  record Shift(double seconds, boolean afterOscillation) {
    boolean isLate() {
      return seconds > (afterOscillation ? 10 : 2) + 1e-9;
    }
  }

  static ScenarioScore scoreScenario(long seed, DecisionRule rule, Objective objective) {
    return new Run(ScenarioGenerator.generateScenario(seed), rule, objective, seed).runPhases();
  }

  double getOptimumRatio() {
    return latencyMs / offlineOptimumMs;
  }

  double getFixedRatio() {
    return latencyMs / fixedMs;
  }

  boolean hasRepeatedMoveInNearTie() {
    return kind == Kind.NEAR_TIE && moveCount > 1;
  }

  String toText() {
    return String.format(
        Locale.ROOT,
        "seed %d, %s%s: %.1f ms, optimum %.1f, fixed %.1f; %d moves; shifts followed after %s s",
        seed,
        kind,
        closedLoop ? ", closed loop" : "",
        latencyMs,
        offlineOptimumMs,
        fixedMs,
        moveCount,
        shifts.stream().map(shift -> String.format(Locale.ROOT, "%.1f", shift.seconds())).toList());
  }

  private static final class Run {
    private final Scenario scenario;
    private final Objective objective;
    private final long seed;
    private final ModelCluster cluster;
    private final PlanCosts fixedCosts;
    private final List<Shift> shifts = new ArrayList<>();
    private int step;
    private int openSales;
    private double weight;
    private double cost;
    private double offlineOptimumCost;

    /** The excess ratio that the present phase's shift must fall to, or 0 if it has none left. */
    private double followedRatio;

    Run(Scenario scenario, DecisionRule rule, Objective objective, long seed) {
      this.objective = objective;
      this.scenario = scenario;
      this.seed = seed;
      cluster = new ModelCluster(scenario, rule, objective, seed);
      fixedCosts = new PlanCosts(scenario);
    }

    ScenarioScore runPhases() {
      Phase previous = scenario.phases().getFirst();
      for (Phase phase : scenario.phases()) {
        runPhase(previous, phase);
        previous = phase;
      }
      return new ScenarioScore(
          seed,
          scenario.kind(),
          scenario.closedLoop(),
          cost / weight,
          offlineOptimumCost / weight,
          fixedCosts.findLowestCost() / weight,
          cluster.getMoveCount(),
          List.copyOf(shifts));
    }

    private void runPhase(Phase previous, Phase phase) {
      int rampEndStep = step + phase.rampStepCount();
      int endStep = step + phase.stepCount();
      followedRatio =
          step > 0 && phase.stepCount() >= MIN_SHIFT_STEPS ? findFollowedRatio(phase) : 0;
      while (step < endStep) {
        double progress =
            step >= rampEndStep ? 1 : 1 - (double) (rampEndStep - step) / phase.rampStepCount();
        var conditions = new Conditions(scenario, previous, phase, progress, listFaults());
        runSteps(conditions, step < rampEndStep ? step + 1 : findNextChange(endStep), rampEndStep);
      }
      if (followedRatio > 0) {
        addShift(rampEndStep);
      }
    }

    private void runSteps(Conditions conditions, int endStep, int rampEndStep) {
      if (step >= rampEndStep) {
        openSales = conditions.findOpenSales(openSales);
      }
      int overlappingSales = findOverlappingSales(conditions);
      PlanCosts costs = new PlanCosts(scenario).addStep(conditions, overlappingSales);
      double lowestCost = costs.findLowestCost();
      int scoredStepCount = 0;
      for (; step < endStep; step++) {
        if (followedRatio > 0
            && step >= rampEndStep
            && getPlanCost(costs) <= followedRatio * lowestCost) {
          addShift(rampEndStep);
        }
        double stepCost = cluster.runStep(conditions);
        if (step >= Scenario.WARM_UP_STEPS) {
          cost += overlappingSales == 0 ? stepCost : getPlanCost(costs);
          scoredStepCount++;
        }
      }
      weight += scoredStepCount * conditions.getTotalWeight();
      offlineOptimumCost += scoredStepCount * lowestCost;
      fixedCosts.addCosts(costs, scoredStepCount);
    }

    private double findFollowedRatio(Phase phase) {
      var conditions = new Conditions(scenario, phase, phase, 1, listFaults());
      PlanCosts costs =
          new PlanCosts(scenario).addStep(conditions, findOverlappingSales(conditions));
      double lowestCost = costs.findLowestCost();
      double ratio = getPlanCost(costs) / lowestCost;
      double excessMs = (ratio - 1) * lowestCost / conditions.getTotalWeight();
      return ratio >= MIN_SHIFT_RATIO && excessMs >= MIN_SHIFT_MS
          ? 1 + FOLLOWED_EXCESS_SHARE * (ratio - 1)
          : 0;
    }

    /** Returns the set of open sales if the objective is the slowest of several, or else 0. */
    private int findOverlappingSales(Conditions conditions) {
      int sales = conditions.findOpenSales(openSales);
      return objective == Objective.SLOWEST_SALE && Integer.bitCount(sales) > 1 ? sales : 0;
    }

    private void addShift(int rampEndStep) {
      shifts.add(
          new Shift(
              (step - rampEndStep) * Scenario.STEP_SECONDS, scenario.kind() == Kind.OSCILLATION));
      followedRatio = 0;
    }

    private double getPlanCost(PlanCosts costs) {
      return costs.getCost(cluster.getLeader(), cluster.getReplicationQuorum());
    }

    private List<Fault> listFaults() {
      return scenario.faults().stream()
          .filter(fault -> fault.startStep() <= step && step < fault.endStep())
          .toList();
    }

    private int findNextChange(int endStep) {
      int next = endStep;
      for (Fault fault : scenario.faults()) {
        int change = fault.startStep() > step ? fault.startStep() : fault.endStep();
        next = change > step ? Math.min(next, change) : next;
      }
      return next;
    }
  }
}
