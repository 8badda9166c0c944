package io.sunlog.core.state.peer;

import io.sunlog.core.model.log.FeedCoverage;
import io.sunlog.core.model.log.LogPosition;
import io.sunlog.core.model.message.Candidacy;
import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.message.VersionReport;
import io.sunlog.core.model.message.VoterState;
import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.model.support.ReplicaSets;
import io.sunlog.core.model.support.Timeouts;
import io.sunlog.core.state.context.ReplicaContext;
import io.sunlog.core.tuning.GatewayLoad;
import io.sunlog.core.tuning.Observation;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The latest heartbeat of each peer, and the state of the link to it. */
public final class PeerTable implements PeerView {
  /** A longer interval between two replies is an outage, which predicts no further stall. */
  public static final long MAX_STALL_NANOS = 6000 * Timeouts.MILLISECOND;

  /** A round-trip estimate is the least of this many samples, which discards pauses. */
  private static final int ROUND_TRIP_SAMPLE_COUNT = 8;

  private static final class Peer {
    final ReplicaContext.Stopwatch sinceReply;
    final int[] samplesMicros = new int[ROUND_TRIP_SAMPLE_COUNT];
    final ResponseWindow responses = new ResponseWindow();
    int nextSample;
    int roundTripMicros = Integer.MAX_VALUE;
    long bootId;
    long heartbeatCount;
    long heartbeatArrivalNanos;
    long leaderContactNanos;
    long stallNanos;
    long stallEndNanos;

    /** The end of its last restart or long silence. Earlier heartbeats measure only that outage. */
    long outageEndNanos;

    Message.@Nullable Heartbeat heartbeat;
    VersionReport versions = VersionReport.NONE;

    /** False from a restart until the next reply. */
    boolean repliedSinceStart;

    boolean startConfirmed;
    long bootIdChangeNanos;

    boolean diskReliable;

    Peer(ReplicaContext.Stopwatch sinceReply) {
      this.sinceReply = sinceReply;
      Arrays.fill(samplesMicros, Integer.MAX_VALUE);
    }
  }

  private final ReplicaContext context;
  private final Peer[] peers;
  private final int[] peersByDistance;
  private final RequestRates requestRates;
  private final LogTimeBounds logTimes;
  private final ReportedHeaps heaps;
  private final FailedLinks failedLinks;
  private final ReplicaContext.Stopwatch sinceStart;
  private int excludedPeers = ReplicaSets.EMPTY;
  private long streamsId;

  public PeerTable(ReplicaContext context) {
    this.context = context;
    logTimes = new LogTimeBounds(context);
    heaps = new ReportedHeaps(context);
    failedLinks = new FailedLinks(context);
    sinceStart = context.startStopwatch();
    peers = new Peer[context.getReplicaCount()];
    Arrays.setAll(peers, _ -> new Peer(context.createStopwatch()));
    peersByDistance =
        IntStream.range(0, peers.length).filter(peer -> peer != context.getSelf()).toArray();
    requestRates =
        new RequestRates(
            peers.length, gateway -> gateway == context.getSelf() || isConnected(gateway));
  }

  @Override
  public LogTimeBounds getLogTimes() {
    return logTimes;
  }

  @Override
  public ReportedHeaps getHeaps() {
    return heaps;
  }

  @Override
  public boolean hasFailedLink(int replica) {
    return failedLinks.hasFailedLink(replica);
  }

  /** Call it at each heartbeat. {@code leader} may be {@link Membership#NO_REPLICA}. */
  public void compareLinkReports(int leader) {
    failedLinks.compareReports(this, leader);
  }

  @Override
  public VersionReport getVersions(int peer) {
    return peers[peer].versions;
  }

  @Override
  public RequestRates getRequestRates() {
    return requestRates;
  }

  public void recordHeartbeat(int sender, long bootId, Message.Heartbeat heartbeat) {
    Peer peer = peers[sender];
    if (peer.heartbeat == null
        || peer.bootId != bootId
        || heartbeat.sentNanos() - peer.heartbeat.sentNanos() >= 0) {
      if (peer.bootId != bootId) {
        peer.repliedSinceStart = false;
        peer.startConfirmed = false;
        peer.bootIdChangeNanos = context.getNowNanos();
        peer.stallNanos = 0;
        peer.outageEndNanos = context.getNowNanos();
      }
      peer.bootId = bootId;
      peer.heartbeat = heartbeat;
      peer.heartbeatCount++;
      peer.heartbeatArrivalNanos = context.getNowNanos();
      requestRates.recordLoad(sender, heartbeat.telemetry().load());
    }
  }

