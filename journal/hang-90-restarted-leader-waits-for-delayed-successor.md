# HANG-90: a restarted leader waits for its unsynced entries at a delayed successor (open)

**Found by.** A developer's campaign (a model): seed 52006420 at 9717fbbf, with 3 replicas. It was not shown on real processes.

**Symptom.** The delay of one replica's links grows to 4.2 s each way. Writes resume on the other two after 12.1 s.

**Cause.** The leader loses power, and with it the unsynced indexes 190 to 192, which one follower has. It cannot tell that loss from a rollback, so it votes for no shorter log while that follower replies.
The follower is elected. The restarted replica rejects its first append, as it trusts none of its own uncommitted entries after a restart. The delay deposes the successor before it gets the rejection.
The fetch of the entries then takes a round trip of 8.4 s.

**Fix.** None was attempted. The [argument of HANG-35](hang-35-restarted-voter-waits-for-slow-holder.md#why-the-rest-stays-open) applies: with 3 replicas, the two could have committed those entries before a rollback.
The rejection protects against a reverted leader's forked log.

**Tests.** `CampaignTest.restartedLeaderDoesNotWaitForItsUnsyncedEntryAtADelayedSuccessor` was the first expected failure. It ran the seed, so a change of the schedule could make it pass without a fix. `SlowHolderTest.restartedLeaderDoesNotWaitForItsUnsyncedEntryAtADelayedFollower` has replaced it.
Three scripted scenarios with 9 replicas did not reproduce the wait.

## An attempt: send only what the leader has synced

[The price](last-outage-rows.md#hang-90) was then measured. With one changed line in `AppendSender`, a leader sends an entry only after its own fsync, so a power loss leaves no follower ahead of it.
`SlowHolderTest.restartedLeaderDoesNotWaitForItsUnsyncedEntryAtADelayedFollower` passed.

| Simulated, in Tokyo | As it is | With the change |
|---|---|---|
| Mean of 100 writes, fsyncs of 1 ms | 33.7 ms | 34.8 ms |
| The same, fsyncs of 10 ms | 42.7 ms | 52.6 ms |
| Longest gap once the leader's disk hangs | 0.02 s | 2.0 to 2.2 s |

`DiskFaultTest.leaderWithHungDiskHandsOff` and one case of `saleIsNotAcknowledgedBeforeThreeFsyncs` failed, since even the handoff is an entry. Sending unsynced entries from a stalled disk would bring the wait back for that case.
Every write would pay a second fsync in series for an outage that needs a round trip of 8 s, and any other restarted voter would still wait ([HANG-376](hang-376-restarted-voter-waits.md)). The change was removed.
