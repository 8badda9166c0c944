package io.sunlog.controller;

import io.sunlog.core.tuning.GatewayLoad;
import java.util.ArrayDeque;
import java.util.SplittableRandom;

/** One replica's counters, clock and heartbeats in transit to the leader. */
final class SimulatedGateway {
  private record Heartbeat(double arrivalSeconds, long bootId, GatewayLoad load) {}

  private final SplittableRandom random;
  private final ArrayDeque<Heartbeat> inTransit = new ArrayDeque<>();
  private Heartbeat delivered = new Heartbeat(0, 0, GatewayLoad.NONE);
  private long bootId;
  private long clockOrigin;
  private long reads;
  private double tokenReads;
  private long writes;
  private long readMicros;
  private long writeMicros;
  private long testedReads;
  private long conflictingReads;
  private double activeClients;
  boolean running;

  SimulatedGateway(SplittableRandom random) {
    this.random = random;
    startProcess();
  }

  void startProcess() {
    bootId = random.nextLong(1, Long.MAX_VALUE);
    clockOrigin = random.nextLong();
    reads = writes = readMicros = writeMicros = testedReads = conflictingReads = 0;
    tokenReads = 0;
    running = true;
  }

  long readClock(double seconds) {
    return clockOrigin + (long) (seconds * 1e9);
  }

  void recordReads(
      double expectedCount,
      double latencyMs,
      boolean tested,
      double conflictShare,
      double tokenShare) {
    long count = drawPoisson(expectedCount);
    reads += count;
    tokenReads += count * tokenShare;
    readMicros += (long) (count * latencyMs * 1000);
    testedReads += tested ? count : 0;
    conflictingReads += tested ? drawPoisson(count * conflictShare) : 0;
  }

  void recordWrites(double expectedCount, double latencyMs, double activeClientCount) {
    long count = drawPoisson(expectedCount);
    writes += count;
    writeMicros += (long) (count * latencyMs * 1000);
    // The real estimate covers the last second, so it lags the demand.
    activeClients += (activeClientCount - activeClients) * 0.02;
  }

  void sendHeartbeat(double seconds, double delaySeconds) {
    var load =
        new GatewayLoad(
            readClock(seconds),
            reads,
            writes,
            (int) Math.round(activeClients),
            reads,
            readMicros,
            writes,
            writeMicros,
            testedReads,
            conflictingReads,
            0,
            0,
            0,
            (long) tokenReads);
    inTransit.add(new Heartbeat(seconds + delaySeconds, bootId, load));
  }

  GatewayLoad receiveLoad(double seconds) {
    while (!inTransit.isEmpty() && inTransit.peek().arrivalSeconds() <= seconds) {
      delivered = inTransit.remove();
    }
    return delivered.load();
  }

  long getReportedBootId() {
    return delivered.bootId();
  }

  private long drawPoisson(double mean) {
    if (mean > 20) {
      return Math.max(0, Math.round(random.nextGaussian(mean, Math.sqrt(mean))));
    }
    long count = 0;
    for (double time = random.nextExponential(); time < mean; time += random.nextExponential()) {
      count++;
    }
    return count;
  }
}
