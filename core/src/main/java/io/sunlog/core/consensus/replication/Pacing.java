package io.sunlog.core.consensus.replication;

import io.sunlog.core.model.log.CommandBatch;
import io.sunlog.core.model.log.LogEntry;
import io.sunlog.core.model.message.CommitOffer;
import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.model.support.ReplicaSets;
import io.sunlog.core.model.support.Timeouts;
import io.sunlog.core.state.LocalState;
import io.sunlog.core.state.context.ReplicaContext;
import io.sunlog.core.state.durable.LogView;
import io.sunlog.core.state.peer.PeerView;
import io.sunlog.core.tuning.Observation;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * The minimum intervals between the batches of a replica. A batch costs its receiver a wake-up, and
 * often an fsync, whatever its size. Requests have already waited for a batch at their gateway's
 * entrance, so a later stage holds them only for a share of the time that they have to spare.
 * Nothing waits if the previous batch is older than the interval. See journal/pacing.md.
 */
public final class Pacing {

  /** The longest interval for the followers whose acknowledgements complete the quorum. */
  private static final long MAX_DECIDING_INTERVAL_NANOS = Timeouts.MILLISECOND / 2;

  /** Entries wait this many deciding intervals for an urgent one, and then leave without it. */
  private static final double MAX_WAIT_FACTOR = 2.5;

  /** The shortest interval between commit announcements that no request waits for. */
  private static final long UNAWAITED_COMMIT_INTERVAL_NANOS = 4 * Timeouts.MILLISECOND;

  /** Appends that may join the reply to a read round wait this many intervals for one. */
  private static final int READER_WAIT_FACTOR = 2;

  /** A replica's interval is its distance from the deciding round trip, divided by this. */
  private static final int SLACK_DIVISOR = 3;

  /** The longest interval for a gateway that gets all writes or all reads. */
  private static final long FULL_SHARE_INTERVAL_NANOS = 3 * Timeouts.MILLISECOND / 10;

  /** The load lengthens an interval to at most its round trip, divided by this. */
  private static final int LOAD_DIVISOR = 8;

  static final long MAX_FOLLOWER_WRITE_INTERVAL_NANOS = 32 * Timeouts.MILLISECOND;

  private final ReplicaContext context;
  private final LocalState local;
  private final long[] entryIntervals;
  private final long[] gatewayIntervals;
  private final int[] waitFactors;

  /** For each replica, the last committed index that one of its requests waits for. */
  private final long[] awaitedIndexes;

  private long decidingInterval;
  private boolean offerFaster;

  /**
   * Whether the present flush has appended an entry that cannot spare {@link #decidingInterval}.
   */
  private boolean urgentEntryAppended;

  private long observedLastIndex;
  private long observedCommitIndex;

  Pacing(ReplicaContext context, LocalState local) {
    this.context = context;
    this.local = local;
    entryIntervals = new long[context.getReplicaCount()];
    gatewayIntervals = new long[context.getReplicaCount()];
    waitFactors = new int[context.getReplicaCount()];
    Arrays.fill(waitFactors, 1);
    awaitedIndexes = new long[context.getReplicaCount()];
    observedLastIndex = local.log().getLastIndex();
    observedCommitIndex = local.log().getCommitIndex();
    updateIntervals(_ -> true, CommitOffer.NONE);
  }

  /**
   * Returns the interval between a follower's fsyncs. It is 0 unless the leader's reported round
   * trips show that no commit waits for this follower, even after one other has failed.
   */
  static long computeFollowerWriteIntervalNanos(ReplicaContext context, LocalState local) {
    PeerView peers = local.peers();
    int leader = local.terms().getLeader();
    Message.Heartbeat heartbeat =
        leader == Membership.NO_REPLICA ? null : peers.getLastHeartbeat(leader);
    if (heartbeat == null
        || heartbeat.roundTripMicros()[context.getSelf()] == Observation.UNREACHABLE) {
      return 0;
    }
    int[] roundTrips = heartbeat.roundTripMicros();
    int[] sorted =
        IntStream.range(0, roundTrips.length)
            .filter(replica -> replica == context.getSelf() || peers.isHealthy(replica))
            .map(replica -> roundTrips[replica])
            .filter(roundTrip -> roundTrip != Observation.UNREACHABLE)
            .sorted()
            .toArray();
    int quorum = local.log().getQuorums().replicationQuorum();
    if (sorted.length <= quorum) {
      return 0;
    }
    long ownMicros = roundTrips[context.getSelf()];
    long slackMicros = Math.max(sorted[quorum - 1] - ownMicros, ownMicros - sorted[quorum]);
    long intervalNanos = slackMicros * 1000 / SLACK_DIVISOR;
    // Batches that the leader sends at this interval are not held a second time.
    boolean nearestFollower = ownMicros <= sorted[1] && isInOwnRegion(context, leader);
    return nearestFollower || intervalNanos > Timeouts.MAX_BATCH_INTERVAL_NANOS
        ? Math.clamp(intervalNanos, 0, MAX_FOLLOWER_WRITE_INTERVAL_NANOS)
        : 0;
  }

