/*
 * Epochs, the permission to bootstrap, and disks that are wiped, replaced by an earlier copy or by
 * a directory of another history, or lose the record of their epoch.
 *
 * Constants: N replicas, of which F may fail; MAX_TERM elections by all replicas; MAX_CRASHES disk
 * faults. Epochs are numbered in the order of their elections. A log is only the epoch of its data.
 */
#define NO_EPOCH 0
#define FOREIGN_EPOCH 1
#define UNKNOWN_EPOCH 2
#define FIRST_EPOCH 3
#define EPOCH_COUNT (FIRST_EPOCH + MAX_TERM)
#define ELECTION_QUORUM (N - F)
#define BIT(number) (1 << (number))

typedef Disk {
  byte epoch;
  byte dataEpoch;  /* The epoch of the leader whose writes it holds */
  byte votes;      /* Metadata.votedEpochIds */
  byte allVotes;   /* For the assertions: every election that has compared this log */
  bool permitted;
  bool voter
}

Disk disks[N];
Disk copy;
byte copyOwner;
byte ancestors[EPOCH_COUNT];
byte nextEpoch = FIRST_EPOCH;
byte lastWonEpoch;
byte leaderEpoch;
byte leader;
byte ballotEpoch;
byte ballotVotes;
byte candidate;
bool isRecovery;
bool writeAcknowledged;
byte wipedSinceLeader;
byte stopped;
byte faultCount;
byte voterCount;
byte permittedCount;

#define isRunning(replica) ((stopped & BIT(replica)) == 0)
#define isAncestor(earlier, later) ((ancestors[later] & BIT(earlier)) != 0)
#define areConnected(first, second) (isRunning(first) && isRunning(second) && \
  (disks[first].epoch == disks[second].epoch || disks[first].epoch == NO_EPOCH || \
   disks[second].epoch == NO_EPOCH))
#define isFollower(replica) \
  (leaderEpoch != NO_EPOCH && isRunning(replica) && disks[replica].epoch == leaderEpoch)

hidden byte member;
hidden byte senderEpoch;
hidden byte dataIsOfLeadersHistory;
hidden byte runningClusterContinues;
hidden byte emptyDiskStaysAvailable;
hidden byte voterEntersItsEpoch;
hidden byte logIsBootstrappedOnce;
hidden byte bootstrapIsRepeatable;

inline countReplicas(countedEpoch) {
  voterCount = 0;
  permittedCount = 0;
  for (member : 0 .. N - 1) {
    voterCount = voterCount +
      (isRunning(member) && disks[member].voter && disks[member].epoch == countedEpoch);
    permittedCount = permittedCount + disks[member].permitted
  }
}

inline copyDisk(target, source) {
  target.epoch = source.epoch;
  target.dataEpoch = source.dataEpoch;
  target.votes = source.votes;
  target.allVotes = source.allVotes;
  target.permitted = source.permitted;
  target.voter = false
}

inline restartAfterFault(replica) {
  faultCount++;
  stopped = stopped & ~BIT(replica);
  wipedSinceLeader = wipedSinceLeader & ~BIT(replica);
  disks[replica].voter = false;
  /* The vote request names the boot ids. */
  ballotEpoch = NO_EPOCH;
  ballotVotes = 0;
  leaderEpoch = (leader == replica -> NO_EPOCH : leaderEpoch)
}

/* Metadata.enterEpoch */
inline enterEpoch(replica, newEpoch) {
  disks[replica].epoch = newEpoch;
  disks[replica].votes = disks[replica].votes & ~(BIT(newEpoch + 1) - 1);
  disks[replica].voter = false;
#ifdef CONSUMED_ON_ENTRY
  disks[replica].permitted = false;
#endif
  leaderEpoch = (leader == replica -> NO_EPOCH : leaderEpoch)
}

#ifdef EMPTY_DISK_FOLLOWS_ANY_PEER
#define mayEnterWithoutData(replica) true
#elif defined(EARLIER_EPOCH_IS_ENTERED)
#define mayEnterWithoutData(replica) (senderEpoch == leaderEpoch)
#else
#define mayEnterWithoutData(replica) (senderEpoch > disks[replica].epoch && \
  (senderEpoch == leaderEpoch || isAncestor(disks[replica].epoch, senderEpoch)))
