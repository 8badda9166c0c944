package io.sunlog.server.monitoring;

import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.state.ReplicaStatus;
import java.util.List;

/**
 * One replica's conclusion about the cluster. The status, the metrics and the dashboard all report
 * this one.
 *
 * @param advice what the operator should do; empty if nothing
 * @param replicas the indexes of the replicas that {@code advice} concerns
 * @param leader the leader that this replica or its proxy reaches, or {@link Membership#NO_REPLICA}
 */
public record Diagnosis(
    State state, String summary, String advice, List<Integer> replicas, int leader) {
  /** docs/operations/monitoring.md defines the states. */
  public enum State {
    HEALTHY,
    DEGRADED,
    NO_LEADER_LINK,
    STARTING,
    ELECTING,
    NO_QUORUM,
    NEEDS_RECOVERY,
    CUT_OFF,
    STALLED;

    /** Returns whether a replica in this state knows the cluster's present figures. */
    public boolean hasCurrentView() {
      return this != CUT_OFF && this != STALLED;
    }
  }

  /** {@code nowNanos} is a reading of the clock of {@link ReplicaStatus#createdNanos}. */
  public static Diagnosis diagnoseCluster(
      Membership membership, ReplicaStatus status, long nowNanos) {
    return new DiagnosisRules(membership, status).diagnoseCluster(nowNanos);
  }
}
