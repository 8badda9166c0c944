package io.sunlog.controller;

import io.sunlog.core.model.support.ReplicaSets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * Lets the leadership return early to a region whose replicas have all failed. Avoiding one replica
 * costs nothing while its neighbor can lead; avoiding a region slows every write of its sale.
 */
final class RegionOutages {
  /** How long a replica must be healthy after its own or its region's first failure. */
  private static final double RECOVERY_SECONDS = 3;

  /** By this time a leader 30 ms from the sale has added more latency than two failovers do. */
  private static final double MAX_RECOVERY_SECONDS = 40;

  /**
   * One region's record.
   *
   * @param outageCount how often all its replicas have been down together
   * @param uptimeSeconds the time since the last such outage ended
   */
  record History(int outageCount, double uptimeSeconds) {}

  private final Regions regions;
  private final List<History> histories;

  RegionOutages(Regions regions, List<History> histories) {
    this.regions = regions;
    this.histories = new ArrayList<>(histories);
  }

  static List<History> createInitialState(int regionCount) {
    return Collections.nCopies(regionCount, new History(0, 0));
  }

  List<History> exportState() {
    return List.copyOf(histories);
  }

  void recordHealth(FailureTracker failures, double elapsedSeconds) {
    int running = failures.findReplicas(FailureTracker.History::running);
    int healthy =
        failures.findReplicas(
            replica -> replica.healthySeconds() >= FailureTracker.MIN_UPTIME_SECONDS);
    for (int region = 0; region < histories.size(); region++) {
      History history = histories.get(region);
      // An overload that cancels a failure ends no outage.
      int up = history.uptimeSeconds() > 0 ? running : running & healthy;
      boolean down = (regions.getReplicas(region) & up) == ReplicaSets.EMPTY;
      int earlierCount =
          history.uptimeSeconds() > FailureTracker.FAILURE_RETENTION_SECONDS
              ? 0
              : history.outageCount();
      histories.set(
          region,
          down
              ? new History(earlierCount + (history.uptimeSeconds() > 0 ? 1 : 0), 0)
              : new History(earlierCount, history.uptimeSeconds() + elapsedSeconds));
    }
  }

  /** Returns the set {@code avoidedReplicas} without those that may lead early. */
  int removeRecoveredReplicas(int avoidedReplicas, FailureTracker failures) {
    int available = failures.findReplicas(FailureTracker.History::running) & ~avoidedReplicas;
    int remaining = avoidedReplicas;
    for (int region = 0; region < histories.size(); region++) {
      History history = histories.get(region);
      int replicas = regions.getReplicas(region);
      if ((replicas & available) == ReplicaSets.EMPTY) {
        remaining &= ~(replicas & failures.findReplicas(replica -> hasRecovered(history, replica)));
      }
    }
    return remaining;
  }

  private static boolean hasRecovered(History region, FailureTracker.History replica) {
    boolean healthySinceFirstOutage =
        region.outageCount() == 1
            && replica.healthySeconds() >= region.uptimeSeconds() - RECOVERY_SECONDS;
    boolean firstFailure = replica.failureCount() == 1 || healthySinceFirstOutage;
    return replica.healthySeconds() >= (firstFailure ? RECOVERY_SECONDS : MAX_RECOVERY_SECONDS);
  }
}
