package io.sunlog.simulator.invariant;

import io.sunlog.core.model.log.Epoch;
import io.sunlog.core.model.message.FastBallot;
import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.model.support.ReplicaSets;
import io.sunlog.simulator.invariant.InvariantViolation.Kind;
import java.util.HashMap;
import java.util.Map;

/** Checks the votes that one start of a replica casts, and the elections that it wins. */
final class ElectionMonitor {
  private final LogMonitor logs;

  private final PromotionMonitor promotion;
  private final Membership membership;
  private final int self;
  private final long bootId;
  private final Map<Long, Integer> votersByTerm = new HashMap<>();
  private final Map<Long, Long> epochIdsByTerm = new HashMap<>();
  private final Map<FastBallot, Integer> votersByFastBallot = new HashMap<>();
  private final Map<FastBallot, Integer> unleasedVotersByFastBallot = new HashMap<>();
  private final Map<Long, FastBallot> ownFastVotesByTerm = new HashMap<>();

  private long lastLedTerm = -1;

  ElectionMonitor(LogMonitor logs, PromotionMonitor promotion, int self, long bootId) {
    this.logs = logs;

    this.promotion = promotion;
    this.self = self;
    this.bootId = bootId;
    membership = logs.getMembership();
  }

  boolean hasSeenUnanimousElection() {
    return !epochIdsByTerm.isEmpty();
  }

  /** Observes a request that this replica sends or receives. */
  void observeVoteRequest(Message.VoteRequest request) {
    if (!request.bootIds().isEmpty()) {
      epochIdsByTerm.put(request.term(), Epoch.deriveId(request.term(), request.bootIds()));
    }
  }

  void observeReceivedReply(int sender, Message.VoteReply reply) {
    if (!reply.preVote() && reply.candidateBootId() == bootId) {
      votersByTerm.merge(reply.term(), ReplicaSets.of(sender), (first, second) -> first | second);
    }
  }

  void observeVote(long term) {
    if (!epochIdsByTerm.containsKey(term)) {
      promotion.requireVoter("voted in term " + term);
    }
  }

  /** Observes a fast vote that this replica sends or receives. */
  void observeFastVote(int voter, Message.FastVote vote) {
    FastBallot ballot = vote.ballot();
    votersByFastBallot.merge(ballot, ReplicaSets.of(voter), (first, second) -> first | second);
    if (!vote.voteLeased()) {
      unleasedVotersByFastBallot.merge(
          ballot, ReplicaSets.of(voter), (first, second) -> first | second);
    }
    if (voter != self) {
      return;
    }
    if (!vote.voteLeased()) {
      logs.getTermLeases().observeVote(self, ballot.term());
    }
    promotion.requireVoter("cast a fast vote in term " + ballot.term());
    if (vote.mark().term() < ballot.term()
        || ownFastVotesByTerm.put(ballot.term(), ballot) != null) {
      throw new InvariantViolation(
          Kind.INVALID_ELECTION,
          "%s cast a second fast vote, or one before its fsync, in term %d"
              .formatted(membership.getId(self), ballot.term()));
    }
  }

  void observeAppend(int sender, Message.Append append) {
    lastLedTerm = sender == self ? append.term() : -1;
  }

  void observeElectionWin(long term) {
    FastBallot ballot = ownFastVotesByTerm.get(term);
    boolean fast = ballot != null;
    int voters = votersByTerm.getOrDefault(term, ReplicaSets.EMPTY) | ReplicaSets.of(self);
    if (ballot != null) {
      voters = ballot.candidate() == self ? votersByFastBallot.getOrDefault(ballot, 0) : 0;
    }
    int voteCount = ReplicaSets.countMembers(voters);
    int count = membership.getReplicaCount();
    // Computed here, so that a wrong size in the core does not also weaken the check.
    int electionQuorum = count - Math.min(2, (count - 1) / 2);
    int fastQuorum = count - Math.min(1, (count - 1) / 2);
    boolean leased =
        fast
            && ReplicaSets.countMembers(unleasedVotersByFastBallot.getOrDefault(ballot, 0))
                < electionQuorum;
    int requiredCount = !promotion.isVoter() ? count : leased ? fastQuorum : electionQuorum;
    if (voteCount < requiredCount) {
      throw new InvariantViolation(
          Kind.INVALID_ELECTION,
          "%s won term %d with %d votes, not %d"
              .formatted(membership.getId(self), term, voteCount, requiredCount));
    }
    logs.observeElectionWinner(term, self, voters, epochIdsByTerm.get(term));
    logs.getCoverage().countState(RareState.ELECTION_WON);
    if (fast) {
      logs.getCoverage()
          .countState(
              lastLedTerm == term - 2
                  ? RareState.FAST_ELECTION_WON_BY_DEPOSED_LEADER
                  : RareState.FAST_ELECTION_WON);
      logs.getTermLeases().observeFastWin(term, voters);
      if (voteCount < fastQuorum) {
        logs.getCoverage().countState(RareState.FAST_ELECTION_WON_WITHOUT_VOTE_LEASES);
      }
    }
  }
}
