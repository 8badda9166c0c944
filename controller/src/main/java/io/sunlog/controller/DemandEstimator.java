package io.sunlog.controller;

import io.sunlog.controller.GatewayMeter.Increment;
import io.sunlog.controller.GatewayMeter.Rates;
import io.sunlog.core.tuning.Observation;
import java.util.Collections;
import java.util.List;

/** Estimates each gateway's offered load, and how often quorum reads conflict with writes. */
final class DemandEstimator {
  /** The smoothing time constant spans this many operations, within the two limits below. */
  private static final double SMOOTHED_OPERATION_COUNT = 200;

  private static final double MIN_TIME_CONSTANT_SECONDS = 0.05;
  private static final double MAX_TIME_CONSTANT_SECONDS = 30;

  /** The range of operations in flight per active client that indicates closed-loop clients. */
  private static final double MIN_CLOSED_LOOP_CONCURRENCY = 0.6;

  private static final double MAX_CLOSED_LOOP_CONCURRENCY = 2.5;
  private static final double CLOSED_LOOP_TIME_CONSTANT_SECONDS = 2;

  /** Gives 10% of reads a conflict at 300 writes a second and a commit latency of 150 ms. */
  private static final double PRIOR_CONFLICTS_PER_PENDING_WRITE = 0.0024;

  private static final int MIN_CONFLICT_SAMPLE_SIZE = 200;
  private static final double CONFLICT_TIME_CONSTANT_SECONDS = 5;
  private static final double CONFLICT_PRIOR_TIME_CONSTANT_SECONDS = 300;

  /** The part of the estimator that a successor inherits. */
  record State(List<Rates> gateways, double closedLoopScore, double conflictsPerPendingWrite) {}

  private final List<GatewayMeter> meters;
  private double closedLoopScore;
  private double conflictsPerPendingWrite;
  private long testedReadCount;
  private long conflictingReadCount;
  private double conflictSampleSeconds;

  DemandEstimator(State state) {
    meters = state.gateways().stream().map(GatewayMeter::new).toList();
    closedLoopScore = state.closedLoopScore();
    conflictsPerPendingWrite = state.conflictsPerPendingWrite();
  }

  static State createInitialState(int replicaCount) {
    return new State(
        Collections.nCopies(replicaCount, Rates.ZERO), 0, PRIOR_CONFLICTS_PER_PENDING_WRITE);
  }

  State exportState() {
    return new State(
        meters.stream().map(GatewayMeter::getRates).toList(),
        closedLoopScore,
        conflictsPerPendingWrite);
  }

  /** Returns the expected number of conflicts between one read and one uncommitted write. */
  double getConflictsPerPendingWrite() {
    return conflictsPerPendingWrite;
  }

  Demand estimateDemand(Observation observation, double elapsedSeconds, boolean overloaded) {
    double timeConstant = computeTimeConstant();
    long arrivalCount = 0;
    double totalRate = 0;
    double totalConcurrency = 0;
    double answers = 0;
    double latency = 0;
    for (int gateway = 0; gateway < meters.size(); gateway++) {
      GatewayMeter meter = meters.get(gateway);
      Increment increment =
          meter.recordReport(
              observation.replicas().get(gateway), elapsedSeconds, timeConstant, overloaded);
      arrivalCount += increment.arrivals();
      testedReadCount += increment.testedReads();
      conflictingReadCount += increment.conflictingReads();
      Rates rates = meter.getRates();
      totalRate += rates.reads() + rates.writes();
      totalConcurrency += rates.concurrency();
      answers += rates.weightedAnswers();
      latency += rates.weightedLatency();
    }
    double sample = hasClosedLoopClients(totalRate, totalConcurrency) ? 1 : 0;
    closedLoopScore =
        Smoothing.smoothValue(
            closedLoopScore, sample, elapsedSeconds, CLOSED_LOOP_TIME_CONSTANT_SECONDS);
    boolean closedLoop = closedLoopScore > 0.5 && totalConcurrency > 1e-6;
    double[] reads = new double[meters.size()];
    double[] writes = new double[meters.size()];
    for (int gateway = 0; gateway < meters.size(); gateway++) {
      Rates rates = meters.get(gateway).getRates();
      double rate = rates.reads() + rates.writes();
      // A closed-loop client's rate depends on its latency; the number in flight does not.
      double scale =
          closedLoop && rate > 1e-6 ? totalRate * rates.concurrency() / totalConcurrency / rate : 1;
      reads[gateway] = rates.reads() * scale;
      writes[gateway] = rates.writes() * scale;
    }
    Double latencyMs = answers > 0.1 ? Double.valueOf(1000 * latency / answers) : null;
    return new Demand(reads, writes, arrivalCount, closedLoop, latencyMs);
  }

  /** Fits the conflict model to the reported conflicts, and returns slowly to the prior. */
  void calibrateConflicts(double pendingWriteCount, double elapsedSeconds) {
    conflictsPerPendingWrite =
        Smoothing.smoothValue(
            conflictsPerPendingWrite,
            PRIOR_CONFLICTS_PER_PENDING_WRITE,
            elapsedSeconds,
            CONFLICT_PRIOR_TIME_CONSTANT_SECONDS);
    conflictSampleSeconds = testedReadCount == 0 ? 0 : conflictSampleSeconds + elapsedSeconds;
    if (testedReadCount < MIN_CONFLICT_SAMPLE_SIZE) {
      return;
    }
    if (pendingWriteCount >= 0.1) {
      double share = Math.min(0.99, (double) conflictingReadCount / testedReadCount);
      conflictsPerPendingWrite =
          Smoothing.smoothValue(
              conflictsPerPendingWrite,
              -StrictMath.log1p(-share) / pendingWriteCount,
              Math.min(1, conflictSampleSeconds),
              CONFLICT_TIME_CONSTANT_SECONDS);
    }
    testedReadCount = 0;
    conflictingReadCount = 0;
    conflictSampleSeconds = 0;
  }

  private double computeTimeConstant() {
    double smoothedRate = 0;
    double latestRate = 0;
    for (GatewayMeter meter : meters) {
      smoothedRate += meter.getRates().reads() + meter.getRates().writes();
      latestRate += meter.getLatestRate();
    }
    return Math.clamp(
        SMOOTHED_OPERATION_COUNT / Math.max(1, Math.max(smoothedRate, latestRate)),
        MIN_TIME_CONSTANT_SECONDS,
        MAX_TIME_CONSTANT_SECONDS);
  }

  /**
   * Returns whether every busy gateway has about one operation in flight per active client. A
   * single distant gateway with open-loop clients can match by coincidence, so all must match.
   */
  private boolean hasClosedLoopClients(double totalRate, double totalConcurrency) {
    int busyGatewayCount = 0;
    long clientCount = 0;
    for (GatewayMeter meter : meters) {
      Rates rates = meter.getRates();
      if (rates.reads() + rates.writes() <= 0.02 * totalRate
          && rates.concurrency() <= 0.1 * totalConcurrency) {
        continue;
      }
      int clients = meter.getActiveClientCount();
      if (rates.concurrency() < MIN_CLOSED_LOOP_CONCURRENCY * clients
          || rates.concurrency() > MAX_CLOSED_LOOP_CONCURRENCY * (clients + 1)) {
        return false;
      }
      busyGatewayCount++;
      clientCount += clients;
    }
    return busyGatewayCount > 0 && clientCount >= 2L * busyGatewayCount;
  }
}
