package io.sunlog.core.tuning;

import io.sunlog.core.model.quorum.QuorumConfiguration;
import java.util.List;

/**
 * The leader's view of the cluster, as the controller's input.
 *
 * @param nowNanos the leader's monotonic clock; other replicas' clocks are unrelated
 * @param leader the observing replica
 * @param quorums the newest configuration in the log, which may be half of a change
 * @param replicas one element for each replica, by index
 * @param slowReplicas the set of replicas that respond too slowly to lead or to hold a grant
 * @param grants the open grants, oldest first
 */
public record Observation(
    long nowNanos,
    int leader,
    QuorumConfiguration quorums,
    TuningPolicy policy,
    List<ReplicaObservation> replicas,
    int slowReplicas,
    List<OpenGrant> grants) {
  /** The round-trip time of a link without two-way contact. */
  public static final int UNREACHABLE = -1;

  /**
   * One replica's latest report. It repeats until the replica's next heartbeat arrives.
   *
   * @param bootId changes when the replica restarts, and its {@code load} with it; 0 if unknown
   * @param healthy whether it is a voter with a working disk, in two-way contact with the leader
   * @param eligibleLeader whether it is the leader or a handoff to it would be accepted now
   * @param roundTripMicros its smoothed round trip to each replica, or {@link #UNREACHABLE}
   * @param syncMicros its smoothed time to make a write durable
   */
  public record ReplicaObservation(
      long bootId,
      boolean healthy,
      boolean eligibleLeader,
      int[] roundTripMicros,
      int syncMicros,
      GatewayLoad load) {}
}
