package io.sunlog.simulator.testbed;

import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.controller.DecisionRule;
import io.sunlog.core.tuning.Objective;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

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

  /**
   * In seed 1045, a spike's shares outlast it. In 1192, stale shares also make it look older than
   * it is. In 5126, it opens its region's catalog as a sale.
   */
  @ParameterizedTest
  @ValueSource(longs = {1045, 1192, 5126})
  void spikesOfUpToOneSecondDoNotTakeTheLeaderFromALoneSale(long seed) {
    ScenarioScore score =
        ScenarioScore.scoreScenario(seed, DecisionRule.GRADED, Objective.SLOWEST_SALE);

    assertThat(score.kind()).isEqualTo(Scenario.Kind.FALSE_SPIKES);
    assertThat(score.moveCount()).isZero();
  }

  /** In seed 5051, a sale with 84% of the writes replaces one whose region's catalog has 7%. */
  @Test
  void catalogOfAnEndedSaleDoesNotKeepTheLeaderFromTheNext() {
    ScenarioScore score =
        ScenarioScore.scoreScenario(5051, DecisionRule.GRADED, Objective.SLOWEST_SALE);

    assertThat(score.getFixedRatio()).isLessThan(1.1);
  }

  /**
   * Seed 1012 has closed-loop clients that only read. In seed 1078, the only replica of a sale's
   * region keeps failing.
   */
  @ParameterizedTest
  @ValueSource(longs = {1012, 1078})
  void distantReadersGetAGrant(long seed) {
    ScenarioScore score = ScenarioScore.scoreScenario(seed, DecisionRule.GRADED, Objective.MEAN);

    assertThat(score.getFixedRatio()).isLessThan(1.1);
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
