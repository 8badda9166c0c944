package io.sunlog.core.state;

import io.sunlog.core.model.log.Grant;
import io.sunlog.core.model.log.IndexSet;
import io.sunlog.core.model.memory.MemoryUse;
import io.sunlog.core.model.message.Election;
import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.message.VersionReport;
import io.sunlog.core.model.message.VoterState;
import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.model.quorum.QuorumConfiguration;
import io.sunlog.core.model.support.ReplicaSets;
import io.sunlog.core.state.context.Measurements;
import io.sunlog.core.tuning.ExportedState;
import io.sunlog.core.tuning.Observation;
import io.sunlog.core.tuning.Plan;
import io.sunlog.core.tuning.TuningPolicy;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A replica's view of itself and the cluster. Replica indexes may be {@link Membership#NO_REPLICA}.
 *
 * @param handoffTarget the target of a handoff that is the last entry of the log
 * @param proxy the peer that executes this replica's requests
 * @param leaderLinkLossy whether writes have recently not reached the leader, although heartbeats
 *     do
 * @param stateUnconfirmed whether it applies no entry until its peers confirm the digest of its
 *     state from an earlier release
 * @param ready whether this replica is a voter that has committed with, and is in sync with, a
 *     leader, and is not draining
 * @param formerClusterId the cluster whose clients' results a restore has kept
 * @param quorumReaders see {@link Plan#quorumReaders}, with a pinned strategy taken into account
 * @param termLease whether this replica holds a lease on its term
 * @param grants the open grants in its log, oldest first
 * @param toleratedFailures how many more voters may fail before no election is possible; negative
 *     if none is possible now
 * @param createdNanos the host's monotonic clock when this status was created
 * @param versions each replica's last report, by index
 * @param elections the latest ones, newest first
 * @param peers one element for each replica, by index, this one included
 */
public record ReplicaStatus(
    int self,
    Role role,
    VoterState voterState,
    long term,
    int leader,
    int handoffTarget,
    int proxy,
    boolean leaderLinkLossy,
    boolean stateUnconfirmed,
    boolean ready,
    Drain.Phase drainPhase,
    QuorumConfiguration quorums,
    int electionQuorum,
    long lastIndex,
    long commitIndex,
    long appliedIndex,
    long snapshotIndex,
    IndexSet lostIndexes,
    @Nullable String formerClusterId,
    int quorumReaders,
    boolean termLease,
    List<Grant.Summary> grants,
    TuningPolicy policy,
    ExportedState controllerState,
    int toleratedFailures,
    int pendingRequestCount,
    long createdNanos,
    Measurements measurements,
    MemoryUse memory,
    List<Election> elections,
    List<VersionReport> versions,
    List<PeerStatus> peers) {
  /** The protocol thread renews the status many times a second, so an older one proves nothing. */
  public static final long MAX_AGE_NANOS = 2_000_000_000L;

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
   * @param linkFailed whether some replica reaches it, and this one or the leader has not for 1 s
   * @param roundTripMicros {@link Observation#UNREACHABLE} unless {@code connected}
   * @param lastRoundTripMicros that of its latest heartbeat reply, queueing included
   * @param lagEntries how far its last reported index is behind the highest commit index that this
   *     replica or a connected peer knows
   * @param heartbeat its last heartbeat, however old, or null if there was none
   */
  public record PeerStatus(
      boolean connected,
      boolean linkFailed,
      boolean voter,
      int roundTripMicros,
      int lastRoundTripMicros,
      long lagEntries,
      Message.@Nullable Heartbeat heartbeat) {
    /** Returns the last heartbeat if the replica is connected, and null otherwise. */
    public Message.@Nullable Heartbeat getRecentHeartbeat() {
      return connected ? heartbeat : null;
    }

    /** Returns whether it is a connected voter that is in sync with a leader and can fsync. */
    public boolean isAvailable() {
      return connected
          && voter
          && heartbeat != null
          && heartbeat.serving()
          && !heartbeat.diskStalled();
    }

    /**
     * Returns whether it is a connected voter with a working disk and no gap in its change feed.
     */
    public boolean hasCompleteFeed() {
      return connected
          && voter
          && heartbeat != null
          && !heartbeat.diskStalled()
          && heartbeat.feed().isComplete();
    }

    private PeerStatus createDisconnectedStatus() {
      return new PeerStatus(
          false, false, voter, Observation.UNREACHABLE, lastRoundTripMicros, lagEntries, heartbeat);
    }
  }

  /** Returns this status for a replica that has stopped since: it has no role, lease or link. */
  public ReplicaStatus createStoppedStatus() {
    return new ReplicaStatus(
        self,
        role == Role.LEARNER ? Role.LEARNER : Role.FOLLOWER,
        voterState,
        term,
        Membership.NO_REPLICA,
        Membership.NO_REPLICA,
        Membership.NO_REPLICA,
        false,
        false,
        false,
        drainPhase,
        quorums,
        electionQuorum,
        lastIndex,
        commitIndex,
        appliedIndex,
        snapshotIndex,
        lostIndexes,
        formerClusterId,
        quorumReaders,
        false,
        grants,
        policy,
        controllerState,
        -electionQuorum,
        0,
        createdNanos,
        measurements,
        memory,
        elections,
        versions,
        peers.stream().map(PeerStatus::createDisconnectedStatus).toList());
  }

  /** Returns whether this replica has told its peers that it takes the leader for failed. */
  public boolean suspectsLeader() {
    Message.Heartbeat heartbeat = peers.get(self).heartbeat();
    return heartbeat != null && heartbeat.election().suspect() != Membership.NO_REPLICA;
  }

  /** Returns the number of open grants that {@code replica} holds. */
  public int countGrants(int replica) {
    return (int) grants.stream().filter(grant -> grant.holder() == replica).count();
  }

  /** Returns whether {@code replica} is a witness of an open grant of {@code holder}. */
  public boolean isWitnessOf(int replica, int holder) {
    return grants.stream()
        .anyMatch(
            grant -> grant.holder() == holder && ReplicaSets.contains(grant.witnesses(), replica));
  }

  /** Returns the number of scopes in the open grants that {@code replica} holds. */
  public int countGrantedScopes(int replica) {
    return grants.stream()
        .filter(grant -> grant.holder() == replica)
        .mapToInt(Grant.Summary::scopeCount)
        .sum();
  }

  /** Returns the number of replicas that meet {@link PeerStatus#hasCompleteFeed}. */
  public int countCompleteFeedCopies() {
    return countOthers(Membership.NO_REPLICA, PeerStatus::hasCompleteFeed);
  }

  /** Returns the number of complete copies of which one survives the tolerated failures. */
  public int getRequiredFeedCopies() {
    return peers.size() - electionQuorum + 1;
  }

  /**
   * Returns whether the replicas other than {@code replica} have the required copies of the change
   * feed, and the available ones form an election quorum, which is at least as large as every
   * replication quorum.
   */
  public boolean isRestartSafe(int replica) {
    return countOthers(replica, PeerStatus::hasCompleteFeed) >= getRequiredFeedCopies()
        && countOthers(replica, PeerStatus::isAvailable) >= electionQuorum;
  }

  private int countOthers(int replica, Predicate<PeerStatus> condition) {
    return (int)
        IntStream.range(0, peers.size())
            .filter(other -> other != replica && condition.test(peers.get(other)))
            .count();
  }
}
