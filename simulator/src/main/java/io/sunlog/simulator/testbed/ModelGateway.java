package io.sunlog.simulator.testbed;

import io.sunlog.core.tuning.GatewayLoad;
import io.sunlog.core.tuning.ScopeDemand;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** One start of a gateway: Poisson arrivals, and the counters that it reports. */
final class ModelGateway {
  private static final int OPEN_LOOP_CLIENT_COUNT = 3000;

  /** A closed-loop client's time from an answer to its next request. */
  private static final double TURNAROUND_MS = 1;

  final long bootId;

  private final SplittableRandom random;
  private final long clockOrigin;
  private final int[] scopeReadCounts;
  private final int[] scopeWriteCounts;
  private long readCount;
  private long writeCount;
  private long readMicros;
  private long writeMicros;
  private long testedReadCount;
  private long conflictingReadCount;
  private double activeClientSum;
  private int activeClientCount;
  private int stepCount;

  ModelGateway(Scenario scenario, SplittableRandom random) {
    this.random = random;
    bootId = random.nextLong(1, Long.MAX_VALUE);
    clockOrigin = random.nextLong();
    scopeReadCounts = new int[scenario.getGroupCount() * Scenario.SCOPES_PER_GROUP];
    scopeWriteCounts = new int[scopeReadCounts.length];
  }

  long readClock(int step) {
    return clockOrigin + (long) (step * Scenario.STEP_SECONDS * 1e9);
  }

  /** Draws one step's arrivals at replica {@code index}, whose mean latencies are given. */
  void recordStep(
      Conditions conditions,
      int index,
      boolean closedLoop,
      double readMs,
      double writeMs,
      boolean quorumReader) {
    double readShare = conditions.readShare;
    double demand = conditions.demand[index];
    double cycleSeconds = (readShare * readMs + (1 - readShare) * writeMs + TURNAROUND_MS) / 1000;
    double rate = closedLoop ? demand / cycleSeconds : demand;
    long reads = 0;
    long writes = 0;
    for (int scope = 0; scope < scopeReadCounts.length; scope++) {
      double groupShare = conditions.groupShares[index][scope / Scenario.SCOPES_PER_GROUP];
      double mean = rate * Scenario.STEP_SECONDS * groupShare / Scenario.SCOPES_PER_GROUP;
      int scopeReads = drawPoisson(mean * readShare);
      int scopeWrites = drawPoisson(mean * (1 - readShare));
      scopeReadCounts[scope] += scopeReads;
      scopeWriteCounts[scope] += scopeWrites;
      reads += scopeReads;
      writes += scopeWrites;
    }
    readCount += reads;
    writeCount += writes;
    readMicros += (long) (1000 * readMs * (double) reads);
    writeMicros += (long) (1000 * writeMs * (double) writes);
    if (quorumReader) {
      testedReadCount += reads;
      conflictingReadCount += drawPoisson(conditions.getQuorumConflictShare() * (double) reads);
    }
    activeClientSum +=
        closedLoop
            ? demand * (1 - StrictMath.pow(readShare, 1 / cycleSeconds))
            : OPEN_LOOP_CLIENT_COUNT
                * -StrictMath.expm1(-rate * (1 - readShare) / OPEN_LOOP_CLIENT_COUNT);
    // Like the real count, it covers the last whole second.
    if (++stepCount * Scenario.STEP_SECONDS >= 1) {
      activeClientCount = (int) Math.round(activeClientSum / stepCount);
      activeClientSum = 0;
      stepCount = 0;
    }
  }

  GatewayLoad sampleLoad(int step) {
    return new GatewayLoad(
        readClock(step),
        readCount,
        writeCount,
        activeClientCount,
        readCount,
        readMicros,
        writeCount,
        writeMicros,
        testedReadCount,
        conflictingReadCount,
        0,
        0,
        0,
        readCount);
  }

  /** Returns the arrivals since the last call. A scope's number is its index plus 1. */
  ScopeDemand takeScopeDemand() {
    int[] used =
        IntStream.range(0, scopeReadCounts.length)
            .filter(scope -> scopeReadCounts[scope] + scopeWriteCounts[scope] > 0)
            .toArray();
    var demand =
        new ScopeDemand(
            Arrays.stream(used).mapToLong(scope -> scope + 1L).toArray(),
            Arrays.stream(used).map(scope -> scopeReadCounts[scope]).toArray(),
            Arrays.stream(used).map(scope -> scopeWriteCounts[scope]).toArray());
    Arrays.fill(scopeReadCounts, 0);
    Arrays.fill(scopeWriteCounts, 0);
    return demand;
  }

  private int drawPoisson(double mean) {
    if (mean > 20) {
      return (int) Math.max(0, Math.round(random.nextGaussian(mean, Math.sqrt(mean))));
    }
    int count = 0;
    for (double time = random.nextExponential(); time < mean; time += random.nextExponential()) {
      count++;
    }
    return count;
  }
}
