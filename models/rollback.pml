/*
 * One rollback in term 1, whose leader is replica 0, and the election that follows it.
 * A log is its durable length, and w = F + 1. Time is in ticks: the witness window and the
 * interval of the disk counter are one tick each. MAX_TERM is the number of ticks.
 * The commit index and the heartbeats are those of the replica that commits: the leader or a gateway.
 */
#define E (N - F)
#define WITNESS_QUORUM (F + 2)
#define MAX_TICK MAX_TERM
#define ALL ((1 << N) - 1)
#define HAS(set, replica) (((set) >> (replica)) & 1)
#ifdef LEADER_ROLLBACK
#define VICTIM 0
#else
#define VICTIM 1
#endif

byte now = 1;
byte log[N];
byte commitIndex;
byte commitTick[MAX_ENTRIES + 1];

/* Metadata.getWitnessedCommit, as it is on disk. */
byte witnessed[N];

/* The leader's heartbeat in transit, and the sending tick of each replica's last confirmed one. */
byte sentTick, sentCommit;
byte confirmedTick[N];

/* PeerWatermarks: the sets of peers that know a later index, and a later counter, than the copy's. */
byte knowLaterIndex, knowLaterCounter;

/* The copy to which the victim's disk returns. */
bit copied;
byte copyLog, copyWitnessed, copyCounter;

/* These are set only within a step. */
hidden byte i, count, repliers, voters, candidate, required, firstLost, holders, lostLog;
hidden byte lostWitnessed, markKept, refused, elected;
hidden byte lostWritesSpanOneWindow, restoredCopyIsRecent, lossNeedsFailedHolders;
hidden byte lossNeedsLostMark, noWriteIsLost, intactQuorumElects;

inline countMembers(set) {
  count = 0;
  for (i : 0 .. N - 1) { count = count + HAS(set, i) }
}

/* Replicator.advanceCommitIndex and CommitWitnesses.allowsCommit */
inline commitEntry() {
  count = 0;
  holders = 0;
  for (i : 0 .. N - 1) {
    holders = holders + (log[i] > commitIndex);
    count = count + (confirmedTick[i] == now)
  }
#if defined(NO_COMMIT_GATE)
  count = WITNESS_QUORUM;
#elif defined(THREE_WITNESSES)
  count++;
#endif
  if
  :: holders > F && count >= WITNESS_QUORUM -> commitIndex++; commitTick[commitIndex] = now
  :: else
  fi
}

/* HeartbeatExchange.handleHeartbeat, the fsync, and the reply. */
inline confirmHeartbeat(replica) {
#ifndef CONFIRMATION_BEFORE_FSYNC
  witnessed[replica] = (sentCommit > witnessed[replica] -> sentCommit : witnessed[replica]);
#endif
#ifdef WINDOW_FROM_REPLY
  confirmedTick[replica] = now
#else
  confirmedTick[replica] = (sentTick == now -> now : confirmedTick[replica])
#endif
}

/* Voter.acceptsLog and Recovery.mayElectLog, for every member of voters. */
inline countVotes() {
  elected = HAS(voters, candidate);
  for (i : 0 .. N - 1) {
    elected = elected && (!HAS(voters, i) || log[candidate] >= log[i]);
#ifndef VOTE_BELOW_WITNESSED
    elected = elected && (!HAS(voters, i) || log[candidate] >= witnessed[i]);
#endif
  }
}

/* Without a rollback, any E replicas elect one of them. */
inline checkIntactElections() {
  for (voters : 0 .. ALL) {
    countMembers(voters);
    if
    :: count == E ->
       intactQuorumElects = false;
       for (candidate : 0 .. N - 1) {
         countVotes();
         intactQuorumElects = intactQuorumElects || elected
       }
       assert(intactQuorumElects)
    :: else
    fi
  }
}