#endif

#ifdef ANCESTOR_JOINS
#define mayEnterWithData(replica) isAncestor(disks[replica].epoch, senderEpoch)
#elif defined(DATA_WITHOUT_EPOCH_JOINS)
#define mayEnterWithData(replica) (disks[replica].epoch == UNKNOWN_EPOCH && senderEpoch == leaderEpoch)
#else
#define mayEnterWithData(replica) false
#endif

#ifdef UNRELATED_EPOCH_FENCES
#define isFenced(replica) (!isAncestor(senderEpoch, disks[replica].epoch))
#else
#define isFenced(replica) (isAncestor(disks[replica].epoch, senderEpoch) || \
  (senderEpoch == leaderEpoch && !disks[replica].voter && \
   !isAncestor(senderEpoch, disks[replica].epoch)))
#endif

/* EpochGuard.admitHeartbeat */
inline receiveHeartbeat(replica, sender) {
  senderEpoch = disks[sender].epoch;
  if
  :: (disks[replica].votes & BIT(senderEpoch)) ||
     (disks[replica].dataEpoch == NO_EPOCH && mayEnterWithoutData(replica)) ||
     mayEnterWithData(replica) ->
    enterEpoch(replica, senderEpoch);
    emptyDiskStaysAvailable = !(wipedSinceLeader & BIT(replica)) || senderEpoch == leaderEpoch ||
      (disks[replica].allVotes & BIT(senderEpoch)) || ancestors[senderEpoch] != 0;
    assert(emptyDiskStaysAvailable)
  :: else ->
    voterEntersItsEpoch =
      !(disks[replica].allVotes & BIT(senderEpoch)) || disks[replica].epoch > senderEpoch ||
      faultCount > 0;
    assert(voterEntersItsEpoch);
    if
    :: disks[replica].epoch != NO_EPOCH && isFenced(replica) ->
      runningClusterContinues =
        !isFollower(replica) || isAncestor(disks[replica].epoch, senderEpoch);
      assert(runningClusterContinues);
      stopped = stopped | BIT(replica);
      leaderEpoch = (leader == replica -> NO_EPOCH : leaderEpoch)
    :: else
    fi
  fi
}

/* Candidate.winElection and EpochGuard.startEpoch */
inline winElection() {
  logIsBootstrappedOnce = isRecovery || !writeAcknowledged;
  assert(logIsBootstrappedOnce);
#ifdef EPOCH_ID_REPEATS
  ballotEpoch = (isRecovery -> ballotEpoch : FOREIGN_EPOCH);
#endif
  ancestors[ballotEpoch] = (isRecovery && disks[candidate].epoch != NO_EPOCH ->
    ancestors[disks[candidate].epoch] | BIT(disks[candidate].epoch) : 0);
  enterEpoch(candidate, ballotEpoch);
  leader = candidate;
  leaderEpoch = ballotEpoch;
  lastWonEpoch = ballotEpoch;
  ballotEpoch = NO_EPOCH;
  ballotVotes = 0
}

#ifdef WRITE_BEFORE_CONSUMPTION
#define REQUIRED_CONSUMED_COUNT 0
#else
#define REQUIRED_CONSUMED_COUNT ELECTION_QUORUM
#endif

