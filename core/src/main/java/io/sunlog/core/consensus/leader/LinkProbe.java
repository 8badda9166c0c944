package io.sunlog.core.consensus.leader;

import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.support.ReplicaSets;
import io.sunlog.core.model.support.Timeouts;
import io.sunlog.core.state.LocalState;
import io.sunlog.core.state.context.ReplicaContext;
import java.util.Arrays;

/** One bandwidth measurement: a follower sends padding, and reports each receipt to the leader. */
final class LinkProbe {
  /** The least interval between repeated probes, whose padding adds to an overload. */
  static final long MIN_INTERVAL_NANOS = 10_000 * Timeouts.MILLISECOND;

  private static final long MAX_REQUEST_ROUND_TRIP_NANOS = 1000 * Timeouts.MILLISECOND;

  private final long probeId;
  private final ReplicaContext.Stopwatch sinceStart;

  /** For each recipient, the propagation delay of the request, the padding and the receipt. */
  private final long[] latencyNanos;

  /** For each recipient, the time until its receipt, or {@link Long#MAX_VALUE} without one. */
  private final long[] receiptNanos;

  /** Asks {@code sender} to send {@code sizeBytes} to each member of the set {@code recipients}. */
  LinkProbe(ReplicaContext context, LocalState local, int sender, int recipients, int sizeBytes) {
    probeId = context.getRandom().nextLong();
    sinceStart = context.startStopwatch();
    latencyNanos = new long[context.getReplicaCount()];
    receiptNanos = new long[context.getReplicaCount()];
    Arrays.fill(receiptNanos, Long.MAX_VALUE);
    Message.Heartbeat heartbeat = local.peers().getLastHeartbeat(sender);
    for (int recipient = 0; recipient < latencyNanos.length; recipient++) {
      if (heartbeat != null && ReplicaSets.contains(recipients, recipient)) {
        latencyNanos[recipient] =
            1000L
                * ((long) Math.max(0, local.peers().getRoundTripMicros(sender))
                    + Math.max(0, heartbeat.roundTripMicros()[recipient]));
      }
    }
    context.sendMessage(sender, new Message.LinkProbeRequest(probeId, recipients, sizeBytes));
  }

  /** Returns whether a request passes the link to {@code peer} without a long queue. */
  static boolean hasTimelyReplies(LocalState local, int peer) {
    return local.peers().isConnected(peer)
        && 1000L * local.peers().getLastRoundTripMicros(peer) < MAX_REQUEST_ROUND_TRIP_NANOS;
  }

  /**
   * Ignores a {@code request} that has waited in a queue. Its result would be late, and its padding
   * would further delay the heartbeats on that link.
   */
  static void sendPadding(
      ReplicaContext context, LocalState local, int leader, Message.LinkProbeRequest request) {
    if (leader == local.terms().getLeader() && hasTimelyReplies(local, leader)) {
      context.multicastMessage(
          request.recipients() & local.peers().findPeers(local.peers()::isHealthy),
          new Message.LinkProbePadding(request.probeId(), leader, new byte[request.sizeBytes()]));
    }
  }

  void recordReceipt(int recipient, long receiptProbeId) {
    if (receiptProbeId == probeId) {
      receiptNanos[recipient] = Math.min(receiptNanos[recipient], sinceStart.getElapsedNanos());
    }
  }

  /** Returns the set of recipients whose transfer has ended within {@code maxTransferNanos}. */
  int findRecipientsWithin(long maxTransferNanos) {
    return ReplicaSets.filterMembers(
        ReplicaSets.ofAll(receiptNanos.length),
        recipient -> receiptNanos[recipient] - latencyNanos[recipient] <= maxTransferNanos);
  }

  /** Returns the duration of the transfer to {@code recipient}, up to now if it has not ended. */
  long getTransferNanos(int recipient) {
    return Math.min(receiptNanos[recipient], sinceStart.getElapsedNanos())
        - latencyNanos[recipient];
  }

  /** Returns whether the receipts of all transfers within {@code maxTransferNanos} are due. */
  boolean hasTimedOut(long maxTransferNanos) {
    return sinceStart.hasElapsed(maxTransferNanos + Arrays.stream(latencyNanos).max().orElse(0));
  }
}
