package io.sunlog.simulator.testbed;

import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.controller.DecisionRule;
import io.sunlog.core.tuning.Objective;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class TestBedTest {
  /** The first of the seeds that the controller was tuned on. Evaluation uses lower ones. */
  private static final long TUNING_SEED = 10_001;

  private static final int KIND_COUNT = Scenario.Kind.values().length;

  @ParameterizedTest
  @EnumSource
  void defaultRuleMeetsTheTargetsOnEachKindOfScenario(Objective objective) {
    TestBed.Summary summary =
        TestBed.scoreRule(DecisionRule.GRADED, objective, TUNING_SEED, KIND_COUNT);

    assertThat(summary.misses()).isEmpty();
    assertThat(summary.medianOptimumRatio()).isBetween(1.0, 1.1);
    assertThat(summary.shiftCount()).isPositive();
    assertThat(summary.nearTieCount()).isOne();
  }

  @Test
  void sameSeedGivesSameScoreWhichTheOfflineOptimumBounds() {
    ScenarioScore score =
        ScenarioScore.scoreScenario(TUNING_SEED, DecisionRule.THRESHOLD, Objective.MEAN);

    assertThat(ScenarioScore.scoreScenario(TUNING_SEED, DecisionRule.THRESHOLD, Objective.MEAN))
        .isEqualTo(score);
    assertThat(score.offlineOptimumMs())
        .isLessThan(score.latencyMs())
        .isLessThanOrEqualTo(score.fixedMs());
  }
}