  public void recordOwnLoad(GatewayLoad load) {
    requestRates.recordLoad(context.getSelf(), load);
  }

  /** See {@link LogTimeBounds#observeLog}. */
  public void observeOwnLog(long lastIndex, long commitIndex, long logTimeMillis) {
    logTimes.observeLog(lastIndex, commitIndex, logTimeMillis);
  }

  /** See {@link ReportedLogTimes#recordHeartbeat}. */
  public long recordLastPosition(int sender, long bootId, LogPosition lastPosition) {
    return logTimes.getReported().recordHeartbeat(sender, bootId, lastPosition);
  }

  @Override
  public long getStreamsId() {
    return streamsId;
  }

  /** The step comes from the clock, as a reverted machine would repeat a counter's values. */
  public void recordReopenedStream() {
    streamsId += 1 + sinceStart.getElapsedNanos();
  }

  @Override
  public boolean hasConfirmedStart(int peer, long bootId) {
    return peers[peer].bootId == bootId && peers[peer].startConfirmed;
  }

  /** Discards all that {@code peer} has reported. */
  public void forgetPeer(int peer) {
    peers[peer] = new Peer(context.createStopwatch());
  }

  /** Records the reply to a heartbeat of this start of the replica. */
  public void recordReply(int sender, Message.HeartbeatReply reply) {
    long sentNanos = reply.sentNanos();
    Peer peer = peers[sender];
    if (peer.sinceReply.hasElapsed(ResponseWindow.DURATION_NANOS)) {
      peer.outageEndNanos = context.getNowNanos();
    }
    if (peer.repliedSinceStart
        && !hasRecentReply(sender)
        && !peer.sinceReply.hasElapsed(MAX_STALL_NANOS)) {
      peer.stallNanos = peer.sinceReply.getElapsedNanos();
      peer.stallEndNanos = context.getNowNanos();
    }
    peer.sinceReply.restart();
    logTimes.recordReply(sender, reply.sentNanos(), reply.logTimeMillis());
    logTimes.recordLeaderBound(sentNanos, reply.unreachableLogTimeMillis());
    heaps.recordHeap(sender, reply.heapBytes(), reply.volumeBytes());
    peer.versions = reply.versions();
    peer.repliedSinceStart = true;
    peer.startConfirmed |= sentNanos - peer.bootIdChangeNanos >= 0;
    peer.diskReliable = reply.disk().reliable();
    peer.leaderContactNanos = sentNanos - reply.leaderSilenceNanos();
    peer.samplesMicros[peer.nextSample] =
        Math.clamp((context.getNowNanos() - sentNanos) / 1000, 0, Integer.MAX_VALUE);
    if (sentNanos - peer.outageEndNanos >= 0) {
      peer.responses.recordResponse(peer.samplesMicros[peer.nextSample], context.getNowNanos());
    }
    peer.nextSample = (peer.nextSample + 1) % ROUND_TRIP_SAMPLE_COUNT;
    peer.roundTripMicros = Integer.MAX_VALUE;
    for (int sample : peer.samplesMicros) {
      peer.roundTripMicros = Math.min(peer.roundTripMicros, sample);
    }
    sortByDistance();
  }

  @Override
  public long getBootId(int peer) {
    return peers[peer].bootId;
  }

  @Override
  public FeedCoverage getFeed(int peer) {
    Message.Heartbeat heartbeat = peers[peer].heartbeat;
    return heartbeat == null ? FeedCoverage.EMPTY : heartbeat.feed();
  }

  @Override
  public long getHeartbeatCount(int peer) {
    return peers[peer].heartbeatCount;
  }

  @Override
  public long getHeartbeatAgeNanos(int peer) {
    return peers[peer].heartbeat == null
        ? Long.MAX_VALUE
        : context.getNowNanos() - peers[peer].heartbeatArrivalNanos;
  }

  @Override
  public Message.@Nullable Heartbeat getLastHeartbeat(int peer) {
    return peers[peer].heartbeat;
  }

  @Override
  public boolean isExcluded(int peer) {
    return ReplicaSets.contains(excludedPeers, peer);
  }

