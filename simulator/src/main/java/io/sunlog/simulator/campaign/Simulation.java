package io.sunlog.simulator.campaign;

import io.sunlog.simulator.cluster.SimulatedCluster;
import io.sunlog.simulator.invariant.InvariantViolation;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One random run, which depends only on its seed, its replica count and its profile. */
public final class Simulation {
  /** The replica count that lets the seed choose one. */
  public static final int ANY_REPLICA_COUNT = 0;

  private Simulation() {}

  public static SimulationResult runSeed(long seed) {
    return runSeed(seed, ANY_REPLICA_COUNT, null);
  }

  /** Runs {@code seed}, and passes each line of its trace to {@code trace} if that is not null. */
  public static SimulationResult runSeed(
      long seed, int replicaCount, @Nullable Consumer<String> trace) {
    return runSeed(seed, replicaCount, FaultProfile.STANDARD, trace);
  }

  /**
   * As {@link #runSeed(long, int, Consumer)}, with the faults of {@code profile}. Load can starve a
   * write, and can also hide a stall that only other traffic ends. So a successful run is replayed
   * up to the end of its resumption phase, which has load in exactly one of the two.
   */
  public static SimulationResult runSeed(
      long seed, int replicaCount, FaultProfile profile, @Nullable Consumer<String> trace) {
    boolean withLoad = seed % 2 == 0;
    SimulationResult result =
        runCluster(
            seed,
            replicaCount,
            profile,
            trace,
            (cluster, choices) -> runPhases(cluster, choices, profile, withLoad));
    if (result.violation() != null) {
      return result;
    }
    if (trace != null) {
      trace.accept("Replay with a resumption phase " + (withLoad ? "without" : "under") + " load");
    }
    SimulationResult replay =
        runCluster(
            seed,
            replicaCount,
            profile,
            trace,
            (cluster, choices) -> runThroughResumption(cluster, choices, profile, !withLoad));
    return replay.violation() == null ? result : replay;
  }

  private static SimulationResult runCluster(
      long seed,
      int replicaCount,
      FaultProfile profile,
      @Nullable Consumer<String> trace,
      BiConsumer<SimulatedCluster, RandomChoices> phases) {
    RandomChoices choices = new RandomChoices(new SplittableRandom(seed));
    int drawnCount = RandomClusters.drawReplicaCount(choices, profile);
    SimulatedCluster cluster =
        RandomClusters.drawCluster(
                choices.split(), replicaCount == ANY_REPLICA_COUNT ? drawnCount : replicaCount)
            .setTrace(trace)
            .startCluster();
    String violation = null;
    String rollbackEvidence = null;
    try {
      phases.accept(cluster, choices);
    } catch (RuntimeException failure) {
      violation = failure instanceof InvariantViolation ? failure.getMessage() : failure.toString();
      if (failure instanceof InvariantViolation broken) {
        rollbackEvidence = cluster.findRollbackEvidence(broken);
      }
      if (trace != null) {
        StringWriter stackTrace = new StringWriter();
        failure.printStackTrace(new PrintWriter(stackTrace));
        stackTrace.toString().lines().forEach(trace);
      }
    }
    return new SimulationResult(
        seed,
        cluster.getReplicas().size(),
        Duration.ofNanos(cluster.getNowNanos()).toMillis(),
        cluster.getTraceDigest(),
        violation,
        rollbackEvidence,
        cluster.getCoverage().getReachedStates());
  }

  private static LivenessCheck runThroughResumption(
      SimulatedCluster cluster, RandomChoices choices, FaultProfile profile, boolean withLoad) {
    Workload workload = new Workload(cluster, choices.split());
    switch (profile) {
      case STALE_READS -> workload.addStaleReads();
      case SCHEDULED_SALES -> workload.addScheduledSales();
      case STREAMS -> workload.addStreams();
      case TRANSACTIONS -> workload.addTransactions();
      case PRESALES -> {
        workload.addPresales();
        workload.addTransactions();
      }
      default -> {}
    }
    FaultInjector faults = new FaultInjector(cluster, choices.split(), profile);
    if (choices.drawBoolean(0.85)) {
      cluster.runFor(Duration.ofMillis(2500));
    }
    workload.startClients();
    faults.startFaults();
    cluster.runFor(choices.drawDuration(6000, 20_000));
    faults.stopFaults();
    workload.pauseClients();
    LivenessCheck liveness = new LivenessCheck(cluster, choices.split(), profile);
    liveness.requireWritesToResume(withLoad ? workload::resumeClientsWithoutNewSessions : () -> {});
    workload.stopClients();
    return liveness;
  }

  private static void runPhases(
      SimulatedCluster cluster, RandomChoices choices, FaultProfile profile, boolean withLoad) {
    LivenessCheck liveness = runThroughResumption(cluster, choices, profile, withLoad);
    liveness.requireConvergence();
    cluster.checkHistory();
    if (cluster.getMembership().getToleratedFailures() > 0 && choices.drawBoolean(0.15)) {
      Workload laterWorkload = new Workload(cluster, choices.split());
      laterWorkload.startClients();
      cluster.runFor(Duration.ofMillis(500));
      new DisasterPhase(cluster, choices.split()).loseDisksAndRecover();
      laterWorkload.stopClients();
      liveness.requireConvergence();
      cluster.checkHistory();
    }
  }
}
