package io.sunlog.core.replication;

import io.sunlog.core.host.LocalState;
import io.sunlog.core.host.ReplicaContext;
import io.sunlog.core.host.Timeouts;
import io.sunlog.core.message.Message;
import io.sunlog.core.peer.PeerTable;
import io.sunlog.core.support.ReplicaSets;
import io.sunlog.core.tuning.GatewayLoad;
import java.util.Arrays;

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

  private final ReplicaContext context;
  private final LocalState local;
  private final long[] entryIntervals;
  private final long[] commitIntervals;
  private final long[] requestIntervals;
  private final GatewayLoad[] loads;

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

  /** Returns the interval between batches of entries; for the leader itself, between fsyncs. */
  long getEntryIntervalNanos(int replica) {
    return entryIntervals[replica];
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
    long shortestInterval = Math.min(decidingNanos / ROUND_TRIP_DIVISOR, MAX_DECIDING_INTERVAL);
    for (int replica = 0; replica < context.getReplicaCount(); replica++) {
      // A disconnected peer counts as being at distance 0.
      long roundTripNanos = peers.getLongestRoundTripNanos(ReplicaSets.of(replica));
      // A quorum read waits for entries, whether or not they are committed.
      long slackNanos =
          ReplicaSets.contains(local.terms().getQuorumReaders(), replica)
              ? 0
              : Math.abs(decidingNanos - roundTripNanos);
      entryIntervals[replica] =
          Math.clamp(slackNanos / SLACK_DIVISOR, shortestInterval, MAX_INTERVAL);
      updateRequestInterval(replica);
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