  void setExcludedPeers(int replicas) {
    excludedPeers = replicas;
  }

  @Override
  public boolean isConnected(int peer) {
    return hasRecentReply(peer) && !isExcluded(peer);
  }

  @Override
  public boolean isLastAnsweredHeartbeatOlderThan(int peer, long ageNanos) {
    return peers[peer].sinceReply.hasElapsed(ageNanos - getLastRoundTripMicros(peer) * 1000L);
  }

  private boolean hasRecentReply(int peer) {
    return hasRepliedWithin(peer, Timeouts.CONTACT_TIMEOUT_NANOS);
  }

  @Override
  public boolean hasRepliedWithin(int peer, long intervalNanos) {
    return !peers[peer].sinceReply.hasElapsed(intervalNanos);
  }

  @Override
  public boolean isConnected(int peer, Predicate<Message.Heartbeat> condition) {
    Message.Heartbeat heartbeat = peers[peer].heartbeat;
    return heartbeat != null && isConnected(peer) && condition.test(heartbeat);
  }

  @Override
  public long getLeaderSilenceNanos(int peer) {
    return context.getNowNanos() - peers[peer].leaderContactNanos;
  }

  @Override
  public boolean hasReliableDisk(int peer) {
    return isConnected(peer) && peers[peer].diskReliable;
  }

  @Override
  public boolean isConnectedVoter(int peer) {
    return isConnected(peer, heartbeat -> heartbeat.voterState() == VoterState.VOTER);
  }

  @Override
  public boolean isHealthy(int peer) {
    Message.Heartbeat heartbeat = peers[peer].heartbeat;
    return heartbeat != null
        && isConnected(peer)
        && heartbeat.voterState() == VoterState.VOTER
        && !heartbeat.diskStalled();
  }

  @Override
  public long getRecentStallNanos(int peer) {
    long stallNanos = peers[peer].stallNanos;
    long retentionNanos =
        Math.min(2 * stallNanos + Timeouts.CONTACT_TIMEOUT_NANOS, MAX_STALL_NANOS);
    return context.getNowNanos() - peers[peer].stallEndNanos < retentionNanos ? stallNanos : 0;
  }

  @Override
  public boolean canElectWithoutThisReplica() {
    return hasConnectedPeer(
        heartbeat -> heartbeat.electable() && reachesQuorumWithoutThisReplica(heartbeat));
  }

  @Override
  public boolean reachesQuorumWithoutThisReplica(Message.Heartbeat heartbeat) {
    return countHealthyPeersOf(heartbeat) >= context.getMembership().getElectionQuorum();
  }

  @Override
  public int countHealthyPeersOf(Message.Heartbeat heartbeat) {
    return countPeers(
        peer ->
            heartbeat.roundTripMicros()[peer] != Observation.UNREACHABLE
                && (isHealthy(peer)
                    || !hasRecentReply(peer)
                    || isExcludedForOwnLink(peer, heartbeat)));
  }

  /**
   * Returns whether only this replica, and not the sender of {@code report}, is far from a voter.
   */
  private boolean isExcludedForOwnLink(int peer, Message.Heartbeat report) {
    Message.Heartbeat heartbeat = peers[peer].heartbeat;
    return heartbeat != null
        && heartbeat.voterState() == VoterState.VOTER
        && !heartbeat.diskStalled()
        && 1000L * peers[peer].roundTripMicros >= Timeouts.CONTACT_TIMEOUT_NANOS
        && 1000L * report.roundTripMicros()[peer] < Timeouts.CONTACT_TIMEOUT_NANOS;
  }

  @Override
  public int countPeers(IntPredicate condition) {
    int count = 0;
    for (int peer : peersByDistance) {
      count += condition.test(peer) ? 1 : 0;
    }
    return count;
  }

  @Override
  public int countConnectedPeers(Predicate<Message.Heartbeat> condition) {
    return countPeers(peer -> isConnected(peer, condition));
  }

  @Override
  public boolean hasConnectedPeer(Predicate<Message.Heartbeat> condition) {
    return countConnectedPeers(condition) > 0;
  }

  @Override
  public boolean areAllConnected() {
    return countPeers(this::isConnected) == peersByDistance.length;
  }

  @Override
  public boolean hasHealthyElectionQuorum() {
    return 1 + countPeers(this::isHealthy) >= context.getMembership().getElectionQuorum();
  }

