package io.sunlog.core.consensus.lease;

import io.sunlog.core.model.clock.ReplicaTime;
import io.sunlog.core.model.support.Timeouts;
import io.sunlog.core.state.context.ReplicaContext;
import io.sunlog.core.state.peer.PeerView;
import io.sunlog.core.tuning.Observation;

/** Derives the duration of a replica's promises and renewals. See journal/fast-election.md. */
public final class LeaseDuration {
  /** A heartbeat leaves at the first tick after its interval. */
  private static final long HEARTBEAT_PERIOD_NANOS =
      Timeouts.HEARTBEAT_INTERVAL_NANOS + 10 * Timeouts.MILLISECOND;

  /** Round trips that differ by less than this fraction count as equal. */
  private static final int TIE_DIVISOR = 10;

  private LeaseDuration() {}

  /**
   * Returns the duration for the peers that depend on this replica. Any peer may need the renewals
   * of a replica that is {@code leading}, but each needs only its nearest majority's promises.
   */
  public static long computeNanos(ReplicaContext context, PeerView peers, boolean leading) {
    int dependentPeers =
        peers.findPeers(
            peer ->
                leading
                    || !peers.isConnected(
                        peer,
                        heartbeat ->
                            hasNearerMajority(context, peers, heartbeat.roundTripMicros())));
    return computeNanos(peers.getLongestRoundTripNanos(dependentPeers));
  }

  /**
   * Returns the least duration with which a peer at {@code longestRoundTripNanos} keeps its lease
   * through one lost heartbeat. Without writes, a promise is up to one period old when it is sent.
   */
  private static long computeNanos(long longestRoundTripNanos) {
    long usedNanos = longestRoundTripNanos + 2 * HEARTBEAT_PERIOD_NANOS;
    return Math.clamp(
        usedNanos * 100 / ReplicaTime.MIN_RATE_PERCENT + HEARTBEAT_PERIOD_NANOS,
        Timeouts.MIN_LEASE_NANOS,
        Timeouts.MAX_LEASE_NANOS);
  }

  /**
   * Returns whether a peer's {@code roundTripMicros} to a healthy majority are shorter than to this
   * replica.
   */
  private static boolean hasNearerMajority(
      ReplicaContext context, PeerView peers, int[] roundTripMicros) {
    int ownMicros = roundTripMicros[context.getSelf()];
    int nearerCount =
        peers.countPeers(
            other ->
                peers.isHealthy(other)
                    && roundTripMicros[other] != Observation.UNREACHABLE
                    && roundTripMicros[other] < ownMicros - ownMicros / TIE_DIVISOR);
    return nearerCount > context.getReplicaCount() / 2;
  }
}
