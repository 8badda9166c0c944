package io.sunlog.core.consensus.election;

import io.sunlog.core.model.message.Candidacy;
import io.sunlog.core.model.message.ElectionState;
import io.sunlog.core.model.message.FastBallot;
import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.model.support.ReplicaSets;
import io.sunlog.core.recovery.Recovery;
import io.sunlog.core.recovery.RecoveryTakeover;
import io.sunlog.core.state.LocalState;
import io.sunlog.core.state.context.ProtocolEvent;
import io.sunlog.core.state.context.ReplicaContext;
import io.sunlog.core.state.durable.TermState;
import io.sunlog.core.state.peer.PeerView;
import org.jspecify.annotations.Nullable;

/**
 * Elects a leader without waiting for the leases to expire. Two replicas of a term confirm each of
 * its lease reads, so none can complete once all but one are durably in a later term.
 *
 * <p>The votes of an election quorum suffice if none of them has a vote lease, as when leases are
 * off. Each is then as good as an ordinary vote.
 *
 * <p>No candidate asks for votes. Each replica that sees all followers suspect the leader votes for
 * the best of them, and the others join the first ballot that they receive. See
 * journal/fast-election.md.
 */
public final class FastElection {
  private final ReplicaContext context;
  private final LocalState local;
  private final TermState terms;
  private final Recovery recovery;
  private final RecoveryTakeover takeover;
  private final LeaderSuspicion suspicion;
  private final Voter voter;
  private final Candidate candidate;

  /** The ballot that this replica voted for, or else the last one that it refused. */
  private @Nullable FastBallot ballot;

  private boolean voted;

  /** The set of the replicas whose durable votes for {@link #ballot} have arrived. */
  private int voters = ReplicaSets.EMPTY;

  /** The subset of {@link #voters} that had no vote lease. */
  private int unleasedVoters = ReplicaSets.EMPTY;

  /** The term that this replica led at the last flush in it, or a negative number. */
  private long ledTerm = -1;

  public FastElection(
      ReplicaContext context,
      LocalState local,
      TermState terms,
      Recovery recovery,
      RecoveryTakeover takeover,
      LeaderSuspicion suspicion,
      Voter voter,
      Candidate candidate) {
    this.context = context;
    this.local = local;
    this.terms = terms;
    this.recovery = recovery;
    this.takeover = takeover;
    this.suspicion = suspicion;
    this.voter = voter;
    this.candidate = candidate;
  }

  public ElectionState getState() {
    return new ElectionState(
        findReportedSuspect(), terms.isFastTerm(), local.detector().getAllowanceMillis());
  }

  /** A successor would otherwise take a former leader's forked entries for its own lost ones. */
  private int findReportedSuspect() {
    return terms.getSuspect() == Membership.NO_REPLICA
            && terms.getLeader() == Membership.NO_REPLICA
            && recovery.getOwnEntries().endsInEstablishedLeadership()
        ? context.getSelf()
        : terms.getSuspect();
  }

  /** Returns whether the peers need a heartbeat at once, because {@code last} is outdated. */
  public boolean hasChangedSince(Message.Heartbeat last) {
    return last.election().suspect() != findReportedSuspect()
        || (terms.isFastTerm() && last.term() != terms.getTerm());
  }

  public void handleVote(int sender, Message.FastVote received) {
    joinBallot(received.ballot());
    countVote(sender, received);
  }

  /** Starts a ballot if one is due. {@code leading} is whether this replica leads its term. */
  public void flush(boolean leading) {
    if (leading) {
      ledTerm = terms.getTerm();
    } else if (ledTerm == terms.getTerm()) {
      ledTerm = -1;
    }
    suspicion.updateSuspect();
    Candidacy chosen =
        isRetryDue() ? candidate.getCandidacy() : suspicion.findAgreedCandidacy(candidate);
    if (chosen != null) {
      joinBallot(
          new FastBallot(
              terms.getTerm() + 1,
              chosen.replica(),
              chosen.lastPosition(),
              candidate.getBootIds()));
    } else if (isOrdinaryVoteDue()) {
      candidate.startVoteWithoutPreVote();
    }
  }

