# LOSS-16: another growing file displaced the feed

**Found by.** An independent tester of the earlier testers' leads (a model).

**Symptom.** On a nearly full volume the feed lost the 300 MiB that another file gained, and `size_limited` was mostly false.

**Cause.** Deleting a segment freed the reserve, and `FeedSizeLimit` then took the smaller size as its next limit.

**Fix.** The limit stays in force until 64 MiB more than the reserve are free, and it is the feed's recent peak size. So `size_limited` stays true as well.

**Cost and limits.** A volume that another file fills is full sooner, and a full volume stops the replica. A restart on such a volume can lower the limit by one segment.

**Tests.** `FeedSizeLimitTest.slowlyGrowingFileDoesNotDisplaceTheFeed`.

**Rerun.** `feed_shrinks_for_other_files.py` passes (one run).
