package io.sunlog.controller;

import io.sunlog.core.model.support.ReplicaSets;
import io.sunlog.core.tuning.Observation;
import io.sunlog.core.tuning.Observation.ReplicaObservation;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Predicate;

/** Remembers recent failures. A replica that has never been healthy has not failed. */
final class FailureTracker {
  /** How long a replica must be healthy after one failure, before it may lead. */
  static final double RECOVERY_SECONDS = 20;

  static final double PINNED_RECOVERY_SECONDS = 5;

  /** Each failure up to this count doubles the recovery time. */
  private static final int MAX_FAILURE_COUNT = 4;

  private static final double MIN_OUTAGE_SECONDS = 0.5;
  static final double MIN_UPTIME_SECONDS = 0.5;
  static final double FAILURE_RETENTION_SECONDS = 300;

  /** Silence can precede the recognition of the overload that caused it by this long. */
  private static final double PROVISIONAL_SECONDS = 5;

  /**
   * One replica's record.
   *
   * @param running whether it has been healthy since its last counted failure
   * @param provisionalSeconds the time within which an overload cancels its last counted failure
   */
  record History(
      long bootId,
      boolean running,
      int failureCount,
      double healthySeconds,
      double outageSeconds,
      double provisionalSeconds) {}

  private final List<History> histories;

  FailureTracker(List<History> histories) {
    this.histories = new ArrayList<>(histories);
  }

  static List<History> createInitialState(int replicaCount) {
    return Collections.nCopies(replicaCount, new History(0, false, 0, 0, 0, 0));
  }

  List<History> exportState() {
    return List.copyOf(histories);
  }

  /**
   * Missed heartbeats are no failure while the cluster is {@code overloaded}; a restart is.
   *
   * @param deposedLeader the leader that an election has just replaced, which counts as a failure
   *     however short its outage was, or no replica
   */
  void recordHealth(
      Observation observation, double elapsedSeconds, boolean overloaded, int deposedLeader) {
    for (int replica = 0; replica < histories.size(); replica++) {
      History history = histories.get(replica);
      ReplicaObservation report = observation.replicas().get(replica);
      long bootId = report.bootId() == 0 ? history.bootId() : report.bootId();
      double outage = report.healthy() || overloaded ? 0 : history.outageSeconds() + elapsedSeconds;
      boolean restarted = history.bootId() != 0 && bootId != history.bootId();
      boolean deposed = replica == deposedLeader && replica != observation.leader();
      boolean failed = history.running() && (restarted || deposed || outage >= MIN_OUTAGE_SECONDS);
      double healthy = report.healthy() && !failed ? history.healthySeconds() + elapsedSeconds : 0;
      boolean cancelled = overloaded && !restarted && history.provisionalSeconds() > 0;
      int change = (failed ? 1 : 0) - (cancelled ? 1 : 0);
      int failureCount =
          healthy > FAILURE_RETENTION_SECONDS
              ? 0
              : Math.clamp((long) history.failureCount() + change, 0, MAX_FAILURE_COUNT);
      boolean running =
          healthy >= MIN_UPTIME_SECONDS || cancelled || (history.running() && !failed);
      double provisional =
          failed ? PROVISIONAL_SECONDS : Math.max(0, history.provisionalSeconds() - elapsedSeconds);
      histories.set(
          replica,
          new History(
              bootId,
              running,
              failureCount,
              healthy,
              outage,
              restarted || cancelled ? 0 : provisional));
    }
  }

  /** Returns the set of replicas that have not been healthy for long enough since a failure. */
  int getAvoidedReplicas(double recoverySeconds) {
    return findFailedReplicas(
        history ->
            history.healthySeconds() < Math.scalb(recoverySeconds, history.failureCount() - 1));
  }

  /** Ignores the failures of a replica that was healthy at the election, and could have won it. */
  int getAvoidedReplicasAtFailover(double secondsSinceElection) {
    return findFailedReplicas(
        history -> history.healthySeconds() < secondsSinceElection + MIN_UPTIME_SECONDS);
  }

  /** Returns whether a replica has been lost so recently that it may be restarting. */
  boolean hasRecentOutage() {
    return histories.stream()
        .anyMatch(
            history -> history.outageSeconds() > 0 && history.outageSeconds() < RECOVERY_SECONDS);
  }

  private int findFailedReplicas(Predicate<History> condition) {
    return findReplicas(history -> history.failureCount() > 0 && condition.test(history));
  }

  int findReplicas(Predicate<History> condition) {
    int found = 0;
    for (int replica = 0; replica < histories.size(); replica++) {
      if (condition.test(histories.get(replica))) {
        found |= ReplicaSets.of(replica);
      }
    }
    return found;
  }
}