  /**
   * The leased votes of an election quorum are as good as a pre-vote, which would end later than a
   * short lease.
   */
  private boolean isOrdinaryVoteDue() {
    return ballot != null
        && isUndecided(ballot)
        && ballot.candidate() == context.getSelf()
        && ReplicaSets.countMembers(voters) >= context.getMembership().getElectionQuorum()
        && !suspicion.isFastQuorumAvailable()
        && terms.allowsVoteOrRequestsFlush();
  }

  /**
   * A leader that was only paused can send entries after the suspicions. Their recipients refuse
   * the ballot, and only that leader's log is then certain to get every vote. A retry would depose
   * the winner of a ballot that does not need their votes.
   */
  private boolean isRetryDue() {
    FastBallot failed = ballot;
    if (failed == null || !isUndecided(failed) || ledTerm != failed.term() - 1) {
      return false;
    }
    PeerView peers = local.peers();
    int refusers = peers.findPeers(peer -> hasLaterEntry(peer, failed));
    int voterCount =
        peers.countPeers(peer -> peers.isHealthy(peer) && !ReplicaSets.contains(refusers, peer));
    return refusers != ReplicaSets.EMPTY
        && (terms.getLeaseNanos() > 0 || voterCount < context.getMembership().getElectionQuorum())
        && suspicion.isFastQuorumAvailable()
        && candidate.isElectable();
  }

  private boolean hasLaterEntry(int peer, FastBallot other) {
    Message.Heartbeat heartbeat = local.peers().getLastHeartbeat(peer);
    return heartbeat != null
        && heartbeat.lastPosition().isAfter(other.lastPosition())
        && heartbeat.lastPosition().term() < other.term();
  }

  private boolean isUndecided(FastBallot other) {
    return other.term() == terms.getTerm() && terms.getLeader() == Membership.NO_REPLICA;
  }

  private void joinBallot(FastBallot offered) {
    terms.observeFastTerm(offered.term());
    if (!isUndecided(offered) || (voted && ballot != null && ballot.term() == offered.term())) {
      return;
    }
    if (!offered.equals(ballot)) {
      ballot = offered;
      discardVotes();
    }
    voted =
        !takeover.isInProgress()
            && offered.bootIds().equals(candidate.getBootIds())
            && (offered.candidate() != context.getSelf()
                || offered.lastPosition().equals(local.log().getLastPosition()))
            && voter.castFastVote(offered);
    if (voted) {
      context.reportEvent(
          ProtocolEvent.FAST_VOTE_CAST,
          "for " + context.getReplicaId(offered.candidate()) + " in term " + offered.term());
      local.disk().runWhenDurable(() -> sendVote(offered));
    }
  }

  private void sendVote(FastBallot durable) {
    // The disk can be flagged while the vote awaits its fsync.
    if (recovery.isVoter()) {
      Message.FastVote vote =
          new Message.FastVote(durable, !terms.allowsVote(), recovery.getMark());
      context.multicastMessage(context.getPeerSet(), vote);
      countVote(context.getSelf(), vote);
    }
  }

  private void discardVotes() {
    voters = ReplicaSets.EMPTY;
    unleasedVoters = ReplicaSets.EMPTY;
  }

  private boolean hasEnoughVotes() {
    Membership membership = context.getMembership();
    return ReplicaSets.countMembers(voters) >= membership.getFastElectionQuorum()
        || ReplicaSets.countMembers(unleasedVoters) >= membership.getElectionQuorum();
  }

  private void countVote(int replica, Message.FastVote vote) {
    FastBallot counted = vote.ballot();
    if (!counted.equals(ballot) || !isUndecided(counted)) {
      return;
    }
    voters |= ReplicaSets.of(replica);
    if (!vote.voteLeased()) {
      unleasedVoters |= ReplicaSets.of(replica);
    }
    takeover
        .getCertainPrefix()
        .recordVotes(
            counted.term(),
            counted.candidate(),
            counted.bootIds().get(counted.candidate()),
            ReplicaSets.countMembers(voters));
    if (counted.candidate() == context.getSelf()
        && ReplicaSets.contains(voters, context.getSelf())
        && hasEnoughVotes()
        && candidate.mayCountOwnVote(counted.lastPosition())) {
      // Its own vote is counted once, so it cannot win the term again after stepping down.
      discardVotes();
      candidate.winFastElection();
    }
  }
}