/* DiskVerification, with the replies of the set repliers. */
inline verifyDisk() {
  countMembers(repliers);
#if defined(STRICT) && !defined(STRICT_WITHOUT_EIGHTH)
  refused = count < (markKept -> E - 1 : E);
#else
  refused = count < E - 1;
#endif
  refused = refused || HAS(repliers, VICTIM);
#ifndef NO_EXTERNAL_MARK
  refused = refused || (markKept && lostLog > copyLog);
#endif
  required = 0;
  for (i : 0 .. N - 1) {
    if
    :: HAS(repliers, i) ->
       refused = refused || HAS(knowLaterIndex, i);
#ifndef NO_DISK_COUNTER
       refused = refused || HAS(knowLaterCounter, i);
#endif
#ifndef NO_REQUIRED_POSITION
       required = (log[i] > required -> log[i] : required);
#endif
    :: else
    fi
  }
}

/* The election has lost the entries after the candidate's log. */
inline checkLoss() {
  firstLost = log[candidate] + 1;
  lostWritesSpanOneWindow = commitTick[firstLost] == commitTick[commitIndex];
  restoredCopyIsRecent = (repliers & knowLaterCounter) == 0;
  lossNeedsFailedHolders = true;
  for (i : 0 .. N - 1) {
    lossNeedsFailedHolders = lossNeedsFailedHolders && (!HAS(repliers, i) || log[i] < firstLost)
  }
  lossNeedsLostMark = !markKept;
  assert(lostWritesSpanOneWindow);
  assert(restoredCopyIsRecent);
  assert(lossNeedsFailedHolders);
  assert(lossNeedsLostMark);
#if defined(STRICT) || defined(EXPECT_NO_LOSS)
  noWriteIsLost = false;
  assert(noWriteIsLost)
#endif
}

/* Tries every set of replying peers, and every election among them. It restores the state. */
inline checkRollback() {
  lostLog = log[VICTIM];
  log[VICTIM] = copyLog;
  lostWitnessed = witnessed[VICTIM];
  witnessed[VICTIM] = copyWitnessed;
  for (markKept : 0 .. 1) {
    for (repliers : 0 .. ALL) {
      verifyDisk();
      voters = 0;
      do
      :: refused || voters > ALL -> break
      :: else ->
         countMembers(voters);
         if
         :: count == E && (voters & ~(repliers | (1 << VICTIM))) == 0 ->
            for (candidate : 0 .. N - 1) {
              countVotes();
              if
              :: elected && (!HAS(voters, VICTIM) || log[candidate] >= required) &&
                     log[candidate] < commitIndex -> checkLoss()
              :: else
              fi
            }
         :: else
         fi;
         voters++
      od;
      skip
    }
  }
  log[VICTIM] = lostLog;
  witnessed[VICTIM] = lostWitnessed
}

active [N] proctype replica() {
end:
  do
  :: d_step { log[_pid] < (_pid == 0 -> MAX_ENTRIES : log[0]) -> log[_pid]++ }
  :: d_step { sentTick > 0 -> confirmHeartbeat(_pid) }
  :: d_step {
       copied && _pid != VICTIM ->
       knowLaterIndex = knowLaterIndex | ((log[VICTIM] > copyLog) << _pid);
       knowLaterCounter = knowLaterCounter | ((now > copyCounter) << _pid)
     }
  od
}

active proctype environment() {
end:
  do
  :: d_step { commitIndex < MAX_ENTRIES -> commitEntry() }
#ifdef GATEWAY_USES_LEADER_WITNESSES
  /* A gateway commits, and the witnessed heartbeats are those of a leader that never learns it. */
  :: d_step { sentTick = now }
#else
  :: d_step { sentTick = now; sentCommit = commitIndex }
#endif
  :: d_step {
       now < MAX_TICK ->
       now++;
       for (i : 0 .. N - 1) { confirmedTick[i] = 0 }
       skip
     }
  :: d_step {
       !copied ->
       copied = true;
       copyLog = log[VICTIM];
       copyWitnessed = witnessed[VICTIM];
       copyCounter = now
     }
  :: d_step { !copied && commitIndex > 0 -> checkIntactElections(); skip }
  :: d_step { copied && commitIndex > copyLog -> checkRollback() }
  od
}
