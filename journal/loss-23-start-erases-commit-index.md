# LOSS-23: a start without the snapshot erased the saved commit index

**Found by.** An independent tester of the fixes to storage and recovery (a model).

**Symptom.** The only survivor started once without its snapshot, and the file was put back. A recovery then discarded all 10 orders after the snapshot, which that disk had saved as committed.

**Cause.** The fix of [LOSS-2](loss-2-damaged-snapshot-deletes-files.md) kept the log, but the start saved the commit index of its empty substitute. Since the fix of [WRONG-2](wrong-2-recovery-commits-deposed-tail.md), a recovery relies on that index.

**Fix.** The saved commit index stays until a leader replaces the log.

**Attempts and alternatives.** Keeping it beyond that was rejected by reasoning: a deposed leader could refill the log with other entries.

**Tests.** `FeedHistoryTest.startWithoutTheSnapshotKeepsTheSavedCommitIndex` and `RecoveryTailTest.startWithoutSnapshotDoesNotMakeRecoveryDiscardCommittedSales` failed before the fix.

**Rerun.** `start_without_snapshot_erases_commit_index.py` passes (two runs).
