package io.sunlog.controller;

import io.sunlog.core.tuning.GatewayLoad;
import io.sunlog.core.tuning.Observation.ReplicaObservation;

/** Turns one gateway's counters into smoothed rates, using only that gateway's clock. */
final class GatewayMeter {
  /** A gateway whose report has not changed for this long is treated as idle. */
  private static final double REPORT_TIMEOUT_SECONDS = 1;

  private static final double UNHEALTHY_TIMEOUT_SECONDS = 0.3;

  /** The time that a silent gateway's clients get to return, or to appear at another gateway. */
  private static final double CLIENT_RETURN_SECONDS = 5;

  /** Answers arrive in bursts, so their rates need more smoothing than arrivals do. */
  private static final double MIN_ANSWER_TIME_CONSTANT_SECONDS = 0.12;

  private static final double MAX_ANSWER_TIME_CONSTANT_SECONDS = 1;

  /**
   * Operations that arrive together are evidence for at most this long, or for a burst's period.
   */
  private static final double MAX_CARRY_OVER_SECONDS = 1;

  /**
   * Smoothed rates per second.
   *
   * @param readSeconds the latency of the answered reads, summed
   * @param writeSeconds the latency of the answered writes, summed
   */
  record Rates(
      double reads,
      double writes,
      double answeredReads,
      double readSeconds,
      double answeredWrites,
      double writeSeconds) {
    static final Rates ZERO = new Rates(0, 0, 0, 0, 0, 0);

    /** Returns the mean number of operations in flight, by Little's law. */
    double getConcurrency() {
      return readSeconds + writeSeconds;
    }
  }

  /**
   * The increase of the counters between two reports.
   *
   * @param arrivals is 1 instead of 0 while operations of an earlier burst carry over
   */
  record Increment(long arrivals, long testedReads, long conflictingReads) {
    static final Increment NONE = new Increment(0, 0, 0);
  }

  private Rates rates;
  private GatewayLoad previous = GatewayLoad.NONE;
  private long bootId;
  private double reportAgeSeconds;
  private double lostRate;
  private double totalRateAtLastReport;
  private ArrivalRate arrivals;
  private BurstTracker bursts;
  private long carryOverCount;

  GatewayMeter(Rates rates, BurstTracker.State burstState) {
    bursts = new BurstTracker(burstState);
    this.rates = rates;
    arrivals = new ArrivalRate(rates.reads(), rates.writes());
  }

  BurstTracker.State exportBurstState() {
    return bursts.exportState();
  }

  Rates getRates() {
    return rates;
  }

  /** Returns the demand that this gateway had before its reports recently stopped. */
  LostDemand getLostDemand() {
    return reportAgeSeconds < CLIENT_RETURN_SECONDS
        ? new LostDemand(lostRate, totalRateAtLastReport)
        : LostDemand.NONE;
  }

  /** Records the demand of all gateways. Call it after {@link #recordReport}. */
  void recordTotalRate(double totalRate) {
    if (reportAgeSeconds == 0) {
      totalRateAtLastReport = totalRate;
    }
  }

  double estimateFirstPeriodRate() {
    return bursts.estimateFirstPeriodRate();
  }

  int getActiveClientCount() {
    return previous.activeClientCount();
  }

  /** A silent gateway keeps its rates while the cluster is {@code overloaded}. */
  Increment recordReport(ReplicaObservation report, double elapsedSeconds, boolean overloaded) {
    GatewayLoad load = report.load();
    boolean known = report.bootId() != 0 && !load.equals(GatewayLoad.NONE);
    if (known && report.bootId() != bootId) {
      bootId = report.bootId();
      previous = load;
    }
    double interval = (load.sampleNanos() - previous.sampleNanos()) / 1e9;
    if (!known || interval <= 0) {
      reportAgeSeconds += elapsedSeconds;
      double timeout = report.healthy() ? REPORT_TIMEOUT_SECONDS : UNHEALTHY_TIMEOUT_SECONDS;
      if (reportAgeSeconds > timeout && !overloaded) {
        lostRate = Math.max(lostRate, rates.reads() + rates.writes());
        rates = Rates.ZERO;
        arrivals = new ArrivalRate(0, 0);
      }
      return Increment.NONE;
    }
    long reads = Math.max(0, load.readCount() - previous.readCount());
    long writes = Math.max(0, load.writeCount() - previous.writeCount());
    double readSeconds = (load.readLatencySumMicros() - previous.readLatencySumMicros()) / 1e6;
    double writeSeconds = (load.writeLatencySumMicros() - previous.writeLatencySumMicros()) / 1e6;
    long answeredReads = load.answeredReadCount() - previous.answeredReadCount();
    long answeredWrites = load.answeredWriteCount() - previous.answeredWriteCount();
    var sample = new ArrivalRate.Window((double) reads, (double) writes, interval);
    arrivals.recordArrivals(sample);
    bursts.recordArrivals(sample);
    BurstTracker.Estimate periodic = bursts.estimateRates();
    long arrivalCount =
        carryOverArrivals(reads + writes, periodic == null ? 0 : periodic.periodSeconds());
    double answerConstant =
        Math.clamp(
            arrivals.getWindowSeconds(),
            MIN_ANSWER_TIME_CONSTANT_SECONDS,
            MAX_ANSWER_TIME_CONSTANT_SECONDS);
    rates =
        new Rates(
            periodic == null ? arrivals.getReadRate() : periodic.readRate(),
            periodic == null ? arrivals.getWriteRate() : periodic.writeRate(),
            smoothRate(rates.answeredReads(), (double) answeredReads, interval, answerConstant),
            smoothRate(rates.readSeconds(), readSeconds, interval, answerConstant),
            smoothRate(rates.answeredWrites(), (double) answeredWrites, interval, answerConstant),
            smoothRate(rates.writeSeconds(), writeSeconds, interval, answerConstant));
    var increment =
        new Increment(
            arrivalCount,
            Math.max(0, load.quorumReadCount() - previous.quorumReadCount()),
            Math.max(0, load.conflictingReadCount() - previous.conflictingReadCount()));
    reportAgeSeconds = 0;
    lostRate = 0;
    previous = load;
    return increment;
  }

  /**
   * Returns {@link Increment#arrivals}. The limit applies after a burst, when its period is known.
   */
  private long carryOverArrivals(long count, double periodSeconds) {
    long maxCount =
        Math.round(
            Math.max(MAX_CARRY_OVER_SECONDS, periodSeconds)
                / DecisionTimers.MAX_SECONDS_PER_ARRIVAL);
    long availableCount = Math.min(carryOverCount, maxCount) + count;
    carryOverCount = Math.max(0, availableCount - 1);
    return Math.max(count, Math.min(1, availableCount));
  }

  private static double smoothRate(double rate, double amount, double interval, double constant) {
    return Smoothing.smoothValue(rate, Math.max(0, amount) / interval, interval, constant);
  }
}