  @Override
  public int findPeers(IntPredicate condition) {
    return findNearestPeers(peers.length, condition);
  }

  @Override
  public int findNearestPeers(int count, IntPredicate condition) {
    int found = ReplicaSets.EMPTY;
    for (int peer : peersByDistance) {
      if (ReplicaSets.countMembers(found) < count && condition.test(peer)) {
        found |= ReplicaSets.of(peer);
      }
    }
    return found;
  }

  @Override
  public int findNearestPeer(IntPredicate condition) {
    int found = findNearestPeers(1, condition);
    return found == ReplicaSets.EMPTY
        ? Membership.NO_REPLICA
        : Integer.numberOfTrailingZeros(found);
  }

  @Override
  public Candidacy findBestCandidacy(Predicate<Message.Heartbeat> condition) {
    Candidacy best = Candidacy.NONE;
    for (int peer : peersByDistance) {
      Message.Heartbeat heartbeat = peers[peer].heartbeat;
      if (heartbeat != null && isConnected(peer, condition)) {
        Candidacy candidacy = heartbeat.getCandidacy(peer);
        best = candidacy.isBetterThan(best) ? candidacy : best;
      }
    }
    return best;
  }

  @Override
  public int getRoundTripMicros(int replica) {
    if (replica == context.getSelf()) {
      return 0;
    }
    return hasRecentReply(replica) ? peers[replica].roundTripMicros : Observation.UNREACHABLE;
  }

  @Override
  public int getLastRoundTripMicros(int peer) {
    return peers[peer]
        .samplesMicros[Math.floorMod(peers[peer].nextSample - 1, ROUND_TRIP_SAMPLE_COUNT)];
  }

  @Override
  public int[] getAllRoundTripsMicros() {
    int[] roundTrips = new int[peers.length];
    Arrays.setAll(roundTrips, this::getRoundTripMicros);
    return roundTrips;
  }

  @Override
  public int[] getAllJittersMillis() {
    int[] jitters = new int[peers.length];
    for (int peer : peersByDistance) {
      int slowestMicros = peers[peer].responses.getMaximumMicros(context.getNowNanos());
      jitters[peer] = Math.max(0, slowestMicros - peers[peer].roundTripMicros) / 1000;
    }
    return jitters;
  }

  @Override
  public long getLongestRoundTripNanos(int replicas) {
    int longestMicros = 0;
    for (int peer : peersByDistance) {
      if (ReplicaSets.contains(replicas, peer) && !isExcluded(peer)) {
        longestMicros = Math.max(longestMicros, getRoundTripMicros(peer));
      }
    }
    return longestMicros * 1000L;
  }

  @Override
  public int computeQuorumSyncMicros(int quorumSize, int ownSyncMicros) {
    IntStream peerMicros =
        Arrays.stream(peersByDistance)
            .filter(this::isConnectedVoter)
            .map(peer -> Objects.requireNonNull(peers[peer].heartbeat).syncMicros());
    return IntStream.concat(IntStream.of(ownSyncMicros), peerMicros)
        .sorted()
        .skip(quorumSize - 1L)
        .findFirst()
        .orElse(0);
  }

  @Override
  public long computeQuorumRoundTripNanos(int leader, int quorumSize) {
    Message.Heartbeat heartbeat = leader == context.getSelf() ? null : getLastHeartbeat(leader);
    int[] roundTripMicros =
        heartbeat == null ? getAllRoundTripsMicros() : heartbeat.roundTripMicros();
    int quorumMicros =
        IntStream.range(0, peers.length)
            .filter(peer -> peer != leader && (peer == context.getSelf() || isHealthy(peer)))
            .map(peer -> roundTripMicros[peer])
            .filter(micros -> micros != Observation.UNREACHABLE)
            .sorted()
            .limit(Math.max(0, quorumSize - 1))
            .max()
            .orElse(0);
    return 1000L * quorumMicros;
  }

  /** An insertion sort, as at most one peer is out of order. */
  private void sortByDistance() {
    for (int sorted = 1; sorted < peersByDistance.length; sorted++) {
      int peer = peersByDistance[sorted];
      int slot = sorted;
      while (slot > 0
          && peers[peersByDistance[slot - 1]].roundTripMicros > peers[peer].roundTripMicros) {
        peersByDistance[slot] = peersByDistance[slot - 1];
        slot--;
      }
      peersByDistance[slot] = peer;
    }
  }
}
