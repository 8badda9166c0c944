package io.sunlog.simulator.campaign;

import io.sunlog.simulator.invariant.RareState;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongFunction;

/** Runs a range of seeds on several threads. The result does not depend on the thread count. */
public final class Campaign {
  private static final int MAX_LISTED_COUNT = 100;

  /**
   * The totals of a campaign.
   *
   * @param failures the failed runs with the 100 lowest seeds
   * @param excludedRuns likewise, the runs that ended {@link SimulationResult#isOutsideFaultModel}
   * @param traceDigest the sum of the runs' digests
   * @param seedCounts for each state, the number of seeds that reached it
   */
  public record Summary(
      long seedCount,
      long failureCount,
      long excludedCount,
      long simulatedMillis,
      long traceDigest,
      List<SimulationResult> failures,
      List<SimulationResult> excludedRuns,
      Map<RareState, Long> seedCounts) {}

  private final Map<RareState, Long> seedCounts = new EnumMap<>(RareState.class);
  private final TreeMap<Long, SimulationResult> failures = new TreeMap<>();
  private final TreeMap<Long, SimulationResult> excludedRuns = new TreeMap<>();
  private long seedCount;
  private long failureCount;
  private long excludedCount;
  private long simulatedMillis;
  private long traceDigest;

  private Campaign() {
    for (RareState state : RareState.values()) {
      seedCounts.put(state, 0L);
    }
  }

  /** Calls {@code simulation} with each of the {@code seedCount} seeds from {@code firstSeed}. */
  public static Summary runSeeds(
      long firstSeed, long seedCount, int threadCount, LongFunction<SimulationResult> simulation)
      throws InterruptedException, ExecutionException {
    Campaign campaign = new Campaign();
    AtomicLong nextOffset = new AtomicLong();
    Callable<Boolean> worker =
        () -> {
          for (long offset = nextOffset.getAndIncrement();
              offset < seedCount;
              offset = nextOffset.getAndIncrement()) {
            campaign.addResult(simulation.apply(firstSeed + offset));
          }
          return true;
        };
    try (ExecutorService executor = Executors.newFixedThreadPool(threadCount)) {
      for (Future<Boolean> completion :
          executor.invokeAll(Collections.nCopies(threadCount, worker))) {
        completion.get();
      }
    }
    return campaign.createSummary();
  }

  private synchronized void addResult(SimulationResult result) {
    seedCount++;
    simulatedMillis += result.simulatedMillis();
    traceDigest += result.traceDigest();
    result.reachedStates().forEach(state -> seedCounts.merge(state, 1L, Long::sum));
    if (result.isFailure()) {
      failureCount++;
      listResult(failures, result);
    } else if (result.isOutsideFaultModel()) {
      excludedCount++;
      listResult(excludedRuns, result);
    }
  }

  private static void listResult(
      NavigableMap<Long, SimulationResult> results, SimulationResult result) {
    results.put(result.seed(), result);
    if (results.size() > MAX_LISTED_COUNT) {
      results.pollLastEntry();
    }
  }

  private synchronized Summary createSummary() {
    return new Summary(
        seedCount,
        failureCount,
        excludedCount,
        simulatedMillis,
        traceDigest,
        List.copyOf(failures.values()),
        List.copyOf(excludedRuns.values()),
        Collections.unmodifiableMap(seedCounts));
  }
}
