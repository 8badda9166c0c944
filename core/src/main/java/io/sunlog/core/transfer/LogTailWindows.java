package io.sunlog.core.transfer;

import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.support.ReplicaSets;
import io.sunlog.core.model.support.Timeouts;
import io.sunlog.core.state.context.ReplicaContext;
import io.sunlog.core.state.peer.PeerView;
import java.util.Arrays;

/**
 * Limits the size of the responses of {@link LogTailExchange}. On a slow uplink, a response to one
 * peer delays the heartbeat replies to another, which would then count this holder as failed.
 */
final class LogTailWindows {
  private static final int MIN_WINDOW_BYTES = 32 << 10;

  /** Half of the bulk lane's send buffer. Each further request costs a round trip. */
  private static final int MAX_WINDOW_BYTES = 8 << 20;

  /** A window doubles if the last response took at most this much longer than a round trip. */
  private static final long MAX_QUEUE_DELAY_NANOS = 250 * Timeouts.MILLISECOND;

  private final PeerView peers;
  private final int[] windowBytes;
  private final ReplicaContext.Stopwatch[] sinceRequest;

  /** For each peer, the least round trip at its requests, which excludes the responses' queue. */
  private final long[] roundTripNanos;

  LogTailWindows(ReplicaContext context, PeerView peers) {
    this.peers = peers;
    windowBytes = new int[context.getReplicaCount()];
    roundTripNanos = new long[context.getReplicaCount()];
    Arrays.fill(roundTripNanos, 2 * MAX_QUEUE_DELAY_NANOS);
    sinceRequest = new ReplicaContext.Stopwatch[context.getReplicaCount()];
    Arrays.setAll(sinceRequest, _ -> context.createStopwatch());
  }

  /** Records a request of {@code requester}, and returns the size limit of its response. */
  int updateWindowBytes(int requester) {
    long sampleNanos = peers.getLongestRoundTripNanos(ReplicaSets.of(requester));
    if (sampleNanos > 0) {
      roundTripNanos[requester] = Math.min(roundTripNanos[requester], sampleNanos);
    }
    boolean delayed =
        sinceRequest[requester].hasElapsed(roundTripNanos[requester] + MAX_QUEUE_DELAY_NANOS);
    sinceRequest[requester].restart();
    windowBytes[requester] =
        Math.clamp(delayed ? 0 : 2L * windowBytes[requester], MIN_WINDOW_BYTES, MAX_WINDOW_BYTES);
    // The only blocked voter sees the progress of its own transfer.
    return isBlocked(requester) && peers.countPeers(this::isBlocked) == 1
        ? MAX_WINDOW_BYTES
        : windowBytes[requester];
  }

  private boolean isBlocked(int peer) {
    return peers.isConnected(peer) && !peers.isConnected(peer, Message.Heartbeat::electable);
  }
}
