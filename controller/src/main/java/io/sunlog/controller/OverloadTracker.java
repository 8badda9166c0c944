package io.sunlog.controller;

import io.sunlog.core.tuning.GatewayLoad;
import io.sunlog.core.tuning.Observation;
import io.sunlog.core.tuning.Observation.ReplicaObservation;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * Tells when the cluster is past its capacity. Round trips, fsync times and heartbeats then measure
 * queues, which a move would take along.
 *
 * <p>Refusals alone do not show it, because clients shed requests themselves once their streams are
 * backed up. Lasting queueing in the gateways' latencies or in most round trips shows it too.
 */
final class OverloadTracker {
  private static final double MIN_REFUSED_SHARE = 0.05;
  private static final double HOLD_SECONDS = 2;

  /** Longer than the backlog of a handoff or an election, and shorter than any decision's delay. */
  private static final double QUEUEING_ONSET_SECONDS = 1;

  /** The latency above the prediction that counts as queueing. Both are halved during overload. */
  private static final double MIN_QUEUEING_MS = 100;

  private static final double MIN_QUEUEING_SHARE = 0.5;

  private static final double MIN_ROUND_TRIP_INCREASE_MS = 10;
  private static final double BASELINE_TIME_CONSTANT_SECONDS = 60;
  private static final double UNKNOWN_BASELINE = -1;

  /**
   * The part of the tracker that a successor inherits.
   *
   * @param baselinesMs the round trip of each link without queueing, row by row
   */
  record State(double remainingSeconds, double queueingSeconds, List<Double> baselinesMs) {}

  /** The increase of all gateways' counters between two observations. */
  private static final class Totals {
    long arrivalCount;
    long refusedCount;
    long answerCount;
    double measuredMs;
    double predictedMs;
  }

  private final List<Double> baselinesMs;
  private List<ReplicaObservation> previousReports = List.of();
  private double remainingSeconds;
  private double queueingSeconds;

  OverloadTracker(State state) {
    remainingSeconds = state.remainingSeconds();
    queueingSeconds = state.queueingSeconds();
    baselinesMs = new ArrayList<>(state.baselinesMs());
  }

  static State createInitialState(int replicaCount) {
    return new State(0, 0, Collections.nCopies(replicaCount * replicaCount, UNKNOWN_BASELINE));
  }

  State exportState() {
    return new State(remainingSeconds, queueingSeconds, List.copyOf(baselinesMs));
  }

  boolean isOverloaded() {
    return remainingSeconds > 0;
  }

  /** {@code elapsedSeconds} must leave out a pause of the leader, which is no evidence. */
  void recordLoad(Observation observation, LatencyModel latencies, double elapsedSeconds) {
    Totals totals = sumIncrements(observation, latencies);
    previousReports = observation.replicas();
    double margin = MIN_QUEUEING_MS * totals.answerCount + MIN_QUEUEING_SHARE * totals.predictedMs;
    boolean queueing =
        updateBaselines(observation, elapsedSeconds)
            || totals.measuredMs - totals.predictedMs > (isOverloaded() ? margin / 2 : margin);
    if (!queueing && totals.answerCount == 0 && totals.arrivalCount > 0 && isOverloaded()) {
      return;
    }
    double decrease = totals.answerCount == 0 ? 0.1 * elapsedSeconds : elapsedSeconds;
    queueingSeconds =
        Math.clamp(
            queueingSeconds + (queueing ? elapsedSeconds : -decrease), 0, QUEUEING_ONSET_SECONDS);
    boolean overloaded =
        totals.refusedCount > MIN_REFUSED_SHARE * totals.arrivalCount
            || (queueing && (isOverloaded() || queueingSeconds >= QUEUEING_ONSET_SECONDS));
    remainingSeconds = overloaded ? HOLD_SECONDS : Math.max(0, remainingSeconds - elapsedSeconds);
  }

  private Totals sumIncrements(Observation observation, LatencyModel latencies) {
    var totals = new Totals();
    int leader = observation.leader();
    for (int gateway = 0; gateway < previousReports.size(); gateway++) {
      if (previousReports.get(gateway).bootId() != observation.replicas().get(gateway).bootId()) {
        continue;
      }
      GatewayLoad before = previousReports.get(gateway).load();
      GatewayLoad after = observation.replicas().get(gateway).load();
      totals.arrivalCount +=
          after.readCount() - before.readCount() + after.writeCount() - before.writeCount();
      totals.refusedCount += after.refusedCount() - before.refusedCount();
      double writeMs =
          latencies.predictWrite(gateway, leader, observation.quorums().replicationQuorum());
      if (writeMs < LatencyModel.UNREACHABLE_MS) {
        long readCount = after.answeredReadCount() - before.answeredReadCount();
        long writeCount = after.answeredWriteCount() - before.answeredWriteCount();
        totals.answerCount += readCount + writeCount;
        totals.predictedMs +=
            readCount * latencies.predictLeaderRead(gateway, leader) + writeCount * writeMs;
        totals.measuredMs +=
            (after.readLatencySumMicros() - before.readLatencySumMicros()) / 1000.0
                + (after.writeLatencySumMicros() - before.writeLatencySumMicros()) / 1000.0;
      }
    }
    return totals;
  }

  /**
   * Returns whether every link of more than half of the replicas is slower than its baseline. One
   * slow replica or region does not cause that.
   */
  private boolean updateBaselines(Observation observation, double elapsedSeconds) {
    int replicaCount = observation.replicas().size();
    double increaseShare =
        Smoothing.smoothValue(0, 1, elapsedSeconds, BASELINE_TIME_CONSTANT_SECONDS);
    int slowReplicaCount = 0;
    for (int source = 0; source < replicaCount; source++) {
      int[] micros = observation.replicas().get(source).roundTripMicros();
      int linkCount = 0;
      int slowLinkCount = 0;
      for (int target = 0; target < Math.min(replicaCount, micros.length); target++) {
        if (target != source && micros[target] != Observation.UNREACHABLE) {
          int link = source * replicaCount + target;
          double roundTripMs = micros[target] / 1000.0;
          double baselineMs = baselinesMs.get(link) < 0 ? roundTripMs : baselinesMs.get(link);
          double increaseMs = Math.max(0, roundTripMs - baselineMs);
          linkCount++;
          slowLinkCount += increaseMs > MIN_ROUND_TRIP_INCREASE_MS ? 1 : 0;
          baselinesMs.set(link, Math.min(roundTripMs, baselineMs + increaseShare * increaseMs));
        }
      }
      slowReplicaCount += linkCount > 0 && slowLinkCount == linkCount ? 1 : 0;
    }
    return 2 * slowReplicaCount > replicaCount;
  }
}
