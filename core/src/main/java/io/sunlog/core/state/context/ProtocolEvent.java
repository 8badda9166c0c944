package io.sunlog.core.state.context;

/** The infrequent events of the protocol. */
public enum ProtocolEvent {
  ELECTION_STARTED,
  /** This replica has voted in a fast election. */
  FAST_VOTE_CAST,
  ELECTION_WON,
  LEADER_STEPPED_DOWN,
  HANDOFF_STARTED,
  HANDOFF_COMPLETED,
  /** A term ended before the old leader received a message from its handoff target. */
  HANDOFF_INTERRUPTED,
  /** This replica's peers measure much longer response times for it than for its alternatives. */
  SLOWNESS_DETECTED,
  SLOWNESS_ENDED,
  /** This replica ignores a slow leader that has not handed off, so that an election starts. */
  SLOW_LEADER_EXCLUDED,
  QUORUM_CHANGE_APPENDED,
  QUORUM_CHANGE_TRUNCATED,
  CLUSTER_VERSION_APPENDED,
  /** This replica's configuration has other cluster-wide settings than the log, which applies. */
  CONFIGURED_SETTINGS_IGNORED,
  GRANT_APPENDED,
  /** The leader appended a revocation, after a release. */
  GRANT_RELEASED,
  /** The leader appended a revocation, after a release and the expiry of the lease. */
  GRANT_EXPIRED,
  LOG_TRUNCATED,
  /** The disk is damaged or old, and the replica must rejoin. */
  DISK_FLAGGED,
  /** The data directory is empty, as at the first start. It is flagged like any other. */
  EMPTY_DISK_FLAGGED,
  /** The data directory's files were copied, and so may be old. */
  DISK_COPY_DETECTED,
  /** Enough peers have verified the disk. The name is a released metric label. */
  DISK_VOUCHED_FOR,
  REJOINED,
  /** An election quorum is connected, but a rollback has lost an entry that is known committed. */
  COMMIT_UNREACHABLE,
  /** This replica has won a recovery, and commits its whole log. */
  RECOVERY_STARTED,
  /** The winner of a recovery has saved the snapshot from which the log continues. */
  INDEX_RANGE_STARTED,
  ROUTE_CHANGED,
  DRAIN_STARTED,
  /** The change feed lacks indexes, which the replica will fetch from its peers. */
  FEED_GAP_FOUND,
  FEED_COMPLETED,
  SNAPSHOT_SAVED,
  SNAPSHOT_TRANSFER_STARTED,
  SNAPSHOT_INSTALLED,
  /** A unit of a paged state cannot be loaded, and its requests wait for a repair. */
  STATE_DAMAGE_FOUND,
  STATE_DAMAGE_REPAIRED,
  /** A peer's data directory has another history under the same log id, so it is ignored. */
  UNRELATED_EPOCH_DETECTED
}
