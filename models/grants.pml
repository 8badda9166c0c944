/*
 * The grants of one scope in term 1, their witnesses, and one regional read.
 *
 * A write counts as visible once it is appended, and any prefix may be applied. That includes every
 * commit rule, quorum change and quorum read. A snapshot is a prefix that arrives in one step.
 * MAX_TERM is the number of grants here, and MAX_CRASHES the number of restarts.
 */

#define GRANT_COUNT MAX_TERM
#define MAX_INTENTS (3 - GRANT_COUNT)
#define NEVER 255
#define NO_READ 255

#define BIT(member) (1 << (member))
#define HAS(set, member) (((set) >> (member)) & 1)
#define COUNT(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3) + HAS(set, 4))

#ifdef F_WITNESSES
#define WITNESS_COUNT F
#else
#define WITNESS_COUNT (F + 1) /* Membership.getTermConfirmationQuorum */
#endif

/* A grant's witnesses are its holder and the next replicas. The first holder is replica 0. */
#define WITNESSES(grant) ((BIT(WITNESS_COUNT) - 1) << holder[grant])
#define MAY_WITNESS(replica) ((replica) < WITNESS_COUNT + GRANT_COUNT - 1)

/* The log of term 1, as the index of each entry. */
byte logLength, lastWriteIndex, grantCount;
bool hasBypassed;
byte grantIndex[GRANT_COUNT] = NEVER;
byte activationIndex[GRANT_COUNT] = NEVER;
byte revocationIndex[GRANT_COUNT] = NEVER;
byte intentIndex[GRANT_COUNT * MAX_INTENTS] = NEVER;
byte lastIntent[GRANT_COUNT];

/* The fields of each grant's entry. A replica has at most two starts, so a set names them all. */
byte holder[GRANT_COUNT], namedStarts[GRANT_COUNT], namedStreams[GRANT_COUNT];
bool leased[GRANT_COUNT];

/* Sent messages, which may be counted at any later time, by any leader of the term. */
byte sentReleases[GRANT_COUNT], sentIntents[GRANT_COUNT];
bool renewalsExpired[GRANT_COUNT];

/* Sets of replicas. Those that witness no grant have voted already, which is the worst case. */
byte inLaterTerm = BIT(N) - BIT(WITNESS_COUNT + GRANT_COUNT - 1);
byte restarted, reopened;

/* The witnesses that a process on another machine has replaced as voters. They continue to run. */
byte replaced;

/* Each replica's log and memory. "released" is a set of grants. */
byte received[N], applied[N], released[N], registered[N * GRANT_COUNT];

bool hasLaterLeader;
byte applicableLength = NEVER;

/* A copy of one machine with its memory. */
byte copied = NEVER, copyReceived, copyReleased, copyRegistered[GRANT_COUNT];
bool copyInLaterTerm, hasReverted;

/* The read. A confirmation that crossed a reverted machine's link came on a reopened stream. */
byte readGrant = NO_READ, requiredIndex, awaitedIntent, confirmers;
bool usesReopenedStream;
hidden byte regionalReadIsFresh, slot, next;

#define IS_OPEN(grant, length) (grantIndex[grant] <= (length) && (length) < revocationIndex[grant])
#define IS_NAMED_START(grant, replica) (HAS(namedStarts[grant], replica) == HAS(restarted, replica))
#define REGISTERED(grant) registered[holder[grant] * GRANT_COUNT + (grant)]
#define OPEN (grantCount - 1)
#define HAS_OPEN_GRANT (grantCount > 0 && revocationIndex[OPEN] == NEVER)

/*
 * After a read has begun, a release or a vote can only prevent its answer, and a holder that
 * applies a newer entry has every earlier write. So those steps are left out.
 */
#define IS_BEFORE_READ (readGrant == NO_READ)
#define HAS_ROOM (IS_BEFORE_READ && logLength < MAX_ENTRIES)

