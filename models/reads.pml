/*
 * One read round at a time, which may begin in any state. Every entry counts as a write that
 * conflicts with the read. A round ends at the first reply that makes it fresh whatever follows.
 */

/* A round begins just before its first reply, which is when it has the most to see. */
inline beginRoundIfNeeded() {
  if
  :: requiredTerm == 0 ->
    requiredTerm = 1;
    for (loopTerm : 1 .. MAX_TERM) {
      if
      :: TERM_LOG(loopTerm).commitIndex > 0 ->
        requiredTerm = loopTerm;
        requiredIndex = TERM_LOG(loopTerm).commitIndex
      :: else
      fi
    }
    skip
  :: else
  fi
}

inline endRound() {
  requiredTerm = 0;
  requiredIndex = 0;
  replyTerm = 0;
  replyIndex = 0;
  hasLeaderReply = false;
  for (loopIndex : 0 .. N - 1) {
    replicas[loopIndex].replied = false
  }
  skip
}

inline addReply() {
  beginRoundIfNeeded();
  ACTOR.replied = true;
  matchCount = 0;
  for (loopIndex : 0 .. N - 1) {
    matchCount = matchCount + replicas[loopIndex].replied
  }
  skip
}

#ifdef GATEWAY_READ_QUORUM
#define READ_QUORUM LAST_ENTRY(ACTOR).r /* The replica that replies last is the gateway. */
#else
#define READ_QUORUM TERM_LOG(replyTerm).entry[replyIndex].r
#endif

/* ProbeResponder.sendReply and ReadRound.getQuorumPosition. Replies include unsynced entries. */
inline replyToQuorumProbe() {
  addReply();
  if
  :: LAST_POSITION(ACTOR) > POSITION(replyTerm, replyIndex) ->
    replyTerm = ACTOR.lastTerm;
    replyIndex = ACTOR.lastIndex
  :: else
  fi;
  if
  :: CONTAINS(replyTerm, replyIndex, requiredTerm, requiredIndex) -> endRound()
  :: else ->
    readIsFresh = matchCount < READ_QUORUM;
    assert(readIsFresh)
  fi
}

#ifdef READ_BEFORE_NO_OP
#define ANSWERS_AS_LEADER (ACTOR.role == LEADER)
#else
#define ANSWERS_AS_LEADER IS_ESTABLISHED
#endif

#ifdef OFFER_NOT_IN_READ_INDEX
#define READ_INDEX ACTOR.commitIndex
#else
#define READ_INDEX (offerTerm == ACTOR.term -> MAX(offerIndex, ACTOR.commitIndex) : ACTOR.commitIndex)
#endif

/* ProbeResponder.sendReply and ReadRound.getConfirmedLeaderReply, for the replies of one term. */
inline replyToLeaderProbe() {
  addReply();
  replyTerm = ACTOR.term;
  if
  :: ANSWERS_AS_LEADER && !hasLeaderReply ->
    hasLeaderReply = true;
    replyIndex = READ_INDEX
  :: else
  fi;
  if
  :: (hasLeaderReply || requiredIndex == 0) && replyIndex >= requiredIndex -> endRound()
  :: else ->
    readIsFresh = !hasLeaderReply || matchCount < CONFIRMATION_QUORUM;
    assert(readIsFresh)
  fi
}
