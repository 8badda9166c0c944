package io.sunlog.core.model.support;

/**
 * The protocol's intervals and timeouts, in nanoseconds. Only lease reads depend on one for safety.
 */
public final class Timeouts {
  public static final long MILLISECOND = 1_000_000;

  /** Between heartbeats, and between repeats of an unanswered vote request or log probe. */
  public static final long HEARTBEAT_INTERVAL_NANOS = 100 * MILLISECOND;

  /** Bounds the time between two heartbeats, or idle appends, of a replica that has not stalled. */
  public static final long MAX_HEARTBEAT_INTERVAL_NANOS = 2 * HEARTBEAT_INTERVAL_NANOS;

  /** The silence after which a leader is suspected, and a fast ballot does not count on a voter. */
  public static final long SUSPICION_TIMEOUT_NANOS = 250 * MILLISECOND;

  /** The silence after which a peer or the leader counts as out of contact. */
  public static final long CONTACT_TIMEOUT_NANOS = 500 * MILLISECOND;

  /**
   * The longest duration of a promise or renewal, on which the replicas must agree. A replica that
   * does not know which are outstanding, after its start or a takeover, waits this long.
   */
  public static final long MAX_LEASE_NANOS = 1000 * MILLISECOND;

  /** The shortest duration of a promise or renewal. */
  public static final long MIN_LEASE_NANOS = CONTACT_TIMEOUT_NANOS;

  /** The time for which a replica that has started expects the first replies of its peers. */
  public static final long CONNECT_TIMEOUT_NANOS = 1000 * MILLISECOND;

  /**
   * The silence after which a peer counts as failed, and no quorum, vote or release waits for it.
   */
  public static final long FAILURE_TIMEOUT_NANOS = 2000 * MILLISECOND;

  /** The time after which a replica that is absent no longer holds back a budget or retention. */
  public static final long ABSENCE_TIMEOUT_NANOS = 300_000 * MILLISECOND;

  /**
   * The time that is allowed for replacing a leader, by a handoff or a step-down and an election.
   */
  public static final long LEADER_CHANGE_TIMEOUT_NANOS = 3000 * MILLISECOND;

  /** How long a leader may fail to commit before it steps down. */
  public static final long COMMIT_STALL_TIMEOUT_NANOS = 3000 * MILLISECOND;

  /** How long a write may stay without an fsync before the disk counts as stalled. */
  public static final long DISK_STALL_TIMEOUT_NANOS = 1500 * MILLISECOND;

  /** The time without an answer after which a request to a peer is repeated or given up. */
  public static final long RESEND_INTERVAL_NANOS = 1000 * MILLISECOND;

  /** How long a gateway holds a request before it answers that the outcome is unknown. */
  public static final long REQUEST_TIMEOUT_NANOS = 5000 * MILLISECOND;

  /** The longest time for which pacing holds a message that can join no other. */
  public static final long MAX_BATCH_INTERVAL_NANOS = 8 * MILLISECOND;

  private Timeouts() {}

  /**
   * Returns the least time between a gateway's messages for requests that wait {@code
   * roundTripNanos} anyway. A message costs far more CPU time than a request in it.
   */
  public static long getBatchInterval(long roundTripNanos) {
    return Math.clamp(roundTripNanos / 36, 0, MAX_BATCH_INTERVAL_NANOS);
  }
}
