# LOSS-22: a repeated recovery discarded surviving sales

**Found by.** An independent tester of the fixes to storage and recovery (a model).

**Symptom.** Three of nine disks were lost, and the winner of the recovery was killed. The second recovery discarded 57 acknowledged orders, each of which at least four intact disks held.

**Cause.** The fix of [WRONG-2](wrong-2-recovery-commits-deposed-tail.md) discards uncommitted entries if a later leader may have existed. Only the winner's memory knew that the first recovery's term had no such leader.

**Fix.** The metadata keeps the last term that no recovery began, and the plan uses that term.

**Cost and limits.** The metadata has 8 more bytes after a recovery's election.

**Tests.** `RecoveryTailTest.tailIsKeptIfTheWinnerCrashesAndTheRecoveryIsRepeated`; it was not run on the code before the fix.

**Rerun.** `repeated_recovery_discards_surviving_sales.py` passes (two runs).
