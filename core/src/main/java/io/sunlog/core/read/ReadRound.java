package io.sunlog.core.read;

import io.sunlog.core.model.log.LogPosition;
import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.support.ReplicaSets;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** One round's replies, and the rules that complete it. Each replica counts once. */
final class ReadRound {
  private static final long NO_TERM = -1;

  final RoundReads reads;

  /** Whether all replicas were asked, to cover earlier rounds that are late. */
  final boolean wide;

  final long startNanos;

  /** The time by which the replicas that were asked should have replied. */
  final long lateNanos;

  /** The latest term that each replica has confirmed. */
  private final long[] confirmedTerms;

  /** The latest term on which each replica has confirmed a lease. */
  private final long[] leasedTerms;

  private int repliers = ReplicaSets.EMPTY;
  private Message.@Nullable ProbeReply leaderReply;
  private Message.@Nullable ProbeReply mostUpToDateReply;

  ReadRound(RoundReads reads, boolean wide, int replicaCount, long startNanos, long lateNanos) {
    this.reads = reads;
    this.wide = wide;
    this.startNanos = startNanos;
    this.lateNanos = lateNanos;
    confirmedTerms = new long[replicaCount];
    Arrays.fill(confirmedTerms, NO_TERM);
    leasedTerms = confirmedTerms.clone();
  }

  void addReply(int sender, Message.ProbeReply reply) {
    repliers |= ReplicaSets.of(sender);
    confirmedTerms[sender] = Math.max(confirmedTerms[sender], reply.term());
    if (reply.termLease()) {
      leasedTerms[sender] = Math.max(leasedTerms[sender], reply.term());
    }
    if (reply.leaderReadIndex() != Message.ProbeReply.NOT_LEADER
        && (leaderReply == null || reply.term() > leaderReply.term())) {
      leaderReply = reply;
    }
    if (mostUpToDateReply == null
        || reply.lastPosition().isAfter(mostUpToDateReply.lastPosition())) {
      mostUpToDateReply = reply;
    }
  }

  /**
   * The leader rule: returns the leader's reply once {@code confirmationQuorum} replicas have
   * confirmed its term, and null before. No later leader can have been elected without one of them.
   */
  Message.@Nullable ProbeReply getConfirmedLeaderReply(int confirmationQuorum) {
    return getLeaderReplyIfConfirmed(confirmedTerms, confirmationQuorum);
  }

  /**
   * The lease rule: returns the leader's reply once {@code confirmationQuorum} replicas, {@code
   * gateway} among them, have confirmed a lease on its term, and null before.
   */
  Message.@Nullable ProbeReply getLeasedLeaderReply(int gateway, int confirmationQuorum) {
    Message.ProbeReply reply = getLeaderReplyIfConfirmed(leasedTerms, confirmationQuorum);
    return reply != null && leasedTerms[gateway] == reply.term() ? reply : null;
  }

  private Message.@Nullable ProbeReply getLeaderReplyIfConfirmed(
      long[] terms, int confirmationQuorum) {
    if (leaderReply == null) {
      return null;
    }
    int confirmationCount = 0;
    for (long term : terms) {
      confirmationCount += term == leaderReply.term() ? 1 : 0;
    }
    return confirmationCount >= confirmationQuorum ? leaderReply : null;
  }

  /**
   * The quorum rule: returns the most up-to-date reply's last position once {@code r} replicas have
   * replied, and null before. {@code r} is that reply's, because the gateway's may be stale.
   */
  @Nullable LogPosition getQuorumPosition() {
    return mostUpToDateReply != null
            && ReplicaSets.countMembers(repliers) >= mostUpToDateReply.readQuorum()
        ? mostUpToDateReply.lastPosition()
        : null;
  }
}
