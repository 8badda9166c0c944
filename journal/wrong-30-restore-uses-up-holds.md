# WRONG-30: a restored hold expires before the cluster has formed

**Found by.** An independent tester of operations (a model), once.

**Symptom.** A hold had 52 s left at the backup. The restored replica waited 45 s for its peers, and the hold had 0 s left once they were ready.

**Cause.** Log time ran from the restored replica's start, through its wait for the peers and their snapshot transfers.

**Fix.** The log clock is paused while a replica has only the restored state and knows of no commit after it.

**Cost.** No format or message changes.

**Test.** `RestoredClusterTest.logTimeOmitsTheWaitForPeersAndTheirTransfers`, which failed without the fix. The planted bug is `log-time-runs-before-restored-commit`.

**Rerun.** `tools/reproductions/operator/hold_expires_while_restore_waits.py` showed the bug before the fix, and passes with it.
