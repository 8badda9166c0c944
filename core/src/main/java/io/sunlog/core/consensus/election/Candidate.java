package io.sunlog.core.consensus.election;

import static io.sunlog.core.model.support.Invariants.checkInvariant;

import io.sunlog.core.model.log.Epoch;
import io.sunlog.core.model.log.LogPosition;
import io.sunlog.core.model.log.Payload;
import io.sunlog.core.model.message.Candidacy;
import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.message.VoterState;
import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.model.support.ReplicaSets;
import io.sunlog.core.model.support.Timeouts;
import io.sunlog.core.recovery.Recovery;
import io.sunlog.core.recovery.RecoveryTakeover;
import io.sunlog.core.state.FailureDetectorView;
import io.sunlog.core.state.LocalState;
import io.sunlog.core.state.context.ProtocolEvent;
import io.sunlog.core.state.context.ReplicaContext;
import io.sunlog.core.state.durable.TermState;
import io.sunlog.core.state.peer.PeerView;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Campaigns after the leader's timeout: first a pre-vote, which changes no state, then a vote.
 *
 * <p>With {@code f} replicas down an election must be unanimous, so competing candidates would
 * split it. The electable replica with the most up-to-date log therefore starts first, and the
 * others follow after a bounded delay.
 */
public final class Candidate {
  private static final long LOWER_RANK_DELAY_NANOS = 1000 * Timeouts.MILLISECOND;
  private static final long DRAINING_CANDIDATE_DELAY_NANOS = 2000 * Timeouts.MILLISECOND;
  private static final long RANK_DELAY_NANOS = 300 * Timeouts.MILLISECOND;
  private static final long MAX_JITTER_NANOS = 100 * Timeouts.MILLISECOND;
  private static final long PRE_VOTE_VALIDITY_NANOS = 1500 * Timeouts.MILLISECOND;
  private static final long STALL_DEMOTION_NANOS = 3000 * Timeouts.MILLISECOND;

  /** How long before the end of its vote withholding the best candidate starts its pre-vote. */
  private static final long PRE_VOTE_LEAD_NANOS = 300 * Timeouts.MILLISECOND;

  /** One request and the set of replicas that have granted it. */
  private static final class Ballot {
    final Message.VoteRequest request;
    final ReplicaContext.Stopwatch sinceStart;
    int grants;

    Ballot(Message.VoteRequest request, ReplicaContext.Stopwatch sinceStart) {
      this.request = request;
      this.sinceStart = sinceStart;
    }
  }

  private final ReplicaContext context;
  private final LocalState local;
  private final TermState terms;
  private final PeerView peers;
  private final Recovery recovery;
  private final Voter voter;
  private final LeaderSuspicion suspicion;
  private final RecoveryTakeover takeover;
  private final Consumer<Payload> startLeadership;
  private final ReplicaContext.Stopwatch sinceResend;
  private final ReplicaContext.Stopwatch sinceUnelectable;
  private final FailureDetectorView detector;
  private final ReplicaContext.Stopwatch sinceRecoveryConfirmation;
  private final ReplicaContext.Stopwatch sinceBetterPreVote;

  /** For each peer, the last term for which its pre-vote has delayed this replica's vote. */
  private final long[] yieldedTerms;

  private final LogPosition startPosition;

  private @Nullable Ballot preVote;
  private @Nullable Ballot vote;
  private long jitterNanos;
  private Epoch confirmedEpoch = Epoch.NONE;
  private int leaderDistanceMillis = Candidacy.UNKNOWN_DISTANCE;

