/*
 * Term leases, and the ordinary and fast elections that end them. Logs are left out: sunlog.pml
 * shows that any N - F votes protect them, and a fast election has at least that many.
 *
 * All replicas are alike, so only the last one crashes. The property is
 * that no lease read of term 1 completes if it began after
 * a later term was won. Time is only an order: a lease expires before the first of its promises.
 */

#ifndef CANDIDATE_COUNT
#define CANDIDATE_COUNT 1
#endif

#define ELECTION_QUORUM (N - F)
#define MAJORITY (N / 2 + 1)

#ifdef SMALL_FAST_QUORUM
#define FAST_QUORUM (N - 2)
#else
#define FAST_QUORUM (N - 1) /* Membership.getFastElectionQuorum */
#endif

#ifdef ONE_LEASE_CONFIRMATION
#define CONFIRMATION_QUORUM 1
#else
#define CONFIRMATION_QUORUM 2
#endif

#define BIT(replica) (1 << (replica))
#define HAS(set, replica) (((set) >> (replica)) & 1)
#define COUNT(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3) + HAS(set, 4))
#define ALL_REPLICAS (BIT(N) - 1)

/* Each term after the first has these ballots. Those of one candidate differ in the boot ids. */
#define BALLOTS_PER_TERM (CANDIDATE_COUNT * (MAX_CRASHES + 1))
#define BALLOT(candidate, view) \
  ((term[self] - 2) * BALLOTS_PER_TERM + (view) * CANDIDATE_COUNT + (candidate))

byte term[N] = 1;
byte durableTerm[N] = 1;

/* Sets of replicas. "voted" refers to the present term of each. */
byte withholding = ALL_REPLICAS;
byte leaseHolders = ALL_REPLICAS;
byte voted = ALL_REPLICAS;
byte awareOfRestart;
byte confirmers;

/* The sets of replicas that have sent each vote. It may be counted at any later time. */
byte ordinaryVoters[(MAX_TERM - 1) * BALLOTS_PER_TERM];
byte fastVoters[(MAX_TERM - 1) * BALLOTS_PER_TERM];
byte unleasedFastVoters[(MAX_TERM - 1) * BALLOTS_PER_TERM];

/* By term, the winner plus 1. */
byte winner[MAX_TERM + 1];
bool hasLaterLeader;
hidden byte leaseReadIsFresh, termHasOneWinner, hasEnoughVotes, peer, verifierCount;

/* TermState.observeTerm. The trigger is unconstrained. */
inline enterNextTerm() {
  term[self]++;
  voted = voted & ~BIT(self);
#ifdef NEW_TERM_ENDS_WITHHOLDING
  withholding = withholding & ~BIT(self);
#endif
#ifndef LEASE_OUTLASTS_TERM
  leaseHolders = leaseHolders & ~BIT(self);
#endif
}

/* Lease.fromPromise. Each lease lasts for as long as any majority's promises allow. */
inline endVoteLease() {
  withholding = withholding & ~BIT(self);
#ifndef FROZEN_CLOCKS
  leaseHolders = (COUNT(withholding) < MAJORITY -> 0 : leaseHolders);
#endif
}

inline recordWinIf(condition, candidate) {
  if
  :: condition ->
    termHasOneWinner = winner[term[self]] == 0 || winner[term[self]] == candidate + 1;
    assert(termHasOneWinner);
    winner[term[self]] = candidate + 1;
    hasLaterLeader = true
  :: else
  fi
}

/* Voter.castVote and Candidate.completeIfGranted. The earliest win is the worst case. */
inline castOrdinaryVote(candidate) {
  voted = voted | BIT(self);
  ordinaryVoters[BALLOT(candidate, 0)] = ordinaryVoters[BALLOT(candidate, 0)] | BIT(self);
#ifdef FAST_VOTE_COUNTS_AS_ORDINARY
  ordinaryVoters[BALLOT(candidate, 0)] =
      ordinaryVoters[BALLOT(candidate, 0)] | fastVoters[BALLOT(candidate, 0)];
#endif
  recordWinIf(COUNT(ordinaryVoters[BALLOT(candidate, 0)]) >= ELECTION_QUORUM, candidate)
}

#ifdef FAST_VOTE_WITHOUT_BOOT_IDS
#define VIEW 0
#else
#define VIEW HAS(awareOfRestart, self)
#endif

