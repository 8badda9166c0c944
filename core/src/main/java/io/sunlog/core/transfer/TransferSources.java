package io.sunlog.core.transfer;

import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.state.LocalState;
import io.sunlog.core.state.peer.PeerTable;
import java.util.function.IntPredicate;

/** Selects the peer that serves a background transfer. */
public final class TransferSources {
  private TransferSources() {}

  /**
   * Returns the nearest connected peer that meets {@code hasData}, or {@link
   * Membership#NO_REPLICA}. The leader is the last choice, as every commit needs its bandwidth.
   */
  public static int findNearestSource(LocalState local, IntPredicate hasData) {
    PeerTable peers = local.peers();
    IntPredicate isEligible = peer -> peers.isConnected(peer) && hasData.test(peer);
    int follower = peers.findNearestPeer(isEligible.and(peer -> peer != local.terms().getLeader()));
    return follower != Membership.NO_REPLICA ? follower : peers.findNearestPeer(isEligible);
  }
}
