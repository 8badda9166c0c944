# CRASH-7: an unreadable feed sector stopped the replica

**Found by.** An independent tester of the earlier testers' leads (a model). Another tester had noted that 64 corrupt bytes in every copy of a segment cost the 2,899 entries after them.

**Symptom.** The replica stopped after every start, and no message named the file.

**Cause.** The scrubber's read error counted as a failure of storage. Corruption discarded the whole rest of a segment.

**Fix.** An unreadable block of the feed counts as corrupt, and its file is kept as a detached segment, in case the error is temporary. The intact records after any corruption become a segment of their own, and the offline backup includes them. They must continue to the end of the file, because a command's data can look like a record. At first the records between two corruptions were truncated. Such a file is now detached too, and those runs are attached if no connected peer has them. A run counts only if its indexes fit between those of all other runs, and it is not inside the entry of a corrupt record whose header is plausible. Other read errors name the file and the offset.

**Attempts and alternatives.** The first version caused [LOSS-21](loss-21-read-error-erases-feed.md), and the second [WRONG-26](wrong-26-failed-attach-not-retried.md). A segment with holes was rejected by reasoning: the previous release would truncate it at the first fetched record.

A corrupt index made a record's header implausible, so a run in its data displaced the real one after it. The test had been changed to expect that, which an independent tester of the fixes to recovery (a model) judged weaker. The header now also counts if its length leads to the next index, and the test expects every intact record.

**Cost and limits.** A repair copies up to 16 MiB, during which the feed takes no appends. Data that was forged to continue into the next real record, with the right indexes, would be accepted if exactly its record were corrupted. So would a forged inner run, if its record's header were corrupted and no peer had those indexes.

**Tests.** `DamageIsolationTest.unreadableFeedSectorBecomesAGap`, `corruptFeedBytesCostOnlyTheirRecords`, `crashDuringTheRepairOfAFeedSegmentCostsNoIntactRecord` and `recordInsideTheDataOfACorruptRecordIsNotServed`. For two corruptions: `recordInsideTheDataOfACorruptRecordIsNotAttached`, `FeedReadErrorTest.recordsBetweenZeroedRangesNeedNoPeer`, and `recordsBetweenTwoCorruptOnesNeedNoPeer`, which failed before that fix.

**Rerun.** `unreadable_feed_sector_stops_replica.py` passes (one run).
