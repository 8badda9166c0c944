package io.sunlog.core.consensus.leader;

import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.message.Proposal;
import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.model.support.ReplicaSets;
import io.sunlog.core.model.support.Timeouts;
import io.sunlog.core.state.LocalState;
import io.sunlog.core.state.context.ReplicaContext;
import io.sunlog.core.state.peer.PeerView;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Tests whether a follower whose messages to this leader have a backlog reaches another replica
 * faster. If its own uplink is the bottleneck, its padding is equally late at all recipients.
 */
final class DownlinkComparison {
  /** The padding equals the proposals that have arrived from its sender in this time. */
  private static final long SAMPLE_DURATION_NANOS = 1000 * Timeouts.MILLISECOND;

  private static final int MIN_PADDING_BYTES = 64 << 10;

  /** This leader's transfer must take this much longer than twice another recipient's. */
  private static final long TRANSFER_MARGIN_NANOS = 200 * Timeouts.MILLISECOND;

  private static final long PROBE_TIMEOUT_NANOS = 2500 * Timeouts.MILLISECOND;

  private final ReplicaContext context;
  private final LocalState local;
  private final ReplicaContext.Stopwatch sinceSample;
  private final ReplicaContext.Stopwatch[] sinceProbe;
  private final long[] receivedBytes;
  private final long[] sampledBytes;
  private @Nullable LinkProbe probe;
  private int fasterPeers = ReplicaSets.EMPTY;

  DownlinkComparison(ReplicaContext context, LocalState local) {
    this.context = context;
    this.local = local;
    sinceSample = context.startStopwatch();
    sinceProbe = new ReplicaContext.Stopwatch[context.getReplicaCount()];
    Arrays.setAll(sinceProbe, _ -> context.createStopwatch());
    receivedBytes = new long[context.getReplicaCount()];
    sampledBytes = new long[context.getReplicaCount()];
  }

  void recordProposals(int sender, Message.Propose propose) {
    for (Proposal proposal : propose.proposals()) {
      receivedBytes[sender] += proposal.batch().getSizeBytes();
    }
  }

  void recordReceipt(int recipient, long probeId) {
    if (probe != null) {
      probe.recordReceipt(recipient, probeId);
    }
  }

  /** Returns the set of peers that have received the last padding much sooner than this leader. */
  int getFasterPeers() {
    return fasterPeers;
  }

  /** Call it at each tick, with the set of followers whose messages have a backlog. */
  void advanceTime(int lateSenders) {
    if (sinceSample.restartIfElapsed(SAMPLE_DURATION_NANOS)) {
      System.arraycopy(receivedBytes, 0, sampledBytes, 0, receivedBytes.length);
      Arrays.fill(receivedBytes, 0);
    }
    if (probe != null) {
      long ownTransferNanos = probe.getTransferNanos(context.getSelf());
      fasterPeers =
          probe.findRecipientsWithin((ownTransferNanos - TRANSFER_MARGIN_NANOS) / 2)
              & context.getPeerSet();
      if (probe.hasTimedOut(PROBE_TIMEOUT_NANOS)) {
        probe = null;
      }
    } else if (lateSenders == ReplicaSets.EMPTY) {
      fasterPeers = ReplicaSets.EMPTY;
    } else if (fasterPeers == ReplicaSets.EMPTY) {
      startProbeIfDue(lateSenders);
    }
  }

  private void startProbeIfDue(int lateSenders) {
    PeerView peers = local.peers();
    int sender =
        peers.findNearestPeer(
            peer ->
                ReplicaSets.contains(lateSenders, peer)
                    && peers.isHealthy(peer)
                    && sinceProbe[peer].hasElapsed(LinkProbe.MIN_INTERVAL_NANOS));
    if (sender == Membership.NO_REPLICA) {
      return;
    }
    int successors =
        peers.findNearestPeers(
            context.getMembership().getToleratedFailures(),
            peer -> peer != sender && peers.isHealthy(peer));
    sinceProbe[sender].restart();
    probe =
        new LinkProbe(
            context,
            local,
            sender,
            successors | ReplicaSets.of(context.getSelf()),
            Math.clamp(
                sampledBytes[sender], MIN_PADDING_BYTES, Message.LinkProbePadding.MAX_BYTES));
  }
}