/* Grantor.appendGrant. The leader may know an outdated start, or an outdated stream id. */
inline appendGrant(replica, isLeased, isCurrent) {
  logLength++;
  grantIndex[grantCount] = logLength;
  holder[grantCount] = replica;
  leased[grantCount] = isLeased;
  namedStarts[grantCount] = (isCurrent -> restarted : 0);
  namedStreams[grantCount] = (isCurrent -> HAS(reopened, replica) : 0);
  grantCount++
}

inline appendActivation() {
  logLength++;
  activationIndex[OPEN] = (activationIndex[OPEN] == NEVER -> logLength : activationIndex[OPEN])
}

/* ProposalRouter.appendOrRoute. A skipped intent counts as applied with its successor. */
inline appendIntent(number) {
  appendActivation();
  lastWriteIndex = logLength;
  for (slot : lastIntent[OPEN] .. number - 1) {
    intentIndex[OPEN * MAX_INTENTS + slot] = logLength
  }
  lastIntent[OPEN] = number
}

#ifdef WRITE_BYPASSES_ACTIVE_GRANT
#define MAY_BYPASS true
#else
#define MAY_BYPASS (!HAS_OPEN_GRANT || activationIndex[OPEN] == NEVER)
#endif

#ifdef RELEASE_OF_OTHER_GRANT
#define RELEASERS ((sentReleases[0] | sentReleases[OPEN]) & WITNESSES(OPEN))
#elif defined(RELEASE_BY_ANY_REPLICA)
#define RELEASERS sentReleases[OPEN]
#else
#define RELEASERS (sentReleases[OPEN] & WITNESSES(OPEN))
#endif

#ifdef LEASE_OUTLASTS_REVOCATION
#define HAS_LEASE_ENDED true
#else
#define HAS_LEASE_ENDED (!leased[OPEN] || renewalsExpired[OPEN] || HAS(RELEASERS, holder[OPEN]))
#endif

/* Grantor.advanceRevocation */
#ifdef EXPIRY_WITHOUT_RELEASE
#define MAY_REVOKE (RELEASERS != 0 || renewalsExpired[OPEN]) && HAS_LEASE_ENDED
#else
#define MAY_REVOKE RELEASERS != 0 && HAS_LEASE_ENDED
#endif

#ifdef LEASES
#define MAY_LEASE true
#else
#define MAY_LEASE false
#endif

#define MAY_GRANT (HAS_ROOM && !HAS_OPEN_GRANT && grantCount < GRANT_COUNT)

active proctype runLeaders() {
end:
  do
  :: d_step { MAY_GRANT -> appendGrant(0, false, true) }
  :: d_step { MAY_GRANT -> appendGrant(0, false, false) }
  :: d_step { MAY_GRANT && MAY_LEASE -> appendGrant(0, true, true) }
  :: d_step { MAY_GRANT && grantCount > 0 -> appendGrant(1, false, true) }
  :: d_step { HAS_ROOM && HAS_OPEN_GRANT && activationIndex[OPEN] == NEVER -> appendActivation() }
  /* A write without an intent changes no grant, so one suffices. */
  :: d_step {
       HAS_ROOM && grantCount > 0 && MAY_BYPASS && !hasBypassed ->
       hasBypassed = true; logLength++; lastWriteIndex = logLength
     }
  :: d_step {
       HAS_ROOM && HAS_OPEN_GRANT && lastIntent[OPEN] < 1 && sentIntents[OPEN] >= 1 -> appendIntent(1)
     }
  :: d_step {
       HAS_ROOM && HAS_OPEN_GRANT && lastIntent[OPEN] < 2 && sentIntents[OPEN] >= 2 -> appendIntent(2)
     }
#ifdef INTENT_OUT_OF_ORDER
  :: d_step { HAS_ROOM && HAS_OPEN_GRANT && lastIntent[OPEN] == 2 -> logLength++; lastWriteIndex = logLength }
#endif
  :: d_step { HAS_OPEN_GRANT && leased[OPEN] && !renewalsExpired[OPEN] -> renewalsExpired[OPEN] = true }
  :: d_step { HAS_ROOM && HAS_OPEN_GRANT && MAY_REVOKE -> logLength++; revocationIndex[OPEN] = logLength }
  /* sunlog.pml shows that term 1 commits no entry that is appended after this. */
  :: d_step {
       IS_BEFORE_READ && !hasLaterLeader && COUNT(inLaterTerm | replaced) >= N - F ->
       hasLaterLeader = true;
       applicableLength = logLength
     }
  od
}

