# WRONG-620: a backup succeeded without retained feed records

**Found by** a tester (a model) on three real processes, in the first fix of [HANG-372](hang-372-truncated-feed-waits-for-an-absent-replica.md). No release had it.

**Symptom.** One replica has a larger `log_retention` than the others, and restarts. A backup then exits with 0 and lacks 744 of 776 records, and a read without `from` skips them. Release 0.1.0 fails both.

**Cause.** That fix skipped any prefix that an election quorum lacked, while the log had no retention index. It assumed that a retained record has more copies than can be absent. But the replica that keeps the most decides for the cluster, so it can have the only copy, and the retention index then stays at 1.

**Fix.** A start skips only the prefix that it has itself converted from a release before 0.1.0, and none that any peer's last heartbeat has. A second start after the upgrade waits again, which is what remains of HANG-372.

**Test.** `FeedHistoryTest.feedDoesNotStartAfterAPrefixThatOnlyAnAbsentReplicaKeeps`. The former test of HANG-372 required the skip in that same run.
