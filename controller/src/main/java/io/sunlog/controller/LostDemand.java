package io.sunlog.controller;

/**
 * The demand of gateways that have just failed.
 *
 * @param formerTotalRate the demand of all gateways before that failure
 */
record LostDemand(double rate, double formerTotalRate) {
  static final LostDemand NONE = new LostDemand(0, 0);

  LostDemand addLoss(LostDemand other) {
    return other.rate == 0
        ? this
        : new LostDemand(rate + other.rate, Math.max(formerTotalRate, other.formerTotalRate));
  }
}
