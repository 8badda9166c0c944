package io.sunlog.controller;

import io.sunlog.core.tuning.GatewayLoad;
import io.sunlog.core.tuning.Observation.ReplicaObservation;

/** Turns one gateway's counters into smoothed rates, using only that gateway's clock. */
final class GatewayMeter {
  /** A gateway whose report has not changed for this long is treated as idle. */
  private static final double REPORT_TIMEOUT_SECONDS = 1;

  /** Answers arrive in bursts, so their rates need more smoothing than arrivals do. */
  private static final double MIN_ANSWER_TIME_CONSTANT_SECONDS = 0.25;

  /**
   * Smoothed rates per second.
   *
   * @param concurrency the mean number of operations in flight, by Little's law
   * @param weightedAnswers answers, a write weighing {@link Demand#WRITE_WEIGHT}
   * @param weightedLatency seconds of latency, weighted in the same way
   */
  record Rates(
      double reads,
      double writes,
      double concurrency,
      double weightedAnswers,
      double weightedLatency) {
    static final Rates ZERO = new Rates(0, 0, 0, 0, 0);
  }

  /** The increase of the counters between two reports. */
  record Increment(long arrivals, long testedReads, long conflictingReads) {
    static final Increment NONE = new Increment(0, 0, 0);
  }

  private Rates rates;
  private GatewayLoad previous = GatewayLoad.NONE;
  private long bootId;
  private double reportAgeSeconds;
  private double latestRate;

  GatewayMeter(Rates rates) {
    this.rates = rates;
  }

  Rates getRates() {
    return rates;
  }

  /** Returns the arrival rate between the last two reports, without smoothing. */
  double getLatestRate() {
    return latestRate;
  }

  int getActiveClientCount() {
    return previous.activeClientCount();
  }

  /** A silent gateway keeps its rates while the cluster is {@code overloaded}. */
  Increment recordReport(
      ReplicaObservation report, double elapsedSeconds, double timeConstant, boolean overloaded) {
    GatewayLoad load = report.load();
    boolean known = report.bootId() != 0 && !load.equals(GatewayLoad.NONE);
    if (known && report.bootId() != bootId) {
      bootId = report.bootId();
      previous = load;
    }
    double interval = (load.sampleNanos() - previous.sampleNanos()) / 1e9;
    if (!known || interval <= 0) {
      reportAgeSeconds += elapsedSeconds;
      if (reportAgeSeconds > REPORT_TIMEOUT_SECONDS && !overloaded) {
        rates = Rates.ZERO;
        latestRate = 0;
      }
      return Increment.NONE;
    }
    long reads = Math.max(0, load.readCount() - previous.readCount());
    long writes = Math.max(0, load.writeCount() - previous.writeCount());
    double readSeconds = (load.readLatencySumMicros() - previous.readLatencySumMicros()) / 1e6;
    double writeSeconds = (load.writeLatencySumMicros() - previous.writeLatencySumMicros()) / 1e6;
    double answers =
        (load.answeredReadCount() - previous.answeredReadCount())
            + Demand.WRITE_WEIGHT * (load.answeredWriteCount() - previous.answeredWriteCount());
    double latency = readSeconds + Demand.WRITE_WEIGHT * writeSeconds;
    double answerConstant = Math.max(timeConstant, MIN_ANSWER_TIME_CONSTANT_SECONDS);
    rates =
        new Rates(
            smoothRate(rates.reads(), (double) reads, interval, timeConstant),
            smoothRate(rates.writes(), (double) writes, interval, timeConstant),
            smoothRate(rates.concurrency(), readSeconds + writeSeconds, interval, answerConstant),
            smoothRate(rates.weightedAnswers(), answers, interval, answerConstant),
            smoothRate(rates.weightedLatency(), latency, interval, answerConstant));
    var increment =
        new Increment(
            reads + writes,
            Math.max(0, load.quorumReadCount() - previous.quorumReadCount()),
            Math.max(0, load.conflictingReadCount() - previous.conflictingReadCount()));
    latestRate = (reads + writes) / interval;
    reportAgeSeconds = 0;
    previous = load;
    return increment;
  }

  private static double smoothRate(double rate, double amount, double interval, double constant) {
    return Smoothing.smoothValue(rate, Math.max(0, amount) / interval, interval, constant);
  }
}
