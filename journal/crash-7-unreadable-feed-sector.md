# CRASH-7: an unreadable feed sector stopped the replica

**Found by.** An independent tester of the earlier testers' leads (a model). Another tester had noted that 64 corrupt bytes in every copy of a segment cost the 2,899 entries after them.

**Symptom.** The replica stopped after every start, and no message named the file.

**Cause.** The scrubber's read error counted as a failure of storage. Corruption discarded the whole rest of a segment.

**Fix.** An unreadable block of the feed counts as corrupt, and its file is kept as a detached segment, in case the error is temporary. The intact records after any corruption become a segment of their own, and the offline backup includes them. They must continue to the end of the file, because a command's data can look like a record. Other read errors name the file and the offset.

**Attempts and alternatives.** The first version copied the start of a segment without verifying the copy, on the wrong guess that it had just been read. An independent tester of the fix (a model) showed that a temporary read error then replaced intact records with zeros, and lost 379 of 400. Every copy is now verified, and a segment that is detached at run time is attached again without a restart. A segment with holes was rejected by reasoning: the previous release would truncate it at the first fetched record.

**Cost and limits.** A repair copies up to 16 MiB, during which the feed takes no appends. With two damaged places in one segment, the records between them must come from a peer. Data that was forged to continue into the next real record, with the right indexes, would be accepted if exactly its record were corrupted.

**Tests.** `FeedHistoryTest.temporaryReadErrorOnEveryReplicaLosesNoRecord`, `DamageIsolationTest.unreadableFeedSectorBecomesAGap`, `temporaryReadErrorLeavesNoUnverifiedCopy`, `corruptFeedBytesCostOnlyTheirRecords`, `crashDuringTheRepairOfAFeedSegmentCostsNoIntactRecord` and `recordInsideTheDataOfACorruptRecordIsNotServed`.

**Rerun.** `unreadable_feed_sector_stops_replica.py` passes, and so does `transient_read_error_erases_feed.py`, also with `--simultaneous` (one run each on the final code).