  static boolean isInOwnRegion(ReplicaContext context, int peer) {
    Membership membership = context.getMembership();
    return membership.getRegion(peer).equals(membership.getRegion(context.getSelf()));
  }

  /** Returns the interval between this gateway's proposals to {@code peer}. */
  public static long computeProposalIntervalNanos(
      ReplicaContext context, PeerView peers, int peer) {
    return computeGatewayIntervalNanos(
        peers, context.getSelf(), peers.getRoundTripMicros(peer) * 1000L);
  }

  /**
   * Returns the interval between the messages that only the requests of {@code gateway} wait for.
   * It is inversely proportional to the gateway's share of them, so the messages go where most
   * requests gain from them.
   */
  private static long computeGatewayIntervalNanos(
      PeerView peers, int gateway, long roundTripNanos) {
    long shareNanos =
        (long) (FULL_SHARE_INTERVAL_NANOS / peers.getRequestRates().computeShare(gateway));
    long loadNanos = 2 * peers.getRequestRates().computeLoadIntervalNanos(gateway);
    return Math.max(
        Math.min(Timeouts.getBatchInterval(roundTripNanos), shareNanos),
        Math.min(
            roundTripNanos / LOAD_DIVISOR, Math.min(loadNanos, Timeouts.MAX_BATCH_INTERVAL_NANOS)));
  }

  /**
   * Returns the interval between the fsyncs of the two replicas that {@code offer} counts. Like a
   * gateway's own, it is inversely proportional to the share of the busiest gateway.
   */
  static long computeOfferIntervalNanos(PeerView peers, CommitOffer offer) {
    return offer.gateways() == ReplicaSets.EMPTY
        ? Long.MAX_VALUE
        : Math.max(
            (long)
                (FULL_SHARE_INTERVAL_NANOS
                    / peers.getRequestRates().computeMaxShare(offer.gateways())),
            peers.getRequestRates().computeLoadIntervalNanos());
  }

  /** Returns whether the nearest follower acknowledges notably sooner than the deciding one. */
  boolean isOfferFaster() {
    return offerFaster;
  }

  /** Notes the gateways of the entries that were appended or committed since the last call. */
  void observeLog() {
    LogView log = local.log();
    urgentEntryAppended = false;
    for (LogEntry entry : getEntriesAfter(observedLastIndex, log.getLastIndex())) {
      int gateway = findGateway(entry);
      if (gateway == Membership.NO_REPLICA || gatewayIntervals[gateway] <= decidingInterval) {
        urgentEntryAppended = true;
      }
    }
    observedLastIndex = log.getLastIndex();
    for (LogEntry entry : getEntriesAfter(observedCommitIndex, log.getCommitIndex())) {
      int gateway = findGateway(entry);
      if (gateway != Membership.NO_REPLICA) {
        awaitedIndexes[gateway] = entry.getLastIndex();
      } else if (!entry.hasCommands()) {
        Arrays.fill(awaitedIndexes, entry.getLastIndex());
      }
    }
    observedCommitIndex = log.getCommitIndex();
  }

  /**
   * Returns the interval between the batches for {@code replica}. The leader's own batches are its
   * fsyncs.
   */
  long getEntryIntervalNanos(int replica) {
    return Math.max(
        Math.min(entryIntervals[replica], waitFactors[replica] * Timeouts.MAX_BATCH_INTERVAL_NANOS),
        urgentEntryAppended ? decidingInterval : (long) (MAX_WAIT_FACTOR * decidingInterval));
  }

  /** Notes whether an announcement has joined a read round's reply, as the next then may. */
  void recordAnnouncement(int follower, boolean withReadReply) {
    waitFactors[follower] = withReadReply ? READER_WAIT_FACTOR : 1;
  }

