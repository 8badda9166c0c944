package io.sunlog.core.host;

import io.sunlog.core.message.Standing;
import io.sunlog.core.quorum.Membership;
import io.sunlog.core.quorum.QuorumConfiguration;
import io.sunlog.core.tuning.Observation;
import io.sunlog.core.tuning.Plan;
import io.sunlog.core.tuning.TuningPolicy;
import java.util.List;

/**
 * A replica's view of itself and the cluster. Replica indexes may be {@link Membership#NO_REPLICA}.
 *
 * @param handoffTarget the target of a handoff that is the last entry of the log
 * @param proxy the peer that executes this replica's requests
 * @param ready whether this replica is a voter that has committed with, and is in step with, a
 *     leader
 * @param quorumReaders see {@link Plan#quorumReaders}, with a pinned strategy taken into account
 * @param toleratedFailures how many more voters may fail before no election is possible; negative
 *     if none is possible now
 * @param peers one element for each replica, by index, this one included
 */
public record ReplicaStatus(
    int self,
    Role role,
    Standing standing,
    long term,
    int leader,
    int handoffTarget,
    int proxy,
    boolean ready,
    QuorumConfiguration quorums,
    int electionQuorum,
    long lastIndex,
    long commitIndex,
    long appliedIndex,
    long snapshotIndex,
    int quorumReaders,
    TuningPolicy policy,
    int toleratedFailures,
    int pendingRequestCount,
    List<PeerStatus> peers) {
  /** A replica's part in its term. */
  public enum Role {
    LEARNER,
    FOLLOWER,
    CANDIDATE,
    LEADER
  }

  /**
   * One replica as this one sees it.
   *
   * @param roundTripMicros {@link Observation#UNREACHABLE} unless {@code connected}
   * @param lagEntries how far its last reported index is behind this replica's commit index
   */
  public record PeerStatus(
      boolean connected, boolean voter, int roundTripMicros, long lagEntries) {}
}
