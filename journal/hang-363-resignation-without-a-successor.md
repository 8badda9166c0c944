# HANG-363: a leader resigned although nobody could be elected

A tester (a model) found it on real processes. With three followers down, or on stalled disks, the leader's disk stalled for 4 s. It stepped down, six replicas could not elect, and writes never resumed.

**Cause.** The resignation depended only on the stall's duration. The step-down after 3 s without a commit had the same fault: with `w = 7`, one slow disk ended a leadership that no other could replace. [HANG-377](hang-377-slow-witnesses.md) is a third case.

**Fix.** Both need an election to be possible: this replica, or a connected peer without it, reaches seven voters whose disks work. The stall's 3 s count only while that holds.

The tester proposed `canElectWithoutThisReplica`. That also needs the peer to be electable, which a restarted follower is not until it has the leader's entries. A leader that cannot deliver them would then stay for good, so the test omits that condition.

The other reasons were read too. Slow links and a blocked revocation already need a successor. A leader without replies from `w` voters, or from four replicas, still steps down:
it may not hear the followers that its heartbeats keep from an election. With only six replicas left, that is still final until a seventh returns.

**Tests:** `NeededDiskTest.leaderWhoseDiskStallsStaysIfNoOtherCanBeElected` and `leaderStaysIfItsQuorumOfSevenNeedsASlowDisk`.
