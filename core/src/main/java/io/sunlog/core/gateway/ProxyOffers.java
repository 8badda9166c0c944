package io.sunlog.core.gateway;

import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.model.support.ReplicaSets;
import io.sunlog.core.model.support.Timeouts;
import io.sunlog.core.state.context.ReplicaContext;
import io.sunlog.core.state.peer.PeerView;
import io.sunlog.core.tuning.Observation;
import java.util.Arrays;

/**
 * Finds routes through several proxies. A replica that proxies offers its path to the peers that
 * reach no replica of it, so a path has neither a loop nor a shortcut.
 */
final class ProxyOffers {
  private final ReplicaContext context;
  private final PeerView peers;
  private final int[] offeredPaths;
  private final ReplicaContext.Stopwatch[] sinceOffer;
  private final ReplicaContext.Stopwatch sinceSend;

  ProxyOffers(ReplicaContext context, PeerView peers) {
    this.context = context;
    this.peers = peers;
    offeredPaths = new int[context.getReplicaCount()];
    sinceOffer = new ReplicaContext.Stopwatch[offeredPaths.length];
    Arrays.setAll(sinceOffer, _ -> context.createStopwatch());
    sinceSend = context.createStopwatch();
  }

  void recordOffer(int sender, Message.ProxyOffer offer) {
    offeredPaths[sender] = offer.path();
    sinceOffer[sender].restart();
  }

  /** Returns whether {@code peer} would pass this replica's requests on to a serving one. */
  boolean hasOffer(int peer) {
    return !sinceOffer[peer].hasElapsed(Timeouts.CONTACT_TIMEOUT_NANOS)
        && !ReplicaSets.contains(offeredPaths[peer], context.getSelf())
        && peers.isConnected(peer);
  }

  /** Offers the path through {@code proxy}, which may be {@link Membership#NO_REPLICA}. */
  void sendOffers(int proxy) {
    if (proxy == Membership.NO_REPLICA
        || !sinceSend.restartIfElapsed(Timeouts.HEARTBEAT_INTERVAL_NANOS)) {
      return;
    }
    int recipients =
        peers.findPeers(
            peer ->
                needsPath(peer, proxy)
                    && peers.getVersions(peer).supported().protocol()
                        >= Message.ProxyOffer.FIRST_PROTOCOL);
    if (recipients != ReplicaSets.EMPTY) {
      context.multicastMessage(recipients, new Message.ProxyOffer(findPath(proxy)));
    }
  }

  /** Returns whether {@code proxy} has a path, and {@code peer} reaches no replica of it. */
  boolean needsPath(int peer, int proxy) {
    int path = findPath(proxy);
    return path != ReplicaSets.EMPTY
        && !ReplicaSets.contains(path, peer)
        && peers.isConnected(
            peer, heartbeat -> !heartbeat.serving() && !reachesAny(heartbeat, path));
  }

  /** Returns the set of replicas from {@code proxy} to a serving one, or the empty set. */
  private int findPath(int proxy) {
    if (peers.isConnected(proxy, Message.Heartbeat::serving)) {
      return ReplicaSets.of(proxy);
    }
    return hasOffer(proxy) ? offeredPaths[proxy] | ReplicaSets.of(proxy) : ReplicaSets.EMPTY;
  }

  static boolean reachesAny(Message.Heartbeat heartbeat, int replicas) {
    return ReplicaSets.filterMembers(
            replicas, replica -> heartbeat.roundTripMicros()[replica] != Observation.UNREACHABLE)
        != ReplicaSets.EMPTY;
  }
}