  /** {@code startLeadership} gets the payload of the winner's first entry. */
  public Candidate(
      ReplicaContext context,
      LocalState local,
      TermState terms,
      Recovery recovery,
      Voter voter,
      LeaderSuspicion suspicion,
      RecoveryTakeover takeover,
      Consumer<Payload> startLeadership) {
    this.context = context;
    this.local = local;
    this.terms = terms;
    this.peers = local.peers();
    this.recovery = recovery;
    this.voter = voter;
    this.suspicion = suspicion;
    this.takeover = takeover;
    this.startLeadership = startLeadership;
    sinceResend = context.createStopwatch();
    sinceUnelectable = context.startStopwatch();
    detector = local.detector();
    sinceRecoveryConfirmation = context.createStopwatch();
    sinceBetterPreVote = context.createStopwatch();
    yieldedTerms = new long[context.getReplicaCount()];
    startPosition = local.log().getLastPosition();
  }

  public boolean isCampaigning() {
    return vote != null;
  }

  /** Returns whether this replica could win an election, its log aside. */
  public boolean isElectable() {
    return recovery.isVoter()
        && recovery.mayElectLog(local.log().getLastPosition())
        && !recovery.isAwaitingTailFetch()
        && !local.disk().isStalled()
        && (!local.drain().isStarted() || isNeededAsLeader(DRAINING_CANDIDATE_DELAY_NANOS))
        && (!isYielding() || isNeededAsLeader(Timeouts.LEADER_CHANGE_TIMEOUT_NANOS))
        && 1 + peers.countPeers(this::canVote) >= context.getMembership().getElectionQuorum();
  }

  /** An election may wait for a stalled disk, but no leader should leave on that prospect. */
  private boolean canVote(int peer) {
    Message.Heartbeat heartbeat = peers.getLastHeartbeat(peer);
    return heartbeat != null
        && detector.isResponsive(peer)
        && heartbeat.voterState() == VoterState.VOTER
        && !(heartbeat.diskStalled() && terms.hasRecentLeaderMessage());
  }

  /**
   * Returns whether an election is due, and enough others are better able to win it and to lead.
   */
  private boolean isYielding() {
    return terms.isElectionDue()
        && local.slowReplicas().shouldYieldElection(local.disk().getSyncMicros());
  }

  /**
   * Returns whether the cluster has long had no leader, and no electable peer has all of this log.
   * A rolled-back voter would otherwise end its wait for this log, and elect a shorter one. Of
   * equal logs only a lower replica index counts, so that two draining replicas do not defer to
   * each other.
   */
  private boolean isNeededAsLeader(long delayNanos) {
    LogPosition lastPosition = local.log().getLastPosition();
    return terms.isLeaderSilentFor(delayNanos)
        && peers.countPeers(
                peer ->
                    peers.isConnected(
                        peer,
                        heartbeat ->
                            heartbeat.electable()
                                && !lastPosition.isAfter(heartbeat.lastPosition())
                                && (peer < context.getSelf()
                                    || heartbeat.lastPosition().isAfter(lastPosition))))
            == 0;
  }

  /** Of equal logs, that of a replica which has just stalled ranks last. */
  public Candidacy getCandidacy() {
    return new Candidacy(
        context.getSelf(),
        local.log().getLastPosition(),
        detector.hasStalledWithin(STALL_DEMOTION_NANOS)
            ? Candidacy.UNKNOWN_DISTANCE
            : leaderDistanceMillis);
  }

  /** Lets this replica ask all replicas to elect it although data may be lost. */
  public void confirmRecovery() {
    confirmedEpoch = local.metadata().getEpoch();
    sinceRecoveryConfirmation.restart();
  }

  public void advanceTime() {
    if (!isElectable()) {
      sinceUnelectable.restart();
    }
    updateLeaderDistance();
    voter.observeElectionStart();
    dropObsoleteBallots();
    Message.VoteRequest request = createDuePreVote();
    if (request == null) {
      preVote = null;
    } else if (preVote == null
        || !preVote.request.equals(request)
        || preVote.sinceStart.hasElapsed(
            PRE_VOTE_VALIDITY_NANOS + detector.computeReplyDelayNanos())) {
      preVote = new Ballot(request, context.startStopwatch());
      preVote.grants = findImplicitGrants(request);
      recordGrant(preVote, context.getSelf());
      requestMissingGrants(preVote);
    } else {
      completeIfGranted(preVote);
    }
    if (sinceResend.restartIfElapsed(Timeouts.HEARTBEAT_INTERVAL_NANOS)) {
      requestMissingGrants(preVote);
      requestMissingGrants(vote);
    }
  }