proctype Replica(byte self) {
  byte peer;
end:
  do
  /* A pre-vote may be stale, so an election by all replicas can start at any time. */
  :: atomic { isRunning(self) && nextEpoch < EPOCH_COUNT ->
      isRecovery = !disks[self].permitted;
      candidate = self;
      ballotEpoch = nextEpoch;
      ballotVotes = 0;
      nextEpoch++
    }
  /* Voter.mayVoteUnanimously */
  :: d_step { ballotEpoch != NO_EPOCH && !(ballotVotes & BIT(self)) &&
        areConnected(self, candidate) && (isRecovery || disks[self].permitted) &&
        (disks[self].dataEpoch == NO_EPOCH || disks[candidate].dataEpoch != NO_EPOCH) ->
#ifdef ONLY_LAST_VOTE
      disks[self].votes = 0;
#endif
      disks[self].votes = disks[self].votes | BIT(ballotEpoch);
      disks[self].allVotes = disks[self].allVotes | BIT(ballotEpoch);
      ballotVotes = ballotVotes | BIT(self);
      leaderEpoch = (leader == self -> NO_EPOCH : leaderEpoch);
      if
      :: ballotVotes == BIT(N) - 1 -> winElection()
      :: else
      fi
    }
  :: atomic { isRunning(self) ->
      select (peer : 0 .. N - 1);
      d_step {
        if
        :: isRunning(peer) && disks[peer].epoch != NO_EPOCH &&
           disks[peer].epoch != disks[self].epoch -> receiveHeartbeat(self, peer)
        :: else
        fi;
        peer = 0
      }
    }
  /* The leader's entries or its snapshot make the replica a voter. */
  :: d_step { isFollower(self) ->
      dataIsOfLeadersHistory = disks[self].dataEpoch == NO_EPOCH ||
        (disks[self].dataEpoch == leaderEpoch && (leaderEpoch != FOREIGN_EPOCH ||
          lastWonEpoch != FOREIGN_EPOCH || disks[self].allVotes != 0)) ||
        (disks[self].allVotes & BIT(leaderEpoch));
      assert(dataIsOfLeadersHistory);
      disks[self].dataEpoch = (disks[leader].dataEpoch == NO_EPOCH -> NO_EPOCH : leaderEpoch);
      disks[self].voter = true;
      wipedSinceLeader = wipedSinceLeader & ~BIT(self)
    }
  /* Bootstrap.advanceTime, an ordinary election, and LeaderHealth.isBootstrapComplete */
  :: atomic { isRunning(self) && disks[self].epoch != NO_EPOCH ->
      d_step { countReplicas(disks[self].epoch) };
      bootstrapIsRepeatable = faultCount > 0 || permittedCount == N || isRecovery ||
        voterCount >= ELECTION_QUORUM || nextEpoch > FIRST_EPOCH + 1;
      assert(bootstrapIsRepeatable);
      if
      :: voterCount >= ELECTION_QUORUM -> disks[self].permitted = false
      :: voterCount >= ELECTION_QUORUM && disks[self].voter && ballotVotes == 0 ->
        leader = self;
        leaderEpoch = disks[self].epoch
      :: voterCount >= ELECTION_QUORUM && N - permittedCount >= REQUIRED_CONSUMED_COUNT &&
         isFollower(self) && leader == self ->
        disks[self].dataEpoch = leaderEpoch;
        disks[self].permitted = false;
        writeAcknowledged = true
      :: leader == self -> leaderEpoch = NO_EPOCH
      :: else
      fi;
      voterCount = 0;
      permittedCount = 0
    }
  :: d_step { faultCount < MAX_CRASHES ->
      copyOwner = self;
      copyDisk(copy, disks[self])
    }
  /* The initial copy is a directory of another history, which fits any replica. */
  :: d_step { faultCount < MAX_CRASHES && (copyOwner == self || copyOwner == N) ->
      restartAfterFault(self);
      copyDisk(disks[self], copy)
    }
  :: d_step { faultCount < MAX_CRASHES ->
      restartAfterFault(self);
      disks[self].epoch = NO_EPOCH;
      disks[self].dataEpoch = NO_EPOCH;
      disks[self].votes = 0;
      disks[self].allVotes = 0;
#ifdef EMPTY_DISK_IS_PERMITTED
      disks[self].permitted = true;
#else
      disks[self].permitted = false;
#endif
      wipedSinceLeader = wipedSinceLeader | BIT(self)
    }
  /* The log segments and the file epoch are lost. The drawn id is unique, so this happens once. */
  :: d_step { faultCount < MAX_CRASHES && disks[self].dataEpoch != NO_EPOCH &&
        ancestors[UNKNOWN_EPOCH] == 0 ->
      restartAfterFault(self);
      ancestors[UNKNOWN_EPOCH] = BIT(7);
      disks[self].epoch = UNKNOWN_EPOCH;
      disks[self].votes = 0;
      disks[self].permitted = false
    }
  od
}

init {
  atomic {
    copyOwner = N;
    copy.epoch = FOREIGN_EPOCH;
    copy.dataEpoch = FOREIGN_EPOCH;
    for (member : 0 .. N - 1) {
      disks[member].permitted = true;
      run Replica(member)
    }
  }
}
