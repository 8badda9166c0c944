# HANG-29: an upgraded, truncated feed was unreadable while a replica was down

**Found by.** An independent tester of the operator's tools (a model).

**Symptom.** After an upgrade from cffc894 with one replica absent, the first page of the feed was `unknown`, and every backup failed.

**Cause.** Version 1 did not record what its retention had deleted. That counted as a gap until all replicas were connected.

**Fix.** The first start on a directory of version 1 records the indexes before its feed as absent. A peer that stores them revokes that.

**Cost and limits.** If only the absent replica has those records, they read as `log_compacted` until it returns, as they did before the upgrade. A directory that e15b2a44 has already converted still needs all replicas once, because its deleted prefix looks like the gap of a snapshot install. `FeedHistoryTest.unrecordedTruncationIsReportedWhileAReplicaIsDown` is expected to fail.

**Tests.** `FeedTest.indexesThatADirectoryOfVersion1HasDeletedAreNoGap`.

**Rerun.** `upgrade_with_truncated_feed.py` passes (one run).
