package io.sunlog.cli.operations;

import io.sunlog.cli.remote.JsonOutput;
import io.sunlog.controller.DecisionRule;
import io.sunlog.core.tuning.Objective;
import io.sunlog.simulator.testbed.TestBed;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** {@code sunlog controller score}. */
@Command(
    name = "score",
    description = "Score a decision rule on generated scenarios, without a cluster.")
@SuppressWarnings("NullAway.Init")
final class ScoreCommand implements Runnable {
  private static final int MAX_SCENARIO_COUNT = 100_000;

  @Spec private CommandSpec spec;
  @Mixin private JsonOutput json;

  @Option(
      names = "--rule",
      paramLabel = "NAME",
      description = "One of ${COMPLETION-CANDIDATES} (default: GRADED).")
  private DecisionRule rule = DecisionRule.GRADED;

  @Option(
      names = "--objective",
      paramLabel = "NAME",
      description = "One of ${COMPLETION-CANDIDATES} (default: SLOWEST_SALE).")
  private Objective objective = Objective.SLOWEST_SALE;

  @Option(names = "--seed", paramLabel = "N", description = "The first seed (default: 1).")
  private long firstSeed = 1;

  @Option(names = "--count", paramLabel = "K", description = "The number of seeds (default: 200).")
  private int scenarioCount = 200;

  @Override
  public void run() {
    if (scenarioCount < 1 || scenarioCount > MAX_SCENARIO_COUNT) {
      throw new ParameterException(
          spec.commandLine(),
          "--count must be 1 to " + MAX_SCENARIO_COUNT + ", but is " + scenarioCount);
    }
    TestBed.Summary summary = TestBed.scoreRule(rule, objective, firstSeed, scenarioCount);
    json.printResult(spec.commandLine().getOut(), summary, summary.toText().stripTrailing());
  }
}
