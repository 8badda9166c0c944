package io.sunlog.cli;

import io.sunlog.cli.remote.JsonOutput;
import io.sunlog.core.model.quorum.Membership;
import io.sunlog.simulator.campaign.Campaign;
import io.sunlog.simulator.campaign.FaultProfile;
import io.sunlog.simulator.campaign.Simulation;
import io.sunlog.simulator.campaign.SimulationResult;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

@Command(
    name = "simulate",
    description =
        "Run the replicas under seeded faults on simulated time, and check every promise.")
@SuppressWarnings("NullAway.Init")
final class SimulateCommand implements Callable<Integer> {
  private static final int MAX_THREAD_COUNT = 1024;

  @Spec private CommandSpec spec;
  @Mixin private JsonOutput json;

  @Option(names = "--seed", paramLabel = "N", description = "The first seed (default: 1).")
  private long firstSeed = 1;

  @Option(names = "--count", paramLabel = "K", description = "The number of seeds (default: 1).")
  private int seedCount = 1;

  @Option(
      names = "--threads",
      paramLabel = "T",
      description = "The number of threads (default: one for each core).")
  private int threadCount = Math.min(MAX_THREAD_COUNT, Runtime.getRuntime().availableProcessors());

  @Option(
      names = "--replicas",
      paramLabel = "N",
      description = "The number of replicas (default: chosen by the seed).")
  private @Nullable Integer replicaCount;

  @Option(
      names = "--profile",
      paramLabel = "NAME",
      description =
          "The mix of faults: standard (default), rollbacks, outages, presales, stale-reads,"
              + " streams, scheduled-sales or transactions.")
  private String profileName = "standard";

  @Option(
      names = "--trace",
      description = "Print the faults, messages and outcomes of one seed; with --json, to stderr.")
  private boolean tracing;

  @Override
  public Integer call() throws InterruptedException, ExecutionException {
    checkRange("--count", seedCount, tracing ? 1 : Integer.MAX_VALUE);
    checkRange("--threads", threadCount, MAX_THREAD_COUNT);
    if (replicaCount != null) {
      checkRange("--replicas", replicaCount, Membership.MAX_REPLICA_COUNT);
    }
    int replicas = replicaCount == null ? Simulation.ANY_REPLICA_COUNT : replicaCount;
    FaultProfile profile = parseProfile();
    PrintWriter output = spec.commandLine().getOut();
    PrintWriter trace = json.isEnabled() ? spec.commandLine().getErr() : output;
    Campaign.Summary summary =
        Campaign.runSeeds(
            firstSeed,
            seedCount,
            threadCount,
            seed -> Simulation.runSeed(seed, replicas, profile, tracing ? trace::println : null));
    trace.flush();
    json.printResult(output, createDocument(summary), formatText(summary));
    if (summary.failureCount() > 0) {
      throw new IllegalStateException(
          "%d of %d seeds failed; replay the first with: sunlog simulate --seed %d%s%s --trace"
              .formatted(
                  summary.failureCount(),
                  seedCount,
                  summary.failures().getFirst().seed(),
                  replicaCount == null ? "" : " --replicas " + replicaCount,
                  profile == FaultProfile.STANDARD ? "" : " --profile " + profileName));
    }
    return ExitCode.OK;
  }

  private FaultProfile parseProfile() {
    return switch (profileName) {
      case "standard" -> FaultProfile.STANDARD;
      case "rollbacks" -> FaultProfile.ROLLBACKS;
      case "outages" -> FaultProfile.OUTAGES;
      case "stale-reads" -> FaultProfile.STALE_READS;
      case "transactions" -> FaultProfile.TRANSACTIONS;
      case "presales" -> FaultProfile.PRESALES;
      case "scheduled-sales" -> FaultProfile.SCHEDULED_SALES;
      case "streams" -> FaultProfile.STREAMS;
      default ->
          throw new ParameterException(
              spec.commandLine(),
              "--profile must be standard, rollbacks, outages, presales, stale-reads, streams,"
                  + " scheduled-sales or transactions, but is "
                  + profileName);
    };
  }

  private void checkRange(String option, int value, int maximum) {
    if (value < 1 || value > maximum) {
      String range = maximum == 1 ? "1 with --trace" : "1 to " + maximum;
      throw new ParameterException(
          spec.commandLine(), option + " must be " + range + ", but is " + value);
    }
  }

  private static Map<String, Object> createDocument(Campaign.Summary summary) {
    Map<String, Object> document = new LinkedHashMap<>();
    document.put("seed_count", summary.seedCount());
    document.put("failure_count", summary.failureCount());
    document.put("excluded_count", summary.excludedCount());
    document.put("simulated_s", summary.simulatedMillis() / 1000);
    document.put("trace_digest", HexFormat.of().toHexDigits(summary.traceDigest()));
    document.put("failures", summary.failures().stream().map(ListedRun::new).toList());
    document.put("excluded_runs", summary.excludedRuns().stream().map(ListedRun::new).toList());
    document.put("reached_states", summary.seedCounts());
    return document;
  }

  private static String formatText(Campaign.Summary summary) {
    List<String> lines = new ArrayList<>(List.of("Seeds that reached each state:"));
    summary
        .seedCounts()
        .forEach(
            (state, count) -> lines.add(String.format(Locale.ROOT, "%,10d  %s", count, state)));
    summary
        .excludedRuns()
        .forEach(run -> lines.add("outside the fault model: " + new ListedRun(run)));
    summary.failures().forEach(run -> lines.add("FAILED: " + new ListedRun(run)));
    lines.add(
        String.format(
            Locale.ROOT,
            "%,d seeds, %,d failed, %,d outside the fault model, %,d s simulated, trace digest"
                + " %016x",
            summary.seedCount(),
            summary.failureCount(),
            summary.excludedCount(),
            summary.simulatedMillis() / 1000,
            summary.traceDigest()));
    return String.join(System.lineSeparator(), lines);
  }

  private record ListedRun(
      long seed, int replicas, long timeMs, @Nullable String violation, @Nullable String evidence) {
    ListedRun(SimulationResult result) {
      this(
          result.seed(),
          result.replicaCount(),
          result.simulatedMillis(),
          result.violation(),
          result.rollbackEvidence());
    }

    @Override
    public String toString() {
      return "seed "
          + seed
          + ", "
          + replicas
          + " replicas, at "
          + timeMs
          + " ms: "
          + violation
          + (evidence == null ? "" : System.lineSeparator() + "  evidence: " + evidence);
    }
  }
}
