package io.sunlog.simulator.testbed;

import io.sunlog.controller.DecisionRule;
import io.sunlog.core.tuning.Objective;
import io.sunlog.simulator.testbed.Scenario.Kind;
import io.sunlog.simulator.testbed.ScenarioScore.Shift;
import java.util.List;
import java.util.Locale;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.stream.LongStream;

/**
 * Scores a decision rule on a range of generated scenarios. The same seeds give the same result.
 */
public final class TestBed {
  private static final double MAX_FIXED_RATIO = 1.1;

  /**
   * The scores of all scenarios.
   *
   * @param medianOptimumRatio the latency over that of the best plan in each step
   * @param worstFixedRatio the latency over that of the best fixed plan
   * @param lateShiftCount the lasting shifts not followed within 2 s, or 10 s after an oscillation
   * @param misses a line for each scenario that misses a target
   */
  public record Summary(
      DecisionRule rule,
      Objective objective,
      int scenarioCount,
      double medianOptimumRatio,
      double worstOptimumRatio,
      double medianFixedRatio,
      double worstFixedRatio,
      int worseThanFixedCount,
      int nearTieCount,
      int repeatedMoveNearTieCount,
      int shiftCount,
      int lateShiftCount,
      double medianShiftSeconds,
      int moveCount,
      List<String> misses) {
    public String toText() {
      return String.format(
          Locale.ROOT,
          """
          %s, %s, %d scenarios, %d leader moves
            latency over the offline optimum: median %.3f, worst %.3f
            latency over the best fixed plan: median %.3f, worst %.3f; %d above %.1f
            near-ties with more than one move: %d of %d
            lasting shifts followed late: %d of %d; median delay %.1f s
          %s\
          """,
          rule,
          objective,
          scenarioCount,
          moveCount,
          medianOptimumRatio,
          worstOptimumRatio,
          medianFixedRatio,
          worstFixedRatio,
          worseThanFixedCount,
          MAX_FIXED_RATIO,
          repeatedMoveNearTieCount,
          nearTieCount,
          lateShiftCount,
          shiftCount,
          medianShiftSeconds,
          String.join("\n", misses).indent(4));
    }
  }

  private TestBed() {}

  /** Runs the scenarios on all cores. */
  public static Summary scoreRule(
      DecisionRule rule, Objective objective, long firstSeed, int scenarioCount) {
    List<ScenarioScore> scores =
        LongStream.range(0, scenarioCount)
            .parallel()
            .mapToObj(offset -> ScenarioScore.scoreScenario(firstSeed + offset, rule, objective))
            .toList();
    List<Shift> shifts = scores.stream().flatMap(score -> score.shifts().stream()).toList();
    return new Summary(
        rule,
        objective,
        scenarioCount,
        findQuantile(scores, ScenarioScore::getOptimumRatio, 0.5),
        findQuantile(scores, ScenarioScore::getOptimumRatio, 1),
        findQuantile(scores, ScenarioScore::getFixedRatio, 0.5),
        findQuantile(scores, ScenarioScore::getFixedRatio, 1),
        countMatches(scores, score -> score.getFixedRatio() > MAX_FIXED_RATIO),
        countMatches(scores, score -> score.kind() == Kind.NEAR_TIE),
        countMatches(scores, ScenarioScore::hasRepeatedMoveInNearTie),
        shifts.size(),
        countMatches(shifts, Shift::isLate),
        findQuantile(shifts, Shift::seconds, 0.5),
        scores.stream().mapToInt(ScenarioScore::moveCount).sum(),
        scores.stream().filter(TestBed::missesTarget).map(ScenarioScore::toText).toList());
  }

  private static boolean missesTarget(ScenarioScore score) {
    return score.getFixedRatio() > MAX_FIXED_RATIO
        || score.hasRepeatedMoveInNearTie()
        || score.shifts().stream().anyMatch(Shift::isLate);
  }

  private static <T> int countMatches(List<T> values, Predicate<T> condition) {
    return (int) values.stream().filter(condition).count();
  }

  private static <T> double findQuantile(
      List<T> values, ToDoubleFunction<T> getValue, double share) {
    double[] sorted = values.stream().mapToDouble(getValue).sorted().toArray();
    return sorted.length == 0 ? 0 : sorted[(int) Math.round(share * (sorted.length - 1))];
  }
}
