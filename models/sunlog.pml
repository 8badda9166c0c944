/*
 * Elections, quorum changes, handoffs, crashes and reads. README.md explains the abstractions.
 *
 * Each of these switches removes one rule, and must cause a violation:
 *   MAJORITY_ELECTION        the election quorum is a majority instead of N - F
 *   ONE_STEP_QUORUM_CHANGE   consecutive configurations need not cross-intersect
 *   UNCOMMITTED_QUORUM_CHANGE  a configuration may follow one that is not committed
 *   GATEWAY_READ_QUORUM      r comes from the gateway's log, not from the most up-to-date reply
 *   HANDOFF_WITHOUT_BOOT_ID  any start of the target may take over
 *   READ_BEFORE_NO_OP        a leader answers probes before its no-op is committed
 *   UNCONFIRMED_LEADER_READ  a leader's reply needs one confirmation less
 *   ACK_BEFORE_FSYNC         a replica acknowledges entries that are not durable
 *   FETCH_OF_ANY_LOG         a replica without a leader also copies a log that is less up to date
 *
 * OFFERS adds one conditional commit, and these switches remove its rules:
 *   OFFER_UNDER_ANY_W        a leader also makes an offer while w exceeds 3
 *   OFFER_NOT_IN_READ_INDEX  a probe reply has only the leader's commit index
 *   OFFER_TO_ITS_FOLLOWER    the follower that the offer counts may add its fsync again
 *   OFFER_BEFORE_FSYNC       a gateway counts an entry that is not durable
 *   OFFER_OUTLASTS_TERM      a gateway uses the offer after it has entered a later term
 *
 * Required sizes: N, F, MAX_TERM (at most 3), MAX_ENTRIES (in all terms, at most 7), MAX_CRASHES.
 * QUORUM_READS or LEADER_READS adds a reader.
 */

#ifdef MAJORITY_ELECTION
#define ELECTION_QUORUM (N / 2 + 1)
#else
#define ELECTION_QUORUM (N - F)
#endif

#ifdef UNCONFIRMED_LEADER_READ
#define CONFIRMATION_QUORUM (N - ELECTION_QUORUM)
#else
#define CONFIRMATION_QUORUM (N - ELECTION_QUORUM + 1)
#endif

#define FOLLOWER 0
#define CANDIDATE 1
#define LEADER 2
#define FORMER_LEADER 3 /* Has appended a handoff, and may still commit the entries before it. */

/* An entry, with the configuration that is the newest one in a log that ends with it. */
typedef Entry {
  unsigned term : 2;
  unsigned w : 3;
  unsigned r : 3;
  unsigned acknowledgementCount : 3 /* Sent in the term whose log this is. */
}

/* The log of a term's leaders. A replica's log is a prefix of its last entry's term's log. */
typedef TermLog {
  Entry entry[MAX_ENTRIES + 1];
  unsigned lastIndex : 3;
  unsigned commitIndex : 3; /* The highest index that a leader of this term has committed. */
  bit hasCandidate;
  bit hasLeader
}

typedef Replica {
  unsigned term : 2;
  unsigned lastTerm : 2;
  unsigned lastIndex : 3;
  unsigned role : 2;
  unsigned voteCount : 3;
  unsigned takeoverIndex : 3; /* The index of a leader's no-op until it is committed, then 0. */
  unsigned commitIndex : 3;
  unsigned handoffTerm : 2; /* The position of the handoff entry that names this start. */
  unsigned handoffIndex : 3;
  bit replied;              /* Counts in the current read round. */
  bit countedByOffer;
  bit stalled;              /* No write becomes durable before the next crash. */
  unsigned durableTerm : 2; /* The disk's content while stalled, and 0 otherwise. */
  unsigned durableLastTerm : 2;
  unsigned durableLastIndex : 3
}

TermLog termLogs[MAX_TERM];
Replica replicas[N];
byte entryCount;
byte crashCount;

/* The read round: the last entry committed when it began (term 0: no round), and its replies. */
byte requiredTerm, requiredIndex;
byte replyTerm, replyIndex;
bool hasLeaderReply;

/* The one offer (term 0: none yet), and the w of the leader that made it. */
byte offerTerm, offerIndex, offerW;

/* A step's parameters, which are 0 between steps. */
byte actor, argument, chosenIndex;
bool hasStepped;

hidden byte sortedCount, loopIndex, loopTerm, matchCount, temporary, newW, newR;

/* The properties. An assertion fails under one of these names. */
hidden byte committedEntryIsInLaterTerm, committedEntryIsDurable, indexHasOneWriter, readIsFresh;
hidden byte offeredEntryIsOnWDisks;

