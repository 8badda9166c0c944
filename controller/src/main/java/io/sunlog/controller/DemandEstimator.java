package io.sunlog.controller;

import io.sunlog.controller.GatewayMeter.Increment;
import io.sunlog.controller.GatewayMeter.Rates;
import io.sunlog.core.model.support.ReplicaSets;
import io.sunlog.core.tuning.Observation;
import java.util.Collections;
import java.util.List;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Estimates each gateway's offered load, and how often quorum reads conflict with writes. */
final class DemandEstimator {
  /** The relative error within which the count of active clients indicates closed-loop clients. */
  private static final double ACTIVE_CLIENT_TOLERANCE = 0.1;

  /** The tolerance once they are recognised, so that a change of latency does not undo that. */
  private static final double RECOGNISED_TOLERANCE = 0.3;

  /** The time from an answer to the next request, which is the client's own round trip. */
  private static final double MAX_TURNAROUND_SECONDS = 0.002;

  /** With more operations in flight per active client, open-loop clients would match as well. */
  private static final double MAX_CLOSED_LOOP_CONCURRENCY = 2.5;

  private static final double CLOSED_LOOP_TIME_CONSTANT_SECONDS = 2;

  /** The count of active clients lags a change of demand by up to 2 s. */
  private static final double RECOGNISED_TIME_CONSTANT_SECONDS = 4;

  /** Gives 10% of reads a conflict at 300 writes a second and a commit latency of 150 ms. */
  private static final double PRIOR_CONFLICTS_PER_PENDING_WRITE = 0.0024;

  /** The demand of gateways that have just failed, over the rest, above which it is no evidence. */
  private static final double MAX_LOST_SHARE = 0.25;

  private static final int MIN_CONFLICT_SAMPLE_SIZE = 200;
  private static final double CONFLICT_TIME_CONSTANT_SECONDS = 5;
  private static final double CONFLICT_PRIOR_TIME_CONSTANT_SECONDS = 300;

  /** The part of the estimator that a successor inherits. */
  record State(
      List<Rates> gateways,
      List<BurstTracker.State> bursts,
      double closedLoopScore,
      double conflictsPerPendingWrite) {
    /** Keeps only the bursts, which expire by themselves and take two periods to learn. */
    State discardRates() {
      return new State(
          Collections.nCopies(gateways.size(), Rates.ZERO),
          bursts,
          0,
          PRIOR_CONFLICTS_PER_PENDING_WRITE);
    }
  }

  private final List<GatewayMeter> meters;
  private double closedLoopScore;
  private double conflictsPerPendingWrite;
  private long testedReadCount;
  private long conflictingReadCount;
  private double conflictSampleSeconds;

  DemandEstimator(State state, double stateAgeSeconds) {
    meters =
        IntStream.range(0, state.gateways().size())
            .mapToObj(
                gateway ->
                    new GatewayMeter(
                        state.gateways().get(gateway),
                        state.bursts().get(gateway).advanceTime(stateAgeSeconds)))
            .toList();
    closedLoopScore = state.closedLoopScore();
    conflictsPerPendingWrite = state.conflictsPerPendingWrite();
  }

  static State createInitialState(int replicaCount) {
    return new State(
        Collections.nCopies(replicaCount, Rates.ZERO),
        Collections.nCopies(replicaCount, BurstTracker.State.INITIAL),
        0,
        PRIOR_CONFLICTS_PER_PENDING_WRITE);
  }

  State exportState() {
    return new State(
        meters.stream().map(GatewayMeter::getRates).toList(),
        meters.stream().map(GatewayMeter::exportBurstState).toList(),
        closedLoopScore,
        conflictsPerPendingWrite);
  }

  /**
   * Returns whether a burst at the set {@code gateways} would make them dominant if it recurred
   * now. Waiting for that delays at most half as many operations as the burst had.
   */
  boolean isAwaitingSecondBurst(int gateways) {
    double burstRate = 0;
    double otherRate = 0;
    for (int gateway = 0; gateway < meters.size(); gateway++) {
      GatewayMeter meter = meters.get(gateway);
      if (ReplicaSets.contains(gateways, gateway)) {
        burstRate += meter.estimateFirstPeriodRate();
      } else {
        otherRate += meter.getRates().reads() + meter.getRates().writes();
      }
    }
    return burstRate > 2 * otherRate;
  }

  /** Returns the mean latency of the reads that the set {@code gateways} answers, or null. */
  @Nullable Double measureReadLatency(int gateways) {
    return measureLatency(gateways, Rates::readSeconds, Rates::answeredReads);
  }

  @Nullable Double measureWriteLatency(int gateways) {
    return measureLatency(gateways, Rates::writeSeconds, Rates::answeredWrites);
  }

