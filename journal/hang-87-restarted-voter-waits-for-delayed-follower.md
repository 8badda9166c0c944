# HANG-87: a restarted voter waits for a delayed follower's uncommitted entries (open)

**Found by.** A developer's campaign (a model): seed 50006653 of the simulator at ec9c69fd, with 5 replicas. It was not shown on real processes.

**Symptom.** All replicas run, and the delay of the links of the leader and one follower grows to 4.2 s each way. The other three elect no leader within 10 s.

**Cause.** One of the three has just restarted. Only the two delayed replicas have the entries after index 593, which are not committed.
The leader omits them from its report (HANG-35), but the follower cannot know that they are uncommitted, and reports them.
The restarted voter may have lost them in a rollback, so it votes for no shorter log while that follower replies. It requests the entries once it has excluded the leader, and a round trip then takes 8.4 s.

**Relation to HANG-35.** The rule is the same, but no replica is down, and one small entry suffices. Unlike there, the writer of the entries runs.

**Fix.** None was built. Letting the writer's report override its follower's was rejected by reasoning, as it loses a sale that survives today.
Let the leader, its follower and the voter commit an entry. Before any peer learns of the commit, the leader's machine is reverted with its memory to just after the append, and the voter reboots on an earlier volume.
The leader now reports the entry as uncommitted, and the disks and messages can equal those of this bug. Only two replicas have failed, and only the follower's report protects the sale.

**Tests.** `DelayedHolderTest.restartedVoterDoesNotWaitForAnUncommittedEntryOfADelayedFollower` is expected to fail. Its two controls pass: one has no restart, and in the other only the leader has the entry.
The three tests have the same results at 2d13e73f, so the later changes of elections and catch-up did not cause it.
