package io.sunlog.core.transfer;

import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.state.LocalState;
import io.sunlog.core.state.peer.PeerView;
import java.util.function.IntPredicate;

/** Selects the peer that serves a background transfer. */
public final class TransferSources {
  /** A transfer's rate grows once in a few round trips, so a longer detour costs it seconds. */
  private static final int MAX_DETOUR_MICROS = 50_000;

  private TransferSources() {}

  /**
   * Returns the nearest connected peer that meets {@code hasData}, or {@link
   * Membership#NO_REPLICA}. Every commit needs the leader's bandwidth, so that is chosen only if
   * each follower is much farther.
   */
  public static int findNearestSource(LocalState local, IntPredicate hasData) {
    PeerView peers = local.peers();
    IntPredicate isEligible = peer -> peers.isConnected(peer) && hasData.test(peer);
    int follower = peers.findNearestPeer(isEligible.and(peer -> peer != local.terms().getLeader()));
    int nearest = peers.findNearestPeer(isEligible);
    return follower != Membership.NO_REPLICA
            && peers.getRoundTripMicros(follower) - peers.getRoundTripMicros(nearest)
                <= MAX_DETOUR_MICROS
        ? follower
        : nearest;
  }
}
