package io.sunlog.controller;

/**
 * A leader and a replication quorum, with the cost model's predictions.
 *
 * @param costMs the weighted mean latency, with penalties for the slower writes of a dominant
 *     region and of the slowest sale
 * @param meanLatencyMs the weighted mean latency
 * @param worstWriteMs the highest write latency at a gateway with demand
 * @param dominantWriteMs the write latency of a region with two thirds of the demand, or 0
 */
record CandidatePlan(
    int leader,
    int replicationQuorum,
    double costMs,
    double meanLatencyMs,
    double worstWriteMs,
    double dominantWriteMs) {
  private static final double MIN_GAIN_SHARE = 0.03;
  private static final double MIN_GAIN_MS = 2.5;

  CandidatePlan addCost(double extraMs) {
    return new CandidatePlan(
        leader, replicationQuorum, costMs + extraMs, meanLatencyMs, worstWriteMs, dominantWriteMs);
  }

  boolean isSignificantlyCheaperThan(CandidatePlan other) {
    return measureGain(other, MIN_GAIN_SHARE, MIN_GAIN_MS) >= 1;
  }

  /**
   * Returns the gain over {@code other} as a multiple of the larger of {@code share} and {@code
   * minimumMs}.
   */
  double measureGain(CandidatePlan other, double share, double minimumMs) {
    return (other.costMs - costMs) / Math.max(share * other.costMs, minimumMs);
  }

  boolean hasSamePlan(CandidatePlan other) {
    return leader == other.leader && replicationQuorum == other.replicationQuorum;
  }
}