/* GrantWitness.releaseGrant, for any reason and by any start on its data directory. */
inline releaseGrant(grant) {
#ifdef RELEASE_NEEDS_ENTRY
  released[self] = released[self] | (grantIndex[grant] <= received[self] -> BIT(grant) : 0);
#else
  released[self] = released[self] | BIT(grant);
#endif
  sentReleases[grant] = sentReleases[grant] | BIT(self)
}

/* Only the answer depends on the applied prefix, so it advances only during the read. */
#define IS_READING (readGrant != NO_READ && holder[readGrant] == self)

/* GrantWitness.advanceTime forgets the release of a grant that its log has ended. */
inline receiveThrough(length) {
  received[self] = (IS_READING -> length : 0);
  for (slot : 0 .. GRANT_COUNT - 1) {
    /* Otherwise only grants and revocations matter. */
    if
    :: !IS_READING && grantIndex[slot] <= length ->
      received[self] = (revocationIndex[slot] <= length -> revocationIndex[slot] : grantIndex[slot])
    :: else
    fi;
    released[self] = released[self] & ~(revocationIndex[slot] <= received[self] -> BIT(slot) : 0)
  }
  skip
}



inline installSnapshot() {
  receiveThrough(logLength);
  applied[self] = (IS_READING -> logLength : 0);
#ifdef SNAPSHOT_ENDS_RELEASES
  released[self] = 0;
#endif
#ifdef SNAPSHOT_ENDS_INTENTS
  registered[self * GRANT_COUNT] = 0;
#endif
}

inline abortOwnRead() {
  if
  :: IS_READING ->
    applied[self] = 0; readGrant = NO_READ; requiredIndex = 0; awaitedIntent = 0; confirmers = 0;
    usesReopenedStream = false
  :: else
  fi
}

/* The disk is rolled back without evidence: it loses its term, and its log if isEmpty. */
inline restart(isEmpty) {
  restarted = restarted | BIT(self);
  inLaterTerm = inLaterTerm & ~BIT(self);
  released[self] = 0;
  received[self] = (isEmpty -> 0 : received[self]);
  for (slot : 0 .. GRANT_COUNT - 1) {
    registered[self * GRANT_COUNT + slot] = 0
  }
  abortOwnRead()
}

inline copyMachine() {
  copied = self;
  copyReceived = received[self];
  copyReleased = released[self];
  copyInLaterTerm = HAS(inLaterTerm, self);
  for (slot : 0 .. GRANT_COUNT - 1) {
    copyRegistered[slot] = registered[self * GRANT_COUNT + slot]
  }
  skip
}

/* No peer has evidence of the lost state. */
inline revertMachine() {
  hasReverted = true;
  received[self] = copyReceived;
  released[self] = copyReleased;
  inLaterTerm = (inLaterTerm & ~BIT(self)) | (copyInLaterTerm << self);
  for (slot : 0 .. GRANT_COUNT - 1) {
    registered[self * GRANT_COUNT + slot] = copyRegistered[slot];
    copyRegistered[slot] = 0
  }
  copyReceived = 0; copyReleased = 0; copyInLaterTerm = false;
  abortOwnRead()
}

#define IS_HOLDER(grant) (grant < grantCount && holder[grant] == self)

/* LeaseHolder.registerIntent */
#define MAY_REGISTER(grant) \
  (IS_BEFORE_READ && IS_HOLDER(grant) && IS_OPEN(grant, received[self]) \
   && IS_NAMED_START(grant, self) && REGISTERED(grant) < MAX_INTENTS)