#define ACTOR replicas[actor]
#define TERM_LOG(termNumber) termLogs[(termNumber) - 1]
#define CURRENT_ENTRY(index) TERM_LOG(ACTOR.term).entry[index]
#define LAST_ENTRY(replica) TERM_LOG(replica.lastTerm).entry[replica.lastIndex]
#define POSITION(termNumber, index) (8 * (termNumber) + (index))
#define LAST_POSITION(replica) POSITION(replica.lastTerm, replica.lastIndex)
#define MAX(a, b) ((a) > (b) -> (a) : (b))

/* Whether the log that ends at (endTerm, endIndex) contains the entry (entryTerm, index). */
#define CONTAINS(endTerm, endIndex, entryTerm, index) \
  ((endIndex) >= (index) && TERM_LOG(endTerm).entry[index].term == (entryTerm))

#define IS_ESTABLISHED (ACTOR.role == LEADER && ACTOR.commitIndex >= ACTOR.takeoverIndex)

#include "symmetry.pml"

/* ---- Properties ---- */

/* A committed entry is in the log of every later term, and on at least F + 1 disks. */
inline checkCommittedEntries() {
  for (loopTerm : 1 .. MAX_TERM) {
    if
    :: TERM_LOG(loopTerm).commitIndex > 0 ->
      for (loopIndex : loopTerm + 1 .. MAX_TERM) {
        committedEntryIsInLaterTerm = !TERM_LOG(loopIndex).hasLeader ||
            CONTAINS(loopIndex, TERM_LOG(loopIndex).lastIndex,
                     loopTerm, TERM_LOG(loopTerm).commitIndex);
        assert(committedEntryIsInLaterTerm)
      }
      matchCount = 0;
      for (loopIndex : 0 .. N - 1) {
        matchCount = matchCount + (replicas[loopIndex].stalled ->
            CONTAINS(replicas[loopIndex].durableLastTerm, replicas[loopIndex].durableLastIndex,
                        loopTerm, TERM_LOG(loopTerm).commitIndex) :
             CONTAINS(replicas[loopIndex].lastTerm, replicas[loopIndex].lastIndex,
                     loopTerm, TERM_LOG(loopTerm).commitIndex))
      }
      committedEntryIsDurable = matchCount > F;
      assert(committedEntryIsDurable)
    :: else
    fi
  }
}

/* ---- Logs and disks ---- */

#ifdef ACK_BEFORE_FSYNC
#define ACKNOWLEDGES true
#define MAY_RESTART false /* A restarted replica would be counted twice. */
#else
#define ACKNOWLEDGES !ACTOR.stalled
#define MAY_RESTART true
#endif

/*
 * Extends the log to `endIndex` of the current term's log, and acknowledges the new entries
 * (Follower.sendAcknowledgements). An acknowledgement may arrive at any later time, or never.
 */
inline writeEntries(endIndex) {
  for (loopIndex : (ACTOR.lastTerm == ACTOR.term -> ACTOR.lastIndex + 1 : 1) .. endIndex) {
    if
    :: ACKNOWLEDGES && CURRENT_ENTRY(loopIndex).term == ACTOR.term &&
        CURRENT_ENTRY(loopIndex).acknowledgementCount < N - F ->
      CURRENT_ENTRY(loopIndex).acknowledgementCount++
    :: else
    fi
  }
  ACTOR.lastTerm = CURRENT_ENTRY(endIndex).term;
  ACTOR.lastIndex = endIndex
}

inline becomeFollower() {
  ACTOR.role = FOLLOWER;
  ACTOR.voteCount = 0;
  ACTOR.takeoverIndex = 0;
  ACTOR.commitIndex = 0
}

inline appendEntry(entryW, entryR) {
  indexHasOneWriter = TERM_LOG(ACTOR.term).lastIndex == ACTOR.lastIndex;
  assert(indexHasOneWriter);
  CURRENT_ENTRY(ACTOR.lastIndex + 1).term = ACTOR.term;
  CURRENT_ENTRY(ACTOR.lastIndex + 1).w = entryW;
  CURRENT_ENTRY(ACTOR.lastIndex + 1).r = entryR;
  TERM_LOG(ACTOR.term).lastIndex++;
  entryCount++;
  writeEntries(TERM_LOG(ACTOR.term).lastIndex)
}

/* A write, a no-op or a handoff. */
inline appendPlainEntry() {
  appendEntry(LAST_ENTRY(ACTOR).w, LAST_ENTRY(ACTOR).r)
}

