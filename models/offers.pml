/*
 * One entry's conditional commit while one of its three holders, VICTIM, restarts with a disk that
 * lacks the entry. sunlog.pml has the elections, quorum changes, handoffs and reads.
 *
 * A sent message may arrive at any later time, repeatedly or never. A start is 0 before the restart
 * and 1 after it. Each switch removes one rule:
 *   OFFER_NOT_BINDING      the leader's report and its revert test use only its commit index
 *   OFFER_WITHOUT_BOOT_ID  the gateway does not compare the boot ids
 *   UNCONFIRMED_START      a delayed heartbeat suffices to make an earlier start count again
 *   EARLIER_START_OFFERED  the leader keeps the acknowledgement of the follower's earlier start
 */
#define LEADER 0
#define FOLLOWER 1
#define GATEWAY 2
#define START(replica) ((replica) == VICTIM -> restarted : 0)
#define KNOWN_START(observer, replica) ((replica) == VICTIM -> knownStart[observer] : 0)
#define IS_CONFIRMED(observer, replica) ((replica) != VICTIM || startConfirmed[observer])

bit restarted;
bit durable[3];

/* PeerTable: the start of VICTIM that each replica knows, and whether it has answered since. */
bit knownStart[3];
bit startConfirmed[3] = 1;

/* The messages, for each start of the follower. */
bit acknowledgementSent[2];
bit offerSent[2];

/* FollowerProgress.votingIndex and bootId, and OwnEntries.offeredIndex. */
bit counted, countedStart, offered;

/* ConditionalCommitter.offer. committed outlasts the gateway's restart, as a client knows it. */
bit offerReceived, offerStart, committed;

/* DiskVerification: whether another holder has replied, and whether a reply required the entry. */
bit verified, required;

hidden byte verifiedDiskIsBound, intactLeaderContinues;

#ifdef OFFER_NOT_BINDING
#define LEADER_BINDS false
#else
#define LEADER_BINDS offered
#endif

#if defined(OFFER_WITHOUT_BOOT_ID)
#define IS_OFFERED_START(replica, start) true
#elif defined(UNCONFIRMED_START)
#define IS_OFFERED_START(replica, start) (KNOWN_START(GATEWAY, replica) == (start))
#else
#define IS_OFFERED_START(replica, start) \
  (KNOWN_START(GATEWAY, replica) == (start) && IS_CONFIRMED(GATEWAY, replica))
#endif

/* HeartbeatExchange.handleHeartbeat */
inline receiveHeartbeat(start) {
  if
  :: knownStart[_pid] != start ->
    knownStart[_pid] = start;
    startConfirmed[_pid] = false;
#ifndef EARLIER_START_OFFERED
    counted = counted && !(_pid == LEADER && VICTIM == FOLLOWER)
#endif
  :: else
  fi
}

inline restartVictim() {
  restarted = true;
  durable[VICTIM] = false;
  counted = counted && VICTIM != LEADER;
  offered = offered && VICTIM != LEADER;
  offerReceived = offerReceived && VICTIM != GATEWAY
}

active [3] proctype holder() {
end:
  do
  :: d_step { !START(_pid) || _pid != LEADER -> durable[_pid] = true }
  :: d_step { _pid == VICTIM && !restarted -> restartVictim() }
  :: d_step { _pid != VICTIM -> receiveHeartbeat(0) }
  /* The new start's heartbeat, and the reply that verifies its disk. */
  :: d_step {
       _pid != VICTIM && restarted ->
       receiveHeartbeat(1);
       verified = true;
       required = required || (_pid == LEADER -> LEADER_BINDS : durable[_pid])
     }
  /* Only the running start answers a new heartbeat. */
  :: d_step { _pid != VICTIM && knownStart[_pid] == restarted -> startConfirmed[_pid] = true }
  :: d_step { _pid == FOLLOWER && durable[FOLLOWER] -> acknowledgementSent[START(FOLLOWER)] = true }
  /* Replicator.handleAccepted */
  :: d_step {
       _pid == LEADER && !START(LEADER) && IS_CONFIRMED(LEADER, FOLLOWER) &&
           acknowledgementSent[KNOWN_START(LEADER, FOLLOWER)] ->
       counted = true;
       countedStart = KNOWN_START(LEADER, FOLLOWER)
     }
  /* CommitOfferer.advanceOffer */
  :: d_step {
       _pid == LEADER && counted && durable[LEADER] -> offerSent[countedStart] = true; offered = true
     }
  :: d_step { _pid == GATEWAY && offerSent[0] -> offerReceived = true; offerStart = 0 }
  :: d_step { _pid == GATEWAY && offerSent[1] -> offerReceived = true; offerStart = 1 }
  /* ConditionalCommitter.commitOfferedEntries */
  :: d_step {
       _pid == GATEWAY && offerReceived && durable[GATEWAY] && IS_OFFERED_START(LEADER, 0) &&
           IS_OFFERED_START(FOLLOWER, offerStart) ->
       committed = true
     }
  :: d_step {
       committed ->
       verifiedDiskIsBound = !verified || required || durable[VICTIM];
       assert(verifiedDiskIsBound);
       /* OwnEntries.isContradictedBy, for a heartbeat of the gateway. */
       intactLeaderContinues = VICTIM != GATEWAY || LEADER_BINDS;
       assert(intactLeaderContinues)
     }
  od
}