  /** No meter has seen the demand of {@code lostAtElection}. */
  Demand estimateDemand(
      Observation observation,
      double elapsedSeconds,
      boolean overloaded,
      LostDemand lostAtElection) {
    long arrivalCount = 0;
    double totalRate = 0;
    double totalConcurrency = 0;
    double answers = 0;
    double latency = 0;
    for (int gateway = 0; gateway < meters.size(); gateway++) {
      GatewayMeter meter = meters.get(gateway);
      Increment increment =
          meter.recordReport(observation.replicas().get(gateway), elapsedSeconds, overloaded);
      arrivalCount += increment.arrivals();
      testedReadCount += increment.testedReads();
      conflictingReadCount += increment.conflictingReads();
      Rates rates = meter.getRates();
      totalRate += rates.reads() + rates.writes();
      totalConcurrency += rates.getConcurrency();
      answers += rates.answeredReads() + Demand.WRITE_WEIGHT * rates.answeredWrites();
      latency += rates.readSeconds() + Demand.WRITE_WEIGHT * rates.writeSeconds();
    }
    double sample = hasClosedLoopClients(totalRate, totalConcurrency) ? 1 : 0;
    closedLoopScore =
        Smoothing.smoothValue(
            closedLoopScore,
            sample,
            elapsedSeconds,
            closedLoopScore > 0.5
                ? RECOGNISED_TIME_CONSTANT_SECONDS
                : CLOSED_LOOP_TIME_CONSTANT_SECONDS);
    double totalClientCount = meters.stream().mapToDouble(DemandEstimator::countClients).sum();
    boolean closedLoop = closedLoopScore > 0.5 && totalClientCount > 1e-6;
    double[] reads = new double[meters.size()];
    double[] scales = new double[meters.size()];
    double[] writes = new double[meters.size()];
    for (int gateway = 0; gateway < meters.size(); gateway++) {
      Rates rates = meters.get(gateway).getRates();
      double rate = rates.reads() + rates.writes();
      // A closed-loop client's rate depends on its latency; the number of clients does not.
      double scale =
          closedLoop && rate > 1e-6
              ? totalRate * countClients(meters.get(gateway)) / totalClientCount / rate
              : 1;
      scales[gateway] = scale;
      reads[gateway] = rates.reads() * scale;
      writes[gateway] = rates.writes() * scale;
    }
    boolean incomplete = computeMissingRate(totalRate, lostAtElection) > MAX_LOST_SHARE * totalRate;
    Double latencyMs = answers > 0.1 ? Double.valueOf(1000 * latency / answers) : null;
    return new Demand(
        reads,
        writes,
        scales,
        incomplete ? 0 : arrivalCount,
        closedLoop,
        conflictsPerPendingWrite,
        latencyMs);
  }

  /** Returns the failed gateways' demand, as far as it has not reappeared at the others. */
  private double computeMissingRate(double totalRate, LostDemand lostAtElection) {
    LostDemand lost = lostAtElection;
    for (GatewayMeter meter : meters) {
      meter.recordTotalRate(totalRate);
      lost = lost.addLoss(meter.getLostDemand());
    }
    return Math.min(lost.rate(), lost.formerTotalRate() - totalRate);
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

  private @Nullable Double measureLatency(
      int gateways, ToDoubleFunction<Rates> getSeconds, ToDoubleFunction<Rates> getAnswers) {
    double seconds = 0;
    double answers = 0;
    for (int gateway = 0; gateway < meters.size(); gateway++) {
      if (ReplicaSets.contains(gateways, gateway)) {
        seconds += getSeconds.applyAsDouble(meters.get(gateway).getRates());
        answers += getAnswers.applyAsDouble(meters.get(gateway).getRates());
      }
    }
    return answers > 0.1 ? Double.valueOf(1000 * seconds / answers) : null;
  }

  /**
   * Returns whether every busy gateway has one operation in flight for each of its clients. A
   * single distant gateway with open-loop clients can match by coincidence, so all must match.
   */
  private boolean hasClosedLoopClients(double totalRate, double totalConcurrency) {
    int busyGatewayCount = 0;
    long clientCount = 0;
    for (GatewayMeter meter : meters) {
      Rates rates = meter.getRates();
      if (rates.reads() + rates.writes() <= 0.02 * totalRate
          && rates.getConcurrency() <= 0.1 * totalConcurrency) {
        continue;
      }
      int clients = meter.getActiveClientCount();
      if (!matchesClosedLoop(rates, clients)) {
        return false;
      }
      busyGatewayCount++;
      clientCount += clients;
    }
    return busyGatewayCount > 0 && clientCount >= 2L * busyGatewayCount;
  }

  /** Near the leader, many closed-loop clients are between two requests, but all are active. */
  private static double countClients(GatewayMeter meter) {
    Rates rates = meter.getRates();
    double turningCount = (rates.reads() + rates.writes()) * MAX_TURNAROUND_SECONDS;
    return Math.clamp(
        (double) meter.getActiveClientCount(),
        rates.getConcurrency(),
        rates.getConcurrency() + turningCount);
  }

  private boolean matchesClosedLoop(Rates rates, int activeClientCount) {
    double tolerance = closedLoopScore > 0.5 ? RECOGNISED_TOLERANCE : ACTIVE_CLIENT_TOLERANCE;
    double concurrency = rates.getConcurrency();
    double turningCount = (rates.reads() + rates.writes()) * MAX_TURNAROUND_SECONDS;
    return concurrency <= MAX_CLOSED_LOOP_CONCURRENCY * (activeClientCount + 1)
        && activeClientCount + 1 >= (1 - tolerance) * predictActiveClients(rates, concurrency)
        && activeClientCount - 1
            <= (1 + tolerance) * predictActiveClients(rates, concurrency + turningCount);
  }

  /** Returns how many of {@code clientCount} closed-loop clients write within one second. */
  private static double predictActiveClients(Rates rates, double clientCount) {
    double rate = Math.max(1e-6, rates.reads() + rates.writes());
    return clientCount
        * (1 - StrictMath.pow(rates.reads() / rate, rate / Math.max(1e-6, clientCount)));
  }
}