/* The end of a promise depends on clocks, so with frozen ones no vote counts as unleased. */
#if defined(FROZEN_CLOCKS)
#define IS_UNLEASED false
#elif defined(UNLEASED_EARLY)
#define IS_UNLEASED true
#else
#define IS_UNLEASED (!HAS(withholding, self))
#endif

#define IS_FAST_WIN(ballot) \
  (COUNT(fastVoters[ballot]) >= FAST_QUORUM || COUNT(unleasedFastVoters[ballot]) >= ELECTION_QUORUM)

/* Voter.castFastVote and FastElection.countVote */
inline castFastVote(candidate) {
#ifndef FAST_VOTE_NOT_SPENT
  voted = voted | BIT(self);
#endif
  fastVoters[BALLOT(candidate, VIEW)] = fastVoters[BALLOT(candidate, VIEW)] | BIT(self);
  unleasedFastVoters[BALLOT(candidate, VIEW)] =
      unleasedFastVoters[BALLOT(candidate, VIEW)] | (IS_UNLEASED -> BIT(self) : 0);
  hasEnoughVotes = IS_FAST_WIN(BALLOT(candidate, VIEW));
  recordWinIf(hasEnoughVotes, candidate)
}

/* The wait after a start outlasts the earlier start's promises, so the withholding continues. */
inline restart() {
  term[self] = durableTerm[self];
  voted = voted | BIT(self);
  leaseHolders = leaseHolders & ~BIT(self);
  awareOfRestart = awareOfRestart | BIT(self);
#ifdef RESTART_ENDS_WITHHOLDING
  withholding = withholding & ~BIT(self);
#endif
}

/*
 * The disk returns to term 1, and the peers that are still in that term verify it. That needs
 * all but one of them here, and they learn the new boot id.
 */
inline rollBackDisk() {
  verifierCount = 0;
  for (peer : 0 .. N - 1) {
    verifierCount = verifierCount + (peer != self && term[peer] == 1)
  }
  if
  :: verifierCount >= N - 2 ->
    for (peer : 0 .. N - 1) {
      awareOfRestart = awareOfRestart | (term[peer] == 1 -> BIT(peer) : 0)
    }
    durableTerm[self] = 1;
    restart()
  :: else
  fi
}

/* Leases.holdsTermLease and ReadRound.getLeasedLeaderReply, for a read that follows a win. */
inline confirmLease() {
  confirmers = confirmers | BIT(self);
  leaseReadIsFresh = COUNT(confirmers) < CONFIRMATION_QUORUM;
  assert(leaseReadIsFresh)
}

#ifdef VOTE_BEFORE_FSYNC
#define MAY_VOTE (!HAS(voted, self))
#else
#define MAY_VOTE (!HAS(voted, self) && durableTerm[self] == term[self])
#endif

/* An ordinary election relies on clocks, and on a peer that remembers a rolled-back vote. */
#if defined(FROZEN_CLOCKS) || defined(ROLLBACKS)
#define MAY_VOTE_ORDINARILY false
#else
#define MAY_VOTE_ORDINARILY (MAY_VOTE && !HAS(withholding, self))
#endif

#define MAY_CRASH (MAX_CRASHES > 0 && awareOfRestart == 0 && self == N - 1)

active [N] proctype runReplica() {
  byte self = _pid;
end:
  do
  :: d_step { term[self] < MAX_TERM -> enterNextTerm() }
  :: d_step { durableTerm[self] < term[self] -> durableTerm[self] = term[self] }
  :: d_step { HAS(withholding, self) -> endVoteLease() }
  /* TermState.recordLeaderMessage. A replica may turn leases on or off at any time. */
  :: d_step { term[self] == 1 -> withholding = withholding | BIT(self) }
  :: d_step {
       term[self] == 1 && COUNT(withholding) >= MAJORITY -> leaseHolders = leaseHolders | BIT(self)
     }
  :: d_step { MAY_VOTE -> castFastVote(0) }
  :: d_step { MAY_VOTE && CANDIDATE_COUNT > 1 -> castFastVote(1) }
  :: d_step { MAY_VOTE_ORDINARILY -> castOrdinaryVote(0) }
  :: d_step { MAY_VOTE_ORDINARILY && CANDIDATE_COUNT > 1 -> castOrdinaryVote(1) }
  :: d_step { hasLaterLeader && HAS(leaseHolders, self) -> confirmLease() }
  :: d_step { MAY_CRASH -> restart() }
#ifdef ROLLBACKS
  :: d_step { MAY_CRASH -> rollBackDisk() }
#endif
  od
}
