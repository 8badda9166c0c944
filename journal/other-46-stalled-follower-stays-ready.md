# OTHER-46: a follower with a hung disk stayed ready, and failed backups

**Found by.** An independent tester of the operator's tools (a model).

**Symptom.** 2 of 5 backups with all endpoints chose that follower and failed. It also counted as a complete feed copy.

**Cause.** Readiness and the count of copies ignored `diskStalled`.

**Fix.** Such a replica is no complete copy. It is not ready, with the reason `disk_stalled`, if the leader and a majority are available. So this rule never removes the leader, and does not apply in a stall of most disks.

**Attempts and alternatives.** One attempt. An unconditional check was rejected: a stall of shared storage would remove every gateway.

**Cost and limits.** At the start or end of a wide stall, a follower can be not ready until its peers' next heartbeats. A backup is one attempt, so one that starts before the stall is detected (1.5 s after a write) still fails. That breaks no promise: the command exits with 1 and publishes no file, as when its source crashes, and a later one chooses a ready replica. The embedded `isReady` is unchanged.

**Tests.** `StalledDiskReadinessTest.stalledFollowerIsNotReadyAndIsNoCompleteFeedCopy` failed before the fix. The script is `stalled_follower_fails_backups.py`.