  /** Returns the interval from the announcement of {@code announcedIndex} to the next one. */
  long getCommitIntervalNanos(int follower, long announcedIndex) {
    boolean awaited =
        announcedIndex < awaitedIndexes[follower]
            || ReplicaSets.contains(local.terms().getQuorumReaders(), follower);
    if (awaited) {
      return getAwaitedIntervalNanos(follower);
    }
    return waitFactors[follower] == READER_WAIT_FACTOR
        ? READER_WAIT_FACTOR * Timeouts.MAX_BATCH_INTERVAL_NANOS
        : Math.max(gatewayIntervals[follower], UNAWAITED_COMMIT_INTERVAL_NANOS);
  }

  /** Returns the interval before an announcement that a request of {@code follower} waits for. */
  long getAwaitedIntervalNanos(int follower) {
    return waitFactors[follower] * gatewayIntervals[follower];
  }

  /** Commits do not wait for a follower for which {@code keepsUp} is false. */
  void updateIntervals(IntPredicate keepsUp, CommitOffer offer) {
    PeerView peers = local.peers();
    long decidingNanos =
        peers.getLongestRoundTripNanos(
            peers.findNearestPeers(
                local.log().getQuorums().replicationQuorum() - 1, keepsUp.and(peers::isHealthy)));
    offerFaster = computeOfferGainNanos(keepsUp) >= CommitOffer.MIN_GAIN_MICROS * 1000L;
    long offerIntervalNanos = computeOfferIntervalNanos(peers, offer);
    long loadNanos = peers.getRequestRates().computeLoadIntervalNanos() / 3;
    decidingInterval =
        Math.max(
            Math.min(Timeouts.getBatchInterval(decidingNanos), MAX_DECIDING_INTERVAL_NANOS),
            Math.min(decidingNanos / LOAD_DIVISOR, loadNanos));
    for (int replica = 0; replica < context.getReplicaCount(); replica++) {
      // A disconnected peer counts as being at distance 0.
      long roundTripNanos = peers.getLongestRoundTripNanos(ReplicaSets.of(replica));
      // A quorum read waits for entries, whether or not they are committed.
      long slackNanos =
          ReplicaSets.contains(local.terms().getQuorumReaders(), replica)
              ? 0
              : Math.abs(decidingNanos - roundTripNanos);
      entryIntervals[replica] = slackNanos / SLACK_DIVISOR;
      if (replica == context.getSelf() || replica == offer.follower()) {
        entryIntervals[replica] = Math.min(entryIntervals[replica], offerIntervalNanos);
      }
      gatewayIntervals[replica] = computeGatewayIntervalNanos(peers, replica, roundTripNanos);
    }
  }

  /**
   * Returns how much nearer the nearest voter is than the next. It is 0 if either lags: they
   * confirm this region's reads, which would then wait for the commit of each offer.
   */
  private long computeOfferGainNanos(IntPredicate keepsUp) {
    PeerView peers = local.peers();
    long maxSyncMicros = local.disk().getSyncMicros() + Timeouts.MAX_BATCH_INTERVAL_NANOS / 1000;
    IntPredicate syncsInTime =
        peer -> peers.isConnected(peer, heartbeat -> heartbeat.syncMicros() <= maxSyncMicros);
    int nearest = peers.findNearestPeers(2, peers::isConnectedVoter);
    if (nearest != peers.findNearestPeers(2, keepsUp.and(peers::isHealthy).and(syncsInTime))) {
      return 0;
    }
    return peers.getLongestRoundTripNanos(nearest)
        - peers.getLongestRoundTripNanos(peers.findNearestPeers(1, peers::isConnectedVoter));
  }

  List<LogEntry> getEntriesAfter(long index, long lastIndex) {
    long firstIndex = Math.max(index + 1, local.log().getFirstCachedIndex());
    return firstIndex > lastIndex
        ? List.of()
        : local.log().getEntries(firstIndex, lastIndex, Long.MAX_VALUE);
  }

  /** Returns the replica whose clients sent {@code entry}, or {@link Membership#NO_REPLICA}. */
  int findGateway(LogEntry entry) {
    CommandBatch batch = entry.getBatch();
    int gateway = batch == null ? Membership.NO_REPLICA : batch.getOrigin().gateway();
    return gateway >= 0 && gateway < context.getReplicaCount() ? gateway : Membership.NO_REPLICA;
  }
}
