# WRONG-25: a recovery trusted an old disk

**Found by.** An independent tester of the fixes to storage and recovery (a model).

**Symptom.** A deposed leader and an older copy of a follower's directory survived. The recovery kept the deposed leader's uncommitted orders, so an acknowledged order's id named another order, and a feed consumer saw no loss.

**Cause.** The fix of [WRONG-2](wrong-2-recovery-commits-deposed-tail.md) counted a flagged disk as evidence against a later leader, although it may have forgotten its vote for one.

**Fix.** No flagged or copied disk counts as such evidence. A flagged one counts only as a holder of the entries that it started with.

**Cost and limits.** A recovery with such disks discards uncommitted entries more often. A disk that was rolled back without evidence still counts.

**Tests.** `RecoveryTailTest.copyOfVotersDiskDoesNotExcludeLaterLeader`; it was not run on the code before the fix.

**Rerun.** `recovery_trusts_rolled_back_disk.py` passes (two runs). Its `--nine` was not run.
