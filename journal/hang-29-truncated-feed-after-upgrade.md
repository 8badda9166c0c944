# HANG-29: an upgraded, truncated feed was unreadable while a replica was down

**Found by.** An independent tester of the operator's tools (a model).

**Symptom.** After an upgrade from cffc894 with one replica absent, the first page of the feed was `unknown`, and every backup failed.

**Cause.** Version 1 did not record what its retention had deleted. That counted as a gap until all replicas were connected.

**Fix.** The first start on a directory of version 1 records the indexes before its feed as absent. A peer that stores them revokes that. The first fix missed a directory that e15b2a44 had converted, on the wrong guess that its deleted prefix cannot be told from the gap of a snapshot install. But its oldest appended segment has version 1, and it has no `absent-indexes`. It is now treated in the same way.

**Cost and limits.** If only the absent replica has those records, they read as `log_compacted` until it returns, as they did before the upgrade. If the first segment of a converted directory is lost just before its first start on this release, its indexes count as absent until a peer reports them.

**Tests.** `FeedTest.indexesThatADirectoryOfVersion1HasDeletedAreNoGap` and `lostFirstSegmentIsAGap`. `FeedHistoryTest.unrecordedTruncationIsReportedWhileAReplicaIsDown` imitated a converted directory with segments of version 2, which a real one does not have; it now rewrites their version. Planted bug `converted-prefix-is-gap`.

**Rerun.** `upgrade_with_truncated_feed.py` passes (one run).