/* Follower.handleAppend, for the log of term `argument` up to `chosenIndex`. */
inline receiveAppend() {
  becomeFollower();
  ACTOR.term = argument;
  writeEntries(chosenIndex)
}

#ifdef FETCH_OF_ANY_LOG
#define IS_LOG_AHEAD true
#else
#define IS_LOG_AHEAD (POSITION(argument, TERM_LOG(argument).lastIndex) > LAST_POSITION(ACTOR))
#endif

/*
 * LogTailExchange.handleChunk, for the log of an earlier term `argument` up to `chosenIndex`. No
 * leader counts the copy, and a candidate keeps its votes. receiveAppend covers the other terms.
 */
inline fetchLog() {
  ACTOR.lastTerm = TERM_LOG(argument).entry[chosenIndex].term;
  ACTOR.lastIndex = chosenIndex
}

/* Replicator.advanceCommitIndex, up to `chosenIndex`. */
inline commitEntries() {
  TERM_LOG(ACTOR.term).commitIndex = chosenIndex;
  if
  :: ACTOR.role == LEADER && chosenIndex >= ACTOR.takeoverIndex ->
    ACTOR.commitIndex = chosenIndex;
    ACTOR.takeoverIndex = 0
  :: else
  fi
}

inline stallDisk() {
  crashCount++;
  ACTOR.stalled = true;
  ACTOR.durableTerm = ACTOR.term;
  ACTOR.durableLastTerm = ACTOR.lastTerm;
  ACTOR.durableLastIndex = ACTOR.lastIndex
}

inline restartReplica() {
  becomeFollower();
  ACTOR.term = ACTOR.durableTerm;
  ACTOR.lastTerm = ACTOR.durableLastTerm;
  ACTOR.lastIndex = ACTOR.durableLastIndex;
  ACTOR.stalled = false;
  ACTOR.durableTerm = 0;
  ACTOR.durableLastTerm = 0;
  ACTOR.durableLastIndex = 0;
#ifndef HANDOFF_WITHOUT_BOOT_ID
  ACTOR.handoffTerm = 0;
  ACTOR.handoffIndex = 0
#endif
}

/* ---- Elections and handoffs ---- */

/* Candidate.startVote, for term `argument`. */
inline startElection() {
  becomeFollower();
  ACTOR.term = argument;
  ACTOR.role = CANDIDATE;
  ACTOR.voteCount = 1;
  TERM_LOG(argument).hasCandidate = true
}

/* TermState.observeTerm and Voter.handleRequest. A vote is sent only when it is durable. */
inline enterTerm() {
  becomeFollower();
  ACTOR.term = argument;
  for (loopIndex : 0 .. N - 1) {
    if
    :: replicas[loopIndex].role == CANDIDATE && replicas[loopIndex].term == argument &&
        !ACTOR.stalled && LAST_POSITION(ACTOR) <= LAST_POSITION(replicas[loopIndex]) &&
        replicas[loopIndex].voteCount < ELECTION_QUORUM ->
      replicas[loopIndex].voteCount++
    :: else
    fi
  }
}

/* LeaderRole.startLeadership. The new leader may not have heard of any commit. */
inline startLeadership() {
  becomeFollower();
  ACTOR.role = LEADER;
  ACTOR.takeoverIndex = ACTOR.lastIndex + 1;
  appendPlainEntry()
}

inline winElection() {
  for (loopIndex : 0 .. ACTOR.lastIndex) {
    CURRENT_ENTRY(loopIndex).term = TERM_LOG(ACTOR.lastTerm).entry[loopIndex].term;
    CURRENT_ENTRY(loopIndex).w = TERM_LOG(ACTOR.lastTerm).entry[loopIndex].w;
    CURRENT_ENTRY(loopIndex).r = TERM_LOG(ACTOR.lastTerm).entry[loopIndex].r
  }
  TERM_LOG(ACTOR.term).lastIndex = ACTOR.lastIndex;
  TERM_LOG(ACTOR.term).hasLeader = true;
  startLeadership()
}

/* Handoff.appendHandoff, to replica `argument`. */
inline appendHandoff() {
  appendPlainEntry();
  becomeFollower();
  ACTOR.role = FORMER_LEADER;
  replicas[argument].handoffTerm = ACTOR.term;
  replicas[argument].handoffIndex = ACTOR.lastIndex
}

/* ---- Quorum changes ---- */

