package io.sunlog.controller;

/**
 * A leader and a replication quorum, with the cost model's predictions.
 *
 * @param costMs the weighted mean latency, with a dominant region's extra weight
 * @param meanLatencyMs the weighted mean latency
 * @param worstWriteMs the highest write latency at a gateway with demand
 * @param dominantWriteMs the dominant region's write latency, or 0 if no region is dominant
 */
record Candidate(
    int leader,
    int replicationQuorum,
    double costMs,
    double meanLatencyMs,
    double worstWriteMs,
    double dominantWriteMs) {
  boolean hasSamePlan(Candidate other) {
    return leader == other.leader && replicationQuorum == other.replicationQuorum;
  }
}
