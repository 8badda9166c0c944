# WRONG-57: an unreadable feed segment was advertised as stored

**Found by.** An independent tester of the operator's tools (a model).

**Symptom.** All reads of one replica's oldest segment failed, and its peers had expired the first records. Its backups and reads without `from` failed indefinitely, while the status counted 3 complete copies. A replaced disk inherited the gap.

**Cause.** A replica reports the indexes that it is about to attach. The limit of 30 attempts applied only to a file with a readable part.

**Fix.** The limit applies to every file with read errors. The file stays, and is tried again each minute.

**Attempts and alternatives.** One attempt. Not reporting the indexes during the attempts was rejected by reasoning: the peers would declare them lost during a short read error.

**Cost and limits.** For the 30 attempts, such reads still fail and the copy still counts as complete. Afterwards, records without another copy are `log_compacted` until the file is readable again. That breaks no promise: every other copy is then expired or lost, and a record that no disk can return is [documented as lost](../docs/concepts/guarantees.md#durability). The reader is told of the gap, and the entry keeps its effect.

**Tests.** `FeedReadErrorTest.fullyUnreadableSegmentCountsAsLostUntilItsErrorsEnd` failed before the fix. The script is `unreadable_oldest_segment_blocks_backups.py`.