  void startVoteWithoutPreVote() {
    if (!takeover.isInProgress() && isElectable()) {
      startVote(
          new Message.VoteRequest(
              terms.getTerm() + 1, true, local.log().getLastPosition(), List.of(), false));
    }
  }

  void winFastElection() {
    reportWin(terms.getTerm());
    startLeadership.accept(new Payload.NoOp(context.getSelf()));
  }

  /**
   * Lets a better candidate that asks for a pre-vote start its vote first. Two candidates that know
   * of different peers can have one rank, and would then split the vote of every term. A candidate
   * that cannot win delays this one only once in a term.
   */
  public void observeRequest(int sender, Message.VoteRequest request) {
    if (request.preVote()
        && request.term() == terms.getTerm() + 1
        && request.term() > yieldedTerms[sender]
        && detector.allowsPreVote()
        && peers.isConnected(
            sender, heartbeat -> heartbeat.getCandidacy(sender).isBetterThan(getCandidacy()))) {
      yieldedTerms[sender] = request.term();
      sinceBetterPreVote.restart();
    }
  }

  public void handleReply(int sender, Message.VoteReply reply) {
    dropObsoleteBallots();
    Ballot ballot = reply.preVote() ? preVote : vote;
    if (ballot != null
        && ballot.request.term() == reply.term()
        && reply.candidateBootId() == context.getBootId()) {
      recordGrant(ballot, sender);
    }
  }

  /** The distance is constant while the leader is silent, so that all agree on the ranks. */
  private void updateLeaderDistance() {
    int leader = terms.getLeader();
    if (leader != Membership.NO_REPLICA
        && terms.getLeaderSilenceNanos() < Timeouts.HEARTBEAT_INTERVAL_NANOS
        && terms.getSuspect() == Membership.NO_REPLICA
        && peers.isConnected(leader)) {
      leaderDistanceMillis = peers.getRoundTripMicros(leader) / 1000;
    }
  }

  private void dropObsoleteBallots() {
    if (preVote != null
        && (!detector.allowsPreVote() || preVote.request.term() != terms.getTerm() + 1)) {
      preVote = null;
    }
    if (vote != null
        && (vote.request.term() != terms.getTerm() || terms.getLeader() != Membership.NO_REPLICA)) {
      vote = null;
    }
  }

  private Message.@Nullable VoteRequest createDuePreVote() {
    if (!detector.allowsPreVote() || takeover.isInProgress() || isAwaitingVotes()) {
      return null;
    }
    boolean recoveryConfirmed =
        !sinceRecoveryConfirmation.hasElapsed(Timeouts.REQUEST_TIMEOUT_NANOS)
            && confirmedEpoch.equals(local.metadata().getEpoch());
    boolean unanimous =
        recovery.needsUnanimousElection()
            && (recoveryConfirmed || recovery.getBootstrap().isPermittedByAll());
    if (!unanimous && !isElectable()) {
      return null;
    }
    if (unanimous && local.metadata().getEpoch().isNone()) {
      observePeerTerms();
    }
    int rank = countBetterCandidates(unanimous);
    long replyDelayNanos = detector.computeReplyDelayNanos();
    long rankDelayNanos =
        rank == 0 ? 0 : LOWER_RANK_DELAY_NANOS + rank * (RANK_DELAY_NANOS + replyDelayNanos);
    long delayNanos = Timeouts.MAX_LEASE_NANOS + jitterNanos + rankDelayNanos;
    if (!terms.isLeaderSilentFor(rank == 0 ? delayNanos - PRE_VOTE_LEAD_NANOS : delayNanos)
        || voter.isAwaitingElection(delayNanos + replyDelayNanos)
        || !(unanimous
            || countBetterCandidates(true) == 0
            || hasBeenElectableFor(rankDelayNanos))) {
      return null;
    }
    return new Message.VoteRequest(
        terms.getTerm() + 1,
        true,
        local.log().getLastPosition(),
        unanimous || recovery.getEpochGuard().isIdentificationDue() ? getBootIds() : List.of(),
        unanimous && recoveryConfirmed);
  }

