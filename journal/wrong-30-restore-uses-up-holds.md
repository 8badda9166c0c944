# WRONG-30: a restored hold expires before the cluster has formed

**Found by.** An independent tester of operations (a model), once.

**Symptom.** A hold had 52 s left at the backup. The restored replica waited 45 s for its peers, and the hold had 0 s left once they were ready.

**Cause.** Log time ran from the restored replica's start, through its wait for the peers and their snapshot transfers.

**Fix.** The log clock is paused while a replica has only the restored state and knows of no commit after it.

**Cost.** No format or message changes.

**Test.** `RestoredClusterTest.logTimeOmitsTheWaitForPeersAndTheirTransfers`, which failed without the fix. The planted bug is `log-time-runs-before-restored-commit`.

**Rerun.** `tools/reproductions/operator/hold_expires_while_restore_waits.py` showed the bug before the fix, and passes with it.

## The wait after the first commit

An independent tester of the operator's tools (a model) showed the same on nine replicas, three of them behind slow links. The first commit needs 3 replicas, but the first write 7; the first script had only 3.
The pause now lasts until the cluster has formed. `logTimeOmitsTheWaitBetweenTheFirstCommitAndTheFirstWrite` failed before, and `restored_hold_expires_during_transfer.py` passes.
