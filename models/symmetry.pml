/*
 * Merges equivalent states. No field names a replica, so sorting the replicas preserves all
 * behaviors. A replica's index in a trace therefore changes between steps.
 */

#define FIRST_KEY(x) \
  (x.term << 22 | x.role << 20 | x.lastTerm << 18 | x.lastIndex << 15 | x.voteCount << 12 \
   | x.takeoverIndex << 9 | x.commitIndex << 6 | x.handoffTerm << 4 | x.handoffIndex << 1 \
   | x.replied)
#define SECOND_KEY(x) (x.countedByOffer << 7 | x.durableTerm << 5 | x.durableLastTerm << 3 | x.durableLastIndex)
#define IS_AFTER(x, y) \
  (FIRST_KEY(x) > FIRST_KEY(y) || FIRST_KEY(x) == FIRST_KEY(y) && SECOND_KEY(x) > SECOND_KEY(y))
#define SWAP(field) \
  temporary = replicas[loopIndex].field; \
  replicas[loopIndex].field = replicas[loopIndex - 1].field; \
  replicas[loopIndex - 1].field = temporary

/* Clears the fields that no later step can read. */
inline clearDeadFields() {
  for (loopIndex : 0 .. N - 1) {
#ifndef HANDOFF_WITHOUT_BOOT_ID
    /* Within one start, neither the term nor a term's log goes back. */
    if
    :: replicas[loopIndex].term > replicas[loopIndex].handoffTerm ||
        LAST_POSITION(replicas[loopIndex]) >
        POSITION(replicas[loopIndex].handoffTerm, replicas[loopIndex].handoffIndex) ->
      replicas[loopIndex].handoffTerm = 0;
      replicas[loopIndex].handoffIndex = 0
    :: else
    fi;
#endif
    if
    :: replicas[loopIndex].role == FORMER_LEADER &&
        TERM_LOG(replicas[loopIndex].term).commitIndex + 1 >= replicas[loopIndex].lastIndex ->
      replicas[loopIndex].role = FOLLOWER
    :: else
    fi
  }
  for (loopIndex : 0 .. N - 1) {
    replicas[loopIndex].countedByOffer =
        replicas[loopIndex].countedByOffer && TERM_LOG(offerTerm).commitIndex < offerIndex
  }
  /* Acknowledgements matter only above the commit index, while the term can have a leader. */
  for (loopTerm : 1 .. MAX_TERM) {
    matchCount = 0;
    for (loopIndex : 0 .. N - 1) {
      matchCount = matchCount + (replicas[loopIndex].handoffTerm == loopTerm ||
          replicas[loopIndex].term == loopTerm && replicas[loopIndex].role >= LEADER)
    }
    for (loopIndex : 1 .. (matchCount > 0 -> TERM_LOG(loopTerm).commitIndex : MAX_ENTRIES)) {
      TERM_LOG(loopTerm).entry[loopIndex].acknowledgementCount = 0
    }
  }
}

inline normalizeState() {
  clearDeadFields();
  for (sortedCount : 1 .. N - 1) {
    loopIndex = sortedCount;
    do
    :: loopIndex > 0 && IS_AFTER(replicas[loopIndex - 1], replicas[loopIndex]) ->
      SWAP(term); SWAP(lastTerm); SWAP(lastIndex); SWAP(role); SWAP(voteCount);
      SWAP(takeoverIndex); SWAP(commitIndex); SWAP(handoffTerm); SWAP(handoffIndex);
      SWAP(replied); SWAP(stalled); SWAP(countedByOffer);
      SWAP(durableTerm); SWAP(durableLastTerm); SWAP(durableLastIndex);
      loopIndex--
    :: else -> break
    od
  }
  skip
}