  /**
   * Returns the set of voters whose heartbeats stand for a pre-vote. After a restart of all, the
   * best candidate has waited for seconds, in which they have reported no leader and no election.
   */
  private int findImplicitGrants(Message.VoteRequest request) {
    if (terms.getLeaderMessageCount() > 0
        || voter.hasVoted()
        // Peers that have just fetched the same entries would each rank themselves first.
        || !request.lastPosition().equals(startPosition)
        || !request.bootIds().isEmpty()
        || countBetterCandidates(true) > 0) {
      return ReplicaSets.EMPTY;
    }
    return peers.findPeers(
        peer ->
            peers.isHealthy(peer)
                && peers.isConnected(
                    peer,
                    heartbeat ->
                        heartbeat.leader() == Membership.NO_REPLICA
                            && heartbeat.term() == terms.getTerm()));
  }

  /** A disk without an epoch takes no term from heartbeats, but its election must exceed all. */
  private void observePeerTerms() {
    for (int peer = 0; peer < context.getReplicaCount(); peer++) {
      Message.Heartbeat heartbeat = peers.getLastHeartbeat(peer);
      if (heartbeat != null) {
        terms.observeTerm(heartbeat.term());
      }
    }
  }

  /**
   * The votes are requested only once the candidate's own is durable, so their timeout starts then.
   */
  private boolean isAwaitingVotes() {
    return voter.isVoteInFlight()
        || (vote != null && !vote.sinceStart.hasElapsed(Timeouts.MAX_LEASE_NANOS));
  }

  /**
   * The voter that completes an election quorum makes all replicas electable at once. Each ranks
   * itself first until the others' heartbeats have reported that. The best of all need not wait.
   */
  private boolean hasBeenElectableFor(long rankDelayNanos) {
    return sinceUnelectable.hasElapsed(computeReportDelayNanos() + rankDelayNanos);
  }

  /** Returns how long the heartbeats may take to show a peer's reaction to a message. */
  private long computeReportDelayNanos() {
    return Math.min(peers.getLongestRoundTripNanos(context.getPeerSet()), Timeouts.MAX_LEASE_NANOS)
        + Timeouts.MAX_HEARTBEAT_INTERVAL_NANOS;
  }

  /**
   * Counts those that peers report too: two candidates that cannot reach each other still share a
   * peer, and would otherwise both start first and split every vote.
   */
  private int countBetterCandidates(boolean includesUnelectable) {
    Candidacy own = getCandidacy();
    int better = ReplicaSets.EMPTY;
    for (int peer = 0; peer < context.getReplicaCount(); peer++) {
      Message.Heartbeat heartbeat = peers.getLastHeartbeat(peer);
      if (heartbeat == null || !detector.isResponsive(peer)) {
        continue;
      }
      if ((includesUnelectable || heartbeat.electable())
          && heartbeat.getCandidacy(peer).isBetterThan(own)) {
        better |= ReplicaSets.of(peer);
      }
      // After a stall, queued replies make a failed replica seem connected.
      if (peers.getRecentStallNanos(peer) == 0 && heartbeat.bestPeer().isBetterThan(own)) {
        better |= ReplicaSets.of(heartbeat.bestPeer().replica());
      }
    }
    return ReplicaSets.countMembers(better & context.getPeerSet());
  }

  List<Long> getBootIds() {
    return IntStream.range(0, context.getReplicaCount())
        .mapToObj(
            replica ->
                replica == context.getSelf() ? context.getBootId() : peers.getBootId(replica))
        .toList();
  }

