# LOSS-311: two restored backups formed one cluster

**Found by** a review of the journal, and shown on real processes by an independent tester (both models).

**Symptom.** With an older and a newer backup restored on two replicas, all became ready with 1 of the newer backup's 10 orders.

**Cause.** The bootstrap elects the longest log, and a restore starts at a random index.

| Option | Result |
|---|---|
| Let the newer backup win | A guess: the operator may want the older one, and backups of two clusters have no order |
| Accept two restores of one backup | Needs the backup's digest in heartbeats, for a procedure that the runbook excludes |
| **A restored directory that has not voted stops when a peer has other data** | Chosen. It needs no new field, and a bootstrap needs every replica, so nothing forms meanwhile |

The same rule covers a restore into a running restored or recovered cluster, which was replaced silently if its index was the lower one.

**Cost.** Restoring one backup on several replicas, which worked by chance, now stops them. Empty all but one.

**Tests.** `RestoredClusterTest.secondRestoreStopsItsReplicasInsteadOfReplacingOne` and `restoreIntoARestoredClusterStopsInsteadOfBeingReplaced`.

## Restores of earlier releases

A [review](review-of-the-watermark-and-restore-fixes.md) read that the rule knew a peer's data only by an index from 2^51 on. Releases before 0.1.0 restored to the microseconds since 1970, which are less.
Staged with two such directories, the one that was restored last won the bootstrap, whichever backup it had.

**Fix.** The threshold is gone, instead of being lowered: any other log on a peer stops a restored directory that has not voted. No log of this cluster can have begun without that vote.
A restore into a cluster that had formed empty was suspected too. It already stopped, though with the message of lost entries.

**Test.** `RestoredClusterTest.twoRestoresOfAnEarlierReleaseFormNoCluster`, which saw an election before the fix.
