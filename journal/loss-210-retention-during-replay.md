# LOSS-210: the retention index passes the records of a replica that is replaying its log

**Found by.** The [system test](system-tests.md) of the retention across an upgrade, in its first complete run.

**Symptom.** Two replicas had a `log_retention` of 8 MiB, and the third 32 MiB. All were upgraded, the third last. The leader then logged the retention index 532
instead of 196, and 21 MiB of the feed were deleted from their only copy. A loop of that scenario on three busy cores lost them in 3 of 9 runs.

**Wrong guesses.** The original script had passed, with records of zeros, so the feed's new compression was the first suspect. The second was a wrong answer of one replica, without a deletion.
Neither the compression nor the upgrade is needed: a plain restart of the largest replica does it.

**Cause.** A start cuts the feed at the newest snapshot, and the replica computes the later records from its log. Its first heartbeats do not wait for that, and report the shorter feed.
It counts as connected only once it has replied to a heartbeat. In between, `RetentionPlanner` took it for a stopped replica whose feed ends before the others' feeds begin, and such a replica protects nothing.
The same happens, without a race, if it fails during its replay.

| Option | Result |
|---|---|
| Wait a further time before a disconnected replica loses its protection | A failure during the replay outlasts any such time |
| Report the feed only after the replay | Peers could not read from the replica meanwhile, and heartbeats would need a new state |
| Count the log up to the heartbeat's watermark as part of the feed | Chosen. Smaller replicas already evict by that index |

**Cost.** An uncommitted tail of a stopped replica counts too, which can delay the retention index for the 5 minutes that any stopped replica may.

**Test.** `RetentionTest.largeReplicaThatFailsDuringItsReplayKeepsItsRecords` failed before the fix. The planted bug is `retention-ignores-unreplayed-log`. The loop on real processes then lost nothing in 9 runs.
