package io.sunlog.controller;

import io.sunlog.controller.Explanation.Decision;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The latest decisions, with the gain that each was observed to have. */
final class DecisionHistory {
  static final int MAX_DECISION_COUNT = 16;

  /** The age at which a decision's effect is measured, unless a later decision precedes it. */
  private static final double MEASUREMENT_AGE_SECONDS = 4;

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
