# LOSS-422: an upgrade took a missing start of the feed for expired

**Found by** an independent tester of the operator's tools (a model), on three processes of cffc894.

**Symptom.** Two replicas had caught up by a snapshot, after which that release kept no earlier feed. After the upgrade they fetched nothing, and all three counted as complete copies. Replacing the third's disk, or stopping it for 5 minutes, lost records that were minutes old.

**Cause.** The first start after an upgrade set the expiry index to the feed's first record. That was meant for records that the old retention had deleted, but no file tells those from skipped ones. The value was not stored, so a second start fetched them.

**Fix.** Every start begins with an expiry index of 1, and the replica's own limits raise it. That removes the special case.

**Cost.** After an upgrade a replica can fetch records that its limits then expire again.

**Tests.** `FeedTest.indexesThatADirectoryOfVersion1LacksAreMissingAtEveryStart` and `RetainedIndexFileTest.deletedPrefixIsAGapThatAPeerMayStore`. Both asserted the first start's higher index, which was the bug.
