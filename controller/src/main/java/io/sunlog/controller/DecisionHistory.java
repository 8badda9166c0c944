package io.sunlog.controller;

import io.sunlog.controller.Explanation.Decision;
import io.sunlog.controller.Explanation.RegionDemand;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.DoubleStream;
import org.jspecify.annotations.Nullable;

/** The latest decisions, with the gain that each was observed to have. */
final class DecisionHistory {
  static final int MAX_DECISION_COUNT = 16;

  /** The age at which a decision's effect is measured, unless a later decision precedes it. */
  private static final double MEASUREMENT_AGE_SECONDS = 4;

  /** The share of the weighted demand that must have moved for the demand to count as new. */
  private static final double MIN_MOVED_SHARE = 0.25;

  private final List<Decision> decisions;

  DecisionHistory(List<Decision> decisions) {
    this.decisions = new ArrayList<>(decisions);
  }

  List<Decision> getDecisions() {
    return List.copyOf(decisions);
  }

  void addDecision(Decision decision) {
    decisions.add(decision);
    if (decisions.size() > MAX_DECISION_COUNT) {
      decisions.removeFirst();
    }
  }

  /**
   * Returns whether {@code demand} differs clearly from that of the last decision, or that decision
   * did not follow the demand.
   */
  boolean isNewDemand(List<RegionDemand> demand) {
    if (decisions.isEmpty() || !DecisionTimers.isGainReason(decisions.getLast().reason())) {
      return true;
    }
    double[] earlier = computeShares(decisions.getLast().demand());
    double[] later = computeShares(demand);
    double difference = 0;
    for (int index = 0; index < Math.min(earlier.length, later.length); index++) {
      difference += Math.abs(earlier[index] - later[index]);
    }
    return difference / 2 >= MIN_MOVED_SHARE;
  }

  private static double[] computeShares(List<RegionDemand> demand) {
    double[] weights =
        demand.stream()
            .flatMapToDouble(
                region ->
                    DoubleStream.of(
                        region.readsPerSecond(), Demand.WRITE_WEIGHT * region.writesPerSecond()))
            .toArray();
    double total = Math.max(1e-9, Arrays.stream(weights).sum());
    return Arrays.stream(weights).map(weight -> weight / total).toArray();
  }

  void advanceTime(double elapsedSeconds, @Nullable Double measuredLatencyMs) {
    for (int index = 0; index < decisions.size(); index++) {
      Decision decision = decisions.get(index);
      double age = decision.ageSeconds() + elapsedSeconds;
      Double before = decision.latencyBeforeMs();
      Double observed = decision.observedGainMs();
      if (index == decisions.size() - 1
          && decision.ageSeconds() < MEASUREMENT_AGE_SECONDS
          && age >= MEASUREMENT_AGE_SECONDS
          && before != null
          && measuredLatencyMs != null) {
        observed = before - measuredLatencyMs;
      }
      decisions.set(
          index,
          new Decision(
              age,
              decision.reason(),
              decision.previousLeader(),
              decision.previousReplicationQuorum(),
              decision.leader(),
              decision.replicationQuorum(),
              decision.demand(),
              decision.predictedGainMs(),
              before,
              observed));
    }
  }
}