#ifdef UNCOMMITTED_QUORUM_CHANGE
#define IS_CONFIGURATION_COMMITTED true
#else
#define IS_CONFIGURATION_COMMITTED \
  (CURRENT_ENTRY(ACTOR.commitIndex).w == LAST_ENTRY(ACTOR).w \
   && CURRENT_ENTRY(ACTOR.commitIndex).r == LAST_ENTRY(ACTOR).r)
#endif

/* QuorumConfiguration.getNextStep, toward w = `argument`. */
inline appendConfiguration() {
  newW = argument;
  newR = N - argument + 1;
#ifndef ONE_STEP_QUORUM_CHANGE
  if
  :: LAST_ENTRY(ACTOR).w + newR <= N || newW + LAST_ENTRY(ACTOR).r <= N ->
    newW = MAX(newW, LAST_ENTRY(ACTOR).w);
    newR = MAX(newR, LAST_ENTRY(ACTOR).r)
  :: else
  fi;
#endif
  appendEntry(newW, newR)
}

/* ---- Conditional commit ---- */

#define HOLDS_DURABLY(replica, entryTerm, index) \
  (replica.stalled -> CONTAINS(replica.durableLastTerm, replica.durableLastIndex, entryTerm, index) \
                    : CONTAINS(replica.lastTerm, replica.lastIndex, entryTerm, index))
#define OFFERED_TERM TERM_LOG(offerTerm).entry[offerIndex].term

#ifdef OFFER_UNDER_ANY_W
#define ALLOWS_OFFER (LAST_ENTRY(ACTOR).w >= 3)
#else
#define ALLOWS_OFFER (LAST_ENTRY(ACTOR).w == 3)
#endif

#define MAY_OFFER (IS_ESTABLISHED && IS_CONFIGURATION_COMMITTED)

/* CommitOfferer.advanceOffer, up to `chosenIndex`, with the fsync of the follower `argument`. */
inline makeOffer() {
  offerTerm = ACTOR.term;
  offerIndex = chosenIndex;
  offerW = LAST_ENTRY(ACTOR).w;
  ACTOR.countedByOffer = true;
#ifndef OFFER_TO_ITS_FOLLOWER
  replicas[argument].countedByOffer = true
#endif
}

#ifdef OFFER_BEFORE_FSYNC
#define GATEWAY_HOLDS_OFFER CONTAINS(ACTOR.lastTerm, ACTOR.lastIndex, OFFERED_TERM, offerIndex)
#else
#define GATEWAY_HOLDS_OFFER HOLDS_DURABLY(ACTOR, OFFERED_TERM, offerIndex)
#endif

#ifdef OFFER_OUTLASTS_TERM
#define IS_IN_OFFER_TERM (ACTOR.term >= offerTerm)
#else
#define IS_IN_OFFER_TERM (ACTOR.term == offerTerm)
#endif

/* ConditionalCommitter.commitOfferedEntries. The leader's own commit index stays behind. */
inline commitOfferedEntries() {
  TERM_LOG(offerTerm).commitIndex = offerIndex;
  matchCount = 0;
  for (loopIndex : 0 .. N - 1) {
    matchCount = matchCount + HOLDS_DURABLY(replicas[loopIndex], OFFERED_TERM, offerIndex)
  }
  offeredEntryIsOnWDisks = matchCount >= offerW;
  assert(offeredEntryIsOnWDisks)
}

#include "reads.pml"

/* ---- Steps ---- */

#define MAY_APPEND (entryCount < MAX_ENTRIES)

/* Executes `action` as one step, if `guard` holds for the chosen parameters. */
#define STEP(guard, action) \
  if \
  :: d_step { guard -> action; hasStepped = true } \
  :: else \
  fi