inline registerIntent(grant) {
  REGISTERED(grant)++;
  sentIntents[grant] = (REGISTERED(grant) > sentIntents[grant] -> REGISTERED(grant) : sentIntents[grant])
}

/* LeaseHolder.admitReads. Only the intents from before the read's arrival count. */
inline beginRead(grant) {
  readGrant = grant;
  requiredIndex = (hasLaterLeader -> NEVER : lastWriteIndex);
#ifdef INTENTS_IGNORED
  awaitedIntent = 0;
#else
  awaitedIntent = REGISTERED(grant);
#endif
#ifdef EARLIER_CONFIRMATION
  confirmers = WITNESSES(grant) & ~BIT(self);
#endif
}

#ifdef CONFIRMATION_IN_LATER_TERM
#define IS_IN_TERM true
#else
#define IS_IN_TERM (!HAS(inLaterTerm, self))
#endif

#ifdef CONFIRMATION_BY_LATER_START
#define IS_NAMED_WITNESS (self != holder[readGrant] || IS_NAMED_START(readGrant, self))
#else
#define IS_NAMED_WITNESS IS_NAMED_START(readGrant, self)
#endif

#ifdef CONFIRMATION_OF_ENDED_GRANT
#define HAS_ENTRY (grantIndex[readGrant] <= received[self])
#else
#define HAS_ENTRY IS_OPEN(readGrant, received[self])
#endif

/* GrantWitness.confirmsGrant */
#define CONFIRMS \
  (readGrant != NO_READ && HAS(WITNESSES(readGrant), self) && IS_NAMED_WITNESS && IS_IN_TERM \
   && HAS_ENTRY && !HAS(released[self], readGrant))

#ifdef READ_BEFORE_ACTIVATION
#define IS_ACTIVE (grantIndex[readGrant] <= applied[self])
#else
#define IS_ACTIVE (activationIndex[readGrant] <= applied[self])
#endif

#ifdef INTENT_ENDS_ON_ARRIVAL
#define INTENT_PREFIX received[self]
#else
#define INTENT_PREFIX applied[self]
#endif

#define HAS_NO_CONFLICT \
  (awaitedIntent == 0 || intentIndex[readGrant * MAX_INTENTS + awaitedIntent - 1] <= INTENT_PREFIX)

#ifdef REOPENED_STREAM_KEEPS_GRANT
#define HAS_SAME_STREAMS true
#else
#define HAS_SAME_STREAMS (namedStreams[readGrant] == (HAS(reopened, self) || usesReopenedStream))
#endif

#ifdef ONE_WITNESS_OMITTED
#define IS_WITNESSED (COUNT(confirmers) >= WITNESS_COUNT - 2)
#else
#define IS_WITNESSED (COUNT(confirmers) == WITNESS_COUNT - 1)
#endif

/* leases.pml shows that no lease on the term is confirmed after a later election. */
#define IS_LEASED (leased[readGrant] && !renewalsExpired[readGrant] && !hasLaterLeader)

/* LeaseHolder.offerReads */
#define MAY_ANSWER \
  (CONFIRMS && self == holder[readGrant] && HAS_SAME_STREAMS && IS_ACTIVE && HAS_NO_CONFLICT \
   && (IS_WITNESSED || IS_LEASED))

#ifdef REVERTS
#define MAY_COPY (IS_BEFORE_READ && self < WITNESS_COUNT && copied == NEVER)
#else
#define MAY_COPY false
#endif

/* Grantor.blocksRejoin. A replacement that has rejoined can release and vote. */
#ifdef REPLACEMENTS
#define IS_REPLACEABLE (IS_BEFORE_READ && grantCount > 0 && MAY_WITNESS(self))
#else
#define IS_REPLACEABLE false
#endif
#ifdef REJOIN_UNDER_GRANT
#define MAY_REJOIN IS_REPLACEABLE
#else
#define MAY_REJOIN (IS_REPLACEABLE && !(HAS_OPEN_GRANT && HAS(WITNESSES(OPEN), self)))
#endif