  private void requestMissingGrants(@Nullable Ballot ballot) {
    // The candidate's own vote, and so its term, is durable before it asks for others.
    if (ballot != null && ReplicaSets.contains(ballot.grants, context.getSelf())) {
      context.multicastMessage(context.getPeerSet() & ~ballot.grants, ballot.request);
    }
  }

  private void recordGrant(Ballot ballot, int replica) {
    ballot.grants |= ReplicaSets.of(replica);
    if (!ballot.request.preVote() && ballot.request.bootIds().isEmpty()) {
      takeover
          .getCertainPrefix()
          .recordVotes(
              ballot.request.term(),
              context.getSelf(),
              context.getBootId(),
              ReplicaSets.countMembers(ballot.grants));
    }
    completeIfGranted(ballot);
  }

  private void completeIfGranted(Ballot ballot) {
    int requiredCount =
        ballot.request.bootIds().isEmpty()
            ? context.getMembership().getElectionQuorum()
            : context.getReplicaCount();
    if (ReplicaSets.countMembers(ballot.grants) < requiredCount
        || (needsVoters(ballot.request) && !mayCountOwnVote(ballot.request.lastPosition()))) {
      return;
    }
    if (!ballot.request.bootIds().isEmpty()
        && needsVoters(ballot.request)
        && !local.metadata().getEpoch().isAnonymous()) {
      // This replica has consumed its permission during the bootstrap.
      return;
    }
    if (!ballot.request.preVote()) {
      winElection(ballot.request);
    } else if (terms.allowsVote() && sinceBetterPreVote.hasElapsed(computeReportDelayNanos())) {
      startVote(ballot.request);
    }
  }

  /** Returns false for a bootstrap and a recovery, in which learners vote too. */
  private boolean needsVoters(Message.VoteRequest request) {
    return request.bootIds().isEmpty()
        || (!request.recovery() && !recovery.getBootstrap().isPermitted());
  }

  /** A peer's reply can expose a rollback during the election. */
  boolean mayCountOwnVote(LogPosition lastPosition) {
    return recovery.isVoter() && recovery.mayVoteForLog(lastPosition);
  }

  private void startVote(Message.VoteRequest granted) {
    preVote = null;
    jitterNanos = context.getRandom().nextLong(MAX_JITTER_NANOS);
    // A fast ballot may be spending the votes of the next term.
    long nextTerm = granted.term() + (suspicion.hasSuspectedInCurrentTerm() ? 1 : 0);
    terms.observeTerm(granted.recovery() ? takeover.planElection() : nextTerm);
    Message.VoteRequest request =
        new Message.VoteRequest(
            terms.getTerm(),
            false,
            local.log().getLastPosition(),
            granted.bootIds(),
            granted.recovery());
    checkInvariant(
        voter.castVote(context.getSelf(), request), "a new term's vote is already spent");
    context.reportEvent(ProtocolEvent.ELECTION_STARTED, "term " + request.term());
    vote = new Ballot(request, context.startStopwatch());
    local.disk().runWhenDurable(() -> countOwnVote(request.term()));
  }

  private void countOwnVote(long term) {
    dropObsoleteBallots();
    if (vote != null && vote.request.term() == term) {
      vote.sinceStart.restart();
      recordGrant(vote, context.getSelf());
      requestMissingGrants(vote);
    }
  }

  private void reportWin(long term) {
    vote = null;
    preVote = null;
    context.reportEvent(ProtocolEvent.ELECTION_WON, "term " + term);
  }

  private void winElection(Message.VoteRequest request) {
    reportWin(request.term());
    if (!request.bootIds().isEmpty()) {
      recovery.getEpochGuard().startEpoch(request, needsVoters(request));
    }
    if (needsVoters(request)) {
      startLeadership.accept(new Payload.NoOp(context.getSelf()));
    } else {
      Payload firstEntry = new Payload.RejoinAll(context.getSelf(), request.bootIds());
      if (request.recovery()) {
        takeover.startTakeover(() -> startLeadership.accept(firstEntry));
      } else {
        startLeadership.accept(firstEntry);
      }
    }
  }
}
