package io.sunlog.core.replication;

import io.sunlog.core.host.LocalState;
import io.sunlog.core.host.ReplicaContext;
import io.sunlog.core.host.Timeouts;
import io.sunlog.core.message.Message;
import io.sunlog.core.peer.PeerTable;
import io.sunlog.core.quorum.Membership;
import io.sunlog.core.support.ReplicaSets;
import io.sunlog.core.tuning.GatewayLoad;
import io.sunlog.core.tuning.Observation;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * A leader's minimum intervals between batches. A batch costs its receiver several thread wake-ups
 * and an fsync whatever its size, so each interval is as long as the latency of commits and of the
 * receiver's clients allows. Nothing waits if the previous batch is older than the interval. See
 * journal/pacing.md.
 */
final class Pacing {
  private static final long MAX_INTERVAL = 8 * Timeouts.MILLISECOND;

  /** The longest interval for the followers whose acknowledgements complete the quorum. */
  private static final long MAX_DECIDING_INTERVAL = Timeouts.MILLISECOND;

  /** A delay that a client sees is at most the round trip that it adds to, divided by this. */
  private static final int ROUND_TRIP_DIVISOR = 32;

  /** A replica's interval is its distance from the deciding round trip, divided by this. */
  private static final int SLACK_DIVISOR = 3;

  /** A commit index is held for no longer than this many requests take to reach the gateway. */
  private static final int REQUESTS_PER_COMMIT_INTERVAL = 8;

  /** A gateway whose requests are closer together forwards writes in nearly every read batch. */
  private static final long BUSY_REQUEST_INTERVAL = Timeouts.MILLISECOND / 8;

  /** Longer than the interval between a busy gateway's batches. */
  private static final long MAX_WAIT_FOR_BUSY_GATEWAY = 3 * Timeouts.MILLISECOND / 2;

  private static final long MAX_FOLLOWER_WRITE_INTERVAL = 32 * Timeouts.MILLISECOND;

  private final ReplicaContext context;
  private final LocalState local;
  private final long[] entryIntervals;
  private final long[] commitIntervals;
  private final long[] requestIntervals;
  private final GatewayLoad[] loads;
  private int busiestGateway = Membership.NO_REPLICA;
  private long decidingInterval;
  private boolean busiestGatewayProposed;

  Pacing(ReplicaContext context, LocalState local) {
    this.context = context;
    this.local = local;
    entryIntervals = new long[context.getReplicaCount()];
    commitIntervals = new long[context.getReplicaCount()];
    requestIntervals = new long[context.getReplicaCount()];
    loads = new GatewayLoad[context.getReplicaCount()];
    Arrays.fill(loads, GatewayLoad.NONE);
    updateIntervals();
  }

  /**
   * Returns the interval between a follower's fsyncs. It is 0 unless the leader's reported round
   * trips show that no commit waits for this follower, even after one other has failed.
   */
  static long computeFollowerWriteIntervalNanos(ReplicaContext context, LocalState local) {
    PeerTable peers = local.peers();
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
    return intervalNanos > MAX_INTERVAL ? Math.min(intervalNanos, MAX_FOLLOWER_WRITE_INTERVAL) : 0;
  }

  /**
   * Notes proposals from {@code gateway}. A busy gateway's writes have already waited for its read
   * batch and crossed a link, so each of its batches causes an append, which all other writes join.
   */
  void recordProposals(int gateway) {
    busiestGatewayProposed |= gateway == busiestGateway;
  }

  void finishFlush() {
    busiestGatewayProposed = false;
  }

  /** Returns the interval between batches of entries; for the leader itself, between fsyncs. */
  long getEntryIntervalNanos(int replica) {
    long intervalNanos = entryIntervals[replica];
    if (busiestGateway == Membership.NO_REPLICA || intervalNanos != decidingInterval) {
      return intervalNanos;
    }
    return busiestGatewayProposed
        ? intervalNanos / 2
        : Math.min(3 * intervalNanos, MAX_WAIT_FOR_BUSY_GATEWAY);
  }

  /** Returns the interval from any append to one that announces a new commit index. */
  long getCommitIntervalNanos(int follower) {
    return commitIntervals[follower];
  }

  void updateIntervals() {
    PeerTable peers = local.peers();
    long decidingNanos =
        peers.getLongestRoundTripNanos(
            peers.findNearestPeers(
                local.log().getQuorums().replicationQuorum() - 1, peers::isHealthy));
    decidingInterval = Math.min(decidingNanos / ROUND_TRIP_DIVISOR, MAX_DECIDING_INTERVAL);
    busiestGateway = Membership.NO_REPLICA;
    long shortestRequestInterval = BUSY_REQUEST_INTERVAL;
    for (int replica = 0; replica < context.getReplicaCount(); replica++) {
      // A disconnected peer counts as being at distance 0.
      long roundTripNanos = peers.getLongestRoundTripNanos(ReplicaSets.of(replica));
      // A quorum read waits for entries, whether or not they are committed.
      long slackNanos =
          ReplicaSets.contains(local.terms().getQuorumReaders(), replica)
              ? 0
              : Math.abs(decidingNanos - roundTripNanos);
      entryIntervals[replica] =
          Math.clamp(slackNanos / SLACK_DIVISOR, decidingInterval, MAX_INTERVAL);
      updateRequestInterval(replica);
      if (peers.isConnected(replica) && requestIntervals[replica] < shortestRequestInterval) {
        shortestRequestInterval = requestIntervals[replica];
        busiestGateway = replica;
      }
      commitIntervals[replica] =
          Math.min(
              roundTripNanos / ROUND_TRIP_DIVISOR,
              Math.min(requestIntervals[replica] * REQUESTS_PER_COMMIT_INTERVAL, MAX_INTERVAL));
    }
  }

  /** Estimates the time between a gateway's requests from its last two heartbeats. */
  private void updateRequestInterval(int replica) {
    Message.Heartbeat heartbeat = local.peers().getLastHeartbeat(replica);
    GatewayLoad earlier = loads[replica];
    if (heartbeat == null || heartbeat.load().sampleNanos() == earlier.sampleNanos()) {
      return;
    }
    GatewayLoad load = heartbeat.load();
    long requestCount =
        load.readCount() + load.writeCount() - earlier.readCount() - earlier.writeCount();
    long elapsedNanos = load.sampleNanos() - earlier.sampleNanos();
    // The first sample, and the first of a new start, are arbitrary values within the bounds.
    requestIntervals[replica] =
        Math.clamp(elapsedNanos / Math.max(requestCount, 1), 0, MAX_INTERVAL);
    loads[replica] = load;
  }
}
