package io.sunlog.core.read;

import io.sunlog.core.log.LogPosition;
import io.sunlog.core.message.Message;
import io.sunlog.core.support.ReplicaSets;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One round's replies, and the rules that complete it. Each replica counts once. */
final class ReadRound {
  private static final long NO_TERM = -1;

  final List<PendingRead> reads;
  final long startNanos;

  /** The time by which the replicas that were asked should have replied. */
  final long lateNanos;

  /** The latest term that each replica has confirmed. */
  private final long[] confirmedTerms;

  private int repliers = ReplicaSets.EMPTY;
  private Message.@Nullable ProbeReply leaderReply;
  private Message.@Nullable ProbeReply mostUpToDateReply;

  ReadRound(List<PendingRead> reads, int replicaCount, long startNanos, long lateNanos) {
    this.reads = reads;
    this.startNanos = startNanos;
    this.lateNanos = lateNanos;
    confirmedTerms = new long[replicaCount];
    Arrays.fill(confirmedTerms, NO_TERM);
  }

  void addReply(int sender, Message.ProbeReply reply) {
    repliers |= ReplicaSets.of(sender);
    confirmedTerms[sender] = Math.max(confirmedTerms[sender], reply.term());
    if (reply.leaderCommitIndex() != Message.ProbeReply.NOT_LEADER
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
    if (leaderReply == null) {
      return null;
    }
    int confirmationCount = 0;
    for (long term : confirmedTerms) {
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
