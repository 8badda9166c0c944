/*
 * What a recovery does with the best survivor's log, and where it continues.
 *
 * An id and a feed position are both a log index. Leaders write until a disaster leaves an
 * arbitrary set of disks. Two recoveries then start from copies of those disks, so the second knows
 * nothing of the first. Range 0 has the original indexes; two random draws give different ranges.
 *
 * Removed rules: TAIL_IN_PLACE, TAIL_DISCARDED, CERTAIN_WITH_F_DISKS, CERTAIN_AFTER_LATER_TERM,
 * RANGE_FROM_CLOCK.
 */
#define RANGE_COUNT 3
#define RANGE_SIZE (MAX_ENTRIES + 1)
#define SLOT(range, offset) ((range) * RANGE_SIZE + (offset))
#define ENTRY(replica, offset) logs[(replica) * MAX_ENTRIES + (offset)]
/* A write is named by its term and offset, so equal names are the same write. */
#define WRITE(term, offset) ((term) * RANGE_SIZE + (offset))
#define LAST_TERM(replica) (lengths[replica] == 0 -> 0 : ENTRY(replica, lengths[replica] - 1))
#define IS_BEHIND(a, b) (LAST_TERM(a) < LAST_TERM(b) || (LAST_TERM(a) == LAST_TERM(b) && lengths[a] < lengths[b]))
#define HAS(set, replica) (((set) >> (replica)) & 1)

byte logs[N * MAX_ENTRIES]; /* the term of each entry */
byte lengths[N];
byte terms[N];
byte commitCounts[N];
bool isLeader[N];
byte highestTerm;

/* The write that a client or a feed consumer was given at each index, or 0. */
byte issued[RANGE_COUNT * RANGE_SIZE];
/* The log after a recovery. */
byte recovered[RANGE_COUNT * RANGE_SIZE];

hidden byte i, j, count, winner, certainCount, survivorTerm;
hidden byte indexNamesOneWrite, survivingWriteIsKept, lostWriteIsReported;

inline chooseSet(set) {
  set = 0;
  for (other : 0 .. N - 1) {
    if
    :: set = set | (1 << other)
    :: skip
    fi
  }
  other = 0
}

inline electLeader() {
  count = 0;
  for (i : 0 .. N - 1) {
    count = count + (HAS(set, i) && !IS_BEHIND(self, i))
  }
  if
  :: HAS(set, self) && count >= N - F ->
    highestTerm++;
    for (i : 0 .. N - 1) {
      if
      :: HAS(set, i) -> terms[i] = highestTerm; isLeader[i] = (i == self)
      :: else
      fi
    }
  :: else
  fi
}

inline copyLog() {
  terms[other] = terms[self];
  isLeader[other] = false;
  lengths[other] = lengths[self];
  commitCounts[other] = commitCounts[self];
  for (i : 0 .. MAX_ENTRIES - 1) {
    ENTRY(other, i) = ENTRY(self, i)
  }
}

inline commitLog() {
  count = 0;
  for (i : 0 .. N - 1) {
    count = count + (terms[i] == terms[self] && LAST_TERM(i) == terms[self] && lengths[i] == lengths[self])
  }
  if
  :: count > F ->
    commitCounts[self] = lengths[self];
    for (i : 0 .. lengths[self] - 1) {
      issued[SLOT(0, i)] = WRITE(ENTRY(self, i), i)
    }
  :: else
  fi
}

inline findCertainCount() {
  count = 0;
  survivorTerm = 0;
  winner = N;
  for (i : 0 .. N - 1) {
    if
    :: HAS(set, i) ->
      count++;
      survivorTerm = (terms[i] > survivorTerm -> terms[i] : survivorTerm);
      winner = (winner == N || IS_BEHIND(winner, i) -> i : winner)
    :: else
    fi
  }
  certainCount = commitCounts[winner];
#ifdef CERTAIN_WITH_F_DISKS
  count++;
#endif
#ifdef CERTAIN_AFTER_LATER_TERM
  survivorTerm = LAST_TERM(winner);
#endif
  certainCount = (count > F && survivorTerm == LAST_TERM(winner) -> lengths[winner] : certainCount);
#ifdef TAIL_IN_PLACE
  certainCount = lengths[winner];
#endif
}

/* The new leader then acknowledges one write of its own, with the name newWrite. */
inline recoverLog(range, newWrite) {
  findCertainCount();
  for (i : 0 .. RANGE_COUNT * RANGE_SIZE - 1) {
    recovered[i] = 0
  }
  j = 0;
  for (i : 0 .. lengths[winner] - 1) {
    if
    :: i < certainCount -> recovered[SLOT(0, i)] = WRITE(ENTRY(winner, i), i)
    :: else ->
#ifndef TAIL_DISCARDED
      recovered[SLOT(range, j)] = WRITE(ENTRY(winner, i), i);
      j++
#else
      skip
#endif
    fi
  }
  recovered[SLOT(range, j)] = newWrite;

  indexNamesOneWrite = true;
  for (i : 0 .. RANGE_COUNT * RANGE_SIZE - 1) {
    indexNamesOneWrite = indexNamesOneWrite && (issued[i] == 0 || recovered[i] == 0 || issued[i] == recovered[i])
  }
  assert(indexNamesOneWrite);

  survivingWriteIsKept = true;
  for (i : 0 .. lengths[winner] - 1) {
    count = 0;
    for (j : 0 .. RANGE_COUNT * RANGE_SIZE - 1) {
      count = count + (recovered[j] == WRITE(ENTRY(winner, i), i))
    }
    survivingWriteIsKept = survivingWriteIsKept && (issued[SLOT(0, i)] != WRITE(ENTRY(winner, i), i) || count == 1)
  }
  assert(survivingWriteIsKept);

  /* A consumer whose last index is absent is told so. Any other has read only this log's writes. */
  lostWriteIsReported = true;
  for (i : 0 .. MAX_ENTRIES - 1) {
    for (j : 0 .. i) {
      lostWriteIsReported = lostWriteIsReported && (issued[i] == 0 || recovered[i] == 0 || issued[j] == recovered[j])
    }
  }
  assert(lostWriteIsReported);

  for (i : 0 .. RANGE_SIZE - 1) {
    issued[SLOT(range, i)] = recovered[SLOT(range, i)]
  }
}

active proctype cluster() {
  byte self, other, set;
  do
  :: atomic {
      select (self : 0 .. N - 1);
      if
      :: highestTerm < MAX_TERM -> chooseSet(set); d_step { electLeader(); set = 0 }
      :: isLeader[self] && lengths[self] < MAX_ENTRIES ->
        ENTRY(self, lengths[self]) = terms[self];
        lengths[self]++
      :: isLeader[self] ->
        select (other : 0 .. N - 1);
        if
        :: other != self && terms[other] <= terms[self] && LAST_TERM(self) == terms[self] -> d_step { copyLog(); skip }
        :: else
        fi
      :: isLeader[self] && LAST_TERM(self) == terms[self] -> d_step { commitLog(); skip }
      :: skip
      fi;
      self = 0;
      other = 0
    }
  :: break
  od;
  atomic {
    chooseSet(set);
    if
    :: set != 0 ->
      d_step {
        recoverLog(1, 254);
#ifdef RANGE_FROM_CLOCK
        /* The clock can show the same time again. */
        recoverLog(1, 255);
#else
        recoverLog(2, 255);
#endif
        skip
      }
    :: else
    fi
  }
}
