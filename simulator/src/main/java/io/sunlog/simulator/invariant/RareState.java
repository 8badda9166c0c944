package io.sunlog.simulator.invariant;

/** States that a run may or may not reach. A campaign counts them to show what it has tested. */
public enum RareState {
  ELECTION_WON,
  FAST_ELECTION_WON,
  /** With the votes of an election quorum only. */
  FAST_ELECTION_WON_WITHOUT_VOTE_LEASES,
  /** The one replica without a vote still had a majority's promises for the earlier term. */
  FAST_ELECTION_WON_DURING_LEASE,
  /** A fast ballot had failed, because its suspect was alive and had sent further entries. */
  FAST_ELECTION_WON_BY_DEPOSED_LEADER,
  HANDOFF_COMPLETED,
  /** An election started before the target of the newest handoff had taken over. */
  HANDOFF_RACED_BY_ELECTION,
  /** A log ended with a handoff to an earlier start of its own replica. */
  TAKEOVER_REFUSED_AFTER_RESTART,
  QUORUM_CHANGE_APPENDED,
  /** An election started while the newest configuration entry was uncommitted. */
  QUORUM_CHANGE_RACED_BY_ELECTION,
  QUORUM_CHANGE_TRUNCATED,
  LOG_TRUNCATED,
  /** An entry without an intent had several commands. */
  BATCH_APPENDED,
  BATCH_INTENT_APPENDED,
  BATCH_SPLIT,
  APPEND_RELAYED,
  /** A gateway applied an offered entry before any append had announced its commit. */
  CONDITIONAL_COMMIT,
  /** Earlier entries had executed some commands of a batch, but not all. */
  BATCH_PARTLY_DUPLICATE,

  SNAPSHOT_INSTALLED,
  SNAPSHOT_INSTALLED_OVER_DIVERGENT_LOG,
  ENTRIES_READ_FROM_DISK,
  FEED_GAP_READ,
  FEED_GAP_CLOSED,
  /** A replica became a voter by a rejoin entry of its own. */
  REJOINED,
  DISK_VERIFIED,
  OLD_DISK_REFUSED,
  /** A disk that had lost durable state was verified, as no replying peer knew a later mark. */
  OLD_DISK_UNDETECTED,
  DAMAGED_DISK_DETECTED,
  CRASH_DURING_DISK_OPERATION,
  FSYNC_FAILED,
  REQUEST_PROXIED,
  REQUEST_OVERLOADED,
  DUPLICATE_SUPPRESSED,
  SEQUENCE_REUSED,
  SESSION_EXPIRED,
  HOLD_EXPIRED,
  SECTIONS_ADDED,
  SEATS_BLOCKED,
  SEATS_UNBLOCKED,
  SEATS_EXCHANGED,
  ORDER_PARTLY_REFUNDED,
  CATEGORY_HELD,
  PURCHASE_AFTER_CANCELLATION,
  /** A repeated purchase was rejected with the order that its hold had become. */
  PURCHASE_NAMED_ORDER,
  LEADER_READ,
  QUORUM_READ,
  LEASE_READ,
  REGIONAL_READ,
  /** A holder answered a read that another gateway had sent it. */
  REGIONAL_READ_THROUGH_NEIGHBOR,
  /** A holder answered before it had applied an entry that another replica had applied. */
  REGIONAL_READ_BEHIND_COMMIT_INDEX,
  CONFLICTING_REGIONAL_READ,
  /** A regional read followed the confirmations of all witnesses. */
  WITNESSED_READ,
  LEASED_REGIONAL_READ,
  GRANT_APPENDED,
  COMMAND_UNDER_INACTIVE_GRANT,
  GRANT_KEPT_OVER_HANDOFF,
  GRANT_ENDED_BY_ELECTION,
  GRANT_IN_INSTALLED_SNAPSHOT,
  OWN_GRANT_IN_INSTALLED_SNAPSHOT,
  GRANT_RELEASED,
  GRANT_RELEASED_WITHOUT_HOLDER,
  GRANT_EXPIRED,
  INTENT_APPENDED,
  INTENT_RESENT,
  /** An intent was appended although its predecessor was lost. */
  INTENT_SKIPPED,
  /** A hold's expiry went from the leader to a holder and back. */
  EXPIRY_THROUGH_HOLDER,
  HOLDER_RESTARTED,
  WITNESS_RESTARTED,

  HOLDER_FROZEN,
  EXPIRED_LEASE_CONFIRMED_AFTER_FREEZE,
  /** Only a caller's clock could prevent an outdated read. */
  EXPIRED_LEASE_CONFIRMED_BY_TWO_REPLICAS,
  CONFLICTING_QUORUM_READ,
  /** A probe reply with a more up-to-date log had a larger read quorum than the gateway's log. */
  QUORUM_READ_WITH_STALE_CONFIGURATION,
  /** A write was rejected with {@code memory_budget_exceeded}. */
  MEMORY_BUDGET_EXCEEDED,
  /** Writes resumed with only an election quorum connected. */
  RECOVERY_LOST_COMMITS,
  WRITES_RESUMED
}
