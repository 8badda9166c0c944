package io.sunlog.controller;

/**
 * Estimates one gateway's arrival rate and its share of writes. A long window keeps noise out of a
 * near-tie, and a CUSUM test for a doubled or halved Poisson rate restarts it at a real change.
 */
final class ArrivalRate {
  /** The window spans this many operations, within the two limits below. */
  private static final double WINDOW_OPERATION_COUNT = 400;

  private static final double MIN_WINDOW_SECONDS = 0.1;
  private static final double MAX_WINDOW_SECONDS = 30;
  private static final double INHERITED_WINDOW_SECONDS = 1;

  /** The log-likelihood ratio that counts as a change. */
  private static final double CHANGE_THRESHOLD = 8;

  private static final double LOG_2 = StrictMath.log(2);

  /** The arrivals of one period. */
  record Window(double readCount, double writeCount, double seconds) {
    static final Window EMPTY = new Window(0, 0, 0);

    Window add(Window other, double ownScale) {
      return new Window(
          readCount * ownScale + other.readCount,
          writeCount * ownScale + other.writeCount,
          seconds * ownScale + other.seconds);
    }

    double getCount() {
      return readCount + writeCount;
    }
  }

  /** The evidence for a change, and the arrivals since it began. */
  private record Evidence(double logLikelihoodRatio, Window window) {
    static final Evidence NONE = new Evidence(0, Window.EMPTY);

    Evidence add(double increase, Window sample) {
      double sum = logLikelihoodRatio + increase;
      return sum <= 0 ? NONE : new Evidence(sum, window.add(sample, 1));
    }
  }

  private Window window;
  private Evidence doubled = Evidence.NONE;
  private Evidence halved = Evidence.NONE;

  ArrivalRate(double readRate, double writeRate) {
    double seconds = readRate + writeRate > 0 ? INHERITED_WINDOW_SECONDS : MIN_WINDOW_SECONDS;
    window = new Window(readRate * seconds, writeRate * seconds, seconds);
  }

  double getReadRate() {
    return window.readCount() / window.seconds();
  }

  double getWriteRate() {
    return window.writeCount() / window.seconds();
  }

  double getWindowSeconds() {
    return window.seconds();
  }

  void recordArrivals(Window sample) {
    double seconds = sample.seconds();
    double rate = window.getCount() / window.seconds();
    doubled = doubled.add(sample.getCount() * LOG_2 - rate * seconds, sample);
    halved = halved.add(rate * seconds / 2 - sample.getCount() * LOG_2, sample);
    Evidence stronger =
        doubled.logLikelihoodRatio() > halved.logLikelihoodRatio() ? doubled : halved;
    if (stronger.logLikelihoodRatio() > CHANGE_THRESHOLD) {
      window = stronger.window();
      doubled = Evidence.NONE;
      halved = Evidence.NONE;
      return;
    }
    double limitSeconds =
        Math.clamp(
            WINDOW_OPERATION_COUNT / Math.max(1, rate), MIN_WINDOW_SECONDS, MAX_WINDOW_SECONDS);
    window = window.add(sample, Math.clamp((limitSeconds - seconds) / window.seconds(), 0, 1));
  }
}
