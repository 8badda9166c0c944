package io.sunlog.controller;

import io.sunlog.core.tuning.GatewayLoad;
import io.sunlog.core.tuning.Observation;
import java.util.List;

/**
 * Tells when the cluster sheds load. Round trips, fsync times and heartbeats then measure queues,
 * which a move would take along.
 */
final class OverloadTracker {
  private static final double MIN_REFUSED_SHARE = 0.05;
  private static final double HOLD_SECONDS = 2;

  private List<Observation.ReplicaObservation> previousReports = List.of();
  private double remainingSeconds;

  void recordLoad(Observation observation, double elapsedSeconds) {
    long arrivalCount = 0;
    long refusedCount = 0;
    for (int replica = 0; replica < previousReports.size(); replica++) {
      if (previousReports.get(replica).bootId() == observation.replicas().get(replica).bootId()) {
        GatewayLoad before = previousReports.get(replica).load();
        GatewayLoad after = observation.replicas().get(replica).load();
        arrivalCount +=
            after.readCount() - before.readCount() + after.writeCount() - before.writeCount();
        refusedCount += after.refusedCount() - before.refusedCount();
      }
    }
    previousReports = observation.replicas();
    remainingSeconds =
        refusedCount > MIN_REFUSED_SHARE * arrivalCount
            ? HOLD_SECONDS
            : Math.max(0, remainingSeconds - elapsedSeconds);
  }

  boolean isOverloaded() {
    return remainingSeconds > 0;
  }
}
