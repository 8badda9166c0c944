package io.sunlog.core.consensus.replication;

import io.sunlog.core.model.message.Message;
import io.sunlog.core.state.context.ReplicaContext;
import java.util.Arrays;

/**
 * Confirms to a leader that no later term had a leader when a probe was sent, by the quorum of the
 * leader rule of reads.
 */
public final class TermConfirmer {
  /** Precedes the first round. The rounds are negative, and so distinct from those of reads. */
  public static final long NO_ROUND = Long.MIN_VALUE;

  private final ReplicaContext context;
  private final long term;

  /** For each peer, the latest round that it has answered in {@link #term}. */
  private final long[] confirmedRounds;

  TermConfirmer(ReplicaContext context, long term) {
    this.context = context;
    this.term = term;
    confirmedRounds = new long[context.getReplicaCount()];
    Arrays.fill(confirmedRounds, NO_ROUND);
  }

  /** Probes all peers. {@code round} must exceed every earlier one of this process. */
  public void sendProbe(long round) {
    context.multicastMessage(
        context.getPeerSet(),
        new Message.ReadProbe(context.getSelf(), context.getBootId(), round, false, 0));
  }

  /** Counts {@code reply} if it answers one of these probes, in this leader's term. */
  public void recordReply(int sender, Message.ProbeReply reply) {
    if (reply.round() < 0 && reply.gatewayBootId() == context.getBootId() && reply.term() == term) {
      confirmedRounds[sender] = Math.max(confirmedRounds[sender], reply.round());
    }
  }

  /** Returns whether a quorum, this leader included, has answered {@code round} or a later one. */
  public boolean isConfirmed(long round) {
    long peerCount = Arrays.stream(confirmedRounds).filter(latest -> latest >= round).count();
    return peerCount + 1 >= context.getMembership().getTermConfirmationQuorum();
  }
}
