package io.sunlog.simulator.invariant;

import io.sunlog.core.model.log.LogPosition;
import io.sunlog.core.model.message.CommitOffer;
import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.support.ReplicaSets;
import io.sunlog.simulator.invariant.InvariantViolation.Kind;

/**
 * Checks the offers that one start of a replica makes as a leader. {@link LogMonitor} counts the
 * fsyncs of each commit, whichever replica makes it.
 */
final class CommitOfferMonitor {
  private final LogMonitor logs;
  private final int self;
  private LogPosition lastSentOffer = LogPosition.ORIGIN;
  private long receivedOfferIndex;
  private long receivedCommitIndex;

  CommitOfferMonitor(LogMonitor logs, int self) {
    this.logs = logs;
    this.self = self;
  }

  void observeSentMessage(Message message) {
    if (message instanceof Message.Append append
        && append.offer().gateways() != ReplicaSets.EMPTY) {
      checkOffer(append.term(), append.offer());
    } else if (message instanceof Message.ProbeReply reply
        && reply.leaderReadIndex() != Message.ProbeReply.NOT_LEADER
        && lastSentOffer.isAfter(reply.getReadPosition())) {
      throw new InvariantViolation(
          Kind.INVALID_OFFER,
          "the read position %s precedes the offered %s"
              .formatted(reply.getReadPosition(), lastSentOffer));
    }
  }

  void observeReceivedAppend(Message.Append append) {
    receivedCommitIndex = Math.max(receivedCommitIndex, append.commitIndex());
    receivedOfferIndex = append.offer().isAddressedTo(self) ? append.offer().index() : 0;
  }

  /** Observes that this replica has applied {@code index}. */
  void observeAppliedIndex(long index) {
    if (index > receivedCommitIndex && index <= receivedOfferIndex) {
      logs.getCoverage().countState(RareState.CONDITIONAL_COMMIT);
    }
  }

  /** A reverted machine has forgotten its offers, and its peers must stop it. */
  void observeRevert() {
    lastSentOffer = LogPosition.ORIGIN;
  }

  private void checkOffer(long term, CommitOffer offer) {
    lastSentOffer = new LogPosition(term, offer.index());
    EntryNode node = logs.getNode(lastSentOffer);
    int holders = ReplicaSets.of(self) | ReplicaSets.of(offer.follower());
    if ((node.durableReplicas & holders) != holders
        || (offer.gateways() & holders) != ReplicaSets.EMPTY
        || node.quorums.replicationQuorum() != ReplicaSets.countMembers(holders) + 1) {
      throw new InvariantViolation(
          Kind.INVALID_OFFER,
          "%s is made under %s, with fsyncs on the set %d"
              .formatted(offer, node.quorums, node.durableReplicas));
    }
  }
}
