package io.sunlog.core.state.peer;

import io.sunlog.core.model.log.FeedCoverage;
import io.sunlog.core.model.message.Candidacy;
import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.message.VersionReport;
import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.tuning.Observation;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The queries of the {@link PeerTable}. */
public sealed interface PeerView permits PeerTable {
  LogTimeBounds getLogTimes();

  ReportedHeaps getHeaps();

  /**
   * Returns whether some replica reaches {@code replica}, and this one or the leader long has not.
   */
  boolean hasFailedLink(int replica);

  /** Returns the versions in the last reply of {@code peer}. */
  VersionReport getVersions(int peer);

  RequestRates getRequestRates();

  /** See {@link Message.Heartbeat#streamsId}. */
  long getStreamsId();

  /**
   * Returns whether {@code bootId} is the latest start of {@code peer} that has ever contacted this
   * replica. A delayed heartbeat changes the boot id too, so a start must first answer a new one.
   */
  boolean hasConfirmedStart(int peer, long bootId);

  /** Returns the boot id of the peer's latest heartbeat, or 0 if there was none. */
  long getBootId(int peer);

  /** Returns the coverage in the last heartbeat of {@code peer}, which is empty without one. */
  FeedCoverage getFeed(int peer);

  long getHeartbeatCount(int peer);

  /** Returns the time since the last heartbeat of {@code peer} arrived. */
  long getHeartbeatAgeNanos(int peer);

  Message.@Nullable Heartbeat getLastHeartbeat(int peer);

  /**
   * Returns whether {@code peer} counts as disconnected. Its heartbeats and proxied requests are
   * still handled.
   */
  boolean isExcluded(int peer);

  /** Returns whether {@code peer} has replied recently, and is not excluded. */
  boolean isConnected(int peer);

  /**
   * Returns whether {@code peer} has answered no heartbeat that was sent within {@code ageNanos}.
   */
  boolean isLastAnsweredHeartbeatOlderThan(int peer, long ageNanos);

  boolean hasRepliedWithin(int peer, long intervalNanos);

  /** Returns whether {@code peer} is connected and its heartbeat meets {@code condition}. */
  boolean isConnected(int peer, Predicate<Message.Heartbeat> condition);

  /**
   * Returns an upper bound on the time since a connected peer received a leader's message, provided
   * that this was within 1 s of its last reply.
   */
  long getLeaderSilenceNanos(int peer);

  /** Returns whether {@code peer} is connected, and its disk is neither flagged nor an old copy. */
  boolean hasReliableDisk(int peer);

  boolean isConnectedVoter(int peer);

  /** Returns whether {@code peer} is a connected voter that can make writes durable. */
  boolean isHealthy(int peer);

  /**
   * Returns the last interval between two replies of one start of {@code peer} that exceeded the
   * contact timeout, or 0 once a repetition of it should have ended.
   */
  long getRecentStallNanos(int peer);

  /** Returns whether a peer reports an election quorum of replicas other than this one. */
  boolean canElectWithoutThisReplica();

  /** Returns whether {@link #countHealthyPeersOf} is an election quorum. */
  boolean reachesQuorumWithoutThisReplica(Message.Heartbeat heartbeat);

  /**
   * Counts the healthy replicas, other than this one, among the sender of {@code heartbeat} and
   * those that it reaches. A replica that only the sender reaches is assumed to be healthy.
   */
  int countHealthyPeersOf(Message.Heartbeat heartbeat);

  int countPeers(IntPredicate condition);

  /** Returns the number of connected peers whose heartbeats meet {@code condition}. */
  int countConnectedPeers(Predicate<Message.Heartbeat> condition);

  boolean hasConnectedPeer(Predicate<Message.Heartbeat> condition);

  boolean areAllConnected();

  /** Returns whether this replica and its healthy peers are an election quorum. */
  boolean hasHealthyElectionQuorum();

  /** Returns the set of the peers that meet {@code condition}. */
  int findPeers(IntPredicate condition);

  /** Returns the set of the {@code count} nearest peers that meet {@code condition}, or fewer. */
  int findNearestPeers(int count, IntPredicate condition);

  /** Returns the nearest peer that meets {@code condition}, or {@link Membership#NO_REPLICA}. */
  int findNearestPeer(IntPredicate condition);

  /** Returns the best of the connected peers that meet {@code condition}, or none. */
  Candidacy findBestCandidacy(Predicate<Message.Heartbeat> condition);

  /** Returns the round trip to {@code replica}, or {@link Observation#UNREACHABLE}. */
  int getRoundTripMicros(int replica);

  /** Returns the latest sample, or {@link Integer#MAX_VALUE} if there was none. */
  int getLastRoundTripMicros(int peer);

  int[] getAllRoundTripsMicros();

  /** See {@link Message.Heartbeat#jitterMillis}. */
  int[] getAllJittersMillis();

  /** Returns the longest round trip to a connected member of the set {@code replicas}. */
  long getLongestRoundTripNanos(int replicas);

  /**
   * Returns the mean write time of the slowest of the {@code quorumSize} fastest voters' disks, or
   * 0 without that many.
   */
  int computeQuorumSyncMicros(int quorumSize, int ownSyncMicros);

  /**
   * Returns the round trip from {@code leader} to its nearest {@code quorumSize - 1} healthy peers.
   */
  long computeQuorumRoundTripNanos(int leader, int quorumSize);
}
