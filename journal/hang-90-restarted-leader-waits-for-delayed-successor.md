# HANG-90: a restarted leader waits for its unsynced entries at a delayed successor (open)

**Found by.** A developer's campaign (a model): seed 52006420 at 9717fbbf, with 3 replicas. It was not shown on real processes.

**Symptom.** The delay of one replica's links grows to 4.2 s each way. Writes resume on the other two after 12.1 s.

**Cause.** The leader loses power, and with it the unsynced indexes 190 to 192, which one follower has. It cannot tell that loss from a rollback, so it votes for no shorter log while that follower replies.
The follower is elected. The restarted replica rejects its first append, as it trusts none of its own uncommitted entries after a restart. The delay deposes the successor before it gets the rejection.
The fetch of the entries then takes a round trip of 8.4 s.

**Fix.** None was attempted. The [argument of HANG-35](hang-35-restarted-voter-waits-for-slow-holder.md#why-the-rest-stays-open) applies: with 3 replicas, the two could have committed those entries before a rollback.
The rejection protects against a reverted leader's forked log.

**Tests.** `CampaignTest.restartedLeaderDoesNotWaitForItsUnsyncedEntryAtADelayedSuccessor` is expected to fail. It runs the seed, so a change of the schedule can make it pass without a fix.
Three scripted scenarios with 9 replicas did not reproduce the wait.
