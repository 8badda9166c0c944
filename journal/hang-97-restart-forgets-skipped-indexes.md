# HANG-97: after a repeated recovery, the feed fails while one replica is down

**Found by.** An independent tester of the operator's tools (a model), with `repeated_recovery_blocks_feed.py`.

**Symptom.** The winner of a recovery restarted, the recovery was repeated, and one replica stayed down. Every feed read that reached the first lost range was `unknown`, and so every online backup failed.

**Cause.** The winner knew only in memory that the range has no records. After its restart the range was a gap, which becomes absent only once all replicas are connected.

**Fix.** Maintenance reads the first record after each gap, once for each segment. If that is a recovery entry, the indexes that it skipped are absent, as after its append. This also covers protocol 2 and a fetched entry.

**Rejected by reasoning.** The state's lost indexes are empty under protocol 2. A range that is saved at the append would outlive a recovery that crashes before its snapshot, and could then hide later records.

**Cost.** One record read for each gap. The range is a gap until the first maintenance after a start.

**Test.** `FeedSkippedIndexesTest`. Three cases failed before the fix; the fourth checks that another gap stays missing.
