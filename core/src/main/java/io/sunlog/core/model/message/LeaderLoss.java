package io.sunlog.core.model.message;

import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.model.support.Wire;

/**
 * Why the cluster needs, or needed, an election.
 *
 * @param leader the last leader, or {@link Membership#NO_REPLICA} if none is known
 * @param silenceMillis the time since its last message; 0 if no leader is known
 */
public record LeaderLoss(
    @Wire.ReplicaIndex(optional = true) int leader, Cause cause, long silenceMillis) {
  public static final LeaderLoss STARTUP = new LeaderLoss(Membership.NO_REPLICA, Cause.STARTUP, 0);

  /** What a replica observed in the first second without the leader's messages. */
  public enum Cause {
    /** No voter has had a leader since its process started. */
    STARTUP,
    /** The leader's connection closed, as it does when its process ends. */
    LEADER_STOPPED,
    /** Its heartbeats ended too: a partition, a pause or a failed machine. */
    LEADER_UNREACHABLE,
    /** The followers excluded it for its response times. */
    LEADER_SLOW,
    LEADER_DISK_STALLED,
    /** It still sent heartbeats, but no longer led. */
    LEADER_STEPPED_DOWN,
    /** The target of its handoff did not take over. */
    HANDOFF_FAILED,
    /** An operator confirmed a disaster recovery. */
    RECOVERY
  }
}