inline chooseStep() {
  if
  :: ACTOR.role == LEADER && MAY_APPEND ->
    if
    :: STEP(true, appendPlainEntry())
    :: select (argument : 0 .. N - 1);
      STEP(argument != actor, appendHandoff())
    :: IS_ESTABLISHED && IS_CONFIGURATION_COMMITTED ->
      select (argument : F + 1 .. N - F);
      STEP(LAST_ENTRY(ACTOR).w != argument || LAST_ENTRY(ACTOR).r != N - argument + 1,
           appendConfiguration())
    fi
  :: ACTOR.role >= LEADER && TERM_LOG(ACTOR.term).commitIndex < ACTOR.lastIndex ->
    select (chosenIndex : TERM_LOG(ACTOR.term).commitIndex + 1 .. ACTOR.lastIndex);
    STEP(CURRENT_ENTRY(chosenIndex).acknowledgementCount >= LAST_ENTRY(ACTOR).w &&
         (ACTOR.role == LEADER || chosenIndex < ACTOR.lastIndex),
         commitEntries())
  :: select (argument : ACTOR.term .. MAX_TERM);
    if
    :: TERM_LOG(argument).lastIndex > 0 ->
      select (chosenIndex : 1 .. TERM_LOG(argument).lastIndex);
      STEP(!CONTAINS(ACTOR.lastTerm, ACTOR.lastIndex,
                     TERM_LOG(argument).entry[chosenIndex].term, chosenIndex),
           receiveAppend())
    :: argument > ACTOR.term && TERM_LOG(argument).hasCandidate -> STEP(true, enterTerm())
    :: argument > ACTOR.term && !TERM_LOG(argument).hasCandidate ->
      STEP(!ACTOR.stalled && MAY_APPEND, startElection())
    :: else
    fi
  :: ACTOR.role < LEADER && ACTOR.term > 1 ->
    select (argument : 1 .. ACTOR.term - 1);
    if
    :: TERM_LOG(argument).lastIndex > 0 && IS_LOG_AHEAD ->
      select (chosenIndex : 1 .. TERM_LOG(argument).lastIndex);
      STEP(!CONTAINS(ACTOR.lastTerm, ACTOR.lastIndex,
                     TERM_LOG(argument).entry[chosenIndex].term, chosenIndex),
           fetchLog())
    :: else
    fi
  :: ACTOR.voteCount >= ELECTION_QUORUM -> STEP(MAY_APPEND, winElection())
  /* Handoff.isAddressedToThisStart */
  :: ACTOR.handoffTerm == ACTOR.term &&
      POSITION(ACTOR.handoffTerm, ACTOR.handoffIndex) == LAST_POSITION(ACTOR) ->
    STEP(MAY_APPEND, startLeadership())
  :: !ACTOR.stalled && crashCount < MAX_CRASHES -> STEP(true, stallDisk())
  :: ACTOR.stalled -> STEP(MAY_RESTART, restartReplica())
#ifdef OFFERS
  :: offerTerm == 0 && MAY_OFFER && ALLOWS_OFFER && ACTOR.commitIndex < ACTOR.lastIndex ->
    select (chosenIndex : ACTOR.commitIndex + 1 .. ACTOR.lastIndex);
    select (argument : 0 .. N - 1);
    STEP(argument != actor && replicas[argument].term == ACTOR.term &&
         HOLDS_DURABLY(ACTOR, CURRENT_ENTRY(chosenIndex).term, chosenIndex) &&
         HOLDS_DURABLY(replicas[argument], CURRENT_ENTRY(chosenIndex).term, chosenIndex),
         makeOffer())
  :: offerTerm > 0 && TERM_LOG(offerTerm).commitIndex < offerIndex ->
    STEP(!ACTOR.countedByOffer && IS_IN_OFFER_TERM && GATEWAY_HOLDS_OFFER, commitOfferedEntries())
  /* The gateway's acknowledgement arrives. */
  :: IS_ESTABLISHED && ACTOR.commitIndex < TERM_LOG(ACTOR.term).commitIndex ->
    STEP(true, ACTOR.commitIndex = TERM_LOG(ACTOR.term).commitIndex)
#endif
#ifdef QUORUM_READS
  :: STEP(true, replyToQuorumProbe())
#endif
#ifdef LEADER_READS
  :: STEP(requiredTerm == 0 || ACTOR.term == replyTerm, replyToLeaderProbe())
#endif
  fi
}

/* Index 0 is the committed first entry of term 1, with any configuration that is at rest. */
active proctype Cluster() {
  atomic {
    select (argument : F + 1 .. N - F);
    d_step {
      TERM_LOG(1).entry[0].term = 1;
      TERM_LOG(1).entry[0].w = argument;
      TERM_LOG(1).entry[0].r = N - argument + 1;
      TERM_LOG(1).hasCandidate = true;
      TERM_LOG(1).hasLeader = true;
      for (loopIndex : 0 .. N - 1) {
        replicas[loopIndex].term = 1;
        replicas[loopIndex].lastTerm = 1
      }
      replicas[N - 1].role = LEADER;
      argument = 0
    }
  }
  do
  :: atomic {
      select (actor : 0 .. N - 1);
      chooseStep();
      d_step {
        if
        :: hasStepped -> checkCommittedEntries(); normalizeState()
        :: else
        fi;
        actor = 0;
        argument = 0;
        chosenIndex = 0;
        hasStepped = false
      }
    }
  od
}
