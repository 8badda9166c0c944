package io.sunlog.simulator.invariant;

import io.sunlog.core.message.Message;
import io.sunlog.core.quorum.Membership;
import io.sunlog.core.support.ReplicaSets;
import io.sunlog.simulator.invariant.InvariantViolation.Kind;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** Checks the votes that one start of a replica casts, and the elections that it wins. */
final class ElectionMonitor {
  private final LogMonitor logs;

  private final PromotionMonitor promotion;
  private final Membership membership;
  private final int self;
  private final long bootId;
  private final Map<Long, Integer> votersByTerm = new HashMap<>();
  private final Set<Long> unanimousTerms = new HashSet<>();

  ElectionMonitor(LogMonitor logs, PromotionMonitor promotion, int self, long bootId) {
    this.logs = logs;

    this.promotion = promotion;
    this.self = self;
    this.bootId = bootId;
    membership = logs.getMembership();
  }

  boolean hasSeenUnanimousElection() {
    return !unanimousTerms.isEmpty();
  }

  /** Observes a request that this replica sends or receives. */
  void observeVoteRequest(Message.VoteRequest request) {
    if (!request.bootIds().isEmpty()) {
      unanimousTerms.add(request.term());
    }
  }

  void observeReceivedReply(int sender, Message.VoteReply reply) {
    if (!reply.preVote() && reply.candidateBootId() == bootId) {
      votersByTerm.merge(reply.term(), ReplicaSets.of(sender), (first, second) -> first | second);
    }
  }

  void observeVote(long term) {
    if (!unanimousTerms.contains(term)) {
      promotion.requireVoter("voted in term " + term);
    }
  }

  void observeElectionWin(long term) {
    int voters = votersByTerm.getOrDefault(term, ReplicaSets.EMPTY) | ReplicaSets.of(self);
    int voteCount = ReplicaSets.countMembers(voters);
    int count = membership.getReplicaCount();
    // Computed here, so that a wrong size in the core does not also weaken the check.
    int requiredCount = promotion.isVoter() ? count - Math.min(2, (count - 1) / 2) : count;
    if (voteCount < requiredCount) {
      throw new InvariantViolation(
          Kind.INVALID_ELECTION,
          "%s won term %d with %d votes, not %d"
              .formatted(membership.getId(self), term, voteCount, requiredCount));
    }
    logs.observeElectionWinner(term, self, voters);
    logs.getCoverage().countState(RareState.ELECTION_WON);
  }
}