/* Grantor.hasKeptDirectory */
#ifdef RELEASE_BY_REPLACEMENT
#define REPLACEMENT_RELEASES IS_REPLACEABLE
#else
#define REPLACEMENT_RELEASES (IS_REPLACEABLE && HAS(replaced, self))
#endif

/* Witnesses are alike, so only the holder and the next one restart. */
#define MAY_RESTART (self < 2 && !HAS(restarted, self) && COUNT(restarted) < MAX_CRASHES)
#ifdef RELEASE_BY_ANY_REPLICA
#define IS_ASKED(grant) (self <= WITNESS_COUNT)
#else
#define IS_ASKED(grant) HAS(WITNESSES(grant), self)
#endif
#define MAY_RELEASE(grant) \
  (IS_BEFORE_READ && grant < grantCount && IS_ASKED(grant) && !HAS(sentReleases[grant], self))
#define MAY_RECEIVE(index) (MAY_WITNESS(self) && received[self] < index && index != NEVER)
#define LAST (GRANT_COUNT - 1)

active [N] proctype runReplica() {
  byte self = _pid - 1;
end:
  do
  :: d_step { IS_READING && received[self] < logLength -> next = received[self] + 1; receiveThrough(next) }
  :: d_step { MAY_RECEIVE(grantIndex[0]) -> receiveThrough(grantIndex[0]) }
  :: d_step { MAY_RECEIVE(revocationIndex[0]) -> receiveThrough(revocationIndex[0]) }
  :: d_step { MAY_RECEIVE(grantIndex[LAST]) -> receiveThrough(grantIndex[LAST]) }
  :: d_step { MAY_RECEIVE(logLength) -> receiveThrough(logLength) }
  :: d_step {
       IS_READING && applied[self] < received[self] && applied[self] < applicableLength ->
       applied[self]++
     }
  :: d_step {
       MAY_WITNESS(self) && received[self] < logLength && logLength <= applicableLength ->
       installSnapshot()
     }
#ifndef ONE_TERM
  :: d_step { IS_BEFORE_READ && !HAS(inLaterTerm, self) -> inLaterTerm = inLaterTerm | BIT(self) }
#endif
  :: d_step { MAY_RELEASE(0) -> releaseGrant(0) }
  :: d_step { MAY_RELEASE(LAST) -> releaseGrant(LAST) }
  :: d_step { MAY_REGISTER(0) -> registerIntent(0) }
  :: d_step { MAY_REGISTER(LAST) -> registerIntent(LAST) }
  :: d_step { MAY_RESTART -> restart(false) }
  :: d_step { MAY_RESTART -> restart(true) }
  :: d_step { MAY_REJOIN -> replaced = replaced | BIT(self) }
  :: d_step { REPLACEMENT_RELEASES -> sentReleases[OPEN] = sentReleases[OPEN] | BIT(self) }
  :: d_step { MAY_COPY -> copyMachine() }
  :: d_step { copied == self && !hasReverted -> revertMachine() }
  :: d_step { hasReverted && self < GRANT_COUNT -> reopened = reopened | BIT(self) }
  :: d_step { IS_BEFORE_READ && IS_HOLDER(0) -> beginRead(0) }
  :: d_step { IS_BEFORE_READ && IS_HOLDER(LAST) -> beginRead(LAST) }
  :: d_step {
       CONFIRMS && self != holder[readGrant] && !HAS(confirmers, self) ->
       confirmers = confirmers | BIT(self);
       usesReopenedStream =
           usesReopenedStream || (hasReverted && (copied == self || copied == holder[readGrant]))
     }
  :: d_step {
       MAY_ANSWER ->
       regionalReadIsFresh = applied[self] >= requiredIndex;
       assert(regionalReadIsFresh)
     }
  od
}
